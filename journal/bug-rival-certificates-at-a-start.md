# A host that starts between rival certificates is ready with the shorter

Ids: committee-11. Open.

**How it shows.** In the simulator, a traitor gave a wiped host the shorter of two certificates with one number. The host was ready, and allowed the other's bug
for 97 to 134 ms, in 8 of 8 seeds.

**Cause.** An attestation names a certificate only by its number, and a host takes only the first certificate of each number.

**The fix to try.** A member that has sealed a list which lacks something in its newest certificate knows that another must follow. Let it attest the next
number, or wait for it.

**Test.** `testing/sim/src/adversary/known_bugs/rival_start.rs`.
