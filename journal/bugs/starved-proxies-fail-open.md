# Clients that starved some proxies let an exploit pass another in spite of `block_unchecked`

Ids: agent-34. Fixed.

**How it showed.** Three proxies shared a core, and each got tiny chunks on 3,500 connections, besides ordinary requests. Idle connections stood in for the pools of further proxies.
A confirmed exploit then passed a fourth, which had `--fail open`, in 2 of 80 tries. With a core for each proxy it was delayed by 0.5 s at most, and did not pass.

**Cause.** The fixes for [agent-25](many-proxies-fail-open.md) and [agent-30](held-requests-fail-open.md) cut short the waits for a worker and for the committee, but not the wait for the client.
A starved proxy opens a connection long before it has written its whole request, and each such connection could stay for 30 s. The call for the service's policy was not accepted in time.

**Fix.** While the API is full, a connection that closes after one request is dropped if, after 50 ms, the agent is still waiting for its head or for a small check's body. Four such clients are spared at a time.
A proxy asks again for the policy, within the same second, if that call's connection is dropped.

**Test.** `testing/known-bugs/cases/api/silent_clients_fill_api.py`, and `the_policy_is_asked_for_again_if_the_agent_closes_the_connection` in `crates/daemon/proxy/src/tests.rs`.
`starved_proxies_fail_open.py` is the first case. It judges real time, so it does not gate CI.

**Cost.** With 768 connections open, a slow client may get no answer, or 400. A starved proxy then decides by the service's policy, and by `--fail`.
A large check or a detection may still keep its connection for longer, but a proxy makes only eight large checks at once, and no detections.
