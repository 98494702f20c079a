# Testing after 485952e9

Three independent tests examined commit 485952e9, and twelve attacked the fixes that followed. The testers were models. Each id is in [the bugs](../bugs/README.md). Every attack found a regression.

| Part | Found | Held | Not tried |
|---|---|---|---|
| Servers, connectors | clients-130–141 | civetweb, webfs, mini-httpd, and about 35 shapes of server | Kills, partitions, TLS |
| Core | record-130–138 | 206,102 checks through 285 faults, with no fork or lost entry | Containers, large fleets |
| Tools | tools-130–139 | A rolling upgrade from 0.2.0; about 150 random restores and upgrades | Inventories, webhooks, the dashboard |
| Containment and arming, twice | undo-130–136, 140–142, cc-140 | Pipelined TLS; cc-5, 31, 37, 111 | K16, cc-8, clients-110 and stress-32, which were only read |
| Checks | cc-130–132 | `--wrap`, `--gc-sections` | Huge blocks, public-7 |
| Sandbox, twice | verdict-180–188, 190–193 | A build and evidence of 0.2.0 | Secrets, the code cache |
| Recorder, twice | verdict-200–207, 210–213 | Resumed sessions with an overflow | Resets and drops, mixed agents |
| Protocol, twice | core-130–133, 140–141 | 25 faults under load; `host leave` among agents of 0.2.0 | Hung disks, spare clocks |
| Imports, twice | tools-150–155, 170 | Plain restores, two operators, exports of 0.2.0 | Swapped addresses |
| Overrides, monitoring | tools-160–162 | Going back to 0.2.0 | The dashboard, a damaged `data/tallies` |

## The 229 promises, at 485952e9

17 broke, 146 held and 66 were not checked. "Held" covers only the part that was tested, often one scene, and other open bugs break some of those rows.

- **Broke:** R1, 2, 4; S1, 5, 7, 9; D1, 15, 27, 28, 52, 56, 66, 77; N65, 103.
- **Not checked:** B12–14; S12; D6, 7, 41, 42, 45, 47, 48, 58, 63, 64, 67, 68, 81–83, 86; N1–4, 6–8, 10–13, 15–17, 22, 36, 41, 45–47, 49, 53, 56, 57, 59, 64, 67, 68, 70, 77, 80, 81, 86, 88, 90, 94–97, 102, 105, 109, 110, 113, 118, 120.

Its checker accepted three things that the earlier one did not: a command's further entries, an upgrade's own observations, and the documented 500 of `/v1/log`.

## Leads that nobody has followed

Each comes from reading, unless marked as seen. [Earlier leads](testing-after-0.2.0.md#leads-that-nobody-has-followed) stand unless a bug's file settles them.

- Seen: with failing reads and syncs, answers took up to 7 s, and once the newest build got its signature 10 s late.
- Seen once, on a busy machine at 5ce61673: Redis's trial let 1 of 70 variants of `range-past-end` through, while arming took 3 s. That input was then blocked 77 times of 77. The cause is unknown.
- Seen: `-fsplit-stack` gets no signatures. `target_clones` and `-finstrument-functions` prevent rewinds. A blocking `recvmmsg` returns early once armed.
- Seen: large functions take up to three times as long to compile at `-O2` since cc-37's fix.
- Seen: a build of 0.2.0 still allows an exploit behind missing files, and reports a harmless crash, until `cordon upgrade`.
- A loop that calls `va_start` after a wait is never armed.
- A replay of a huge `malloc` depends on the host's overcommit, so hosts may differ.
- `cordon status` forgets an unreproduced fault when the detector's agent restarts.
- A replayed verify callback always gets a valid chain, so bugs on its error path may go unsigned. `SSL_CTX_set_cert_verify_callback` raises no doubt, and `SSL_clear` was not tried.
- `fail_if_reset` may take another connection's notes.
- `compare_builds` may drop a real second bug if a revoked one has no counterpart.
- `observe --new` still suspends its service's older signatures on an old disk.
- Seen: a lost `observe --except` for a host that the lost end also joined is not restored by a second import, which exits with 0.
- An interrupted rollback may leave its hold in place.
- `EventLog::page` may repeat an older agent's counts after a clock is set back.
- A signal's handler may use up `known_rewinds` while a reader waits.
- The agent's rewriting of `override.toml` would replace a link.

## Fixes with weak evidence

- **Never attacked:** undo-140, undo-142, core-140, verdict-211, and c1189b79.
- **No test:** c1189b79, verdict-153, the race in `mremap`, a read error in `anchors` or `last-vote`, and record-134's effect on servers' tables.
- **Tests never seen to fail:** cc-132, verdict-152, and the minimiser's new Rust tests.
