"""Stops an agent's engine, and leaves its other threads running."""

import ctypes
import os
import platform
from pathlib import Path

from rig.host import Host

PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 24, 0x4206, 0x4207
RECEIVING = {"x86_64": ("45", "47", "299"), "aarch64": ("207", "212", "243")}[platform.machine()]


def hang_engine(host: Host) -> bool:
    """Holds the main thread as it reads a socket, in the middle of a turn. Returns whether the host is then silent."""
    libc = ctypes.CDLL(None, use_errno=True)

    def trace(request: int) -> None:
        assert libc.ptrace(request, host.pid, None, None) == 0, os.strerror(ctypes.get_errno())

    trace(PTRACE_SEIZE)
    trace(PTRACE_INTERRUPT)
    while os.waitpid(host.pid, 0) and Path(f"/proc/{host.pid}/syscall").read_text().split()[0] not in RECEIVING:
        trace(PTRACE_SYSCALL)
    return not host.status(timeout=2)
