# A folder with no secret is refused

Ids: verdict-96. Partly fixed.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** A text that named a key's header before a long path did not build. Nor did a checksum of mode 0640, or a listed folder with a link out of it.

**Cause.** Paths and checksums look like keys.

**Fix.** A run with no capital is no key, and nor is a `.sha256` file. A path with capitals, and a private checksum under another name, are still refused. The link is refused on purpose until its target is listed.

**Test.** `secrets.rs` of `cordon-replay` covers the path. Its expected failure is `a_path_with_capitals_after_a_keys_header_is_no_key`.
