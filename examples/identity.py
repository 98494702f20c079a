"""A throwaway key and certificate. Every host receives a service's files, so a real key must never be used there."""
import shutil
import subprocess
from pathlib import Path

import prepare

FILE = "identity.pem"


def write(work: Path, root: Path) -> None:
    """Puts the same identity in every server's folder."""
    make(work)
    shutil.copy(work / FILE, root)


def make(folder: Path) -> None:
    """Gives this folder an identity of its own, as a live server has another than its build."""
    made = folder / FILE
    if not made.exists():
        subprocess.run([prepare.SCRIPTS / "need", "openssl"], check=True)
        subprocess.run(["openssl", "req", "-config", "/dev/null", "-x509", "-nodes", "-newkey", "ec", "-pkeyopt",
                        "ec_paramgen_curve:P-256", "-subj", "/CN=site.example", "-keyout", made, "-out", made],
                       check=True, capture_output=True)
