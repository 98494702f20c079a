# True bugs with padded inputs held up the log and other signatures

Ids: committee-3, committee-5. Fixed.

**How it showed.** Two traitors of seven gave each correct leader a bug padded to 4 MiB, and held one height for as long as the run lasted. The pool
filled, and no outbreak from the tenth second on was enforced. With no traitor, ten padded bugs delayed a small one by up to 2.9 s.

**Cause.** A member proposed and required whatever it had, at any size, and the others fetch 4 MB/s from it. Small proofs waited in the same
account as large ones, and twelve large inputs filled the pool.

**Fix.** [Vouchers](../decisions/abstention.md) for every signature. No list and no vote needs an input any more, so a member waits 250 ms for one and then abstains. That also lets it refuse to hold one:
it keeps three times the pool's limit for each size of input, or 288 MiB in all, and has the rest only on its disk. The rules below were deleted, but for the separate accounts and room.
The tests are `padded_few.rs` and `padded_proofs.rs` in `testing/sim/src/adversary`. The cost is that each host checks a voucher for each such bug.

**The first fix.** An input of more than 64 KiB is *large*.

- A member neither seals nor proposes a large candidate until 2f+1 members have said that they hold it.
- The leader of a late round takes a large candidate only if it has nothing else, and then only one.
- Small proofs are served from accounts of their own, and small and large inputs each have their own room in the pool.
- A member that is asked for proofs sends first those that it may have sealed.

**Test.** `padded_leaders.rs`, `padded_halves.rs` and `padded_few.rs` in `testing/sim/src/adversary`.

**Cost.** A large input is confirmed one trip between members later. The pool can take twice as many bytes from submitters, and a member can draw twice the rate.

**What that left.** f of the 2f+1 holders can be traitors, who give their inputs to exactly f+1 correct members. Other signatures then wait while the remaining f fetch them, or until the log orders them.

**A fix that was undone.** While some member might lack them, a member sealed inputs of more than 4 KiB no faster than it could send them. But it cannot tell a traitor that stays quiet from a member
that lacks the input, nor a padded input from a genuine one. So traitors could fill that queue without keeping anything from anybody. And by giving each member the inputs in another order, they made members
wait for each other. These are the times until a genuine exploit was confirmed or ordered, with 7 seats and one seed. Each is the worst of four tactics: feeding three correct members or all five, in one order or in several.

| The traitors' bugs | The exploit | Without pacing | With pacing |
|---|---|---|---|
| 20 of 1 MiB | short | 1.8 s | 1.1 s |
| | 300 KiB | 2.0 s | 5.0 s |
| 60 of 1 MiB | short | 1.6 s | 1.6 s |
| | 300 KiB | 3.0 s | 5.2 s |
| 20 of 4 MiB | short | 1.8 s | 0.5 s |
| | 300 KiB | 3.2 s | 0.5 s |
| 300 of 64 KiB | short | 1.4 s | 0.3 s |
| | 20 KiB | 1.4 s | 2.3 s |

Traitors choose the row. Pacing left their best delay of a short exploit at 1.6 s instead of 1.8 s, and raised that of a long one from 3.2 s to 5.2 s. With inputs of the default size, it helped
short exploits, but took longer ones past the 2 s deadline as well.

Proofs were still exempt from the pool's limits, so each true bug that traitors spend can cost a member 4 MiB until it is ordered.
A plain limit would not do: members whose pools were
full of different large inputs could then never exchange them. The fix would be to keep such inputs only on the disk, which has not been tried.
Nor would it do to take a proof past the limit only when f+1 members name it. That bounds the memory, but liars could fill each pool with different inputs, which would then never be ordered and never make room. This was reasoned, and not run.
