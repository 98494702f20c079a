/* A server that parses its input before it reads it. A line that begins with "!" overruns a block. */
#include <string.h>

#include "saving.h"

static char *volatile block;
static volatile size_t past_end = 24;

static void send_transcript(int client) {
    static char transcript[4096];
    const uint64_t length = cordon_record_copy(transcript, sizeof transcript);
    send(client, &length, sizeof length, MSG_NOSIGNAL);
    send(client, transcript, length, MSG_NOSIGNAL);
}

static void echo_datagrams(void) {
    struct sockaddr_in sender;
    socklen_t bytes = sizeof sender;
    const int own = take_datagrams();
    for (char line[32]; recvfrom(own, line, sizeof line, MSG_PEEK, &sender, &bytes) > 0;) {
        if (*line == '!') block[past_end] = 1; // NOLINT: this is the planted bug.
        sendto(own, line, recv(own, line, sizeof line, 0), 0, &sender, bytes);
    }
}

int main(int count, char **arguments) {
    const int listener = start();
    block = malloc(past_end);
    if (!strcmp(arguments[count - 1], "datagrams")) echo_datagrams();
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        for (char line[32]; recv(client, line, 1, MSG_PEEK) > 0 && recv(client, line, sizeof line, MSG_PEEK) > 0;) {
            if (*line == '!') block[past_end] = 1; // NOLINT: this is the planted bug.
            if (*line == 'r') send_transcript(client);
            if (read(client, line, sizeof line) <= 0) break;
            send(client, "ok\n", 3, MSG_NOSIGNAL);
        }
    }
}
