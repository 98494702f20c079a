"""Clients that send raw HTTP."""

import http.client
import socket
from contextlib import suppress

from rig.program import PATIENCE


def send(connection, data):
    """Sends what the other side will take."""
    with suppress(OSError):
        connection.sendall(data)


def read_status(connection):
    """The status of the next whole response, or the name of what went wrong."""
    try:
        response = http.client.HTTPResponse(connection)
        response.begin()
        response.read()
        return response.status
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__


def ask(port, request):
    with socket.create_connection(("127.0.0.1", port), PATIENCE) as connection:
        send(connection, request)
        return read_status(connection)
