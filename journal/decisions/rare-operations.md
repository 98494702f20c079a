# Rare cases in operating a fleet

[The operating guide](../../docs/operating.md) gives the usual steps and the warnings that can cost data, and leaves out cases that few operators meet.
In most of those a command's own message says what to do. This entry keeps what was decided for each, as it stood at commit f6e7cf17.

## Founding, and the status

A fleet can also be founded with no network, from [an inventory](../../packaging/inventory.toml) of the *cards* (public keys) that
`cordon keygen` prints. `cordon roster create` signs it, and writes the `roster`, `modules` and `agent.toml` that each host needs.
A roster of over 16 MB, or about 120,000 hosts, stays on the disk. Each host that replaces another costs every agent about 270 bytes of memory.

The JSON has `healthy`, the log's `height`, the number of `hosts`, how many are `current` (up to date), and
the ids of those that are `behind`, which include those that did not answer.

`--export FILE` replaces FILE only if the audit passed and FILE is an earlier export of the same log. Otherwise the export goes to `FILE.failed-HASH`, and the command fails.

Every command first has 2f+1 members attest that it has read the current log. If they do not, `log`, `explain`, `audit` and the lists show what they could read, and then fail with
`the current log could not be read`. `status` gives that as a reason why the fleet is not healthy, and its JSON has `stale`. A command that would change the fleet keeps trying for 30 s, and fails without sending anything.

The dashboard answers only under an IP address or `localhost`, so that no other web page can read it.

## Observing and overriding

New signatures are enforced everywhere at once. After `cordon observe NAME on --new --except --datacenter east`, only `east` enforces them, until you give `off --entry N` for one, or `off --new` for all. A variant that an enforced signature covers is not new.
`cordon status` lists each as a gap, and `cordon events` counts the faulting accesses that servers have observed.
With an override or `observe` of a service, hosts count what they would have blocked. That also makes `observe` the way to
try out a new service. `observe_only = true` in `agent.toml` does the same for one host.
The command refuses an entry or a service that the host does not have, unless you add `--force`. If the agent is down, it saves the override unchecked, and exits with 1.
An override of an entry follows its signature through upgrades and rollbacks. If two bugs come to share one signature, an override of either covers it.

## Upgrading a service

