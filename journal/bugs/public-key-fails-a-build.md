# A public key fails a build

Ids: verdict-152. Fixed.

**Found by** an independent review of fixes to the sandbox.

**How it showed.** A build refused a `release.key.pub` of 64 hex digits as a fleet's private key.

**Cause.** A regression from [seeking `.key` anywhere in a name](encoded-and-copied-keys.md).

**Fix.** A name that ends in `.pub` is exempt, as one that ends in `.sha256` is.

**Test.** `a_fleets_keys_are_refused_and_its_other_files_are_left_out`.
