# A signature that was confirmed during a handover could stay out of the log

Ids: committee-4, outside-1. Fixed.

**How it showed.** A signature was confirmed while a handover's block was being decided. The old members and the submitters then lost touch
with the new members, and went down. A wiped host and a reconnected one were ready without the signature, and a minute later the log still lacked it.

**Cause.** Only the old members and the submitters had the candidate, and no fault bound covers them after the handover. The new committee starts its
own sequence of certificates, so its attestations said nothing of the signature.

**Fix.** Nominees copy the unordered candidates. A member seals its precommit for a handover, and any signature after it, only once 2f+1 of the
next committee hold what the batch lacks. A new member attests nothing until its committee has confirmed what it inherited.
[The argument](../../docs/safety.md#across-a-handover-or-an-upgrade) is checked by the model `crossing`.
The first version also counted the answers of members that had yet to install the handover. The simulator's seed 819, with 7 seats, found that, and
`no_answers_make_a_member_ready`, in `crates/protocol/host/tests/host/recovery_query.rs`, now covers it.

We did not take the simpler rule, that a locked member seals nothing and one that has sealed does not precommit. The model shows that it is safe, and that with one
member of each kind, silent traitors stop both confirmation and the log.

**Test.** `testing/sim/tests/scripts/crossings.rs`. In every run, the simulator's checker now requires that the next committee was given each
certifiable signature, and that a host which becomes ready enforces it. The planted bugs `handover-without-copies` and `ready-before-inherited` undo the two halves.

**Cost.** There is a new message, `Holds`, and a new field in `Present`. Nominees replay the candidates that arrive during a handover, and so see those exploits.
A signature that arrives while members are locked waits for the copies, about two round trips. If a signature is waiting and the members cannot reach
2f+1 nominees, the log and confirmation pause until they can. After a handover, hosts that start wait for one certificate.
