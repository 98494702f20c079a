# Overwriting the evidence makes an ordinary attack late

Ids: verdict-262. Fixed.

**Found by** a trial of the Redis example, after [the fix for shared connections](requests-on-a-shared-connection.md).

**How it showed.** Redis's five bugs were armed everywhere after 0.6 to 4.8 s, against 0.04 to 0.11 s with 0.2.0 and 0.1 to 0.8 s at commit 35448d4e. Those are release builds, with the fleet on four cores of a loaded machine.

**Cause.** An attack took 200 to 400 replays. One binary value made a whole read binary, so each byte of its framing was tried alone. And a replay without the fault took 12 ms against 3 ms, since it ran the server's timers for three more seconds.

**Fix.** Each line of a read is text or binary by itself. If the fault comes before the clients leave, the replays for lines, words and bytes do not wait. Whole reads and clients are still dropped by full replays. In three runs of an unoptimised build, the same bugs took 0.15 to 0.83 s.

**Cost.** A printable line of one or two letters in a binary read now stays, as it does in a text. It also left other clients' [tokens](token-that-speeds-the-fault.md) and [tagged words](tagged-word-in-a-binary-read.md) in the evidence.

**Tests.** `deadlines/wordy_attack_is_late.py` in `testing/known-bugs/cases`, and `each_line_of_a_read_is_overwritten_as_text_or_as_binary_data`.
