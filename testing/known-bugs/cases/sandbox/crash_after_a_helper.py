"""A crash gets no signature if the stand-in for another program turns its request away.

Trigger: before its null pointer, a request gives up if `uname` prints nothing, or if `grep` finds a banned name.
Control: the real server reaches the crash with both. A crash after a helper that the request ignores is accepted.
Expected failure: each detection is refused.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
long first, *items[2] = {&first};
#define PLANTED_BUG sink = *items[*text == '1']
__attribute__((noinline)) void do_ignore(char *text) { system("true"); PLANTED_BUG; }
__attribute__((noinline)) void do_login(char *text) {
    if (system("grep -q mallory /etc/passwd") == 0) return;
    PLANTED_BUG;
}
__attribute__((noinline)) void do_greet(char *text) {
    char name[256];
    FILE *helper = popen("uname", "r");
    if (helper) {
        const char *line = fgets(name, sizeof name, helper);
        pclose(helper);
        if (!line) return;
    }
    PLANTED_BUG;
}
"""


@open_bug("verdict-280")
def case():
    folder = command_server("app", SOURCE)
    host = LabFleet(services=[folder]).split()[1][0]
    assert wait_for(lambda: host.keeps(b"ignore 1"))
    for command in (b"login", b"greet"):
        server = Server(host, folder)
        assert server.serves(command + b" 0") and not server.serves(command + b" 1")
        code = wait_for(lambda it=command: (code := host.detect(it + b" 1")[0]) not in (0, 429, 503) and code)
        expect(code in (200, 202), f"the crash in {command.decode()} is accepted")
