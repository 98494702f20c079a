/* An HTTP server around a service's harness, for the operating guide. It knows nothing of
 * Cordon, and prints the first line of each request that reaches it.   server IP PORT */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size);

static int is_whole(const char *request, size_t size) {
    const char *end = request + size, *at = memmem(request, size, "\r\n\r\n", 4);
    if (!at) return 0;
    char *head = strndup(request, at - request), *length = strcasestr(head, "\ncontent-length:");
    int is_chunked = strcasestr(head, "\ntransfer-encoding:") != NULL;
    size_t bytes = length ? strtoul(length + 16, NULL, 10) : 0;
    free(head);
    if (!is_chunked) return (size_t)(end - at) - 4 >= bytes;
    for (at += 4; (bytes = strtoul(at, NULL, 16)); at += bytes + 3)
        if (bytes > size || !(at = memchr(at, '\n', end - at)) || (size_t)(end - at) < bytes + 3) return 0;
    return memmem(at, end - at, "\r\n\r\n", 4) != NULL;
}

int main(int argc, char **argv) {
    if (argc != 3) return fputs("usage: server IP PORT\n", stderr), 2;
    struct sockaddr_in address = {AF_INET, htons(atoi(argv[2])), {inet_addr(argv[1])}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), yes = 1;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 128)) return perror("listen"), 1;
    signal(SIGPIPE, SIG_IGN);
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        static char request[64 << 10];
        ssize_t size = 0, got;
        while ((got = read(client, request + size, sizeof request - 1 - size)) > 0) {
            request[size += got] = 0;
            if (is_whole(request, size)) break;
        }
        if (!size) continue;
        dprintf(1, "%.*s\n", (int)strcspn(request, "\r\n"), request);
        LLVMFuzzerTestOneInput((const uint8_t *)request, size);
        dprintf(client, "HTTP/1.1 200 OK\r\nContent-Length: 3\r\nConnection: close\r\n\r\nok\n");
    }
}
