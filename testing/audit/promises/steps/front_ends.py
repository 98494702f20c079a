"""The proxy under clients that misbehave, `cordon auth` and `cordon watch`."""

import asyncio
import base64
import json
import os
import re
import socket
import struct
import time

import inputs
from aimed.framing import post, sized
from aimed.front import front
from aimed.proxy import MANY_HEADERS, OK, answer_http

from promises.lab import get, metric
from promises.stage import HARMLESS, bug


async def clients_that_reset(t):
    """The start of a harmless request can be an attack, so the server must get all of it or nothing."""
    _, (host, *_) = await t.up()
    await t.certify(host, bug(1))
    request = bytes(15_000_000)
    async with front(t, host, "fresh", "connection", lambda received: b"" if received else b"hello\n") as proxy:
        _, received = await proxy.exchange([request])
        t.expect("D72", received == [request], "an upload of 15 MB is not served")
        for _ in range(5):
            proxy.received = []
            _, writer = await proxy.connect()
            writer.transport.set_write_buffer_limits(0)
            writer.write(request)
            writer.write_eof()
            await writer.drain()
            await asyncio.sleep(0.02)
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            writer.transport.abort()
            await asyncio.sleep(2)
            sizes = [len(got) for got in proxy.received if got]
            t.expect("D71", sizes in ([], [len(request)]), f"the server got {sizes} bytes of {len(request)}")


async def clients_that_leave(t):
    """Their requests are long polls, which the server does not answer."""
    _, (host, *_) = await t.up()

    def answer(received):
        return b"" if b"X-Poll" in received else answer_http(received)

    for more in b"", b"\n":
        async with front(t, host, "fresh", "http", answer, "--max-connections", "32") as proxy:
            for _ in range(40):
                _, writer = await asyncio.open_connection("127.0.0.1", proxy.port, local_addr=("127.0.0.2", 0))
                writer.write(post(b"", b"X-Poll: 1") + more)
                await asyncio.sleep(0.01)
                writer.close()
            await asyncio.sleep(2)
            reply, _ = await proxy.exchange([sized(HARMLESS)])
            t.expect("D75", reply == OK, f"after clients sent {len(more)} bytes more and left, a new one gets {reply}")


async def idle_clients(t):
    """Three times as many as the proxy may hold stay connected, and send nothing or half of a request."""
    _, (host, *_) = await t.up()
    for start in b"", sized(HARMLESS)[:-2]:
        async with front(t, host, "fresh", "http-body", answer_http, "--max-connections", "32") as proxy:
            clients = []
            for n in range(96):
                source = f"127.0.1.{n + 1}", 0
                clients.append(await asyncio.open_connection("127.0.0.1", proxy.port, local_addr=source))
                clients[-1][1].write(start)
            await asyncio.sleep(2)
            held = sum(not (reader.at_eof() or reader.exception()) for reader, _ in clients)
            t.expect("complete", held, "the proxy closed every idle connection, so none was in the way")
            t.expect("D75", held <= 32, f"the proxy holds {held} connections, and its limit is 32")
            reply, _ = await proxy.exchange([sized(HARMLESS)])
            t.expect("D75", reply == OK, f"beside idle clients that sent {len(start)} bytes, a new one gets {reply}")
            for _, writer in clients:
                writer.close()


async def no_verdict(t):
    _, (host, *_) = await t.up()
    await t.certify(host, bug(1))
    for fail, status in ("open", b"200"), ("closed", b"503"):
        port = t.new_port()
        async with front(
            t, host, "fresh", "http-body", answer_http, "--metrics", f"127.0.0.1:{port}", fail=fail
        ) as proxy:
            t.fleet.pause([host])
            # On busy cores an agent's threads can go on answering for a moment after the signal.
            os.waitid(os.P_PID, t.fleet.processes[host].pid, os.WSTOPPED)
            began, (reply, _) = time.time(), await proxy.exchange([sized(HARMLESS)])
            took = time.time() - began
            t.expect(
                "D73", reply[9:12] == status and took < 2.5, f"`--fail {fail}` gives {reply[:12]} after {took:.1f} s"
            )
            t.fleet.pause([host], False)
            counted = metric(
                await get(asyncio.open_connection("127.0.0.1", port), "/metrics"), "cordon_proxy_unchecked_total"
            )
            line = f'"reason":"no_answer","passed":{json.dumps(fail == "open")}'
            logged = line in (t.fleet.out / "hosts.log").read_text()
            t.expect("D73", counted == 1, f"with `--fail {fail}`, it is counted {counted} times")
            t.expect("D73", logged, f"with `--fail {fail}`, it is not logged")
            await t.fleet.ready(host)
            t.expect("D74", (await proxy.exchange([sized(HARMLESS)]))[0] == OK, "the proxy does not recover")


async def auth(t):
    _, (host, *_) = await t.up(services=["webfront"])
    await t.certify(host, inputs.FIXTURES["webfront/many-headers"][0], "webfront")
    port = t.new_port()
    async with t.running(
        "auth", "webfront", "--listen", f"127.0.0.1:{port}", "--fail", "closed", "--api", t.socket_of(host)
    ):
        for request, status in (post(b"", first=b"GET / HTTP/1.1"), b"204"), (MANY_HEADERS, b"403"):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(request)
            t.expect("D76", (line := await reader.readline())[9:12] == status, f"{request[:20]} gets {line}")
            writer.close()


def alert(route):
    return json.dumps({"event_type": "alert", "dest_port": 80, "payload": base64.b64encode(bug(route)).decode()}) + "\n"


async def detectors(t):
    _, (host, *_) = await t.up()
    (crashes := t.fleet.work / "crashes").mkdir()
    async with t.running("watch", "fresh", "--crashes", crashes, "--api", t.socket_of(host)):
        for route, request in enumerate([inputs.COSTLY, bug(1), bug(2)]):
            (crashes / f"crash-{route}").write_bytes(request)
        t.expect("D77", await t.everywhere(bug(1)) and await t.everywhere(bug(2)), "a crash file is never confirmed")
    (eve := t.fleet.work / "eve.json").touch()
    async with t.running("watch", "fresh", "--eve", eve, "--api", t.socket_of(host)):
        with open(eve, "a", buffering=1) as file:
            file.write(alert(3))
            t.expect("D77", await t.everywhere(bug(3)), "an alert is never confirmed")
            file.write(alert(4))
        eve.rename(eve.with_suffix(".1"))
        eve.write_text(alert(5))
        for route in 4, 5:
            t.expect("D77", await t.everywhere(bug(route), seconds=10), "an alert at the file's rotation is lost")
    config = t.fleet.work / f"{host}/agent.toml"
    config.write_text("detect = 1.0\nhold = false\n" + re.sub(r"(?m)^(detect|hold) .*", "", config.read_text()))
    await t.restart([host])
    await t.fleet.ready(host)
    reply = await t.check(host, bug(6), report=True)
    t.expect("D5", "held" not in reply, f"with `hold = false`: {reply}")
    t.expect("D77", await t.everywhere(bug(6)), "a sampled request is never confirmed")


STEPS = [clients_that_reset, clients_that_leave, idle_clients, no_verdict, auth, detectors]
