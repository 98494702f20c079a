# Liars could pass a trimmed exploit off as the whole one, although its host was up

Ids: outside-24. Fixed.

**How it showed.** In a unit test, liars named the same capture as the correct host, and never sent it. One more offered the trimmed input as the capture. The upgrade then took itself to have
tried every capture, although it had never asked the correct host. It would have called the bug fixed. An attacker knows the digest of its own exploit, and every witness has the trimmed input.

**Cause.** [The fetch of whole exploits](trimmed-padding-at-upgrade.md) asked three random holders of each capture, and forgot a capture that none of those sent.

**Fix.** It asks each holder in turn until one sends the capture. If it has asked 16 hosts and more are left, the upgrade says that it cannot tell.

**Cost.** Sixteen liars can make such an upgrade need `--force`, where it took about as many before. Each of them can still delay it by a few seconds for each bug that looks fixed.

**Test.** `liars_who_name_a_capture_and_withhold_it_cannot_pass_another_off_for_it`, in `crates/tools/operator/src/client/originals.rs`. The fix also made the function that the test calls. With the old choice of holders put into that function, the test fails.
