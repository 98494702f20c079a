# Tests that were changed after the outside review

This file continues [the record of changed tests](changed-tests.md) from commit b254e36. Each verdict is by someone who did not make the change, and comes from reading it unless it names a run.
A change that stays looser is marked in bold, with the reason for accepting it. Where a reader restored a test, a later row judges that change too. Names are those of the time of reading.

The seed 2,000,017,231, which the earlier record lists as kept, was later replaced by a script, because it had stopped reaching its case.

## Commands, joins and the disk

| Change | Verdict |
|---|---|
| 4de4840d: six cases and `fixed_bug.rs` go from expected failure to regression test | As strict: only the mark and the docstring change |
| 4de4840d: `early_pages.rs` takes a number of false blocks | Stricter: the same attack and limit, and a second attack. Both fail with `prefetch.rs` reverted |
| 4de4840d: two tests added to `link/src/tests.rs` | Stricter |
| c5893b45: four cases go from expected failure to regression test | As strict |
| c5893b45: `restarted` leaves `Setup` in five rigs | As strict: the field is gone from the product |
| c5893b45: `two_polkas.rs` | The attack is as strict: the same blank machine and steps, and `lock` skips only a polka for nil, which locks nobody. The control is now a plain crash, since the file that the old control kept is gone. Not run against the old code |
| c5893b45: sim `evidence.rs`, `has_risked_evidence` | Stricter: it demands the evidence in every case in which it did, and in more |
| c5893b45: sim `is_whole_member` split from `is_faulty` | As strict: the same condition |
| 19150be1: `revoked_again_from_old_disk.py` | Stricter: also expects another signature to be enforced |
| 7050c32b: sim checks `forgot_vote` at each start; a script is added | Stricter |
| c93e9545: `expiry.rs` makes helpers `pub` | As strict |
| c93e9545: `rescue.md` expects `"stale":true` | Stricter |
| d3ba1095: the simulated operator's commands expire after 3 s, and it doubles that after each expiry, up to 768 s | As strict as before: commands never expired, each must still reach the log, no wait was raised, and expiry is now exercised. But it is kinder than the real command, which has a fixed 30 s and neither doubles nor retries by itself. So the simulator cannot show the stall under a fast clock (operator-9, which `command_with_fast_clock.py` shows). This commit gave its checker no rule that an expired command stays out of the log; only `expiry.rs` checks that |
| d3ba1095: commands are built with `draft`, `approve` and `Time::MAX` in the host, ledger, store and operator tests, the fuzzer's samples, the lab's example, `lies.rs` and `empty_rounds.rs` | As strict: a port to the new format, with the same assertions |
| d3ba1095: `unchecked-command.patch` | As strict: the same check is removed |
| d3ba1095: audit `chain.py` and `blocks.py` | Stricter: the exact next serial, the basis, and each approval's own statement. It does not judge expiry |
| d3ba1095: audit `operators.py`, `serial=1000` becomes the next serial after `follow()` | Needed to stay as strict: serial 1000 would now be refused whatever the key |
| d3ba1095: audit `joins.py`; `link.py` reads `copying` as the 15th field | As strict: ports. The position matched `Presence` at 95ba2828 |
| d3ba1095: `status_without_witnesses.py` and `upgrade_overtaken.py` become regression tests | As strict |
| d3ba1095: `update_restores_old_key.py` reads `identity-1.key` | As strict: the new key lives there. With the old name put back it fails on b254e36 |
| d3ba1095: `checkpoints.md` waits with `curl`, not `get` | Stricter: `get` ends in `echo` and so always succeeded; the wait is now real, and no assertion changed |
| d3ba1095: `rescue.md` and `two_keys.md` gain steps; `cordon command 2` | Stricter. The new lines fail on b254e36 |
| d3ba1095: `upgrade.md` expects "no longer trips this bug" | As strict: the wording changed |
| d3ba1095: `audit/tests.rs` gives an empty `copies`; `rig/services.py` gains helpers | As strict |
| `a_joiner_cannot_change_its_chances_by_waiting_for_another_id` issues the token first, and its other hosts have distinct records | As strict. The joiner still gets different ids in the runs that are compared, and they must share the token's command now that ranks depend on it. |
| The moves in `a_request_in_the_log_neither_undoes_a_move...` and `a_name_an_address_or_a_key_is_taken...` name the entry that they have seen | As strict. The refused move with another's keys names the newest entry, so it is still refused for its keys. |
| `a_reporter_that_changes_its_key...` changes to a fresh key | As strict. The assertions are the same, and taking another host's key is now refused. |
| The simulator's `check_draws` allows a further draw in a block that replaces a leaving member | It was looser, as it also let a draw with a fresh seed through. **It still allows one more kind of draw, and that is accepted,** since the ledger's rule changed. It now requires the ledger to count that draw as a repeat. Only the ledger's own test checks that a repeat names the same hosts. |
| The simulator's checker requires votes for a `Lapse` | As strict. It is the rule for `Expire`, applied to a new kind of entry. |
| Simulated joiners draw no nonce, hosts that join by command have their own addresses, and an update keeps the address | As strict. No check, limit or seed changed, but the same seed now gives another run. |
| `unchecked-command.patch` follows the renamed code | As strict. It still removes the whole check of the approvals. |
| The operator's unit tests have a fixed operator key | As strict. No assertion depends on the key. |
| In `rescue.md`, `settle` must fail while a host has an override, and the override is then cleared | Stricter. It still requires all 8 hosts to be current, and now also the failure. |
| `two_keys.md` expects the format `cordon command 3` | As strict. Only the name changed. |
| The liars in `retired_committee_attests.py` answer the new query, and 2f+1 of them must have been asked | Stricter. Without this the case could have passed because nobody answered. |
| `upgrade_during_new_bugs.py` requires the bugs to outlast the upgrades | Stricter. It fails on the program from before the fix. |
| Cases went from `open_bug` to `fixed_bug`, and the fuzzer's samples and two host tests follow the new formats | As strict. Their expectations are unchanged. |
| The audit's model follows the new formats and rules, and names the kind of a command by a constant | As strict. Each new rule of the ledger is added as a condition, each proof of randomness is verified, and no check was removed. |
| 8ee079a5: the ledger's test of expiries refuses an approval that names all four members, where it refused one that named two | **Looser, and accepted.** The rule itself changed, since every member whose clock differs now needs an expiry of its own. The test still requires that the list is sealed, and that a member which is not named keeps the common expiry. It does not try the longest list that is allowed |
| 8ee079a5: `check_draws` needs the ledger to count a further draw as a repeat | Stricter. It adds a condition and removes none. It takes the ledger's word for the count |
| 8ee079a5: `overhear` and `send_again` move from `join_replayed.py` to `rig/joins.py`, and the fuzzer's sample follows a renamed field | As strict. The steps and the values are the same |
| 2b6aed78 and 8ee079a5: once a command has expired, the simulated operator gives the f fastest clocks an expiry of their own | **Looser in workload, and accepted.** Commands get through more easily, but the real command allows for clocks too, and from its first try. No wait or check changed. Random runs do not exercise a list of more than f members, or a clock that is behind |
| 8d2ff520: the test of the verifiable random function takes further examples from its RFC, and hostile keys | Stricter. Each old kind of assertion is still made |
| f9365281: `FoundedFleet` takes an optional `ip` | As strict. Without it, the address is the same as before |

## The committee, the simulator and the models

