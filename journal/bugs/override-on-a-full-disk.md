# An override can neither be given nor cleared on a full disk

Ids: tools-426. Open.

**Found by** an independent test of the operator's tools, with a full file system under `keys`.

**How it shows.** `cordon override --entry` and `--clear` both exited with 1, and advised running them as root. The guard went on as before. 0.2.0 does the same. A full disk can also pause the committee, and an override is then the only way to lift a signature.

**Cause.** Each change writes a new file, and renames it over `keys/override.toml`.

**Untried.** Keep a spare file whose blocks can be overwritten, as for `keys/spare-clocks`.

**Test.** [`override_on_a_full_disk.py`](../../testing/known-bugs/cases/operators/override_on_a_full_disk.py), an expected failure.
