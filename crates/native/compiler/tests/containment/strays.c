/* A server that adds an offset in one function, and stores in another. A request is a letter. */
#include <pthread.h>

#include "saving.h"

extern struct cordon_fault rig_first_fault;
static char *volatile table, *volatile counter, *volatile cursor;
static volatile long far, near = 16;

__attribute__((noinline)) static void bump(volatile char *byte) { *byte = (char)(*counter + 1); }
__attribute__((noinline)) static void seek(char *to) { cursor = to; }

/* A worker does not know whose jobs it runs. */
static void *work(void *unused) {
    seek(table + far);
    bump(counter);
    return unused;
}

static void *attack(void *unused) {
    bump(table + far);
    return unused;
}

__attribute__((noinline)) static void serve(int client) {
    pthread_t worker;
    for (char line[2]; read(client, line, sizeof line) > 0; send(client, line, sizeof line, MSG_NOSIGNAL)) {
        if (*line == 'n') save(), bump(table + near);
        if (*line == 'f') bump(table + far);
        if (*line == 's') seek(table + far);
        if (*line == 'u') bump(cursor);
        if (*line == 'c') bump(counter);
        if ((*line == 'w' || *line == 'a') && !pthread_create(&worker, NULL, *line == 'w' ? work : attack, NULL))
            pthread_join(worker, NULL);
        *line = (char)('0' + *counter);
    }
}

int main(void) {
    const int listener = start();
    table = calloc(16, 1);
    counter = calloc(16, 1);
    far = counter - table;
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        if (rig_first_fault.site) cordon_arm(&rig_first_fault, 1, false);
        serve(client);
    }
}