- The exploits come from f+1 members or more, and a bug counts as fixed only if none of their copies trips it. No other bug that an exploit trips is signed or revoked.
- If the command cannot tell whether a bug is fixed, it says why, enrols nothing, and prints the command that would go on. A signature that the new build may lack must be named with `--lift INDEX`.
  `--force` accepts any other doubt, such as one about a revocation. `--imported EXPORT` supplies the evidence of revocations that came from [an import](../../docs/operating.md#a-paused-committee).
- The evidence for an exploit of over 64 KiB is usually trimmed, and only the hosts that captured it have it whole. If its bug looks fixed and none of them answers, the command cannot tell.
An upgrade takes one command, or more if a bug has moved. So run `cordon upgrade` again after each approval.
Before it seals a build, `approve` repeats the upgrade's replays, and needs `--force` or `--lift` if the upgrade did.

## Lost disks

If a restored `data` folder is from before a revocation that the host has obeyed, it answers `catching_up` for that signature, and blocks by the others.
If the folder is from before a state transfer or a switch to observe-only mode, the host blocks nothing until it has come that far again.
If the folder's last block is over two terms and a day old, the host also waits until f+1 hosts outside that folder's committee have the same log. So after a long shutdown, start the ordinary hosts too.
A host with an empty folder blocks nothing until it has checked the log against [its anchor](../../docs/operating.md#checkpoints-and-pruning).
An agent exits if its store is deleted or replaced while it runs. Start it again, and it catches up in the same way.

A committee member that has lost its disk then copies the *evidence* again, which is the exploit and the reports behind each signature. It copies a few hundred small ones a second at best, and about 20 a second if their inputs are of 60 KB, or fewer on a network that loses packets.
If it started again from a checkpoint, it also copies the earlier blocks. It is ready and votes meanwhile, but `cordon status` lists it as `recovering`, and says that the fleet is not healthy.
The metric `cordon_candidates_missing` counts the signatures whose evidence is still to be copied, including those that are confirmed and not yet ordered. Trust it only once
the host is ready, because a host with an empty disk does not know at first what it lacks.

A member keeps a second copy of the exploits that are waiting for the log in `keys/unordered`, so `keys` needs room too: a few megabytes as a rule, and some 400 MB under the worst backlog.
A member that cannot write that file does not vote, as if its `data` were full. The file can keep exploits after they are in the log, and neither it nor `data` is encrypted, so keep both secret.

## Checkpoints and pruning

Once the log is over 10 MB, which is about a thousand rotations, hosts that are not eligible for the committee keep only the last 10 MB and the certificates of the signatures
in force. A host prunes only when that frees a fifth of its store. Its `/v1/log` answers 410 for an older entry, unless it is in a block that was kept for such a certificate. A page that starts in a kept block ends where the next gap begins. `checkpoint_every` and `history_bytes` in the inventory change these figures.

Every eligible host keeps the whole log, so the committee needs no other host for it. It takes about 100 MB for a year of hourly rotations.
An eligible host that is new or wiped copies the old blocks in the background, and accepts no seat until it has them. `/v1/status` shows `whole_log` from then on.

3f+1 hosts, the *archivists*, also keep it all, whether or not they stay eligible. They seldom change, so a host that has long been away can find them.
`/v1/status` lists them. When an archivist leaves, a member takes its place. `cordon status` counts the archivists that have the whole log, and other hosts stop pruning while fewer than 2f+1 do.

A new or wiped host starts from a checkpoint. It trusts the committee named in `keys/anchors`, a file that it keeps up to date by itself, and it checks
each handover from that committee to the present one. If that file is missing or over a thousand rotations old, the host must be able to reach a host that has the whole log.

## Pauses, stalls and hosts that are not ready

  An import carries revocations over too. It fails, once it has done the rest, if it could not carry an entry over, and names that entry. Where the new fleet has its own decision about a bug, that holds.

If two services have a bug of that name, give `SERVICE/BUG`. `status` lists the first 20 such signatures, and `status --json` all of them.
If members have had entries waiting for 5 s and no block has been certified, `cordon status` says `STALLED`. The alert `CordonLogStalled` fires 30 s later.

It answers a detector only with 202 or 429, because its log may be too old to show that an input is of no use.

| Reason | Meaning | `check` answers other requests with |
|---|---|---|
| `catching_up` | It has started, and 2f+1 members have not yet attested that its log is complete | 503 |
| `isolated` | For 5 s, fewer than f+1 members have shown that it has every signature. If every host says so, start the members. Otherwise check that UDP passes between it and them | `unchecked`, even in observe-only mode |
| `no_module` | It lacks the module of an enrolled build. See whether its log says `cannot load a module` | 503, if that service has a signature and does not only observe. In an upgrade, it uses the old build until a new bug is confirmed on the new one |
| `no_quorum` | f+1 members have shown that, but not 2f+1. Start the members, or mend the network between them | `allow` if the request trips nothing, and otherwise as for `isolated` |
| `removed` | An operator ran `cordon host leave`. If the host was down at the time, it stays at `catching_up` | 503 |

## Joining and moving

- `cordon join` is safe to run from cloud-init and Ansible. Hundreds of hosts can run it at once, and running it again finishes a join that was interrupted. On a host that
  has already joined it changes nothing, even if the token has expired. With a different `--address` it moves the host, which takes one of the token's uses.
  A move that did not finish may still take effect. To cancel it, join with the old address, which then needs a live token and takes a use too.
  Either way it succeeds only once the host's own log is current and has that address, so run it as the agent's user. If the agent cannot be reached at the new address, stop it first.
  With a token of `cordon init` it fails while a move is unfinished. It exits with 3 if no running host answers, as before the fleet's first start, or while the committee is paused. Start the agent anyway.
- Make a machine's image before it joins. A copy of a host's folder has that host's keys, and `cordon join` refuses to move the host only while it answers at its old address. Behind NAT, stop the agent before a move.
- Names and addresses are unique. A reinstalled machine has new keys, so run `cordon host leave NAME` before it joins again.
- `cordon host join --card` enrols a host by an operator's command, without a token. You must then set `host` and `joined_at` in its `agent.toml` yourself.

**Finding the fleet after its founders are gone.** A token holds a dozen hosts' addresses. Each agent keeps 32 more in `keys/peers`, and an operator's commands keep
theirs in the file `peers`, beside the roster. An empty `data` or `cache` folder therefore needs nothing from you, and a host that was down while all its peers were replaced is found by its new neighbours.
If your tokens live long, or an operator seldom runs a command, set `seeds = ["cordon.example.net:7400"]` in `operator.toml`, and keep that name pointing
at a few hosts. New tokens include the seeds. An address is only a hint, and everything that comes from it is checked.

**Changing a host.** `cordon host update` changes a host's keys, address or eligibility, and keeps whatever you do not name.
A host that is no longer eligible keeps a seat that it holds, or is already nominated for, until the next rotation.
The agent moves to a new address by itself, unless `listen` ties it to an address that the log never gave it. If both its
IP address and its port changed while it was down, set `joined_at` to the new address. If you did set `listen`, correct it after a move.
If the machine lacks the new address, as it does behind NAT, the agent listens on the new port at all its addresses, and keeps the old one too.
It still sends from the old port, and may then be answered at both, which doubles its incoming traffic until `listen` has the new one. Set that before you close the old port on a host that was down during its move, or has lost its log.

| Network | What to do |
|---|---|
| Several addresses | Give the one that peers can reach. An agent that listens on all of them sends from that one |
| IPv6 | Write `[2001:db8::7]:7400`. A fleet's addresses are all of one family, so that every host can reach every other. `0.0.0.0` and `[::]` both mean all addresses of that family |
| An address that changes | The running agent notices within 5 s, and then finds the fleet again, unless the same happens to all its peers. `cordon status` calls it unreachable until you run `cordon host update NAME --address IP:PORT`, or `cordon join` on the host. A host that sends from another IP address than the log's is sent everything twice |

## Removing a host

**Removing a host.** `cordon host leave` shuts a host out permanently. **Do not switch the machine off until the command has succeeded.** It takes these steps, and fails if one of them takes over 90 s.

1. It waits until 2f+1 members say that they vote and hold the whole log and its evidence. Unless you add `--now`, it refuses a host that may have the last true evidence of 0.1.0 for a bug. It then waits until the detections that the host keeps are confirmed, or warns if the host does not answer.
   Take the host's servers out of service first, because a detection that comes after this step may be lost.
2. It gives the command. If the host is a member, it waits until another host has taken the seat. If no host can, the command fails, and the member keeps voting until one does.
   The committee keeps trying, and `cordon status` reports that member meanwhile.
3. It waits as in step 1 again. If it is interrupted here, wait until `cordon status` lists no member as `copying`.

A member that is leaving is sent a new exploit only if the others cannot promptly confirm it alone. **After a break-in add `--now`**, which shuts it out at once. Its seat then counts as a faulty member's until it is filled, so step 1 waits for 2f+1 *other* members.
`cordon host update` waits for those too before it changes a member's address or keys, and `cordon approve` waits as the original command would.
`--force` skips steps 1 and 3, which can lose data or stop the committee for good.

The command warns if it takes the fleet below 5f+2 hosts. `cordon status` says `NO ROOM` for such a fleet, which stops confirming, and answers detectors with 429, once fewer than f+1 hosts run outside the committee.
No seat is filled if that would leave fewer than f+1 running hosts outside the committee.

## Rotating, and renewing keys

**Rotating the committee.** `cordon rotate` draws a whole new committee, from a fresh seed that no single approver can choose.
If commands need several operators, this one and `cordon token create --eligible` name their approvers in advance, and no other operator can approve them.
The approvers are you, those that you name with `--with NAME`, and as many more as are needed from the top of `cordon operator list`, with `recovery` last.

**Renewing keys.** `cordon keygen host --renew` makes new keys, but it does not clean a host that was broken into. Whoever had the host's `keys` can forge records in its `data`. The agent refuses to
start on a forged log, but it cannot recognise forged votes. After a break-in, empty both folders and have the machine join as a new host.

The old identity stays in `keys` until the log names the new one, so a host may restart at any time. An agent that starts with both uses both, and erases the old one once it has been ready for 10 s with the new one in its log.
An agent that was running before `--renew` counts as down from the update until its restart. To avoid that, restart it before the update.

## Commands that need several operators

`cordon approve FILE`. `--show` gives every field and what it changes, and the file's name holds the command's hash.
A command is made for the fleet as it is. It is void after 24 hours, once any other command has taken effect, or if the signature, host or operator that it names has changed. So make and approve commands one at a time.
`cordon token create` prints its token at once, and the token works once the command is approved.

Once a command has its last approval, the committee has 30 s to save it, or 3 minutes for an enrolment. After that members no longer take it up, and it exits with 3.
If they were already voting on it, [it can still be in the next block](../bugs/late-command.md), and in no later one.
The error gives an id for `cordon outcome ID`, which waits for that block. It exits with 0 if the command took effect, with 1 if it never will, and with 3 if no block has come by its `--timeout`.
That time is counted on the members' clocks, and a command allows for those that are ahead or behind. The operator's own clock does not matter.
If the committee needs longer, set `command_lifetime = "5m"` in `operator.toml`. A value over 24 hours also extends the time for which a command can wait for its approvals.

If too many keys are lost, no command can ever be given again, so keep [the recovery key](../../docs/recovery.md) safe. If an inventory requires several operators, the others seal its roster with `cordon roster sign`.

## Real machines

systemd restarts an agent that ends, or whose main loop hangs for a minute.

No datagram has over 1,200 bytes, so any path with an MTU of 1,280 works. A send that fails is logged with its cause, at most every 10 s.

The agent asks for socket buffers of 4 MiB, so that a burst of reports is not lost. Linux grants no more than `net.core.rmem_max` and `net.core.wmem_max`, unless the agent has `CAP_NET_ADMIN`.
The package raises both from the next boot, in `/usr/lib/sysctl.d/30-cordon.conf`. An agent that gets less logs `the kernel granted socket buffers of …` when it starts. To mend that at once, or for a container, run this on the machine and restart the agent:

The Ansible role waits for each restarted agent, and refuses a play whose `serial` is above `cordon_restarts_at_once`.
Every host keeps blocking the signatures that it has. A host whose side has fewer than 2f+1 members is not ready until the rest have followed.
