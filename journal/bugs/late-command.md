# A command that had failed took effect later

Ids: operator-9. Fixed.

**How it showed.** `cordon retire` timed out. 50 s later a traitor prevoted for its copy, and the service was no longer guarded.

**Cause.** A command had no expiry.

**Fix.** Each approval has an expiry: 24 hours while others are awaited, and 30 s for the last. The operator takes the time from the members, not from its own clock. A member prevotes for an expired command only after a polka. So locks stay safe, and `docs/safety.md` says why a height still ends.

**Test.** `crates/protocol/host/tests/host/expiry.rs`. The simulator's commands now expire after 3 s.

**Cost.** The format of a command changes, and commands now depend on the members' clocks.

**A fast clock.** At first a member whose clock was over 30 s ahead counted as faulty for commands, so with f others down they all expired. An approval now gives each such member an expiry by its own clock.
[`command_with_fast_clock.py`](../../testing/known-bugs/cases/operators/command_with_fast_clock.py) tests this.
That left a gap. With f traitors claiming fast clocks, the operator took the time from the one correct member whose clock was two days ahead, and the command lasted two days at all the others.
Members that are behind the time that was taken now get their own expiries too. `a_traitor_and_one_fast_clock_do_not_prolong_a_command_for_the_other_members` tests this. A slow clock that is corrected after an approval may find it expired.

**A withheld prevote.** If f+1 correct members had prevoted in time, a traitor could complete the polka at any later moment, until some other block was added. In a quiet fleet that could be an hour.
Members that see f+1 prevotes for an expired command now vote for a `Lapse` entry, which has no effect and ends the height. A committee that has its quorum thus settles the command about a second after its expiry,
and the operator's program waits for 5 s. `a_height_is_ended_once_a_command_that_f_plus_1_prevoted_for_has_expired` tests this on one member,
and `a_fleet_ends_the_height_before_a_withheld_prevote_can_revive_a_command` on committees of 4, 7 and 13.

**What no protocol can prevent.** If the committee pauses in the middle of the vote, or traitors delay that height, the command can be in the next block after its operator has given up.
Suppose that 2f+1 members precommit it just before it expires, and that only one of them receives those votes before the network fails. That member has installed the block, so every other host must do so too, however late.
The operator sees exactly what it would see if the command had reached nobody. Any second phase would have a last vote, with the same problem. So a program that gives up can say only that it does not know.
For the same reason a member cannot refuse a late polka: others may be locked on it. `a_withheld_prevote_can_revive_an_expired_command` shows that.

**An unknown outcome is called unknown.** The message said so, but the exit status was 1, as for a refusal, and a script could not tell the two apart. It is now 3, and the message gives an id for `cordon outcome`.
That command has 2f+1 members attest the log's height, and waits for the next block. A late polka needs f+1 correct prevotes from before the expiry, and one of those members is among the attesters. So the command is in that block or in none.
`cordon token create` prints its token in this case too, since the token may come to work. `cordon join` exits with 3 if hosts have its request and it cannot see the result.
[`command_outcome_unknown.py`](../../testing/known-bugs/cases/operators/command_outcome_unknown.py) tests this, and takes 40 s because a command lasts 30 s.

In a quiet fleet no block may follow, and `cordon outcome` then exits with 3 after its timeout. Any command settles the matter, the same one included. We did not let an operator ask for an empty block, which would be a new kind of vote for a rare case.
