"""This machine's hosts, and the record of all that is said to them and done to them."""

import asyncio
import json
import os
import re
import shutil
import subprocess
import time
import traceback
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import store
from blocks import COVERED
from codec import Secret, number
from power import preloadable
from record import Record
from relay import die_with_parent

PATIENCE = 60
SAID = 20_000
STARTERS = 8
# A `preexec_fn` would make Python copy this whole process for each start, and stop every thread meanwhile.
DYING_WITH_PARENT = "setpriv", "--pdeathsig", "KILL"
SHOWN = "ready", "height", "head", "epoch", "committee", "nominees", "paused_because", "stalled"


def starters():
    """Threads that start agents. They have this thread's priority, and they last, since an agent dies with its thread."""
    policy, nice = os.sched_getscheduler(0), os.nice(0)

    def adopt_priority():
        os.sched_setscheduler(0, policy, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, 0, nice)

    return ThreadPoolExecutor(STARTERS, initializer=adopt_priority)


class Fleet:
    def __init__(self, plan, cordon, work, out, power):
        self.plan, self.cordon, self.work, self.power = plan, cordon, work, power
        self.record = Record(out / "record.jsonl")
        self.log = open(out / "hosts.log", "a")
        self.processes, self.status, self.runs = {}, {}, set()
        self.hosts, self.idle = list(plan.local), defaultdict(list)
        self.tasks, self.commanding = set(), defaultdict(asyncio.Lock)
        self.starters, self.starting, self.filler = starters(), {}, preloadable(work, "full")

    def note(self, what, **fields):
        self.record.add(json.dumps({"what": what, "at": round(time.time(), 4), **fields}, separators=(",", ":")))

    def spawn(self, work):
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.finished)
        return task

    def finished(self, task):
        self.tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.note("failed", error="".join(traceback.format_exception(task.exception())))

    async def note_load(self):
        while True:
            before = time.time()
            await asyncio.sleep(1)
            self.note("machine", load=os.getloadavg()[0] / os.cpu_count(), late=time.time() - before - 1)

    def agent(self, host):
        return [self.cordon, "agent", "--config", self.work / f"{host}/agent.toml"]

    async def start(self, hosts):
        """A start waits until the new process gets a core, so it runs in a thread, where it delays no call or poll."""
        for host in hosts:
            self.note("start", host=host)
            self.starting[host] = self.starters.submit(self.run_agent, host)
        await self.started(hosts)

    async def started(self, hosts):
        """A caller that is cancelled leaves its starts under way."""
        for start in [self.starting[host] for host in hosts if host in self.starting]:
            if not start.done():
                await asyncio.shield(asyncio.wrap_future(start))
            start.result()

    def run_agent(self, host):
        environment = {"LD_PRELOAD": "", **os.environ, **(self.power.environment(host) if self.power else {})}
        environment["LD_PRELOAD"] += f" {self.filler}"
        environment["AUDIT_FULL"] = str(self.work / f"full-{host}")
        line = [*DYING_WITH_PARENT, *self.agent(host)]
        self.processes[host] = subprocess.Popen(line, stdout=self.log, stderr=self.log, env=environment)

    def fill_disk(self, host, size=0):
        """The host's writes fail beyond this many bytes of any file. With None, it has room again."""
        if size is None:
            (self.work / f"full-{host}").unlink()
        else:
            (self.work / "filling").write_bytes(bytes(size))
            (self.work / "filling").rename(self.work / f"full-{host}")

    async def kill(self, hosts):
        await self.started(hosts)
        processes = [self.processes.pop(host) for host in hosts if host in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            await asyncio.to_thread(process.wait)

    def disk(self, host):
        return self.work / f"{host}/data/store", bytes.fromhex(self.plan.secret("disk", host).hex)

    def read_disk(self, host):
        """For a host that is down."""
        file, secret = self.disk(host)
        data = file.read_bytes() if file.exists() else b""
        block, lock = store.heights(data, secret)
        block = max(block, store.snapshot_height(file.with_name("snapshot")))
        candidates, confirmed = ([signature.hex() for signature in found] for found in store.unordered(data, secret))
        self.note("disk", host=host, block=block, lock=lock, candidates=candidates, confirmed=confirmed)
        self.read_evidence(host, spoiled=True)

    def read_evidence(self, host, spoiled):
        """For a host that is down. It also notes the certificates on the disk, which a page may leave out."""
        file, secret = self.disk(host)
        data = file.read_bytes() if file.exists() else b""
        for height, raw in store.blocks(data, secret):
            if raw[0] != COVERED:
                self.note_run(host, height, raw)
        self.note("stored", host=host, spoiled=spoiled, evidence=store.evidence(data, secret))

    def note_run(self, host, height, raw):
        """Notes these blocks, unless some host has shown them in just these bytes."""
        if (height, raw) not in self.runs:
            self.runs.add((height, raw))
            self.note("block", host=host, height=height, block=raw.hex())

    def read_keys(self, host):
        """The public halves of the term keys that a break-in would find. A kill can leave a file empty, or zeroed."""
        texts = (file.read_text() for file in self.work.glob(f"{host}/keys/term-*.key"))
        secrets = (Secret(bytes.fromhex(key)) for text in texts for key in re.findall("[0-9a-f]{64}", text))
        self.note("keys", host=host, keys=[bytes(secret.as_term().verify_key).hex() for secret in secrets])

    async def plant(self, host, change):
        """Starts a host that is down on a changed store, and notes whether it exits or answers. Then mends the store."""
        file, secret = self.disk(host)
        if not (forged := change(true := file.read_bytes(), secret)):
            return
        file.write_bytes(forged)
        process = subprocess.Popen(self.agent(host), stderr=subprocess.PIPE, text=True, preexec_fn=die_with_parent)
        while process.poll() is None and (await self.request(host, "/v1/status"))["code"] is None:
            await asyncio.sleep(0.1)
        process.kill()
        self.note(change.__name__, host=host, said=process.communicate()[1][-500:], code=process.returncode)
        file.write_bytes(true)

    async def on_disks(self, work, hosts, *arguments):
        """Calls `work(host, *arguments)` for each host in a thread, so that a slow disk delays no call or poll."""
        for host in hosts:
            await asyncio.to_thread(work, host, *arguments)

    def back_up(self, host):
        """The host is running, so a file may be renamed away during the copy, as it could during a real backup."""
        with suppress(shutil.Error):
            shutil.copytree(self.work / f"{host}/data", self.work / f"{host}/backup", dirs_exist_ok=True)

    def spoil(self, host, disk, rng):
        data, backup = self.work / f"{host}/data", self.work / f"{host}/backup"
        if disk in ("old", "empty", "corrupt"):
            self.read_evidence(host, spoiled=False)
        if disk == "corrupt" and (store := bytearray((data / "store").read_bytes())):
            for _ in range(rng.randrange(1, 20)):
                store[rng.randrange(len(store))] ^= rng.randrange(1, 256)
            (data / "store").write_bytes(store)
            if (data / "snapshot").exists() and rng.random() < 0.5:
                snapshot = bytearray((data / "snapshot").read_bytes())
                snapshot[rng.randrange(len(snapshot))] ^= rng.randrange(1, 256)
                (data / "snapshot").write_bytes(snapshot)
        elif disk == "torn":
            with open(data / "store", "ab") as store:
                store.write(b"\xc0\xd0\x4e\1\xff\0\0\0" + rng.randbytes(rng.randrange(200)))
        elif disk in ("old", "empty"):
            shutil.rmtree(data, ignore_errors=True)
            if disk == "old" and backup.exists():
                shutil.copytree(backup, data)
        elif disk == "unsynced" and (data / "store").exists():
            self.note("unsynced", host=host, lost=self.power.cut(host, data / "store", rng))
        if self.power and disk != "kept":
            self.power.reset(host, data / "store")

    async def exchange(self, host, path, body):
        idle = self.idle[host]
        while idle and (idle[-1][0].at_eof() or time.time() - idle[-1][2] > 2):
            idle.pop()[1].close()
        reader, writer = idle.pop()[:2] if idle else await asyncio.open_unix_connection(self.work / f"{host}/api.sock")
        try:
            method, body = ("GET", b"") if body is None else ("POST", body)
            writer.write(f"{method} {path} HTTP/1.1\r\nhost: h\r\ncontent-length: {len(body)}\r\n\r\n".encode() + body)
            written = round(time.time(), 4)
            first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
            headers = dict(line.split(": ", 1) for line in lines)
            reply = json.loads(await reader.readexactly(int(headers["content-length"])))
        except BaseException:
            writer.close()
            raise
        if headers.get("connection") == "close":
            writer.close()
        else:
            idle.append((reader, writer, time.time()))
        return {"code": int(first.split()[1]), "reply": reply, "retry": headers.get("retry-after"), "written": written}

    async def request(self, host, path, body=None):
        sent = round(time.time(), 4)
        try:
            async with asyncio.timeout(PATIENCE):
                answer = await self.exchange(host, path, body)
        except (OSError, EOFError) as error:
            answer = {"code": None, "reply": {"error": repr(error)}, "retry": None}
        return {"host": host, "sent": sent, **answer}

    async def post(self, host, call, service, bug, body, query=""):
        """`call` is `check` or `detections`, and `bug` is the truth about the body."""
        answer = await self.request(host, f"/v1/services/{service}/{call}{query}", body)
        self.note(call, bug=bug, service=service, size=len(body), **answer)
        return answer

    async def watch(self, host):
        """Asks for the host's status ten times a second, and notes each change."""
        listed, listed_by, listed_for = set(), None, None
        while True:
            process = self.processes.get(host)
            if process and process.poll() is not None:
                self.note("died", host=host, code=process.returncode)
                await self.start([host])
            answer = await self.request(host, "/v1/status")
            reply, before = answer["reply"], self.status.pop(host, {})
            if answer["code"] == 200:
                shown = {key: reply.get(key) for key in SHOWN}
                if any(before.get(key) != value for key, value in shown.items()) or before["process"] is not process:
                    self.note("status", host=host, sent=answer["sent"], **shown)
                self.status[host] = {**reply, "process": process, "asked": answer["sent"]}
                if process is not listed_by:
                    listed, listed_by, listed_for = {}, process, None
                if listed_for != (now := (reply["unordered"], reply["height"])) or any(listed.values()):
                    if (found := await self.read_confirmed(host, process, answer, listed)) is not None:
                        listed, listed_for = found, now
            await asyncio.sleep(0.1)

    async def read_confirmed(self, host, process, status, before):
        """Notes how the signatures that the host enforces ahead of its log have changed.

        Returns them, each with whether the host has only its voucher.
        """
        listed, sent = {}, time.time()
        if status["reply"]["unordered"]:
            if (answer := await self.request(host, "/v1/confirmed"))["code"] != 200:
                return None
            listed = {
                number(found["build"]).hex() + found["bug"]: found.get("voucher_only", False)
                for found in answer["reply"]["signatures"]
            }
            if before.keys() - listed:
                status = await self.request(host, "/v1/status")
        if status["code"] != 200 or process is None or self.processes.get(host) is not process:
            return None
        if listed != before:
            changes = {"added": sorted(listed.keys() - before), "gone": sorted(before.keys() - listed)}
            changes["certified"] = sorted(it for it in listed if not listed[it] and before.get(it, True))
            self.note("confirmed", host=host, sent=sent, height=status["reply"]["height"], **changes)
        return listed

    def all_ordered(self):
        return len(self.status) == len(self.hosts) and not any(s["unordered"] for s in self.status.values())

    def newest(self):
        return max(self.status.values(), key=lambda status: status["height"], default=None)

    def has_no_nominees(self, since):
        """Whether no handover is under way, by statuses that were all asked for after the time `since`."""
        is_fresh = self.status and all(status["asked"] > since for status in self.status.values())
        return is_fresh and not self.newest()["nominees"]

    async def current(self, patience):
        """Waits until every host here is ready, with the log as it now stands."""
        height, end = (self.newest() or {"height": 0})["height"], time.time() + patience
        while time.time() < end:
            shown = [(self.status.get(host), self.processes.get(host)) for host in self.hosts]
            if all(s and s["process"] is process and s["ready"] and s["height"] >= height for s, process in shown):
                return True
            await asyncio.sleep(0.1)
        return False

    async def command(self, *words, operator=0, bug=None):
        return (await self.run_command(*words, operator=operator, bug=bug)).returncode

    async def run_command(self, *words, operator=0, bug=None):
        """An operator's command, perhaps about a bug. Hosts answer an operator at one address, so its commands take turns."""
        words = [word if isinstance(word, int) else str(word) for word in words]
        async with self.commanding[operator]:
            sent, line = (
                time.time(),
                [self.cordon, *map(str, words), "--config", self.work / f"operator-{operator}.toml"],
            )
            self.note("commanding", words=words, bug=bug)
            done = await asyncio.to_thread(subprocess.run, line, capture_output=True, text=True, cwd=self.work)
            said = (done.stderr + done.stdout)[:SAID]
            self.note("command", words=words, bug=bug, sent=sent, code=done.returncode, said=said)
            return done
