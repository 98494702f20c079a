"""A `main` with over 512 variables is armed while it runs.

Trigger: the bug is in the loop of such a `main`.
Control: a server that starts after the signature stops the exploit.
Before the fix: the running server served it. Its variables did not fit the buffer that leads to the checked copy.
"""

from rig.names import LISTENING, names_fleet, signatures
from rig.program import wait_for
from rig.servers import Server
from rig.verdict import expect, fixed_bug

SETTINGS = "".join(f"int s{n} = {n};" for n in range(600))
ARE_INTACT = " && ".join(f"s{n} == {n}" for n in range(600))
LOOP = """
    for (int client;; close(client)) {
        char request[256] = "", *volatile name = malloc(8);
        if (read(client = accept(listener, 0, 0), request, sizeof request - 1) <= 0) continue;
        strcpy(name, request); /* The planted bug. */
        if (ARE_INTACT) send(client, "ok", 2, MSG_NOSIGNAL);
    }
}
""".replace("ARE_INTACT", ARE_INTACT)
EXPLOIT = b"x" * 12


@fixed_bug("cc-37")
def case():
    fleet, folder = names_fleet(LISTENING + SETTINGS + LOOP, ["-O0"])
    running = Server(host := fleet.hosts[0], folder)
    fleet.confirm(EXPLOIT)
    wait_for(lambda: signatures(host) == [1])
    assert not Server(host, folder).serves(EXPLOIT) and running.serves(b"ada")
    expect(not running.serves(EXPLOIT), "the running server stops the exploit")
