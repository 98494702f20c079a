"""An attack gets no signature if the server repeats a non-blocking read until input comes.

Trigger: a detector that retries at once on EAGAIN is attacked.
Control: one that sleeps between its tries gets the same attack signed.
Expected failure: the detector stops the attack, but no signature comes.
"""

from rig.fleet import LabFleet
from rig.names import NAME, SOURCE, signatures
from rig.program import wait_for
from rig.servers import MAIN, Server, command_server
from rig.verdict import eventually, expect, open_bug

RETRY = r"""
#include <errno.h>
#include <sys/socket.h>
#include <unistd.h>
static long retry(int client, void *to, size_t bytes) {
    long length;
    while ((length = recv(client, to, bytes, MSG_DONTWAIT)) < 0 && errno == EAGAIN) if (SLEEPS) usleep(1000);
    return length;
}
"""


def attack(host, folder):
    """Returns a test of whether the attack has been signed."""
    host.service = folder.name
    server = Server(host, folder, "always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    assert server.serves(b"NAME ada") and not server.serves(NAME)
    return lambda: signatures(host) == [1]


@open_bug("clients-141", alone=True)
def case():
    main = MAIN.replace("read(", "retry(")
    control, trigger = (command_server(f"retry{it}", SOURCE + RETRY, main, [f"-DSLEEPS={it}"]) for it in (1, 0))
    fleet = LabFleet(services=[control, trigger])
    wait_for(attack(fleet.hosts[-1], control))
    expect(eventually(attack(fleet.hosts[-2], trigger)), "the attack is signed")
