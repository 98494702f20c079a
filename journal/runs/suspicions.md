# Suspicions

A review of commit b254e36 listed things that it had read in the code but not reproduced, and the documents admitted some limits that had no test.
Each has a line here that says what became of it. One that reproduced is a bug, and has a file of its own.

## The agent

- A host says `ready` and answers 503 for good, after a build is retired while it loads: fixed as [storage-1](../bugs/stale-module-load.md).
- A start waits for every live module, even a staged one: fixed with [storage-8](../bugs/module-only-in-memory.md).
- A member votes to enrol a module that it could not save: fixed as [storage-8](../bugs/module-only-in-memory.md).
- Two reloads at once put an old override back: reproduced as [agent-20](../bugs/reload-restores-override.md).
- A revoked over-read hides a confirmed bug: such a request is now unchecked if the second attempt trips that bug, since [servers-5](../bugs/exploit-behind-a-read.md). One that needs a particular value is [sandbox-7](../bugs/exploit-behind-one-value.md). `exploit_behind_revoked_read.py` was run again, and holds.
- An empty message in a long session replays 16 MiB on an API thread with no permit: it cannot now, because `read_body` takes the turn before it reads anything, and API threads run no replay. With one API thread, `/v1/status` took at most 32 ms while such a message was replayed for 10 s.
- A later reading found this: `/v1/status` and `/metrics` wait for the protocol's lock on an API thread. So while a write to the key folder hangs, one such call stops the checks on that thread, and the proxy's `--fail` decides. Reproduced as [agent-29](../bugs/status-stops-checks.md), and fixed.

## The proxy

- A server that closes only its sending side loses the rest of an upload: reproduced as [proxy-13](../bugs/half-closed-server.md).
- Connecting to the server has no timeout: the kernel's ends it, and the client got 502 after 133 s. Its slot is held meanwhile, but only while the server accepts nobody. This was left as it is.
- Crashes are lost when AFL++ resumes: reproduced as [proxy-14](../bugs/renamed-crash-folder.md).
- One-byte chunks keep a new client waiting: reproduced as [proxy-16](../bugs/tiny-chunks.md).
- `auth-request.conf` blocks a request with 64 fields: reproduced as [proxy-15](../bugs/auth-request-adds-field.md).

## The sandbox

- A second attempt that cannot finish gives a plain `allow`: reproduced as servers-5, and [fixed](../bugs/exploit-behind-a-read.md).
- The stack can run into the scratch memory, and see an earlier request: reproduced as servers-6, and [fixed](../bugs/stack-in-scratch-memory.md).
- A 128-bit division by zero ends the replay as a normal exit: reproduced as servers-7, and [fixed](../bugs/wide-division.md).
- The fixed clock matters to Redis: reproduced as [servers-2](../bugs/exploit-behind-the-clock.md). The date is fixed, and a pause within a session is open.

## Real servers

- Random numbers hide an exploit: reproduced as [servers-9](../bugs/exploit-behind-chance.md), which is open.
- A session that the server's data makes harmless is blocked: reproduced on a small model as [servers-10](../bugs/blocked-for-want-of-state.md), which is open.

## Admission and the network

- A stranger with a key of the same prefix leaves a floor that cuts a peer off: now fixed by [network-11](../bugs/datagram-accepted-twice.md), since a floor is named by 16 bytes of the key.
- Large commands make a page that no host can fetch: reproduced, and [fixed](../bugs/large-commands.md).
- An upgrade replays only an adopted input, and not the host's own: reproduced as [network-19](../bugs/own-input-not-carried-over.md).
- A detector whose clock is behind loses its first datagram to each witness, and the cache forgets the corrections: reproduced in a test of the link, and fixed, as [network-26](../bugs/forgotten-clock-notice.md).
- Detectors with silent witnesses rank as junk, so a slow stream of junk holds them up: such an outbreak was not confirmed in 3 s, and takes 140 ms since [network-7](../bugs/silent-witnesses.md) and [network-6](../bugs/liars-candidates-go-first.md).
- A sealed `Present` has no rate limit: only operators and viewers can ask for one, and its seal takes 20 µs. But any `Present` could be made to cost far more, which is [network-27](../bugs/costly-presence.md), and is fixed.
- A later reading found this: when detectors search a little later, `each_outbreak_of_a_stream_reaches_every_host_in_a_second_when_nearly_all_are_down` fails, with one host 1.15 s behind the first.
  That is now reproduced without the change, and fixed, as [network-25](../bugs/certificate-without-its-blocks.md).

