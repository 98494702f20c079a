# An attack gets no signature if the server skips some of it with `MSG_TRUNC`

Ids: clients-382. Open.

**Found by** an independent test of protected servers.

**How it shows.** A server skipped a header with `recv(client, NULL, 4, MSG_TRUNC)`. The detector stopped the overrun that followed, and the host logged `unreproduced`. The same bytes got 422 as a detection. Release 0.2.0 does the same.

**Cause.** `note_result` in `contain/input.c` records nothing for such a call. In the sandbox [it fails too](sockets-and-files-that-differ.md), since a Unix socket stores what TCP would drop.

**Not built.** Recording zeros for the skipped bytes would be wrong for a server that peeks at its input and then skips it, since a read replaces the peek in the transcript.

**Test.** `testing/known-bugs/run clients-382` is an expected failure.
