"""A session's processes share its input for the recording. A later client's session must not be able to read that.

Trigger: as in vsftpd, a bare `clone` makes each process, and a child reads the login, and its sibling the attack.
Control: no other session has the first client's password anywhere in its memory.
Before the fix: the attack got no signature.
"""

import re
from pathlib import Path

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <sys/syscall.h>
static void serve(int client) {
    char line[128] = "";
    int status = 1;
    if (syscall(SYS_clone, SIGCHLD, 0)) return;
    dup2(client, 0), close(client);
    if (!syscall(SYS_clone, SIGCHLD, 0)) _exit(read(0, line, 100) <= 0 || strncmp(line, "login", 5));
    wait(&status);
    if (status || syscall(SYS_clone, SIGCHLD, 0)) wait(0), _exit(0);
    while (dprintf(0, "%d", getpid()), read(0, line, 100) > 0) second_bug(line);
    _exit(0);
}
"""
PASSWORD = b"made-up-password"


def memory_has(process, text):
    """Looks at each mapping that can hold a recording, as none of the vast ones for the heap and the checks can."""
    mappings = re.findall(r"^(\w+)-(\w+) rw", Path(f"/proc/{process}/maps").read_text(), re.MULTILINE)
    with Path(f"/proc/{process}/mem").open("rb", buffering=0) as memory:
        for start, end in ((int(start, 16), int(end, 16)) for start, end in mappings):
            if end - start <= 64 << 20 and memory.seek(start) and text in memory.read(end - start):
                return True
    return False


def log_in(client, password):
    """Returns the process that then serves the client."""
    client.sendall(b"login " + password)
    client.recv(16)
    client.sendall(b"hello")
    return int(client.recv(16))


@fixed_bug("user-3", needs=["libssl-dev", "openssl"])
def case():
    detector = FreshDetector("separated", SOURCE)
    with detector.connect() as victim, detector.connect() as attacker:
        own, other = log_in(victim, PASSWORD), log_in(attacker, b"guest")
        with detector.connect() as late:
            assert not memory_has(other, PASSWORD) and not memory_has(log_in(late, b"guest"), PASSWORD)
        attacker.sendall(b"x" * 40)
        expect(memory_has(own, PASSWORD) and detector.signs(1), "the attack behind the login is signed")
