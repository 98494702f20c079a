/* A server whose stopped requests run on, in a thread that takes them from a queue. */
#include <pthread.h>
#include <string.h>

#include "saving.h"

static struct session {
    long visits, greeting_bytes;
    char password[48];
} *volatile session;
static char request[32], reply[4096];

// NOLINTBEGIN: these are the planted bugs.
/* The first job's copy ends just where the second's, which is correct, begins. */
static void copy_twice(void) {
    static pthread_mutex_t queue = PTHREAD_MUTEX_INITIALIZER;
    static char *volatile blocks[2];
    for (size_t at = 0; at < 2; at++) blocks[at] = strdup("hello\n");
    const bool low = blocks[1] < blocks[0];
    const volatile size_t bytes = sizeof "hello\n";
    save();
    memcpy(reply, blocks[low], blocks[!low] - blocks[low]);
    pthread_mutex_lock(&queue);
    pthread_mutex_unlock(&queue);
    memcpy(reply, blocks[!low], bytes);
}

static void *work(void *unused) {
    static struct session copy, *volatile kept = &copy;
    session = malloc(sizeof *session);
    *session = (struct session){4, sizeof "hello\n", "SECRET\n"};
    free(session);
    save();
    if (*request == 'c') copy_twice();
    if (*request == 'd') sprintf(reply, "%ld\n", 100 / session->visits);
    if (*request == 'g') memcpy(reply, "hello\n", session->greeting_bytes - 1);
    if (*request == 'l') {
        copy = *session;
        sprintf(reply, "%s\n", strcmp(kept->password, "") ? "refused" : "welcome");
    }
    return unused;
}
// NOLINTEND

int main(void) {
    const int listener = start();
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        pthread_t worker;
        if (read(client, request, sizeof request) <= 0) continue;
        if (pthread_create(&worker, NULL, work, NULL)) abort();
        pthread_join(worker, NULL);
        send(client, reply, strlen(reply), MSG_NOSIGNAL);
    }
}
