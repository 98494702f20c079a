# `cordon events` ends without trying a webhook that has recovered

Ids: tools-324. Fixed.

**Found by** an independent test of the fix for tools-300.

**How it shows.** The webhook was down for half a minute, and recovered. The follower got SIGTERM, waited 25 s without a try, and ended with `3 events were not posted`.

**Cause.** The pause between tries grows to a minute, and the signal did not end it.

**Fix.** A follower that must end tries every second. Ctrl-C still ends it at once.

**Test.** [`events_stop_between_posts.py`](../../testing/known-bugs/cases/operators/events_stop_between_posts.py).
