# Testing after 53bc130f

Four independent tests examined commit 53bc130f and the changes just before it. Others attacked the fixes that followed. The testers were models, and the machine was loaded.

| Part | Found | Held |
|---|---|---|
| Core, and the promises | core-280–283, all about redraws | 249,679 checks and 21,580 detections through 517 faults, with no loss, fork or wrong verdict. Of 229 rows, 162 held, most only in part, 13 broke, and 54 were not checked |
| Protected servers | cc-280, undo-280–282, verdict-280–286. Eight were regressions | 14 placements of a secret left none in evidence |
| Tools | tools-280–286. Three were regressions | A fleet of 0.2.0 was upgraded under load, lost four disks, and was imported into a new one, with nothing lost |
| [Thirty servers](twenty-servers.md#the-second-trial) | user-280–283 | No false signature |
| Fixes to the checks | cc-300–303. Three were regressions | Servers and signatures of 0.2.0 under the new program, and the reverse |
| Fixes to containment | undo-300–303. Three were regressions | |
| Fixes to the sandbox | verdict-300–305, all regressions | Six servers each of 8c539b8b and 53bc130f audit, and stay blocked |
| Fixes to the protocol | core-300, a regression, and core-301 | Three versions kept one log. Two more loads kept every promise |
| Fixes to the tools | tools-320–325. Two were regressions | Imports from 0.2.0, and beside its hosts |
| Second fixes to the runtime and the recorder | undo-340, a regression. Its fix stays, since the bugs that it mended ended a worker at the first attack | 18,582 attacks on three threads with epoll, with no loss or hang |

The stricter judge of B3 ran on a record of 28 hosts, 18 faults and 59,106 calls: 62 rows held, and none broke. The simulator passed 13,560 fresh seeds with four seats. `scripts/plant-bugs` found 16 planted bugs and missed none, but 41 were not run to the end.

At f60b3afa, on a loaded machine, the trials of dnsmasq, memcached, gearmand, nginx with TLS and Redis passed with seed 6211. The demo kept every promise.

## Costs

[The deadlines](cost-of-0.3.0.md) were measured. Each bug's file has its own cost, and none of those was timed on a quiet machine. An eligible host with a year's log starts in 0.40 s, up from 0.11 s.

## Leads

- Seen once, under a load average of 115: Redis's trial let 8 of 35 variants through, and 22 of 20,524 other requests were lost or wrong.
- Seen once in 25 runs: the audit found no evidence for an entry after all eight disks were wiped in two waves, seconds apart.
- A model of restores lost a revocation with two seeds, in a fleet of 0.2.0 whose lost end had a retirement and an enrolment. One of them does so at 53bc130f too.
- `restores_against_a_model.py` fails with seeds 10 and 19, since an old bar's number is refused, and with 13 and 23, which look like tools-263.
- After a stranded signature is barred, the status lists every member as `copying`.
- Nothing expires `/dev/shm/cordon-counts-*`. Ctrl-C ends `cordon events` without posting its queue.
- From a term's fourth redraw, the wait is longer than `status --wait` allows. A member of 0.2.0 that misses `--allow-redraws` may never be replaced. Both were only read.
- A TLS callback's bug gets no signature if it needs depth 1 of a stranger's chain. At `-O0`, an array of variable length that a loop made while dormant stays unchecked.
- With lld, `--wrap=read` links with no wrapper. `--wrap=strdup` with none can fail to link.
- The causes of the flaky `budget.md` and `to_server.md` are not known. They passed 99 and 124 runs under load.
- A server that streams without end to any client takes over three minutes to build and enrol.
