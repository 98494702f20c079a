# An input that one host accepted could not be passed on

Ids: committee-1, network-3. Fixed.

**How it showed.** Liars gave each half of the committee a true bug, padded to exactly the link's greatest message.
No member could forward its candidate, so confirmation and the log stopped for good. One liar could also hand a host such an input
before it detected the bug, and that host's own detection was then accepted and never confirmed.

**Cause.** Only the API limited an input to 4 MiB. A peer's input was limited by the link alone, and the next message that held it was
a few bytes longer. A host also kept an adopted input in preference to its own.

**Fix.** `Message::decode` refuses any message whose input is over `INPUT_BYTES_MAX`, and the agent asserts at compile time that the
largest valid message fits the link. A host's own detection replaces an adopted input that is slower to send and replay.

**Tests.** `large_inputs` in `crates/protocol/host/tests/host`, and `the_largest_proof_is_within_the_bound`.

**Cost.** None for correct hosts, which never sent a larger input.
