"""A detector whose agent may start only so many tasks, and whose server makes threads for each request."""

import re
import subprocess
from pathlib import Path

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.recordings import FreshDetector
from rig.servers import Server

OPTIONS = 40
SOURCE = r"""
#include <pthread.h>
enum { THREADS = 32 };
static pthread_mutex_t lock;
static void *part(void *unused) { return pthread_mutex_lock(&lock), pthread_mutex_unlock(&lock), unused; }
static void serve(int client) {
    char line[4096] = "", option[16];
    pthread_t threads[THREADS];
    int made = 0;
    if (read(client, line, 4000) <= 0) return;
    pthread_mutex_lock(&lock);
    while (made < THREADS && !pthread_create(threads + made, 0, part, 0)) made++;
    for (volatile int work = 0; work < 300000; work++) {}
    pthread_mutex_unlock(&lock);
    for (int nth = 0; nth < made; nth++) pthread_join(threads[nth], 0);
    if (made < THREADS) return (void)write(client, "busy", 4);
    for (int nth = 0; nth < OPTIONS; nth++)
        if (sprintf(option, "opt%02dx ", nth), !strstr(line, option)) return;
    second_bug(strndup(line, 40));
}
""".replace("OPTIONS", str(OPTIONS))
ATTACK = b"".join(b"opt%02dx SECRET%04dtoken " % (nth, nth) for nth in range(OPTIONS))


class LimitedDetector(FreshDetector):
    """The limit does not bind root, and counts a user's tasks on the whole machine. So each case has a `user`."""

    def __init__(self, name: str, user: int, tasks: int) -> None:
        self.user, self.tasks = user, tasks
        super().__init__(name, SOURCE)

    def start(self, folder: Path) -> None:
        self.fleet = LabFleet(services=[folder])
        self.host = host = self.fleet.hosts[0]
        host.stop()
        host.config.write_text(re.sub(r"(?m)^code_cache.*\n", "", host.config.read_text()))
        subprocess.run(["chown", "-R", str(self.user), host.home, Path(host.api).parent], check=True)
        for parent in host.home.parents[:2]:
            parent.chmod(0o755)
        self.restart(self.tasks)
        self.server = Server(host, folder, detect="always")
        wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))

    def restart(self, tasks: int) -> None:
        """The capability only lets the user reach the program, wherever that is."""
        user = f"setpriv --reuid={self.user} --regid={self.user} --clear-groups".split()
        reach = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
        if self.host.is_alive():
            self.host.stop()
        self.host.start(prefix=["prlimit", f"--nproc={tasks}:", *user, *reach])
        self.fleet.settle()
