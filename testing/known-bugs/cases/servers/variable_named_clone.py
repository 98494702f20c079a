"""A correct program crashed if one of its shared libraries had a global variable named `clone`.

Trigger: a plain library adds to its own `int clone`.
Control: the program works if it is built plainly, or if the variable has another name.
Expected: the build by `cordon cc` works too.
"""

import subprocess

from rig.program import WORK, cordon
from rig.verdict import expect, fixed_bug


def plain(*words):
    subprocess.run(["clang-19", *words], check=True)


def protected(*words):
    cordon("cc", *words)


def works(build, name):
    (WORK / "library.c").write_text(f"int {name};\nint count(void) {{ return ++{name}; }}\n")
    (WORK / "main.c").write_text("int count(void);\nint main(void) { return count() != 1; }\n")
    plain("-shared", "-fPIC", "-o", WORK / "library.so", WORK / "library.c")
    build("-O2", "-o", WORK / "main", WORK / "main.c", WORK / "library.so")
    return subprocess.run([WORK / "main"]).returncode == 0


@fixed_bug("cc-140")
def case():
    assert works(plain, "clone") and works(protected, "copy")
    expect(works(protected, "clone"), "the program works")
