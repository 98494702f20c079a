"""A back end. It redirects /api/login to its query and /api/leave to its body. Any other answer is the target."""
import asyncio
import re
import sys
from contextlib import closing, suppress


async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError, EOFError):
        head = await reader.readuntil(b"\r\n\r\n")
        length = re.search(rb"(?i)\r\nContent-Length: (\d+)", head)
        body = await reader.readexactly(int(length[1]) if length else 0)
        target = head.split()[1]
        path, _, query = target.partition(b"?")
        place = {b"/api/login": query, b"/api/leave": body}.get(path)
        status = b"200 OK" if place is None else b"302 Found\r\nLocation: /" + place
        writer.write(b"HTTP/1.0 %s\r\nContent-Length: %d\r\n\r\n%s" % (status, len(target), target))


async def serve(port: int) -> None:
    await (await asyncio.start_server(answer, "127.0.0.2", port)).serve_forever()


asyncio.run(serve(int(sys.argv[1])))
