# A build packs keys in odd layouts, and a link to a hidden file

Ids: verdict-95. Fixed.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** A key after long comments, a key in short lines and a link to `.env` were packed.

**Cause.** The search wanted a long line near the header, and any link within the folder was followed.

**Fix.** Plain lines of base64 anywhere in the block count. A link to a hidden file is refused unless it is listed.

**Test.** `secrets.rs` of `cordon-replay`.
