# Four slow uploads hold up every large check and detection

Ids: clients-8. Fixed.

**Found by** an independent test of the clients.

**Still open.** [Four slow uploads that declare 16 MiB keep out every large check](slow-uploads-reserve-all-memory.md) (stress-33).

**How it showed.** Beside four uploads at 9 KB a second, a check or a detection of 297 KB got no answer in 20 s.

**Cause.** A large body held one of four turns while it was being read, and the wait for a turn had no limit.

**Fix.** A large body now takes only its own size from 64 MiB of memory, and asks for a worker once it has been read. Each of those waits lasts 1 s at most, and the answer is then `busy` or 429.

**Cost.** A large check that would have waited longer is now unchecked, as a small one always was.

**Test.** `testing/known-bugs/run clients-8`.
