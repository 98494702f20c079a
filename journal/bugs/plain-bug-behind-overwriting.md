# Overwriting one attack holds up the detector's next bug

Ids: verdict-285. Fixed.

**Found by** an independent test of fixes to the minimiser. It is a regression since commit bb031b6a.

**How it shows.** An attack of 5 KB has a checksum over 600 words, and its request takes 40 ms. A plain overflow of 40 bytes follows it. Both are signed after 8 s, where 35448d4e took 0.8 s. With a request of 80 ms they take 15 s.

**Cause.** Overwriting now ends by counts, with 60 s more. It runs in the first, quick search of `reports.rs`, which holds the group's turn. So the next report waits for all of it.

**Fix.** The quick search gives overwriting a second. An attack that needs longer goes to the long search, which does not hold the turn, and is sent only once that has finished.

**Cost.** Such an attack is signed a second later, and the next report still waits for that second.

**Test.** The case `plain_bug_behind_overwriting.py`.