## The committee

- A lying nominee's acceptances fill the pool and the batches: fixed as [ledger-3](../bugs/many-acceptances.md). They can still split rounds, which is [committee-14](../bugs/split-rounds.md).
- Large `Join` commands make a page that no host decodes: fixed as [ledger-5](../bugs/large-commands.md), since `Batch::bytes` now encodes a command.
- A proposed module's folder is not synced, or the module is only in memory: fixed as [storage-8](../bugs/module-only-in-memory.md). `Programs::save` now syncs the folders too.
- Members that restart with only nil votes go through empty rounds: fixed as [ledger-8](../bugs/empty-rounds.md).
- A later reading found this: while an activation is being decided, a member replays each new input on the staged build, one at a time. Traitors' true bugs that run for long there could delay
  another confirmation until that height ends. Reproduced as [committee-22](../bugs/slow-counterparts.md).
- The lab's `turnover` once failed on a loaded machine because a command was not saved: not reproduced. In the simulator, 600 runs removed eight hosts each, amid outbreaks, slow disks and a traitor, and none stalled.
  The lab chooses which hosts to crash from a status that may be old, so it may have crashed a new member while another was a traitor. That was read, and not run.

## The ledger

- A host that starts from a snapshot keeps a detection that was ordered and revoked: reproduced as [ledger-11](../bugs/detection-outlives-revocation.md).
- A block after a gap makes a start forget a saved certificate: it still does, but the host allows nothing until it is ready, and by then its log has that block. `a_host_that_drops_a_certificate_for_a_block_beyond_a_gap_is_not_ready_without_that_block` shows both.
- A `Join` or `Update` command can give two hosts one identity: the ledger now refuses such a command.
- A sync from before a handover is taken by the next member for its own: reproduced as [ledger-10](../bugs/sync-of-the-last-term.md).

## The simulator

- A former member asks for evidence without end: reproduced as [seeds-3](../bugs/evidence-asked-for-ever.md).
- The checker's excuses that are gone: a member that says it has recovered is believed; the whole log is always owed; archivists are judged by what they have said; a failed sync excuses nothing;
  certificates must grow unless more than f members are faulty; a ready host is judged by its signatures; and every run must end with no host stalled, lost, copying or submitting.
- Two fresh seeds with upgrades failed through a fault of the checker. It looked for a confirmed signature only on builds up to the active one, and the log had it on the staged build.
- The seeds from 6,000,000,000 try what the others do not: revocations, many changes of the roster, detections on a host that is not ready, inputs with two bugs, liars among most of the fleet,
  slow and failing replays, modules that must be fetched and fail to load, limits on a link's rate, and the 5 s for a reconnected host. They found [seeds-4](../bugs/survey-after-power-cut.md) and [seeds-5](../bugs/archivist-asks-for-ever.md).
- Every run now checks each answer to a detector against the log. Those seeds also check that a host which calls itself current has what 2f+1 correct members had 5 s before.
- The excuses that are left: evidence is not owed if every correct signer has lost a disk and one disk went while no member said that it was whole. Bans are checked only in a run with no liar and no new keys.
  A host that is told to leave is excused its detections, since the operator's tool, which waits for them, is not simulated.
- What random runs still do not try: discovery, so at most f of the first members get new keys or leave; more than f members that say `lost` at once among many liars, which pauses the committee by design; `Expel` and `Retire`; a key that cannot be written;
  modules of more than one chunk; and the limit on the size of a message.

## Storage

- A power cut leaves `keys/anchors` empty: fixed as [ledger-6](../bugs/torn-anchors.md).
- A backup of `data` cannot be read without `disk.key`, which the guide said never to restore: this was so, and the guide now says to keep that file. `silent_leaver_keeps_detection.py` starts a host on another's `data` and `disk.key`.
- An agent whose `data` is deleted goes on voting: fixed as [ledger-2](../bugs/data-deleted-under-agent.md).
- A detection that trips nothing on a new build is saved again at each start: fixed as [ledger-9](../bugs/fixed-bug-saved-again.md).
- A term key that was never synced is used: fixed as [ledger-7](../bugs/term-key-not-synced.md).
- The copy of old blocks never reads the host's own store, so a block that only this host has could stall it: tried, and it does not. Other hosts copy that block from it, and it then copies from them
  (`a_block_that_only_a_damaged_host_has_still_completes_a_pruned_log`). A stall needs every host that keeps the log to have a block that no other has.
