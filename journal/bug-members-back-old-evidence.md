# Old evidence passes with members as its reporters

Ids: committee-70. Open.

**How it showed.** Two of the simulator's 1,500 seeds from 8000000000 broke `Verified`: 8000000497 and 8000000824. On 388460d0 none did.
In the first, a signature was revoked, allowed and reported again. A member copied the new candidate as evidence for the old entry, although one of its reporters had been a member then.

**Cause.** Reports now stand if their authors are all outside the committee, or all outside the one before it. But the state remembers only committees that have ordered a signature.
If the one before has not, `Candidate::backs_the_log` accepts any f+1 hosts. Members, `cordon audit` and `cordon explain` all rely on it.
Nothing false is enforced: each signer has checked a candidate by the full rule before the entry, and every copy is replayed.

| Option | Result |
|---|---|
| Refuse such reporters when that committee is unknown | Both seeds pass, and 29 of the 1,500 fail. Members can no longer copy a candidate that was rightly inherited |
| Tighten only the audit, which has the whole log (reasoned) | Liars could then fail the audit, by handing out copies that members accept |
| Have the state remember the outgoing committee (reasoned) | It would fix it. It changes what checkpoints seal, so it needs a new format |

**Test.** `old_evidence_needs_ordinary_reporters_even_after_a_term_with_no_signature`, in `crates/protocol/ledger/tests/ledger/candidates.rs`, is expected to fail.
