# `cordon host leave` stopped the committee for good

Ids: operator-3. Fixed.

**How it showed.** With one member of four faulty, the operator removed a correct one. If the nominees could not be reached, the tool gave a second `Leave` by itself. If the command timed out and was given again,
both were ordered. Two voters of four were left, and nothing was confirmed again.

**Cause.** A second `Leave` meant "at once", and the ledger can count only enrolled members, not live ones.

**Fix.** `Leave` never removes a member before its seat is filled. Repeating it only tries again to fill the seat. Removal at once is a new command, `Expel`, which only `cordon host leave --now` gives.
The tool gives it, or a change of a member's address, only when 2f+1 other members say that they vote, unless `--force` is added too.

**Tests.** `a_repeated_leave_takes_no_vote_from_the_committee`, in `testing/sim/tests/scripts/membership.rs`, and `testing/known-bugs/cases/operators/leave_keeps_quorum.py`. Both fail without the fix.

**Cost.** The log has a new kind of command. If no host can take a member's seat, `cordon host leave` now fails, and that member stays enrolled until one can or the operator adds `--now`.
