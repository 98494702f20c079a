# Costly requests stopped a host from checking and from reporting

Ids: agent-5, proxy-2, agent-7, agent-13. Fixed.

**How it showed.** Under 60 costly requests a second, a detector got no answer for 38 s. A burst of 5 s left the host refusing everything for a minute.
With `detect` set, samples filled the detectors' queue, and one large sample stopped every check for seconds.

**Cause.** Replays ran on the threads that serve connections. Nothing bounded the checks that waited in their sockets, and each was replayed even if its caller had given up.

**Fix.** No replay runs on those threads. Small checks, large checks, small detections, large detections and samples each have workers of their own. A small check that has waited 1 s is answered as unchecked (`busy`),
and any check is dropped if its caller closes first. The proxy closes a call's connection when it gives up. A request that the guard has just replayed with no fault is not sampled, and skipped samples are counted.

**Test.** `a_costly_check_delays_no_detection_and_leaves_no_backlog` and `a_costly_sample_delays_neither_a_detection_nor_a_check` in `crates/tools/cordon/tests/holding.rs`.

**Cost.** Once a service has a signature, each check passes to another thread and back. This was not timed, and the figures for the API in `docs/signatures.md` are from before it.
While a flood lasts, legitimate requests still wait behind it, and are unchecked.
