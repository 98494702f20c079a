"""Faults that are aimed at a moment: the relay holds the log there, while confirmation goes on."""

import asyncio
import random
import time

import inputs
import store
from certificates import read_certificate
from codec import Reader
from evidence import read_log
from faults import Episode
from patched import Patched
from plan import GUARDED
from steps import AIM, PATIENCE, POWER_CUT, SECOND, THIRD, Steps, Stuck
from tap import Drop

from services import name_of

STALLED_AFTER = 5
UNANSWERED = "the current log could not be read", "too few members can vote"

SHORT = [
    ("commands", Episode("kill", "f", "empty")),
    ("large_block", Drop.LARGE_PRECOMMITS, 300, 0),
    ("large_block", Drop.LARGE_PREVOTES, 80, 60_000),
    ("handover", None),
    ("upgrade_overtakes", None),
    ("upgrade_and_revoke", Drop.BUILD_COMMANDS),
    ("deaf_restart",),
    ("replay",),
    ("siege",),
]
LONG = SHORT + [
    ("commands", POWER_CUT),
    ("stall", Episode("cut", "half")),
    ("stall", Episode("mute", "committee")),
    ("stall", Episode("pause", "f+1")),
    ("stall", Episode("strand", "f", "old")),
    ("stall", Episode("kill", "ordinary", "corrupt")),
    ("stall", Episode("kill", "committee", "unsynced")),
    ("large_block", Drop.LARGE_PREVOTES, 600, 0),
    # These inputs come to more than 16 MiB.
    ("large_block", Drop.LARGE_PRECOMMITS, 300, 60_000),
    ("wipe_each_member",),
    ("power_cuts", 0),
    ("power_cuts", 60_000),
    ("handover", POWER_CUT),
    ("handover", Episode("kill", "f", "empty")),
    ("upgrade_overtakes", None, True),
    ("upgrade_overtakes", POWER_CUT),
    ("upgrade_overtakes", Episode("kill", "f", "empty")),
    ("upgrade_and_revoke", Drop.BUILD_PRECOMMITS),
    ("upgrade_in_a_stream",),
]


