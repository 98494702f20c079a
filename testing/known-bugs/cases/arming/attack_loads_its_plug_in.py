"""A signed attack passes if its own request loads the library that has the bug.

Trigger: the server forks for each client, and loads a plug-in when a request first needs it.
Control: the attack is stopped if an earlier request of the same client has loaded the plug-in.
Before the fix: every attack that comes first on its connection is carried out and answered.
"""

import shutil
import socket

from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK, cordon, wait_for
from rig.servers import MAIN, Server, armed_server, command_server
from rig.verdict import expect, fixed_bug

PLUG_IN = """
#include <stdlib.h>
void greet(char *s) {
    volatile char *name = malloc(16);
    for (long at = 0; s[at]; at++) name[at] = s[at];
}
"""
SOURCE = f"""
#include <dlfcn.h>
static void (*greet)(char *);
static void do_NAME(char *s) {{
    if (!greet) greet = dlsym(dlopen("{WORK}/greet.so", RTLD_NOW), "greet");
    greet(s);
}}
"""
FORKING = MAIN.replace("for (long length;", "if (fork()) { close(client); continue; }\nfor (long length;")
FORKING = FORKING.replace("}\n        close(client);", "}\n_exit(0);")
ATTACK = b"NAME " + b"x" * 18


@fixed_bug("cc-510")
def case():
    (WORK / "greet.c").write_text(PLUG_IN)
    cordon("cc", "-O2", "-shared", "-fPIC", "greet.c", "-o", "greet.so")
    folder = command_server("lazy", SOURCE, FORKING)
    shutil.copy("greet.so", folder)
    with open(folder / "service.toml", "a") as settings:
        settings.write(f'files = {{ "{WORK}/greet.so" = "greet.so" }}\n')
    fleet = LabFleet(services=[folder])
    detector = Server(fleet.hosts[0], folder, "always")
    wait_for(lambda: any(it["detector"] for it in fleet.hosts[0].status().get("servers", [])))
    assert not detector.serves(ATTACK)
    server = armed_server(fleet.hosts[1], folder)
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE) as client:
        client.sendall(b"NAME ada")
        assert client.recv(2) == b"ok"
        client.sendall(ATTACK)
        assert not client.recv(2)
    for _ in range(3):
        expect(not server.serves(ATTACK), "an attack that loads the plug-in is stopped")
