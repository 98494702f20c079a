# Hosts with no sandbox took seats and volunteered as witnesses

Ids: core-2, stress-8, clients-18, stress-12. Fixed.

Independent tests of the core, of the fleet under stress and of the clients each found it.

**How it showed.** With f+1 such members nothing was confirmed, and `cordon status` said that the committee could confirm. Among many such hosts, a large exploit took over 20 s to find its witnesses.

**Cause.** The failed check of the machine only set a gauge. The protocol never learned of it.

**Fix.** [One function judges what a host can do](../decisions/what-a-host-can-do.md). A host with no sandbox accepts no seat, and is silent when asked to witness. A member says `no_sandbox`, and resigns after `replace_after`. A build whose sandbox does not start counts in the same way, so a build that starts nowhere makes the status say PAUSED until it is retired.

**Tests.** `testing/sim/tests/scripts/fitness.rs`, and the case `operators/member_without_sandbox.py`.
