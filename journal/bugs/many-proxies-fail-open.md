# A flood through several proxies let an exploit pass in spite of `block_unchecked`

Ids: agent-25. Fixed.

The proxy is gone, and [a server needs no answer from the API](../runs/ported-cases.md). The rest of this file describes the time before that.

**How it showed.** Two bursts of costly requests came through five proxies of one host. A confirmed exploit then passed a sixth, which had `--fail open`.

**Cause.** Each proxy may open 320 connections, and the API serves 768. Checks that waited 1 s for a worker held them all, so the call for [the service's policy](fail-open-at-will.md) was not accepted within its second, and the proxy took the agent to be down.

**Fix.** The policy has a socket of its own, beside the API's. The agent reads nothing there: it accepts, writes the policy of every service, and closes, so there is no place to wait for.
It does so on the thread that accepts the API's connections, so an agent that is dead or hung still counts as down. A proxy that cannot reach that socket asks the API, as before.

A first fix only made room sooner. While the API is full, a check waits only 50 ms for a worker if its connection closes after it. That stays, since it lets detectors and operators in.
It left out held requests ([agent-30](held-requests-fail-open.md)) and stalled clients ([agent-34](starved-proxies-fail-open.md)), and a flood through thirty proxies still passed exploits.

**Test.** `testing/known-bugs/run agent-25`. Of those cases `full_api_fails_open.py` gates CI, and the floods judge real time.
Also `checks_that_wait_for_a_worker_keep_no_other_client_out` in `crates/tools/cordon/tests/holding.rs`.

**Cost.** The agent has one more socket, and `api` may have 100 bytes and not 107. Each call for the policy makes a new connection, and reads every service's.
With 768 checks under way at once, some are unchecked after 50 ms. An agent that gets no processor for a whole second still counts as hung.

**Still open.** A proxy that can reach only the API's socket has only the first fix, so such a flood can still pass an exploit there.
`proxy_without_policy_socket.py` shows that, and is expected to fail. It does not gate CI.
