# A liar could pass a trimmed exploit off as the whole one while its host was down

Ids: outside-26. Fixed.

**How it showed.** The host that [kept the whole exploit](trimmed-padding-at-upgrade.md) was down, and a liar offered the trimmed input in its place. Every witness has that input, and it trips the old build.
The new build had the bug only for the whole exploit, so `cordon upgrade` called it fixed, and the exploit got a plain `allow`. Without the liar the upgrade said that it could not tell.

**Cause.** Nothing that the members kept said from what the input was trimmed. So any input that tripped the old build was taken for the capture.

**Fix.** Trimmed evidence begins with a header that gives its capture's digest, and that a replay skips. Reports already seal the whole input, so no message or record changes.
An upgrade accepts only the capture with that digest. A client's request that begins like such a header is given a date before it, so that it stays whole.

Evidence with no header is now known to be whole. So the rule that nothing is trimmed to under 48 KiB is gone, and a host no longer keeps a second copy of an input that only looked trimmed.
A liar that offers another capture is ignored, where it could make the upgrade need `--force`.

**Cost.** The header takes 48 of the 65,536 bytes that are kept, and trimming hashes the capture once more. Another tool that replays evidence must skip the header.
If two captures trim to the same bytes, an upgrade tries only those that the members' copies name.

**Bugs that the fix added.** Headers counted towards `max_request_bytes`. So a request that came within 24 bytes of that limit had no room for a date, and its start passed for a header.
The upgrade had to guess which headers were real, from the limit. One wrong guess called a bug fixed: that for trimmed evidence which an earlier upgrade had carried to a build with a small limit. The other made an upgrade need `--force`.

The limit now counts only the request, a request that begins like a header is always dated, and all of a detector's input is taken for a request. So every header from a correct host is real, and the guesses are gone.
An upgrade also replays a capture that is over the old build's limit, for which it used to need `--force`.

That has two costs. An exploit that begins like a header, and comes within 24 bytes of 4 MiB, is refused as too large, as any longer one is. One that needs a date and comes that close to 64 KiB is trimmed.

**A liar that goes first.** A liar whose candidate reaches the members first chooses the evidence, and a witness may race with an input that it has just been shown. If it left the header out, the upgrade took the part for the whole,
and called the bug fixed even while the detector was up. The part is a true exploit, so members cannot refuse it.

Now each host keeps the first exploit that it detects for each bug, even one that is confirmed already. Before an upgrade drops a signature, it asks every host for those, and replays up to sixteen.
If one trips the same fault on both builds, the upgrade stops, unless it is forced. Any other is ignored, or else every host could make an upgrade need `--force`.
At first such an exploit carried the signature over, which [gave one liar too much say](captures-steer-an-upgrade.md).

This costs two messages and a record, and up to 4 MiB of disk on a host for each bug of each build that it detects, for good. That includes a bug that is confirmed or revoked, and a detection that is answered with busy.
Viewers can fetch those inputs. The record is not synced by itself, but the next sync covers it, so a 202 for an input that cannot be trimmed may wait for two copies of it. It is skipped while 32 MiB are unwritten.
On a disk with no room for it, the host goes on guarding, but does not vote or accept new detections until there is room, as after any failed write.
An upgrade surveys the fleet once for every 64 signatures that it would drop or that those were carried over from. By calculation, that takes 0.3 s with 40,000 hosts, and about 1 s if any is down.
Each liar that withholds what it offered adds over 3 s, for up to sixteen liars a signature. `--force` skips all of it.

**What asking could not fix.** The bug was still called fixed if every host that had the whole exploit was down or removed, if the right capture was not among the sixteen, and in a few other cases. Nothing tells such a fleet from one in which the part was the whole exploit.
So an upgrade no longer acts on that finding: [the signature stays watched](../decisions/watched-signatures.md), and `--force` no longer skips the search or drops a signature.

**Test.** [`stand_in_for_a_capture.py`](../../testing/known-bugs/cases/upgrades/stand_in_for_a_capture.py). Run `testing/known-bugs/run outside-26`.
Also `a_liar_cannot_stand_in_for_a_detector_that_is_down`, in `crates/tools/operator/src/client/originals.rs`, and the two tests of trimmed evidence in `crates/sandbox/tests/clock.rs`.
[`request_like_a_header.py`](../../testing/known-bugs/cases/upgrades/request_like_a_header.py), [`header_needs_force.py`](../../testing/known-bugs/cases/upgrades/header_needs_force.py) and the three cases with `small_build` in their names show the added bugs,
as does `a_header_does_not_count_towards_the_limit_on_requests`. [`liar_submits_a_part_first.py`](../../testing/known-bugs/cases/upgrades/liar_submits_a_part_first.py) and [`capture_keeps_revocation.py`](../../testing/known-bugs/cases/upgrades/capture_keeps_revocation.py) show the detectors' captures at work.
[`part_first_and_detector_down.py`](../../testing/known-bugs/cases/upgrades/part_first_and_detector_down.py) shows the watch at work.
