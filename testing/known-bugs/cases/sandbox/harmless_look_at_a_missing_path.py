"""A harmless request looks at a path that the build lacks, and does the same whatever it finds.

Trigger: it calls `stat` on its log in `/var/log`, or `realpath` on a missing path.
Control: a request that only appends to that log is allowed.
Expected failure: `check` answers `unchecked`.
"""

from rig.fleet import LabFleet
from rig.servers import command_server
from rig.verdict import expect, open_bug, say

SOURCE = r"""
#include <stdio.h>
#include <sys/stat.h>
void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); } /* The planted bug. */
void do_append(const char *text) { FILE *log = fopen("/var/log/app.log", "a"); if (log) fputs(text, log), fclose(log); }
void do_stat(const char *text) { struct stat found; stat("/var/log/app.log", &found), do_append(text); }
void do_realpath(const char *text) { free(realpath("/srv/none/page", NULL)); }
"""


@open_bug("verdict-451")
def case():
    fleet = LabFleet(services=[command_server("app", SOURCE)])
    fleet.confirm(b"name " + b"A" * 40)
    host = fleet.hosts[0]
    assert host.verdict(b"append ada")["verdict"] == "allow"
    for command in "stat", "realpath":
        say(reply := host.verdict(f"{command} ada".encode()))
        expect(reply["verdict"] == "allow", f"a harmless request that calls `{command}` is allowed")
