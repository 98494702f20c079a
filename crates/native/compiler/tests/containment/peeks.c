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

int main(void) {
    const int listener = start();
    block = malloc(past_end);
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        for (char line[32]; recv(client, line, 1, MSG_PEEK) > 0 && recv(client, line, sizeof line, MSG_PEEK) > 0;) {
            if (*line == '!') block[past_end] = 1; // NOLINT: this is the planted bug.
            if (*line == 'r') send_transcript(client);
            if (read(client, line, sizeof line) <= 0) break;
            send(client, "ok\n", 3, MSG_NOSIGNAL);
        }
    }
}
