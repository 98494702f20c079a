"""The network. Each host's roster address is a relay that delays, loses or cuts what is sent to it."""

import ctypes
import heapq
import multiprocessing
import random
import select
import signal
import socket
import time

from plan import DATACENTERS

HOSTS_A_PROCESS = 12
JOINED, CUT, MUTE = range(3)


def die_with_parent():
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)


class Network:
    """`side[host]` is JOINED; CUT, to reach only others that are; or MUTE, to still hear the rest."""

    def __init__(self, plan, loss):
        self.plan, self.loss = plan, loss
        self.side = multiprocessing.RawArray("b", plan.liars.stop)
        for at in range(0, len(plan.local), HOSTS_A_PROCESS):
            sockets = {self.bind(host): host for host in plan.local[at : at + HOSTS_A_PROCESS]}
            multiprocessing.Process(target=self.forward, args=(sockets,), daemon=True).start()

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

    def forward(self, sockets):
        die_with_parent()
        poll, routes, operator, held = select.epoll(), {}, {}, []
        for udp, host in sockets.items():
            poll.register(udp, select.EPOLLIN)
            delays = [self.seconds_between(sender, host) for sender in range(len(self.side))]
            routes[udp.fileno()] = udp, host, self.plan.behind_relay(host), delays
        while True:
            for fd, _ in poll.poll(max(0, held[0][0] - time.monotonic()) if held else -1):
                udp, host, behind, delays = routes[fd]
                for datagram, source in waiting(udp):
                    sender, now = int.from_bytes(datagram[1:5], "little"), time.monotonic()
                    if source == behind:
                        heapq.heappush(held, (now, fd, datagram, operator.get(host, behind)))
                    elif sender >= len(delays):
                        operator[host] = source
                        heapq.heappush(held, (now, fd, datagram, behind))
                    elif self.passes(self.side[sender], self.side[host]):
                        heapq.heappush(held, (now + delays[sender], fd, datagram, behind))
            while held and held[0][0] <= time.monotonic():
                _, fd, datagram, target = heapq.heappop(held)
                try:
                    routes[fd][0].sendto(datagram, target)
                except BlockingIOError:
                    pass

    def passes(self, sender, receiver):
        return (sender == receiver or receiver == MUTE) and random.random() >= self.loss


def waiting(udp):
    try:
        for _ in range(64):
            yield udp.recvfrom(2048)
    except BlockingIOError:
        pass
