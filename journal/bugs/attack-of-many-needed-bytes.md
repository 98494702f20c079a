# An attack that needs hundreds of words or bytes is signed late

Ids: verdict-265, undo-321. Partly fixed.

**Found by** trials of the examples, after [the fix for Redis](overwriting-is-late.md).

**How it shows.** Two of OpenSSL's five bugs were armed everywhere after 1.1 and 3.6 s, with an unoptimised build on four loaded cores. The second took some 400 replays. rsync reads its handshake one byte at a time, so an overrun took 160 replays and 3.5 s. Its null pointer took over 15 s on overloaded cores, since each replay that has a crash is repeated on other machines, and `cordon status` said protected meanwhile.

On idle cores, [three of OpenSSL's bugs were late](../runs/cost-of-0.3.0.md#real-servers-and-two-scenarios-at-0e75c67f), and 0.2.0 was on time. Redis took 0.8 s there, and 1.0 to 3.6 s on a loaded machine (undo-321). The variants that passed in OpenSSL's short trials were [sent too soon](trial-takes-another-signature.md).

**Cause.** A word or byte leaves the host only once a replay without it has lost the fault, and a handshake is full of lengths that it needs. The slowest attack took 431 replays of 4 to 8 ms, of which 393 were for binary data. Two things multiplied that:

- The first search gives up after 1 s of overwriting, so that the next report need not wait. The patient search then began again.
- That attack trips seven faults. Each had a search of 2.2 s, and all seven found the same evidence.

**Fix.** A sandbox remembers the minimiser's replays for 10 s, so a later search goes on where an earlier one stopped. It repeats a replay that another fault or the budget may have ended. And after its 32nd replay, a search guesses which it will need next, and has up to three played on other cores. It still asks for the same replays in the same order, so the evidence is the same, byte for byte.

| Milliseconds to minimise one recording, on six cores of a busy machine | `long-list` | `stale-responders` | Its other faults, each | `unknown-psk-mode` |
|---|---|---|---|---|
| Before | 1,478 | 2,234 | 2,200 | 810 |
| Replays are remembered | 1,504 | 2,260 | 34 | 806 |
| And two are played ahead | 951 | 1,464 | 45 | 581 |
| **Three** | 853 | 1,245 | | 572 |
| Five | 848 | 1,326 | 45 | 655 |
| Six searches at once, before | 2,341 to 2,455 | 3,520 to 3,579 | | 1,342 to 1,523 |
| The same, with three | 2,434 to 2,627 | 4,013 to 4,214 | | 1,649 to 1,760 |

We had expected threefold. But many guesses are wrong, and six replays at once were only 3.5 times as fast as one.

With the later fixes for leaks, `examples/run trial openssl DIR --seed 6211 --variants 35 --legitimate 10` passed four runs of four. The fleet had six cores of a machine whose other 26 were overloaded, and we had no idle one. The old figures are from one run with the corrected trial, which passed too.

| Milliseconds until armed everywhere | 97854cde | Now |
|---|---|---|
| `long-name` | 459 | 480, 398, 515, 488 |
| `many-protocols` | 543 | 599, 501, 654, 492 |
| `long-list` | 3,512 | 1,675, 1,419, 1,789, 1,812 |
| `stale-responders` | 4,163 | **2,044**, 1,670, **3,120**, **2,521** |
| `unknown-psk-mode` | 1,115 | 1,089, 1,046, 982, 1,280 |

In one run each, Redis took up to 844 ms, gearmand 391, memcached 226, `nginx-tls` 220 and dnsmasq 50. rsync was not measured again. [On idle cores](../runs/cost-of-0.3.0.md#at-5fbb9d5d), two of OpenSSL's bugs still miss the 2 s.

**Cost.** A long search takes about twice the processor time, on up to four cores. A host with one or two cores plays nothing ahead, nor does one whose server makes a thread or process for the request. The first version caused [two leaks](trial-is-believed-wrongly.md). If a fault comes only now and then, a second search within 10 s finds the same evidence as the first.

**Why it is still open.** An attack that needs hundreds of replays still misses the 1 s for its confirmation, and can miss the 2 s. These were weighed, and not built:

- Sharing the bytes out among cores would try each against input in which the others are still there. A password that is needed only while its user's name stays would then leave the host.
- Skipping a trial that includes one that has failed would save only 11% of the replays.
- [Stopping by the clock](requests-on-a-shared-connection.md) was built earlier, and sent other clients' data.

**Tests.** `a_second_search_does_not_repeat_the_trials_of_the_first` and `a_trial_is_repeated_if_a_fault_that_has_since_been_lifted_ended_it` in `cordon-replay`. `deadlines/attack_of_many_needed_bytes.py` in `testing/known-bugs/cases` is an expected failure.

**Since 0.4.0.** [Rounds](../decisions/search-in-rounds.md) have replaced playing ahead, [trials are cheaper](../decisions/rewinding.md), and [a long request takes a trial for every four bytes](../decisions/bound-on-trials.md). The case still fails: its 600 words cost 10 ms of work each, and all are now tried.