| Change | Verdict |
|---|---|
| The adversary's candidates, and the liars' outbreak, are for the active build | As strict on the old seeds, which have one build, and needed for the new ones |
| The adversary's forged command uses `draft` and `approve` | As strict. It has the same false or stolen keys, and a valid basis and expiry, so only the seals can refuse it |
| Traitors who withhold their seals also withhold `Holds`, in the simulator and the lab | Harder |
| The checker treats `Holds` as a claim to have replayed and synced the candidate | Stricter. A host that has said so also counts among the f after losing it, as a signer does, which the new rule needs |
| `Leave` and `Update` no longer waive the rule that certificates grow, and only a member's lost disk does | Stricter |
| New checks: the next committee has each confirmed candidate, a ready host enforces what earlier committees confirmed, and a running host keeps enforcing | Stricter. They skip bugs that an upgrade renames, which `renamed_bugs.rs` checks itself. The first accepts a candidate that is only written, but the check of `Holds` covers the sync |
| `Expel` counts like `Leave` for seats and draws | As strict: it is what a second `Leave` used to be |
| A member is held to its binding votes after losing its disk, unless its notes went too or more than f are faulty | Stricter: any lost disk used to erase them |
| `lose_disk` with `mark_too` also takes the last vote | As strict: that is the old fault, in which nothing beside the keys survives |
| The excuse for a failed sync is gone | Stricter |
| A member that says that it is whole no longer counts among the f | Harder: the next disk can be lost sooner |
| `check_archived` counts what archivists have said, and each claim is checked against the store | Stricter. One that is down or was once wiped no longer counts by default. One that lost the blocks after saying so still counts, as it did |
| The whole log is owed by every member, archivist and eligible host, with no excuse | Stricter |
| Evidence is owed even if every signer has lost a disk, unless no member was whole at some loss | Stricter: the old condition still applies too |
| `is_kept` looks up evidence by signature, and not by bug | As strict, and right for a second build |
| The simulator decodes with `Message::decode` | Stricter: the product's limits apply |
| A start without a lost disk must not sit out | Stricter |
| Seeds with checkpoints have one more ineligible host, which stays honest | As strict: the number of liars is the same, and without it nobody would prune. It changes the run of each such seed |
| The pinned seed for a new archivist's pruning is replaced by a script | As strict for the race, and it now has a control. The seed had stopped reaching it |
| `members_cannot_be_removed_faster...` gives `Expel` in place of the second `Leave` | As strict: the assertion is the same, and a new test covers the repeated `Leave` |
| `disks.pml` gains `NOTE_KEPT` | As strict: without the flag the model is unchanged, and every old row of `checks` is still there |
| Planted: `attestation-after-handover`, `checkpoint-before-anchor`, `new-archivist-prunes`, `ready-during-handover`, `unchecked-command`, `vote-before-recovery-query` | As strict: each plants the same bug in code that has moved |
| Planted: `trusted-page-cache` also removes `drop_cache` | **Looser, and accepted.** The bug now takes two changes, since there are two defences. Nothing in the simulator shows that the second write of restored records is still needed |
| The freshness tests, the fuzzer's samples and the simulator's lies use the `Progress` struct. | As strict. The values are the same. The simulator's liars never falsify the new hash, which is how committee-16 went unseen; it now has a test of its own. |
| `a_new_member_is_not_ready_on_answers_from_before_the_handover` gained an assertion. | Stricter. Nothing was removed by that change. |
| `many_acceptances.rs` builds its batches by hand, and has a second case. | As strict for the first case, which sends the same 512 acceptances from each traitor. Those batches are now malformed, so the second case, with well-formed ones, is what tests the pool. |
| `rival_start.rs` also restarts a member, and requires readiness in the end. | Stricter. A host that is never ready no longer passes. |
| `unsealed_ballot_is_costly.py` expects the bug to be fixed. | As strict. The workload and the limit are the same. |
| The checker judges a ready host by the signatures that a quorum had saved. | Stricter. It found committee-15. |
| The checker waives the growth of certificates only when more than f members are faulty. | Stricter. It found committee-17. |
| Random runs end with `fall_quiet`. | Stricter. It is a further check, made after the others. |
| `World::owes_nothing` counts an enforced signature as paid if the log has that very signature. | **Looser in form, and accepted,** since it differs only where the old check was wrong: the log did have the signature, on a staged build. What detectors are owed is unchanged. |
| `padded_few.rs` made its traitors send heartbeats, and then made them silent again. | As strict in the end. The first change hid the delay, and was taken back. With the pacing undone, both cases are expected failures again, with the same workloads and limits. |
| `padded_queue.rs` was an expected failure for the cost of pacing. | It is now a regression test in `padded_few.rs`, with the same workload and limit. |
| Three planted bugs moved to `interface/freshness.rs`, and `ready-with-a-rival` is new. | As strict. Random seeds find all four. |
| `scripts/plant-bugs` also runs the simulator's library tests. | **Looser as a measure of the random runs, and accepted.** It gives a planted bug more ways to be found, but says when only a script found it. It skips the expected failures. |
| 2b6aed78: two regression tests in `padded_few.rs` are expected failures again | **Looser as a gate, and accepted.** Their fix caused a worse delay and was undone, so [committee-5](../bugs/padded-bugs.md) is open and among the known issues. The workloads, the control and the limit of 1 s are the same |
| 2b6aed78: the expected failure in `padded_queue.rs` becomes a regression test, and another test is renamed | Stricter. The workloads, the control and the limit are the same, and the limit must now hold |
| 2b6aed78 and f67f6d3c: a helper in `certificates.rs` becomes public, and `seeds.rs` gains three seeds | As strict, and stricter. Nothing was removed |

## Readiness and gossip

