# The pulse

Twice a second each member seals its progress, and any f+1 of those beats spread by gossip. A host is ready while it has everything that a recent pulse shows, and it polls only while a pulse is overdue.
This replaces the probes, the sweeps, the announcements and the idle polls.

## The problem

Each host probed f+1 members every 2.3 s, and probed more when they were slow. After each signature the members also told every host, f+1 times over.
A member's load thus grew with the fleet and with its own lateness. In one collapse of `thirty-bugs` among 450 hosts, probes rose from 2,100 to 20,000 a second.

## What it gained, and cost

These are counts and virtual times from `crates/protocol/host/tests/host/pulses.rs`, with real hosts, 31 seats and 80 ms between the farthest datacenters. [Times and CPU](../runs/load.md) were measured later.

| | Before | After |
|---|---|---|
| Messages a second to an idle member, among 500 hosts | 160 | 143 |
| The same among 4,000 | 688 | 139 |
| Messages a second to an idle host, among 500 and 4,000 | 6 and 6 | 16 and 11 |
| First host to last, with 99% of 40,000 and ten members silent | 915 ms | 690 ms |
| The same with 95% of 2,000 lying, who relay pulses until the outbreak | – | 495 to 855 ms, in four phases of the slot |

The pulse alone made the member's load flat. The repair alone gives the last two rows, since no flood crosses such a fleet.
**An idle host pays.** It gets about twice the messages, most of them about 800 bytes long, and checks 22 seals a second where it checked none.

With 150 real hosts on eight shared cores, the lab's `relays/mixed`, `partitions`, `fleet-restart` and `cut-off` kept every promise in one run each, and only hosts that were cut off answered `unchecked`.
`thirty-bugs` still collapsed there. Those cores were far too few, and intake's loops were still in place.

## Choices

**f+1 seals, not 2f+1.** The probes needed f+1 answers, so the promise is the same, and a committee without a quorum isolates no host. Readiness [now needs a quorum](../bugs/island.md) behind those seals. Eleven plain seals fit one datagram, so no aggregation is needed.
Each beat has its own height and clock, so members need not agree on anything.

**Only a pulse that the host has reached is checked or passed on.** A traitor can put a false height in a true pulse. If such a pulse took its slot, it would hide the correct ones.

**How to date a pulse** was the hard part, since it holds no nonce of the host's.

| Option | Why not |
|---|---|
| Each host's date | A wrong date on one host would isolate it, or let old pulses pass |
| A counter for each member, read by each host | Every restart and handover would send the whole fleet to read it again |
| A chain of pulses, each sealed some time after the last | The bound loses a network delay at each step |
| One clock for the fleet, read in the freshness certificate | It needs 2f+1 members, so a host could not read it again while the quorum is lost |
| One clock for the fleet, read by f+1 polls | Chosen. It outlasts handovers, and uses the repair's own message and budget |

A host keeps an upper bound on that clock for its lease, and a lower bound for knowing when a pulse is late. One number would not do: the upper bound includes the delay of a slow answer, and every pulse would look late by it.
The upper bound rises by 100 ppm, so no timer is needed to renew it.

**The lease now depends on the rates of clocks**, which probes did not. [The threat model](../../docs/threat-model.md#the-network) says how. No design with a constant load can avoid that, since without a nonce only a clock can date a message.

**A host first polls whoever last helped it.** With members and peers polled in turn, a host that no flood reaches would get about 1.3 useful answers a second from its budget, and needs two.

## What failed

The first version kept a pulse from the future until the host's clock had caught up with it, and dated it from then. The simulator's seed 9000000001 with 7 seats, in which several members' clocks ran fast, made a host current on a pulse that it had itself held for seconds.
Such a pulse is now dropped, and no pulse counts from later than its arrival. After that no lease was wrong in 5,050 seeds with hardships, whose clocks run at 30% to 300%.

## What is left

- **A lone signature still costs a host [more than 12 datagrams](../runs/load.md).** Its certificate is flooded. Pulses and most blocks have since moved to the tree, and an idle host now gets three messages a second at most.
- Above 40,000 hosts, polls of members should be thinned. A silent committee of 40,000 hosts gets 2,600 polls a second for each member, and that grows with the fleet.
- A host whose budget is empty, after a long silence, polls a member only twice a second. Liars can bring that about. They can also feed it true pulses from a member that is cut off.
  The sweep had neither case, and [both have since been fixed](../bugs/withheld-news.md). [A second reader's attacks](../runs/attacking-the-new-protocol.md) found four other faults, which are fixed.
- A start still costs the committee a freshness certificate and f+1 polls. `host/src/recovery` and the operator's catch-up still have their own ways to ask whether they are current.
- The agent's raised priorities are unchanged, because removing them needs timed runs. The overlay's tree is unchanged too, and its far neighbours now serve only state transfers.
- `gossip/examples/spread.rs` has no pulses.

## Changed tests

| Test | Change |
|---|---|
| `health.rs` in the host's tests | Peers answer polls with pulses, where they answered probes. The times and the expected states are the same, but for the next three rows |
| `a_traitors_false_height_leaves_a_host_ready_and_costs_the_others_little` | It bounds all polls at two a second, where it bounded each member's probes |
| `a_host_whose_freshness_certificate_was_slow_...` | The host has 1 s to poll, since it no longer asks f+1 members in one step |
| `a_host_answers_probes_once_its_log_is_current_...` | It now passes pulses on at that point |
| `quiet_liars.rs` | Liars answer polls with false heights and clocks. The test of slow answers delays all messages of real members by 1 to 2 s, where it played the members |
| `poll.rs` in gossip's tests | One poll a second holds for a starting host. The host that is cut off has caught up |
| `long_backlog.rs` in the simulator | This expected failure tries three moments of detection, the old one first. The old one alone went from 1.34 s to 0.95 s, though nothing about that bug changed |
| The lab's and the simulator's liars | They also drop, garble and falsify beats, pulses and answers |
| `Link.ask` in the audit | It still waits for 1 s of silence from the host that it asks. Pulses, polls for them and other hosts' datagrams no longer restart that wait, which would otherwise never end |
| `retired_committee_attests.py`, `stand_in_for_a_capture.py` | The numbers of their messages moved by two |
