# A server that enlarges its stack gets a deep request signed

Ids: verdict-39. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** A legitimate request exhausted 8 MB in the sandbox, although the server had asked for more.

**Cause.** `setrlimit` succeeded, and changed nothing.

**Fix.** Start-up may raise the limit to 1 GiB. If it cannot have what it asks for, an overflow of the main stack abstains, so [endless recursion there gets no signature](recursion-on-a-vast-stack.md). A limit that only the service's unit raises is still unknown to the sandbox. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** `a_stack_that_start_up_has_enlarged_is_not_exhausted_early`.
