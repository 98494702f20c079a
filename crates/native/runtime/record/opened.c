/* A server with a cipher of its own says what it has decrypted. A transcript has that in the place of the client's bytes,
 * and in a replay the server skips its cipher. */
#include <string.h>

#include "recorder.h"

#pragma weak cordon_replay_arm

bool cordon_is_replay(void) { return cordon_replay_arm; }

void cordon_opened(int descriptor, const void *sealed, const void *plain, size_t length) {
    enum { PIECE_BYTES = PAYLOAD_BYTES_MAX - OPENED_MARK_BYTES };
    const struct descriptor *entry = cordon_descriptor(descriptor);
    if (!cordon_contain_enabled || !is_connection(entry)) return;
    for (size_t done = 0, bytes; done < length; done += bytes) {
        char mark[OPENED_MARK_BYTES] = "";
        bytes = length - done < PIECE_BYTES ? length - done : PIECE_BYTES;
        memcpy(mark, (const char *)sealed + done, bytes < sizeof mark ? bytes : sizeof mark);
        const struct iovec parts[] = {{mark, sizeof mark}, {(char *)plain + done, bytes}};
        cordon_record(RECORD_OPENED, descriptor, parts, sizeof mark + bytes);
    }
}
