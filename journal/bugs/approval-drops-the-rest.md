# With two operators, the rest of `host leave A B` or of a wider `observe on --new` is dropped

Ids: tools-136. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** `host leave --now A B` wrote one draft, and said only to have it approved. `approve` succeeded, and B stayed in the fleet. An `observe on --new` for more hosts drafted only the entry that keeps an earlier signature's observers. Its approval succeeded too, and no more hosts observed new signatures.

**Cause.** Both commands take several entries, and stop at the first that awaits an approval. Neither uses `AwaitsApproval::as_step`, which says to run the command again, and the draft holds nothing of the rest.

**Fix.** Both say that the draft is only the first step, and what to run them again for, as `import` does. They cannot draft every step at once, because a draft is bound to the commands before it.

**Test.** [`approval_drops_the_rest.py`](../../testing/known-bugs/cases/operators/approval_drops_the_rest.py).
