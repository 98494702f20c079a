# A replay keeps a lock that Linux has released

Ids: verdict-62, verdict-63. Fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** `check` allowed a confirmed exploit that waited for a lock whose holder a signal had ended, or whose file had been closed through another descriptor. A daemon that locked its pid file before and after its fork did not build. Release 0.2.0 had neither effect.

**Cause.** Only a lock's own process could drop it from [the library's table](blocking-lock-never-waits.md), and it looked only at the descriptor that took the lock. In start-up a parent sleeps after a fork, so it had not left yet.

**Fix.** A contender calls the roll, and the locks of a process that does not answer are released. That needs no system call, and takes a zombie for dead. A process that has had a record lock follows the file of each descriptor. An `flock` is given up before it is converted. In start-up a contender waits 3 ms of virtual time.

**Test.** `each_imitated_call_acts_as_it_does_outside_the_sandbox`, and `a_daemon_gets_the_lock_that_its_parent_leaves`.
