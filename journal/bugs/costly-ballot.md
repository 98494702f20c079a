# During a handover, a ballot with no seal cost a member 70 ms or more

Ids: committee-9. Fixed.

**How it showed.** One ballot of 75 kB, with no votes and four batches of forged joins, took a member 73 to 108 ms. Without nominees it took 0.2 ms.

**Cause.** A member computed every batch's head before it checked a seal. With nominees, that applies the batch to a copy of the state, and each join scanned the
whole fleet.

**Fix.** A head is computed only for a vote whose seal the member has not seen. If that seal is false, or is a second one for the same vote, the seat's ballots and polkas are ignored
for the rest of the height. So each head yields a new vote or exposes a traitor. The scans are [ledger-4](many-joins.md).

**Test.** `a_traitors_ballots_cost_one_head_for_each_new_vote_and_one_more`, among the host's tests, counts the heads.
[`unsealed_ballot_is_costly.py`](../../testing/known-bugs/cases/deadlines/unsealed_ballot_is_costly.py) times the first case: `testing/known-bugs/run committee-9`.

**Cost.** A member that sends one false seal has no vote at that height.
