# Stopping `cordon events` lost the posts that waited for its webhook

Ids: tools-300. Fixed.

**Found by** an independent test of the operator's tools, from the code.

**How it showed.** The webhook answered 503 while a signature was confirmed. `cordon events` got SIGTERM just as the webhook recovered, and that confirmation was never posted. A later run starts from its own time, so it posts no earlier attack or detection.

**Cause.** The queue is in memory, and nothing waited for it. A closed standard output ended the command in the same way.

**Fix.** After SIGTERM or an error, it goes on posting for up to 25 s. It then says how many events are left, and exits with 1 if there are any. Ctrl-C and SIGKILL still end it at once.

**Test.** [`stopped_events_lose_posts.py`](../../testing/known-bugs/cases/operators/stopped_events_lose_posts.py).
