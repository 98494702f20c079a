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

**Test.** `padded_leaders.rs` and `padded_halves.rs` in `testing/sim/src/adversary`.

**Cost.** A large input is confirmed one trip between members later. The pool can take twice as many bytes from submitters, and a member can draw twice the rate.

**What is left.** Traitors who give many large inputs to exactly f+1 correct members, and claim to hold them too, still make other signatures wait while the remaining f fetch them.
With 7 seats in the simulator, twenty of 4 MiB delayed a confirmation to 1.8 s, and 200 of 64 KiB to 1.2 s. `testing/sim/src/adversary/known_bugs/padded_few.rs` shows the first, and is expected to fail.
Proofs are still exempt from the pool's limits, so each true bug that traitors spend can cost a member 4 MiB until it is ordered.
`testing/sim/src/adversary/known_bugs/padded_proofs.rs` shows that, and is expected to fail. A plain limit would not do: members whose pools were
full of different large inputs could then never exchange them.
