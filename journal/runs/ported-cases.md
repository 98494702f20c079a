# The audit and the cases, without the twin and the proxy

The audit and the known bugs' cases now run on the native engine alone. A case was deleted only if its trigger needs code that is gone, and a promise only with its feature.
Commit 392ca686 is the last that has them all as they were.

## Cases that were deleted

| Case | Bug | Its port, or why it has none |
|---|---|---|
| `full_api_fails_open` | agent-25 | `full_api_disarms_server`: a real server stops the exploit while its agent's API is full, and while the agent is stopped or dead |
| `many_proxies_fail_open`, `thirty_proxies_fail_open`, `proxy_without_policy_socket`, `held_requests_fail_open` | agent-25, agent-30 | The same. Each was a way to fill the API, and that case fills it for good |
| `starved_proxies_fail_open` | agent-34 | `silent_clients_fill_api` has the agent's half |
| `proxy_policy_without_lease` | proxy-7, outside-2 | `majority_cut_from_committee` has the agent's half |
| `proxy_fails_open_at_will`, `proxy_flooded_fails_open` | proxy-7 | Nothing fails open. A server checks what it has itself decoded |
| `proxy_departed_clients`, `proxy_evicts_waiting_request`, `proxy_many_addresses`, `proxy_odd_response`, `url_not_utf8` | proxy-3, 5, 6, 10, 12 | Cordon no longer holds connections or parses a server's HTTP |
| `proxy_wrong_request_kind`, `override_and_wrong_kind`, `stale_observe_and_wrong_kind` | proxy-9, agent-24, agent-32 | Requests have no kinds |
| `auth_request_adds_field` | proxy-15 | `cordon auth` is gone |
| `observed_session_closed`, `session_keeps_retired_build` | proxy-11, agent-15 | Sessions are gone |
| `activation_from_the_future` | operator-8 | `misstated_moves`: an approver refuses a move that its own replays did not find |
| `doubt_hides_a_variant` | operator-53 | An upgrade no longer asks hosts for their captures, since it drops no signature |

## Cases that changed

| Cases | Change |
|---|---|
| `exploit_behind_server_state`, `exploit_behind_the_clock`, `exploit_behind_chance`, `exploit_behind_budget`, `blocked_for_want_of_state` | They were open bugs. The same requests now go to a server under `cordon run`, which gets each right. `check` still does not, which is [its stated limit](../../docs/signatures.md#asking-the-guard) |
| `blocked_after_restart_of_server`, `last_byte_then_another`, `top_bytes_without_marks`, `start_up_loses_a_pointer`, `upgrade_held_off` | They were open bugs, and are now regression tests |
| The upgrades of trimmed, revoked or overridden bugs | The last build also renames the bug. Otherwise its signature would hold without any replay, and the case would show nothing |
| `liar_submits_a_part_first` | The upgrade need not stop, because the signature stays |
| `part_first_and_detector_down` | The bug moves, and the upgrade calls it fixed. **Only `check` with reporting still refuses the exploit at once**; a server needs a new detection. The twin's upgrade stopped if the detector was up |
| `overtaken_*`, `observed_without_module` | They retire the old build, which an activation did by itself |
| `override_ends_at_upgrade` | The bug gets a new name, and not that of another bug. Two bugs that swap names also swap their overrides |
| `override_beyond_the_links` | One command holds 1,900 moves, and not 7,900 |
| `import_keeps_revocations` | The first detection of a barred bug may get 202. No host may block it, and later detections get `revoked` |
| `sandbox_failure_passes` | The sandbox fails for want of address space, and not of a stack |
| `no_copy_in_memory` | An agent with no files in memory cannot replay, so it may answer `unchecked`. The twin blocked |
| `mapped_code_cache_fails` | It cuts the roster's copy short, since no code is mapped |
| `reload_stops_checks`, `silent_clients_fill_api`, `status_of_stuck_engine` | They call `check`, and not a proxy |
| `removed_founder_hears_nobody` | Its control no longer expects "has been removed" for a founder that was down. Nobody answers such a host, so its outcome is unknown |

CI now runs every case that is not marked `alone`. To let more of them in, and to keep real time out of those that were in:

- A detection counts as taken if it gets 429 with `kept`, since 202 needs a confirmation within 4 s.
- A check is sent again if its answer is `busy`, and `verdict` also waits out `isolated`.
- A founder's `join` is repeated while its outcome is unknown.
- `datagram_accepted_twice`, `update_restores_old_key`, `interrupted_move` and `leaving_member_reads_exploits` await what they had allowed a few seconds for.

libfaketime also shifts the clocks of processor time, so no replay finished under it. A shim that moves only the date took its place.

## The audit

| What went | Its port, or why it has none |
|---|---|
| The parts `proxy` and `sessions`, the proxy's steps in `front_ends`, and rows D9 and D70 to D76 | Their features are gone. Rows S1 to S7 promise the same of a server |
| The clients of two proxies, in each fleet under load | Three hosts of each fleet run a real server, with 30 requests a second, as before |
| The check `upgrades_carry`, and its two planted breaches | Nothing is carried. `variants_blocked`, `never_lifted` and `stays_revoked` judge the verdicts across each upgrade |
| That a request cannot open `/etc/passwd` | Every sandbox has a made-up one. The step tries `/etc/os-release`, which only the machine has |
| Races at an activation | They hold up the block that adds a build, and then one that retires the signature's build. A retirement no longer excuses a signature from reaching the log |

Four things in the short audit depended on real time, which native replays made likely to matter.

| Where | What it assumed | Now |
|---|---|---|
| Every fleet | That no check waits 1 s for a worker | `busy` is judged only with deadlines, by `checked_in_1s` |
| `full_and_paused` | That 256 reports are made before any is overdue. On a busy machine, the host rightly took only 48 | At least 256 requests must be held. Three that come before the backlog must be confirmed unasked, and all 356 once they are submitted |
| `traitor`, `operators` | That a sound vote or request is answered within 20 s or 2 s | They wait two minutes |
| Full disks | `RLIMIT_FSIZE`, under which no new sandbox starts. The step passed only while the old one was still warm | `full.c` fails writes to the disk alone |

**The judge had missed a planted breach of S2,** and that was a true gap. It held a new server to what its host had enforced only if the server was known not to be a detector, or if 2 s had passed with no fault.
It now also goes by the host's own word, once the host has been well for 1 s after it. There is a plant for each kind of server.

## The first runs with one engine

All were of debug builds, on cores that other work shared, so they show little about deadlines. The judges found all 47 and all 17 of their planted breaches.

| Part of `promises` | Result |
|---|---|
| `sandbox`, `guard`, `detectors`, `commands`, `changes`, `sequences`, `deadlines` | Held, once `no_escape` was ported |
| `faults`, on four cores | Some outbreaks took up to 1.37 s to reach the first log. The other rows held |
| `upgraded`, on eight quieter cores | It found that the upgrade did not know a variable that 0.1.0 had numbered. After that fix every row held, at ca5d228b, with the servers' rows |
| `servers`, on four cores, with disk stalls of 6.9 s | The fleet was overloaded. S1, S5 to S7, D2, D3 and D31 broke, and 18 first attacks never reached the log |

The likely cause of those 18 is [servers-11](../bugs/reports-lost-in-a-pause.md).
