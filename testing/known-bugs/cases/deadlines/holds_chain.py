"""Two threads' holds add up, so that a stuck agent stalls a legitimate request for nearly two seconds.

Trigger: a detector's agent is paused. Two requests trip new faults 0.85 s apart, each under a lock that a third needs.
Control: behind the first of them alone, the legitimate request waits for about a second.
Expected failure: it waits for over 1.5 s.
"""

import signal
import threading
import time

from rig.fleet import LabFleet
from rig.program import background, timed, wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
#include <pthread.h>
static pthread_mutex_t users = PTHREAD_MUTEX_INITIALIZER, items = PTHREAD_MUTEX_INITIALIZER;
/* The planted bug. */
#define GET(s) { volatile char *block = calloc(1, 8); if (atoi(s)) free((char *)block); sink = *block; }
static void do_USER(char *s) { pthread_mutex_lock(&users); GET(s) pthread_mutex_unlock(&users); }
static void do_ITEM(char *s) { pthread_mutex_lock(&items); GET(s) pthread_mutex_unlock(&items); }
static void do_BOTH(char *s) { do_USER(s), do_ITEM(s); }
"""
THREADED = r"""
#include <arpa/inet.h>
#include <unistd.h>
static void *serve(void *client) {
    uint8_t request[64];
    for (long length; (length = read((long)client, request, sizeof request)) > 0;) {
        LLVMFuzzerTestOneInput(request, length);
        send((long)client, "ok", 2, MSG_NOSIGNAL);
    }
    return close((long)client), NULL;
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, size) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &size);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (;;) pthread_create(&(pthread_t){0}, 0, serve, (void *)(long)accept(listener, 0, 0));
}
"""


def wait_of_legitimate_request(host, folder, has_second_fault):
    server = Server(host, folder, detect="always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    assert server.serves(b"BOTH 0")
    host.signal(signal.SIGSTOP)
    background(server.serves, b"USER 1")
    time.sleep(0.05)
    if has_second_fault:
        threading.Timer(0.8, server.serves, [b"ITEM 1"]).start()
    replies = []
    seconds = timed(lambda: replies.append(server.serves(b"BOTH 0")))
    say(f"it waited for {seconds:.2f} s")
    assert replies == [True]
    return seconds


@fixed_bug("undo-260", alone=True)
def case():
    folder = command_server("shop", SOURCE, THREADED)
    fleet = LabFleet(services=[folder])
    assert 0.5 < wait_of_legitimate_request(fleet.hosts[-1], folder, False) < 1.5
    expect(wait_of_legitimate_request(fleet.hosts[-2], folder, True) < 1.5, "it waits no longer behind two holds")
