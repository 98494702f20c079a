# A folder with no secret is refused

Ids: verdict-96. Partly fixed.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** A text that named a key's header before a long path did not build. Nor did a checksum of mode 0640, or a listed folder with a link out of it.

**Cause.** Paths and checksums look like keys.

**Fix.** A run is no key unless an eighth of it is capitals, which a line of 64 random digits misses about once in ten million. Nor is a `.sha256` file. A private checksum under another name is still refused: it has the same bytes and mode as an operator's key, so no rule can tell them apart. The link is refused on purpose until its target is listed.

**Test.** `secrets.rs` of `cordon-replay` covers the path. Its expected failure is `a_private_checksum_is_no_key`.
