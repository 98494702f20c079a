# Lesser attacks, and the exact limits of the defences

[The threat model](../../docs/threat-model.md) gives the attacks and limits that decide how an operator should run a fleet.
It leaves out narrower attacks that have a defence, and gives some limits in a sentence. This entry keeps the rest, as it stood at commit f6e7cf17.

## Strangers, and forged names

- A host accepts each datagram only once, however many peers it has and however often either side restarts, [unless both its clock and its key folder fail](../../docs/threat-model.md#the-network). (A peer that a search has found, and that the log does not name, is a stranger, and may repeat itself.)
  This matters because not every message is idempotent. An old datagram gets at most a notice of 42 bytes in reply, which changes nothing.

A forged name costs a log entry and the time of its checks. It does block a harmless fault that `benign/` lacks, if it names that very fault, but so would a true report of it.
`crates/sandbox/replay/tests/replay/confinement.rs` probes the sandbox, and `crates/tools/cordon/tests/servers/main.rs` forges a name against a server with a harmless over-read.

## Ordinary hosts

| Attack | Defence |
|---|---|
| Flood members with candidates, or send inputs that use their whole budget | Queues are bounded. Candidates are ranked by the reports of assigned witnesses, whom the sender cannot choose. Members' votes have their own sockets. Senders take turns, large inputs have a queue of their own, and so has a signature that f+1 hosts vouch for. Thousands of liars [can still make an outbreak late](../bugs/liars-candidates-go-first.md) |
| Withhold a real bug, and keep asking witnesses to replay a costly input for it | From a host's fourth request for one bug, its requests wait behind all trusted work |
| Get correct hosts penalised, so that their later detections are ignored | A host loses priority only for its own lies. A candidate that its assigned witnesses back loses priority only for seconds |
| Stay silent as a witness, or falsely say as an aggregator that a bug is already being submitted | The detecting host stops waiting in time to meet the deadline, and [searches the whole fleet](../bugs/silent-witnesses.md). Members introduce the detectors of one bug to each other, so f+1 of them need no other witness |
| Offer a new or wiped host a false checkpoint, state or certificate | The host checks each against a committee that follows from its anchor, and does not ask that sender again |
| Drop or garble gossip, or lie about the log's height | Each host has sixteen neighbours that the roster assigns. A claimed height never makes it wait. Liars can hide a signature only by holding back [the pulse](pulse.md) too, and the host then polls the members |

## Members

| Attack | Defence |
|---|---|
| Complete a polka at only one member | Members pass polkas on. The attack still [costs rounds](../../docs/threat-model.md#deadlines) |
| Propose a false checkpoint, or seal one after retiring | Each member hashes its own state. A host believes no committee from before its anchor |
| Ask a detecting host for its input again and again | That host's retries share one budget of at most 24 MB/s |
| Craft a valid seal that the fast verifier refuses | The ordinary verifier then accepts it. Every host pays for both checks, which is about 0.5 ms a block in all |
| Give each member a different bug, and reach the hosts first with a certificate that omits the worm's bug | The next certificate must include that bug, and a correct member asks for that certificate |
| Send an old certificate again after its signature was revoked | A certificate has no effect once a later block holds its signature |
| Force a new draw, or unseat a correct member | Either needs reconfiguration votes from 2f+1 members. A lying nominee [cannot crowd out](../bugs/many-acceptances.md) the other nominees' acceptances |

## Evidence, when more than f members lose their disks

If every member loses its disk at once, the log comes back from ordinary hosts, and each entry's evidence comes back
from its six evidence replicas (`disks/committee-wiped`). Evidence that the replicas had not yet copied is lost. That is normally the
last half second's, but it can be five seconds' or more after a flood of bugs. The entry stays in the log, and `cordon audit` and `cordon status` report that it has no evidence, until its bug is detected again. The same happens if an entry's signers lose their disks
one after another, without waiting for `cordon status --wait`, before anyone has copied its evidence ([how often](evidence.md#what-can-still-lose-the-last-copy)).

## Draws and tokens

Each `cordon rotate` begins another term, and so does removing a member when no substitute is left. A draw takes the same number
of hosts from every datacenter, so a small datacenter matters as much as a large one.

The odds assume that the attacker chose its hosts without regard to the draws. But draws can be predicted from the roster, so an
attacker knows which hosts to break into next, until `cordon rotate` adds fresh randomness. Every operator who approves that command [adds a part](../bugs/rotate-entropy.md) that it cannot choose and that the others cannot predict.
The draft names its approvers, so it has one outcome. The last of them can see that outcome, and withhold its approval. So be wary of repeating a rotation that was never approved.

Until a token expires or is withdrawn, a thief can enrol as many hosts as the token has uses left. Those hosts are ordinary liars: they can read the log, and they see
some exploits when they are asked to be witnesses. Each join is an entry in the log that names its token. The thief can also take unused names and addresses, and the fleet sends gossip to any address that it
names. It cannot move, rename or displace a host whose keys it lacks. A request that was overheard is [void once that host has changed or left](../bugs/join-replayed.md). It is also void once a later `cordon join` on that host has succeeded, or its token has ended. Until then anyone can send it again.

Hosts that join with an `--eligible` token can be drawn for the committee, so count each remaining use as a bad host in that datacenter. The thief gains
nothing by timing its joins, because a new host's rank in a draw comes from the token and not from its id.

## Limits

- **A bug of 0.1.0 whose evidence traitors replace before its upgrade.** A host that copies such evidence cannot replay it. If no f+1 correct members answer with one input, it takes the best supported, which may be a liar's. The hosts that ordered the signature keep theirs, and `cordon upgrade` asks them too if the members' copies do not show the bug.
- **Hundreds of real bugs at once.** Senders take turns, so it takes 256 lying hosts to put a block ahead of another host's bug. [No design can prevent that](../bugs/starved-commands.md#long-backlogs-and-full-pools). Members answer busy once about 4,096 signatures or 48 MiB of inputs are waiting for the log. They keep half as much again for hosts that have none waiting, and confirmation pauses if liars fill that too.
- **An exploit of megabytes that cannot be trimmed** is sent whole to about fifty hosts. A detection over 4 MiB is refused with 413.
- **Silencing one host's witnesses.** A host's first 64 witnesses follow from the roster, so an attacker can know which hosts to silence. The order of the rest is secret until someone watches a search, and changes when the host restarts.
- **Saturating a link or a core.** A forged packet costs a host a key derivation if it names a peer whose key is not cached.
  A forged candidate costs a check of its seals until its sender has been penalised, and every liar is another sender. Filter the UDP port so that only the fleet's addresses can reach it.
- **Old pulses, together with bad clocks.** A host dates a pulse by the members' clocks, which it reads only now and then. Liars or lagging peers who are a host's only contact can keep it ready on recorded pulses, for as long as the fleet's clock has gained on the host's beyond 100 ppm since that reading.
  The same holds if f+1 members, traitors included, have sealed beats with clocks that were ahead, or have started with dates that were behind. A wrong date on an ordinary host does no harm.
- **A partition that looks like a committee with no quorum.** Traitors who answer on both sides can make the two [look the same](../bugs/island.md). So with more than f members silent, no host says that it is ready.
  `check` then allows only a request that trips nothing. That includes a real server's far variant, which is noticed only with its signature.
  A host that reaches no f+1 members answers `unchecked`, since it cannot tell a committee that is down from one behind a cut.
  Whoever silences 2f+1 members can therefore make every `check` unchecked, though servers stay armed.
  A member seals no beat while it is in the middle of a handover, so a committee that is stuck there counts as down.
  A host takes up to 5 s to notice a cut. It can never be given a false log, and `cordon status` lists it.
- **Delaying joins.** A member spends at most a fifth of a core on requests to join. Lying hosts that flood it with false requests can delay real joins, but not confirmation.
  A stranger who knows the fleet's hash, or has recorded a discovery query, can delay one host's answers in the same way.
- **Accepting a datagram twice after a restart, if the host's clock is set back and its key folder is out of date too.** A host saves a bound on its clock in `keys`, and goes on guarding if it cannot.
  The datagrams since its last write can then [each be accepted once more](../bugs/datagram-from-a-fast-clock.md).
- **Exploits are not secret from insiders.** A detecting host shows its input to about twenty ordinary hosts
  and to every member, and six evidence replicas keep it afterwards. A host that trims an exploit keeps it whole for good, and gives that only to operators and viewers. If a host's witnesses are slow or silent, it also shows its input to any host that answers its search, or that claims to have detected the same bug.
  Any of them may be a liar, and the input may hold a customer's data. Link keys are
  static, so whoever steals a host's key can decrypt its recorded traffic.
- **Hosts' addresses are not secret.** A stranger who knows the fleet's hash, or has recorded a discovery query, can collect addresses from the answers, although no answer is larger than its query. A request to join is not encrypted.
  While a host is catching up or cut off, it sends up to four queries a second to the source addresses of datagrams that it cannot decrypt, and those addresses can be forged.
- **Holding up rotation.** Whoever can cut off f+2 of the drawn hosts, in both of a term's draws, keeps the committee in its seats,
  and gains time to break into its members. `cordon status` and the alert `CordonRotationStalled` report this. Whoever uses up the substitutes
  of both draws also leaves dead members in their seats until the next term.
- **A member that has been told to leave** keeps its vote until its seat is filled or the operator adds `--now`. It is given no stored evidence. It gets a new exploit only if 2f+1 others have not vouched for that within 200 ms and a round trip, as when f of them are down or overloaded. [Confirming in time then needs it](../bugs/leaving-member-reads-exploits.md).
- **A command that expires while the committee is voting on it.** If f+1 correct members have prevoted for it, it may be in the next block. That comes within seconds, unless the committee is paused. It can be in no later block.
- **Members' clocks that jump.** An approval allows for the members' clocks as the operator read them. A member whose clock is set forward afterwards may find it expired, and one whose clock is set back may vote for it late.
- **A file system that keeps what it failed to write.** After a failed sync a host writes again all that was unsynced, and a start syncs the store and drops its cached pages
  before it reads it. That relies on the kernel dropping pages whose write has failed, as Linux does for pages that no process has mapped.
- **Slowing the copying of evidence.** A host takes evidence only from those that it asked. Each liar among them can waste one replay in a term, or one request each time by staying silent.
- **Growth from real bugs.** Each distinct real bug is a permanent entry, and each host keeps the certificate of every signature in force.
  A host that has been on a committee also keeps the evidence that it copied then.
- **Growth from hosts that leave.** Every host keeps 48 bytes for each identity that has been given up, in order to check old evidence.
