# Hash chains in the pulse

A member seals the ends of 16 hash chains every half minute, and reveals one preimage in each slot in place of a seal. Each chain stands for one amount of progress, so a lone signature needs no new seal either.
An idle host checks under one seal a second where it checked 22, and its lease is as strict.

## The problem

An idle host took 0.11% of a core, which at 333 hosts a core is 36% of the machine before anything happens. It checked eleven seals twice a second, to learn that nothing had changed.
It cannot check less often. A lying parent could then say "nothing new" with forged beats, and keep a signature from it for as long.

## What it gained

`testing/bench/load/host_cost.py` ran 600 hosts on four cores that compilers were also using. These are the medians for an ordinary host's whole process, in one run each.

| An idle second | 0.3.0 | With hash chains, and fewer checks of the store |
|---|---|---|
| Processor time, ms | 0.95 | 0.31 |
| Wake-ups | 4.3 | 2.2 |

**A lone signature was no cheaper in those runs.** It cost 4.5 ms and 19 datagrams before, and 4.0 ms and 23 after. With 150 hosts to a shared core, pulses were late in both, and [grafts multiplied every message](lateness-makes-no-work.md).
That has since been changed, and not measured in the same way. In virtual time the median host now gets four datagrams, and checks 42 seals. A capture of 400 real hosts on the same cores still showed four to six copies of each certificate, probably because one late branch makes its neighbours wary.

## Options

A *check* below is that of 21 seals, and a pulse's eleven are 0.55 of one. All but the first and the chosen row are reasoned.

| Design | Checks for an idle second | Further checks for a lone signature | Why not |
|---|---|---|---|
| 0.3.0 | 1.1 | 2 | |
| One chain, which any progress ends | 0.02 | 2.9 | The block follows its certificate by about 280 ms, so in over half of the cases they fall in different slots, and each needs eleven new seals |
| That, and f+1 beats vouch for the block, which the host stores as covered | 0.02 | 1.9, and the later certificate | A host could not serve or export the end of its log, and would lose it at a restart |
| That, and f+1 beats vouch for the block's whole certificate, which the host stores unchecked | 0.02 | 1.9 | Each member makes its own certificate, so they would first have to agree on one |
| **A chain for each level of progress** | 0.02 | 2.1 | Chosen |
| The same with a Merkle tree over the ends | 0.02 | 2.1 | Each certificate and block would bring 700 bytes of paths. The plain list of ends is sent once |
| Delayed disclosure of keys (TESLA) | 0.02 | 1 | The log's safety would depend on clocks |

**Why blocks do not ride in the pulse.** That saves a check only while each pulse has seals anyway. Once pulses are hashed, the pulse that vouches for a block needs seals of its own, and the saving is a tenth.
It would also let f+1 keys of a retired committee give a sleeping host another order of the log, where today that takes 2f+1.

**One check is still possible.** A member's seal on a list could also cover two chain ends, one for "no more than this list" and one for "the next block is exactly this list". Hashes alone would then prove the order.
That needs a new kind of certificate, 32 more bytes for each signer, and hosts that keep a covered end of the log. It was not built.

## Choices

**A preimage has a fixed lag of one slot.** That is the usual lag, so no lease is shorter. A member with a greater lag sends only its sealed beat, and a pulse may mix both kinds.

**Only the usual course is foreseen.** In a stream of bugs, or after a command, members seal their beats as before, and start new chains once their progress has rested for a slot.

**The ends go down the tree once,** with the first pulse that needs them. A host that lacks any asks the sender of the pulse.
We first meant to spread them by themselves, and to keep each seat's newest. A traitor could then have sealed other ends for each half of the fleet, and made every pulse with its beat useless to one half.

**No switch for the upgrade.** Members make both forms, send both to the roots, and answer polls with the sealed one. A datacenter of 0.3.0 thus works as before. In one that is half upgraded, an old host below a new one takes that for silent, and polls a member in each slot.
An operator's command would have spared it that, but needs a new roster format, which breaks every program that reads rosters. A member pays for both forms, with 60 more datagrams a second. The sealed beats are still what members set their clocks by.

## How it is checked

`testing/models/preimages.pml` shows that a preimage says no more than a sealed beat, so that `lease.pml` covers it. The simulator's traitors overhear every preimage, and offer it with a later time or less progress.
Three bugs are planted: `preimage-without-quorum`, `one-chain-for-all-levels` and `preimage-used-again`. The tests in the simulator's `spent_preimages.rs` catch each. We did not try whether random seeds do.
The audit decodes no pulse, so it has nothing new to decode.

`testing/bench/load/rolling.py` upgraded 216 hosts from the program of d7b9108c, half a datacenter at a time, with a new bug every 1.1 s. Every host that was left running stayed ready, and both programs' audits passed.
The slowest enforced a bug after 1,063 ms, before any host ran the new program, and after 807 ms from then on.

Besides the seeds of the tests, the simulator ran 1,500 seeds from 9,000,000,000 and 1,000 from 21,000,000,000, with four seats, at e362cf47. Seed 9000001038 failed, with an entry that took 1.2 s.
A member's load of a build had been made to fail 130 ms before the timed outbreak, and it tried again only a second later. With the traitor, that left two members that could not replay. Gossip had no part in it. The first such pause is now 250 ms.

## A multi-signature was not built

A lone signature still costs a host two checks. Only a scheme without nonces is safe on a machine whose memory may be restored, and those that we know of are slower or do not fit.

| Scheme | Finding |
|---|---|
| BLS, by `blst` 0.3.17 | The check of 21 signers took 1.35 ms at best with short seals, and 1.5 ms with short keys, on a Xeon with IFMA. Today's takes 0.2 to 0.4 ms. [The first trial](certificates.md) found the same |
| MuSig2 | Its check took 57 µs in an earlier experiment. But a signer that is restored between its two rounds signs again with the same nonces, which gives its key away |
| MuSig-DN | Its nonces are deterministic, and each needs a zero-knowledge proof that is reported to take about a second. Not measured |
| Arctic, which is stateless | Each member would hold a secret for each of the 30 million sets of ten other seats, and the result does not show who signed. Not measured |
