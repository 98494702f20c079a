"""`cordon keygen` on a full disk leaves an empty key file, which every later run refuses.

Trigger: the file system has no space left at the first run, and has some at the second.
Control: the first run fails. A key that exists is kept, even on a full disk.
Before the fix: the second run failed too, for an operator's key and for a host's.
"""

import subprocess
from contextlib import suppress

from rig.program import WORK, attempt, cordon
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-450")
def case():
    disk = WORK / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", disk], check=True)
    kinds = ("operator", "host")
    for kind in kinds:
        cordon("keygen", kind, disk / f"old-{kind}")
    old = {it: it.read_bytes() for it in disk.rglob("*") if it.is_file()}
    with suppress(OSError):
        (disk / "filler").write_bytes(bytes(1 << 20))
    for kind in kinds:
        attempt("keygen", kind, disk / f"old-{kind}")
        assert attempt("keygen", kind, disk / kind).returncode == 1
    assert all(it.read_bytes() == key for it, key in old.items())
    (disk / "filler").unlink()
    for kind in kinds:
        expect(attempt("keygen", kind, disk / kind).returncode == 0, f"the {kind}'s key is made once there is space")
