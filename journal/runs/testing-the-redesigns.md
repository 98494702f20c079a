# Testing the redesigns of 0.4.0

One tester, a model that wrote none of the code, read the changes from 694dc24a on, and tried small servers and fleets of its own against them. The controls were 0.3.0 and 694dc24a.
Most builds were debug builds, some of them from a branch before it landed. The machine's load was 100 to 900, so no time here is a benchmark.

## Found

| Find | Since | Outcome |
|---|---|---|
| A victim's token left the host if its stand-in only made the server slow | Before 694dc24a. 0.3.0 signed nothing | Fixed, and that attack now gets no signature. One that costs over 1 s is [verdict-532](../bugs/secret-that-counts-as-needed.md) |
| Rows of digits or of pairs, and values of only the bytes 0 and 1, left the host | 0.3.0 | Fixed |
| A secret left if it followed a needed letter, as in `P4111…` | 0.3.0. A draft of the scout added servers that read a byte at a time | Fixed for one letter and nine bytes. More letters are [verdict-531](../bugs/secret-that-counts-as-needed.md) |
| Silent lines with checksums left, if the server read a byte at a time | 959ede70 | Fixed |
| Silent binary requests with checksums leave | 0.3.0 | [verdict-530](../bugs/silent-request-with-a-checksum.md) |
| The SIGTERM for a forked worker came between two of a request's writes, and lost an acknowledged one | a2e8007c | It is now an option, which is off |
| An import revoked a signature that an operator had decided to enforce or to observe, and printed no conflict | The new import | Fixed, as tools-520 |
| An attack got no signature if a server with `cordon_opened` read from two clients before it decrypted | 024b0d29 | Fixed, as sandbox-523 |
| `cordon wrap make` failed after `cordon wrap cmake`, and a build that called `gcc-12` and `cc` succeeded with unchecked code | a32bc83c | Fixed |

The tester ran each fix against its find. The glued letter and the import were found by random cases, and the others were first suspected from reading.

## Held

| Part | What was tried |
|---|---|
| Hashed pulses | A liar was a host's only peer while the fleet signed a bug. It sent about 1,500 pulses in each of eight runs: old ones, with a later time, with less progress, with chains of its own, with an end as the preimage, with one seat twice, and with extreme numbers. The host stopped being ready within 4 s each time. As a control, true pulses from that liar kept it ready |
| `Standby` | A flood of false notices beside six outbreaks. Every sandbox was warm, so the limit on their cost was not reached |
| Retired builds | Two runs of 14 minutes. Builds with signatures stayed, and those with only bars were deleted. Then a kept detection, wiped members, a rotation, upgrades, rollbacks, a second enrolment, exports and imports kept every decision |
| Imports | Twelve pairs of fleets with random decisions, with the command and a host killed three times under traffic. Apart from the find above, no blocked request passed and no other was dropped. The script could not tell an imported bar from no decision, so five pairs prove less |
| A rewinder that a trial spoils | The search noticed, began again, and leaked nothing. No trial tried to escape |
| The minimiser | 21 shapes of victims' requests on their own and on shared connections, and 56 random servers that read in pieces of every size |
| The hook for a cipher | Threads, single bytes, clear headers and 30,000 earlier frames |
| Logins and customers' files | Eleven shapes, with passwords, salts, a PEM key and names in scripts, paths and sessions. None left |
| Several programs | Tolerated faults, an upgrade that renames a bug, a revocation, and a bug behind a revoked one, all in the second program |
| The quiet level | 51 variants, each on a server that was older than its signature and on a new one, after 300 idle requests. They reach the object by threads, signals, jumps, coroutines and callbacks. All ended as in a build that is always alert, but for one whose client is dropped only sometimes in both |
| Atomic operations | Beside four kinds of shared memory, a rewind kept another process's additions |
| Builds over QUIC | Deploys of 24 MB with hosts killed, paused, cut off or wiped in mid-stream, 5% loss, QUIC blocked before or during it, a damaged holder and junk. Four more in a mixed fleet. Every host got the file. An outbreak during each took under 0.6 s, but once 2.1 s |
| Tables | Forty random decisions, each followed by a killed, paused or wiped agent or a clock that was set back, and a new server |
| Vouchers | 52 outbreaks in 14 hosts, 24 of them with half on 0.3.0. At the first enforcement, members or all hosts were killed, paused, cut off or wiped. No server that had stopped an attack took it again, and every signature reached the log. Few of those faults fell between a voucher and its certificate. Old vouchers did nothing after a revocation, an `allow` or a rotation, nor did 456 altered ones |

