# A child's ids in a replay do not match its parent's

Ids: verdict-37. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** A worker that compared `getppid()` with its supervisor's id left at once, so its server could not be built. A child that looked itself up by the id that `fork` had returned crashed, and was signed (a part of verdict-12).

**Cause.** `getpid` and `getppid` were made up, while `fork`, `wait4` and `gettid` gave real ids.

**Fix.** One table translates every id, in `fork`, `wait4`, `waitid`, `kill`, `tgkill`, `gettid` and a signal's sender. Groups and sessions are kept too. A server that reads `SIGCHLD` from a signalfd gets real ids for its later children, since only `read` translates there. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** `each_imitated_call_acts_as_it_does_outside_the_sandbox`, which runs each case natively and in the sandbox.
