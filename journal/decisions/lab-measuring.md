# Timing 40,000 hosts without getting in their way

To time an outbreak, each host notes the moment at which it began to enforce the signature, and the lab (our test harness for real processes) reads those times afterwards.
Polling every host during the outbreak would have cost more CPU than the outbreak itself.
The lab's checker keeps a host honest by failing the run if that host allows a variant after the time that it gave.

**The problem.** Time to immunity ends at the *last* host, so a sample will not do, and it lasts a few
hundred milliseconds in which every core is checking certificates. Whatever the lab spends then is
added to the number.

| Option | Verdict |
|---|---|
| Poll every guard with a variant | Trusts no host. But a 20 ms grid on 10,000 hosts is 500,000 requests a second (*reasoned*), far more work than the outbreak. Not built |
| Hosts push a line to the lab, or write to shared memory | Cheap, but a path that no real client has, and only in lab builds |
| **Each host notes when it began to enforce; the lab reads `/v1/log` afterwards** | Chosen. Nothing during the outbreak but eight probed hosts |

A host could report a time that flatters it, so the checker treats that time as a promise: one variant allowed at any
moment after it breaks `variants_blocked`. In `cordon bench` (2,000 hosts, an
outbreak a second) the hosts kept 3.8 cores busy and the lab 0.04; at 10,000 hosts, 6.4 and 0.10.

**What we got wrong: a cheap lab can still be a late one.** All of these were found on a 32-core machine
that other jobs kept saturated, and each made a scenario *gentler* than its file says, in silence.

| Found | Cause | Change | After |
|---|---|---|---|
| At 10,000 hosts, a storm meant to take 1 s took 1,793 ms, and began 0.5 s late | The lab's four threads queued with thousands of hosts; and it waited for 1,000 killed processes to exit | It raises its own priority where it may, and waits for the dead only before starting others | 895 ms, 127 ms late |
| With every failure at once, outbreaks came up to 8.0 s late, as their faults were ending | Before harming a host the lab read its log, and a flooded member took seconds to answer | Liars are read at the end, since they lie to peers and not through the API. Hosts to be killed get 200 ms; slower ones are killed when they have answered, while the scenario goes on | No event over 243 ms late; outbreaks within 3 ms |

Lowering the hosts' priority instead would have worked without root, but would hand their cores to anything
else on the machine. Every result now carries `lab_late_ms` and `detected_over_ms`, so that the next instance of
this shows.

**Two false alarms from the checker,** both the lab's fault: a race between killing hosts and noticing dead
ones reported 127 as having died by themselves; and (found by reading) a host that a worm infected after
an earlier outbreak was never read, so it would have counted as never protected from that one.

**The map of delays.** Suppose that twelve datacenters had delays spread evenly from 2 to 80 ms by their distance on a ring.
Neighbours would be 2 ms apart and opposites 80, so six hops of 2 ms would beat the direct way, and gossip would
find that shortcut. The lab's delays are true distances on a ring, with one pair moved to 2 ms, which gives a mean of 44 ms and no
shortcuts.
