# Among 40,000 real hosts, some outbreaks were late under all faults at once

Ids: K28. Open.

**Found by** [the third run of 40,000 hosts](../runs/forty-thousand-native.md).

**How it shows.** In `all-at-once`, 12 of 100 outbreaks were late, the worst at 5.6 s, and so were five hosts' returns.

**Cause.** It is not known. The run needs many machines, has not been repeated, and has no test.
