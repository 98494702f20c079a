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
| 2. Upgrading Cordon removes protection | Gone, in [the second part](#the-second-part) |
| 3. A rolling deploy is unsafe | Gone, in the second part |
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
- In Chromium at 1,300 pixels, the dashboard broke `memcached`, and line numbers, across two lines.
- The guide told a new operator to copy `peers`, which a young fleet lacks.

## Found, and fixed in the second part

| Finding | Now |
|---|---|
| A quarantined request counted at each fault: 140 attacks on nginx as 181, and 80 on gearmand as 140 | 70 inputs for nginx counted as 70: one tripped no check, and one counted twice. On gearmand's other thread each fault still counts, so 40 counted as 70 |
| 100 of 313 records had no client | 72 of 258 have none: 60 on gearmand's other thread, ten in a back end's reply to nginx, and two after its client's handler had returned. [Those are unknown on purpose](../decisions/servers-in-status.md#whose-attack-it-was) |
| Five bugs in Redis got nine signatures, from variants that AddressSanitizer had not judged | Not a fault. `examples/run trial redis` needed seven signatures, all from the first attacks, and none of 350 variants got through |
| `explain ID` failed after its host's agent had restarted | Records are saved in `data/stops` |
| Errors for a missing key and for `cordon observe 15 on` gave no way on. The gap for a misspelt service named neither it nor the host. `examples/run` warned of an empty `benign/` | Fixed |

## The second part

Another model, which had written none of Cordon either, tried the remaining steps from the documents. It began on f6e7cf17, and ended on 93eea21d with its own fixes.
The fleet had eight hosts in four datacenters, and a committee of four, on eight overloaded cores, so no time here means much. The *machine* below was a virtual one under software emulation, with Debian 12, Linux 6.1 and systemd.

| Step | Result |
|---|---|
| `cargo install --git file://… cordon`, and the quick start from the package as an unprivileged user | Both compiled, enrolled and protected a server outside the checkout. The package's documents have no dead link or anchor |
| The changelog's upgrade from 0.1.0, with a proxy, a harness, a drill, a revocation and an override | All seven signatures in force and the override carried over. The revoked entry's exploit tripped nothing in the real server, so it needed `--force`. One attack then ended a worker, which is [a known issue](../bugs/stopped-attack-ends-worker.md) |
| Upgrade Cordon a datacenter at a time, with four servers under attack. One agent was frozen for 12 s, and killed | All 2,152 other exchanges were right, and all 212 attacks were dropped. The records counted 211. The status showed both versions, and a drill was confirmed with a datacenter down |
| Roll out a build that fixes one bug, moves one and adds one. Roll back, roll forward and retire | Each build dropped every exploit that it was open to, and answered the rest. `retire` refused while the old build ran |
| The package on the machine: restart, reinstall, and freeze the agent until the watchdog kills it | All 1,226 other exchanges were right, and all 122 attacks were dropped. The sandbox ran under the hardened unit. After a reboot with no agent, the server was armed |
| The fail2ban jail, under systemd | It banned each of three clients after two attacks, and no other. The first ban after a reload came only when the journal next grew |
| Docker 20.10 on the machine, with its default seccomp and AppArmor profiles, a read-only image, no capability and a published port | The agent joined, and confirmed a bug from a server in another container. That server lost none of 293 exchanges while the agent was restarted and killed |
| Kubernetes 1.34 with containerd, and the machine as its one node | The DaemonSet and the pod ran as shipped, and detected a bug. A rolling restart lost none of 556 exchanges. Several nodes, Podman and SELinux were not tried |
| NAT with random source ports, a second address, and a new outer address | Hosts and an operator worked from behind each. With no forwarded port, `join` exits with 3 and names the address to open |
| Back up, restore, replace a lost key, and import into a new fleet | Each worked, once the import was fixed. It carried 27 bugs of six services, and named the one that had been patched |
| nginx with TLS, Redis, memcached, dnsmasq and gearmand: each bug once, and then ten variants on another host | 25 signatures for 23 bugs, and no worker ended. All 11,500 requests of other clients were answered rightly |
| 20 to 30 ways of saving each of `service.toml`, `agent.toml`, `operator.toml`, an inventory and a card, and ten for a key and a token | Two were misread, which are below. Each of the others worked, or was refused with its cause |

### Found and fixed

- **An innocent client could be named, and so banned.** A record gave the last client that its thread had read from, even after that handler had returned. This was found by reading.
- **Attacks went unrecorded while an agent hung.** The watchdog's run above recorded 49 of 122, because the counts died unread in the agent's socket.
- **`cordon import` failed on any fleet that had run a drill**, with `first enrol the service fresh`.
- **No alert fired when a real server blocked much, or lost a worker.** `CordonBlockingMuch` divides by the guard's checks, of which a server has none. Grafana's list of services had the same cause.
- **`East` or `east.` beside `east` made a second datacenter**, with a full share of the seats. A key with a byte order mark was refused.
- The dashboard called a signature that was observed by itself `in force`, counted a moved bug twice, and had no trend. The corrected columns fit at 1,300 pixels.
- Attacks within one second shared a record, with one client's address.
- The guides to operating and recovery copied files that the package lacked, and so did its Dockerfile. It lacked the notices of the crates that it links, and the API's answers lacked `Date`.
- The changelog's step for `service.toml` left keys that were then refused one at a time. The agent's log spelt `no_module` as `NoModule`.

### Left

- Attacks while an agent is down share a record for each fault, with the time at which it came back. One that is killed loses its last 2 s of records, and the first counts that it had not read.
- `Census` gained a field, so a command of f6e7cf17 and an agent of a later commit cannot count each other's servers, and the status says so.
- Long messages go a few frames at a time, with no congestion control.
