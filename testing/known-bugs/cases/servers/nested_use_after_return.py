"""A signed use after return passed if the request nested a recursion a little deeper.

Trigger: the variable belongs to the third call of a recursion, or a later one.
Control: the confirmed attack is stopped, and a harmless request is served at that depth.
Before the fix: the variant wrote to the dead variable, and was answered.
"""

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static char *volatile kept;
__attribute__((noinline)) void keep(char *token) { kept = token; }
__attribute__((noinline)) void parse(const char *text) {
    char token[32] = {*text};
    if (*text == '(') parse(text + 1);
    else keep(token);
    if (*text == '(' && text[1] == '?') *kept = 1; /* The same bug, within the recursion. */
    sink += (long)token;
}
static void do_PARSE(char *text) { parse(text); if (strchr(text, '!')) *kept = 1; /* The planted bug. */ }
"""


@fixed_bug("cc-302")
def case():
    fleet = LabFleet(services=[folder := command_server("parser", SOURCE)])
    fleet.confirm(b"PARSE !")
    server = armed_server(fleet.hosts[-1], folder)
    assert not server.serves(b"PARSE !") and not server.serves(b"PARSE (!")
    for depth in (2, 5, 20):
        nested = b"PARSE " + b"(" * depth
        assert server.serves(nested + b"x")
        expect(not server.serves(nested + b"!"), f"the variant at depth {depth} is stopped")
        expect(not server.serves(nested + b"?"), f"the use by the caller at depth {depth} is stopped")
