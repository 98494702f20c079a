# A harmless call of the C library makes a request impossible to undo

Ids: user-280. Open.

**Found by** an independent trial of untried servers.

**How it shows.** One variant of a signed null pointer ends e2guardian, or coturn, with all its clients. e2guardian copies each line out of its buffer with `memccpy`. coturn walks each datagram's control messages with `CMSG_NXTHDR`, which is a call unless the compiler inlines it. In a small server, `regexec`, `strerror_r` and `pthread_mutex_init` on a new block do the same. Nobody else can see any of these. 0.2.0 has the bug too.

**Cause.** They are missing from `Rows` in `pass/undo_effects.cpp`, so each counts as a call into an unchecked library, and commits. coturn later calls the system's libevent too, so it would still end.

The thirty servers of the trial also import these, which are missing but were not tried: `sigemptyset`, `sigaddset`, `basename`, `dirname`, `gethostname`, `uname`, `getcwd`, `realpath`, `readlink`, `tzset`, `lseek`, `getnameinfo`, `pthread_rwlock_init` and `pthread_spin_lock`. Icecast's requests commit at the last two.

**Test.** `testing/known-bugs/run user-280` is an expected failure.
