# A forking server with much shared memory gets no signatures

Ids: verdict-17. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** With 768 MB of untouched shared memory, no attack fitted a witness's budget.

**Cause.** A replay's first fork read every shared page.

**Fix.** The snapshot notes which parts are used. A large region that is mostly empty is shared before the budget starts, from those parts alone. A region that start-up has filled is still copied at the fork. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** `a_fork_is_not_charged_for_shared_memory_that_is_empty`.
