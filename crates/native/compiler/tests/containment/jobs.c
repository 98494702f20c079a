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
static void *work(void *unused) {
    static struct session copy, *volatile kept = &copy;
    session = malloc(sizeof *session);
    *session = (struct session){4, sizeof "hello\n", "SECRET\n"};
    free(session);
    save();
    if (*request == 'd') sprintf(reply, "%ld\n", 100 / session->visits);
    if (*request == 'g') memcpy(reply, "hello\n", session->greeting_bytes - 1);
    if (*request == 'z') sprintf(reply, "%d\n", session->password[40]);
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
