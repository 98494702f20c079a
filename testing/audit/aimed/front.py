"""A `cordon proxy` between a client that the audit plays and a server that records all that it receives."""

import asyncio
import subprocess
from contextlib import asynccontextmanager, suppress

from relay import die_with_parent
from steps import PATIENCE, Stuck


class Front:
    """`received` has the bytes of each connection to the server. `answer(received)` gives all its replies to them."""

    def __init__(self, port, answer):
        self.port, self.answer, self.received, self.serving = port, answer, [], set()

    async def serve(self, reader, writer):
        self.received.append(received := bytearray())
        self.serving.add(asyncio.current_task())
        sent = 0
        with suppress(OSError):
            while True:
                writer.write((replies := self.answer(bytes(received)))[sent:])
                sent = max(sent, len(replies))
                if not (data := await reader.read(1 << 24)):
                    break
                received += data
        writer.close()
        self.serving.discard(asyncio.current_task())

    def connect(self):
        return asyncio.open_connection("127.0.0.1", self.port)

    async def exchange(self, pieces):
        """Sends the pieces on one connection, and then closes its side. Returns the reply and what the server got."""
        self.received, reply = [], bytearray()
        reader, writer = await self.connect()

        async def read():
            with suppress(OSError):
                while data := await reader.read(1 << 16):
                    reply.extend(data)

        reading = asyncio.create_task(read())
        with suppress(OSError):
            for piece in pieces:
                writer.write(piece)
                await writer.drain()
                await asyncio.sleep(0.002 * (len(pieces) > 1))
            writer.write_eof()
        # The server waits for ever if it finds a request incomplete that the proxy found complete.
        await asyncio.wait([reading], timeout=30)
        writer.close()
        if self.serving:
            await asyncio.wait(self.serving, timeout=0.05)
        return bytes(reply), [bytes(data) for data in self.received if data]


@asynccontextmanager
async def front(t, host, service, kind, answer, *options, fail="closed"):
    made = Front(0, answer)
    server = await asyncio.start_server(made.serve, "127.0.0.1", 0)
    made.port, upstream = t.new_port(), server.sockets[0].getsockname()[1]
    words = f"proxy {service} --listen 127.0.0.1:{made.port} --upstream 127.0.0.1:{upstream} --request {kind}".split()
    line = [t.fleet.cordon, *words, "--fail", fail, "--api", t.socket_of(host), *options]
    process = subprocess.Popen(line, stdout=t.fleet.log, stderr=t.fleet.log, preexec_fn=die_with_parent)
    try:
        for _ in range(20 * PATIENCE):
            with suppress(OSError):
                await made.exchange([])
                break
            await asyncio.sleep(0.05)
        else:
            raise Stuck("the proxy listens")
        yield made
        t.expect("proxy_survives", process.poll() is None, f"the proxy ended with code {process.returncode}")
    finally:
        process.kill()
        process.wait()
        server.close()


def cut_up(rng, data):
    """The data in one piece, or in a few."""
    cuts = sorted(rng.sample(range(len(data) + 1), min(len(data), rng.choice([0, 0, 1, 4]))))
    return [data[start:end] for start, end in zip([0, *cuts], [*cuts, len(data)])]
