# Bounding how far an attacker can steer a committee by cutting hosts off

The draw for a new committee names a fixed list of 4f+2 hosts, and every member and substitute under that draw comes from the list, so an attacker cannot keep knocking out nominees until its own hosts are seated.
A term has two draws at most, and if both run out of substitutes, the sitting committee stays and reports that.
The odds of a bad committee that set-up prints assume that the attacker can get any listed host seated, in both draws.

**The problem.** An outside audit controlled 7 hosts of 100, none of them on the committee. It computed the draw from the roster, and paused each
correct nominee for the 2 s after which a nominee is passed over. One handover later it held 5 to 7 of 7 seats, and every host installed a
made-up signature. The same audit put rotation off for as long as it liked, by restarting f+1 members in turn.

**Why our own checks missed it.** The simulator had at most f traitors among *all* eligible hosts, so no choice of committee could be bad. Its
faults were random, and none was aimed at nominees. Our audit checked that each draw followed the written rule, but the rule itself was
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

We chose f+1 = 11. Eight would have halved the odds of a bad committee. But where few hosts are eligible, as we advise, every draw holds nearly all the
traitors, and with eight substitutes they could stop rotation for ever by never accepting their seats. The price is that the true odds at 10% are 18 times what set-up used to print, for each draw.

**What an attacker gains by choosing which draws complete.** An attacker can make every draw fail but the one that suits it. So the odds must
count draws, not handovers, and the rate of draws must be limited. We considered retrying a failed draw after a fraction of a term, which multiplies the odds by the inverse of
that fraction and leaves dead members seated meanwhile. One immediate second draw doubles the odds of a bad committee, squares the chance that rotation fails, and needs no clock, so the ledger
itself can enforce the limit.

**A second way to steer a draw, found while designing joins.** A host was picked as `random mod hosts`. Whoever could delay joins or departures could then
choose the number of hosts at the moment of the draw, and each number gave a different committee. Each host now gets a rank of its own, which does not depend on the others.

**When the term ends.** Each member counted the term's age from its own start, which is why restarts could put rotation off.

| Option | Why not |
|---|---|
| Support a reconfiguration vote that f+1 others support | Fails once every member has restarted |
| Terms by the wall clock | Whoever can spoof NTP could have any number of draws |
| **Save the term's age on disk, and adopt the age that f+1 members report** | Chosen. The disk covers a restart of all members at once, and the other members cover a lost disk |

Time during which the whole committee is down is not counted. A member that stops loses the time that it had not saved: at most half of the time that it ran, and at most a 32nd of a term.

**Afterwards.** The audit's two scripts pass on real processes, one run each. Its attacker got 2 of 7 seats, where an undisturbed draw gave it 1, and a fleet with 10 s terms
had six handovers in 60 s of rolling restarts, where it had had none.
