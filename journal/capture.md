# Bounding what cuts can do to a draw

A draw now names a fixed list of 4f+2 candidates, and everyone who sits under it comes from that list.
A term has two draws at most, and if both run out of substitutes the committee stays and says so.
Set-up prints odds that count every candidate and both draws as if the attacker had had them seated.

**The problem.** An outside audit held 7 hosts of 100, none of them seated. It read the draw off the roster and paused each
correct nominee for the 2 s that it takes to be passed over. One handover later it had 5 to 7 of 7 seats, and every host installed a
made-up signature. The same audit put rotation off for as long as it liked, by restarting f+1 members in turn.

**Why our own checks missed it.** The simulator kept traitors to f among *all* eligible hosts, so no choice of committee could be bad. Its
faults were random, and none aimed at nominees. Our audit checked that each draw followed the written rule, and the rule was what was
wrong. The threat model even described the attack on sitting members, without noticing that it made the printed odds false.
No test restarted members for longer than a term.

**How many substitutes.** All figures are binomial tails for 31 seats, computed and not measured.

| Substitutes | More than 10 bad, at 5% | at 10% | A draw fails with 10% dead | Can ten silent traitors fail a draw alone? |
|---|---|---|---|---|
| 0 | 1.6e-07 | 1.3e-04 | 9.6e-01 | Yes |
| 4 | 6.6e-07 | 4.2e-04 | 2.7e-01 | Yes |
| 8 | 2.2e-06 | 1.2e-03 | 1.3e-02 | Yes |
| 11 | 4.9e-06 | 2.3e-03 | 6.2e-04 | No |
| 15 | 1.3e-05 | 4.8e-03 | 5.2e-06 | No |

We chose f+1 = 11. Eight would have halved the odds, but where few hosts are eligible, as we advise, every draw holds nearly all the
traitors, and they could then stop rotation for ever by never accepting. The price is plain: the honest odds at 10% are 18 times what set-up used to print, for each draw.

**What an attacker gains by choosing which draws complete.** It can fail every draw but the one that suits it. So the odds must
count draws, not handovers, and draws must be paced. We considered retrying a failed draw after a fraction of a term, which multiplies the odds by the inverse of
that fraction and leaves dead members seated meanwhile. One immediate second draw costs a factor of two, squares the chance of failing, and needs no clock, so the ledger
itself enforces it.

**A second way to grind, found while designing joins.** A host was picked as `random mod hosts`. Whoever could delay joins or departures could then
choose the count at the moment of the draw, and each count was a fresh committee. Hosts are now ranked one by one.

**When the term ends.** Each member counted from its own start.

| Option | Why not |
|---|---|
| Support a motion that f+1 others support | Fails once every member has restarted |
| Terms by the wall clock | Whoever can spoof NTP could have any number of draws |
| **Save the count, and take up what f+1 members say** | Chosen. The disk covers a restart of all at once, and the others cover a lost disk |

Time during which the whole committee is down is not counted, and a run loses what it had not saved: half at most, and at most a 32nd of a term.

**Afterwards.** The audit's two scripts pass on real processes, one run each. Its attacker got 2 of 7 seats, where an undisturbed draw gave it 1, and a fleet with 10 s terms
had six handovers in 60 s of rolling restarts, where it had had none.
