# What the first fleets showed

In the first runs on real processes, no entry was lost, no legitimate request was blocked, and the deadlines held under each single fault but a power cut.
Deadlines were missed when the whole fleet restarted, when every fault came at once, at 10,000 hosts, and for a host that was very far behind.
We recorded those as misses, and did not count a later run that passed as a fix.

**Superseded.** [The benchmarks](../../docs/benchmarks.md) have the current figures.

The runs had 2,000 hosts, 80 ms between the farthest datacenters, 20 outbreaks a scenario; in the first three scenarios a quarter of them
are in the real parser. They used one machine of 32 cores, which other jobs kept 80 to 100% busy throughout, so these
are upper bounds and not a baseline. Each scenario ran twice, on commits half an hour apart; the figures are
the worst of the outbreaks, in milliseconds, first run / second run.

| `testing/scenarios/` | Confirmed | Last healthy host | Slowest catch-up |
|---|---|---|---|
| `no-faults` | 100 / 178 | 270 / 485 | |
| `leader-killed` | 114 / 207 | 330 / 643 | 84 / 348 |
| `tenth-killed` | 154 / 206 | 499 / 461 | 349 / 510 |
| `cut-off` | 184 / 321 | 471 / 711 | 323 / 246 |
| `power-cut` | 222 / 173 | 501 / 438 | **5,314** / 3,851 |

No entry was lost or changed, no legitimate request was blocked, and no unseen variant got in. Killing the
leader costs nothing that can be seen, since the first round has none.

**Misses.**

- *The whole fleet restarting at once* took over 5 s for six members in the first run, and for one host in
  a shorter run. The second run passing is not a fix. During a start each member ran for 0.3 to 0.45 s,
  answering about six recovery queries from every host, and waited 4 to 6 s for a core. That work grows with the
  fleet.
- *Every failure at once* (`all-at-once`, cut to eight outbreaks): five were confirmed late, in 1.5 to
  3.1 s. Witnesses were done within 107 ms; reaching 2f+1 flooded members took 0.4 to 2.0 s.
- *10,000 hosts* fit, with the lab at a tenth of a core, and start in 25 s. Lone detections were confirmed
  within 260 ms, but the last host took 0.7 to 2.5 s on the cores that were left.
- *One host 10,000 certificates and 100 rotations behind* (`host-far-behind`, 60 hosts, run under `nice`)
  took about 16 s. In the second in which it had a core it did 3,200 entries, so its 13,250 would take
  about 4 s even then. Building that backlog took 22 minutes.
