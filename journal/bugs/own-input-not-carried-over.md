# An upgrade replayed a peer's input, and not the host's own

Ids: network-19. Fixed.

**How it showed.** A liar handed a host an exploit of a bug, and the host then accepted its detector's exploit of the same bug. An upgrade came before the log had the signature. Only the liar's input
was replayed on the new build. If only the detector's tripped there, the detection was ignored until the host restarted.

**Cause.** The input that is carried over came from the submission, which keeps the first input unless a later one is cheaper.

**Fix.** The host keeps the first input that it accepted for each open signature, and replays that too.

**Cost.** A second input for such a signature, which counts towards the limits on submissions.

**Test.** `an_upgrade_replays_a_hosts_own_input_though_it_was_submitting_a_peers`, in `crates/protocol/host/tests/host/upgrades.rs`.
