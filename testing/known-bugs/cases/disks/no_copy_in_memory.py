"""An agent that may not copy its code cache into memory does not start.

Trigger: its limit on the size of files is below the size of its native code. Then `memfd_create` is refused, and its cache is empty.
Control: it blocks the exploit before that. Under those limits its sandbox may fail, which leaves the exploit unchecked.
Before the fix: it dies of SIGXFSZ, and then exits with an error.
"""

import os
import shutil
import subprocess

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug

NO_MEMFD = r"""
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_memfd_create, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EACCES),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) || execv(words[1], words + 1);
}
"""


def answers_under(host, *prefix):
    host.start(prefix, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for(lambda: host.check(bug(1)).get("verdict") in ("block", "unchecked") or not host.is_alive())
    is_alive = host.is_alive()
    host.kill()
    return is_alive


@fixed_bug("agent-40")
def case():
    subprocess.run(["clang-19", "-xc", "-", "-o", "no-memfd"], input=NO_MEMFD.encode(), check=True)
    fleet = FoundedFleet()
    fleet.confirm(bug(1))
    host = fleet.split()[1][-1]
    host.stop()
    expect(answers_under(host, "prlimit", "--fsize=65536"), "an agent starts under a limit on its files")
    shutil.rmtree(host.keys / "code")
    expect(answers_under(host, WORK / "no-memfd"), "an agent starts where it may not make a memfd")
