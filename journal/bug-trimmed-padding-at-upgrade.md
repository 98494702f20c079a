# An upgrade dropped a signature if the new build needed the padding that was trimmed

Ids: outside-22. Fixed.

**How it showed.** An exploit of 300 KB was blocked. The next build had the same bug, but only for requests of over 100 KB. The upgrade called the bug fixed, and the exploit got a plain `allow` until a detector reported it again.

**Cause.** [Trimming](bug-padded-exploit-is-late.md) brought this in. The evidence was the trimmed input, and no host kept the whole one. No rule for cuts can mend that, since a later build may depend on any byte.

**Fix.**

- The host that trims an exploit keeps the whole one for good. It also replays that one if an upgrade overtakes the detection.
- No input is trimmed to under 48 KiB. So evidence is known to be whole if it is shorter, or if its service takes no request of over 64 KiB.
- If any other evidence shows no bug on the new build, `cordon upgrade` asks every host for the whole input, and replays what it gets.
- If it gets none that trips the bug on the old build, it says that it cannot tell, and the old build stays active.

Sending the whole input to the members as well would have taken 124 MB for each such bug, and a second protocol to retry, verify and copy it.

**Cost.** Four new messages and one new record. The detecting host writes the capture twice, keeps up to 4 MiB for each bug that it detected, and counts the whole input against its 16 MiB of open detections.
After a restart it submits the whole input. An upgrade surveys the fleet once for each such bug that looks fixed, and needs `--force` if the capture's only host is gone.
Lying hosts can also make it need `--force`, if [one names a capture and does not send it](bug-capture-that-never-came.md). A liar who has an exploit of the bug, as every witness does, can [pass that off as the capture of a host that is down](bug-stand-in-for-a-capture.md).
By the code, `--force` is also needed for evidence of 48 KiB or more for which no host saved a capture: if it was imported, or was captured while its service took no request of over 64 KiB, or was a host's second input for one bug.

**Test.** [`trimmed_padding_at_upgrade.py`](../testing/known-bugs/cases/trimmed_padding_at_upgrade.py) and [`trimmed_padding_is_kept.py`](../testing/known-bugs/cases/trimmed_padding_is_kept.py). Run `testing/known-bugs/run outside-22`.
Also `an_upgrade_replays_the_whole_input_of_a_detection_that_was_trimmed`, in `crates/protocol/host/tests/host/upgrades.rs`.
