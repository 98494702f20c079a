# An import silently has every host observe new signatures, if the excepted host had joined again

Ids: tools-155. Fixed.

**Found by** an independent test of the fixes to imports.

**How it shows.** A fleet enforced new signatures on one host first, with `observe --new --except`. In the lost end that host left, joined again and was excepted again. The import removed the host, and gave `observe --new` for every host. It asked only for the join, and succeeded after that. No host then blocked a new signature.

**Cause.** `lost_end::give` drops the hosts that this fleet lacks, and ignores the flag from `translate` that says so. The next run takes that command for a later decision. An `observe --entry --except` is not mended by a later run either, but the first run does name it.

**Fix.** A lost `observe --new` is given again only once this fleet has every host and datacenter that it names. Until then, or until an operator gives another, each import names it and exits with 1. `observe --entry` is unchanged.

**Test.** [`import_drops_a_rejoined_host.py`](../../testing/known-bugs/cases/upgrades/import_drops_a_rejoined_host.py).
