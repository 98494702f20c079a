"""An armed parser overflows its stack if its handlers have the type of `strcpy` or `memcpy`.

Trigger: each handler takes two pointers, returns one, and ends by calling the next through a table.
Control: a dormant server parses the same text, and so does an armed one whose handlers return a number.
Before the fix: a server that was armed for another bug dropped the request, and so did a detector.
"""

from rig.fleet import LabFleet
from rig.names import SOURCE, TOWN
from rig.servers import Server, armed_server, command_server
from rig.verdict import expect, fixed_bug

PARSER = r"""
typedef RESULT KIND_step(long *, const char *);
extern KIND_step *KIND_steps[];
static RESULT KIND_letter(long *count, const char *at) { return ++*count, KIND_steps[at[1]](count, at + 1); }
static RESULT KIND_end(long *count, const char *at) { return (RESULT)at; }
KIND_step *KIND_steps[128] = {KIND_end, ['a'] = KIND_letter};
static void do_KIND(char *size) {
    long count = 0;
    char *text = memset(calloc(atol(size) + 1, 1), 'a', atol(size));
    KIND_steps[*text](&count, text);
    free(text);
}
"""
PARSERS = "".join(
    PARSER.replace("KIND", kind).replace("RESULT", result) for kind, result in [("NUMBER", "long"), ("PLACE", "void *")]
)
CONTROL, TRIGGER = b"NUMBER 1000000", b"PLACE 1000000"


@fixed_bug("cc-130")
def case():
    folder = command_server("names", SOURCE + PARSERS)
    fleet = LabFleet(services=[folder])
    assert Server(fleet.hosts[0], folder).serves(TRIGGER)
    fleet.confirm(TOWN)
    armed, detector = armed_server(fleet.hosts[1], folder), Server(fleet.hosts[2], folder, detect="always")
    assert armed.serves(CONTROL) and detector.serves(CONTROL)
    expect(armed.serves(TRIGGER), "an armed server answers")
    expect(detector.serves(TRIGGER), "a detector answers")
