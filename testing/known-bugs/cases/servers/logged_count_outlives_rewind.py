"""An attack stores a column with `%n`, and is then rewound.

Trigger: the format is that of a line for standard error.
Control: the store is undone if the format is `snprintf`'s.
Before the fix: the store stayed, though the rest of the attack was undone.
"""

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
int lines, column;
char text[64];
/* The planted bug. */
__attribute__((noinline)) static void greet(char *s) { char name[8]; sink = *(volatile char *)strcpy(name, s); }
static void do_FORMAT(char *s) { lines++, snprintf(text, sizeof text, "name: %n%s\n", &column, s), greet(s); }
static void do_LOG(char *s) { lines++, fprintf(stderr, "name: %n%s\n", &column, s), greet(s); }
static void do_REPORT(char *s) { dprintf(1, "%s: %d lines, column %d\n", s, lines, column); }
"""
ATTACK = b" " + b"!" * 20


@fixed_bug("undo-384")
def case():
    folder = command_server("columns", SOURCE)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"LOG" + ATTACK)
    server = armed_server(fleet.hosts[-1], folder)
    for command in b"FORMAT", b"LOG":
        assert not server.serves(command + ATTACK) and server.serves(b"REPORT " + command)
    said = server.process.said()
    assert "FORMAT: 0 lines, column 0" in said and "LOG: 0 lines" in said
    expect("LOG: 0 lines, column 0" in said, "the whole attack is undone")