class Races(Steps):
    REST = 1

    def __init__(self, fleet, network, load, liars, links):
        super().__init__(fleet, network, load)
        self.liars, self.links, self.patched = liars, links, Patched(fleet)
        self.flooded, self.allowed, self.upgrades = inputs.ROUTES // 2, set(), 0

    async def play(self, number, episode):
        self.rng = random.Random(f"{self.plan.seed} race {number}")
        self.fleet.note("race", race=episode[0], arguments=episode[1:])
        try:
            await getattr(self, episode[0])(*episode[1:])
        except Stuck as stuck:
            self.fleet.note("stuck", episode=number, why=str(stuck))

    async def commands(self, episode):
        """The operator looks at a signature that is not in the log, and revokes it, with a fault in between."""
        fleet = self.fleet
        async with fleet.commanding[0]:
            # Members that are locked on a handover attest nothing, so the commands below would rightly fail.
            began = time.time()
            await self.until("a handover ends", lambda: fleet.has_no_nominees(began))
            with self.dropping(Drop.VOTES):
                bug, name = await self.confirm()
                confirmed = time.time()
                await self.harm(episode)
                await self.everywhere(bug)
                await self.look(bug, "explain", f"{Patched.NAME}/{name}")
                await self.look(bug, "explain", Patched.NAME, self.patched.request(bug))
                await self.look(bug, "audit")
                await asyncio.sleep(confirmed + STALLED_AFTER - time.time())
                await self.until("a quorum says that the log has stalled", self.stalled_quorum)
                await self.look(bug, "status")
                revoking = fleet.spawn(self.revoke(bug, name, SECOND))
                await asyncio.sleep(1)
            await revoking

    async def look(self, bug, *words):
        """A command waits only seconds for the members, so it is repeated if a starved relay has lost their answers."""
        end = time.time() + PATIENCE
        while True:
            began, lost = time.time(), self.network.overflowed()
            done = await self.fleet.run_command(*words, operator=SECOND, bug=bug)
            is_unanswered = any(it in done.stdout + done.stderr for it in UNANSWERED)
            if not is_unanswered or self.network.overflowed() == lost or time.time() > end:
                return
            self.fleet.note("drowned", bug=bug, began=began, ended=time.time())

    def stalled_quorum(self):
        stalled = [host for host, s in self.fleet.status.items() if s["stalled"] and host in s["committee"]]
        return len(stalled) > 2 * self.plan.f

    async def stall(self, episode):
        with self.dropping(Drop.VOTES):
            bug, _ = await self.confirm()
            await self.harm(episode)
            await self.everywhere(bug)
            await self.everywhere((await self.confirm())[0])

    async def deaf_restart(self):
        """Hosts start on empty disks, and can fetch the log but not the newest certificate. They must not be ready."""
        with self.dropping(Drop.VOTES):
            bug, _ = await self.confirm()
            await self.everywhere(bug)
            victims = self.choose("outsiders", self.rng)
            async with self.harming(Episode("deaf", "outsiders"), victims):
                self.network.drop(Drop.VOTES, victims)
                async with self.harming(Episode("kill", "outsiders", "empty"), victims):
                    await asyncio.sleep(0.2)
                for _ in range(20):
                    await asyncio.gather(asyncio.sleep(0.1), *(self.load.probe(host, bug) for host in victims))
                self.network.drop(Drop.VOTES)
            await self.everywhere(bug)

    async def wipe_each_member(self):
        """The detector and then each member loses its disk, so that the candidate lives on only in the copies that they fetch."""
        fleet = self.fleet
        async with fleet.commanding[0]:
            # With a block under way, this would go beyond f.
            self.load.quiet = True
            await asyncio.sleep(2)
            await self.until(
                "the log has all that is confirmed", lambda: fleet.all_ordered() and not fleet.newest()["nominees"]
            )
            await fleet.current(PATIENCE)
            with self.dropping(Drop.VOTES):
                (detector, *_), members = self.choose("outsiders", self.rng), fleet.newest()["committee"]
                bug, name = await self.confirm(detector)
                self.load.quiet = False
                for host in [detector, *members]:
                    async with self.harming(Episode("kill", "one", "empty"), [host]):
                        pass
                    await self.answer(host, bug, "verdict")
                    if host in members:
                        await self.copied(host, name)
        await self.ordered([bug])

    async def copied(self, member, name):
        """Waits for a wiped member to have the candidate of this unordered signature again, and those of its log."""
        end, (file, secret) = time.time() + PATIENCE, self.fleet.disk(member)
        while True:
            _, entries, held = await read_log(self.fleet, member)
            # An entry that was allowed has the candidate of the later one.
            if entries and {index for index, _, kind in entries if kind == "signature"} <= held | self.allowed:
                if any(
                    name_of(candidate).hex().startswith(name)
                    for candidate in store.unordered(file.read_bytes(), secret)[0]
                ):
                    return
            if time.time() > end:
                raise Stuck(f"member {member} fetches its candidates again")
            await asyncio.sleep(0.3)

    async def large_block(self, rule, count, size):
        """The power goes while members vote on a block of many signatures, whose inputs have this size."""
        async with self.harming(Episode("flood", "none"), []):
            with self.dropping(Drop.VOTES):
                bugs = await self.flood(count, size)
                for bug in bugs[::10]:
                    await self.everywhere(bug)
                self.network.drop(rule)
                await self.aim("a large block is being voted on", lambda: self.network.dropped.value)
                await self.harm(POWER_CUT, meanwhile=lambda: self.network.drop(Drop.NOTHING))
            await self.ordered(bugs[::10])

    async def power_cuts(self, size):
        """The power goes at any moment of a flood, and twice more while the hosts recover."""
        async with self.harming(Episode("flood", "none"), []):
            flood = self.fleet.spawn(self.flood(200, size))
            for _ in range(3):
                await asyncio.sleep(self.rng.uniform(0.2, 1.5))
                await self.harm(POWER_CUT)
            await flood
            await self.until("the log has all that is confirmed", self.fleet.all_ordered)

    async def handover(self, episode):
        """A signature is confirmed by a committee that is locked on its handover, and the detector loses its disk."""
        with self.dropping(Drop.HANDOVER_PRECOMMITS):
            rotating = self.fleet.spawn(self.fleet.command("rotate"))
            await self.aim("members are locked on a handover", lambda: self.network.dropped.value)
            bug = await self.overtake(episode)
        await rotating
        await self.ordered([bug])

    async def upgrade_overtakes(self, episode, revoking=False):
        """The same, by a committee that is locked on a block that adds a build, and then on one that retires the signature's build."""
        await self.ordered([(await self.confirm())[0]])
        async with self.fleet.commanding[0]:
            with self.dropping(Drop.BUILD_PRECOMMITS):
                upgrading = await self.upgrade()
                await self.aim("members are locked on an upgrade", lambda: self.network.dropped.value)
                if revoking:
                    revoking = self.fleet.spawn(self.revoke(*await self.confirm(), THIRD))
                    await asyncio.sleep(1)
                bug = await self.overtake(episode)
            await asyncio.gather(upgrading, *filter(None, [revoking]))
            await self.ordered([bug])
            await self.fleet.current(PATIENCE)
            newest = len(GUARDED) + self.upgrades
            with self.dropping(Drop.BUILD_PRECOMMITS):
                retiring = self.fleet.spawn(self.fleet.command("retire", Patched.NAME, "--build", newest, operator=SECOND))
                await self.aim("members are locked on a retirement", lambda: self.network.dropped.value)
                # A second loss of f disks could come before the first members have copied the evidence again.
                bug = await self.overtake(episode if episode == POWER_CUT else None)
            await retiring
        await self.ordered([bug])

    async def overtake(self, episode):
        """Confirms a bug, leaves it to its signers alone, and lets the log move on."""
        newest = self.fleet.newest()
        detector = self.rng.choice([h for h in self.plan.honest if h not in newest["committee"] + newest["nominees"]])
        bug, _ = await self.confirm(detector)
        async with self.harming(Episode("kill", "ordinary", "empty"), [detector]):
            if episode:
                await self.harm(episode, spare=[detector], meanwhile=lambda: self.network.drop(Drop.NOTHING))
            self.network.drop(Drop.NOTHING)
        return bug

    async def upgrade_and_revoke(self, rule):
        """A signature is revoked once an upgrade has replayed it: just before the build is added, or just after."""
        bug, _ = await self.confirm()
        (entry,) = await self.ordered([bug])
        async with self.fleet.commanding[0]:
            with self.dropping(rule):
                upgrading = await self.upgrade()
                await self.aim("an upgrade is held up", lambda: self.network.dropped.value)
                revoking = self.fleet.spawn(self.revoke(bug, entry, THIRD))
                await asyncio.wait([revoking], timeout=AIM if rule == Drop.BUILD_COMMANDS else 1)
            await asyncio.gather(upgrading, revoking)
            await self.fleet.command("retire", Patched.NAME, "--older", operator=SECOND)
        await self.load.report(self.rng.choice(self.plan.honest), bug)

    async def upgrade_in_a_stream(self):
        """Detections and a revocation fall where they may, all through an upgrade."""
        bug, name = await self.confirm()
        upgrading, bugs = await self.upgrade(), []
        revoking = self.fleet.spawn(self.revoke(bug, name, THIRD, after=self.rng.uniform(0, 2)))
        while len(bugs) < 10 and not upgrading.done():
            bugs.append(self.next_bug())
            await self.report(self.rng.choice(self.plan.honest), bugs[-1])
            await asyncio.sleep(self.rng.uniform(0, 0.6))
        await asyncio.gather(upgrading, revoking)
        await self.ordered(bugs)

    async def replay(self):
        """Hosts that missed a certificate get it from a traitor, once its signature is revoked, and once it is allowed."""
        fleet = self.fleet
        async with fleet.commanding[0]:
            await self.until("a handover ends", lambda: not fleet.newest()["nominees"])
            victims = self.choose("outsiders", self.rng)
            async with self.harming(Episode("deaf", "outsiders"), victims):
                with self.dropping(Drop.CERTIFICATES, victims):
                    bug, name = await self.confirm()
                    (entry,) = await self.ordered([bug])
                    await self.revoke(bug, entry, SECOND)
                    await self.show_again(victims[::2], bug, name)
                    self.allowed.add(entry)
                    await fleet.command("allow", entry, operator=SECOND)
                    await self.show_again(victims[1::2], bug, name)
        await self.report(self.rng.choice(self.plan.honest), bug)
        await self.ordered([bug])

    async def show_again(self, hosts, bug, name):
        """The hosts' answers to a recovery query show whether they took the certificate."""
        await self.fleet.current(PATIENCE)
        recorded = (read_certificate(Reader(raw)) for raw in reversed(self.network.certificates()))
        old = next((c for c in recorded if any(name_of(s).hex().startswith(name) for s in c.signatures)), None)
        for host in hosts if old else []:
            for _ in range(10):
                self.liars.push(host, old)
                await asyncio.sleep(0.05)
                if (newest := await self.links[host].newest_certificate() or (0, 0)) >= (old.epoch, old.number):
                    break
            self.fleet.note(
                "aim", moment="a host takes a traitor's old certificate", hit=newest == (old.epoch, old.number)
            )
            await self.load.probe(host, bug)

    async def siege(self):
        """An attacker cuts off each nominee but f hosts of its own, until the committee gives the rotation up."""
        fleet = self.fleet
        async with fleet.commanding[0]:
            await self.until("a handover ends", lambda: not fleet.newest()["nominees"])
            own, before = self.choose("outsiders", self.rng)[: self.plan.f], fleet.newest()
            victims = [host for host in self.plan.honest if host not in own]
            with self.dropping(Drop.ACCEPTANCES, victims):
                await fleet.command("rotate", operator=SECOND)
                await fleet.current(PATIENCE)
                await self.aim("a draw has nominees", lambda: fleet.newest()["nominees"])
                cuts = [
                    fleet.spawn(self.cut_while_nominated(host)) for host in victims if host not in before["committee"]
                ]
                await self.until("the committee gives the rotation up", lambda: not fleet.newest()["nominees"])
                await asyncio.gather(*cuts)
                if fleet.newest()["epoch"] == before["epoch"]:
                    await self.until("hosts say that rotation has stalled", lambda: self.shown("rotation_stalled", all))
            await fleet.command("rotate", operator=SECOND)
            await self.until("a new committee sits", lambda: fleet.newest()["epoch"] > before["epoch"])

    async def cut_while_nominated(self, host):
        while self.fleet.newest()["nominees"]:
            if host in self.fleet.newest()["nominees"]:
                async with self.harming(Episode("cut", "nominee"), [host]):
                    await self.until("a nominee is passed over", lambda: host not in self.fleet.newest()["nominees"])
            await asyncio.sleep(0.1)

    def next_bug(self):
        self.load.aimed.append(bug := self.patched.next_bug())
        return bug

    async def confirm(self, detector=None):
        """A new bug and its name, once a member enforces it."""
        bug = self.next_bug()
        await self.report(self.rng.choice(self.plan.honest) if detector is None else detector, bug)
        await self.answer(self.fleet.newest()["committee"][0], bug, "verdict")
        return bug, self.patched.names[bug]

    async def flood(self, count, size):
        bugs = [f"fresh/{self.flooded + n}" for n in range(count)]
        self.flooded += count
        reports = []
        for bug in bugs:
            reports.append(self.fleet.spawn(self.report(self.rng.choice(self.plan.honest), bug, size)))
            await asyncio.sleep(0.01 if size else 0.002)
        await asyncio.gather(*reports)
        self.load.aimed += bugs[::10]
        return bugs

    async def upgrade(self):
        """Starts one. The guide says to run it again if it is cut short."""

        async def finish(folder):
            end = time.time() + PATIENCE
            while await self.fleet.command("upgrade", folder, operator=SECOND):
                if time.time() > end:
                    raise Stuck("an upgrade finishes")

        self.upgrades += 1
        return self.fleet.spawn(finish(await self.patched.next_version()))

    async def revoke(self, bug, word, operator, after=0):
        await asyncio.sleep(after)
        self.load.revoked.add(bug)
        word = word if isinstance(word, int) else f"{Patched.NAME}/{word}"
        await self.fleet.command("revoke", word, operator=operator, bug=bug)
