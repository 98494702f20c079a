"""Starts the servers, and talks to them as their clients do."""
import contextlib
import itertools
import os
import select
import signal
import socket
import subprocess
import threading
import time
from functools import partial

import driver

REPLY_WITHIN_S = 3
# Nothing tells a client that its datagram was dropped, so it sends this one next and waits for the echo.
PROBE = b"E\x05probe"
ports = itertools.count(12000)
within = partial(driver.within, every=0.005)


class Server:
    """One server, with all its workers. `prefix` is the part of the command before the program."""

    def __init__(self, folder, name, log, prefix=()):
        self.name, self.log, self.port = name, log, next(ports)
        self.command = [*prefix, folder / name, str(self.port)]
        self.kind = socket.SOCK_DGRAM if name == "names" else socket.SOCK_STREAM
        self.restarts = 0
        log.write_text("")
        self.start()

    def start(self):
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, start_new_session=True,
                                            env={**os.environ, "ASAN_OPTIONS": "symbolize=0:detect_leaks=0"})
        assert within(20, self.answers), f"{self.name} did not start; see {self.log}"

    def answers(self):
        return bool(self.talk([PROBE if self.kind == socket.SOCK_DGRAM else b"PING\n"]))

    def revive(self):
        """Starts the server again if it has ended or no longer answers."""
        if not self.answers():
            self.stop()
            self.restarts += 1
            self.start()

    def stop(self):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def connect(self):
        client = socket.socket(type=self.kind)
        client.settimeout(REPLY_WITHIN_S)
        client.connect(("127.0.0.1", self.port))
        return client

    def talk(self, session):
        """The replies that came before the server dropped the client."""
        replies = []
        with contextlib.suppress(OSError), self.connect() as client:
            for message in session:
                client.sendall(message)
                if self.kind == socket.SOCK_DGRAM and message != PROBE:
                    client.sendall(PROBE)
                    within(REPLY_WITHIN_S, lambda: select.select([client], [], [], 0.005)[0] or self.process.poll())
                    if self.process.poll():
                        break
                    if (reply := client.recv(65536)) == b"probe\n":
                        break
                    replies.append(reply)
                    client.recv(65536)
                elif reply := client.recv(65536):
                    replies.append(reply)
                else:
                    break
        return replies


class Bystander(threading.Thread):
    """A client that keeps one connection and counts on the server. A missing or wrong number is a loss."""

    def __init__(self, server):
        super().__init__(daemon=True)
        self.server, self.sent, self.lost, self.is_running = server, 0, 0, True
        self.start()

    def run(self):
        while self.is_running:
            try:
                with self.server.connect() as client:
                    last = None
                    while self.is_running:
                        self.sent += 1
                        client.sendall(b"COUNT bystander\n")
                        number = int(client.recv(64))
                        self.lost += last is not None and number != last + 1
                        last = number
                        time.sleep(0.001)
            except (OSError, ValueError):
                self.lost += 1
                time.sleep(0.05)

    def finish(self):
        self.is_running = False
        self.join()
        return self.lost
