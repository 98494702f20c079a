# A command that had failed took effect later

Ids: operator-9. Partly fixed.

**How it showed.** `cordon retire` timed out. 50 s later a traitor prevoted for its copy, and the service was no longer guarded.

**Cause.** A command had no expiry.

**Fix.** Each approval has an expiry: 24 hours while others are awaited, and 30 s for the last. The operator takes the time from the members, not from its own clock. A member prevotes for an expired command only after a polka. So locks stay safe, and `docs/safety.md` says why a height still ends.

**Test.** `crates/protocol/host/tests/host/expiry.rs`. The simulator's commands now expire after 3 s.

**Cost.** The format of a command changes, and commands now depend on the members' clocks.

**Still open.** Two cases remain, each with a test that is expected to fail.

- A command for which f+1 correct members prevoted in time can be in the next block, however late that comes. A pause can cause this, and so can traitors who withhold their prevotes (`a_withheld_prevote_does_not_revive_an_expired_command`).
  A member cannot refuse such a polka, because others may be locked on it. Any other block ends the risk.
- A member whose clock is over 30 s ahead counts as faulty for commands. With f others down, commands then expire although the committee confirms exploits (`testing/known-bugs/cases/command_with_fast_clock.py`).
  The simulator found this, and its operator now does what the guide says, which is to raise `command_lifetime`. The program does not do so by itself, because a traitor could then prolong any command by claiming a fast clock.
  At first that setting was silently cut to 24 hours, so a clock that was further ahead left no way to give a command. The same case shows that it no longer is.
