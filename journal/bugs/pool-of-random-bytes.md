# Evidence holds other clients' tokens if one draw of random bytes made them all

Ids: verdict-380. Open.

**Found by** an independent test of protected servers.

**How it shows.** A server filled a pool with one `getrandom` of 256 bytes, and gave each login 16 of them. The attack needed only its own token. The evidence held those of all five other clients, whether they logged in before or after the attacker. Release 0.2.0 does the same.

**Cause.** The minimiser keeps or drops an `Event::Random` whole. `Draft::input` gives only reads, so `minimise/overwrite.rs` never tries the bytes of a draw.

**Test.** `testing/known-bugs/run verdict-380` is an expected failure.
