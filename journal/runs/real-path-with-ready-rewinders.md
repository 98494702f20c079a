# The real path at 40,000 hosts, with rewinders that are ready

## The question

What do ready rewinders, fewer warm sandboxes and two checks gain at full size, and does the seed that ended 295 Redis servers still end any? The cluster's size, the command, the attacks and the limit are as for [the last table](real-path-with-vouchers.md).
The program was 6f687905. The budget allowed one run, with seed 3, on another set of 144 machines and with no older program beside it. The cluster cost 111 core-hours.

## Where the time went

A cell has the median and the worst outbreak, in ms from the sending of the faulting request. The last three rows have the % of the cores' time in programs, the kernel, network interrupts, the disk, idle and stolen.

| | Seed 3 | Limit |
|---|---|---|
| The detector's server has reported | 1.4, 36 | 0.0 |
| Its agent has the recording | 3.4, 38 | 0.0 |
| Evidence is ready | 116, 1,073 | 19 |
| Witnessed | 145, 1,323 | 38 |
| Admitted by f+1 members | 178, 1,359 | 70 |
| The first host enforces | 213, 1,413 | 97 |
| Half of the hosts | 250, 1,448 | 112 |
| 90% of the hosts | 290, 1,499 | 116 |
| 99% of the hosts | 392, 1,622 | 122 |
| The last host | 896, 2,767 | 122 |
| ... without robbed or left-out machines | 420, 1,795 | 122 |
| Half of the servers are armed | 254, 1,450 | 112 |
| 90% of the servers | 302, 1,508 | 116 |
| The last server | 714, 1,830 | 122 |
| Half of the machines have finished | 285, 1,481 | 112 |
| 90% of the machines | 382, 1,606 | 116 |
| All machines, before the first outbreak | 6, 4, 2, 0, 78, 10 |  |
| All machines, up to 90% of the hosts | 13, 9, 1, 1, 64, 11 |  |
| The last machine, from the first host on | 11, 10, 2, 1, 3, 72 |  |

- **The 90% take 290 ms, where this seed took 571.** The lab now waits for sandboxes to settle, and far fewer start, so the machines were 12% busy before the first outbreak and not half. That and the faster search were not timed apart.
- **The limit is higher than last time,** because the lab timed a warm replay at 19 ms here, and at 6.6 before. Against the old limit of 78, the 90% take 3.7 times as long.
- **The search is 40% of the time to the 90%,** and the machines mostly wait for it. OpenSSL's took 116 to 370 ms, nginx's 84 to 191, and Redis's 49 to 128. One more of Redis's took 1,073, and was confirmed late. We did not find why.
- **The tail is 0.6 s.** In all 17 outbreaks the last machine had lost about 70% of its time to a hypervisor. Without such machines the median outbreak ends after 420 ms.

## The promises

No legitimate request was blocked, of 438,649. One outbreak was confirmed late, and reached its last host late. Of 14,862 attacks on armed servers, 3,705 ran on with only their fault stopped. Guards left 44 variants of `redis/range-past-end` unchecked.

**Eight variants of `redis/stale-name` still cost 334 Redis servers.** [The first fix](../bugs/stopped-attack-ends-worker.md) had passed a smaller rig, and was then narrowed twice without another run of this scenario.

The second fix is feb5d7e9. The same scenario and seed then ran with 400 hosts on 32 idle cores, three times in turn with 6f687905. **The old program lost seven Redis servers in each run, and the new one none.** Neither blocked a legitimate request.
In each run of the new one, armed servers took `nginx-tls/keep-alive-header/016` two or three times, and lived. The old runs had five to seven breaches beyond their lost servers, whose names we did not keep, so we do not know whether that is new. [Those were the detectors](../bugs/stopped-attack-ends-worker.md), and it is fixed.

With the new program, every host and server took 216 to 242 ms in the median outbreak, and 396 to 445 in the worst.
