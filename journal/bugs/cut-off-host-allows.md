# A host that was cut off allowed confirmed attacks, and a datacenter called itself ready

Ids: outside-2. Fixed.

**How it showed.** A lone host that knew that it was isolated gave a plain `allow`, so a confirmed attack passed `--fail closed`. Hosts that
were cut off together said `ready: true` for as long as the cut lasted.

**Cause.** Any packet from any host counted as contact with the fleet, and the guard ignored isolation.

**Fix.** Each host probes the committee, and is ready only while f+1 members answer with a log and a certificate that it has too. That number includes a
correct member and meets every quorum, and a committee that has only lost its quorum still has it. A host without that word probes 48 random ordinary hosts. If it
cannot reach two thirds of them either, it is isolated, and what it would allow is `unchecked`. So a committee that is wholly down does not stop the fleet's traffic.
The API's threads hold this as a lease of 5 s that the engine renews, so a stuck engine has the same effect. An override of the service, or observe-only mode, still allows.

The first version had two holes. With no liar, f+1 members that were cut off after they had precommitted a handover kept their side ready while the next committee confirmed signatures.
A member now answers a probe only if it would attest its height. And an isolated host gave a plain `allow` to a request that matched an overridden entry, whatever else it tripped. That is now `unchecked` too.

**Tests.** `contact` in `testing/sim/tests/scripts`, `health` in `crates/protocol/host/tests/host`, and the end of the transcript `health.md`.
Three tests in each of the first two fail if any packet counts as contact, and the transcript fails if the guard ignores the lease.

**Cost.** Two new messages. [A later fix](cut-off-with-members.md) set their present rate.
With `--fail closed`, a host that is cut off for over 5 s now refuses its traffic. So does every host, if fewer than f+1 members answer and about a third of the ordinary hosts are down too.
A committee that is stuck in the middle of a handover leaves every host at `no_committee`.

**The sample was a mistake, and is gone.** Nine ordinary hosts of twelve, cut off from a committee that went on confirming, answered each other's probes and gave a confirmed exploit a plain `allow`.
We had guessed that a silent committee is nearly always a dead one, and had put the fleet's traffic first. But the operator has already made that choice, with `--fail`, and the sample overruled it.
A host without f+1 members is now isolated, whatever else it reaches. Observe-only mode is no exception either, because the host may have missed its end. Only a local override still allows.
That deleted the sample, `no_committee` and one of the lease's two times. The host's `Lease` now decides readiness alone, where the agent had derived it twice more.
The verdict is `unchecked`, and no longer `allow` with a mark, so that a client which reads one field cannot fail open unawares.
The test is `testing/known-bugs/cases/network/majority_cut_from_committee.py`. The cost is that `--fail closed` refuses all traffic while 2f+1 members are down, or stuck in a handover, for over 5 s.

A host that only lacks a module is not ready, but it has every signature. It still allows what needs no replay by that module, or each enrolment would interrupt every other service.

**What remains.** A host cannot tell a committee that has lost its quorum from a partition in which traitors answer on both sides. It then goes on allowing. [The threat model](../../docs/threat-model.md#the-network) says so.
