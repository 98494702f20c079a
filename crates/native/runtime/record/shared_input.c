/* A server with privilege separation reads a login in one process, and the next requests in another. So the processes
 * that a fork leaves with a client also write its input to memory that they share.
 *
 * One of them may also accept a further connection for the session, as for an FTP transfer, and a replay would wait for
 * that. So its opening is shared too, but none of its input, since it may be anyone's.
 *
 * That memory holds no input but what each of them could read from the socket, or decrypt, and goes when the connection does. One
 * of them may have been taken over, so the others check all that they read there. The recorder's lock guards this file. */
#include <errno.h>
#include <string.h>
#include <sys/mman.h>

#include "recorder.h"

/* A login comes early, so later input is left out. */
enum { SHARED_BYTES = 256 << 10 };

static struct shared {
    size_t used;
    /* A record has a time once it is whole. */
    char records[SHARED_BYTES];
} *shared;
static struct record client;
/* The end of the last record that this process has written or taken. */
static size_t seen;

bool cordon_is_input_shared(const struct record *record) {
    return shared && !is_datagram(record) && record->connection == client.connection;
}

void cordon_share_input(const struct record *of_client) {
    if (of_client && cordon_is_input_shared(of_client)) return;
    const int saved_errno = errno;
    if (shared) munmap(shared, sizeof *shared);
    shared = NULL, seen = 0;
    if (of_client) {
        void *memory = cordon_map_unnoted(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        if (memory != MAP_FAILED) madvise(memory, sizeof *shared, MADV_DONTDUMP), shared = memory, client = *of_client;
    }
    errno = saved_errno;
}

/* Returns where the record starts, or SHARED_BYTES if there is no room. */
static size_t give(const struct record *record) {
    const size_t bytes = record_bytes(record->length);
    const size_t offset = __atomic_fetch_add(&shared->used, bytes, __ATOMIC_RELAXED) & ~(size_t)7;
    if (offset > SHARED_BYTES - bytes) return SHARED_BYTES;
    struct record *copy = (struct record *)(shared->records + offset);
    copy->length = record->length, copy->kind = record->kind, copy->listener = record->listener;
    memcpy(copy + 1, record + 1, record->length);
    __atomic_store_n(&copy->time_ns, record->time_ns, __ATOMIC_RELEASE);
    return offset;
}

static bool is_input(const struct record *record) { return is_stream_input(record) || record->kind == RECORD_OPENED; }

void cordon_give_input(const struct record *record) {
    if (is_input(record) && cordon_is_input_shared(record) && seen < SHARED_BYTES)
        seen = give(record) + record_bytes(record->length);
}

/* The giver takes nothing here, since it may be a listener. Nor does it skip what it has yet to take. */
void cordon_give_opening(const struct record *record) {
    if (shared && seen < SHARED_BYTES && give(record) == seen) seen += record_bytes(record->length);
}

const void *cordon_take_input(struct record *header) {
    if (!shared || seen > SHARED_BYTES - RECORD_BYTES_MIN) return NULL;
    const struct record *given = (const struct record *)(shared->records + seen);
    *header = client;
    header->time_ns = __atomic_load_n(&given->time_ns, __ATOMIC_ACQUIRE);
    header->length = __atomic_load_n(&given->length, __ATOMIC_RELAXED);
    header->kind = __atomic_load_n(&given->kind, __ATOMIC_RELAXED);
    const size_t end = seen + record_bytes(header->length);
    const bool is_opening = header->kind == CORDON_OPEN && !header->length;
    if (!header->time_ns || !(is_input(header) || is_opening) || header->length > PAYLOAD_BYTES_MAX || end > SHARED_BYTES) return NULL;
    if (is_opening) {
        header->connection = cordon_new_connection_number();
        header->listener = __atomic_load_n(&given->listener, __ATOMIC_RELAXED);
    }
    seen = end;
    return given + 1;
}
