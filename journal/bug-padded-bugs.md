# True bugs with padded inputs held up the log and other signatures

Ids: committee-3, committee-5. Partly fixed.

**How it showed.** Two traitors of seven gave each correct leader a bug padded to 4 MiB, and held one height for as long as the run lasted. The pool
filled, and no outbreak from the tenth second on was enforced. With no traitor, ten padded bugs delayed a small one by up to 2.9 s.

**Cause.** A member proposed and required whatever it had, at any size, and the others fetch 4 MB/s from it. Small proofs waited in the same
account as large ones, and twelve large inputs filled the pool.

**Fix.** An input of more than 64 KiB is *large*.

- A member neither seals nor proposes a large candidate until 2f+1 members have said that they hold it.
- The leader of a late round takes a large candidate only if it has nothing else, and then only one.
- Small proofs are served from accounts of their own, and small and large inputs each have their own room in the pool.

That was not enough, because f of the 2f+1 can be traitors. With 7 seats, they gave their inputs to exactly f+1 correct members and claimed to hold them too. Twenty of 4 MiB
then delayed a confirmation to 1.8 s, and 200 of 64 KiB to 1.2 s, while the remaining f fetched them.

- While some member that is present may lack them, a member seals inputs of more than 4 KiB no faster than it can send them. Sizes that round up to the same power of four
  share a queue, and the first input, or the first 800 kB, does not wait.
- A member that is asked for proofs sends first those that it may have sealed.

**Test.** `padded_leaders.rs`, `padded_halves.rs` and `padded_few.rs` in `testing/sim/src/adversary`. With 4 to 13 seats and up to 500 padded bugs of one size, the slowest confirmation of a short exploit took 0.5 s.

**Cost.** A large input is confirmed one trip between members later. The pool can take twice as many bytes from submitters, and a member can draw twice the rate.
If a member is present but does not say what it holds, a flood of inputs of more than 4 KiB is confirmed at 4 MB/s for each queue.

**What is left.** A genuine exploit of more than 4 KiB waits its turn behind padded ones of about its size: one of 300 KiB waits for seconds behind twenty of 1 MiB, which is the price of this fix. A member cannot tell the two apart, or a traitor's silence from
a correct member that lacks the input. `testing/sim/src/adversary/known_bugs/padded_queue.rs` shows that, and is expected to fail.

Proofs are still exempt from the pool's limits, so each true bug that traitors spend can cost a member 4 MiB until it is ordered.
`testing/sim/src/adversary/known_bugs/padded_proofs.rs` shows that, and is expected to fail. A plain limit would not do: members whose pools were
full of different large inputs could then never exchange them. The fix would be to keep such inputs only on the disk, which has not been tried.
