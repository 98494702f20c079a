# Confirm first, and order afterwards

A host enforces a signature as soon as 2f+1 committee members have replayed the exploit and signed a confirmation, and consensus
puts the signature in the log afterwards. Confirming needs no leader, no lock and no timeout, so traitors on the committee have nothing to stall.
The certificates of confirmation are numbered and cumulative, so a host checks only the newest, and checks at most a few each second.

## The problem

In the first version a host enforced a signature only once it was in the log. Ten traitors with a supply of true bugs could then make one confirmation in eight miss its
deadline, some by seconds ([leaders](leaders.md#what-is-left)). We had tuned consensus three times against them. No tuning can win, because an adversary can always make consensus take f+1 rounds.

But the fact "this bug is real" needs no consensus, since two such facts never conflict. FastPay and Sui Lutris settle payments
in the same way. We had listed this option in [the entry on leaders](leaders.md#the-options) and dismissed it in one line, because
"hosts would block by entries that have no place in the log yet". That was our worst guess of the first version. The option costs only
bookkeeping, and by avoiding it we broke the main promise, which is the deadline.

## What a certificate holds

These figures are **from a prototype**, in virtual time, with 31 seats: the median and the worst time to the first certificate, in ms.
`straddle` traitors show their votes to only some members, so that members fall on both sides of every threshold ([leaders](leaders.md)).

| | Agreement | One certificate a bug | **Lists, one each 100 ms** | Lists, after a wait of 400 ms |
|---|---|---|---|---|
| A lone bug | 113, 149 | | 76, 108 | |
| `straddle` traitors | 514, 4,241 | 76, 108 | 138, 250 | 316, 524 |
| Certificates that every host checks each second | | 19 to 94 | 7 to 10 | 2 to 3 |

One certificate for each bug is the fastest, but it lets traitors choose how many certificates 40,000 hosts must check. So a certificate holds a list of signatures.

**Lists must be cumulative, and the prototype's were only nearly so.** The prototype numbered them by a timer, and allowed a list to omit signatures that
were less than one tick old. A host that skips to the newest certificate could then lose a signature that an earlier certificate had. We
changed the mechanism:

- The number advances only when there is a certificate, and never by a timer.
- A member seals a list only if the list contains every signature that the member held when it began work on that number. Any two quorums share a
  correct member, so each certificate includes all the earlier ones, apart from what the log has ordered.
- With that rule alone, members might never seal the same list, because traitors can hand each member a different new bug. So a member adds every other member's
  *first* list to its own. First lists do not grow, so the member's list soon satisfies every correct member.

The resulting protocol has no timeout, and the Spin model checker can check it: 6,948,372 states with two certificate numbers, and 51,774,322 with three.

**A host accepts a certificate of the current committee whatever the height of its own log.** The prototype's design accepted a certificate only at the host's own height, so
a host that had missed one block would have had to wait for that block. The price is that a host must know whether its log has settled a signature since the certificate was made.
The log already records that: the signature is enforced, revoked, or on a retired build.

## Pacing

Every certificate and every block costs every host 21 checks of a seal. The old setting `push_time_ms` let the lab choose gaps between blocks that
production never ran with. That setting is gone, and every fleet has the same pacing.

We started with the prototype's 100 ms between certificates. On 4,000 processes and 48 cores, which is as many hosts to a core as our runs of 40,000 have,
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

We guessed that it would be enough for a host to skip to the newest certificate, and it was not. A host that is behind is waiting for a core, and
its neighbours on the same cores are still checking every certificate. **Fewer certificates made confirmation faster**, because witnesses and members share
those cores.

So the first certificates are 100 ms apart, and those of a stream 300 ms. A gap of 800 ms between blocks broke the simulator's tests of
the time to the log, which has a promised deadline too. Blocks are 450 ms apart in a stream, and a signature waits 200 ms before members start a block for it.

The longer gap has a price in the simulator, where hosts have a core each. With 100 ms, the worst confirmation under any traitor was 427 ms
(4 seeds). With 300 ms it was 568 (8 seeds), which misses our aim of 400. We kept the setting that holds the promise on crowded machines.

**A detector's timeouts follow the time of its own replay.** With `push_time_ms` gone, fixed timeouts made a detector take slow witnesses for dead ones, and ask ever more of them.
On an overloaded machine `costly-storms` took 24 s. Each timeout is now extended by three times the detector's own replay, up to 250 ms. We ran both versions in turn, twice, on
4,000 processes. The last host took 465, 674 and 505, 660 ms (median, worst) with the extension, and 515, 877 and 549, 963 without.

## At once, or only after a wait

Confirming at once sends every host two things to check for each outbreak. The alternative is to order at once, and confirm only if that has not ended within 400 ms.
The commit *Try ordering at once, and confirming only after a wait of 400 ms* builds that alternative, and the next commit removes it. Confirming at once [was faster](../runs/confirm-first-measured.md)
by 28% with no faults, and by 23% in the worst outbreak under `straddle`.

## The last host still waits for a core

A host raises its scheduling priority by 15 while it checks something new. On 4,000 processes, single hosts sometimes waited 4 to 5 s for a core, and our theory was that they
starved behind the others after dropping back. So we tried raising it by 5 and holding that for 1.5 s, which was the best of four settings there (780 ms at worst, against 998 to 1,076).

| 40,000 processes: the worst time to immunity, ms | By 15, briefly | By 5, for 1.5 s |
|---|---|---|
| `thirty-bugs`, in turn, twice | 1,167 and 1,928 | 1,715 and **2,054** |
| `all-at-once-straddled`, once | 1,004 | 732 |

That is no clear result, and the variant broke a promise, so *Go back to a higher priority for a shorter time* removes it. In the worst outbreaks, the slowest host had still spent most of the time waiting for a core.

## The log slowed down after sixty outbreaks

In the first full run of `all-at-once`, protection was on time throughout. But from the 59th outbreak ordering took more and more rounds, and from the 81st it always waited until the traitors stopped.

Two rules that were each sound had combined badly. A member ignored a proven liar until the liar lost its seat, and a term now has [only a fixed number of substitutes](capture.md). The scenario corrupts a different ten members in each outbreak and
then repairs them. Once the substitutes ran out, members were ignoring more and more seats that were correct again, until no quorum was left without the traitors. The simulator's traitors never change, so the simulator could not show this.

A liar is now ignored only at the height where it lied, and is still replaced when that is possible. Two shorter scenarios failed to show the bug, because it takes some seventy outbreaks
to convict enough liars. The three runs below did show it. The last two ran side by side on a busy machine.

| Outbreaks of 100 that took over 1 s to order, and the worst | Before | After |
|---|---|---|
| `all-at-once`, 40,000 hosts, on the rig at different times | 23; 3,545 ms | 0; 506 ms |
| `all-at-once`, 250 hosts | 25; 3,719 ms | 0; 871 ms |
| `traitors/in-turn`, 130 hosts | 4; 1,765 ms | 0; 885 ms |

## What was removed

The random leader election is deleted, and with it the unaudited library for verifiable random functions (VRFs) that held the voting key. Leaders follow a public shuffle for each height.
Traitors who come first in that shuffle can hold up ordering for seconds, but no host's protection waits for ordering.

## What the new checks found

The simulator's checker now checks that every confirmation was synced and replayed, and that all that was enforced reaches the log.

| Seed | The bug |
|---|---|
| 2,950 | A member dropped a candidate and admitted it again while a disk sync was under way. It then confirmed the candidate on the strength of that sync, which had not covered it |
| 1,000,000,049 | Operators' commands crowded accepted candidates out of a full pool |
| 222 | A traitor attested to a certificate that it then hid, and a restarted host waited for that certificate for ever |
| 11,625 | All four members lost their disks in half a second, behind partitions, and a confirmed signature never reached the log. That is more than f faults, since no member had copied the candidate again. But the simulator took each member to have recovered, and so would an operator: `cordon_candidates_missing`, and the wait in `cordon host leave`, counted only ordered signatures. Both definitions dated from before confirmation existed. The scripted test missed the bug because it looked at the member's disk, and not at what the member reported |
| 1,000,105,821, and three more | A member that an operator had told to leave answered `reported` to a detection, because the detection was on its own disk. The other members were too busy to take the candidate before the handover shut that member out. Such a member now answers `busy`, and still submits the detection |
| 2,000,023,856 | We first took this for a detector that retried for ever, but that host was a liar. The cause was the same as in 11,625: the three signers of a confirmed signature all lost their disks before any had copied the candidate again |
| 2,000,000,786 | The simulator saw that every ordinary host was idle, and then waited for a handover. A member lost its seat in that handover and resubmitted two candidates, which was its limit, so it rightly refused the next outbreak as busy. The simulator's [two waits are now one](../runs/changed-tests.md) |
