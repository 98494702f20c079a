"""The lab reports a broken promise for a bug that an earlier signature already covers.

Trigger: two bugs of a scenario overrun one block.
Control: the same scenario passes if each has a block of its own.
Without the fix: the lab waits for the second bug's exact name.
"""

from rig.program import attempt
from rig.services import build_service
from rig.verdict import expect, fixed_bug

HARNESS = """
#include <stdlib.h>
#include <string.h>
char *volatile block;
int LLVMFuzzerTestOneInput(const char *data, size_t size) {
    if (!size) return 0;
    block = SHARED || *data == 'c' ? malloc(16) : calloc(1, 16);
    if (*data == 'c') memcpy(block, data, size);
    if (*data == 's') memset(block, 0, size);
    free(block);
    return 0;
}
"""


def lab_passes(shared):
    folder = build_service("app", HARNESS.replace("SHARED", str(shared)), version=shared)
    (folder / "legit").mkdir()
    (folder / "legit/0").write_text("calm")
    scenario = f'hosts = 20\ncommittee = 4\nduration = "5s"\nservices = ["{folder}"]\n'
    for at, bug in (1, "copy"), (3, "set"):
        scenario += f'[[event]]\nat = "{at}s"\ndo = "outbreak"\nservice = "app"\nbug = "{bug}"\nreporters = 2\n'
        (folder / "attack" / bug).mkdir(parents=True)
        for number in range(20):
            (folder / "attack" / bug / str(number)).write_text(bug[0] * (30 + number))
    (file := folder.with_suffix(".toml")).write_text(scenario)
    return attempt("lab", "run", file, "--out", folder.with_suffix(".out")).returncode == 0


@fixed_bug("lab-2", alone=True)
def case():
    assert lab_passes(shared=0)
    expect(lab_passes(shared=1), "a bug that is covered already breaks no promise")
