# An operator's evaluation, repeated

A model that wrote none of Cordon repeated the evaluation of 0.1.0, on a release build of ee1b4fe5. It followed the documents, and used the examples' recipes and clients for traffic.
The fleet had eight hosts and a committee of four, from `init` and `join`, on six cores of a shared machine. Three hosts each ran nginx with TLS and 10 sites, Redis, memcached, dnsmasq and gearmand. All bugs were planted, and each step ran once.

| Step | Result |
|---|---|
| Build all five at once, and enrol each | 34 to 94 s, and 4 to 9 s |
| Each of 23 bugs once on the default detector, then ten variants on each other server | 27 signatures, and no worker ended. All 33,000 requests of other clients were answered rightly. The variants were not checked against AddressSanitizer |
| Kill an agent, attack its servers, start it, and restart it | All 7,000 other requests were answered rightly. The attacks were stopped, and reported when it came back |
| Observe one entry on one host | It counted 5 of 5, and blocked another bug. A second host blocked 5 of 5 |
| Revoke, allow, detect again, audit, replace a key with the recovery key | Each worked as documented |
| Kill a detector | The next `status` showed another |

## The earlier findings

| Finding | Now |
|---|---|
| 1. A `mkdir` lets an exploit through | Gone. The attack on a new folder was dropped, and requests before and after got 301 |
| 2. Upgrading Cordon removes protection | Versions are shown, and a restart drops nothing. An upgrade was not tried |
| 3. A rolling deploy is unsafe | Not tried |
| 4. A signature makes Redis unusable | `BGSAVE` is accepted with nine signatures. Speed was not measured |
| 5. A harness's mistake blocks a command | Gone. There is no harness, and `stats settings` is answered |
| 6. Observe mode shows almost nothing | Gone |
| 7. "Protected" misleads | No server, observe mode and a misspelt name are gaps now. One case remained, and is fixed below |
| 8, 9. A block cannot be traced, and the feed is thin | Mostly gone: records have an id, time, entry and place, `explain` takes the id, and commands are events. Some lack the client |
| 10. A lost key loses the fleet | Gone |
| No UDP, C++ or threads; overrides that name nothing; the dashboard's State column | Gone |
| 470 MB on an idle host | Each agent's own process had 32 to 45 MB. Sandboxes were not counted |

## Found and fixed

- After `cordon drill`, a fleet with no service of its own said `8 of 8 hosts are protected`, because the drill's service counted as one. `CordonNoService` counted it too.
- Of five `examples/run build` at once in one folder, four failed on apt's lock.
- In Chromium at 1,300 pixels, the dashboard broke `memcached`, and line numbers, across two lines. The corrected page has not been looked at.
- The guide told a new operator to copy `peers`, which a young fleet lacks.

## Left

- A quarantined request counts as an attack at each of its faults: 80 attacks on gearmand were counted as 140, and 140 on nginx as 181. The manual now says so.
- 100 of 313 records had no client.
- Five bugs in Redis got nine signatures. Six were first caught by servers that were not detectors, so one input for each bug did not cover all its variants. One of those inputs made only a short read, and one tripped nothing.
- `explain ID` fails once that host's agent has restarted, as documented.
- A missing key's error says to make one, and not how to recover. `cordon observe 15 on` does not suggest `--entry`.
- The gap for a misspelt service names neither the host nor the name.
- `examples/run` warns of an empty `benign/` just before it fills that.