| Change | Verdict |
|---|---|
| e80a5f56 host `health.rs`: `a_host_that_hears_only_an_operator_is_isolated_until_it_hears_a_peer` became `packets_that_answer_no_probe_do_not_keep_a_host_ready` | Stricter. The old last line asserted the bug (any member's packet restores readiness). Same times (4 s ready, 6 s isolated), more senders. Recovery is now covered by `a_host_needs_the_word_of_more_than_f_members` |
| e80a5f56 transcript `health.md`: an isolated host's plain `allow` became `isolated`; detections `busy`; override still allows | Stricter: the old line asserted outside-2 |
| e80a5f56 transcript `health.md`: `start 5` became `start 0 1 2 3 5 7` before "ready again" | **Looser in workload, and accepted:** ready on one ordinary peer was the bug. It starts more than the f+1 members needed, but a restarted member answers no probe without a quorum, and the f+1 minimum is tested in `health.rs` |
| e80a5f56 fuzz `samples.rs`: two more messages | Stricter |
| e80a5f56 new simulator test `contact.rs`, bound `7000 + 1100 * members` ms | It was looser than the promise (D30: 5 s), having been fitted to the code, and bd97c1a1 left it so. It is now 5,100 ms for any number of members (outside-12) |
| bd97c1a1 transcript `health.md`: an overridden entry on an isolated host is `isolated` | Stricter; only lines added, and one sentence of prose |
| bd97c1a1 `contact.rs` | Two tests added, none changed |
| d875a361 | Changes no test |
| 4de4840d `early_pages.rs`: out of known_bugs; `catch_up(bool)` became `catch_up(Option<usize>)` | Stricter: `Some(0)` is the old attack with the same 5 s and control, and `Some(1)` is new |
| 4de4840d `fixed_bug.rs`, and six cases `open_bug` to `fixed_bug` (network-11 among them) | As strict: only the mark and the comments |
| 4de4840d link `tests.rs` | Two tests added. The network-11 case does not gate CI and measures no memory; these two do both |
| 0d48a3be (network-2, 4) `hostile.rs` `is_served` through `is_served_in(.., Time::ZERO)`; fuzz and sim pass `took: ZERO` | As strict. Note that the simulator therefore never exercises the charge for reading time |
| 0d48a3be `packets.rs`: the helper that collects answers skips discovery datagrams | **Slightly looser, and accepted:** a test that uses it would not notice a discovery query sent to the attacker. Needed by the new test; such queries are admitted in the threat model |
| f19c51f6 (network-1) | Only new tests |
| Simulator `contact.rs`: the bound for isolation went from 7,000 ms or more to 5,100 ms | Stricter. The old bound allowed the bug. |
| Simulator `confirmations.rs`, `a_member_that_lost_its_disk_says_...`: waits for the seat, and later for readiness | Looser, and now restored. Waiting for the seat is right, since that is the instant that readiness used to be. But the added wait moved the power cut away from the moment at which the member says that it lacks nothing, and readiness no longer had to come within 5 s of the start. Each seed now runs with both moments, and the 5 s are back. |
| Simulator `rotation.rs`, `no_host_is_ready_on_the_attestation_...`: picks the first hosts that were not members | As strict. It picks the same hosts whenever the old set-up assertion held, and the seed, delays and assertions are the same. It still depended on the draw in another way: if the old member kept its seat, it wiped two of four new members, which is beyond f, and failed. In that case it now wipes each of the two in a run of its own. |
| Host `recovery_query.rs`: `a_new_member_is_not_ready_on_answers_...` became `no_answers_make_a_member_ready` | Stricter. No answers may make a member ready now, and the old last line asserted the bug. |
| Host `recovery_query.rs`, `a_member_that_has_precommitted_the_handover_...`: not edited | Looser by the fix, and now restored. It asserted only that the member is not ready, which now holds after any answers. It now checks that a member with a loss is not whole, and has a control without the precommit. |
| Host `recovery_query.rs` (two tests), `modules.rs`, `freshness_certificates.rs`: a step `attest` before the same assertions | As strict. The step is what the protocol now needs, and it asserts readiness itself. |
| Host `seated()` returns a member that votes and is not ready | As strict for its callers' assertions. None of them asserts that such a member is not ready. |
| `quiet_liars.rs`, `fleet_scans.rs` and four cases in `testing/known-bugs` became regression tests | As strict. Only the expectation changed. The tests of outside-5 and ledger-4 were seen to fail without their fixes, and to pass with them. |
| Planted bug `ready-during-handover.patch`: a member is ready on answers alone | **Looser as a measure of the simulator, and accepted,** since this bug is wider than the old one and so easier to find. The line that the old one changed is gone. It was not run. |
| `retired_committee_attests.py`: three of four liars must be heard, where it was all four | **Its set-up check is looser, and accepted.** Its verdict is as strict. Three are a quorum, which is all that the attack needs, and the audit may stop before it asks the fourth. |
| `docs/protocol-vector.txt`, `present`: two bytes fewer | As strict. It follows the format. |
| 2aeaf7f3: `rotation.rs` wipes the old and the new member in separate runs, if both sit in the new committee | **Looser in workload, and accepted.** Two of four members are more than f, so the old test demanded what is not promised. Each is still wiped, and both at once in every other draw. The seed, the delays and the assertions are the same |
| 2aeaf7f3: `confirmations.rs` runs each seed with and without the wait for readiness | Stricter. The eight seeds are the same, the earlier power cut is back, and readiness must come within both 500 ms and the original 5 s |
| 2d9e90a8: in `recovery_query.rs`, the member that precommitted the handover has a loss, and must not become whole | Stricter. Both old assertions remain, and the new control shows that the precommit is the cause. The member is no longer tried without a loss, where the assertion on readiness could not fail |
| 2d9e90a8: the host tests' `World` counts pulls, can delay relays, and has `switch_on` split from `start` | As strict. The delay is zero by default, and `start` makes the same wait and assertion |

## Admission of detections

| Change | Verdict |
|---|---|
| `known_bugs/confirmation.rs` moved to `admission/{junk,silence,backlogs}.rs` | As strict. The fleets, liars, inputs, controls and the limit of 1 s are the same. Only the `should_panic` lines went. |
| `behind_junk` split into two functions | As strict. The same steps run in the same order. |
| `after_handover` waits for the first host's handover, and counts the bytes of candidates | Stricter. The new detection still comes 100 ms after the last host's handover, and the bytes now have a limit too. |
| `World` counts the bytes of candidates, and its module is public | As strict. It only observes. |
| `changed_toy` takes a number of bugs, and options | As strict. The defaults build the same service. |
| `padded_exploit_is_late.py` became a regression test | As strict. Only its marker changed. |
| `upgrades.rs` gained a test | Stricter. No existing test changed. |
| 52388101: `World` counts intake's messages, and can share a few cores among replays | As strict. With no cores given, which is the default, every time is as before |
| 8f4cb389: in `backlog_isolates_hosts.py`, the old expectation becomes an assertion, and a new expected failure follows on one core | Stricter. The old workload must now pass, with the same limits, and the harder one comes after it |
| 8f4cb389: the same change, by a second reader | Stricter. The fleet, the workload, the waits and the condition are the same, and a failed assertion fails the case. It needs four idle cores and does not gate CI. The new part has no control with one bug on one core, so it does not show that the backlog, and not the single core, is the cause. Not run |

## Upgrades and overrides

| Change | Verdict |
|---|---|
| `override_ends_at_upgrade.py` becomes a regression test | Stricter. It adds a swap of names, a fix, a rollback, restarts, a second bug that must stay blocked, and the clearing of the override |
| `activation_from_the_future.py` writes `successors` | Stricter. Its control and its first expectation are unchanged, and a false successor must now be refused too |
| `planted/upgrade-drops-detections.patch` | As strict when it was made, but looser after a later fix (network-19), which carries the host's own input on another line: two scripts of the simulator then missed the planted bug. Restored: the patch drops both, and both scripts fail again |
| Host, store, simulator and fuzzer tests gain `has_reads: false`, `Height(0)` and an empty `successors` | As strict. These are the values under which the code behaves as before, and no assertion changed. The simulator therefore never exercises a reported read or a successor |
| Two more samples for the fuzzer | Stricter |
| The audit's `blocks.py` and `services.py` read `successors` | As strict, with one more rule, which is the ledger's: they are sorted, and at most 7,900. The audit does not judge whether they are true |
| 73f4975f: `upgrade-drops-detections.patch` drops the host's own input too | As strict as the original. The planted bug is still that an overtaken input is not replayed, and the code now has two lines that replay one. It does not show that the loss of either line alone would be found |

## The sandbox

| Change | Verdict |
|---|---|
| `building.rs`: one test added | Stricter. Nothing was removed |
| `cases/distant_pointers.c`: `0xd8 << 56` became `0x5c << 56` | As strict. The constant aims at the slots of distant pointers, which moved when a slot's shift went from 42 to 41 bits and slots stayed below the sign bit |
| `distant_pointers.rs`: aimed offsets are `slots << 41`, not `<< 42` | As strict. They still aim one and two slots away; `1 << 42` is among them still |
| `evasions.rs`: `-slots << 41`, and the probe `5 << 40` | As strict. Both follow the new shift, and name the same slots as before |
| `signatures.rs` and `variants.rs` build with `short_read_bytes = 16` | As strict for what they test: 16 was the default, and a fix changed the default. They no longer cover the default, which `reads.rs` and `testing/trials --defaults` do |
| `common::stops` needs the guard's own replay, as well as a whole one, to report the fault | Stricter |
| `common::outcome` lets the guard report less than a whole replay, if the request has an untolerated read | **Looser, and needed:** agent-16's fix makes the two differ. It is narrow (a subset only, and only after such a read), and it did catch a mistake in `read_back.rs` |
| `common::outcome` blanks `depends_on_guess` | It was looser, and b535d06f restored it. Every older field was still compared, but `outcome(..) == Outcome::default()` no longer showed a plain `allow`. So 3 of the 19 benign cases of `read_back.rs` were unchecked, and the test could not see it |
| `common::Native`: `run` split from `drive`; `lines` and `with_tail_calls` added | As strict. Older callers get the same flags and output |
| 8007422f, `reads.rs`: `TOLERANT` also tolerates case `a`; two tests added | As strict. The new benign request is on a line of its own, and tolerance is by line |
| 8007422f, proxy `tests.rs`: `Rig::new` calls `with_agent("/nowhere")`; two tests added | As strict. The older tests get the same command line |
| 8007422f, `exploit_behind_one_value.py`: two more hidden routes | Stricter. The control and the first expectation stay |
| 9da6e574: only additions (`fidelity.rs`, `overflows.rs` and their cases) | Stricter |
| `library.c`: `strtold("1e400")` went from a case that must stop to one that must be followed | Stricter. The replay must now finish, give glibc's answer and find the overrun after it |
| `differences.c` and `fidelity.rs`: the expected failures for `long double`, a tagged function pointer, a signal, `/proc` and `munmap` became regression cases | Stricter. Each allowed the native verdict or an unchecked one, and now requires exactly one of them. Each is still compared with a native run |
| `fidelity.rs`: `agrees` is no longer compiled only for x86-64, and skips only its native run elsewhere | As strict on x86-64, and stricter elsewhere |
| `files.c` and `files.rs`: a request that looks for `/etc/passwd`, `/etc/ap` or `/var/log/app.log` must be unchecked, where it had to get `ENOENT` | As strict. The old answer was the bug, since a server may have those files. The new one is asserted for five paths, and `ENOENT` is still asserted at start-up and inside the service's folder |
| `files.rs`: the missing file moved from `/etc/app.conf` to `/etc/app/conf` | As strict. The whole old message is still required for a file in the service's folder, and the file's name for one outside it |
| `reads.rs`: `TOLERANT` tolerates eight more cases | As strict. Tolerance is by line, and the older cases' lines are tolerated as before |
| `glibc.c` and `glibc.rs`: four lines of calls added at the end | Stricter. Nothing was removed |
| `exploit_behind_one_value.py` and `signature_from_a_guess.py`: from open bugs to fixed ones | Stricter. Their requests, controls and expectations are the same |
| b535d06f: `common::outcome` returns the guard's `depends_on_guess` | Stricter. Every caller that compares an outcome now sees that field. It is not compared with a whole replay's, since only the guard computes it |
| b535d06f: `read_back.rs` requires three marked cases to be unchecked, and every other to be clean | Stricter than it had become, but **looser than at b254e36, and accepted.** Those three were clean then. They use the bytes of an object that is gone, which a server may have reused, so a plain `allow` was wrong. They must still have no fault and hide no later bug |
| b535d06f: `TOLERANT` in `reads.rs` tolerates four more cases, and three files of cases grow | As strict for the old cases, since tolerance is by line and no assertion changed |

## The audit and the lab

| Change | Verdict |
|---|---|
| 6e097bdc `only_checked_bytes_pass`: substring test became `passed_unchanged` | Stricter. The bytes must now be the connection's first requests, in order; any substring passed before. Only blank lines before a request may be missing, as the outside review asked. `aimed proxy --seed 717` now holds |
| 6e097bdc record written by a thread; spoil, back_up and read_disk in threads | As strict. Times are still taken on the loop, and a failed write fails the run. Starting a process still blocks the loop (0.98 s for ten starts on saturated cores), which can only make a time look longer |
| 4e9ecf92 lab: `log_deadline`, `lateness` shared with `deadline` | Stricter. `deadline` has the same four cases. The new check's one extra excuse (more than f faulty before ordering) is the promise's own condition. Unit tests only gained expected breaches |
| cfbfc4fe crowded case also tolerates `log_deadline` in its control | As strict. `expect(not broken)` now covers it too |
| 2f4ee8b6 store.py checksum; lab example `aged` | As strict. Format only |
| adbf5c8d seats.py: `expel` replaces a second `leave` | As strict. A model of the new command, with the same limit of 2f+1 remaining members |
| 5d9ea03d transfer: 9 became 11 hosts, of which 5 ineligible ones prune; PRUNING fleet likewise | Workload as strict (5 pruners before and after). But `pruned_safely` was left looser than the new rule: it asked the whole log only of the first committee. Restored: an eligible host that was never away may not prune |
| d3ba1095 chain.py: serial must be exactly the next; basis checked | Stricter. Expiry is not verified by the audit (it cannot know members' clocks) |
| d3ba1095 operators.py: old key's command has the next serial, not +1000 | Stricter in effect: +1000 would now be refused for its serial, whatever the key |
| d3ba1095 joins.py, link.py `copying`, blocks.py, lab `aged` and operator.rs | As strict. Formats only; `copying` is the 15th field in docs/protocol.md |
| 240d0342 front.py `fail`, patched.py `request_bytes`, suites.py `perform`, new part `stalls` | As strict (defaults unchanged); `stalls` is an addition |
| 610215db D73: 3 s became 2.5 s; timed parts run first | Stricter (the promise is 2 s) |
| 89f1e6c1 guides and trials in a namespace | As strict |
| 98876589 D23/B10: subtracts every stall of the recorder during a call | It was looser: a stall early in a 12 s call excused it. Restored: only a stall that ends with the reply counts, from when the request was written |
| 98876589 "there was no fault" fails; recorder at nice -10 | Stricter; as strict |
| 37fb7728 B2, B11: a guard's report counts though its host then lied | **Slightly looser, and accepted:** the request was a real exploit that a guard could report, so the old test was wrong. A bug that was never shown still fails (the planted B2 breach is found) |
| f5cdb899 D48 exempts cordon-fixtures | **Looser in words, and accepted:** that crate has only sample services and inputs (needed by `drill`); any other crate of testing/ still fails |
| 40d99d4f D80: waits for two events instead of 3 s | Right that D80 has no deadline, but looser in that it stopped reading at the second event and could miss a duplicate. Restored (3 s more), and revocations and the webhook are now checked too |
| `never_lifted`, `enforced_in_5s` and `commands_agree` excuse no overtaken signature and no new committee | Stricter. A signature is still owed from its build's activation, and now after the build's retirement too. An overtaken one may be met by the same bug's signature on another build, where before it was not owed at all |
| `gaps_close` becomes `no_lapse` | Stricter. It takes the same lapses and excuses none. Its doctored record is now a gap just after a restart, which the old check allowed. All 29 doctored records of `races` are caught |
| `revocation` loses `rolled_back` | Stricter. An excuse is removed and nothing else changes |
| `pruned_safely` | Stricter. One more kind of breach |
| D30 judges a small group with at most f members like a lone host | Stricter. A lone host still qualifies in every fleet that the audit runs. Such a group must now say `isolated` whether or not it is behind, which includes the old demand |
| D73 waits up to 2 s for the log line, which must have the right `passed` | The demand for the right `passed` is stricter. The wait was looser, and its reason was wrong: the proxy writes the line to a file before it replies. The likely cause of the failure is that the request was sent before the paused agent had stopped, so that it was checked in the ordinary way. That came again in one of six runs. Restored: the line must be there at once, and the step waits until the agent has stopped |
| D23 and B10 excuse only a stall of the recorder that ends with the reply | Stricter on stalls. **Slightly looser on connecting, and left so:** the time counts from when the request was written, so that the recorder's own delay before that is not charged to the agent. An agent that is slow to accept, with its socket's queue full, would not be charged for that wait |
| D80 waits 3 s more, and checks a revocation and the webhook | Stricter |
| A part of `promises` is killed after 420 s | As strict. A killed part has no verdict, which fails the run |
| A partial run cannot clear another part's breach in the table | Stricter |
| 38de8128: D73 waits until the paused agent has stopped, and no longer waits for the log line | Stricter. The wait only makes sure that the fault is in force before the request is sent. The limit on the reply is the same, and the line's 2 s of grace are gone |

## The store, the host and the agent

These rows cover the other changes, up to c3967474, to tests that `cordon-store`, `cordon-host` and `cordon-agent` had at b254e36. No test was deleted.

| Change | Verdict |
|---|---|
| Store `damage.rs`, and host `handover.rs`, `slow_replays.rs`, `health.rs`, `hostile.rs` and `saved_records.rs`: a detection has `has_reads` and a height | As strict. The inputs, times and assertions are the same |
| Store `runs.rs`: `revocation` goes through `signed`; three tests added | As strict, and stricter. It revokes the same entry with the same serial |
| Host `evidence.rs`, `a_candidate_is_replaced_when_...`: its log is built along a chain | As strict. It has the same four blocks and the same assertion. A command now names the state that it was made for, which needs the chain |
| Host `transfer.rs`: the thief's `Rotate` is built by `command` | As strict. The entropy, the forks and the assertions are the same |
| Host `recovery_query.rs`, `a_member_that_cannot_sit_...`: the module is no longer reported as missing first | **Another state is tested, and accepted.** A member whose module is missing now votes, by design, and `modules.rs` asserts that and its `no_module`. The test keeps both assertions for the member that still cannot sit: one whose module has yet to load |
| Host `recovery_query.rs`, `a_freshness_certificate_makes_a_member_ready_...`: `attest` replaces a certificate from another member | As strict. The heights and both assertions are the same, and a member now gathers its own certificate |
| Host `main.rs`, `certificates.rs`, `evidence.rs`, `freshness_certificates.rs`, `hostile.rs`, `saved_records.rs` and `interface/message.rs`: modules, helpers and tests added | Stricter. Every old module is still listed |
| Agent `guard/programs.rs`: the old test gains the field `hashes`; three tests added | As strict, and stricter. The agent's other unit tests have not changed |

## Expected failures that were added late

| Change | Verdict |
|---|---|
| 33720cd4: `forgotten_rival.rs` | Sound. Its control takes the same steps with the longer certificate, it asserts that no member counts among the f before one turns traitor, and only a later certificate without bug 2 gives the expected panic |
| 33720cd4: the simulated network's `loses_candidate` | As strict. It is off by default, and the new arm then lets a proof through, as the last arm did. It draws no random number, so no seed changes |
| 33720cd4: nine expected failures in `fidelity.rs`, and a protected page in their program's start-up | Sound, but they lacked a control in the sandbox. Each runs natively first, and a wrong native result is not the expected panic. But any fault gave that panic, even one of the shared start-up. A new test requires a request that meets no difference to be clean. When replayed, each of the eight false faults is on its own line |
| 22125346: `thirty_bugs_on_shared_cores.py` | Its scenario is unchanged since b254e36, and it has a control. It was looser than its own words: it tolerated any breach of `explicit_busy`, which includes a host that dies and a detection that is lost. The breaches that the lab lists must now be unanswered requests, and some outbreak must have had a deadline. It judges one run of a load whose times vary widely, so one run that holds does not show a fix |

## Changes after c3967474

### Admission and the link

| Change | Verdict |
|---|---|
| Every `Input::Detected` in the host's tests, the simulator and the fuzzer gained `trimmed: None` | As strict. Those inputs are submitted whole, as before. Neither the simulator nor the fuzzer ever gives a trimmed input. |
| The end of `an_upgrade_replays_a_hosts_own_input_though_it_was_submitting_a_peers` became the helper `replayed_after_an_upgrade` | As strict. The steps and the expected inputs are the same. |
| The watcher of `each_outbreak_of_a_stream_reaches_every_host_in_a_second_when_nearly_all_are_down` became a shared function | As strict. The fleet, the stream and the limit are the same. |
| `liars_who_pose_as_detectors_do_not_make_an_outbreak_late` is now a regression test, and its helper takes a spacing | As strict. It has the same 20 and 100 liars at the same ids, and the same deadline. A new expected failure has 400 liars, and its control has 100 that are spread evenly. |
| `only_a_captured_input_makes_a_message_large` also covers `Original` | Stricter. One more kind of message must decode at the largest size. |
| The fuzzer's samples gained the four messages about captures | Stricter. No sample was removed. |
| `trimmed_padding_at_upgrade.py` went from `open_bug` to `fixed_bug` | As strict. Only the mark and the docstring changed. |

### The link, again

| Change | Verdict |
|---|---|
| network-14's expected failure in `crates/protocol/link/src/tests.rs` became a regression test and a narrower expected failure | As strict. Without saved notes the helper does exactly what the old one did, with the same control and numbers, and is still expected to fail. With them, the regression test covers the old 0.5 s and 2 s and three more leads. The other remainder, a receiver whose own clock is set back, has no test. |
| 69e1f854 added `datagram_from_a_fast_clock.py` and three more unit tests | Stricter. They only add checks. In 150 random runs with clock jumps of senders, restarts of both sides and evictions, none of 6,145 datagrams was accepted twice, and no sender was locked out. |
| 5b5ade1a added `liars_who_name_a_capture_and_withhold_it_cannot_pass_another_off_for_it` | Stricter. No test was changed. Its correct host always delivers, so it missed outside-25. |
| 498a1078 added `liars_who_pose_as_detectors_draw_a_large_input_only_a_batch_at_a_time` | Stricter. No test was changed. The limit holds at exactly 64 KiB, and with liars who also answer `Willing` (at most 68 copies of 4 MiB in 250 ms, over 10 s). |

### The agent and the proxy

| Change | Verdict |
|---|---|
| The proxy's `the_server_s_connection_stays_open_during_a_response_that_is_not_strictly_http` runs for a second head | Stricter. The first head and every assertion are kept. That head is now read as a body that lasts until the close, so `Content-Length: 2, 2` was added to cover a response whose end is in doubt. |
| `rig/host.py` gains `hold_up_module` | As strict. It is a new function, which no older case uses. |

### Storage and the simulator

| Change | Verdict |
|---|---|
| Host `transfer.rs`: `exchange` wraps `exchange_and_save` | As strict. It only returns the saved records too. |
| Host `evidence.rs`: `first_ask_after_a_catch_up` has a flag | As strict. The old test passes false, and keeps its assertions. |
| Simulator, `check_handover`: a host that is no longer eligible may keep its seat, or take one that it was nominated for | Looser, and hides no bug. A change of eligibility counts from the next nomination, which the guide now says. A host that was not eligible when nominated is still caught. In a sweep with roster changes, each use of the excuse was one of these two cases, and no seat was kept across a whole draw. |
| Simulator, `on_cumulative` and `expect_evidence`: a signature that was ordered twice needs only its later candidate | Looser, and hides no bug. With the old checks dozens of 200 seeds with revocations fail. But hosts keep only the newest candidate by design, the audit accepts it for both entries, and it is still owed. A signature that was ordered once is checked as before. |
| Simulator, `on_certifiable`, `on_synced_list` and `has_lost_a_candidate` | As strict for a signature that was ordered once, and right for one that was ordered twice. Fewer hosts count as faulty, which is stricter. This was read, and not run in its old form. |
| Simulator, `on_ready`: a list is settled by a block above its height, even if that was allowed since | Looser, and hides no bug. A signature that was revoked must not be enforced on its old certificate. 400 seeds also pass with the old check. |
| Simulator, `crossings.rs`, `on_start`, the checks of answers and revocations, more seeds in the scripts and tests | Stricter. |
| Simulator: the check of leases left out a host's first lease | It was looser than it needs to be now that agent-27 is fixed. The exception has been removed. |
| New workload: among many liars, only f disks were ever lost | It hid a bug. The five seeds that led to it fail on the code of that time with two members that say `lost` at once, which pauses the committee by design. But without the limit, seed 6000000085 showed seeds-6. Such runs now lose a disk whenever the earlier losers say that they have recovered. |
| New workload: at most f of the first members get new keys or leave | It hides no bug that we could find. In seeds 8000001505 and 8000010520 a joined host with an empty disk stays at height 0, since each first member has new keys, has left or lies. A real agent then uses discovery, which is not simulated. A transcript tests that for founders that are gone; for founders with new keys it was only read. |
| New workload: a host is removed only when the last has left and a quorum is whole | It hides no bug. In seed 9000010491 both correct holders of a candidate were told to leave within 0.15 s. The operator's tool waits for the same conditions, unless it is forced. 500 seeds without the limit found nothing else. |
| `forgotten_rival.rs` became a regression test; `lies.rs` and the daemon also handle `PresentWithUnordered`; `padded_leaders.rs` and two planted bugs follow changed code | As strict. |

### The committee

| Change | Verdict |
|---|---|
| Simulator `forgotten_rival.rs`: the expected failure of committee-19 became a regression test, and one test was added | Stricter. The script and its control are unchanged, and any broken promise now fails it. |
| Simulator `padded_leaders.rs` and the traitor in `liars`: `committee::timeout` takes the chain | As strict. Both still act just inside the timeout that the members use. |
| Planted bug `ready-before-inherited.patch`: moved to the rewritten line | As strict. It still makes `awaits_confirmation` always false. The patch applies, but was not run. |
| The simulator's checker, its lies and the lying relay treat `PresentWithUnordered` as `Present` | As strict. The same fields are checked and falsified. No liar yet falsifies the list of signatures itself. |
| Simulator's sandbox: an input with the variant `u32::MAX` takes 200 ms longer on later builds | As strict. Only the case of committee-22 asks for that variant. |
| Host tests' `World`: `proof_takes`, `miss_candidates` and `loses_ballots` | As strict. All three are off unless a test sets them. |
| `renamed_bugs.rs`: `activating` is visible to a sibling module. Fuzzer: one more sample message | As strict, and stricter by one kind of message. |
| The audit's `bugs.py`: committee-21 takes row D3 from committee-19, and committee-22 is added | As strict. It only names the rows that each open bug breaks. |
| Planted bug `ready-during-handover.patch`: its file is now `recovery/query/mod.rs` (changed by the second reader) | As strict. Only the path changed, and the patch applies. |

### The audit

| Change | Verdict |
|---|---|
| The audit's `progress` uses `kept_detections` | Stricter. A detection is excused only if it was sent before its host started on a lost disk. Before, it was excused until the fault ended, which is never earlier. A new doctored record covers the difference |
| `settle` waits only for `kept_detections` | As strict. It judges nothing, and it waits for every detection that `progress` demands |
| `Fleet.start` starts agents from threads | As strict. Each start is still noted before it happens, a kill waits for a start that is under way, and every caller awaits it. A fault still ends when its last process has been started |
| A joiner counts as harmed while it is being started | As strict. No client could call it during that time before, since the start blocked them all |
| The relay's losses are recorded | As strict. Only the summary reads them |
| The traitor's `sealed` also takes a certificate that the relay recorded | As strict. It only sets the case up, and the certificate must be for the very confirmation that the traitor asked for |
| The page has two words for a broken promise | As strict. The same rows count as broken, and the same rows hold |
| The new part `upkeep` | Stricter. It adds three kinds of fault and changes no judge. Its wait for a host gives up after twice the deadline, and leaves the verdict to the judge |
| The audit's model of the log knows `supersedes`, `successors`, and the approvers in a random input | As strict. They follow changes of format. A host may keep only its own address, and only with a `supersedes` that is not older than its last change. The order of successors is checked over the whole list, and the limit of 7,900 for each entry |
| `thirty_bugs_on_shared_cores.py` needs a tested deadline, and tolerates only unanswered requests in `explicit_busy` | Stricter. It sees only the breaches that the result lists first, so a later one of another kind would still pass |
| `fidelity.rs` has a new control | Stricter. Nothing else changed |
| `slow_witnesses_do_not_send_a_whole_storm_to_the_members` lost its `should_panic` | As strict. Only the expectation changed |

### Operators' commands

| Change | Verdict |
|---|---|
| `rotation_chosen_by_drafter.py` now requires one outcome for a draft, where it required two approvers to give different ones | Stricter for the choice among approvers. Alone it no longer shows that the drafter cannot compute the outcome. The ledger's `neither_approver_can_compute_the_outcome_without_the_other_s_key` shows that of the randomness, and the audit's own model checks that the draw uses it, so together they are as strict. |
| The ledger's test of the thief asserts that each rival is refused, and its helper names the approvers | Stricter. It tries twice as many rivals, and none may be admitted, even with the same outcome. Its control shows that the thief's key is a valid one. |
| The ledger's test of members' expiries, and the simulator's operator and liars, name their approvers | As strict. A stolen set of keys still makes a valid rotation. Seeds with a rotation run differently. |
| `unchecked-command.patch` follows the changed call | As strict. It removes the same check. |
| `activation_from_the_future.py` and `two_keys.md` use draft format 4 | As strict. Only the format changed. |
| `two_keys.md` approves a draft twice, and `package.md` upgrades the package | Stricter. They only gain checks. Without the fix of operator-46, the second approval says to make the command again. |
| `interrupted_move.py` gains a replay with no later join | Stricter. It shows that the replay works at all. |
| `override_beyond_the_links.py` no longer requires the warning | As strict. The warning belonged to the bug, and all 8,000 overrides must now last. |
| The test of a traitor and one fast clock also checks a host with no seat | Stricter. With the old choice of clock, that host may vote for 200,030 s, and the test fails. |
| `leaving_member.rs` has its set-up in a function | As strict. The steps and assertions are the same. |
| The audit's model knows `Successors`, `supersedes` and the approvers in the random input | As strict. Each condition matches the ledger's, and an activation must now also be sorted after what was sent ahead. |
| Applicants in tests, the simulator, the fuzzer and the audit have no `supersedes`, and the rig keeps the founding token | As strict. No assertion changed. |

### A move behind NAT

| Change | Verdict |
|---|---|
| `moved_behind_nat.py`: `notrack` for datagrams to the old port (c766147f) | As strict for operator-36; looser only in one accidental path, which has its own test. Expectations, waits and workload are unchanged. The filter chain drops by port, tracked or not, so the old port stays closed, and a host that does not listen on the new port still fails (by reading; not rerun with the fix reverted). The rule makes the documented set-up ("the host's own come from that address") hold in every run. It removes the runs (6 of 66, by the author) in which conntrack kept the private source. Those failures were a true fault of the system, operator-48, which is NOT fixed: it is now the expected failure `moved_behind_closed_port.py`, with a README line. Ran the changed case once: passes. |

### A founder's abandoned move

| Change | Verdict |
|---|---|
| `interrupted_move_of_founder.py` has one more expectation, and restarts the founder before its last control | Stricter. The earlier expectation and both controls are kept, and the restart only puts back the running agent that the last control had. With the check after a lost `agent.toml` taken out, the new expectation breaks, and no other. But it could be reached only while `cordon init` lingered, for 2.5 s, so on a slow machine the case would have hung. That was a fault of `cordon join`, [operator-49](../bugs/founder-without-config.md), which is fixed. The case was not changed. |

### The sandbox

| Change | Verdict |
|---|---|
| `cases/server.c` sends on an opened `/dev/null`, and not on descriptor 9, which was never opened | As strict for the check of the bytes that are sent. The old program relied on a made-up success, and `system.c` now requires such a call to end the replay |
| `files.rs` names `/etc/passwd`, `/etc/ap` and `/srv/logs` in `unlisted` | As strict. The same lookups must still fail in start-up and end a request. A service without the key is tested too, since sandbox-18 |
| `cases/files.c` no longer expects `ENOENT` for a log that start-up has just created, or `EACCES` for writing a listed file, and expects `.` and `..` from `readdir` | As strict or stricter. The first two answers were not a server's. Writing a listed file must now end the replay, and further errors of paths are checked |
| `files.rs` expects a refusal to name `/etc/app`, and not `/etc/app/conf` | It was slightly looser, because any longer path matched too. The message must now end with that path |
| Eleven expected failures left `differences.c`: nine for `system.c` and `machine.c`, and two for a regression test | Stricter. Each had allowed a clean or an unchecked result, and each now requires one of them. All were found in their new places |
| The expected failure for a start-up that reads a system file became a test that the build is refused | Stricter for a service with `unlisted`. The expected failure is back for a service without it |
| The expected failure for an address's top bits reads them from memory | As strict. The old program is in `machine.c`, and must end the replay |
| `clock.rs` tests "not reported", and has its expected failure, on a program whose start-up reads the clock | As strict. The old program must now be reported, and its dated evidence must prove the bug |
| In `reads.rs`, the expected failures for `A`, `U` and `B` became regression tests, new ones use `Y` and `z`, and `S` and `Y` are tolerated | Stricter. The regression tests require a particular outcome, where the expected failures asked only for one that was not clean or not reported |
| One case was added to `library.c` | Stricter |

### Dated evidence and unlisted files

| Change | Verdict |
|---|---|
| 7bb90bb2 `clock.rs`: three new tests | Stricter: additions only, with controls (a true exploit is still proved and blocked). They missed a request with both a dated and an undated fault (sandbox-19). The "no room" test checks the outcome's size, not the API's 413. |
| 7bb90bb2 `successors.rs`: new unit test | Stricter: an addition, with a control (the same build raises no doubt). It asserts some doubt, not which. |
| cf884a7b `files.rs`: `contains` became `ends_with` for "not in `files`: /etc/app" | Stricter on the text: it pins the end of the message. The refusal now comes from the harness never returning, as before the key existed. |
| cf884a7b `files.rs`: `start_up_may_use_no_path...` became `a_path_that_the_service_does_not_describe_is_a_warning_or...` | LOOSER without the key: five calls that had to be refused now must build with one warning. As strict with `unlisted = []` (same calls, same message). interface.md requires the loosening; the reopened false signature has an expected failure, a README line and a journal entry. |
| cf884a7b `differences.c`: start-up opens /proc/self/status, and a new case reads it | As strict for the other cases: they are found by mark, none uses the stream, and the shared control is unchanged. |
| cf884a7b `fidelity.rs`: new expected failure `start_up_may_rely_on_the_systems_files...` | A new expected failure, for a case that the previous commit refused, so it records a step back. It is sound: the native run must be clean first, and the expected message is the false fault's alone. |
| cf884a7b nginx `recipe.py` and the template: `unlisted = []` | As strict: they keep the check that was the default. |

### Top bytes, and files that start-up misses

| Change | Verdict |
|---|---|
| 858b55fa `files.c`: three lines that expect a missing file in the service's own folder moved to `absent` | As strict. Every request still runs them in all builds, and start-up runs them in a new build without `unlisted`. With that key such a start-up must now fail, which a new test requires. Start-up no longer runs them with 64-bit offsets, but requests do |
| 858b55fa `fidelity.rs`: the expected failure for a pointer's top bytes became a regression test, and a new one reads them with `memcmp` | Stricter. The old case is unchanged and must now have no fault, although it may be unchecked. The new one keeps the open part in view, with the same native control |
| 858b55fa `machine.c`, `files.rs` and `clock.rs`: new cases | Stricter: additions only, with controls. The forged address is only ever in a new object, so they missed one that takes a pointer's own place ([sandbox-22](../bugs/pointer-watch-stops-too-much.md)) |

### The simulator and the host's tests

| Change | Verdict |
|---|---|
| `may_lose_disk` in the simulator's `hardships.rs` loses a disk whenever the earlier losers say that they have recovered | Stricter. More runs lose disks, and no check changed. Its new condition is the limit of f faults that all other runs have. It takes a host's word that it has recovered, as an operator would |
| The loop of `World::switch_on`, in the host's tests, became `World::start_host` | As strict. The keys, the seed and the first input are the same, at the same time. A host that it restarts still gets the events that were queued for its last run, and the world keeps that run's blocks, so it suits only a fleet with an empty log. Its one test has such a fleet |
| The simulator checks a host's first lease too | Stricter. One exception is removed, and nothing else changed |
| `EVERY_TACTIC` gains `false_unordered: 0` | As strict. At zero the tactic sends nothing and draws no random number, so every script runs as before |

### Surveys, late reports, and four rows of the promise check

| Change | Verdict |
|---|---|
| 68e96c29 `surveys.rs`: the loop that builds a disk became `disk_after` | As strict. It is the same loop over the same actions, and no assertion changed |
| 68e96c29 `surveys.rs`: a new test restarts a member after each write of one step | Stricter: an addition. It keeps the first writes in their order, so it does not try a power cut that keeps a later one and tears an earlier one |
| e10577b4 `late_reports.rs`: `with_late_reports` takes the replay's time | As strict. The old test passes 1 ms, as before, and keeps its delays and its limits |
| e10577b4 `late_reports.rs`: a new expected failure, with a replay of 50 ms | An addition, and sound. Its two controls fail with other messages than the expected one, and its limit is the same 1 s |
| e022316b D63: the step `drill_with_hosts_down` | Stricter: an addition, and the old step stays. It requires both counts, and does not look at the exit code. It held when the reader ran it |
| e022316b D66: `removals` also reads the committee of each healthy host 2 to 4 s after the command | Stricter. It only yields more observations, and the three old ones are unchanged. It still cannot see a seat that was given up within 2 s of the command's return. This was read, and not run |
| e022316b D75: the step `idle_clients` | Stricter: an addition, with a control that some idle client is still held. It tries the limit on connections, but not those on memory and disk. It held when the reader ran it |
| e022316b D81: the step `log_lines` | Stricter: an addition. The counts must be exact, for four kinds of event. It held when the reader ran it |
| ded9f93b | It changes documents only, and no check |

### The hosts that have no seat

- `Trial.outsiders`, in the audit's aimed parts, gives the nominees if every host without a seat is one. It gave an empty list then, and is otherwise unchanged. The part `local` has seven hosts and four seats, so a rotation
  can nominate all three others. `misused_api` asks for an outsider just after a rotation, and so one run of it ended with an `IndexError`, before it had judged anything. Thirty runs passed with the change, and one of them had such a rotation.
- A second reader found it as strict. The result differs only where it was empty, and then a caller either failed before it judged anything, or had no victims. No assertion changed.
  A caller that takes the second host can still fail in that way if just one host is not a nominee. This was read, and not run.

### The test of a stopping agent

`stop_waits_for_replay.py` needs a request that is quick to check and endless to replay for its log line. It used one that loops at the fixed time. Since [sandbox-15](../bugs/benign-on-another-date.md) the check
replays at that time too, and with the test's unlimited budget it never ended. The request now loops only once a header of dated evidence is taken off, which only the replay for the line does. The assertions and limits are the same.
A second reader found it as strict, and saw it fail with the fix of agent-14 reverted.

### The tests of trimmed evidence, and of a host behind NAT

| Change | Verdict |
|---|---|
| `originals.rs`: the test of outside-24 follows the new `collect`, and requires the capture among 15 liars, not 14 | Stricter. Only the whole capture may be returned, one more liar must be outlasted, and two stand-ins are offered in place of one |
| `originals.rs`: the tests of outside-25 and outside-26 compare the result with the capture, or with none | As strict or stricter. Each keeps its control, which now also requires that the capture is found. That a fetched capture must trip the old build is now checked in `successors.rs`, and no unit test covered it before or does now |
| `trim.rs`: sizes are compared with 64 KiB less the header | As strict. The bound is 48 bytes lower, and the bounds on replayed bytes are the same |
| `trim.rs`: `a_trimmed_input_is_never_so_short_as_to_pass_for_whole` is deleted | No loss. Its rule is gone, since the header now marks trimmed evidence of any size. The cases of outside-22 need that header |
| `moved_behind_closed_port.py` also expects the new signature | Stricter. The trigger and the controls are the same |

### The copies beside a member's keys

These came with the fix of [committee-21](../bugs/forgotten-seal.md). The last two rows are the second reader's own changes, and a third reader agrees with their verdicts.

| Change | Verdict |
|---|---|
| The test in `known_bugs/forgotten_seal.rs` became a regression test, with four more beside it | Stricter. Its script, its control and its assertion are the same |
| The simulator's checker excuses a certificate that lacks an earlier signature only if more than f members lie, or are faulty and have lost their notes | Stricter. The new condition implies the old one, so fewer runs are excused |
| `lose_disk` with `mark_too` also deletes the copies | As strict. It still takes all that is beside the keys |
| Both tests of `forgotten_rival.rs` and two of `scripts/confirmations.rs` delete the copies after each wipe | As strict. The members again start with nothing, as they did before there were copies, so the tests still depend on what other members give back. No assertion, seed or time changed. The checker's note that a host has lost its notes is not set, so it excuses nothing more |
| The transcript `rescue.md` deletes `keys/unordered` when it gives the log up | As strict. It follows the operating guide. Without that the members ordered the lost signature again by themselves, and so the audit that must fail succeeded. No expected output changed |
| The transcript `package.md` checks that a purge deletes `keys/unordered` | Stricter. It only adds a check |

### The race of commands, and a handover

The audit's race `commands` drops all votes, and then requires `explain` and `audit` to succeed. On an overloaded machine it once began just after a random `rotate`, and so froze the members on their handover.
Such members [attest nothing](../../docs/protocol.md), since the next committee may have begun, and the commands rightly failed. No correct system could pass, so the race now waits for that handover to end before it drops votes,
as `replay` and `wipe_each_member` do. Its assertions, faults, limits and seeds are the same. The race `handover` still freezes a handover on purpose.

A second reader found it **looser in workload, and accepted it.** The race no longer meets a handover by chance, so it does not ask what those commands say during a frozen one.
The wait cannot hide a stall, since a handover that does not end is noted as stuck, and a host that is down has no status to wait for. This was read, and not run.

### What remains of bugs that were called fixed

| Change | Verdict |
|---|---|
| afa2ada3 `with_faulty_aggregators` takes the number of detectors and the replay's time | As strict. The old test passes 1 and 100 ms, which gives the same detector, input and limit. The reader ran it, and the new expected failure, three times with the same results |
| afa2ada3 `World::page_takes` | As strict. It is zero, as the constant was, in every test but the new one. That test charges 9 ms for each page of a short log, so it models a long log and does not read one. Its control sends as many requests from one liar |
| 3b8ed6a4 `fidelity.rs`: the expected failures are labelled sandbox-23 | As strict. Only their messages changed, together with the texts that they expect |
| `with_silent_witnesses` takes the fleet's size | As strict. The old test passes 1,200, as before, with the same numbers of silent witnesses and the same deadline. Nothing else in the function changed |
| d5004fde `trimmed_through_a_small_build.py` becomes a regression test that gates CI | As strict in its workload and its expectation. The reader saw it fail before the fix, and pass after it. The fix made its first control looser: with the detector up the upgrade is now refused, so the exploit stayed blocked on the old build. The reader restored that control, which now forces the upgrade and requires it to succeed. That change passes, and has had no further reader |
| b83d640b `machine.c` loses `mark_last_byte` | **Looser, and accepted.** It tested the change that was undone, and the sandbox's runtime and this file are again exactly as they were before that change. Its case is listed as open under sandbox-22, whose expected failure shows only another case |
| b83d640b `last_byte_then_another.py` is new | Sound. Native runs say which requests fault, and the plain exploit must be blocked. The reader saw its control for the legitimate request fail before the change was undone, and hold after it. The variant gets a plain `allow`, as expected |

The second reader's own change to `trimmed_through_a_small_build.py` was read by the fix's author. Its control now forces the upgrade and requires it to succeed, which is stricter. The trigger and the expectation are the same.

### A number with no terminator

`read_back.c` parsed an overflowed `1.0625e+2` with `strtod`, and expected a clean request. That result needs the next byte not to be a digit, so the case relied on [sandbox-24](../bugs/library-stops-at-the-end.md).
Its text now ends in `;`. For the same reason, the tolerated write of `123` in `bugs.c` now copies the terminator too. No assertion changed. A second reader gave these verdicts. The reader ran small programs before and after the fix, but not these two tests.

| Change | Verdict |
|---|---|
| 9c2fe61a `read_back.c` | As strict for its purpose. The number still runs three bytes past its block, and must be read back exactly. The old text demanded a plain `allow` for a result that rests on an unknown byte, which was the bug |
| 4117a30a `bugs.c` | **Looser in workload, and accepted.** Its `strtod` no longer runs off the end of what was written, and the tolerated write is two bytes long, not one. The old request can no longer be called clean, for the same reason. All three calls still read overflowed bytes. `faults.c` still has `strtod` and `%.*s` run off an object, and `unseen_reads.rs` checks the guard's verdict |

### The proof for unknown bytes

| Change | Verdict |
|---|---|
| 53a367f9 `read_back.rs` expects no report in the three cases marked `gone` | **Looser for the guard, and accepted.** Those bugs are reached only if a freed or out-of-scope object keeps its bytes, so to report them is the bug that was fixed. A full replay must still give the whole outcome, and the guard must still find the same bugs and names, so a signature blocks them. For every other case it is stricter: the old helper let the guard withhold a report unnoticed |
| 53a367f9 `reads.rs`: two expected failures become regression tests, and three letters join the benign requests | Stricter. They keep their requests, add others, and require more than before. The new benign requests are for new cases |

### The audit's pairs

`pairs` [now starts the hosts that join, and waits for the agents to answer before it reads the log](../bugs/audit-pairs.md). A second reader found it at least as strict, by reading, and asked for the same wait after a `join`.
Members now have a moment to commit a block again from their saved locks, so the check shows that an entry survives a power cut, and not that it was on disk when its command returned.

### The oldest signatures first

| Change | Verdict |
|---|---|
| 6475522c `starved_signature.rs` becomes a regression test, and takes the size of the backlog | As strict. It passes 600, as before, with the same seed, traitors, control and limit. With the ranks ignored it fails at its last assertion, and so do the three tests in `full_batches.rs`. Its limit of 1 s holds for this seed, and not for all, as the README says |
| 6475522c `long_backlog.rs` is new | Sound. With the ranks ignored its control fails, so it cannot pass on the old bug |

### The policy socket, and the copies in memory

| Change | Verdict |
|---|---|
| 11b228e3 `thirty_proxies_fail_open.py` becomes a regression test | As strict. Only its mark and its docstring changed |
| 9859d359 `unreadable_code_cache.py` becomes a regression test that gates CI | As strict. Only its mark and its docstring changed. The reader saw it fail before the fix, and pass after it |
| The four new cases of agent-25, storage-18 and agent-38 | Sound. The reader saw each fail before its fix, and pass after it. `revocation_shown_before_sync.py` excuses a host that takes over 1 s, so on a very slow machine it shows nothing |
| `program_stays_in_memory.py` accepts an agent that has locked its program where the case could not lock 128 MB | The reader's own change, which a further reader accepted by reading. With a limit between the agent's 40 MB and that, such as the common 64 MB, the case would have waited for a complaint that a safe agent does not make. That was found by reading, since the limit could not be raised so far. An unlocked program fails as before |
| `revocation_shown_before_sync.py` waits for a `revoke` entry, and not for any new entry | The reader's own change, which a further reader accepted by reading. Any other entry would have made the case cut the power too early, and fail. It still fails before the fix |

### Greedy liars, lying aggregators and the lone detector

A second reader ran these with the fixes of network-5, network-7 and network-10 taken out, and saw each regression test fail for its bug.

| Change | Verdict |
|---|---|
| 03877da0 `greedy_liars.rs` leaves `known_bugs`, and its steps become `Siege` | As strict. The fleet, the liars, their rate, the 5 s and the check of readiness are the same. A bug that is only confirmed counts only where ballots are lost, which is in a new test. The seed is fixed, so the result repeats, but a change to the hosts' use of random numbers draws the lots anew |
| 4135e0e5 `two_lying_aggregators_do_not_make_a_costly_outbreak_late` moves | As strict. It only loses `should_panic` |
| 9f3373d4 `thousands_of_silent_witnesses_do_not_make_a_lone_detector_late` moves | As strict. It only loses `should_panic` |
| 9f3373d4 `a_lone_detector_finds_the_only_ten_witnesses_in_time` is new | Sound. Its control has 80 correct witnesses, and holds only with the fix |

### Headers, detectors' captures and removed founders

| Change | Verdict |
|---|---|
| 5cf7b6c4 `request_like_a_header.py` expects the upgrade to succeed, where it expected a refusal | Stricter. The exploits had stayed blocked because the old build stayed active, and now the new build must block them. The workload and the controls are the same |
| 5cf7b6c4 `trimmed_to_fill_a_small_build.py`, 0377790a `liar_submits_a_part_first.py` and 847d51b6 `founder_removed_while_down.py` become regression tests | As strict. Only their marks changed. The last gates CI, and needs one of six hosts to answer within 2 s. It passed on a machine with a load of over 100 |
| For [operator-51](../bugs/captures-steer-an-upgrade.md), `liar_submits_a_part_first.py` also expects the upgrade to say why it stops, and forces it before its last control | The second reader's own change. Its trigger and its expectation are kept. Without `--force`, the control would have held on the old build |
| `part_first_and_detector_down.py` has one bug where it had two, and its control is now that the upgrade stops while the detector is up | The second reader's own change. The old control needed a capture to carry a signature over. The trigger and the expectation are the same |
| `capture_keeps_revocation.py` is deleted | The second reader's own change. It tested how captures carried revocations, which they no longer do. `liar_undoes_revocation.py` has the same steps and expectation, with an input that the old code failed on |

A third reader checked the last three rows.

| Change | Verdict |
|---|---|
| `liar_submits_a_part_first.py` | As strict. The expected failure also accepted an upgrade that stops, and its expectation is still judged before `--force`. It no longer shows that the exploit is blocked on the new build, as it did at 0377790a, because it is not: the README says so |
| `part_first_and_detector_down.py` | As strict. Its trigger and expectation are the same, and its control shows that only the detector's absence lets the upgrade through |
| `capture_keeps_revocation.py` | Its deletion lost a little: the variant in `liar_undoes_revocation.py` does not trip the build on which the signature was revoked. It is back with the same trigger and expectation, and a control that needs no capture |
| `founder_removed_while_down.py` no longer gates CI | The third reader's own change. Its steps are the same. A unit test of the decision gates CI in its place |

The first two cases gate CI, and need their detector to answer a survey within 0.4 s, as `trimmed_padding_is_kept.py` does.

### Blocks that are held back

| Change | Verdict |
|---|---|
| 7fcfc58a `status_ahead_of_guard.py` becomes a regression test that gates CI | As strict in its workload, its controls and its expectation. Like every regression test here, it watches for 4 s. The reader saw it and the new `lift_held_back.py` fail before the fix, and pass after it |

### A pointer's top bytes

fce0e17c changes five cases of `machine.c` from `STOPS` to `UNSURE`. A second reader found them at least as strict. Their code and their native runs are the same, and alone each must still have no bug and be unchecked, in a replay and in the guard.
With an overrun after it, each had to miss that overrun, and must now find it. `last_byte_then_another.py` changed only in its description.

### The leap of years, and the audit's wait for copies

| Change | Verdict |
|---|---|
| cbf7423a `clock.rs`: the expected failure of sandbox-21 becomes a regression test | As strict. It has the same program, controls and assertion, and also requires the request to be unchecked |
| The fix of sandbox-29 replaces that test's `over_budget` | The test now requires the bug to be among the possible ones, which leaves the request unchecked. `revoked_after_a_leap.py` checks that verdict on real hosts. A second reader found it as strict: the guard calls a request unchecked if such a bug has a signature in force or none, and the test asserts the grounds for both. `over_budget` was the bug. The reader ran that case, which passed, and only read the test |
| 41b66362 `Link.copying` reads the 14th field of `Present`, and not the 15th | Right, and as strict. `copying` is the 14th field of `Presence`, and `forgot_vote` the 15th. The members get more time than they did, but only the wait that the step always meant, with the same limit and expectations. The 15th was right until 891a42fa removed the field `inheriting`. `newest_certificate` and `pull` read the right fields. This was read, and not run |

### Two faults of the check

| Change | Verdict |
|---|---|
| `lost_disks` waits up to 5 s for the members to be ready before it reads their logs | Sound. A lost log, or a member that is not ready in time, still fails |
| D50 excuses an `allow` that is refused after its `revoke` has failed | Slightly looser as first written, since a failed command may still take effect. The reader asked that the log must also lack that revocation, which it now must. Nobody else has read that addition |
