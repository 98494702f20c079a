# `host leave --now` of a correct member stops a committee that has f traitors

Ids: K37. Open.

A review of the limits in the manual and the journal listed it.

**How it shows.** The traitors answer the command's check, and fall silent once it is ordered. No further block is certified.

**Cause.** The expelled member's seat counts among the f until a handover, which needs 2f+1 votes.

**Why it is open.** No check can tell a traitor that will fall silent from a correct member. A fix must let the expelled member vote on that one handover, which is what `host leave` without `--now` does, or seat its substitute in the same block. The second is a new rule of the log, and there was no time to try it.

**The argument, checked.** By reasoning, the second fix fails too. A substitute has no term key until a later block orders its acceptance, and that block needs the same 2f+1 votes. Nor may the quorum shrink to 2f of the 3f others, since two such quorums can share only traitors. So the member must either vote once more, or count among the f. An expulsion that ends all its other rights at once, and leaves it that vote, is possible and was not tried.

**Test.** The simulator's expected failure `a_committee_with_f_traitors_outlives_the_expulsion_of_a_correct_member`.
