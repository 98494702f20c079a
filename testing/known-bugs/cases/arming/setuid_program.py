"""A setuid program obeyed a table that the user who started it had made.

Trigger: an ordinary user starts a program that is setuid root, under `cordon run` or from a server of their own.
Control: root's table arms that program, and the user's own arms an ordinary one.
Expected failure: the setuid program maps the user's table and mailbox.
"""

import shutil
import subprocess

from rig.program import CORDON, WORK, cordon
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
    if (count > 1) return execl(words[1], words[1], NULL);
    FILE *maps = fopen("/proc/self/maps", "r");
    int is_armed = 0;
    for (char line[512]; fgets(line, sizeof line, maps);) is_armed |= !!strstr(line, "memfd:cordon-");
    printf("%d %s", geteuid(), is_armed ? "armed" : "alone");
}
"""


@fixed_bug("clients-110")
def case():
    (folder := WORK / "public").mkdir()
    WORK.chmod(0o755)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "suid", "none", folder], check=True)
    (folder / "plain.c").write_text(SOURCE)
    cordon("cc", "-o", "plain", "plain.c", cwd=folder)
    shutil.copy(CORDON, folder / "cordon")
    shutil.copy(folder / "plain", folder / "setuid")
    (folder / "setuid").chmod(0o4755)

    def run(user, *command):
        words = ["./cordon", "run", "names", "--api", "none.sock", "--", *command]
        return subprocess.run(words, cwd=folder, user=user, capture_output=True, text=True, check=False)

    roots, own = run(0, "./setuid"), run(65534, "./plain")
    direct, executed = run(65534, "./setuid"), run(65534, "./plain", "./setuid")
    subprocess.run(["umount", "--lazy", folder], check=True)
    assert (roots.stdout, own.stdout) == ("0 armed", "65534 armed"), (roots, own)
    expect("only root may start it" in direct.stderr and not direct.stdout, "`cordon run` refuses the program")
    expect(executed.stdout == "0 alone", "the program ignores the user's table")
