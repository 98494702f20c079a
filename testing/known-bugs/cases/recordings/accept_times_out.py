"""A server does its queued work whenever no client has come for a while, and that work has a bug.

Trigger: it learns of the silence from SO_RCVTIMEO on its listener.
Control: the replay has the fault if it learns of it from `poll`.
Expected failure: `accept` never times out in the sandbox, so the exploit is called clean.
"""

from rig.servers import command_server
from rig.services import replay
from rig.verdict import expect, open_bug

SOURCE = r"""
/* The planted bug. */
__attribute__((noinline)) static void do_NAME(char *s) { char name[8]; sink = *(volatile char *)strcpy(name, s); }
"""
MAIN = r"""
#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16)) return 1;
    setsockopt(listener, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 200000}, sizeof(struct timeval));
    uint8_t job[64];
    for (long length = 0;;) {
        int client = !POLLS || poll(&(struct pollfd){listener, POLLIN}, 1, 200) ? accept(listener, 0, 0) : -1;
        if (client >= 0) length = read(client, job, sizeof job), close(client);
        else if (length > 0) LLVMFuzzerTestOneInput(job, length), length = 0;
    }
}
"""


def is_found(name, polls):
    folder = command_server(name, SOURCE, MAIN, [f"-DPOLLS={int(polls)}"])
    return replay(folder, b"NAME " + b"!" * 20)["verdict"] == "fault"


@open_bug("verdict-381")
def case():
    assert is_found("polls", polls=True)
    expect(is_found("accepts", polls=False), "the replay has the fault")
