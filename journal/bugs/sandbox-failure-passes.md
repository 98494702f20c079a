# A client could pass an exploit by making the sandbox fail

Ids: agent-23. Fixed.

**How it showed.** An agent could not map the stack of 1 GiB that a deep recursion needs. A request that nested 20,000 deep and then tripped a confirmed bug reached the server, through `--fail open` with `block_unchecked`.

**Cause.** The guard answered any failure of the sandbox with `catching_up`, to which the service's policy does not apply. But the request decides how much memory its replay needs.

**Fix.** Such a request is unchecked, with the reason `sandbox_failed`.

**Test.** `testing/known-bugs/cases/sandbox/sandbox_failure_passes.py`.

**Cost.** With `block_unchecked`, a host whose sandbox fails on every request blocks them all. The API answers 200 where it answered 503.
