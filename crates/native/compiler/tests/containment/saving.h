/* What the servers share whose faults come after a write that cannot be undone. */
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "cordon_runtime.h"

void rig_arm(void);

static int sink;

__attribute__((unused)) static void save(void) {
    if (write(sink, "x", 1) != 1) abort();
}

/* Prints the port, arms every check, and returns the listener. */
__attribute__((unused)) static int start(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (listener < 0 || bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 16)) return 1;
    getsockname(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address});
    dprintf(STDOUT_FILENO, "%d\n", ntohs(address.sin_port));
    sink = open("/dev/null", O_WRONLY);
    cordon_contain_enable(true);
    rig_arm();
    return listener;
}

/* Prints a second port, and returns its socket. */
__attribute__((unused)) static int take_datagrams(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t bytes = sizeof address;
    const int own = socket(AF_INET, SOCK_DGRAM, 0);
    if (own < 0 || bind(own, (void *)&address, bytes) || getsockname(own, (void *)&address, &bytes)) abort();
    dprintf(STDOUT_FILENO, "%d\n", ntohs(address.sin_port));
    return own;
}
