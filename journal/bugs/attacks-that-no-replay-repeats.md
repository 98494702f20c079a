# Some attacks cannot be replayed

Ids: K7. Open.

**Found by** a review of the journal and the manual.

**How it showed.** An attack gets no signature if it first uses up a replay's processor time, or needs a race, a static TLS library or a wide stream.

**Cause.** A replay has a budget and one order of threads, and the recorder does not follow those ways to read.

**Fix.** Memory BIOs and `STARTTLS` were once among these, and [are fixed](tls-not-followed.md). No fix was tried for the rest.

**Test.** `recordings/costly_attack.py` in `testing/known-bugs/cases` shows the first. The other three have no test.
