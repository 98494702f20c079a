# `cordon watch` held an exploit back behind a refused input, and dropped inputs with its feed

Ids: proxy-17, proxy-18. Fixed.

**How it showed.** A host lacked the module of another service. Its watcher sent one covered input again and again, and never submitted the new crash behind it, which the host would have accepted.
And a watcher whose folder was deleted while the agent was away exited at once, with the crashes that it had read.

**Cause.** Inputs were submitted strictly in order. Since [agent-2](stale-answer-to-detector.md), a host that is not ready answers 429 to every harmless or covered input. An error of the feed ended the submitting too.

**Fix.** A refused input waits in a queue of its own, from which one is tried every 250 ms, and the next at once if that succeeds. After an error of the feed, the watcher logs it, submits what it holds, and then exits, unless [the feed has come back](watch-ignores-restored-feed.md).

**Test.** `watch_behind_refused_input.py` and `watch_loses_its_feed.py` in `testing/known-bugs/cases`.

**Cost.** Inputs may be submitted out of order, and each new one is tried once even if the agent has just said that it is busy.
