# What a signature costs a host

A host's checks of seals were a fifth of what a signature cost it in our profile, and much of the rest is waking threads. So we cut some wake-ups, and built no cheaper certificate.
The gaps in a burst stay as they were, because every shorter one made the last host later.

## The problem

At 40,000 hosts the tail is a machine whose hosts wait for a core. We had taken the two checks of 21 seals for two thirds of a host's work, from an experiment that timed only the engine's thread.

## Where the time goes

This is the median ordinary host's whole process at 694dc24a, among 400 on four cores of a machine that compilers were also using. It is one run, with `perf`, of 16 idle seconds and of 16 with six lone signatures.

| | An idle second | A signature adds |
|---|---|---|
| Processor time, ms | 0.50 | 4.0 |
| ... of which curve arithmetic | 0 | 0.75 |
| Wake-ups | 3.3 | 12.7 |

A fleet so small overstates both columns. Half of its hosts are roots of a tree, and each is often a witness or keeps evidence. A wake-up with cold caches costs 100 to 150 µs here, spread over hundreds of functions, none of which has more than a few percent.
At 40,000 hosts, during `thirty-bugs`, curve arithmetic was 10 of the 55 points for which three machines were busy. The engines' other code was 13, their time in the kernel 12, and sandboxes 8.

`strace` on hosts with no server showed what else wakes for one signature:

| What | Cost | Now |
|---|---|---|
| The note of what the servers' tables lack, after the certificate, the block and the save | One job for each of five services, each time, which started three threads. Then a timer | One job, and no timer |
| Saving the table | A thread and two syncs, up to a minute later | The same |
| Writing the store | The store's thread, and then the engine | The same |

Among 2,000 hosts on idle cores a signature cost 2.1 ms and 6.1 wake-ups before, not counting the wake-ups of threads that had ended. **The single job was not timed by itself.** With it and [enforcing on the voucher](enforcing-on-the-voucher.md), which adds a check, the cost is 2.5 ms. The target of 0.5 ms is below the price of two checks with cold caches.
A block whose signatures are enforced already still wakes the API's thread and a worker, which find nothing to note. That is the next waste to cut.

## A cheaper check

Each row is reasoned. [The entry on hash chains](hash-chains.md#a-multi-signature-was-not-built) has the multi-signatures, and tables for the members' keys gained nothing with cold caches in an earlier experiment.

| Idea | Why not |
|---|---|
| One-time signatures of hashes, whose keys members seal in advance | A seal on a 128-bit digest has about 300 bytes and 2,000 hashes, so 21 are slower than today and fill six datagrams. A member that is restored would use a key twice |
| Nonces that members commit in advance, so that hosts unpack and add them beforehand | It moves the work and does not save it, and a nonce that is used twice gives the key away |
| RSA or Rabin seals, which take a few µs to check | 21 fill five datagrams, and each takes a member 0.6 ms |
| Sending each R with both coordinates, which saves a third of a check | The certificate would need two datagrams, and `curve25519-dalek` takes no such point |
| Checking a certificate and its block in one batch | Only the keys' part is shared, so it saves an eighth of the two |
| A preimage in the pulse that says "the next block is exactly that certificate's list" | It saves the block's check, which is off the path to the last host already. The host could neither serve that block nor prove it at a restart, and in a burst lists and blocks differ |
| Separate hash chains for the height and for the certificate's number, so that pulses stay hashed in a burst | It would save up to 22 of a burst's 138 seals a second, which is about 3% of a busy machine. This is the next one to try |

## Shorter gaps, again

`thirty-bugs` ran with 2,000 hosts on 32 idle cores. The variants are those of the commit *Try the gaps between certificates and between blocks from the environment*, which also has the single job above. Each cell of theirs is three runs. The first row is nine runs of 694dc24a, and the trial commit was not run with those gaps.

| Gaps in a burst, ms: certificates, blocks | Last host, median | ... worst | Entries that were ordered late |
|---|---|---|---|
| **300, 450** | 421 to 543 | 859 to 1,204 | 0 to 11 |
| 150, 450 | 504, 670, 624 | 1,160, 1,397, 1,510 | 9, 26, 18 |
| 150, 300 | 739, 711, 682 | 1,823, 1,321, 1,272 | 27, 18, 11 |
| 80, 300 | 847, 931, 891 | 1,288, 1,526, 1,475 | 31, 32, 33 |

Even the first host was later, since members wait for the same cores. Those were 12 to 17% idle with today's gaps, and 5 to 9% with the others. **We guessed wrongly twice** that a burst mostly waits for its gap. At this crowding it waits for cores, and the gap is what keeps them free.
A gap that follows the load needs a measure of the hosts' load. A member's own lag is none, since from 8,000 hosts it runs in the real-time class.

**The log is still late in most such runs.** In a stream, members' pools differ when a height begins, so round 0 is split and round 1 takes the union. Proposing the newest certificate's list in round 0 would mostly avoid that. But a signature could then wait for a certificate's gap and a block's, 990 ms in all, unless blocks came as often as certificates, which is the third row. It was not built.
