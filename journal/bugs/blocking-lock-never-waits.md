# A blocking lock on a file never waits in a replay

Ids: verdict-31. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** Two threads that `flock` kept apart ran together, and their use after free was signed.

**Cause.** The library did not see descriptors being closed or copied, so it could not know when to stop waiting.

**Fix.** It now sees every descriptor being made, and so knows copies. Locks have owners and ranges, and a waiter sleeps in virtual time. Each process drops the locks of files that it has closed whenever it is woken. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** `each_imitated_call_acts_as_it_does_outside_the_sandbox`, which runs each case natively and in the sandbox.
