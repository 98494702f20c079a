# Evidence holds other clients' tokens if one draw of random bytes made them all

Ids: verdict-380. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A server filled a pool with one `getrandom` of 256 bytes, and gave each login 16 of them. The attack needed only its own token. The evidence held those of all five other clients, whether they logged in before or after the attacker. Release 0.2.0 does the same.

**Cause.** The minimiser kept or dropped an `Event::Random` whole. `Draft::input` gives only reads, so `minimise/overwrite.rs` never tried the bytes of a draw.

**Fix.** A last step overwrites the draws that stay, four bytes at a time, with made-up bytes that look random. It has the limit that words have.

**Cost.** A replay for each four bytes that the fault needs. Up to three bytes beside those can stay. A seed that the fault needs stays too, with all that the server derives from it.

**Test.** `testing/known-bugs/run verdict-380`.
