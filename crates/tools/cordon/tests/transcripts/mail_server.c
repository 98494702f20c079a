// A server for the code of `services/mailgate`. Each client sends one message, and then closes its side.

#include <netinet/in.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size);

static void serve(int client) {
    static uint8_t received[65536];
    size_t size = 0;
    ssize_t count;
    while ((count = read(client, received + size, sizeof received - size)) > 0) size += count;
    if (count < 0) return;
    uint8_t *message = memcpy(malloc(size), received, size);
    LLVMFuzzerTestOneInput(message, size);
    free(message);
    send(client, "OK\n", 3, MSG_NOSIGNAL);
}

int main(void) {
    struct sockaddr_in address = {AF_INET, htons(2525), {htonl(INADDR_LOOPBACK)}, {0}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (listener < 0) return 1;
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 8)) return 1;
    for (;;) {
        int client = accept(listener, NULL, NULL);
        if (client < 0) continue;
        serve(client);
        close(client);
    }
}
