# Evidence holds a silent request that has a checksum

Ids: verdict-530. Partly fixed.

**Found by** a tester. Release 0.3.0 has it too.

**How it shows.** Other clients' requests come in one piece with an attack, as through a proxy. Each has a kind, a length and a checksum, and draws no reply. The server hangs up at any that is wrong. The attack needs none of them, and the evidence has them whole.

**Cause.** No byte of such a request can be overwritten, so it can only be dropped whole. The minimiser drops reads, lines and what lies between replies, and none of those shows where this request ends.

**Fix.** Where a stretch of bytes has had to stay, the search sends all that comes before each offset twice. If the fault still comes, a request ends there, and the pieces between such offsets are dropped as fragments are. That finds a request between two needed ones too. It costs a trial for each offset, up to 1,024.

**Second fix.** Repeating finds no end behind a needed request that the server refuses a second time, or beyond those offsets. So the search now first drops ranges.

| The stretch | What is tried |
|---|---|
| Has up to 4,096 ranges around it, which is about 60 bytes | Every one |
| Is longer, and the fault comes with the read in two pieces | One byte is spoilt, and the read is cut shorter and shorter. The server replies or hangs up only once it has that request's last byte, which gives the end. Each start near the stretch is then tried |
| Is longer, and the fault needs the read whole | Nothing is reported |

Our first version took the earliest range that could go. That ran from the greeting's kind to the next request's, and so made the secret the greeting's body. The latest now goes first.

**Cost.** A needed binary value of eight bytes costs about 400 trials. A server that cannot take a request in two reads gets no signature for a long attack behind a checksum.

**The tester's next try** had 110 random framings, and six leaked. Three had a header of 24 bytes, where we had looked 16 from the stretch. A request may now also begin or end within three bytes of any needed byte that is up to 64 from it.

**What is left.** The last two need a request that repeating does not find.

- The tester's other three, with bodies of six to eight bytes. A stretch must have six needed bytes that are no control characters, since any handshake has that many lengths and tags in a row.
- A long stretch, if the server checks no request before it has the last. That looks the same as one request with a checksum, and to report nothing would leave all of those unsigned.
- A request with no six bytes in a row but words that the build has. Without that exception, a query's keywords would cost thousands of trials.

**Test.** `testing/known-bugs/cases/recordings/silent_request_with_a_checksum.py`, and three in the replay crate's `searching.rs`. What is left has an expected failure there.
