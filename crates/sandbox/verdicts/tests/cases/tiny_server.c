/* A server for tests/servers.rs. A request is a letter that chooses a routine, and a byte for it. */
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

static volatile char *first, *second;
static volatile unsigned sink;

static void store(volatile char *block, unsigned char at) { block[at] = 1; }

static void serve(unsigned char routine, unsigned char at) {
    if (routine == 'a') store(first, at);
    if (routine == 'b') store(second, at);
    if (routine == 'c') first[at] = 2;
    if (routine == 'd') second[at] = 3;
    if (routine == 'r') sink = (unsigned char)second[at];
    if (routine == 'l')
        for (;;) sink++;
}

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    first = calloc(1, 20);
    second = calloc(1, 20);
    if (listener < 0 || bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 1)) return 1;
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        unsigned char request[2];
        if (read(client, request, 2) == 2) serve(request[0], request[1]);
    }
    return 1;
}
