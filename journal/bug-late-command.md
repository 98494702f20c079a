# A command that had failed, or an expired token, took effect later

Ids: operator-9, operator-17. Fixed.

**How it showed.** `cordon retire` timed out. 50 s later a traitor prevoted for its copy, and the service was no longer guarded. With one slow clock and one member down, a token for 2 s admitted a host after 12 s.

**Cause.** A command had no expiry. Ending a token took 2f+1 members' clocks, and using it took none.

**Fix.** Each approval has an expiry: 24 hours while others are awaited, and 30 s for the last. The operator takes the time from the members, not from its own clock. A member prevotes for an expired command, or a join with an expired token, only after a polka. So locks stay safe, and `docs/safety.md` says why a height still ends.

**Test.** `crates/protocol/host/tests/host/expiry.rs`. The simulator's commands now expire after 3 s.

**Cost.** The format of a command changes. A member whose clock is over 30 s ahead counts as faulty for commands, unless the operator raises `command_lifetime`. The simulator found that case, in which a command was never saved. A command for which f+1 correct members prevoted in time can still be in the next block after a pause, and the error says so.
