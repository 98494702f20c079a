/* Chooses the closed connections whose input outlasts the recorder's recent records. An attack may store something over one
 * connection, and trip on it over a later one.
 *
 * Most traffic is of a few kinds, and an attack is seldom of those. So each kind has the same room, for its latest
 * connections, and a flood pushes out only its own. The recorder's lock guards this file. */
#include "recorder.h"

enum { KIND_BITS = 10, KIND_BYTES = 32 << 10, KIND_CONNECTIONS_MAX = 64, CONNECTION_BYTES_MAX = 256 << 10 };
enum { BUCKETS = 4096, BUCKET_SLOTS = 4 };
/* How far into a connection its first word may begin, and how many of its letters count. */
enum { WORD_OFFSET_MAX = 16, WORD_BYTES_MAX = 8 };

static struct kind {
    uint32_t count, connections[KIND_CONNECTIONS_MAX];
} kinds[1 << KIND_BITS];
/* The numbers of all those connections. */
static uint32_t buckets[BUCKETS][BUCKET_SLOTS];
/* For each, how many bits the size of its records has. */
static uint8_t rooms[BUCKETS][BUCKET_SLOTS];

static uint32_t *slot_with(uint32_t connection, uint32_t contents) {
    uint32_t *bucket = buckets[connection % BUCKETS];
    for (uint32_t *slot = bucket; slot < bucket + BUCKET_SLOTS; slot++)
        if (*slot == contents) return slot;
    return NULL;
}

static uint8_t *room_of(uint32_t connection, const uint32_t *slot) { return &rooms[connection % BUCKETS][slot - buckets[connection % BUCKETS]]; }

size_t cordon_spared_room(uint32_t connection) {
    const uint32_t *slot = connection ? slot_with(connection, connection) : NULL;
    return slot ? (size_t)1 << *room_of(connection, slot) : 0;
}

bool cordon_is_spared(uint32_t connection) { return connection && slot_with(connection, connection); }

void cordon_stop_sparing(uint32_t connection) {
    uint32_t *slot = slot_with(connection, connection);
    if (slot) *slot = 0;
}

static bool is_letter(uint8_t byte) { return (uint8_t)((byte | ('a' - 'A')) - 'a') <= 'z' - 'a'; }

static uint32_t mixed(uint32_t hash, uint32_t part) { return (hash ^ part) * 16777619U; }

/* That is a request's method or command. The letters of a binary message are chance, so its first byte stands for it. */
static uint32_t hash_first_word(const uint8_t *bytes, size_t length) {
    size_t at = 0;
    while (at < length && at < WORD_OFFSET_MAX && !is_letter(bytes[at]) && (bytes[at] >= ' ' || bytes[at] == '\r' || bytes[at] == '\n')) at++;
    uint32_t hash = mixed(1, bytes[0]);
    for (const size_t end = at + WORD_BYTES_MAX; at < length && at < end && is_letter(bytes[at]); at++) hash = mixed(hash, bytes[at]);
    return hash;
}

void cordon_measure_input(struct descriptor *entry, const struct record *record) {
    if (!entry->input_bytes && record->length) entry->first_word = hash_first_word((const uint8_t *)(record + 1), record->length);
    if (entry->input_bytes <= CONNECTION_BYTES_MAX) entry->input_bytes += record->length;
    if (entry->input_room <= CONNECTION_BYTES_MAX) entry->input_room += record_bytes(record->length);
}

void cordon_spare(const struct descriptor *entry) {
    if (!entry->input_bytes || entry->input_room > CONNECTION_BYTES_MAX || entry->forgotten || cordon_is_spared(entry->connection)) return;
    const int size_bits = 32 - __builtin_clz(entry->input_bytes), room_bits = 32 - __builtin_clz(entry->input_room);
    struct kind *kind = &kinds[mixed(mixed(mixed(entry->first_word, entry->listener), size_bits), room_bits) * 0x9e3779b1U >> (32 - KIND_BITS)];
    const uint32_t fitting = KIND_BYTES >> room_bits ?: 1;
    uint32_t *place = &kind->connections[kind->count++ % (fitting < KIND_CONNECTIONS_MAX ? fitting : KIND_CONNECTIONS_MAX)];
    cordon_stop_sparing(*place);
    uint32_t *slot = slot_with(entry->connection, 0);
    *place = entry->connection;
    if (slot) *slot = entry->connection, *room_of(entry->connection, slot) = room_bits;
}