## The old bugs

At 694dc24a, 211 of 224 scripts from the hunt after 0.2.0 said that their bug was gone. The thirteen on stress were not run.
Six showed what [they did before](testing-after-97854cde.md): cc-25, cc-35, tools-17, undo-30, verdict-7 and verdict-21. verdict-25 judges real time, and showed with 0.3.0 too.
The controls of clients-23, verdict-18 and verdict-30 failed with both programs. That of verdict-32 needs a signature for a short read, and two scripts lacked a package.

## The rolling upgrade and the audit

These used a release build of main with the voucher's branch, from before the last fixes. Each had two cores, which other work shared.

| Run | Result |
|---|---|
| `rolling.py` from 0.3.0, 96 hosts, at a load of 870 | **Failed** in its eighth step, when a detection got 429. Until then old hosts enforced in 0.9 to 1.5 s, and new ones in 0.4 to 0.6. The cause was not found, and there was no control |
| The same again, at a load of about 60 | It passed, with both programs' audits. Old hosts enforced in 1.2 s at worst. This does not explain the first run |
| The audit's `rolled`, from 0.3.0, seed 9201 | All held, with 13,229 legitimate requests and 1,955 attacks |
| `servers`, seed 9201 | S1 to S7 held, with 29,862 legitimate requests and 5,617 attacks, and the judge found all 17 plants. **B8, B12, D1, D2, D3, D17 and D45 broke** in a storm of junk, by late signatures, up to 7.5 s, and by `busy` checks. **D23 broke** once, for a host that had been starting for 2 s |
| `servers` with 694dc24a, as a control | Eleven rows broke, among them all of those but D23 |
| `liars`, seed 9201 | **Fourteen rows broke,** each by lateness or by a `busy` check. Eight attacks passed 2.0 to 2.9 s after their outbreak. No false signature or fork was seen. There was no control |

The recorder itself stalled for 3 to 7 s in the three runs that broke. So these say nothing sure about deadlines, which need idle cores.

`rolling.py` then ran with its 240 hosts on eight cores, once with 694dc24a and once with a release build of main that had the voucher. Both passed.
The slowest host of 0.3.0 enforced after 178 to 371 ms in the steps of the first, and after 185 to 503 ms in those of the second. The upgraded hosts took 176 to 339 ms, and 136 to 264.

## Not tried

- `cordon service watch --save`, made-up notes and files beyond the author's case, and a live worker's later answers.
- Pools that take blocks back. By reading, a listed function that compares its argument with a saved pointer sees two addresses once the server is armed.
- The three new kinds of fault, repeated failures of a back end's answers, and C++ or plug-ins at the quiet level.
- A full disk during a stream, 31 seats, and the hour after which a live build is given up.
- `check` gives the reason `over_budget` for any request to a service of several programs, which misleads. That was seen, and not changed.

## A paused worker that went on counting

`detector_with_useless_worker.py` failed once, while the Rust tests ran beside the cases: a server whose only worker was paused went on counting as a detector for two minutes. It passed the next 24 runs, 16 of them on four shared cores. An agent started its timer only at a sidecar's first sign of life, so a pause before that never counted.
The case now also restarts an agent while its server is paused, which failed in the same way. The timer now starts with the connection.
