"""Operators' decisions are lost by a longer history, with twin entries, observed services and several restores.

Trigger: seeded random commands, each given by any number that its bug has had. The log loses its end three times, and
the fleet is lost twice. Its export goes into a new fleet or one that 0.2.0 founded, and later goes in again.
Control: the model agrees with the fleet after the first detection.
Before the fix: a guard or a server disagrees with the model about some variant, a command fails, or the log of an old
fleet gets an entry that 0.2.0 cannot read.
"""

import json
import shutil

from rig.fleet import FoundedFleet, ReleasedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.model import Model
from rig.program import WORK, each
from rig.verdict import expect, fixed_bug, say
from rig.versions import BUGS, app, conflicts, follow, overrun, sign_twins

DECISIONS = "detect detect detect_twins revoke revoke allow allow observe observe observe_new".split()
ROUND = DECISIONS + "observe_service upgrade upgrade retire_older enrol_again import_again lose_the_end".split()


class WideModel(Model):
    """`standing` also has the bugs that are `new`: those are observed until `observe off --new`."""

    def __init__(self, builds):
        self.numbers, self.restored_from, self.is_new_observed, self.is_service_observed = {}, None, False, False
        super().__init__(builds)

    def detect(self):
        before = set(self.standing)
        super().detect()
        self.note_new(before)

    def detect_twins(self):
        before = set(self.standing)
        for bug in self.some(None):
            say("detect twins", bug)
            self.standing[bug], self.entries[bug] = "blocked", sign_twins(self.fleet, bug)
        self.note_new(before)

    def note_new(self, before):
        self.standing |= dict.fromkeys(set(self.standing) - before if self.is_new_observed else (), "new")

    def some(self, *standings):
        return super().some(*standings, *(["new"] if "observed" in standings else []))

    def observe_new(self):
        self.is_new_observed = not self.is_new_observed
        self.give("observe", "app", "on" if self.is_new_observed else "off", "--new")
        self.standing = {bug: "blocked" if it == "new" else it for bug, it in self.standing.items()}

    def observe_service(self):
        """It lasts for one more step, which is one that has to carry it."""
        step = self.rng.choice([self.upgrade, self.enrol_again])
        self.give("observe", "app", "on")
        self.is_service_observed = True
        step()
        assert self.agrees()
        self.give("observe", "app", "off")
        self.is_service_observed = False

    def export(self):
        self.give("audit", "--export", file := WORK / f"export{len(self.imported) // 2}")
        self.imported = *self.imported, "--imported", file
        return file

    def restore(self):
        self.restored_from = self.export()
        self.stop_servers()
        self.fleet.stop()
        was_released = isinstance(self.fleet, ReleasedFleet)
        if was_released or self.rng.random() < 0.5:
            self.fleet = ReleasedFleet(self.enrolled[0])
            # An import names a lost change of the threshold, and fails until it is made again.
            if self.rng.random() < 0.5 or was_released:
                self.give("operator", "threshold", 1)
        else:
            self.fleet = FoundedFleet(hosts=7, service=self.enrolled[0])
            self.fleet.add_bob(self.rng.choice([1, 2]))
        self.host = self.fleet.hosts[-1]
        for build in self.enrolled[1:]:
            self.give("upgrade", build)
        follow(self.fleet, self.restored_from, *self.imported)
        self.renumber()

    def lose_the_end(self):
        self.stop_servers()
        while_stopped(self.fleet, back_up)
        for step in self.rng.sample(DECISIONS, 4):
            getattr(self, step)()
        export = self.export()
        while_stopped(self.fleet, restore)
        shutil.rmtree(self.fleet.folder / "cache")
        follow(self.fleet, export, *self.imported)
        self.renumber()

    def renumber(self):
        self.numbers = {}
        for bug in self.standing:
            self.entries[bug] = self.numbers_of(bug)[0]

    def import_again(self):
        if self.restored_from:
            conflicts(self.fleet, self.restored_from, *self.imported)

    def numbers_of(self, bug):
        (WORK / "request").write_bytes(overrun(bug))
        explained = json.loads(self.fleet.attempt("explain", "app", WORK / "request", "--json").stdout)
        return [it["index"] for it in explained["entries"]]

    def probes(self):
        for bug in BUGS:
            standing = self.standing.get(bug)
            is_observed = standing == "new" or (standing == "blocked" and self.is_service_observed)
            yield from ((bug, "observed" if is_observed else standing, overrun(it)) for it in (bug, bug.lower()))

    def agrees(self):
        for bug in self.standing:
            self.numbers.setdefault(bug, set()).update([self.entries[bug]])
            self.entries[bug] = self.rng.choice(sorted(self.numbers[bug]))
        return super().agrees() and (not isinstance(self.fleet, ReleasedFleet) or self.fleet.suits_the_release())


@fixed_bug("tools-261", "tools-241", "tools-240")
def case():
    model = WideModel(each(lambda it: app(*it, twins=True), [(0,), (1, "ABC"), (2, "AB")]))
    assert model.survives(["detect_twins"])
    first, second, third = (model.rng.sample(ROUND, len(ROUND)) for _ in range(3))
    steps = [*first, "restore", *second, "restore", *third]
    expect(model.survives(steps), "every build does what the operators have decided")
