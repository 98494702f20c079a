"""The network. Each host's roster address is a relay that delays, loses or cuts what is sent to it."""

import asyncio
import ctypes
import heapq
import json
import multiprocessing
import os
import random
import select
import signal
import socket
import struct
import time
from contextlib import suppress

from plan import DATACENTERS
from tap import Tap

HOSTS_A_PROCESS, RECORDERS_NICENESS = 12, -10
JOINED, CUT, MUTE = range(3)
# A stream's packets name no sender, so the relay cannot route them. It drops them, and builds come in chunks.
QUIC_BIT = 0x40
# A hostile network holds back this share of datagrams, and copies as many. A replay can outlast its receiver's restart.
MEDDLED, REORDERED_SECONDS, REPLAYED_SECONDS = 0.15, 0.03, 15
# Linux gives nine numbers about a socket, of which the last counts the datagrams that found its buffer full.
SO_MEMINFO, MEMINFO = 55, struct.Struct("9I")


def die_with_parent():
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)


def go_ahead_of_hosts(niceness=-20):
    """Agents raise their priority, up to -20, and would starve the rig. They do not inherit this one."""
    os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, niceness)


class Network:
    """`side[host]` is JOINED; CUT, to reach only others that are; or MUTE, to still hear the rest."""

    def __init__(self, plan, loss, out, hostile=False):
        self.plan, self.loss, self.hostile, self.tapped, self.recorded = plan, loss, hostile, [], {}
        self.side, self.victim = (multiprocessing.RawArray("b", plan.liars.stop) for _ in range(2))
        self.rule, self.dropped = (multiprocessing.RawValue("b") for _ in range(2))
        self.sockets, self.unsent = [], multiprocessing.RawArray("q", plan.liars.stop)
        for at in range(0, len(plan.local) * plan.relayed, HOSTS_A_PROCESS):
            sockets = {self.bind(host): host for host in plan.local[at : at + HOSTS_A_PROCESS]}
            self.sockets += sockets
            tap = Tap(self, file := out / f"wire-{at}.jsonl")
            self.tapped.append(open(file))
            multiprocessing.Process(target=self.forward, args=(sockets, tap), daemon=True).start()

    def drop(self, rule, victims=()):
        """From now on the taps drop what this rule of tap.py names, and set `dropped` when they do."""
        self.victim[:] = [host in victims for host in range(len(self.victim))]
        self.rule.value = rule
        self.dropped.value = False

    def overflowed(self):
        """How many datagrams the relay has lost by falling behind, and not on purpose."""
        infos = (udp.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, MEMINFO.size) for udp in self.sockets)
        return sum(MEMINFO.unpack(info)[-1] for info in infos) + sum(self.unsent)

    async def note_overflows(self, fleet):
        """This is for whoever looks for the cause of a late outbreak. It excuses no delay."""
        noted = 0
        while True:
            await asyncio.sleep(1)
            if (count := self.overflowed()) > noted:
                fleet.note("overflow", datagrams=count - noted)
                noted = count

    def certificates(self):
        """Those that the taps have recorded so far."""
        for file in self.tapped:
            start = file.tell()
            while (line := file.readline()).endswith("}\n"):
                if certificate := json.loads(line[line.rindex('{"what"') :]).get("certificate"):
                    self.recorded[bytes.fromhex(certificate)] = True
                start = file.tell()
            file.seek(start)
        return list(self.recorded)

    def bind(self, host):
        udp = socket.socket(type=socket.SOCK_DGRAM)
        # Like a switch, it drops what it cannot forward soon.
        udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 10)
        udp.bind(self.plan.address(host))
        udp.setblocking(False)
        return udp

    def seconds_between(self, a, b):
        apart = abs(self.plan.datacenter(a) - self.plan.datacenter(b))
        return self.plan.round_trip_ms / 2000 * min(apart, DATACENTERS - apart) / (DATACENTERS // 2)

    def forward(self, sockets, tap):
        die_with_parent()
        go_ahead_of_hosts()
        poll, routes, operators, held = select.epoll(), {}, {host: {} for host in sockets.values()}, []
        for udp, host in sockets.items():
            poll.register(udp, select.EPOLLIN)
            delays = [self.seconds_between(sender, host) for sender in range(len(self.side))]
            routes[udp.fileno()] = udp, host, self.plan.behind_relay(host), delays
        while True:
            for fd, _ in poll.poll(max(0, held[0][0] - time.monotonic()) if held else -1):
                udp, host, behind, delays = routes[fd]
                for datagram, source in waiting(udp):
                    if datagram and datagram[0] & QUIC_BIT:
                        continue
                    sender, now = int.from_bytes(datagram[1:5], "little"), time.monotonic()
                    if source == behind:
                        # An answer does not say which operator it is for, but only that one's key opens it.
                        for operator, address in operators[host].items():
                            if tap.link(host, operator).decrypt(datagram):
                                heapq.heappush(held, (now, fd, datagram, address))
                    elif not tap.passes(sender, host, datagram):
                        continue
                    elif sender >= len(delays):
                        operators[host][sender] = source
                        heapq.heappush(held, (now, fd, datagram, behind))
                    elif self.passes(self.side[sender], self.side[host]):
                        heapq.heappush(held, (now + delays[sender] + self.reordering(), fd, datagram, behind))
                    if self.hostile and source != behind and random.random() < MEDDLED:
                        delay, copy, target = self.meddle(sender, host, datagram)
                        heapq.heappush(held, (now + delay, fd, copy, self.plan.behind_relay(target)))
            while held and held[0][0] <= time.monotonic():
                _, fd, datagram, target = heapq.heappop(held)
                try:
                    routes[fd][0].sendto(datagram, target)
                except BlockingIOError:
                    self.unsent[routes[fd][1]] += 1

    def reordering(self):
        return random.uniform(0, REORDERED_SECONDS) if self.hostile and random.random() < MEDDLED else 0

    def meddle(self, sender, host, datagram):
        """A further copy that an attacker sends, even across a cut: (its delay, its bytes, the host that gets it)."""
        at, other = random.randrange(len(datagram)), random.choice(self.plan.local)
        return random.choice(
            [
                (0, datagram, host),
                (random.uniform(0, REPLAYED_SECONDS), datagram, host),
                (0, datagram, other),
                (0, datagram, sender if sender in self.plan.local else other),
                (0, datagram[:1] + other.to_bytes(4, "little") + datagram[5:], host),
                (0, datagram[:at] + bytes([datagram[at] ^ 1 << at % 8]) + datagram[at + 1 :], host),
                (0, datagram[:at], host),
            ]
        )

    def passes(self, sender, receiver):
        return (sender == receiver or receiver == MUTE) and random.random() >= self.loss


def waiting(udp):
    try:
        for _ in range(64):
            yield udp.recvfrom(2048)
    except BlockingIOError:
        pass
