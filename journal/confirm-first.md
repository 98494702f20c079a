# Confirm first, and order afterwards

Hosts now enforce a signature as soon as 2f+1 members have replayed its input and signed a confirmation, and consensus
puts it in the log afterwards. Confirming needs no leader, no lock and no timeout, so traitors have nothing to stall.
Certificates are numbered and cumulative, so a host checks only the newest, and a few of them a second at most.

## The problem

Ten traitors with a stock of true bugs made one confirmation in eight late, some by seconds ([leaders](leaders.md#what-is-left)).
We had tuned agreement three times against them. No tuning can win: agreement can always be made to take f+1 rounds.

But the fact "this bug is real" needs no agreement, since two such facts never conflict. FastPay and Sui Lutris settle payments
in the same way. We had listed this option in [the entry on leaders](leaders.md#the-options) and dismissed it in one line, because
"hosts would block by entries that have no place in the log yet". That was our worst guess of the first version. It is a cost in
bookkeeping, and we paid for avoiding it with the main promise.

## What a certificate holds

These figures are **from a prototype**, in virtual time, with 31 seats: the median and the worst time to the first certificate, in ms.

| | Agreement | One certificate a bug | **Lists, one each 100 ms** | Lists, after a wait of 400 ms |
|---|---|---|---|---|
| A lone bug | 113, 149 | | 76, 108 | |
| `straddle` traitors | 514, 4,241 | 76, 108 | 138, 250 | 316, 524 |
| Certificates that every host checks each second | | 19 to 94 | 7 to 10 | 2 to 3 |

One certificate for each bug is the fastest, and lets traitors choose the load on 40,000 hosts. So a certificate holds a list.

**Lists must be cumulative, and the prototype's were only nearly so.** It numbered them by a timer, and allowed a list to omit what
was less than a tick old. A host that skips to the newest certificate could then lose a signature that an earlier one had. We
changed the mechanism:

- The number advances only when there is a certificate, and never by a timer.
- A member seals a list only if it has everything that the member held when it began on that number. Any two quorums share a
  correct member, so each certificate includes all the earlier ones, apart from what the log has ordered.
- That rule alone never ends, because traitors can hand each member a different new bug. So a member adds every other member's
  *first* list to its own. First lists do not grow, so its list soon satisfies every correct member.

The result has no timeout, and Spin can check it: 6,948,372 states with two numbers, and 51,774,322 with three.

**A host takes a certificate at any height of its epoch.** The prototype's design took it only at the host's own height, which
would have made a host that missed one block wait for it. The price is that a host must know whether its log has settled a signature since, and
the log already records that: enforced, revoked, or on a retired build.

## Pacing

Every certificate and every block costs every host 21 signature checks. The old `push_time_ms` let the lab choose spacing that
production never ran. It is gone, and there is one pacing for everyone.

We started with the prototype's 100 ms between certificates. On 4,000 processes and 48 cores, which is as crowded as the full rig,
`thirty-bugs` broke the promise. Each row is one run of 150 outbreaks (median and worst, in ms). The hypervisor took between 1% and 44% of
the worst machine's time, so only large differences mean anything.

| Gap in a stream: certificates, blocks | Confirmed | Last healthy host |
|---|---|---|
| 100, 200 | 309, **1,811** | 1,381, **3,331** |
| 100, 600, and a host skips to the newest in its socket | 328, **2,182** | 1,481, **2,832** |
| 250, 600 | 222, **1,548** | 524, **2,129** |
| ... blocks checked at the usual priority | 246, **1,133** | 590, **2,308** |
| ... nothing checked at a raised priority | 225, **2,264** | 627, **2,835** |
| 350, 900 | 232, **1,070** | 566, 1,693 |
| 300, 800, and waits that follow the host's replay (2% stolen) | 227, 682 | 490, 1,128 |
| ... the same again (30 to 44% stolen) | 258, **2,145** | 1,161, **2,707** |

We guessed that skipping to the newest certificate would be enough, and it was not: a host that is behind is waiting for a core, and
its neighbours are still checking every one. **Fewer certificates made confirmation faster**, because witnesses and members share
those cores.

So the first certificates are 100 ms apart, and those of a stream 300 ms. A gap of 800 ms between blocks broke the simulator's tests of
the time to the log, which the brief also binds. Blocks are 450 ms apart in a stream, and a signature waits 200 ms before it starts one.

The longer gap has a price in the simulator, where hosts have a core each. With 100 ms, the worst confirmation under any traitor was 427 ms
(4 seeds). With 300 ms it was 568 (8 seeds), which misses our aim of 400. We kept the setting that holds the promise on crowded machines.

**A detector's waits follow its own replay.** With `push_time_ms` gone, fixed waits took slow witnesses for dead ones and asked ever more of them.
On an overloaded machine `costly-storms` took 24 s. Each wait is now longer by three of the host's own replays, and at most 250 ms. In turn, twice, on
4,000 processes, the last host took 465, 674 and 505, 660 ms with that, and 515, 877 and 549, 963 without.

## At once, or only after a wait

Confirming at once sends every host two things to check for each outbreak. The alternative is to order at once, and confirm only if that has not ended within 400 ms.
*Try ordering at once, and confirming only after a wait of 400 ms* has it, and the next commit removes it. Confirming at once [was faster](confirm-first-measured.md)
by 28% with no faults, and by 23% in the worst outbreak under `straddle`.

## The last host still waits for a core

A host raises its priority by 15 while it checks something new. On 4,000 processes, single hosts sometimes waited 4 to 5 s for a core, and our theory was that they
starved behind the others after dropping back. So we tried raising it by 5 and holding that for 1.5 s, which was the best of four settings there (780 ms at worst, against 998 to 1,076).

| 40,000 processes: the worst time to immunity, ms | By 15, briefly | By 5, for 1.5 s |
|---|---|---|
| `thirty-bugs`, in turn, twice | 1,167 and 1,928 | 1,715 and **2,054** |
| `all-at-once-straddled`, once | 1,004 | 732 |

That is no clear result, and the variant broke a promise, so *Go back to a higher priority for a shorter time* removes it. In the worst outbreaks, the slowest host had still spent most of the time waiting for a core.

## The log slowed down after sixty outbreaks

In the first full run of `all-at-once`, protection was on time throughout. But from the 59th outbreak ordering took more and more rounds, and from the 81st it always waited until the traitors stopped.

Two sound rules had met. A member ignored a proven liar until it lost its seat, and a term now has [only so many substitutes](capture.md). The scenario corrupts a different ten in each outbreak and
then repairs them. Once the substitutes ran out, members were ignoring more and more correct seats, until no quorum was left without the traitors. The simulator's traitors never change, so it could not see this.

A liar is now ignored only at the height where it lied, and is still replaced when that is possible. Two shorter scenarios failed to show the bug, because it takes some seventy outbreaks
to catch enough liars. These did. The last two ran side by side on a busy machine.

| Outbreaks of 100 that took over 1 s to order, and the worst | Before | After |
|---|---|---|
| `all-at-once`, 40,000 hosts, on the rig at different times | 23; 3,545 ms | 0; 506 ms |
| `all-at-once`, 250 hosts | 25; 3,719 ms | 0; 871 ms |
| `traitors/in-turn`, 130 hosts | 4; 1,765 ms | 0; 885 ms |

## What went

The lottery for leaders is deleted, and with it the unaudited VRF library that held the voting key. Leaders follow a public shuffle for each height.
Traitors who sit first in it can hold ordering for seconds, and no host's protection waits for that.

## What the new checks found

The simulator's judge now checks that every confirmation was synced and replayed, and that all that was enforced reaches the log.

| Seed | The bug |
|---|---|
| 2,950 | A case was given up and admitted again while a sync was under way, and was confirmed on the strength of that sync |
| 1,000,000,049 | Operators' commands crowded accepted cases out of a full pool |
| 222 | A traitor vouched for a certificate that it then hid, and a restarted host waited for it for ever |
| 11,625 | All four members lost their disks in half a second, behind partitions, and a confirmed signature never reached the log. That is beyond f, since none had copied the case again. But the simulator took each to have recovered, and so would an operator: `cordon_cases_missing`, and the wait in `cordon host leave`, counted only ordered signatures. Both definitions were older than confirmation. The scripted test missed it because it looked at the disk, and not at what the member said |
| 1,000,105,821, and three more | A member that had been ordered to leave answered `reported`, on the strength of its own disk. The others were too busy to take the case before the handover shut it out. It now answers `busy`, and pursues the detection all the same |
| 2,000,023,856 | We first took it for a detector that retried for ever, but that host was a liar. The cause was that of 11,625: the three signers of a confirmed signature all lost their disks before any had copied the case again |
| 2,000,000,786 | The simulator saw that every ordinary host was idle, and then waited for a handover. A member lost its seat in it, resubmitted two cases, which was its limit, and rightly refused the next outbreak as busy. The [two waits are now one](changed-tests.md) |
