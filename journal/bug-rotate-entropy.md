# Whoever drafts `cordon rotate` chooses the committee

Ids: operator-10. Open.

**How it shows.** With a threshold of two, the holder of one key tried values of the command's randomness offline. Another operator approved it, and the thief's
4 hosts of 20 got all four seats.

**Cause.** The drafter alone supplies the randomness, and the rest of the draw's seed is public.

**The fix to try.** Have each operator who seals contribute, by committing to a secret first and revealing it afterwards. Mixing all the seals into the seed is
cheaper, and leaves the choice to the last signer.

**Test.** [`rotation_chosen_by_drafter.py`](../testing/known-bugs/cases/rotation_chosen_by_drafter.py). Run `testing/known-bugs/run operator-10`.
