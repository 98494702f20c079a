# Small fleets miss their deadlines on an overloaded machine

Ids: outside-27. Open.

**How it shows.** Three runs of the full audit that overlapped, at 9fe8e970, [missed deadlines in 26 of their 33 fleets](../runs/promise-history.md#the-long-runs-at-9fe8e970).
At c5de2795 it ran with seeds 7 and 1, one after the other, on twelve cores of its own, and [10 of 22 fleets missed some](../runs/promise-history.md#its-latest-long-runs). The worst outbreak took 15 s to confirm, and 27 s to reach every log.
In three later runs on eight shared cores, every fleet that reached a verdict missed some.

**Cause.** Agents that wait for a core or for the disk are late. The twelve fleets that kept every deadline all had time to spare on their cores.
Eight that did not ran while `31-seats` did, and their own work filled all twelve cores, above all after floods. That looks like [outside-7](outbreak-behind-backlog.md) and [outside-23](overload-does-not-end.md).
The audit's relays then lose millions of datagrams, so these runs still cannot tell Cordon's share of the delay from the audit's. One run also met a stall of the disk.
Of the other two fleets, one was late while the hypervisor took a quarter of the cores. The other waited for more than f nominees that had been killed, which is not this bug.

[The final check of 0.4.0](../runs/final-promise-check.md) shared its cores with other work, and 40 of its 1,081 outbreaks were late, 30 of them with 31 seats. Seventeen checks were answered `unchecked` with `busy`, at least ten of them during an upgrade. One hold took 2.1 s.

[One miss among liars](late-under-bad-leaders.md) probably has the same cause.

**The unanswered requests.** In the earlier runs, a host left ten requests for a candidate unanswered, although it had that candidate on its disk. That did not happen again in the 48 parts of the later runs, and its cause is not known.
One guess comes from reading `reply_limiter.rs`, and has not been tested. A peer is charged eight times a read's processor time for each account that is in debt, with no upper limit. So one very slow read could silence a member towards an operator for seconds.

**What is left to do.** No fix was tried. `31-seats`, `large-inputs` and `races` have to be run one at a time, on an idle machine. No run has shown that the present code keeps their deadlines.

**Test.** `testing/known-bugs/cases/deadlines/late_when_overloaded.py` is expected to fail. Thirty hosts on two cores confirmed each bug within 0.1 s. With 24 busy processes on each core, they took up to 6.5 s, and lost nothing.
With six on each core they were in time, at 0.58 s. The case does not show the unanswered requests.
