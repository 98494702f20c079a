/* Keeps the notes that a transcript has about each connection. */
#include "replay.h"

enum { KEPT_BYTES_MAX = 1 << 20 };

static uint8_t kept[KEPT_BYTES_MAX];
static size_t kept_bytes;

static size_t note_bytes(const uint8_t *start, size_t room) {
    struct cordon_note note;
    if (room < sizeof note) return 0;
    memcpy(&note, start, sizeof note);
    const bool is_note = memcmp(note.mark, CORDON_NOTE_MARK, sizeof note.mark) == 0 && note.length <= room - sizeof note;
    return is_note ? sizeof note + note.length : 0;
}

void take_notes(struct virtual_socket *connection) {
    const uint64_t first = world->random_taken;
    const uint64_t end = world->random_length;
    if (first >= end || end > RANDOM_MAX) return;
    size_t length = 0;
    for (size_t bytes = 0; (bytes = note_bytes(world->random + first + length, end - first - length));) length += bytes;
    __atomic_fetch_add(&world->random_taken, length, __ATOMIC_RELAXED);
    const size_t place = __atomic_fetch_add(&kept_bytes, length, __ATOMIC_RELAXED);
    if (place + length > KEPT_BYTES_MAX) give_up("keep a connection's notes");
    connection->notes = (struct bytes){memcpy(kept + place, world->random + first, length), length};
}

struct bytes note_of(const struct virtual_socket *connection, enum cordon_note_kind kind) {
    struct bytes rest = connection->notes;
    for (size_t bytes = 0; (bytes = note_bytes(rest.start, rest.length)); rest.start += bytes, rest.length -= bytes)
        if (rest.start[offsetof(struct cordon_note, kind)] == kind)
            return (struct bytes){rest.start + sizeof(struct cordon_note), bytes - sizeof(struct cordon_note)};
    return (struct bytes){0};
}

long fail_if_reset(long descriptor, long received) {
    if (received || !world || world->random_taken >= world->random_length) return received;
    const struct virtual_socket *connection = socket_of(descriptor);
    if (!connection || connection->datagrams || connection->twin) return received;
    struct virtual_socket ending = {0};
    take_notes(&ending);
    return note_of(&ending, CORDON_NOTE_RESET).length ? -ECONNRESET : received;
}
