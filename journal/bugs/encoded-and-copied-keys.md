# A build accepts a URL-encoded key, and the backup of an operator's key

Ids: verdict-146. Fixed.

**Found by** following the leads of an independent attack on the sandbox.

**How it showed.** Every host could read a PEM key that was encoded for a URL or a form, and an `operator.key.bak` of mode 0644.

**Cause.** The header was sought only with a plain space, and only a name's last ending counted.

**Fix.** Both encoded headers are sought, and `.key` counts anywhere in a name.

**Test.** `secrets.rs` of `cordon-replay`.
