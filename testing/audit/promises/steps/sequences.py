"""Random sequences of commands and faults, to reach the places where two mechanisms meet.

A model says which bugs the fleet must block. Every host is asked about every bug after each step, and a host that has
just come back is asked from its first moment.
"""

import asyncio
import shutil
import time

from patched import Patched
from steps import Stuck

from promises import roles
from promises.lab import firewall
from promises.stage import HARMLESS, PLAIN_ALLOW, bug

NAME, HOSTS, SECONDS, CHECKPOINT_EVERY = Patched.NAME, 14, 80, 128
FIXED = 1, 2, 5  # The routes that the third build fixes.
COMMANDS = "detect detect revoke allow upgrade upgrade observe rotate renew move backlog leave checkpoint".split()
FAULTS = "traitor away away cut power power_during power_during wipe_member".split()


class Sequence:
    """An upgrade rightly refuses to guess at new names for an input with two bugs, so a sequence has one or the other."""

    def __init__(self, t, renaming):
        self.renaming = renaming
        self.t, self.fleet, self.rng, self.history = t, t.fleet, t.rng, []
        # `decided` says of each detected route whether it is in force or revoked.
        self.decided, self.build, self.observing, self.away, self.power_fails = {}, 0, False, [], False

    async def start(self):
        """The second build may give every bug another name, and the third fixes some."""
        await self.t.up(HOSTS, 4, ["fresh"], "--wan-rtt", "20ms")
        self.roles = roles.Roles(self.fleet.out / "lab", HOSTS)
        self.builds = [await (patched := Patched(self.fleet)).build()]
        fixed = " && ".join(f"number != {route}" for route in FIXED)
        second = (", group)", ", moved)") if self.renaming else ("key >> 15", "key >> 14")
        for name, change in ("second", second), ("third", ("'R' &&", f"'R' && {fixed} &&")):
            folder = shutil.copytree(self.builds[0], patched.folder / name, ignore=shutil.ignore_patterns("build"))
            (folder / "harness.c").write_text((folder / "harness.c").read_text().replace(*change))
            await patched.service("build", folder)
            self.builds.append(folder)
        await self.must("enrol", self.builds[0])
        await self.must("status", "--wait")
        await self.fleet.on_disks(self.fleet.back_up, self.fleet.hosts)

    def trips(self, route):
        return self.build != 2 or route not in FIXED

    def routes(self, state):
        return [route for route in self.decided if self.decided[route] == state and self.trips(route)]

    def blocked(self):
        return set() if self.observing else set(self.routes("in force"))

    def present(self):
        return [host for host in self.fleet.hosts if host not in self.away]

    def expect(self, rows, held, words):
        self.t.expect(rows, held, f"{words}, after {'; '.join(self.history[-4:])}")

    async def must(self, *words):
        if self.power_fails:
            self.power_fails = False
            return await self.through_a_power_cut(words)
        if (done := await self.t.command(*words)).returncode:
            raise Stuck(f"cordon {words} succeeds, after {self.history[-4:]}: {done.stderr}{done.stdout}")
        return done

    async def through_a_power_cut(self, words):
        """If the command fails it is given again. Any but an upgrade may then be refused as done already."""
        command = asyncio.create_task(self.t.command(*words))
        await asyncio.sleep(self.rng.uniform(0.01, 1.5 if words[0] == "upgrade" else 0.2))
        await self.t.restart(list(self.fleet.processes))
        if (done := await command).returncode:
            done = await (self.must if words[0] == "upgrade" else self.t.command)(*words)
        for host in self.present():
            await self.fleet.ready(host)
        return done

    async def settled(self, hosts):
        """Waits until these hosts give the model's verdicts, and then asks again to see that they keep to them."""
        rows = "D3 D52 D54 D56 D14"

        async def wrong():
            found, blocked = [], self.blocked()
            for host in hosts:
                for route in [*self.decided, None]:
                    reply = await self.t.check(host, HARMLESS if route is None else bug(route), NAME)
                    if reply.get("verdict") != ("block" if route in blocked else "allow"):
                        found.append((host, route, self.decided.get(route), reply))
            return found

        async def right():
            return not await wrong()

        await self.t.comes(right)
        self.expect(rows, not (found := await wrong()), f"on build {self.build}, hosts keep wrong verdicts: {found[:4]}")
        if found:
            raise Stuck("the fleet agrees with the model")

    async def welcome(self, hosts, revoked_before):
        """Until it is current, a host may give no verdict. It may not allow an attack, or undo a revocation it obeyed."""

        async def watch(host):
            end = time.time() + 1.5
            while time.time() < end:
                for route in self.blocked():
                    reply = await self.t.check(host, bug(route), NAME)
                    passes = reply.get("verdict") in ("allow", "unchecked")
                    self.expect("D3 D26", not passes, f"host {host} gives bug {route} {reply}")
                for route in revoked_before & set(self.routes("revoked")):
                    reply = await self.t.check(host, bug(route), NAME)
                    self.expect("D19 D52", reply.get("verdict") != "block", f"host {host} gives revoked {route} {reply}")
                await asyncio.sleep(0.01)

        await asyncio.gather(*map(watch, hosts[:4]))

    async def detect(self, *also):
        """Some inputs also trip a bug that is revoked, which must stay so. After `allow`, they can get it confirmed."""
        route = next(n for n in range(Patched.ROUTES) if n not in self.decided and self.trips(n))
        routes = [route] + self.routes("revoked")[: 0 if self.renaming else 1]
        request = b"".join(map(bug, self.rng.sample(routes, len(routes))))
        for host in also:
            await self.t.detect(host, request, NAME)
        if (code := await self.t.detect(self.rng.choice(self.present()), request, NAME)) in (200, 202, "kept"):
            self.decided[route] = "in force"
        self.expect("B10", code in (200, 202, "kept", 429), f"a new detection gets {code}")

    async def backlog(self):
        """Detections pile up with no quorum, and an upgrade begins as the members come back."""
        members, _ = await self.t.split(self.present()[0])
        self.fleet.pause(paused := [host for host in members if host not in self.away][:2])
        self.away, before = self.away + paused, dict(self.decided)
        for _ in range(3):
            await self.detect()
        self.away = self.away[:-2]
        self.fleet.pause(paused, False)
        if self.decided.keys() - before.keys() & set(FIXED):
            await self.settled(self.present())
        await self.upgrade()

    async def names(self, route):
        return f"{NAME}/" + (await self.fleet.name_bugs(self.builds[self.build], {route: bug(route)}))[route]

    async def revoke(self):
        for route in self.rng.sample(routes := self.routes("in force"), len(routes))[:1]:
            await self.must("revoke", await self.names(route))
            self.decided[route] = "revoked"

    async def allow(self):
        for route in self.routes("revoked")[:1]:
            await self.must("allow", await self.names(route))
            del self.decided[route]
            await self.all_current()
            await self.detect()

    async def upgrade(self):
        build = self.rng.choice([n for n in range(3) if n != self.build])
        self.history[-1] += f" to {build}"
        kept = [route for route in self.blocked() if build != 2 or route not in FIXED]
        enforced = [route for route in kept if await self.t.everywhere(bug(route), NAME, self.present(), 0.01)]
        upgrading = asyncio.create_task(self.must("upgrade", self.builds[build]))
        while enforced and not upgrading.done():
            host, route = self.rng.choice(self.present()), self.rng.choice(enforced)
            reply = await self.t.check(host, bug(route), NAME)
            self.expect("D3 D56", reply != PLAIN_ALLOW, f"host {host} allows bug {route} during an upgrade")
            await asyncio.sleep(0.005)
        await upgrading
        self.build = build

    async def observe(self):
        await self.must("observe", NAME, "off" if self.observing else "on")
        self.observing = not self.observing

    async def rotate(self):
        await self.must("rotate")
        await self.detect()

    async def renew(self):
        host = self.rng.choice(self.present())
        card = await self.fleet.run("keygen", "host", self.fleet.work / f"{host}/keys", "--renew", must=True)
        (file := self.fleet.work / "card").write_text(card.stdout)
        await self.t.restart([host])
        await self.fleet.ready(host)
        await self.detect()
        await self.must("host", "update", host, "--card", file)

    async def move(self):
        _, others = await self.t.split(self.present()[0])
        host, port = self.rng.choice([host for host in others if host not in self.away]), self.t.new_port()
        await self.detect()
        await self.must("host", "update", host, "--address", f"127.0.0.1:{port}")
        self.fleet.ports[host] = port

    async def leave(self):
        """A host is removed just after it has accepted a detection, which another host has too."""
        if len(self.fleet.hosts) > 12 and not self.away:
            host = self.rng.choice(self.fleet.hosts[1:])
            self.fleet.hosts.remove(host)
            await self.detect(host)
            await self.must("host", "leave", host)
            await self.fleet.kill([host])

    async def checkpoint(self):
        for _ in range(CHECKPOINT_EVERY):
            await self.must("observe", "fresh", "off")

    async def all_current(self):
        height = max([(await self.t.status(host)).get("height", 0) for host in self.present()])

        async def current():
            replies = [await self.t.status(host) for host in self.present()]
            return all(reply.get("ready") and reply["height"] >= height for reply in replies)

        if not await self.t.comes(current):
            self.expect("B9 D28", False, "a host is not ready and current after 30 s")
            raise Stuck("every host is current")

    async def step(self):
        fault, disk = self.rng.choice(FAULTS), self.rng.choice(["kept", "old", "old", "empty"])
        commands = self.rng.choices(COMMANDS, k=self.rng.choice([1, 2, 3]))
        (members, others), revoked = await self.t.split(0), set(self.routes("revoked"))
        self.history.append(f"{fault} (disk {disk})")
        # Two commands take a member down themselves.
        faulty = self.rng.sample(members, 0 if {"renew", "backlog"} & {*commands} else 1)
        if fault in ("away", "cut"):
            self.away = self.rng.sample(others, 3) + faulty
            await (self.fleet.kill if fault == "away" else self.fleet.cut)(self.away)
        elif fault == "traitor":
            self.away = faulty
            self.roles.give(dict.fromkeys(faulty, roles.traitor(self.rng.choice(roles.TRAITORS))))
        for command in commands:
            self.history.append(command)
            self.power_fails = fault == "power_during"
            await getattr(self, command)()
            await self.settled(self.present())
            await self.all_current()
            revoked &= set(self.routes("revoked"))
        back = {"away": self.away, "power": list(self.fleet.hosts), "wipe_member": members[:1]}.get(fault, [])
        back = [host for host in back if host in self.fleet.hosts]
        self.roles.give(dict.fromkeys(faulty, roles.HONEST))
        await firewall()
        await self.t.restart(back, "kept" if fault == "power" else disk)
        self.away, self.power_fails = [], False
        await self.welcome(back, revoked)
        await self.settled(self.fleet.hosts)
        await self.must("status", "--wait")
        await self.fleet.on_disks(self.fleet.back_up, self.rng.sample(self.fleet.hosts, 2))

    async def run(self):
        await self.start()
        end = time.time() + SECONDS
        while time.time() < end:
            await self.step()
        self.fleet.note("sequence", steps=self.history)
        audit = await self.t.command("audit")
        self.expect("D37", audit.returncode == 0, audit.stdout[-300:] + audit.stderr[-300:])


async def bugs_that_are_renamed(t):
    await Sequence(t, renaming=True).run()


async def inputs_with_two_bugs(t):
    await Sequence(t, renaming=False).run()


STEPS = [bugs_that_are_renamed, inputs_with_two_bugs]
