# Evidence holds a silent request that has a checksum

Ids: verdict-530. Open.

**Found by** a tester. Release 0.3.0 has it too.

**How it shows.** Other clients' requests come in one piece with an attack, as through a proxy. Each has a kind, a length and a checksum, and draws no reply. The server hangs up at any that is wrong. The attack needs none of them, and the evidence has them whole.

**Cause.** No byte of such a request can be overwritten, so it can only be dropped whole. The minimiser drops reads, lines and what lies between replies, and none of those shows where this request ends.

**What is covered.** If the server reads binary input in many small pieces, the minimiser also tries to drop each prefix of them.

**A possible fix.** Once a long stretch of original bytes has stayed, try each offset as the start of the read. That takes a trial for each byte, and misses a request that lies between needed bytes.

**Test.** `testing/known-bugs/cases/recordings/silent_request_with_a_checksum.py`.
