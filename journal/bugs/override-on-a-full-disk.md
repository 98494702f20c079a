# An override can neither be given nor cleared on a full disk

Ids: tools-426. Open. Ids: tools-451. Fixed.

**Found by** an independent test of the operator's tools, with a full file system under `keys`.

**How it shows.** `cordon override --entry` and `--clear` both exited with 1, and advised running them as root. The guard went on as before. 0.2.0 does the same. A full disk can also pause the committee, and an override is then the only way to lift a signature.

**Cause.** Each change writes a new file, and renames it over `keys/override.toml`.

**Fix, for tools-451.** If an empty override cannot be written, the file is removed, which needs no space, and which every version reads as no override. The advice now follows the error: to free space on a full disk, and to run as root only if permission is denied. A first version always removed the file, which broke the case of agent-20: that waits for the new one.

**Still open, as tools-426.** An override cannot be given or changed until some space is free.

**Untried.** Keep a spare file whose blocks can be overwritten, as for `keys/spare-clocks`. That is a new stored file. Writing over `override.toml` itself would not do: most hosts have none, and a torn one stops the agent's next start.

**Test.** [`override_on_a_full_disk.py`](../../testing/known-bugs/cases/operators/override_on_a_full_disk.py), an expected failure. Its controls cover tools-451.
