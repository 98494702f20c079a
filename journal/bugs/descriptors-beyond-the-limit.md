# The sandbox hands out descriptors beyond its stated limit

Ids: verdict-27. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** A table of `RLIMIT_NOFILE` entries overflowed, and that was signed.

**Cause.** The real limit is twice the stated one, to leave room for the library's own.

**Fix.** Each call that makes a descriptor is diverted, and fails with `EMFILE` at the limit. If the server has raised its limit and really needs over 1,024, the replay abstains. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** `each_imitated_call_acts_as_it_does_outside_the_sandbox`, which runs each case natively and in the sandbox.
