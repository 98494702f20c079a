# The review of looking ahead

A host that looks ahead now outlasts silent senders and lost answers, and passes on only the handovers that it has checked.
The store now writes again, after a failed sync, everything that no sync had covered.
The first faults were found by reading the change, and the last by a check that this review added to the simulator.

## Three faults in looking ahead

Each has a test in `host/tests/host/certificates.rs` that failed before its fix. The simulator and the audit had missed them because neither yet aimed at looking ahead.

- **Silent liars could stop it.** Senders were asked one at a time, 100 ms apart, and one that never answered kept its place in the queue of 32 for up to eight epochs.
  Any peer that the host had once asked for a certificate could take a place. Now only neighbours and members can, a certificate expires after 2 s, and each turn doubles the number asked.
  We considered evicting from a full queue instead, but liars could then evict an honest sender before its answer came.
- **A lost question or answer was final.** That sender was never asked again, whatever it sent later. It is now asked again after 500 ms.
- **A liar could get an honest host shunned.** Handovers from before the host's own epoch were skipped, but kept. A host that had pruned its own copy served the liar's.

A true proof of the wrong committee also cost up to eight certificates, ten times a second, with no penalty. The digest is now compared before any seal is checked.

## A failed sync lost earlier writes

The simulator's checker now requires a cumulative signer's candidates to be on its disk. That failed 17 of 18,000 seeds. In each that we traced, a copied candidate had been written
without a sync, and a later sync had failed. The kernel then drops every dirty page, but the store repeated only its last flush. The same could happen to a block or a certificate.
The simulator had missed it because it looked on the disk only for votes and for the candidates of confirmations, which are synced as they are written. The audit's disks fill up, but their syncs do not fail.

The store now keeps unsynced frames in memory, up to 2 MiB, and a retry writes them too. Reading them back would cost no memory, but the kernel may have evicted those pages.

Two seeds still failed, each with a restart between the write and the next good sync. The new process cannot tell which pages are only in the cache. To close that, a start would have to drop the
file's cached pages or write its tail again, and either would slow every restart. It is a [documented limit](../../docs/threat-model.md#storage), and the checker excuses that case.

## What held

- No liar could make a host enforce a fake. A signature that is enforced ahead is settled by the log as any other is, and a member never seals or votes on the strength of one.
- The wait for cumulative precommits keeps its own copy of the block, and has a timer. It changes no rule for voting.
- `trusts_committee` does not delay readiness, which already waited for the anchor. A wiped host does not look ahead until it has reached its anchor's epoch, although it could start from the anchor's committee.
- The thread that checks pages holds no lock of ours during the check.

## What is left

- Beside one busy thread, 100 ms of work took 6.9 s at niceness 19, and 0.56 s at the earlier 7 (on a shared machine). At 0.25 ms a block, 5 s is then about 280 blocks without cumulative certificates, where it was 3,500.
  We kept 19, since it was chosen by runs at scale, and documented the limit.
- A certificate that a host passes on while looking ahead is taken as a claim to that height, so its neighbours may ask it in vain for blocks.
- Segmentation offload is now used only if the kernel knows the option. Linux before 4.18 would ignore it and join the datagrams. We had no such kernel to test on.
