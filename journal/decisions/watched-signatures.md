# An upgrade lifts no signature by itself

A signature whose exploits no longer work on a new build stays *watched*: guards go on replaying the service's requests, and vouch for none that trips a fault without a signature.
A signature that is in doubt stops the upgrade until an operator names it with `--lift`, and `--force` lifts nothing.
Only `cordon revoke` ends a watch.

## The problem

An upgrade called a bug fixed if its evidence no longer tripped it. [One input cannot show that](../bugs/stand-in-for-a-capture.md). If that was the service's last signature, guards stopped replaying, and the exploit got a plain `allow`.
With [its evidence lost](../bugs/lost-evidence.md), the error advised `--force`, which had the same effect on a bug that nobody had touched.

## The options

None of these was timed. The choice rests on what each does to a request.

| Option | A request that the new build handles | An exploit that still works | Cost |
|---|---|---|---|
| Refuse every upgrade that leaves a signature behind, until it is named | Allowed | Plain `allow`, once the operator has pasted the suggested command | Every upgrade that fixes a bug fails at first. The operator knows no more than the program, and learns to paste |
| Go on blocking by the retired module | **Blocked** | Blocked | Every request is replayed on each such module |
| Block if the new build faults and the retired module trips the signature | Allowed | Blocked | Every host keeps a module loaded for each upgrade that fixed a bug, and must fetch those that it has dropped |
| Match the bug's name on the new build | Allowed | Blocked only by chance | A name is a hash of site numbers, which change with any edit. It could block another, harmless fault |
| **Watch** | Allowed | Held, reported and blocked. Unchecked if it is a faulting read, or the caller reports nothing | The service is replayed for as long as before the upgrade |

The third option is the strongest. We left it because of the memory, and because it adds a second replay to a guard that will be replaced by checks inside the server, where a signature can simply hold on every build.
The watch needs no new state: the log already says which entries an activation carried over, so the watched ones are the rest. A fleet that was upgraded earlier therefore begins to watch what those upgrades dropped.

## What we guessed wrong

- **That replaying was enough.** With `?report=false`, a fault that has no signature is allowed, so the exploit still got a plain `allow`. While a signature is watched, that answer is `unchecked`.
- **That the search for detectors' captures could go.** A guard does not report a faulting read, so the watch only marks a surviving over-read, and `--fail open` passes it. The search still stops such an upgrade when the detector is up, so it stays. For the same reason a doubtful signature is not merely watched, but must be named.

## Entry numbers

`revoke` and `allow` refused the numbers that an upgrade had just printed (operator-57). They now follow an entry to its latest successor, for which an activation also records where each revocation came from. Revocations that an earlier version carried over have no such record.

## Tests

[`part_first_and_detector_down.py`](../../testing/known-bugs/cases/upgrades/part_first_and_detector_down.py), [`liar_submits_a_part_first.py`](../../testing/known-bugs/cases/upgrades/liar_submits_a_part_first.py),
[`evidence_is_restored.py`](../../testing/known-bugs/cases/disks/evidence_is_restored.py) and [`entries_outlive_upgrades.py`](../../testing/known-bugs/cases/upgrades/entries_outlive_upgrades.py).
