# With a second thread, `setuid` and `pthread_cancel` never finish in a replay

Ids: verdict-67. Fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** A daemon that started a thread and then dropped root did not build. If a request made such a call first, `check` allowed a confirmed exploit.

**Cause.** The C library sends signals 32 and 33 for these, and ignores them unless their sender is `getpid()`. The replay library translated senders only from 34.

**Fix.** It translates those two as well. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** `each_imitated_call_acts_as_it_does_outside_the_sandbox`.
