# A guard reported a request whose signature was overridden

Ids: agent-10. Fixed.

**How it showed.** A request tripped two faults, and the first had a signature. After `cordon override --entry` on one host, that host reported the second, and the whole fleet got a new signature.

**Cause.** The guard refrained from reporting only if its verdict was `block`.

**Fix.** It reports no request that matches a signature, overridden or not. If such a request trips an undecided fault, it is unchecked.

**Test.** `a_request_whose_signature_is_overridden_gets_no_other` in `crates/tools/cordon/tests/holding.rs`.

**Cost.** A proxy that fails closed still refuses that request. `cordon override --service` lets it pass.
