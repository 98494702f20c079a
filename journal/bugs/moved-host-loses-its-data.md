# A host that has moved does not come back from a lost disk

Ids: core-17, core-19. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A host that had moved, and then lost `data`, stayed at `catching_up`, or did not start if another host had its old port (core-17). So did a wiped host at an address that the log lacked, once every founder had renewed its keys (core-19).

**Cause.** With an empty log the host listened at the roster's address, which its peers had forgotten. And it dropped a challenge from any peer that the roster did not know, so its new address was never confirmed. Mending that showed a third cause: once it had the log, the members that discovery had found still answered under provisional ids, so it ignored the certificate that it had asked them for.

**Fix.** `keys/peers` now lists the host itself. A host whose log is shorter than it once was listens there, or else at `joined_at`, until it has caught up. It echoes the challenge of any peer that discovery has found, and hears a peer under its own id as soon as the log confirms it.

**Cost.** None was measured. The file's format is the same.

**Test.** `testing/known-bugs/run core-17`.
