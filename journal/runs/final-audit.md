# The final audit

The audit now aims at chosen weaknesses, as well as repeating random faults under load. Twelve aimed parts attack the limits, pairs of operations, the network, a host's
machine, the proxy, and the committee from the inside. They found no breach of the five core promises, but they did find three defects and two limits that the documents misstate.

## The problem

The last audit passed while the log could wedge and the committee could be captured. It repeated the faults that its author had thought of, and never filled a queue,
ran two commands at once, or held a member's keys. It could not decode a join or a change of operator, and it never started the proxy.

Its new author read the requirements, the documents and the old audit, and none of the Rust.

## The promises, listed again

We went through the requirements and each page of `docs/`, and wrote down every statement that a client could see broken. The old audit had to be brought up to date
first, so its list was not unknown to us. The five core promises came out as before. These had no check in the audit:

| Source | Promise | Check |
|---|---|---|
| safety.md, 7 | A signer of a cumulative certificate has the evidence of every signature in its log | `covered_verified` |
| safety.md, 7 | A run is taken only under a certificate that covers it, whatever seals a traitor adds | `certified`, `forged_run_refused` |
| safety.md, 7 | A host prunes only what a checkpoint allows, and archivists keep everything | `pruned_safely` |
| safety.md, 7 | A host that starts from a checkpoint has the same signatures and revocations | `state_is_transferred` |
| operating.md | Ordinary hosts keep only the newest blocks | `old_blocks_are_pruned` |
| operating.md | A wiped member copies all the evidence again | `evidence_is_copied` |
| safety.md, 9 | A member seals nothing that it has not verified | `members_verify_first` |
| safety.md, 9 | Every host gets every signature, despite rival certificates | `progress`, in the part `traitor` |
| safety.md, 8 | A token admits only its uses, and nobody once it is withdrawn or has expired | `token_admits_its_uses`, `only_live_tokens_admit` |
| operating.md | Names and addresses are unique, a join can be repeated, and a removed host is shut out | `names_are_unique`, `join_can_be_repeated`, `removed_is_shut_out` |
| safety.md, 8 | A joining host believes only its own checked log | `joined_is_enrolled`, `join_ignores_strangers` |
| safety.md, 8 | A command needs the current operators' seals, and is used once | `commands_need_seals`, `old_key_is_shut_out` |
| operating.md | A command that returns has been saved | `returned_is_saved`, `revoked_is_lifted` |
| signatures.md | A request that trips a new fault is held, and is never plainly allowed | `new_fault_is_held`, `new_fault_is_not_allowed` |
| signatures.md | Each message of a session gets the verdict of a whole replay | `session_verdict_is_exact` |
| proxy.md | The server gets only checked bytes, which every server would frame alike | `only_checked_bytes_pass`, `framing_is_unambiguous`, `no_attack_reaches_server` |
| proxy.md | Idle clients lock nobody out | `legitimate_is_served` |
| threat-model.md | A datagram is accepted once, a forged one never, and nothing is amplified | `accepted_once`, `forgeries_dropped`, `nothing_amplified` |
| threat-model.md | Another user cannot take the port, read a secret, or lower the guard through `data` | `port_cannot_be_shared`, `secrets_are_private`, `data_is_not_trusted` |
| openapi.yaml | Nothing that a user of the API does can lower the guard | `agent_survives_its_users` |
| several | Queues are bounded at the stated figures, a full disk loses nothing, and SIGTERM stops an agent cleanly | `queue_is_bounded`, `limit_is_as_documented`, `stops_cleanly` |

## Choices

- **Small scripted fleets, beside the random ones.** A random fault seldom meets a full queue. A step builds the state, checks that it has reached it, and then harms the fleet.
  Its record still goes through the general checks, so that a step finds more than its author expected. That is how the misreading of `durable` below was found.
- **Every pair, and no chosen pairs.** Twelve operations and faults make 78 pairs, which take about three minutes. Either operation may be refused, so no pair needs an expected outcome of its own.
- **The evidence is read from the disks.** A store is only appended to, so the order of its records shows that a candidate was there before the block whose cumulative certificate its host sealed.
- **The proxy is checked by reading what the server got in nine ways.** A list of requests that must be refused would only repeat the proxy's own idea of what is doubtful.

## What it found

| Finding | Step | Why earlier tests missed it |
|---|---|---|
| `cordon revoke BUG` during an upgrade revoked only the staged build's entry. It exited with 0, and guards went on blocking | `operators`: `revoked_by_name_in_an_upgrade` | The old audit had this race, but the window is about two seconds at the end of an upgrade, and its small fleets had finished by then. The simulator does not run the operator's commands |
| An agent aborted when idle API connections had used up its file descriptors, and the committee rotated | `local`: `misused_api` | No test limited descriptors, and the simulator has none |
| Hosts pruned only when nearly every block was a handover. With other commands, a store of 750 KB was kept whole where 1,500 bytes of history were asked for | `transfer`: `prunes_any_blocks` | A host asked the archivists once, always before their sync had ended. The old audit never pruned |
| Confirmation paused at about 4,150 unordered signatures, where the documents said 8,192 | `limits`: `full_of_unordered` | The old audit's largest flood with the log held up was 600 |
| A host with 558 detections of 60 KB, and three dead witnesses of four, confirmed none for 74 s. It sent every input to its first witnesses before it asked any other. Each restart also let it accept a full queue more | `limits`: `member_full_of_large_detections` | The old audit's floods had small inputs, or many detectors |

