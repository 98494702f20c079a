# Evidence holds a silent request that has a checksum

Ids: verdict-530. Partly fixed.

**Found by** a tester. Release 0.3.0 has it too.

**How it shows.** Other clients' requests come in one piece with an attack, as through a proxy. Each has a kind, a length and a checksum, and draws no reply. The server hangs up at any that is wrong. The attack needs none of them, and the evidence has them whole.

**Cause.** No byte of such a request can be overwritten, so it can only be dropped whole. The minimiser drops reads, lines and what lies between replies, and none of those shows where this request ends.

**Fix.** Where a stretch of bytes has had to stay, the search sends all that comes before each offset twice. If the fault still comes, a request ends there, and the pieces between such offsets are dropped as fragments are. That finds a request between two needed ones too. It costs a trial for each offset, up to 1,024.

**What is left.** No end is found behind a needed request that the server refuses a second time, or beyond those offsets. Only the trial that drops exactly such a request differs from one on an attack with no other request in it, and n bytes have n²/2 ranges. To report nothing when in doubt would leave every attack behind a checksum unsigned.

**Test.** `testing/known-bugs/cases/recordings/silent_request_with_a_checksum.py`.