- A member that skips to a checkpoint within its term forgets which signatures it has sealed: so the code reads, but not reproduced. The signature would have to stay unordered through 10 MB of log, although each block's quorum has a correct member that sealed it too.
- A wiped member whose certificate is ahead of its log seals a list without what those blocks ordered: by reading, the fix of committee-19 ended this. It now waits for the heights and signatures that 2f members name.
- Damage to a record from before the last start shows as `copying`, and `status --wait` does not wait for that: so the code reads. Not tried. A member that is wiped meanwhile stays `lost` until it has every block.

## Seen from outside

- A host that starts between two rival certificates is ready with the shorter: fixed as [committee-11](../bugs/rival-certificates-at-a-start.md).
- An outbreak took 2.4 s while 40,000 hosts restarted with 10,000 signatures: not tried at that size. It is [crowded-1](../bugs/crowded-catch-up.md), which is open.

## Operators' commands

- `status --wait` exits with 0 for an unhealthy fleet: reproduced as [operator-30](../bugs/wait-passes-unhealthy-fleet.md).
- A retired committee answers first with an old height: reproduced as part of [operator-4](../bugs/audit-of-short-log.md).
- The ledger does not keep addresses and keys distinct: reproduced as [operator-35](../bugs/command-duplicates-address.md).
- A failed audit rewrites the cache: reproduced as [operator-31](../bugs/audit-forgets-changed-log.md).
- `cordon log` shows a command that had no effect like any other: reproduced as [operator-34](../bugs/log-hides-void-entries.md).
- `approve --show` prints escape codes from a crafted file: the fix of operator-8 ended this. But the same file could reverse the text, and get its escape codes into the log: reproduced as [operator-42](../bugs/crafted-draft.md).
- `init` does not sync its files: reproduced as [operator-33](../bugs/init-syncs-nothing.md).
- The Ansible role upgrades all forks at once, and a package upgrade restarts no proxy: reproduced as [operator-44](../bugs/role-restarts-every-agent.md) and [operator-45](../bugs/package-leaves-old-proxy.md).
- `events` says nothing while no host answers: reproduced as [operator-32](../bugs/events-silent-without-fleet.md).

## Limits that the documents admitted

- A retired committee makes a host with an old disk ready: reproduced as [network-12](../bugs/old-member-made-ready.md), which is fixed, and [network-13](../bugs/kept-term-keys.md), which cannot be.
- A restarted host accepts a datagram twice if the sender's clock is ahead: reproduced as [network-14](../bugs/datagram-from-a-fast-clock.md), which is fixed.
- A detection is lost if the only host that has it leaves: reproduced as [agent-17 and agent-18](../bugs/leave-takes-detection.md).
- A detector's read is dropped if an upgrade overtakes it and the old module is gone: reproduced as [agent-19](../bugs/overtaken-read-dropped.md).
- A host with hundreds of large detections and dead witnesses is slow to get them confirmed: reproduced as [network-18](../bugs/backlog-behind-dead-witnesses.md).

## Raised by the latest reviews

- A proxy whose own thread is starved keeps API connections open without sending anything: reproduced as [agent-34](../bugs/starved-proxies-fail-open.md), and fixed.
- After an error in its feed, `cordon watch` neither exits nor reads the feed again while the agent keeps refusing an input that it holds: reproduced as [proxy-22](../bugs/watch-ignores-restored-feed.md), and fixed.
- A host whose freshness certificate is just under 5 s old is ready, and then `isolated` for one round trip: it does happen, and was left as it is. Both answers are true, since its word from the committee runs out before its first probes return.
  `a_host_whose_freshness_certificate_was_slow_is_isolated_only_until_its_probes_are_answered` shows it. Waiting would only answer `catching_up` for that time, which a proxy treats in the same way.
- A founder with no `agent.toml` ran its founding command again, and it printed nothing: reproduced as [operator-49](../bugs/founder-without-config.md), and fixed. The same reading found [operator-50](../bugs/join-believes-a-liar.md).
- `cordon drill` does not date its input: it need not. Its service never reads the clock, and it chooses its bug by the same undated replay that the other hosts make.
- On a program whose start-up reads the clock, dated junk costs two replays: true. With `cordon service replay`, an input that used up its budget took 4.6 to 5.1 s of processor time with a date, and 2.1 to 2.7 s without.
  Each replay keeps to its budget, and the verdict is the same. This was left as it is, and its effect on an outbreak's deadline was not measured.
