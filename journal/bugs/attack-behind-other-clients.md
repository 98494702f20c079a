# Ordinary traffic makes a detector lose an attack

Ids: verdict-25. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** Beside 1,000 connections a second, a fault that came 2 s after its read got no signature.

**Cause.** The search replayed every newer client to reach the attacker.

**Fix.** A recording ends with an empty read from the client that the faulting thread was serving, which is tried first. Failing that, the search goes back through the clients 64 at a time. The same attack took 0.3 s in one run on a debug build.

**Test.** `an_attack_is_found_behind_clients_that_no_replay_gets_through`, in `minimising.rs` of `cordon-replay`.
