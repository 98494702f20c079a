# A guard that cannot learn new signatures must say so

A host now reports `ready` only while it can be relied on to block what the fleet blocks, and not merely because it
caught up once. A host that is cut off from its peers stops reporting `ready`, but goes on giving verdicts.
A full, damaged or read-only disk never stops the guard.

An outside audit found each of the faults below with a short script. The simulator has no sockets, folders or
configuration files, and our own audit only killed hosts, cut them off and swapped their stores. Neither
asked what a host says of itself while it is harmed.

**The port.** Members open a connected socket for each fellow member, and we allowed that with `SO_REUSEADDR`.
For UDP that option lets any user bind the port too, and the newest socket gets the packets. `SO_REUSEPORT` is
limited to one user, and we now set it only while such a socket is being opened, so votes keep
their own queues. A second port for votes was rejected [before](link.md). While an agent is down its port is free for anyone to take,
so the systemd unit is allowed to bind a privileged port.

**What a cut-off host answers.**

| Option | Result |
|---|---|
| 503 for whatever it would allow, as at a start | With `--fail closed`, a firewall mistake takes every server down. So could overload |
| Ask the committee for a fresh certificate of height now and then | It would detect a cut-off group too. But a paused committee would make all hosts unready, and 40,000 would ask without end |
| **`ready: false` after 5 s without any peer, and verdicts as before** | Chosen. It costs no packet, since hosts poll each second anyway |

A removed host does answer 503, because it will never learn another signature. At first it could not even
learn of its removal, since its peers stop talking to it when they install that block. So members now send
that one block to the host's old address. The same gap kept a host on its old address after `host update`. Peers
now also answer a host at an address that it used to have, so a host that was down can catch up and move.

Only an active build's module counts towards `ready`. Counting a staged one would have made every host
unready at the same moment in each upgrade, in front of any load balancer that watches it.

**The disk.** A fetched module had to be saved before it could be run, the store had to open for writing,
and the agent stopped once 128 MB were unwritten. Now the module runs from memory and is saved later, and the store can open
read-only. Past 128 MB the agent keeps only blocks, and reports no write as synced until it restarts, so it can
never vote on the strength of a record that it dropped.

**The store** had its own rule for which blocks count, and an old block after newer ones cut its index
short while recovery ignored it. Recovery now tells the store which blocks it took. Binding each record to
its offset would also have worked, but would throw away sound records that had merely been shifted.

**The demo** printed "every promise held" while the worm took 58 of 100 hosts: more than f members were
infected before a detector was hit, which excused the only outbreak. The checker now lists the promises that
a run could not have broken. A small fleet gets 25 detectors, since the number infected before the
first detection depends on the detectors' share and not on the fleet's size.

**Secrets.** The TOML library quotes the offending line, and a key file is one line. Errors now give a
line number, and hide any word of 32 characters or more. An argument that looks like a key, a token or a URL is hidden in any error too.
