# An attack that fills a table gets no signature

Ids: verdict-92. Open.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** 257 requests that each added a key, and one that listed them, were never signed.

**Cause.** Stand-ins copied words only from the last read, so none added a key, and time ran out.

**Tried.** Copying from the last two needed reads signed it in 1.3 s. But a test of overwritten padding then failed, probably because the second read stays as it is.

**Test.** None in the project yet.
