# The final check of the promises of 0.4.0

The tester, a model that wrote none of the product, checked the release program of b8dea819. It ran each part once, with seeds that nobody had used.
**Three changes to the product came later,** and had only [the attacks below](#changes-after-the-check).

**No run forked the log, lost an entry or an accepted detection, signed a false bug, brought back a revoked one, or blocked a legitimate request.**
The audit held 88 of [the 105 rows](../../docs/promises.md), breached 15 by lateness or a busy host's `unchecked`, and found one doubtful. The last is D83, which others' trials breached. With the open bugs, 46 rows hold, 9 are unknown and 50 are broken.

## The runs

    testing/audit/run promises --seed 7193 --first-release 0.1.0 --last-release 0.3.0 --only PARTS

Two such commands ran side by side, on five cores and on three, and took 24 and 18 minutes. **Other work, with the whole of CI, shared those cores,** and several parts ask for six idle ones.

| Part | Hosts, seats | Faults | What they were | Outbreaks timed | Late | `busy` |
|---|---|---|---|---|---|---|
| `faults` | 26, 7 | 15 | Kills, pauses, cuts, old and empty disks | 251 | 1 | 9 |
| `rapid` | 18, 4 | 27 | The same, with terms of 7 s | 109 | 0 | 0 |
| `31-seats` | 58, 31 | 9 | Kills, cuts, old and empty disks, with terms of 12 s | 79 | 30 | 1 |
| `liars` | 50, 10 | 12 | Bad leaders, straddlers, junk and bad relays | 138 | 5 | 5 |
| `padded` | 48, 31 | 1 | Inputs of up to 4 MiB, and a flood | 18 | 3 | 0 |
| `disks` | 16, 7 | 14 | Each member loses its disk in turn | 26 | 0 | 0 |
| `crossed` | 24, 7 | 22 | Traitors, failing disks and cuts during commands | 157 | 0 | 0 |
| `upkeep` | 24, 7 | 87 | Rolling restarts, and lost disks during upgrades | 214 | 0 | 0 |
| `servers` | 20, 7 | 24 | Reboots and liars, with a server on every host | 43 | 1 | 2 |
| `upgraded` | 20, 7 | 19 | The same, on a fleet that 0.1.0 founded | 36 | 0 | 0 |
| `rolled` | 20, 7 | 8 | From 0.3.0, a datacenter at a time, under attack | 10 | 0 | 0 |

Those records have 355,179 calls to the API, 131,476 legitimate requests and 25,484 attacks on servers, 3,635 entries and 1.4 million lies. The judges found all 114 breaches that were planted in copies. The 23 directed and aimed parts all held.

A second load, whose checker shares no code with the audit, ran for 120 s with seed 7194. Its faults included five power cuts of real ext4 file systems, and old and damaged disks. It recorded 31,227 checks, 1,215 detections, 18,082 attacks, 12,942 legitimate requests and 327 commands, through 34 faults and 17 terms.
**It exited with 1,** since a removed host allowed a check. That was the checker's mistake: the host had said `removed` and answered 503 until it was given `override --everything`, and the API promises `allow` then. Every other rule held. That load is not in this repository.

## Each promise

[The two](../../docs/promises.md) [lists](../../testing/audit/rows.md) have each row's result and open bugs.

| Promises | How they were checked | Result |
|---|---|---|
| Only true signatures, with 2f+1 seals and f+1 reports (B1 to B3, B11) | Every entry that any host showed, and the seals decoded from the wire and the disks, among liars | Held |
| One log, which loses nothing (B5, B6, D14, D16, D32, D33) | Every page of every host against the last log. Power cuts that drop what was not synced | Held |
| A host with an old or empty disk catches up before it answers or votes (D26 to D29) | Its statuses and verdicts from its start, and its votes against its disk | Held |
| No legitimate request is blocked (B4, S3) | Every legitimate check and request | None was. **B4 is breached** by two checks that got `unchecked` from a busy host, which a service with `block_unchecked` would block |
| Confirmed in 1 s, enforced and logged in 2 s (B7, B8, B12, B13, B15, S1, D1, D17, D34, D45) | Each outbreak, from its detection | **Breached,** but for D34, which is doubtful. At worst 2.4 s to confirm, 2.8 s to the last host and 3.2 s to the last log |
| The same under bad leaders, and catching up in 5 s (B9, B10, B14, D28) | Each return and each such outbreak | Held |
| A confirmed exploit stays blocked (D2, D3, D54, D56) | Each later check | None got a plain `allow`. **Breached** by checks that got `unchecked` with `busy` |
| A request is held for at most 1 s (D4) | Each hold | **Breached** once, at 2.1 s |
| Revocations last (S5, D19, D51, D52) | Checks and attacks after each, and after old disks | Held |
| Servers stay armed, and lose no work (S2, S4, S6 to S12) | Counters in a server that is attacked, while its agent and machine fail | Held |
| Commands, joins, the network and monitoring (the other D rows) | Directed steps, and commands under faults | Held |
| A production build cannot lie (D48) | Its list of crates | Held |
| The guides work (D82) | The quick start, and the guides to operating, servers and recovery, command by command | Held. The package's test was left to CI |
| The examples' trials (D83) | [Their author's run](example-trials.md) of seven servers, with 350 or more variants each. The tester did not repeat it | None got through, but 670 of 2,527 ran on. **Breached** by another trial of Redis, with `--seed 9139 --variants 7 --legitimate 5 --sites 10`, as it is in 0.3.0. One variant of `range-past-end` passed. It reads a byte or two past a short string, so it is probably [K21](../bugs/variants-that-a-signature-misses.md) |
| The rolling upgrade from 0.3.0 (D85) | `rolled`, and `rolling.py` with 120 hosts | Held. Every host had each bug within 1.5 s, and both versions' audits verified the log |

