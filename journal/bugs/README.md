# Bugs

An outside review of commit b254e36 gave each of its findings an id, and bugs that were found later continue those numbers. Each file says how the bug showed, its cause, its fix, its test and the fix's cost.
See also [what the fixes cost together](../runs/cost-of-the-fixes.md), [what became of each suspicion](../runs/suspicions.md), and [the tests that the fixes changed](../runs/changed-tests-after-review.md).

## Open, or partly fixed

| Ids | Bug |
|---|---|
| agent-37 | [A fault that only the sandbox's guess causes could get a signature](guesses-that-are-signed.md) |
| checks-6, checks-20, checks-8, checks-9, checks-10 | [Faults that the checks inside a server miss](native-checks-gaps.md) |
| committee-14 | [Traitors who lead in a row hold up the log for seconds](split-rounds.md) |
| contain-1 | [A stopped attack ends its worker](stopped-attack-ends-worker.md) |
| contain-6 | [An attack drops the last client of a batch](bystander-of-a-batch.md) |
| network-5 | [Among many liars, correct hosts missed signatures](quiet-liars.md) |
| network-6 | [Liars' candidates go ahead of a real outbreak](liars-candidates-go-first.md) |
| network-7 | [Silent hosts delayed or stopped an attack that f+1 correct hosts had reported](silent-witnesses.md) |
| network-31 | [A member that restarted was never ready while nearly all ordinary hosts were down](member-waits-for-ordinary-hosts.md) |
| network-42 | [A lone detector whose aggregators lie has no time for a second delay](lying-aggregators-and-more.md) |
| network-44 | [A host can copy a liar's evidence of 0.1.0](liars-old-evidence.md) |
| outside-7 | [A new outbreak waits behind the backlog of a partition that has healed](outbreak-behind-backlog.md), and [starved members nearly stop confirming](starved-members.md) |
| outside-9, crowded-1 | [Hosts that share a core take far more than 5 s to catch up on 10,000 signatures](crowded-catch-up.md) |
| outside-13 | [On saturated cores, a backlog of true bugs makes connected hosts call themselves isolated](backlog-isolates-hosts.md) |
| outside-20 | [An exploit of megabytes that cannot be trimmed misses the deadlines](large-exploit-is-late.md) |
| outside-23 | [Thirty bugs at once overload a crowded fleet, and it does not recover](overload-does-not-end.md) |
| outside-27 | [Small fleets miss their deadlines on an overloaded machine](late-when-overloaded.md) |
| outside-28 | [An outbreak is late just after the whole committee has lost its disks](late-after-committee-is-wiped.md) |
| replay-11 | [A transcript keeps other clients' requests from a shared connection](requests-on-a-shared-connection.md) |
| sandbox-23 | [Some correct programs faulted in the sandbox, and some crashes were called clean](unnoticed-differences.md) |
| sandbox-43, sandbox-44 | [An exploit is allowed behind a system call that the sandbox refuses](refused-calls.md) |
| sandbox-41, checks-21 | [A distant variant is not blocked](distant-variant.md) |
| sidecar-1, sidecar-2 | [A server whose sidecar was killed got no more signatures or revocations](killed-sidecar.md) |

## Fixed

| Ids | Bug |
|---|---|
| agent-1 | [Lying ordinary hosts kept correct hosts from getting a module](slow-false-module.md) |
| agent-2 | [A host that was catching up told a detector to drop an exploit](stale-answer-to-detector.md) |
| agent-3 | [An upgrade turned a harmless read into a signature](overtaken-harmless-read.md) |
| agent-4 | [The guard went on reading a module from `data` after it had checked it](mapped-module.md) |
| agent-5, proxy-2, agent-7, agent-13 | [Costly requests stopped a host from checking and from reporting](costly-checks-stop-a-host.md) |
| agent-6, agent-14 | [A full log pipe stopped the engine, and a costly log line delayed its exit](full-log-stops-engine.md) |
| agent-8 | [A host that was told to allow everything refused everything after a restart](override-while-catching-up.md) |
| agent-9, sandbox-10 | [The guard turned a harmless read into a signature, and hid a short one](guard-reports-harmless-read.md) |
| agent-10 | [A guard reported a request whose signature was overridden](override-reports.md) |
| agent-11, operator-24, agent-22 | [An upgrade silently ended `cordon override --entry`](override-ends-at-upgrade.md) |
| agent-15 | [One idle session kept a retired build open for ever](session-keeps-retired-build.md) |
| agent-16 | [The guard could report a fault that only its own guess caused](signature-from-a-guess.md) |
| agent-17, agent-18 | [`cordon host leave` lost a detection that only that host had](leave-takes-detection.md) |
| agent-19 | [An upgrade dropped a detector's report of a faulting read](overtaken-read-dropped.md) |
| agent-20 | [A slow reload put a cleared override back](reload-restores-override.md) |
| agent-21 | [A command gave up on a module when the hosts were silent for a moment](command-gives-up-on-module.md) |
| agent-23 | [A client could pass an exploit by making the sandbox fail](sandbox-failure-passes.md) |
| agent-24 | [An override did not help a proxy that did not fit its service](override-and-wrong-kind.md) |
| agent-25 | [A flood through several proxies let an exploit pass in spite of `block_unchecked`](many-proxies-fail-open.md) |
| agent-26 | [Clients could make an agent with a stuck engine grow without limit](stuck-engine-grows.md) |
| agent-27 | [A fleet's only ordinary host was never isolated](only-ordinary-host.md) |
| agent-28 | [A host that had just started could be ready for 5 s on old word](first-lease-on-old-word.md) |
| agent-29 | [With a stuck engine, one call for the status stopped the guard](status-stops-checks.md) |
| agent-30 | [Held requests let an exploit pass in spite of `block_unchecked`](held-requests-fail-open.md) |
| agent-31 | [After a restart of the whole fleet, hosts that had been slow to compile were isolated](isolated-after-compiling.md) |
| agent-32 | [A host that was catching up excused a proxy by a mode that had since changed](stale-observe-excuses.md) |
| agent-33 | [While the key folder could not be read, one reload stopped the guard](reload-stops-checks.md) |
| agent-34 | [Clients that starved some proxies let an exploit pass another in spite of `block_unchecked`](starved-proxies-fail-open.md) |
| agent-35, sandbox-25 | [The guard takes an unknown byte to stay the same between two reads](byte-that-changes.md) |
| agent-36 | [A taint run did not pay for the ranges that the host copied](taint-run-copies-for-free.md) |
| agent-38 | [A read error on a page of its own program killed the agent](unreadable-program.md) |
| agent-39 | [Another local user could hang an agent's start through a stale note in the code cache](stale-offer.md) |
| agent-40 | [An agent that could not copy its code cache into memory did not start](no-copy-in-memory.md) |
| agent-41 | [Agents that started one after another each kept their own copy of the code cache](offer-dropped-on-reload.md) |
| agent-70 | [Detectors that waited for a confirmation filled the API](../runs/review-of-wrong-answers.md) |
| checks-7, replay-9 | [Correct servers that fault when armed, or in a replay](native-false-faults.md) |
| checks-11 | [An armed server's crash reports lose function names](nameless-crash-reports.md) |
| committee-1, network-3 | [An input that one host accepted could not be passed on](oversized-input.md) |
| committee-2 | [Traitors delayed a confirmation by naming true bugs before they proved them](proofs-named-early.md) |
| committee-3, committee-5 | [True bugs with padded inputs held up the log and other signatures](padded-bugs.md) |
| committee-4, outside-1 | [A signature that was confirmed during a handover could stay out of the log](signature-lost-at-handover.md) |
| committee-6 | [One traitor made a member hold hundreds of megabytes](fat-proofs.md) |
| committee-7, outside-3, agent-12 | [An upgrade lifted a confirmed signature for a moment](signature-lifted-by-upgrade.md) |
| committee-8 | [A backlog of signatures kept every other entry out of the log](starved-commands.md) |
| committee-9 | [During a handover, a ballot with no seal cost a member 70 ms or more](costly-ballot.md) |
| committee-10 | [After a `Leave` or an `Update`, the next certificate dropped confirmed signatures](shrinking-certificate.md) |
| committee-11 | [A host that started between rival certificates was ready with the shorter](rival-certificates-at-a-start.md) |
| committee-12 | [The stall of round 0 could come at a fleet's first block](first-block-stall.md) |
| committee-13 | [A member attested its height after it had precommitted a handover](unseen-handover.md) |
| committee-15 | [A host was ready on a later certificate, without the blocks before it](later-certificate-without-blocks.md) |
| committee-16 | [A traitor could keep a host that held a rival certificate from becoming ready](attested-hash-of-ordered-rival.md) |
| committee-17 | [Members that lost their disks in turn made a certificate without a confirmed signature](seal-outlasts-recovery.md) |
| committee-18 | [A host pruned its log on the word of a former archivist](former-archivist-consents.md) |
| committee-19 | [A wiped member said that it was whole without the signatures of a rival certificate that it sealed](forgotten-rival.md) |
| committee-20 | [A host was ready on the attested certificate, without the blocks before it](certificate-ahead-of-attester.md) |
| committee-21 | [A seal from before a lost disk could complete a certificate after the member had recovered](forgotten-seal.md) |
| committee-22 | [True bugs that are slow on a staged build delay other signatures during its activation](slow-counterparts.md) |
| committee-23 | [Traitors turned one member's past pause into a late confirmation](feigned-lateness.md) |
| committee-24 | [A traitor's repeated answers kept a restarted member busy](repeated-recovery-answers.md) |
| committee-25, committee-26 | [A block did not carry its vouchers, and a voucher did not keep its evidence](../decisions/abstention.md) |
| committee-70 | [Old evidence passes with members as its reporters](members-back-old-evidence.md) |
| contain-2, contain-4 | [A confirmed use after free could show the attacker the freed block](freed-block-is-shown.md) |
| contain-3 | [A stream on a connection takes no wide characters](wide-streams.md) |
| contain-5 | [A stopped request that ran on could act on the zeros that it was given](running-on-zeros.md) |
| contain-7 | [One attack counted as several](attack-counted-again.md) |
| ledger-1 | [A true checkpoint that only a traitor had stopped a state transfer](withheld-checkpoint.md) |
| ledger-2 | [An agent went on voting after its `data` was deleted](data-deleted-under-agent.md) |
| ledger-3 | [A lying nominee got the correct nominees voted out](many-acceptances.md) |
| ledger-4 | [A host that had missed many joins took more than 5 s to catch up](many-joins.md) |
| ledger-5 | [Some valid commands made a page that no host could fetch](large-commands.md) |
| ledger-6 | [A power cut could take a host's anchor](torn-anchors.md) |
| ledger-7 | [A member could take its seat with a term key that was never synced](term-key-not-synced.md) |
| ledger-8 | [A committee with nothing to order could go through empty rounds without end](empty-rounds.md) |
| ledger-9 | [A detection of a bug that an upgrade had fixed was saved again at every start](fixed-bug-saved-again.md) |
| ledger-10 | [A sync that the last term had asked for let a member seal a vote that was not on its disk](sync-of-the-last-term.md) |
| ledger-11 | [A restart submitted an old detection again after `cordon allow`](detection-outlives-revocation.md) |
| ledger-12 | [A nominee accepted its seat with a term key that it had failed to save](term-key-save-fails.md) |
| network-1 | [A few liars kept a host from catching up](crowded-claims.md) |
| network-2 | [One host stopped confirmation by asking members for old blocks](costly-pulls.md) |
| network-4 | [A stranger read the log, and made a host that was cut off say that it was ready](stranger-reads-log.md) |
| network-8 | [One lying neighbour made a long catch-up twelve times slower](early-pages.md) |
| network-9 | [After a handover with a backlog, a former member's new detection waited](retry-debt.md) |
| network-10 | [Two lying aggregators made an outbreak late if its replay was slow](lying-aggregators.md) |
| network-11 | [A stranger made a searching host accept a datagram twice](datagram-accepted-twice.md) |
| network-12 | [A retired committee could make one of its members ready on an old log, with no term key](old-member-made-ready.md) |
| network-13 | [2f+1 members that keep their term keys can later make a host with an old disk ready](kept-term-keys.md) |
| network-14 | [A restarted host accepted a datagram twice if its sender's clock was ahead](datagram-from-a-fast-clock.md) |
| network-18 | [A backlog of large detections with dead witnesses was confirmed slowly](backlog-behind-dead-witnesses.md) |
| network-19 | [An upgrade replayed a peer's input, and not the host's own](own-input-not-carried-over.md) |
| network-20 | [A late tick made a host with a backlog spin](late-tick-spins.md) |
| network-21 | [Liars who pose as detectors make an outbreak late, if nobody else will witness it](false-detectors.md) |
| network-22 | [A storm on overloaded machines sent twice the messages](storm-seeks-detectors.md) |
| network-23 | [After a power cut, all members served the same hosts first, and waited behind them](members-serve-the-same-callers.md) |
| network-24 | [In a stream of outbreaks, the whole fleet pulled from the members](stream-draws-pulls.md) |
| network-25 | [A certificate without its blocks made a host ignore the members](certificate-without-its-blocks.md) |
| network-26 | [A host whose clock was behind forgot the corrections](forgotten-clock-notice.md) |
| network-27 | [One host could keep a member with a backlog busy saying how it is](costly-presence.md) |
| network-28 | [A detector sent a large input to every host that posed as a detector](large-input-to-every-poser.md) |
| network-30 | [Three late reports put a lone detector's search off past its deadline](late-reports.md) |
| network-32 | [The waiting lines let four liars use up a member's reserve](waiting-lines-take-the-reserve.md) |
| network-40, network-41 | [Liars could keep news from a host that no flood reaches](withheld-news.md) |
| none | [A damaged block cost a later detection](detection-behind-a-hole.md) |
| none | [A retired committee could make a wiped host ready on a stale log](retired-committee-makes-ready.md) |
| none | [A symbolic link in `data` let the agent overwrite its own key](link-in-data.md) |
| none | [Hosts gave different epochs for one entry](epoch-of-an-entry.md) |
| none | [During an activation, members could refuse each other's lists until its height ended](rival-counterparts.md) |
| none | [Liars could keep a host from copying the old log](copy-of-log-held-up.md) |
| none | [The audit emptied disks without waiting for the evidence to be copied](audit-did-not-wait-for-copies.md) |
| none | [The audit saw an entry late because it was spoiling disks](audit-stood-still.md) |
| none | [The audit waited for a detection that was not owed, and could not show its own delays](audit-waited-and-hid-losses.md) |
| none | [The audit's pairs did not start the hosts that joined, and read the log too soon](audit-pairs.md) |
| network-43 | [Traitors keep an island ready, even after their term](island.md) |
| operator-1, operator-2 | [An upgrade believed any host, and revoked bugs that no operator had seen](upgrade-evidence.md) |
| operator-3 | [`cordon host leave` stopped the committee for good](leave-stops-committee.md) |
| operator-4 | [`audit` passed, and `status` said healthy, on a log that was cut short](audit-of-short-log.md) |
| operator-5 | [A failed `cordon audit --export` destroyed the last good export](export-overwritten.md) |
| operator-6 | [A power cut while keys were being renewed ended the fleet](renewed-keys-lost.md) |
| operator-7 | [With a cached log that the fleet had given up, `revoke` lifted the wrong signature](stale-operator-cache.md) |
| operator-8, operator-13, operator-26 | [An operator approved more than `approve --show` showed](approval-hides-fields.md) |
| operator-9 | [A command that had failed took effect later](late-command.md) |
| operator-10 | [Whoever drafted `cordon rotate` chose the committee](rotate-entropy.md) |
| operator-11, operator-14, operator-22 | [A rollback, an interrupted upgrade and an import lost or reversed decisions](rollback-and-import.md) |
| operator-15 | [A stranger replayed a request to join](join-replayed.md) |
| operator-17 | [An expired token admitted a host](expired-token.md) |
| operator-18 | [A host that was moved went back to its old address](moved-host-goes-back.md) |
| operator-19 | [A member that was told to leave still read new exploits](leaving-member-reads-exploits.md) |
| operator-20 | [`cordon join` believed one lying host that a move had happened](join-believes-liar.md) |
| operator-21 | [Lying hosts, or a new name, locked an operator out](operator-locked-out.md) |
| operator-23 | [`cordon join` said that a host had joined a fleet which had never heard of it](join-refounded-fleet.md) |
| operator-25 | [The command that `cordon init` printed showed the token to every local user](token-in-arguments.md) |
| operator-27 | [A web page could read the dashboard by DNS rebinding](dashboard-any-host.md) |
| operator-28 | [`cordon events` ended with "revoked" for a signature that was in force](events-out-of-order.md) |
| operator-29 | [`cordon explain` allowed an attack that every host blocked](command-lacks-certificate.md) |
| operator-30 | [`cordon status --wait` passed an unhealthy fleet](wait-passes-unhealthy-fleet.md) |
| operator-31 | [A failed audit made the next one pass](audit-forgets-changed-log.md) |
| operator-32 | [`cordon events` fell silent when it lost the fleet](events-silent-without-fleet.md) |
| operator-33 | [`cordon init` did not sync the operator's files](init-syncs-nothing.md) |
| operator-34 | [`cordon log` showed entries that had no effect like any other](log-hides-void-entries.md) |
| operator-35 | [A command could give two hosts one address or identity](command-duplicates-address.md) |
| operator-36, operator-48 | [A host that was moved behind NAT stayed at its old port](moved-behind-nat.md) |
| operator-37 | [Two removals at once took the committee's quorum away](removals-race.md) |
| operator-38 | [`cordon host update` undid a change that came while it waited](update-undoes-another.md) |
| operator-39 | [A token's lifetime depended on the operator's clock](token-from-wrong-clock.md) |
| operator-40 | [`cordon join` told a removed founder that it had joined](removed-founder-joins.md) |
| operator-41 | [`cordon override` commands at once undid each other](overrides-race.md) |
| operator-42 | [A crafted draft could rewrite the approver's terminal](crafted-draft.md) |
| operator-43 | [Traitors and one fast clock prolonged a command for the next committee](command-prolonged-for-next-committee.md) |
| operator-44 | [The Ansible role upgraded every agent at once](role-restarts-every-agent.md) |
| operator-45 | [A package upgrade left the old proxies running](package-leaves-old-proxy.md) |
| operator-46 | [`cordon approve` said to make a command again that had taken effect](approved-twice.md) |
| operator-47 | [`cordon host update --card` took the committee's quorum away](new-card-takes-quorum.md) |
| operator-49 | [A founder that had lost its `agent.toml` waited half an hour for `cordon init`](founder-without-config.md) |
| operator-50 | [One liar could make `cordon join` report an address that the log did not have](join-believes-a-liar.md) |
| operator-51, operator-52 | [One ordinary host could make an upgrade undo a revocation, or keep it from being approved](captures-steer-an-upgrade.md) |
| operator-53, operator-54 | [An upgrade advised `--force` without naming all that it would drop, or without need](pushed-to-force.md) |
| operator-55 | [`cordon approve` reported success for a command that another approval had put in force](approved-on-an-old-log.md) |
| operator-56 | [A cloned machine took over a running host's record](join-from-a-clone.md) |
| operator-60 | [A fleet of the documented size did not survive f failures](../decisions/room-for-failures.md) |
| operator-70 | [A plain `cordon host leave` used up the committee's tolerance of faults](../runs/review-of-wrong-answers.md) |
| operator-80 | [A revocation of 0.1.0 was narrowed unasked](old-revocation-is-narrowed.md) |
| operator-81 | [The log does not link every entry through an upgrade of 0.1.0](entry-before-old-upgrade.md) |
| outside-2 | [A host that was cut off allowed confirmed attacks, and a datacenter called itself ready](cut-off-host-allows.md) |
| outside-5 | [A busy server took far more than 5 s to catch up](busy-server-catches-up-slowly.md) |
| outside-6 | [With most ordinary hosts down, a running host got signatures late](most-hosts-down.md) |
| outside-8 | [An exploit that was padded to a few megabytes missed both deadlines](padded-exploit-is-late.md) |
| outside-10 | [`cordon status` said "can confirm" with too few hosts left to report](no-witnesses-healthy.md) |
| outside-11 | [`cordon upgrade` gave up during a run of new bugs](upgrade-during-new-bugs.md) |
| outside-12 | [Hosts that were cut off together with a few members stayed ready for over 5 s](cut-off-with-members.md) |
| outside-21 | [An upgrade dropped the signature of an exploit that had been trimmed](trimming-shortens-an-overflow.md) |
| outside-22 | [An upgrade dropped a signature if the new build needed the padding that was trimmed](trimmed-padding-at-upgrade.md) |
| outside-24 | [Liars could pass a trimmed exploit off as the whole one, although its host was up](withheld-capture.md) |
| outside-25 | [An upgrade passed over a capture that did not arrive](capture-that-never-came.md) |
| outside-26 | [A liar could pass a trimmed exploit off as the whole one while its host was down](stand-in-for-a-capture.md) |
| outside-29, outside-31, storage-30 | [The agent counted blocks that it was holding back](status-ahead-of-guard.md) |
| outside-32 | [The check of the promises reported two breaches that were its own faults](check-blamed-the-product.md) |
| outside-33 | [A host gives no verdict until it has loaded an upgrade's build](newest-build-not-loaded.md) |
| proxy-1 | [A client could have the proxy deliver only the start of a checked request](request-cut-short.md) |
| proxy-3, proxy-5, proxy-6 | [The proxy kept clients that had gone, and evicted ones that were being served](proxy-evicts-the-wrong-client.md) |
| proxy-4, proxy-8 | [`cordon watch` lost inputs, and one slow input stopped it](watch-loses-inputs.md) |
| proxy-7, proxy-11 | [With `--fail open`, a client could pass an exploit in spite of `block_unchecked`](fail-open-at-will.md) |
| proxy-9 | [A `--request` that did not fit the harness passed every attack in silence](wrong-request-kind.md) |
| proxy-10 | [A response with an unusual header was cut short](odd-response-cut-short.md) |
| proxy-12 | [The proxy refused a URL with a byte that is not UTF-8](url-not-utf8.md) |
| proxy-13, proxy-21 | [The proxy dropped an upload when the server closed its sending side](half-closed-server.md) |
| proxy-14 | [`cordon watch` missed the crashes of an AFL++ run that was resumed](renamed-crash-folder.md) |
| proxy-15 | [`auth-request.conf` blocked a request for a field that nginx had added](auth-request-adds-field.md) |
| proxy-16 | [Clients that sent tiny chunks kept others waiting for seconds](tiny-chunks.md) |
| proxy-17, proxy-18 | [`cordon watch` held an exploit back behind a refused input, and dropped inputs with its feed](watch-behind-refused-input.md) |
| proxy-19 | [The request after a response with an unusual header was dropped](request-after-odd-response.md) |
| proxy-20 | [A client that had gone kept its slot while the server did not read its request](departed-upload-keeps-slot.md) |
| proxy-22 | [After an error of its feed, `cordon watch` could neither exit nor read again](watch-ignores-restored-feed.md) |
| replay-1 | [A raw request that faulted only after a long wait replayed as clean](long-wait.md) |
| replay-2 | [A raw request that faults only after many silent waits replays as clean](silent-waits.md) |
| replay-4, replay-3 | [A live attack can take seconds to become a signature](late-live-detections.md) |
| roster-1 | [A read error under a very large roster killed the agent](large-roster-on-disk.md) |
| sandbox-1 | [A struct that ended in bit-fields got a false signature](bit-field-false-fault.md) |
| sandbox-2 | [The C library gave other answers than glibc, and correct programs then faulted](library-unlike-glibc.md) |
| sandbox-3 | [A read that began just before its object could be of any length](read-on-both-sides.md) |
| sandbox-4 | [An exploit passed as clean where the sandbox silently took another path](silent-other-path.md) |
| sandbox-5, servers-3 | [Recursion that fits a native stack got a false signature](legal-recursion.md) |
| sandbox-6 | [Pointers and arguments that work on x86-64 Linux got false signatures](native-pointers.md) |
| sandbox-7, sandbox-42 | [An exploit could hide behind one particular value of a tolerated read](exploit-behind-one-value.md) |
| sandbox-8 | [Endless recursion with a struct in its frame was never confirmed](endless-recursion-missed.md) |
| sandbox-9 | [The host's arithmetic was outside the budget](uncharged-arithmetic.md) |
| sandbox-11 | [An exploit that first exhausts the budget passes](exploit-behind-budget.md) |
| sandbox-12 | [A request of three bytes could keep the guard busy for 17 seconds](probes-cost-too-much.md) |
| sandbox-13 | [Two imitations of a server gave correct programs false faults](faults-from-imitating-a-server.md) |
| sandbox-14 | [Writes to start-up's memory escaped the limit on the guard's further replays](probes-restore-start-up.md) |
| sandbox-15 | [A benign request could get a signature on another date](benign-on-another-date.md) |
| sandbox-16 | [An upgrade took a bug for fixed if the new build ignored its date](upgrade-ignores-a-date.md) |
| sandbox-17 | [An exploit with no room for its date was called harmless](no-room-for-a-date.md) |
| sandbox-18 | [A service that had built before was refused for want of `unlisted`](unlisted-was-required.md) |
| sandbox-19 | [A fault that was tolerated on some date let a confirmed exploit through](date-excuses-an-exploit.md) |
| sandbox-20 | [A leap of years excused a confirmed bug behind a revoked read](leap-excuses-a-suspect.md) |
| sandbox-21 | [A legitimate request was blocked if the leap of years made it trip a confirmed bug](blocked-after-a-leap.md) |
| sandbox-22 | [The watch on a pointer's top bytes ended replays that it could have followed](pointer-watch-stops-too-much.md) |
| sandbox-24 | [The C library took the end of an object for the end of a text](library-stops-at-the-end.md) |
| sandbox-26 | [Some faults still counted that needed a pointer's top bytes](top-bytes-still-counted.md) |
| sandbox-27 | [The probes read a pointer's top bytes as no server has them](probes-read-top-bytes.md) |
| sandbox-28 | [A variant that needs an older server is unchecked, and not blocked](exploit-for-an-older-server.md) |
| sandbox-29 | [No revocation let a request pass whose fault came of the leap of years](revoked-after-a-leap.md) |
| seeds-1 | [A report under a replaced key kept a signature out of the log](stale-report.md) |
| seeds-3 | [A former member asked without end for evidence that it had no right to](evidence-asked-for-ever.md) |
| seeds-4 | [After a power cut, silent ordinary hosts could stop the committee for good](survey-after-power-cut.md) |
| seeds-5 | [An archivist asked without end for evidence that was no longer its share](archivist-asks-for-ever.md) |
| seeds-6 | [A survey outlasted its reason, and could stop a member for good](survey-never-ends.md) |
| seeds-7 | [A restart ended a survey that was needed](restart-ends-survey.md) |
| seeds-8 | [A crash at the wrong moment still ended a survey](crash-ends-survey.md) |
| servers-1 | [One command that waits hid the rest of a Redis session](redis-wait-hides-session.md) |
| servers-2 | [The sandbox's clock hides an exploit from the guard](exploit-behind-the-clock.md) |
| servers-4 | [State on the server hides an exploit from the guard](exploit-behind-server-state.md) |
| servers-5 | [An exploit behind an over-read got a plain `allow`](exploit-behind-a-read.md) |
| servers-6 | [A replay could see bytes of an earlier request](stack-in-scratch-memory.md) |
| servers-7 | [A 128-bit division by zero was never confirmed](wide-division.md) |
| servers-8 | [A stack overflow was said to be in a function that never ran](overflow-in-wrong-function.md) |
| servers-9 | [Random numbers hide an exploit from the guard](exploit-behind-chance.md) |
| servers-10 | [A request that the server's state makes harmless is blocked](blocked-for-want-of-state.md) |
| servers-11 | [A detector's reports can be lost while the committee is paused](reports-lost-in-a-pause.md) |
| sidecar-3 | [A server starts unarmed after a reboot](unarmed-after-reboot.md) |
| storage-1 | [After an upgrade and a rollback, hosts never guarded again and said that they were ready](stale-module-load.md) |
| storage-2 | [Disks that were lost one at a time forked the log](forgotten-votes.md) |
| storage-3 | [A failed sync and a restart left a hole that nothing showed](hidden-hole-after-failed-sync.md) |
| storage-4, operator-12 | [`cordon host leave` took the last copy of the old log](leave-takes-last-copy.md) |
| storage-5, operator-16 | [The old log rested on 3f+1 ordinary hosts](old-log-on-archivists.md) |
| storage-6 | [A padded exploit in a torn record made every start take minutes](false-frame-headers.md) |
| storage-7 | [One false offer kept a host in a state transfer for ever](false-offer.md) |
| storage-8 | [Members enrolled a module that they could not save, and a restart stopped the fleet](module-only-in-memory.md) |
| storage-9 | [The high-water mark went down](high-water-went-down.md) |
| storage-10 | [Members that lost their disks one at a time lost the evidence](evidence-lost-in-turn.md) |
| storage-11 | [Liars kept a host from copying evidence](evidence-starved.md) |
| storage-12 | [A wiped host took a false log below its anchor](false-log-below-anchor.md) |
| storage-13 | [A host copied a false history, and said that it had the whole log](false-history-archived.md) |
| storage-14 | [A nominee that once failed to write its term key never tried again](term-key-not-retried.md) |
| storage-15 | [Intact blocks behind a damaged one were never used](blocks-behind-a-hole.md) |
| storage-16 | [One unreadable sector kept an agent from starting](unreadable-sector.md) |
| storage-17, seeds-2 | [A pruning dropped records that were saved after it was chosen](pruning-dropped-later-records.md) |
| storage-18, outside-4 | [A restart brought a revoked signature back](revoked-again-after-restart.md) |
| storage-19 | [A detection got 202 on the strength of a record that a start would drop](detection-not-saved-again.md) |
| storage-20 | [A host with an old disk mistook which signature had been revoked](revocation-noted-by-name.md) |
| storage-21 | [The retry of a failed erasure did nothing](erasure-not-finished.md) |
| storage-22 | [Leaked keys could plant a false block, and a false signature, in a state transfer](false-block-in-transfer.md) |
| storage-23 | [A wiped member said that it had recovered before it had the old blocks](whole-without-old-blocks.md) |
| storage-24 | [A new member that was wiped before its first block did not know it](new-member-wiped-unnoticed.md) |
| storage-25 | [Purging the package left exploits beside the keys](purge-leaves-exploits.md) |
| storage-26 | [A full disk under `keys` flooded the agent's log](full-keys-flood-log.md) |
| storage-31 | [Lost evidence was never restored, and the fleet was called healthy](lost-evidence.md) |
| upgrade-1, upgrade-2, upgrade-3 | [An upgrade did not fully serve the servers that still run the old build](old-servers-after-upgrade.md) |
| revoke-1 | [`cordon revoke` refused the name of a bug that was in force](revoke-by-name-refused.md) |
