# An attacker who silences the drawn hosts stops rotation

Ids: K31. Open.

A review of the limits in the manual and the journal listed it.

**How it shows.** If f+2 hosts of each draw are cut off, the committee stays. And with 5% of the eligible hosts bad, some draw captures a committee with a chance of 8% a year.

**Cause.** Seats are filled only from two lists of 4f+2 hosts in each term, which anyone can predict.

**Why it is open.** The two halves pull against each other. Each further list that a term allows is one more chance of capture. A seed that nobody can predict would not help, since nominees are public for the 2 s in which they accept. More seats, or fewer eligible hosts, lower the chance of capture.

**The argument, checked.** It holds, by reasoning. An attacker who can silence any host that is named leaves two choices: keep the committee, or seat the hosts that it spares, which may be its own. After such an attack, rotation waits for the next term.

**An attempt on that wait.** Members voted for [a redraw](crowded-datacenter.md) whenever rotation had stalled and enough hosts of a list answered. In the simulator rotation resumed 1.2 s after the attack. But a fleet of six with one dead member, whose nominees decline so as to leave enough witnesses, then redrew without end: 26 to 41 blocks in three minutes, with each of six seeds. It was undone. Limiting it to committees in which every member runs was not tried.

**Test.** The simulator's expected failure `the_committee_rotates_although_each_draw_has_its_nominees_cut_off`.
