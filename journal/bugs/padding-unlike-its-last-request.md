# An attack that fills a table gets no signature

Ids: verdict-92. Fixed.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** 257 requests that each added a key, and one that listed them, were never signed.

**Cause.** Stand-ins copied words only from the last read, so none added a key, and time ran out.

**Tried.** Copying from the last two needed reads signed it in 1.3 s. But a test of overwritten padding then failed, probably because the second read stays as it is.

**Fix.** Among over 64 different reads, text is first overwritten word by word, which keeps the commands and keeps the keys different. Other reads get stand-ins that copy what a neighbour has too. That may be a victim's cookie, but [the last step](counted-requests-leave-the-host.md) overwrites it.

**Tests.** `recordings/attack_fills_a_table.py` in `testing/known-bugs/cases`, which depends on real time, and `requests_that_fill_a_table_still_fill_it_when_they_are_overwritten` in `cordon-replay`.
