# A flood through several proxies let an exploit pass in spite of `block_unchecked`

Ids: agent-25. Partly fixed.

**How it showed.** Two bursts of costly requests came through five proxies of one host. A confirmed exploit then passed a sixth, which had `--fail open`.

**Cause.** Each proxy may open 320 connections, and the API serves 768. Checks that waited 1 s for a worker held them all, so the call for [the service's policy](bug-fail-open-at-will.md) was not accepted within its second, and the proxy took the agent to be down.

**Fix.** While the API is full, a check waits only 50 ms for a worker if its connection closes after it. A third of the connections are of that kind, so they let in 5,000 clients a second. Held requests were left out at first ([agent-30](bug-held-requests-fail-open.md)).

**Test.** `checks_that_wait_for_a_worker_keep_no_other_client_out` in `crates/tools/cordon/tests/holding.rs`, and `testing/known-bugs/run agent-25`.

**Cost.** With 768 checks under way at once, some are unchecked after 50 ms.

**What stays open.** A flood through more proxies still delays that call for too long, which breaks promise D6. By calculation about fifteen are enough. With thirty, and a debug build on a busy machine, some of 16 exploits passed in three floods of four. With five proxies none did.
No fix was tried. [`thirty_proxies_fail_open.py`](../testing/known-bugs/cases/thirty_proxies_fail_open.py) is expected to fail. It judges real time, so it does not gate CI.
