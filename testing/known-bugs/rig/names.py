"""A server with two planted overflows, for the cases about arming and about the choice of detectors."""

import json
import re
import subprocess
from contextlib import suppress
from pathlib import Path

from rig.fleet import LabFleet
from rig.program import spawn, wait_for
from rig.servers import MAIN, Server, command_server

SOURCE = """
static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); }
static void do_TOWN(char *s) { char *volatile town = malloc(8); strcpy(town, s); }
"""
# The start of a `main` that has its `listener`.
LISTENING = MAIN[: MAIN.index("    for (;;) {")]
# Each overruns by a few bytes, which a server that is not armed survives.
NAME, TOWN = b"NAME " + b"x" * 8, b"TOWN " + b"x" * 12


def names_fleet(main=MAIN, flags=(), **options):
    """A fleet, and the folder of its server."""
    folder = command_server("names", SOURCE, main, flags)
    return LabFleet(services=[folder], **options), folder


def late_names_fleet():
    """The same, with the server enrolled after the founding, so that a host with no log has never heard of it."""
    fleet, folder = LabFleet(), command_server("names", SOURCE)
    fleet.command("enrol", folder)
    fleet.settle()
    for host in fleet.hosts:
        host.service = "names"
    return fleet, folder


class Candidate(Server):
    """A server that the fleet may choose as a detector."""

    def __init__(self, host, folder):
        self.host = host
        self.process = spawn("run", host.service, "--api", host.api, "--", folder / "server", 0)
        self.port = int(wait_for(lambda: re.search(r"listening on (\d+)\n", self.process.said()))[1])

    def detects(self):
        return any(it["detector"] for it in self.host.status().get("servers", []))


def signatures(host):
    """How many signatures each of the host's servers has."""
    return [it["signatures"] for it in host.status().get("servers", [])]


def helpers():
    """The ids of the case's sidecars and standbys."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            name, state = (process / "stat").read_text().split()[1:3]
            found += [int(process.name)] * (name in ("(cordon-sidecar)", "(table-standby)") and state != "Z")
    return found


def has_unread_message(host):
    sockets = subprocess.check_output(["ss", "-xH", "src", f"{host.api}.link"], text=True)
    return any(line.split()[2] != "0" for line in sockets.splitlines())


def attack_feed(fleet):
    """Starts `cordon events`, and returns a function that gives the attacks that it has printed."""
    events = spawn("events", "--every", "200ms", "--json", "--config", fleet.config)
    wait_for(lambda: "following" in events.said())
    return lambda: [json.loads(line) for line in re.findall(r'(?m)^{"event":"attack",.*}$', events.said())]
