# A server that encrypts by itself gets no signature

Ids: verdict-261. Open.

**Found by** a reading of Dropbear, after [its trial](session-runs-the-server-again.md).

**How it shows.** An attack that comes after the exchange of keys is `unreproduced`. `cordon status` calls the server protected until then, and shows a gap afterwards.

**Cause.** The recorder has plaintext only under OpenSSL. Dropbear makes each session's key from its host key, its process id, the time and nine files in `/proc`, so a replay cannot decrypt what the client sent.

**Why it is open.** It takes [a hook](own-cipher.md) from the owner. Without one, a replay would need the host's private key, which a build must not hold, and a transcript would give away the session's. Nor can `build` tell a cipher from any other parser. Debian's Dropbear is refused for another reason, but one that is compiled with `DROPBEAR_REEXEC` off would not be.

**Test.** `recordings/key_from_the_process.py` in `testing/known-bugs/cases`, an expected failure.
