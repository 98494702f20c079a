# A liar could pass a trimmed exploit off as the whole one while its host was down

Ids: outside-26. Partly fixed.

**How it showed.** The host that [kept the whole exploit](bug-trimmed-padding-at-upgrade.md) was down, and a liar offered the trimmed input in its place. Every witness has that input, and it trips the old build.
The new build had the bug only for the whole exploit, so `cordon upgrade` called it fixed, and the exploit got a plain `allow`. Without the liar the upgrade said that it could not tell.

**Cause.** Nothing that the members kept said from what the input was trimmed. So any input that tripped the old build was taken for the capture.

**Fix.** Trimmed evidence begins with a header that gives its capture's digest, and that a replay skips. Reports already seal the whole input, so no message or record changes.
An upgrade accepts only the capture with that digest. A client's request that begins like such a header is given a date before it, so that it stays whole.

Evidence with no header is now known to be whole. So the rule that nothing is trimmed to under 48 KiB is gone, and a host no longer keeps a second copy of an input that only looked trimmed.
A liar that offers another capture is ignored, where it could make the upgrade need `--force`.

**Cost.** The header takes 48 of the 65,536 bytes that are kept, and trimming hashes the capture once more. Another tool that replays evidence must skip the header.
If two captures trim to the same bytes, an upgrade tries only those that the members' copies name.

**A bug that the fix added.** A request that comes within 24 bytes of `max_request_bytes` has no room for a date, so its start passed for a header. If the new build needed those bytes too,
the upgrade called the bug fixed. The header of dated evidence had the same flaw. Before an upgrade calls a bug fixed, it now also replays such evidence with nothing skipped, and says that it cannot tell if that still faults.

**What stays open.** An upgrade judges a bug by the inputs that the members hold. A liar whose candidate reaches them first chooses that input, and a witness may race with one that it has just been shown.
If it leaves the header out, the upgrade takes the part for the whole, and calls the bug fixed even while the detector is up. That was possible before this fix too.
No fix was built. The part is a true exploit, so members cannot refuse it. Every host would have to keep a capture of every bug that it meets, and an upgrade would still not know whether one that is down has any.

This was read, and not run. A client whose request begins like the header, and trips its bug only without it, makes the upgrade that fixes the bug need `--force`, if a detector reports that request.
That breaks no promise, because the old build stays active and guarded, and `--force` finishes the upgrade (D57).

**A second way, now mostly fixed.** It needed no liar. An upgrade took evidence for whole if the active build took no request of over 64 KiB, although an earlier upgrade may have carried trimmed evidence to that build.
With the detector down, it then called the bug fixed. The header now counts on such a build too, unless the limit is under 64 KiB and the evidence comes within 24 bytes of it, as a request with no room for a date does.
The cost is that an upgrade then needs `--force` unless the trimmed input still trips the new build, even with the detector up, since the active build cannot replay the capture.
With the detector up, `--force` keeps the signature. With it down, `--force` drops it.
A service with the default limit can now need `--force` too, for the upgrade that really fixes a bug. That takes no lying host, only a client whose exploit begins like the header and comes within 24 bytes of the limit. The other signatures are still carried over.
[`trimmed_through_a_small_build.py`](../testing/known-bugs/cases/trimmed_through_a_small_build.py) shows the fix.
The exception stays open: trimmed evidence that comes that close to a limit of under 64 KiB is still taken for whole, and with the detector down its bug is called fixed. No fix was tried.
[`trimmed_to_fill_a_small_build.py`](../testing/known-bugs/cases/trimmed_to_fill_a_small_build.py) is expected to fail.

**Test.** [`stand_in_for_a_capture.py`](../testing/known-bugs/cases/stand_in_for_a_capture.py). Run `testing/known-bugs/run outside-26`.
Also `a_liar_cannot_stand_in_for_a_detector_that_is_down`, in `crates/tools/operator/src/client/originals.rs`, and the two tests of trimmed evidence in `crates/sandbox/tests/clock.rs`.
[`request_like_a_header.py`](../testing/known-bugs/cases/request_like_a_header.py) shows the added bug. [`liar_submits_a_part_first.py`](../testing/known-bugs/cases/liar_submits_a_part_first.py) is expected to fail.
