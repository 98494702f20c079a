# Old evidence passes with members as its reporters

Ids: committee-70. Fixed.

**How it showed.** Two of the simulator's 1,500 seeds from 8000000000 broke `Verified`: 8000000497 and 8000000824. On 388460d0 none did.
In the first, a signature was revoked, allowed and reported again. A member copied the new candidate as evidence for the old entry, although one of its reporters had been a member then.

**Cause.** Reports now stand if their authors are all outside the committee, or all outside the one before it. But the state remembers only committees that have ordered a signature.
If the one before had not, `Candidate::backs_the_log` accepted any f+1 hosts. Members, `cordon audit` and `cordon explain` all relied on it.
Nothing false was enforced: each signer had checked a candidate by the full rule before the entry, and every copy is replayed.

| Option | Result |
|---|---|
| Refuse such reporters when that committee is unknown | Both seeds pass, and 29 of the 1,500 fail. Members can no longer copy a candidate that was rightly inherited |
| Tighten only the audit, which has the whole log (reasoned) | Liars could then fail the audit, by handing out copies that members accept |
| Have the state remember the outgoing committee (reasoned) | It would fix it. It changes what checkpoints seal, so it needs a new format |
| Let old reports stand only for what was inherited (reasoned) | An inherited candidate still has to be copied later, by hosts that have forgotten that committee |
| Remember that committee in memory, outside the checkpoint (reasoned) | A host that starts from a snapshot would not know it |
| **Read it from the log** | Chosen. A handover's stored block already names the committee that sealed it, and whoever can get a seat keeps the whole log, even with pruning |

**Fix.** `backs_the_log` refuses what the state cannot judge, and `backs_the_log_after` takes the outgoing committee from its caller. A host looks it up in its store together with the block's signers.
`cordon audit`, `explain` and `status` take it from their copy of the log. No stored format, message or checkpoint changes.

**Cost.** One more block is read for each request for evidence. A member that is still fetching old blocks copies an inherited candidate only once it has the handover.

**Limit.** An ordinary evidence replica of a pruned log may never have that block, and then takes any f+1 reporters, as before. Refusing would cost a rightly inherited candidate its replicas.
Members and operators refuse a bad copy from it, so liars can at worst make that one copy useless.

**Tests.** `old_evidence_needs_ordinary_reporters_even_after_a_term_with_no_signature`, in the ledger, and `a_copy_needs_reporters_from_outside_one_committee`, in the host.
Later changes had altered the runs of the two seeds above, and they passed without the fix. Of the same 1,500, seed 8000000452 then broke `Verified` without the fix, and none with it.
