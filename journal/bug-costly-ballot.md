# During a handover, a ballot with no seal costs a member 70 ms or more

Ids: committee-9. Open.

**How it shows.** One ballot of 75 kB, with no votes and four batches of forged joins, took a member 73 to 108 ms. Without nominees it took 0.2 ms. The effect
on a running fleet was not measured.

**Cause.** A member computes every batch's head before it checks a seal. With nominees, that applies the batch to a copy of the state, and each join scans the
whole fleet.

**The fix to try.** Index the fleet's addresses and identities. Compute a head only for a vote that is new.

**Test.** [`unsealed_ballot_is_costly.py`](../testing/known-bugs/cases/unsealed_ballot_is_costly.py). Run `testing/known-bugs/run committee-9`.
