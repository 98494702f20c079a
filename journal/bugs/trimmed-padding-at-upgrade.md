# An upgrade dropped a signature if the new build needed the padding that was trimmed

Ids: outside-22. Fixed.

**How it showed.** An exploit of 300 KB was blocked. The next build had the same bug, but only for requests of over 100 KB. The upgrade called the bug fixed, and the exploit got a plain `allow` until a detector reported it again.

**Cause.** [Trimming](padded-exploit-is-late.md) brought this in. The evidence was the trimmed input, and no host kept the whole one. No rule for cuts can mend that, since a later build may depend on any byte.

**Fix.**

- The host that trims an exploit keeps the whole one for good. It also replays that one if an upgrade overtakes the detection.
- Trimmed evidence [says that it is, and names its capture](stand-in-for-a-capture.md). At first an upgrade went by its size.
- If such evidence shows no bug on the new build, `cordon upgrade` asks every host for the whole input, and replays what it gets.
- If it gets none that trips the bug on the old build, it says that it cannot tell, and the old build stays active.

Sending the whole input to the members as well would have taken 124 MB for each such bug, and a second protocol to retry, verify and copy it.

**Cost.** Four new messages and one new record. The detecting host writes the capture twice, keeps up to 4 MiB for each bug that it detected, and counts the whole input against its 16 MiB of open detections.
After a restart it submits the whole input. An upgrade surveys the fleet once for each such bug that looks fixed, and needs `--force` if the capture's only host is gone.
Sixteen lying hosts can also make it need `--force`, if they [name the capture and do not send it](withheld-capture.md), and so can one lying member whose copy names a capture that nobody has.
By the code, `--force` is also needed for trimmed evidence for which no host saved a capture: if it was imported, or was a host's second input for one bug.

**Test.** [`trimmed_padding_at_upgrade.py`](../../testing/known-bugs/cases/upgrades/trimmed_padding_at_upgrade.py) and [`trimmed_padding_is_kept.py`](../../testing/known-bugs/cases/upgrades/trimmed_padding_is_kept.py). Run `testing/known-bugs/run outside-22`.
Also `an_upgrade_replays_the_whole_input_of_a_detection_that_was_trimmed`, in `crates/protocol/host/tests/host/upgrades.rs`.
