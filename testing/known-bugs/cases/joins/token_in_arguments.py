"""The command that `cordon init` tells each founder to run shows the token to every local user.

Trigger: a founder runs the command as it is printed, and waits for the others.
Control: if the token comes from standard input, the user `nobody` cannot see it.
Without the fix: `nobody` reads the token from the command's arguments.
"""

import re
import subprocess

from rig.fleet import founding_token
from rig.program import CORDON, WORK, spawn, wait_for
from rig.verdict import expect, fixed_bug


def shows_token(command, folder, token):
    words = {"cordon join": f"exec {CORDON} join", "HOME": str(WORK / "h0"), "NAME": "h0", "IP:PORT": "127.0.0.1:7400"}
    for word, value in words.items():
        command = command.replace(word, value)
    with open(folder / "home.token") as file:
        join = subprocess.Popen(command, shell=True, stdin=file, cwd=folder)

    def arguments():
        return subprocess.run(["cat", f"/proc/{join.pid}/cmdline"], user=65534, capture_output=True, text=True).stdout

    seen = wait_for(lambda: (text := arguments()).startswith(CORDON) and text)
    join.kill()
    join.wait()
    return token in seen


@fixed_bug("operator-25")
def case():
    folder = WORK / "fleet"
    init = spawn("init", "--dir", folder, "--listen", "127.0.0.1:7399", "--committee", 4, "--datacenter", "home=6")
    token = founding_token(init, folder)
    printed = wait_for(lambda: re.search(r"(cordon join .*)\n", init.said()))[1]
    assert not shows_token("cordon join - --dir HOME --name NAME --address IP:PORT", folder, token)
    expect(not shows_token(printed, folder, token), "the printed command keeps the token from other users")
