/* A server that never gives the same reply twice. Each byte is a request, and says where its token comes from. */
#include <string.h>

#include "saving.h"

static const char source[] = "/proc/sys/kernel/random/uuid";
static int *volatile nowhere;

// NOLINTBEGIN: the results do not matter, and `w` is the planted bug.
static bool answer(char request, int client) {
    char token[16] = "the same";
    if (request == 'w') *nowhere = 1;
    if (request == 'r') sprintf(token, "%08x", rand());
    if (request == 'f') {
        FILE *stream = fopen(source, "r");
        fgets(token, sizeof token, stream), fclose(stream);
    }
    if (request == 'o') {
        int file = open(source, O_RDONLY);
        read(file, token, sizeof token), close(file);
    }
    return write(client, token, 8) == 8;
}
// NOLINTEND

int main(void) {
    const int listener = start();
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        char requests[16];
        ssize_t count = read(client, requests, sizeof requests);
        for (ssize_t at = 0; at < count && answer(requests[at], client); at++) {}
    }
}
