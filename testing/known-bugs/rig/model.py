"""A model of what operators have decided, and random commands that compare a fleet with it. SEED varies them."""

import os
import random

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for
from rig.verdict import eventually, say
from rig.versions import BUGS, linked_server, overrun, sign, with_approvals

SEED = int(os.environ.get("SEED", "1"))


class Model:
    """`standing` has each bug that is blocked, observed or revoked. `enrolled` ends with the newest build."""

    def __init__(self, builds):
        self.builds, self.rng = builds, random.Random(SEED)
        self.standing, self.entries, self.enrolled, self.imported = {}, {}, [builds[0]], ()
        self.found()

    def found(self):
        self.fleet = FoundedFleet(hosts=7, service=self.enrolled[0])
        self.host = self.fleet.split()[1][-1]
        self.servers = {build: linked_server(self.host, build) for build in self.builds}

    def give(self, *words):
        say(*words)
        with_approvals(self.fleet, *words)

    def some(self, *standings):
        bugs = [bug for bug in BUGS if self.standing.get(bug) in standings]
        return self.rng.sample(bugs, min(1, len(bugs)))

    def detect(self):
        for bug in self.some(None):
            say("detect", bug)
            self.standing[bug], self.entries[bug] = "blocked", sign(self.fleet, overrun(bug))

    def revoke(self):
        for bug in self.some("blocked", "observed"):
            self.give("revoke", self.entries[bug])
            self.standing[bug] = "revoked"

    def allow(self):
        for bug in self.some("revoked"):
            self.give("allow", self.entries[bug])
            del self.standing[bug]

    def observe(self):
        for bug in self.some("blocked", "observed"):
            is_on = self.standing[bug] == "blocked"
            self.give("observe", "app", "on" if is_on else "off", "--entry", self.entries[bug])
            self.standing[bug] = "observed" if is_on else "blocked"

    def upgrade(self):
        build = self.rng.choice([it for it in self.builds if it != self.enrolled[-1]])
        self.give("upgrade", build, *self.imported)
        self.enrolled = [*(it for it in self.enrolled if it != build), build]

    def retire_older(self):
        if len(self.enrolled) > 1:
            self.stop_servers()
            self.give("retire", "app", "--older")
            self.enrolled = self.enrolled[-1:]

    def enrol_again(self):
        self.stop_servers()
        self.give("retire", "app")
        self.enrolled = [self.rng.choice(self.builds)]
        self.give("enrol", self.enrolled[0], *self.imported)

    def restore_with_two_operators(self):
        self.give("audit", "--export", WORK / "export")
        self.stop_servers()
        self.fleet.stop()
        self.found()
        for build in self.enrolled[1:]:
            self.give("upgrade", build)
        self.fleet.add_bob()
        self.give("import", WORK / "export")
        self.imported = "--imported", WORK / "export"
        for bug in self.standing:
            (WORK / "request").write_bytes(overrun(bug))
            self.entries[bug] = self.fleet.query("explain", "app", WORK / "request")["entries"][0]["index"]

    def stop_servers(self):
        while self.servers:
            self.servers.popitem()[1].process.kill()
        wait_for(lambda: self.host.status().get("servers") == [])

    def probes(self):
        return [(bug, self.standing.get(bug), overrun(bug)) for bug in BUGS]

    def disagreements(self):
        for bug, standing, request in self.probes():
            if standing == "revoked" and (reply := self.host.detect(request)[1]).get("status") != "revoked":
                yield bug, standing, reply
            reply = self.host.verdict(request)
            if (reply["verdict"] == "block", "would_block" in reply) != (standing == "blocked", standing == "observed"):
                yield bug, standing, reply
            for build in self.enrolled:
                if self.servers[build].serves(request) == (standing == "blocked"):
                    yield bug, standing, build.name

    def agrees(self):
        self.servers = self.servers or {build: linked_server(self.host, build) for build in self.builds}
        is_agreed = eventually(lambda: not any(self.disagreements()))
        return is_agreed or say(*self.disagreements(), self.fleet.command("log"))

    def survives(self, steps):
        return all(getattr(self, step)() or self.agrees() for step in steps)
