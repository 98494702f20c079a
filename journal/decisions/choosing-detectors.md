# Choosing the detectors

Each host draws a secret ticket for each service every hour, and runs a detector if the ticket is in the lowest 32nd. A host that knows of no detector
volunteers. The detector with the lowest ticket spreads a beacon every 10 s, which costs each host 0.4 datagrams a second in a fleet of any size.

## The problem

A detector runs fully armed, at about half the speed. So only a small share of a service's servers should be detectors, and an attacker must not know which.
There must be at least one, even if one host in 2,000 runs the service. But no host knows which others run it, and no host's load may grow with the fleet.

## The options

We built only the last. The figures for the others are arithmetic.

| Option | At least one | Against |
|---|---|---|
| Each server detects with a chance of 1 in 32 | No | Eight servers have no detector 78% of the time |
| One server on each host | Yes | Most hosts have one server, so nearly all would be detectors |
| A hash of the host's id and the epoch | No | The chosen host may not run the service, and anyone with the roster can work out who it is |
| The log records who runs what | Yes | Every start of a server becomes an entry, which every host must store |
| The committee, or a few hosts for each service, hand out leases | Yes | Their load grows with the number of servers, and they know every detector |
| **The chance of 1 in 32, and a beacon that stops further volunteers** | Yes | A liar can forge the beacon |

## How it works

A beacon holds a service, a ticket, a stamp and how long it counts. It names no host. A host passes on a beacon that is new to it, to four random hosts,
and answers a worse beacon with the better one. Hosts that do not run the service do this too, so a server that starts later finds a detector in place, and leaves it there.

- The first server of a service detects from its first request, since its host has heard no beacon.
- When a detector's server ends, its host withdraws the beacon. Each other host waits for its ticket's share of 3 s, so the lowest volunteers first.
- When a detector's host dies, the beacon lapses within 35 s. Until then a small fleet may have no detector.
- A ticket comes from the host's secret key, so a restarted agent recognises its own beacon. With random tickets it would give way to its own ghost for 35 s.
- A chosen host arms one of the service's servers for each user, by lot. A program that poses as many servers therefore cannot take the role from another user's.
- Hosts remember the last 64 withdrawals. Our first version did not, and a host that had missed one "corrected" its neighbours with the withdrawn beacon.
  The seeded tests then found fleets with no detector.

In virtual time, with every host running the service:

| Hosts | Detectors | Datagrams that each host receives in a second |
|---|---|---|
| 20 | 1 | 0.40 |
| 1,000 | 37 | 0.46 |

A fleet that runs no native server sends none.

## Unfit hosts

A host is *unfit* if it cannot replay, is catching up, or is isolated. Its detector would get no signature, so it must not hold others back.

Our first idea was that an unfit host sends no beacon. But every host is isolated while the committee is down, so every server would then become a detector.
Giving unfit hosts an election under another name has the same effect for a moment, at each change, since nobody has yet heard a beacon under the new name.
So an unfit host keeps its place in the same election, with a ticket in a range above all others. A fit host treats such a beacon as one that has just ended, and volunteers in its turn.
In virtual time, 40 hosts that all became unfit and then fit again had between 1 and 10 detectors at every step, on 30 seeds.

## What a liar can do

Hosts with even numbers and hosts with odd numbers hold separate elections. A host sends beacons only to its own half, and ignores the other's, which it can do because links prove the sender.
One liar therefore cannot silence a service that runs in both halves. That needs no new message, costs no more datagrams, and still names no detector. It costs a second detector,
and any design must, because a liar cannot be told from the one true detector.

| Option, reasoned and not built | Against |
|---|---|
| Sealed beacons, and a host detects until two others claim the post | It also covers a service in one half. But it names two detectors, and older hosts do not relay a new message, so every host of the first upgraded datacenter would detect |
| A silenced host asks the detector directly | The detector's load grows with the fleet |
| An election for each bit of a host's number | It covers every pair of a liar and a host, at 16 times the datagrams |

Within its own half:

A forged beacon with a low ticket stops the volunteers, but not the one host in 32. A service with few hosts may then have no detector. No design without a trusted
list of servers can prevent that, because a liar can always claim to run the service and to detect. `cordon run --detect always` does not depend on any other host.

A liar can also withdraw a beacon, which makes more hosts detect for a while. It cannot make a host send more than two rounds of beacons a second.
A host that is sent a beacon straight from its source cannot tell that from one that was passed on, but an observer of the whole network could.

## Hundreds of builds

A host passes on at most 20 beacons a second, and each build needed one every 10 s. They went in order of name, so beyond 200 builds the last names never had a turn, and all their servers volunteered.
The oldest news now goes first, and the period is 70 ms for each build that the host has heard of, if that is over 10 s. A beacon lasts 3.5 periods, as before.

| Servers that detect, among 200 simulated hosts | 10 builds | 200 | 240 | 300 | 600 |
|---|---|---|---|---|---|
| Before | 6% | 6% | 19% | 35% | 67% |
| After | 6% | 6% | 6% | 6% | 6% |

The price is that with 600 builds a detector that dies is replaced after 147 s, and not 35. The other half of the fleet and the one host in 32 still detect meanwhile, and a server that stops withdraws its beacon at once. Sending more instead would have cost each idle host 24 datagrams a second.
