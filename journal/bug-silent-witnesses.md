# Silent hosts delay or stop an attack that f+1 correct hosts reported

Ids: network-7. Open.

**How it shows.** In virtual time, eleven correct hosts of 4,000 detected a bug. With 95% silent it took up to 1.85 s, and with 99% it was not confirmed in two
minutes. Nor was one detector's, in a fleet of 1,200, when its first 512 witnesses were silent.

**Cause.** The reports of different detectors are never added together, so each must find f witnesses itself. It asks only 512 hosts, always the same, in waves
that keep their size while their waits grow.

**The fix to try.** Walk the whole fleet, and double each wave. Ask with a small message first. Let members tell the detectors of one signature about each
other.

**Test.** `eleven_correct_reports_are_enough_however_many_hosts_are_silent` and `silencing_a_detectors_first_witnesses_does_not_make_it_late`, in
`crates/protocol/host/tests/host/known_bugs/confirmation.rs`.
