/* A server whose one loop begins while it is dormant, and parses with `sscanf`. Its first client arms it.
 * A request is a letter and an index, and an index of 24 trips a planted bug. */
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

#include "cordon_runtime.h"

static pthread_mutex_t shared;
static volatile char table[24];
static int total;

__attribute__((noinline)) static void fill_aligned(unsigned index) {
    _Alignas(64) volatile char array[24];
    volatile uintptr_t address = (uintptr_t)array;
    if (address % 64) _exit(1);
    array[index] = 1;
}

int main(void) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (bind(listener, &address, sizeof address) || getsockname(listener, &address, &(socklen_t){sizeof address})) return 1;
    listen(listener, 8);
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    pthread_mutex_init(&shared, &kind);
    dprintf(STDOUT_FILENO, "%d\n", ntohs(address.sin_port));
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        char line[64] = "", way;
        unsigned index;
        if (read(client, line, sizeof line - 1) <= 0 || sscanf(line, "%c %u", &way, &index) != 2) continue;
        if (way == 's' && sscanf(line, "s %u %d", &index, &total) == 2) table[index] = 1;
        if (way == 'b') table[index] = 1;
        pthread_mutex_lock(&shared);
        total++;
        if (way == 'i') table[index] = 1;
        pthread_mutex_unlock(&shared);
        if (way == 'a') fill_aligned(index);
        if (way == 'g') table[index] = 1;
        send(client, line, snprintf(line, sizeof line, "%d\n", total), MSG_NOSIGNAL);
        cordon_contain_enable(true);
        cordon_arm(NULL, 0, true);
    }
}