- In one overloaded run of `thirty-bugs`, with other priorities, a request found no listener: the cause is not established, since this was only read, and the run's record is gone. A running agent never closes its listener.
  The scenario restarts a tenth of the hosts five times, and the lab excuses a refused connection for 5 s after it begins to start a host. So the likely cause is an agent that waited longer than that for a core before it had bound its socket,
  which is part of [the overload](../bugs/overload-does-not-end.md). The lab also gives that name to any other error of `connect`, such as a full queue or its own lack of descriptors.
- A host that copies evidence discards an answer once it has made 128 later requests, and a discarded answer does not slow its asking. With a round trip of over about 2 s, the copying could stand still while it fills the network. This was read, and not run. It would delay copies, and delete none.
- An agent whose disk is failing, and which has too much unwritten, drops every record but blocks. It could so drop the record of a loss and later write the block that shows it, as in [seeds-8](../bugs/crash-ends-survey.md).
  That needs more than f members to have lost their disks and their notes as well. This was read, and not run.

## Milder leads after 0.2.0

These continue [the leads from testing after 0.2.0](testing-after-0.2.0.md#leads-that-nobody-has-followed). Nobody has followed them. Each comes from reading, unless marked as seen.

### Sandbox

- Another process's open descriptor of a packed file goes stale after a write.
- `/dev/urandom` ends after 1 MiB.
- What start-up misses is imagined only once, so a second missing thing behind it is not.
- A server that falls back to a default file whose name is as long (`de.txt`, `en.txt`) was not tried against verdict-110's fix.

### Checks and arming

- Calls with no prototype (cc-60) may also be missing from arming, transcripts and the undo log.
- Crash signals (cc-18) may still be blocked through `sa_mask`, `sigsuspend` or `pthread_attr_setsigmask_np`. `SECCOMP_MODE_STRICT` was not tried either.
- Seen: with no hook, a server that reads through its own `streambuf` serves every overrun. The manual's advice on the hook omitted that.
- A thread that joins a hold never looks at the budget, so holds can chain (S6).
- After an execution a server's identity has no libraries, so it counts as the oldest build with that executable.
- Seen: Csmith's seed 1059 takes 0.2 s in a plain build, and over 15 s on a detector, in `cordon_stack_scope`.

### Protocol and network

- A host that was cut off throughout the loss of the log's end, and returns at exactly the fleet's height, stays ready until the next block (core-6).
- traitors-1 remains if those members' dates are also behind. record-5's fix misses a report from an unknown build within 5 s of a cut.
- A member that gets no newer candidate in two whole terms still has core-35.
- If every host has left its logged address and no seed resolves, a restarted host or an operator finds nobody.
- False `WhoIsAway` hints share a host's one challenge in 500 ms, and may delay a true one. `net/held.rs` has no share for each sender.
- A module's chunks are about one group of shards, so stress-31's short queue may stop modules too.
- Seen once each: 4 MB at 50 Mbit/s with 1% loss took 4.9 s, against 0.2.0's 3.0 s. 1 MiB at 10 Mbit/s with 20 ms of queue took 25 s.
- Seen once: wiping all four members among ten hosts lost an entry's evidence, since its six replicas are drawn with repeats.
- Untried: memory while serving many pages; two programs that fetch large evidence under one operator key; changed addresses in a fleet of both versions.
- The simulator's random runs lack its new faults, a missing sandbox and a slow link.

### Operator's tools

- `watch` skips `crashes/zoom-1`, since that name contains `oom-`.
- One server silences `CordonBlockingMuch` for its whole service. `CordonPaused` probably fires for a Prometheus that scrapes no member.
- `audit --export` replaced a FIFO or a device in 0.2.0. That was not tried after tools-21's fix.
- Seen once: `init` with two services of one name fails only after the founders have applied, and they go on waiting.
- Seen once: `allow` and `explain` do not take the name that `cordon log` shows for a `bar`.
- Seen once: `cordon events` goes on after its key is removed, and blames the members.

On the server of verdict-90's case, a second attack after a stopped one went unsigned in four runs. It was not diagnosed, and may be verdict-98.
