"""An attack gets no signature if the server first tries an empty pipe a few hundred times.

Trigger: it tries a non-blocking pipe 400 times before each request, or 100 times before an urgent one.
Control: the real server stops the attack, and one behind 100 tries is signed.
Expected failure: `check` allows it, although it trips that same bug.
"""

from rig.fleet import LabFleet
from rig.servers import MAIN, Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <fcntl.h>
#include <unistd.h>
static int orders[2];
__attribute__((constructor)) static void start(void) { pipe2(orders, O_NONBLOCK); }
static void look_for_orders(int tries) { for (char order; tries-- && read(orders[0], &order, 1) < 0;); }
void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
"""


@fixed_bug("verdict-186")
def case():
    main = MAIN.replace("LLVMFuzzer", "look_for_orders(request[5] == '!' ? 100 : 400); LLVMFuzzer")
    folder = command_server("app", SOURCE, main)
    fleet = LabFleet(services=[folder])
    host, attack = fleet.split()[1][0], b"name " + b"A" * 40
    fleet.confirm(b"name !" + b"A" * 40)
    server = Server(host, folder, "always")
    assert server.serves(b"name ada") and not server.serves(attack)
    expect(host.verdict(attack)["verdict"] != "allow", "the exploit is not allowed")
