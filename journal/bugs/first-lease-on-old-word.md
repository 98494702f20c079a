# A host that had just started could be ready for 5 s on old word

Ids: agent-28. Fixed.

**How it showed.** A host got its freshness certificate, was cut off, and compiled its module for 20 s. It then called itself ready. So did a host to which a member gave the certificate a minute late. Either would have given a plain `allow` for 5 s to attacks that were confirmed meanwhile.

**Cause.** The first lease began when the host became ready, and not when it had asked.

**Fix.** It counts from the request for that certificate, as every later one counts from its probe. The probes begin once the log is current, and do not wait for the modules.

**Test.** `a_freshness_certificate_counts_from_when_it_was_asked_for` and `a_host_that_is_slow_to_load_its_module_is_then_ready_only_if_it_is_still_in_touch` in `crates/protocol/host/tests/host/health.rs`.

**Cost.** A host that needs over 3 s to reach what its certificate names then probes every member once. If it needs over 5 s, it is `isolated` for one round trip before it is ready. At first that lasted longer when the whole fleet was compiling: see [agent-31](isolated-after-compiling.md).
