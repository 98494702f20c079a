"""Stops an agent's engine, or another of its threads, and leaves the rest running."""

import ctypes
import os
import platform
from pathlib import Path

from rig.host import Host

PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 24, 0x4206, 0x4207
RECEIVING = {"x86_64": ("45", "47", "299"), "aarch64": ("207", "212", "243")}[platform.machine()]
AWAITING = {"x86_64": ("232", "281", "441"), "aarch64": ("22", "441")}[platform.machine()]
ANY_THREAD = 0x40000000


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


def hang_thread(host: Host, name: str) -> None:
    """Holds the thread of this name while it waits for an event, and so has no lock."""
    libc = ctypes.CDLL(None, use_errno=True)
    task = next(it for it in Path(f"/proc/{host.pid}/task").iterdir() if (it / "comm").read_text().strip() == name)

    def trace(request: int) -> None:
        assert libc.ptrace(request, int(task.name), None, None) == 0, os.strerror(ctypes.get_errno())

    trace(PTRACE_SEIZE)
    trace(PTRACE_INTERRUPT)
    while os.waitpid(int(task.name), ANY_THREAD) and (task / "syscall").read_text().split()[0] not in AWAITING:
        trace(PTRACE_SYSCALL)
