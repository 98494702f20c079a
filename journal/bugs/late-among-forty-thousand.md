# Among 40,000 real hosts, some outbreaks were late under all faults at once

Ids: K28. Open.

**Found by** [the third run of 40,000 hosts](../runs/forty-thousand-native.md).

**How it shows.** In `all-at-once`, 12 of 100 outbreaks were late, the worst at 5.6 s, and so were five hosts' returns.

[The last run](../runs/final-clusters.md#40000-hosts-on-480-cores-with-faults) had 7 of 15 late, the worst at 9.4 s. It also has the late machines of `outside-storm` and `worldwide`.

**Cause.** In that run, 14 of the 15 last hosts were on machines that lost 28 to 64% of their time to a hypervisor, and were hardly idle. For five, the lab has no time for the packet's arrival. The run needs many machines, and has no test.
