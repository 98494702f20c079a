# A brief spin hides an attack

Ids: verdict-186. Fixed.

**Found by** an independent test of fixes to the sandbox.

**How it shows.** A server tries an empty pipe 400 times before each request. An overflow is judged clean, so it gets no signature, and `check` allows it.

**Cause.** A regression from [pacing empty reads](spinning-read.md). Each try after the 300th waits for the clock. A replay probably ends before it has taken that many steps. An empty line is held up too, so [the waiting connection](stuck-request-is-clean.md) casts no doubt.

**Fix.** Empty reads are no longer paced, which opens clients-141 again.

**Test.** The case `brief_spin_hides_an_attack.py`.
