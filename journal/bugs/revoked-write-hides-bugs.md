# A revoked write hides every bug behind it

Ids: verdict-1, record-7. Fixed.

**Who found it.** An independent test of the sandbox, and one of the whole system.

**How it showed.** After one harmless write was revoked, `check` allowed a confirmed exploit that made it first. A new exploit behind it was answered `revoked`, and never signed.

**Cause.** A replay ended at its first faulting write, although servers let a revoked one go ahead.

**Fix.** A replay that ends at a write which the log lifts is repeated past such writes. [The decision](../decisions/behind-lifted-writes.md) has the rules for witnesses and audits. Behind a local override, a server's request is searched for known bugs, as a harness's was.

**Cost.** A request that makes a lifted write takes up to three replays in `check`.

**Test.** `lifts.rs` of `cordon-sandbox`.