Every other breach is listed under [outside-27](../bugs/late-when-overloaded.md). That the load caused them is likely, and not proved.
To look into that, `31-seats` ran once more, alone on eight cores of a quieter machine. **It was still late,** in 9 of 102 outbreaks. The worst six met f silent members at a handover, with no stall to explain them: [core-404](../bugs/late-at-a-handover.md).

## The scripts of the last bug hunt

Of the 237 scripts, the 132 about the compiler, containment and verdicts last ran on 23e99f5e, shortly before the last changes to the product, and the rest on b8dea819. **No fixed bug has come back.**

| Result | Scripts |
|---|---|
| The bug is gone | 225 |
| It shows, and is listed, as it was in 0.3.0 | cc-25, cc-35, stress-9, tools-17, verdict-7, verdict-21, and undo-30 under contain-1 |
| The control is out of date | clients-23, verdict-18 and verdict-30, as in 0.3.0. Also verdict-32, since a short read is no longer signed. A copy with a longer read passes |
| It could not tell, since every host happened to be a detector | clients-19. It passed on a second run, whose detectors differed |

## What the attacks before it found

The whole check first ran on ecf1c936, with seed 6801 and on cores that were fuller still. It breached 22 rows: 20 by lateness, a time-out or `busy`, and S11 and D31 as below. One check took 15.6 s there, for an unknown reason.

| Find | What became of it |
|---|---|
| With its log file on a frozen disk, or the `servers` thread starved, a host stayed ready and its server missed new signatures. `cordon status` called it armed | [Fixed twice over](../bugs/armed-by-a-stale-table.md). Both reproductions now hold |
| A PIN with doubled digits stayed in evidence, as did a token that spared a second look at a missing file | Fixed. A token that spares a look at an account or a folder still stays: [verdict-540](../bugs/token-that-spares-a-dial.md) |
| A silent request with a checksum stayed in evidence, in 6 of 110 random framings | Fixed for long headers. Bodies of 6 and 8 bytes still stay, in 2 of 170: [verdict-530](../bugs/silent-request-with-a-checksum.md). **So a tester did get a secret through the search** |
| An undecided copy in two parts got zeros for a shrunk block's own bytes | Fixed. All 14 shapes now copy what they did |
| One attack stopped a server for good, through the program's own cache of blocks | Open, under [K11](../bugs/stored-attack-drops-its-reader.md) |
| Every host said `isolated` when a new committee lost its quorum (D31) | Open: [core-403](../bugs/isolated-after-a-handover.md) |
| The audit's step for S11 could no longer see its control, and `upgraded` had two faults of its own | [Mended, and read again](changed-tests.md#the-audit-before-the-final-check-of-040) |

These attacks found nothing. Their scripts are not kept.

| Subject | Attack |
|---|---|
| Liars against vouchers and hashed pulses | 15 of 40 hosts, f of them members, repeated and damaged all the gossip that they had heard, about 35,000 times a run, on ecf1c936 and again on b8dea819. Meanwhile bugs were revoked and allowed, and hosts with old and empty disks heard only the liars. None of those was ready, and no ready host blocked a revoked bug |
| `-fcordon-end-workers=now` | Pools that fork ahead, fork for each client, or pass descriptors. None of 366 attacks was saved, and all 4,655 legitimate requests were |
| Hosts that remember lateness | Up to 90% of 200 hosts were paused four times in a row, and up to half stayed down. The next outbreak reached all the rest in 0.41 s at worst |
| Starved threads | Each kind of an agent's threads was stopped in turn. With all stores stopped and every host then killed, nothing that had been accepted or enforced was lost |
| The search's probes | 26 random attacks of up to 1,500 fields kept no secret |
| Resume points, and cleared slots | Twelve random servers that were armed in the middle of a function answered as their plain builds did |

## Changes after the check

They are 76e71ce6, which writes a log line in place if the system refuses a thread, 45bdabd6, which tries the bytes inside a long probe, and the one that no longer takes the search's own stand-ins for a value in doubt.
The tester read all three, and ran four attacks on a release program that had them. The frozen log held, though no thread was refused. So did 20 random attacks with secrets, and 50 framings of a silent request.
Of 27 tokens that spare a question, only the two listed ones stayed. With or without the last change, a token also stays if the server checks it in pieces of four bytes that lie six apart, since each counts as a short one.

## Not checked

- Fleets of over 200 hosts, separate machines, IPv6, wrong clocks, and deadlines on idle cores.
- Whatever [the audit does not try](../../testing/audit/README.md#what-the-check-does-not-try), and 0.4.0's features that have no row: many builds under a budget, logins, workers and shared libraries.
- `cordon_may_stop`, releases under a lock, and false notices of a start. The tester read that code, and did not attack it. The fix for an overtaken join had only the audit's own step.
