# The changes in detail

[The changelog](../../CHANGELOG.md) says what a user must know to upgrade. This record has the full lists of features and fixes, and the changes before 0.1.0.

## 0.4.0

### Changes

- An armed server is [quiet](../../docs/server-reference.md#quiet-and-alert-servers) while no named object exists. It then checks only the functions that its signatures name, and so no longer notices other bugs elsewhere. Compile servers again for this, which makes nginx about 6% larger. 0.3.0 cannot pack a server that this version has compiled.
- `cordon status` names each signature that keeps servers checking everywhere, in lines that begin with `slow`. `cordon upgrade` says if a fixed bug's signature still arms the new build, and [how to end it there alone](../../docs/servers.md#a-new-version).
- `allocators` can list [pools that free single blocks](../../docs/server-reference.md#pools-that-take-blocks-back), and `cordon service build` warns of an allocator that is not listed.
- A server that is compiled again has [a crash in an unchecked library](../../docs/server-reference.md#what-is-checked) signed, and such a library's overrun. Options of `cordon cc`, which are off, add failed assertions, a copy into the next field, and unwritten bytes in a reply. (public-27 to 30, public-32)
- A lone signature is [enforced on its voucher](../../docs/safety.md#enforcing-on-a-voucher), one trip between datacenters sooner. `/v1/confirmed` marks it `voucher_only` until its certificate comes. A detector's 202 still waits for that.
- More stopped requests are undone, in a server with one thread and in a proxy. With `-fcordon-end-workers`, a worker that was forked for one client is [asked to end](../../docs/server-reference.md#what-happens-to-a-stopped-request) if its request cannot be undone.
- A hook can call [`cordon_may_stop`](../../docs/servers.md#add-the-hook), so that an attack which cannot be undone is given up, and not carried out.
- `cordon service build` refuses a server that leaves one of its ports to another program, as Postfix's `master` does. It was called protected, and was not. [Enrol its worker](../../docs/server-reference.md#a-worker-of-another-program) instead, with `cordon service watch` and `cordon run --worker`, once every host has 0.4.0.
- A detector makes its evidence several times sooner for a server that forks for each client, or behind a login. Build the service again for this.
- The signature of an overrun inside a library [protects every service that has the identical file](../../docs/servers.md#a-library-that-several-services-load). `cordon explain` names a server's library, package and call stack. Both need builds from this version.
- An attack can be signed [behind a login](../../docs/server-reference.md#behind-a-login), [in a customer's script](../../docs/server-reference.md#customers-files), and in any of a service's programs. `service.toml` has `logins`, `customer_files` and `[[programs]]` for those. PostgreSQL, OpenSSH, BIND, Postfix, Dovecot and PHP-FPM are [examples](../../examples/README.md#behind-a-login-and-across-programs).
- `cordon import` replaces no decision, even one from an earlier export or from before a lost end of the log. It prints [each conflict](../../docs/recovery.md#conflicts) as a command, and exits with 1 while one remains. Its JSON has `conflicts` in place of `missed`.
- `cordon run` starts a program that it cannot protect, with a warning and a gap in the status. Add `--protected-only` to have it refused as before.
- `operator.toml` can say [which hosts should run a service](../../docs/monitoring.md#hosts-that-should-run-a-server), and `cordon status` then names those that do not.
- `cordon wrap COMMAND` runs a build with `cordon cc` in place of gcc, and so [rebuilds a Debian package](../../docs/servers.md#rebuild-a-debian-package).
- A server's read of up to 8 bytes outside its object can no longer be signed, and handing one in gives `not_an_exploit`. A signature that 0.3.0 gave one stays in force, so revoke it if it drops legitimate requests.
- An overrun of an object that the build lacks, as in a worker program, is a `buffer-overflow`, and not a `heap-buffer-overflow`.
- A crash in any server is a `crash` event with its call stack, and may make that server a detector for ten minutes. Compile servers again for this. `cordon status` has a gap for an hour after a crash, an ended worker or a request that ran on. A `cordon events` of 0.3.0 shows a crash as a stopped attack.
- A request whose fault was made harmless, but which could not be undone, no longer counts as blocked. Its log event, its record's `contained` and its metric's `outcome` are `ran_on`, which replaces `quarantined`. Copy `alerts.yml` and fail2ban's filter again, and compile each server again for exact counts.
- **A host [holds only the builds that it needs](../../docs/operating.md#many-builds),** once a fleet has over 384 MB of them and over about 80 hosts. The first `check` of another service may then be answered with 503.
- Builds move over QUIC, on the same UDP port, and a large file that a host has in another build is not sent again. `cordon upgrade` shows its progress on standard error.
- **Retired builds are deleted,** unless they have signatures. Keep your own copy of any that you may enrol again.
- `/v1/status` has `warming`. The lab waits for that to end before a scenario, unless it has `cold_start`. It counts the hosts of a machine that it leaves out as late.
- The lab and the trials count attacks that ran on apart from those that were stopped, and the lab can `starve` hosts.
- Sandboxes stay warm within a budget, and start at a low priority. In a datacenter of over 128 hosts, only a service's own hosts and its [warm witnesses](../../docs/operating.md#many-builds) start one. The unit sets `CPUWeight`, `OOMPolicy` and `KillMode`.
- `cordon bench` times attacks on a real server, until every server is armed. The old benchmark is `cordon bench fleet`. Every lab run prints where the time went, and scenarios can run [real servers](../../docs/lab.md#real-servers) and [many builds](../../docs/lab.md#many-builds).

### Fixes

- A host no longer calls itself ready if it has a later certificate, but lacks the block with an earlier one's signature.
- Hosts on a machine that has run out of processor time no longer multiply their messages. They repair a lost pulse up to 2 s later while that lasts.
- A server no longer records its input while all its signatures are for code that its build lacks.
- A detector makes evidence on all its cores, up to eight, and keeps a process ready for each within `sandbox_memory_mb` and `sandbox_threads`. Each replay is cheaper after `cordon upgrade`. It reports nothing if a word would stay only because its stand-ins are too slow to try, or make the server ask for a helper or a file that the sandbox lacks, so an attacker can use such a word to avoid a signature. Another client's data no longer stays amid an attack that needs dozens of words, nor do rows of short words, a value behind a tag, a word that came in two reads or most silent requests with a checksum, and stand-in bytes no longer hint at what they replace. An attack that needs hundreds of words from a slow server is signed later for that. (verdict-531, verdict-532, verdict-541, and parts of replay-11, verdict-382, verdict-530 and verdict-540)
- One attack that cannot be replayed no longer mutes its bug for 20 s. Compile servers again to have a second attack tried while the first is searched.
- An attack over TLS gets a signature with OpenSSL's own or memory BIOs, with GnuTLS, and after `STARTTLS`. Compile those servers again. Run `cordon upgrade` for a service with TLS only once every host has 0.4.0, since older hosts cannot replay its new build's TLS.
- An attack gets a signature if it must match a number from `random`, `rand` or `drand48`, or if libuv read its datagram. On a busy detector, other traffic no longer pushes out the first of its two connections. Compile servers again for this. (public-22)
- A server with a cipher of its own, such as OpenSSH, can get signatures through [a new hook](../../docs/servers.md#for-a-cipher-of-its-own).
- A signed use after free no longer ends a server that releases the stale object again, as Redis does when the attacker leaves. That release is skipped, unless the thread may hold a lock. Compile servers again for this.
- A worker that was forked for one client drops it for an attack that cannot be undone, even if that request loaded the library with the bug. The request still runs on, and a server that does not fork still answers it. With `-fcordon-end-workers=now`, a worker with one client ends instead. (cc-510, whose rest is under contain-11)
- A `memcpy` past its source that goes ahead, because no signature came in time, gets zeros for other objects' bytes. Compile servers again for this.
- A short read finds only zeros, so it no longer shows an earlier client's bytes on a dormant server, but for [a few shrunk blocks](../bugs/short-read-after-a-shrunk-block.md). Compile servers again for this. (public-21)
- A crash in an unchecked library is no longer signed under the name of an innocent access.
- A host that is short of processor time no longer adds to its machine's load with ever more repairs. Agents that share a `code_cache` hash the roster once between them.
- An agent whose log is a file goes on enforcing and arming servers while that disk hangs. A check that waits for a core no longer holds up new signatures, or answers of `busy`.
- `cordon status` and the metrics no longer count a server as armed while its agent has yet to send it a signature.
- A stalled client of the API also makes room when the agent has run out of descriptors.
- A member has room for a larger burst of reports. Without the package, set `net.core.rmem_max` to 16 MiB for that.
- An idle host takes a third of the processor time, and a busy machine no longer draws more copies of each pulse and block. A lone signature reaches the log sooner.
- A rewind no longer zeroes a buffer's old bytes in a coroutine, on an unlimited stack, in a buffer of up to 16 MB, or if the signature came during a blocking read. (undo-405, undo-450, undo-451)
- A detector whose functions have many stack arrays no longer runs 50 to 100 times slower than a dormant server.
- A request that closes another client's connection before its fault is undone, in a server with one thread. (public-23)
- An attack whose client is unknown counts once, and not once for each fault. (contain-13)
- A harmless request is no longer signed because a replay differs from Linux in an interrupted `kill`, a socket's address or options, or a new file's device. Run `cordon upgrade` for each service.
- A command of several steps, such as `observe on --new`, `upgrade` or `import`, no longer undoes what another operator does meanwhile.
- A fault that no replay reproduces has one name in the agent's log, the events and the status, and `cordon explain` takes it.
- An import no longer succeeds while the fleet differs from the export. (tools-422, tools-470)

## 0.3.0

[The journal](../bugs/README.md) has each one.

- Undoing an attack no longer repeats an answered request on changed data, cuts a request short, frees a library's memory or deadlocks.
- A signature no longer crashes or hangs a server with TLS in a module, its own `malloc`, a seccomp filter or unloaded plug-ins.
- Many legitimate requests are no longer signed, such as those of a program with its own `operator new`, or one that calls `sched_getcpu`.
- `memcpy` to a local variable, `fread`, `snprintf` and `qsort` are checked properly. Servers on libevent or libuv, and new workers, are armed.
- A replay that was paused, killed or unfinished is never taken for a clean one. A replayed daemon can change its user and its root.
- A transcript keeps only the reads that its fault is shown to need, and most words that it does not need are replaced. Replayed TLS calls the handshake's callbacks.
- A `realloc` that shrinks keeps its block in place, `--gc-sections` and `--wrap=read` work, and a large `main` is armed while it runs.
- A detection is kept until it is settled on every enrolled build. Hosts with no sandbox or a failing disk take no seat.
- Upgrades, rollbacks and imports keep signatures, revocations and observations. A build's libraries are part of its identity.
- vsftpd gets signatures, as do attacks that follow passive FTP transfers. The sandbox has POSIX timers, symbolic links, System V memory, namespaces and `SO_RCVTIMEO`.
- The holds of several threads no longer add up. A null buffer for a system call is no fault.
- A repeated Ansible play waits for an agent that did not come back. `CordonPaused` does not fire only because no member is scraped.
- In a fleet of up to 16 hosts for each seat, two hosts outside the committee keep each signature's evidence, so it outlives the members' disks.
- A suspended host is not ready when it wakes. An agent that cannot start a thread goes on working.
- An import follows a bug that a build renames, and covers builds that are enrolled while it runs. `allow` takes the name that `upgrade` printed.
- The C library's calls are checked on another thread's stack array. An attack is undone after `scanf`, `memccpy`, `regexec` or `strerror_r`.
- Evidence holds no random bytes that its fault does not need, such as other clients' tokens.
- `cordon override --clear` works on a full disk.
- Large exploits cross slow and lossy links, and hosts whose addresses have changed find each other.

## 0.2.0

### New

- A member's load no longer grows with the fleet while all is well. A pulse, which f+1 members seal twice a second, replaces each host's probes and the members' sweeps. An idle host receives about 7 kB a second for it.
- A host receives fewer copies of each certificate. In a datacenter of over 16 hosts, most log a signature up to half a second later than the members, and enforce it as soon as before.
- [Fleets of 500,000 hosts](../../docs/benchmarks.md#simulated-hosts) restart sooner, and their agents keep the roster on the disk. `cordon status` uses every core, and `cordon join` fetches a large roster faster.
- A fleet that is short of cores [adds much less to its own work](../decisions/bounded-work.md), and [confirms a detection sooner](../decisions/detection-in-a-crowd.md). A detection that has long gone unconfirmed is now retried only every 8 to 16 s, or as soon as a partition heals.
- **[Protection inside a real server](../../docs/servers.md).** Build a C or C++ server with `cordon cc` or `cordon c++`, give its `command` in `service.toml`, and start it with `cordon run`. It needs no harness and no proxy, and detects attacks by itself. `GET /v1/status` gains `version` and `servers`.
- **[Rolling deploys](../../docs/servers.md#a-new-version).** A service's builds are enrolled side by side, and all enforce its signatures. `cordon upgrade` adds one, and `cordon retire NAME --older` retires the others.
  The log gains the kinds `add_build`, `retire_builds` and `bar` (commit e2d3f1fc), and `cordon status --json` gains `builds`. `--imported EXPORT` lets an imported revocation follow an edit.
- The status, the metrics, the alerts and the dashboard show [each service's servers, and any gap in its protection](../../docs/monitoring.md#is-it-protected). `cordon retire` refuses a build that servers still run.
- [Each attack that a server stops has a record](../../docs/monitoring.md#stopped-attacks), with an id that `cordon explain` takes. fail2ban can ban its client.
- `cordon observe` takes `--entry` or `--new`, to [observe one signature or each new one](../../docs/operating.md#a-wrong-signature) on some hosts or all. The log gains the kinds `observe_entry` and `observe_new` (commit 6484e9a3), and `cordon events` gains `observed`.
- [An image for the agent, and a Kubernetes DaemonSet](../../docs/containers.md). The agent checks at its start that it can run the sandbox. The alerts `CordonNoSandbox`, `CordonNoService` and `CordonSignatureObserved` are new.
- Later releases can be installed [a datacenter at a time](../../docs/formats.md#changing-the-wire).
- **`cordon service record`** [saves benign samples](../../docs/servers.md#record-benign-samples) from a run of a server's tests.
- Hosts can join behind NAT or a published port, and can be known by a second address. A running host whose address changes is protected again by itself. Either family's wildcard works in any fleet, `cordon init` takes `--address`, and an error that no host answers says what was tried.
- A host whose clock is set back across a restart refuses recorded datagrams. For that it rewrites `keys/fast-clocks` every 50 s.
- The agent tells systemd when it has started, and the packaged unit restarts one that hangs for a minute. The package holds the whole manual, and the quick start runs from it.
- `cordon formats` lists the formats that the program stores and speaks. The version of the program and the package rises whenever one of them changes.
- The agent's log and `cordon status` name a peer that speaks another wire version. The agent also logs why a send failed, and says if the kernel granted too small a socket buffer. The package raises that limit in `sysctl.d`.

### Fixes

- Lying members that show their votes to only a few others no longer hold up the log. The first leaders are now drawn by lot, so `leader` in the status names the first that goes by turn.
- A few liars with thousands of real bugs no longer delay another host's signature, or its place in the log.
- Lying members can no longer delay a signature, or fill other members' memory, with padded exploits. Confirmation takes one more trip between members.
- A member fetches an exploit of over 64 KiB from one detector, and no longer gets a copy from each.
- A member with many signatures starts sooner.
- A harness's request is blocked only for a fault that could itself be signed, and a crash that [unknown bytes](../../docs/signatures.md#faulting-reads) or a missing file may cause is never signed. A start-up that lists a shared folder such as `/etc` now needs it in `unlisted`, if the service has that key.
- A power cut cannot turn an `allow` back into a `block`. Until a host has synced a revocation, requests that match that signature are `unchecked`, with the reason `disk_failing`.
- A later detection of a bug restores evidence that every host has lost.
- `cordon revoke`, `cordon allow` and `cordon override` follow an entry through upgrades. `override` refuses an entry that would lift nothing.
- `cordon join -` reads a token that has a byte order mark, in UTF-8 or UTF-16.
- **No datagram has over 1,200 bytes.** Behind a tunnel with an MTU under 1,480, long exploits were never confirmed, and joins failed.
- A file of an unknown format is refused by name, and left as it is. The store of commit b254e36, and a block with an unknown kind of entry, were taken for damage.
- A host that crashes just after it meets a peer whose clock is ahead no longer acts on that peer's datagram twice.
- The unit keeps `/run/cordon` across restarts, so a container that mounts it keeps its agent.
- A member that cannot write its store is listed as `paused`, with the reason `disk_failing`.
- `CordonBlockingMuch` counts a signature's first burst of blocks.
- A certificate of confirmation is half its old size, and fits one datagram with up to 20 signatures.
- A handover no longer leaves every host isolated when too few witnesses are running. An entry that was confirmed during a handover may now have `reporters` that sit on the new committee.
- Replacing dead members, or rotating, no longer seats the last f+1 running witnesses. The committee stays as it is, and `cordon status` says that rotation has stalled.
- Hosts pass a new build on while they fetch it, so the members no longer send a copy to nearly every host. Liars who ask for the log cannot crowd out those requests.
- A revocation now outlasts a power cut just after it that is followed by a restore of the host's data.

### New, as released

- **[Protection inside a real server](../../docs/servers.md),** with no harness and no proxy. Servers detect attacks by themselves, and `cordon service record` collects their benign samples. An entry of `allocators` can say `uninitialised = true`, for speed.
- **[Rolling deploys](../../docs/servers.md#a-new-version).** A service's builds are enrolled side by side, and all enforce its signatures.
- The status, metrics and dashboard show [any gap in protection](../../docs/monitoring.md#is-it-protected), and [each stopped attack has a record](../../docs/monitoring.md#stopped-attacks).
- `cordon observe` can [observe one signature, or each new one](../../docs/operating.md#a-wrong-signature), on some hosts or all.
- [An image for the agent, and a Kubernetes DaemonSet](../../docs/containers.md).
- Hosts can join behind NAT, and find the fleet again when their address changes.
- Later releases can be installed [a datacenter at a time](../../docs/formats.md#changing-the-wire). `cordon formats` lists the program's formats.
- A member's load no longer grows with the fleet, and [fleets of 500,000 hosts](../../docs/benchmarks.md#simulated-hosts) restart sooner.
- systemd restarts an agent that hangs, and the package has the notices of the linked crates.

### Fixes, as released

- No datagram has over 1,200 bytes. Behind a tunnel, long exploits were never confirmed, and joins failed.
- Lying members delay the log less by showing their votes to only a few, and signatures less with padded exploits. What remains is committee-14 and outside-20 in [the known issues](../../docs/known-issues.md). The first leaders are now drawn by lot, so `leader` in the status names the first that goes by turn.
- Overload slows confirmation far less, though it [can still stall](../../docs/known-issues.md#missed-deadlines). A host that is short of processor time answers detectors with 429 until its last bug is confirmed.
- A few liars with thousands of real bugs no longer delay another host's signature.
- A fleet of 4f+2 hosts goes on confirming when any f members fail, and no handover seats the last witnesses. An entry that was confirmed during a handover may have `reporters` that sit on the new committee.
- A revocation outlasts a power cut, and `revoke`, `allow` and `override` follow an entry through upgrades.
- A harness's crash that [unknown bytes](../../docs/signatures.md#faulting-reads) may cause is no longer signed. Nor is one that an empty file, in place of a missing one, avoids.
- A read error under a roster of over 16 MB no longer kills the agent.
- During an upgrade, a check waits up to 3 s for a build that its host is still loading, where it got 503.
- A request whose path depends on several bytes outside an object gets no plain `allow`, even after its signature is revoked.
- A server that reads from several clients before it runs their requests no longer drops the last for another's attack, unless that client's input took several reads or is one byte long. One whose sidecar and standby are both killed starts new ones. A request can be undone after it reads a file or writes to `/var/log/`. Compile the server again to get these.
- `cordon revoke` finds a bug by an earlier name after the bug was allowed and detected again.
- An agent starts with less work. Once you compile again, 10,000 armed signatures take 1 MB in each sandbox.
- `cordon upgrade` and `cordon import` hand in at most 100 exploits a second, so that an outbreak does not wait behind them.
- A later detection restores evidence that every host has lost. A liar's copy no longer replaces evidence of 0.1.0.
- `cordon import` no longer asks for the drill's service.
- Once you compile again, a signature blocks neither an array that counts from 1 nor `a[b - a]` with a distance that was not stored, and stops a far index in `helper(&array[n])`. `cordon service record` also collects jumps between objects, which is slower.
- A file of an unknown format is refused by name, where it was taken for damage.

## 0.1.0

This was commit 388460d0, the first whose stored data every later version opens. Earlier commits also called themselves 0.1.0, but had other formats. To leave one of those, found a new fleet, and rebuild your services.

An outside review of commit b254e36 reproduced about 125 bugs, and later testing found more. Most are fixed, and some of the fixes change how Cordon behaves.

- [Behaviour that the fixes changed](#behaviour-that-the-fixes-changed) is what a service, a client or a script that was written for b254e36 will notice.
- [Fixed after an outside review](#fixed-after-an-outside-review) lists the fixes. They [cost time under load](cost-of-the-fixes.md), and thirty bugs at once can now miss their deadlines.
- [The page of known issues](../../docs/known-issues.md) lists the bugs that are still open. Where it disagrees with this file, it is right.
- [Added](#added), [Changed](#changed), [Removed](#removed) and [Fixed earlier](#fixed-earlier) are the changes between the first version and b254e36.

### Behaviour that the fixes changed

**The API**

- **By default the guard no longer reports a faulting read**, since many are harmless. It answers `unchecked`, and logs where the read is. So `--fail closed` now refuses a request with a short over-read that `benign/` has no example of,
  and `--fail open` passes one with a long over-read. Detectors can still report such a read. `short_read_bytes`, which used to default to 16, [asks the guard to report reads](../../docs/signatures.md#faulting-reads).
- Every answer that has `unchecked` also has a [`reason`](../../docs/signatures.md#unchecked-requests). A request is now unchecked too if it waited 1 s for a worker, if the sandbox failed on it, or if its path depends on what a tolerated read returns.
- **A host that has been cut off for 5 s is not `ready`, and answers `unchecked` where it answered a plain `allow`.** With `--fail closed` it then refuses its traffic. A host that lacks an active module, or that reaches too few members, is not `ready` either.
- **A host that is not ready answers a detector only with 202 or 429**, so the detector must keep its input and send it again. A host that is being removed answers 202 only once the signature is confirmed.
- `height` and `head` count only the blocks that the guard has. While a host catches up from an old or empty disk, they can stand still and then jump. A signature stays in `/v1/confirmed` until `height` has reached it.
- A host that is catching up no longer answers 503 for a service that a local override covers. It allows the request.
- A host that is catching up answers 503, and does not block, if its log [is too old or unproved](../../docs/operating.md#a-lost-disk): after a revocation that it has forgotten, for example, or while it reads the log again on an empty disk.
- The agent has a second socket, `api` with `.policy` added, so `api` may have 100 bytes at most. Through it a proxy tells a full agent from one that is down, however many proxies are flooded.
- A check that names another kind of request than the service's new key `request` gets 400 `wrong_kind`.

**Services**

- **A replay ends as `over_budget` wherever the sandbox knows that it cannot do what a server does.** Examples are looking for a file outside the service's own folders,
  tagging a pointer, and a fault from which a signal handler may recover. `build` fails if start-up does such a thing, or if a benign request calls a function that is not supported, such as `tmpfile` or `system`.
- **A harness must open `/dev/null` for its client's socket.** Using a descriptor that was never opened ends the replay.
- Recursion is a fault only once its native frames reach 9 MB. From 7 MB the request is over budget.
- `build` warns if start-up looks for a path that the service does not describe, even in one of its own folders. With the new, optional key `unlisted`, it fails instead.
- The guard's clock starts at the present time. An exploit that needs the present date is reported with that date, which does not count towards `max_request_bytes`.
- An exploit of over 64 KiB is trimmed before it is reported, so its evidence may be shorter than the request that was captured. It then begins with a header that names the whole request, so that `cordon upgrade` accepts no other in its place.

**Operators' commands**

- **A command that could not read the current log from 2f+1 members says so, and exits with 1.** `cordon status --json` still exits with 0, and gives `stale`.
- `cordon status --wait` also waits for members that have lost data. Without `--json`, it exits with 1 if the fleet is not healthy.
- **A command expires**: 30 s after its last approval, or after 24 hours while it waits for approvals. It is also void once any other command has taken effect, so approve drafts one at a time.
- **`cordon host leave` no longer removes a member whose seat cannot be filled**, unless you add `--now`. It waits until the host's detections are confirmed, and until 2f+1 members hold the whole log. `--force` skips those two waits.
  `cordon host update` waits for the other members before it changes a member's address or keys.
- If commands need several operators, `cordon rotate` and `cordon token create --eligible` name their approvers in advance, with `--with`.
- `cordon init` writes its tokens to files, and no longer prints them. On a host that has already joined, `cordon join` needs the committee to answer, and must be run as the agent's user.
- `cordon upgrade` keeps trying for ten minutes while new bugs are being confirmed. It needs `--force` if a trimmed exploit looks fixed, and either no host has the whole one or that is over the new build's `max_request_bytes`.
- `cordon audit --export` replaces a file only if the audit passed and the file is an earlier export of the same log.
- The dashboard answers only to an IP address or `localhost`.

**Hosts and the lab**

- **Every eligible host keeps the whole log**, which takes about 100 MB for a year of hourly rotations.
- A member's `keys` folder needs room for the exploits that are waiting for the log: usually a few megabytes, and about 400 MB at worst.
- An agent keeps its roster, modules, native code and snapshots in memory, so a read error in the code cache no longer kills it. The kernel can swap that memory, but not drop it.
- An agent locks its own program in memory, for the same reason. If `ulimit -l` forbids that, it keeps a copy of its own.
- An agent exits if its store is deleted or replaced while it runs. `data/store` can no longer be a symbolic link.
- Each host probes the committee about five times a second, and members tell every host of each new signature. An idle host in the lab takes about twice the processor time that it did.
- A package upgrade restarts the proxies too. The Ansible role restarts running agents only in batches (`cordon_restarts_at_once`), and waits for each batch.
- **The lab also judges the time to the log**, as the promise `log_deadline`. A scenario with `straddle` traitors can break that promise, and then exits with 1.

### Fixed after an outside review

[The journal](../bugs/README.md) has a file for each bug, with its cause, its test and what its fix cost.

**Lost data, and a committee that stopped**

- **Saved entries are no longer lost, and the log no longer forks, when disks fail one after another.** A member that has lost data says so until it has its blocks, its evidence and the signatures that it helped to confirm again.
  It takes no part in deciding a block on which it has forgotten its vote.
- Members that lose their disks during an outbreak no longer leave a confirmed signature out of later certificates. Each keeps its unordered candidates in `keys/unordered` too.
- Damage to a store costs only the damaged record.
- Old entries no longer depend on a few ordinary hosts, and `cordon host leave` no longer takes the last copy of one.
- **Liars can no longer stop the committee for good** with an oversized input, a false offer of a checkpoint or requests for old blocks.
- A committee resumes after a power cut, or after its members lose their disks in turn, even if over a third of the fleet is down or lying.
- A removal, two removals at once, or new keys for a member no longer take the committee's quorum away. Old keys last until the new ones are in the log.
- A nominee accepts no seat with a term key that it has failed to save. A restarted member with a slow disk no longer sends its first vote of a new term before that is saved.
- A failed `cordon audit --export` keeps the last good export.
- `cordon watch` keeps Suricata's alerts across a rotation, finds the crashes of a resumed AFL++ run, and submits what it holds before it exits on an error. A slow or refused input no longer holds up the others, or hides a feed that has come back.

**False signatures, and signatures that lapsed**

- A program that reads a stored pointer's top bytes no longer gets a false signature for that, [with a few exceptions](../../docs/known-issues.md), and an exploit in such a program can be confirmed. The thorough copy is slower, and needs up to twice the memory. `build` refuses a start-up that cannot finish with zeros in those bytes. Rebuild your services.
- A legitimate request is no longer blocked because the sandbox's start-up seems to have run in 2023. The guard takes the server to have started when the host first loaded the module, so a variant that needs an older server is now unchecked. A host keeps a further snapshot of a service whose start-up reads the clock.
- **Bit-fields, deep recursion, tagged pointers and many differences between the sandbox's C library and glibc no longer give a correct program a false signature.**
- A `long double` has x86-64's precision in the sandbox. A use after `munmap`, a 128-bit division by zero and endless recursion with a struct in its frame are faults.
- The guard no longer turns a harmless over-read into a signature, by itself or at an upgrade. It also no longer reports a fault that follows a request's read outside an object, or of a freed one, unless it has proved that the fault does not depend on those bytes. Such a request is unchecked, and not held, if its bug has no signature.
- An exploit that works only at the present date can get a signature, unless the service's start-up reads the clock. What the benign requests trip on that date is tolerated, unless the request also trips it without the date.
- **A confirmed signature survives a handover, an upgrade and a change of keys.** An upgrade, a rollback and an import carry every signature and revocation over, and check the result. A local override of an entry outlasts an upgrade too.
- An upgrade replays the whole of a trimmed exploit before it calls the bug fixed, and no longer drops a detector's report of a faulting read. It no longer confuses a client's bytes with a header of evidence, whatever `max_request_bytes` is.
- Each host keeps the first exploit that it detects for each bug, and an upgrade that would drop a signature stops if one of those still works. So a liar that submits a part of an exploit first no longer gets its signature dropped while the detector is up. Those exploits change nothing else about an upgrade, which gives all its reasons to stop at once.
- Lying members can no longer make a host that has just started ready without a confirmed signature, by giving it a rival certificate, or a later one without the blocks before it.
- A host's checks and log show a revocation only once it has synced it, or has waited 1 s for its disk, so a power cut does not undo what they have shown on a sound disk.
- A restart no longer brings a revoked signature back, or gets it confirmed again after `cordon allow` with no new attack.

**Exploits that got through, and other holes**

- **A plain `allow` for a service with a signature means that the whole request was replayed.** The proxy delivers a checked request whole, or resets the connection.
- With `block_unchecked`, a client can no longer get past a proxy that has `--fail open`: not by a false `Content-Encoding`, a flood that goes through several proxies or starves them, or a request on which the sandbox fails.
- An exploit that hides behind one particular value of a tolerated read no longer gets a plain `allow`, unless it needs a byte to change between two reads, and the guard finds most that hide behind a revoked read. On the Redis example, a command that waits no longer hides the rest of a session.
- `strtod`, `sscanf` and `%.*s` no longer take the end of an object for a terminator. A request that makes them read past it is unchecked.
- **`ready` rests on recent word from the committee.** A host that is cut off notices within 5 s, even if up to f members are on its side, or it has just started, or it is the fleet's only ordinary host.
- A stranger can no longer read the log, or replay an overheard request to join. An expired token admits nobody, and a token's lifetime no longer depends on the operator's clock.
- **An operator's command names the state that it was made for**, and `approve --show` shows all of it. One stolen operator key can no longer choose the committee. One fast clock and traitors no longer prolong a command.
- The leaked keys of a retired committee can no longer plant a block in a wiped host. Such a committee cannot show an operator an old log, or make a host ready on one, unless 2f+1 of its members kept their term keys.
- A member that was told to leave is given no stored evidence.
- A restarted host refuses recorded datagrams from peers whose clocks it has found to be ahead. It notes those peers in `keys/fast-clocks`.

**Stalls and missed deadlines**

- **Silent witnesses, lying aggregators and one host's backlog no longer make an outbreak late**, unless its exploit is [slow to replay](../../docs/known-issues.md). The detectors of one bug can be each other's witnesses, and senders take turns for the members' replays.
- A padded exploit is confirmed in time, if it can be trimmed.
- A host gets each new signature in time however many ordinary hosts are dead or lying, even if a neighbour sends a certificate and withholds its blocks. A host that liars keep behind turns to the committee.
- Liars who keep asking the members for the log can no longer shut a host out of it. Each host that asks has the same chance, and a short gap does not wait behind long ones.
- One liar can no longer use up the aggregators' answers, and so delay an exploit that is slow to replay.
- A lone detector searches the fleet for witnesses in a secret order, so the roster no longer tells an attacker which hosts it will ask after its first 64.
- An outbreak waits far less behind the backlog of a partition. On saturated cores, a backlog of large inputs no longer holds the log up for minutes.
- Traitors who lead in a row no longer lengthen the timeouts of consensus, and a backlog of signatures no longer keeps a revocation out of the log.
- A backlog of signatures is ordered oldest first, so liars can no longer keep one that the members have accepted out of the log for as long as they have new bugs.
- One host can no longer keep a member busy by asking for its state, by repeating answers to its recovery query, or by sending costly ballots. During a handover, liars can no longer get correct nominees replaced.
- A host catches up within 5 s on a busy server, and after thousands of joins. While it catches up, it puts off copying a large backlog of evidence.
- After a power cut of the whole fleet, members no longer all serve the same hosts first. A member that restarts beside f+1 ready members no longer waits for ordinary hosts that are down.
- A host whose clock is behind loses only its first datagram to each peer, however many peers it has.
- Costly requests no longer stop a host from checking or reporting. A call for the status or the metrics no longer stops the checks of an agent whose engine is stuck, and nor does a reload that waits for its disk.
- Clients that have gone no longer keep the proxy's slots, and tiny chunks no longer keep other clients waiting.

**Smaller wrong answers**

- An override or observe-only mode also passes the traffic of a proxy that does not fit its service, and of a host that is still loading a new build.
- `cordon override` commands that run at once no longer undo each other, and a slow reload cannot put a cleared override back.
- The proxy passes a URL that is not UTF-8, a response with an unusual header, and the request that follows such a response. It passes the rest of an upload to a server that has closed only its sending side, in a tunnel too.
- `auth-request.conf` adds no field to a request.
- `cordon join` checks a move in the host's own log, and cancels any earlier move that was interrupted. It no longer tells a removed founder that it has joined, even one that was down when it was removed, so long as a running host answers. A host that has lost its `agent.toml` is checked in the same way, and a founder then needs no `cordon init`.
- A host that was moved no longer goes back to its old address, and one that is moved to another port behind NAT listens there, and is answered there even if its old port is closed.
- `cordon host update` no longer undoes a change that came while it waited.
- Lying hosts and a new name no longer lock an operator out, and a member's fast clock no longer makes commands expire.
- `cordon events` warns when it loses the fleet, `cordon log` marks entries that had no effect, and a failed audit keeps failing.

### Added

- **Joining with a token.** `cordon init` founds a fleet, and `cordon join` adds a host with no operator at hand. `cordon token` manages the tokens, and hosts now have names.
  An Ansible role and a cloud-init example install Cordon and join.
- **Operators can change.** `cordon operator` adds, replaces and removes keys, and sets how many must approve a command.
- **Real servers.** A service can use a `compile_commands.json`, read configuration `files`, declare its pool `allocators`, and start up once in `LLVMFuzzerInitialize`.
  There are examples for nginx, Redis and OpenSSL.
- **Sessions.** With `session = true` and `cordon proxy --request session`, the guard blocks attacks that take several messages.
- **The guard reports new faults.** Once a service has a signature, a request that trips another fault, other than a read, is reported, and held for up to 1 s until the committee decides.
  `hold = false` and `?report=false` turn this off, and `short_read_bytes` asks for reads to be reported too.
- **Checkpoints.** A new or wiped host starts from a signed checkpoint. Ordinary hosts prune old blocks. Eligible hosts and 3f+1 archivists keep the whole log.
- **Faster catching up.** One cumulative certificate covers up to 3,000 signatures, and a host that is far behind enforces new signatures before it has caught up.
  For such an entry, the API's `signers` are those of the covering certificate.
- **Monitoring.** Metrics by service on a TCP port, a Grafana dashboard, and `cordon events` with a webhook.
- `cordon auth`, for nginx's `auth_request`.
- A [quick start](../../docs/quickstart.md) and a [security policy](../../SECURITY.md).

### Changed

- **Hosts enforce a signature as soon as it is confirmed**, and the log orders it about 200 ms later. Immunity comes 28% sooner on 500 hosts, and a lying leader can no longer delay it.
  The API's `entry` field is absent until the signature is in the log.
- **The guard checks a whole request of up to 16 MiB**, so padding no longer hides an attack. The proxy keeps large requests on disk, and `--fail` decides every request that cannot be checked.
- The proxy must be the last hop before the server. nginx or HAProxy goes in front of it.
- `cordon status` says whether the fleet is healthy, and exits with 1 if it is not. The dashboard shows what is blocked and which hosts are not protected.
- The agent uses up to four API threads under load.
- Each committee draw has a limited number of substitutes, and each term has at most two draws. Cutting hosts off can no longer improve an attacker's odds beyond those that set-up prints.
- `cordon host leave` waits until a member's seat is filled and its evidence is copied.
- Runaway recursion is a fault, where it used to be over budget. `cordon service build` fails if no benign request returns from the harness.
- Messages, documents and code use the field's standard terms, which [the glossary](../../docs/glossary.md) lists. Update any scripts and alerts that use the old names:

  | What | Old name | New name |
  |---|---|---|
  | Metric | `cordon_pursuits` | `cordon_submissions` |
  | Metric | `cordon_cases_missing` | `cordon_candidates_missing` |
  | Alert | `CordonCatchStuck` | `CordonDetectionStuck` |
  | Value of `paused_because` | `roll_call` | `recovery_query` |
  | Stage in an entry's timings | `caught` | `detected` |
  | File of a command that awaits approval | `*.order` | `*.command` |
  | Field of a signature in `cordon log --json` and `cordon explain --json` | `standing` | `state` |
  | The proxy's systemd unit | `cordon-front@` | `cordon-proxy@` |
  | That unit's folder | `/etc/cordon/front` | `/etc/cordon/proxy` |

- The erasure-coding library, which was looking for maintainers, is replaced. `scripts/check` now checks every dependency with `cargo-deny`.

### Removed

- `cordon spoe`. HAProxy can change a request after its filters have seen it, so point it at `cordon proxy` instead.
- The `push_time_ms` setting. Every fleet now paces certificates and blocks in the same way.

### Fixed earlier

- A power cut during a large block could stop the log.
- Another local process could take over the agent's UDP port, and some replayed packets were accepted.
- Native code is no longer loaded from the `data` folder.
- An agent starts and guards when its disk is full or failing.
- Error messages no longer quote a key or a token that was given in the wrong place.
- `cordon host update` changes only what you name.

## The first version

This was commit f563271. It was never tagged or deployed.

- The agent: detections are checked by sandboxed replay, ordered by a rotating Byzantine fault tolerant committee, and spread by gossip.
- A sandbox that compiles C services to WebAssembly, and names the memory faults that a request trips.
- A guard API, a proxy, a HAProxy filter, and detectors for libFuzzer, AFL++ and Suricata.
- Operators' commands to inspect, audit, revoke, upgrade and rotate, a dashboard, and a Debian package.
- A lab for fleets of up to 40,000 real processes, a deterministic simulator, models of the safety argument, and an independent audit.
