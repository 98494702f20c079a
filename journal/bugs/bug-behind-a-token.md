# A bug behind a session token gets no signature

Ids: verdict-6. Partly fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** A token from `/dev/urandom`, `getentropy` or `arc4random`, or one in a greeting, differed in the replay.

**Cause.** Those calls bypassed the recorder, the replay's device was a fixed file, and a thread that had read nothing was not recorded.

**Fix.** The program's own calls are recorded, and so is any thread just after an `accept`. The device gives the transcript's bytes while there are any. A shared library's calls stay unrecorded, since OpenSSL seeds its keys with them, and so does `fread` of the device.

**Test.** `recordings/what_the_bytes_do_not_say.py` and `datagram_from_afar.py` in `testing/known-bugs/cases`. `token_from_a_stream.py` is an expected failure, for `fread`.