Three smaller points concern the documents. They did not say that a token's uses count from 1, that a pruned host still lists the blocks that it has kept, or that
a request beyond the 256 that can be held is answered with `held` although nothing is reported.

All of these have been corrected, the fourth in the documents. The steps for the first three now run in `short`.

The proxy, sessions, the network, joins, the traitor and the 78 pairs showed nothing.

## The first whole run

`full` took 13 min 52 s on twelve cores, and used about four of them on average. Compilers shared those cores, at a load of 1.5 to 2.4 a core. Two of the eleven fleets kept every deadline.
The four other fleets of the second wave, at the lower load, were late in two to four outbreaks each, by at most 0.61 s. In the first wave the worst outbreak took 74 s. That shows little about Cordon.
The run also failed three checks through the audit's own faults, which we corrected: an input with 300 bugs confused the checker, the traitor hashed entries in an older way, and one race asked for the status too early.

## The second whole run

At commit 32a45b5 the four corrected checks held, as did every promise of safety. [Four checks of deadlines broke](promise-history.md#the-full-audit-at-b3aef12-and-32a45b5), at a median load of 1.2 to 1.4 a core in the fleets concerned.
We compared the clients' records with the times at which certificates crossed the relay. **Some of the misses are the audit's, and some are Cordon's.** We have changed neither.

| Fleet and outbreak | What the record shows | What we only guess |
|---|---|---|
| `races-lossy`, all three | The certificates were on the wire after 61 to 244 ms. The audit's event loop then stood still for about 2 s, twice while it damaged and read a disk, so its clients asked late | The third stall was a backup of a disk |
| `31-seats`, 178 | **A real miss.** A handover came 0.4 s after the report, and the certificate 1.2 s after the report lacked the signature. Then half of the committee was cut off for 4 s, and the certificate came 88 ms after the cut ended | The first 1.4 s went to submitting again after the handover, on a busy machine |
| `31-seats`, 173 to 194 | **Real misses.** Two cuts interrupted the backlog of a flood, and 199 of its signatures were first certified 15 to 20 s after the flood had ended. They filled six blocks, which took up to five rounds. On the wire, outbreak 192 took 0.82 s and 194 took 1.06 s | The budget for retries paces such a backlog |
| `31-seats`, 483 | It was certified in 0.74 s. A stall of the audit hid that, while 17 wiped hosts recovered | The audit had no processor |

We did not examine the two outbreaks of `large-inputs`, which were ordered 20 and 30 ms late. The audit's disk work belongs outside its event loop.

To separate the load from the design, we ran the same seed once more, at b3aef12 on an idle machine (at most 0.47 runnable threads a core). That is a second measurement, and it does not replace the first.
Ten fleets kept every deadline. **`31-seats` still missed:** outbreak 455 was confirmed and ordered after 1.07 s, and outbreak 342 was ordered after 1.14 s. So the load explains most of the misses, but not all. We have not examined these two.

## The member that copied 773 of 777

We saw it again, with 72 hosts and 31 seats at a load of about 4 a core. A wiped member lacked 27 of 1,323 candidates after two minutes. All 27 were from floods of 60 KB inputs, and it had every small one.
At a load below 1, a member of 31 copied 200 such candidates in 12 s, and a member of 7 copied 400 and 400 small ones in 19 s. The last few always took a further retry.
So large candidates are copied slowly, and more slowly still through a relay that is starved and drops shards. Nothing was stuck or lost: every host had all its evidence at the end of that run.
We infer that the first run had the same cause, as its record is gone.

## What we guessed wrong

- **`durable` took a block that hosts had shown for one that was saved.** Hosts show a block before any disk has it. After one power cut of the whole fleet, members were ready without their last block,
  and certified it again 0.2 s later. The promise is about blocks on the disks of a quorum, so the check now reads the disks. [The change](changed-tests.md#the-final-audit) is listed for a second reader.
- **Our first rival certificates were never made.** The first certificate reached the members by gossip, and they moved on to the next number. The relay now holds both back until the traitor has them.
  A step that cannot reach its state now fails, because this one had passed while it tested nothing.
- **We lost evidence ourselves.** One step wiped a host every 1.5 s while the committee rotated, and so took all four signers' disks within ten seconds of a flood. That is beyond f, as
  the threat model says, and 372 of 846 candidates were gone. The steps now wait until no member says that it is `copying`, as the guide tells an operator to.
- **A paused agent died of SIGHUP** when the shell that had started the audit ended. Start a long run with `setsid`, or keep its shell open.
