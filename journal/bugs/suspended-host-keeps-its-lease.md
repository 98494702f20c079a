# A host that was suspended keeps its lease

Ids: core-380. Fixed.

**Found by** an independent test of the core.

**How it shows.** A host slept for 12 s, in which the fleet confirmed a bug. When it woke it said `ready`, and answered that exploit with a plain `allow`. That lasted 0.27 s if its link was back at once, and 3.6 s if not. A host that was only stopped with SIGSTOP did neither. 0.2.0 does the same. It breaks D3 and D30, and the five seconds of [section 10](../../docs/safety.md#10-staying-current).

No machine was really suspended. The test stops the agent, and a preloaded library takes that time off `CLOCK_MONOTONIC` alone, as Linux does in a suspend.

**Cause.** The lease is measured by `Instant`, which is `CLOCK_MONOTONIC` (`Agent::standing`, `Engine::now`). So the sleep uses none of it up, however long it was. The engine sees the wall clock jump, but only passes on the new date.

By reading, the same lease lets such a host tell a detector `not_an_exploit` or `revoked` by builds and revocations that are out of date.

**Fix.** The agent measures the protocol's time by `CLOCK_BOOTTIME`, so a suspension is to it what SIGSTOP is. A pause that a hypervisor hides from all the machine's clocks is a clock that loses time, which section 10 does not allow for.

**Test.** `testing/known-bugs/run core-380`.
