/* Turns the recorder's records into a transcript. */
#include <string.h>
#include <sys/mman.h>

#include "recorder.h"

/* Shorter gaps are added to the next pause. */
enum { PAUSE_NS_MIN = 1000000, NAMES = 1 << 17 };

_Static_assert(3 * RECORDS_MAX <= CORDON_TRANSCRIPT_EVENTS_MAX, "a record may need a pause and an opening");
_Static_assert((int)RECORDS_MAX < NAMES, "the table of names never fills");

/* A connection or a sender. The transcript numbers them afresh, so that it says nothing of addresses. */
struct name {
    uint32_t recorded;
    uint32_t number : 28;
    uint32_t used : 1;
    uint32_t sender : 1;
    uint32_t superseded : 1;
    uint32_t introduced : 1;
    const struct record *last_input;
};

struct writer {
    char *cursor; /* Null once something has not fitted. */
    char *end;
    struct name *names;
    uint32_t numbers;
    uint32_t only; /* The one connection or sender to write, or zero for all. */
    uint64_t time_ns;
};

static struct name *name_of(struct writer *writer, const struct record *record) {
    bool sender = record->kind == CORDON_DATAGRAM;
    for (uint32_t at = record->connection;; at++) {
        struct name *name = &writer->names[at % NAMES];
        if (!name->used) *name = (struct name){.recorded = record->connection, .used = 1, .sender = sender};
        if (name->recorded == record->connection && name->sender == sender) return name;
    }
}

static void put(struct writer *writer, const void *bytes, size_t length) {
    if (!writer->cursor || !length) return;
    writer->cursor = length <= (size_t)(writer->end - writer->cursor) ? mempcpy(writer->cursor, bytes, length) : NULL;
}

static void put_event(struct writer *writer, struct cordon_event event, const void *payload) {
    put(writer, &event, sizeof event);
    put(writer, payload, event.length);
}

static void put_record(struct writer *writer, const struct record *record) {
    if (record->kind == RECORD_WITHDRAWN || (writer->only && record->connection != writer->only)) return;
    struct cordon_event event = {.kind = is_stream_input(record) ? CORDON_DATA : record->kind, .length = record->length};
    struct name *name = record->kind == CORDON_RANDOM ? NULL : name_of(writer, record);
    if (name && (name->superseded || (record->kind == RECORD_PEEKED && record != name->last_input))) return;
    uint64_t pause_ns = record->time_ns - writer->time_ns;
    if (pause_ns >= PAUSE_NS_MIN) {
        put_event(writer, (struct cordon_event){.kind = CORDON_PAUSE, .length = sizeof pause_ns}, &pause_ns);
        writer->time_ns = record->time_ns;
    }
    if (name && !name->introduced) {
        name->introduced = 1;
        name->number = writer->numbers++;
        /* The opening itself may be older than the record, so the first event of any kind stands for it. */
        struct cordon_event opening = {.kind = record->dialled ? CORDON_DIAL : CORDON_OPEN,
                                       .tls = record->tls,
                                       .listener = record->listener,
                                       .connection = name->number};
        if (!name->sender) put_event(writer, opening, NULL);
    }
    if (record->kind == CORDON_OPEN) return;
    event.connection = name ? name->number : 0;
    event.listener = record->kind == CORDON_DATAGRAM ? record->listener : 0;
    put_event(writer, event, record + 1);
}

static void note_record(struct writer *writer, const struct record *record) {
    if (!writer->time_ns) writer->time_ns = record->time_ns;
    if (record->kind == RECORD_SUPERSEDED) name_of(writer, record)->superseded = 1;
    if (is_stream_input(record)) name_of(writer, record)->last_input = record;
    if (record->kind == RECORD_WITHDRAWN) name_of(writer, record)->last_input = NULL;
}

static void for_each_record(const struct records *lists, size_t count, struct writer *writer,
                            void (*visit)(struct writer *, const struct record *)) {
    for (const struct records *list = lists; list < lists + count; list++)
        for (size_t offset = 0; offset < list->used; offset += record_bytes(record_at(list, offset)->length))
            visit(writer, record_at(list, offset));
}

size_t cordon_write_transcript(const struct records *lists, size_t count, struct cordon_clock clock_offset,
                               uint32_t only, void *buffer, size_t capacity) {
    size_t names_bytes = NAMES * sizeof(struct name);
    struct name *names = mmap(NULL, names_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (names == MAP_FAILED) return 0;
    struct writer writer = {.cursor = buffer, .end = (char *)buffer + capacity, .names = names, .only = only};
    for_each_record(lists, count, &writer, note_record);
    struct cordon_clock clock = {0};
    if (writer.time_ns)
        clock = (struct cordon_clock){writer.time_ns + clock_offset.date_ns, writer.time_ns + clock_offset.uptime_ns};
    put(&writer, CORDON_TRANSCRIPT_FORMAT, sizeof CORDON_TRANSCRIPT_FORMAT - 1);
    put(&writer, &clock, sizeof clock);
    for_each_record(lists, count, &writer, put_record);
    munmap(names, names_bytes);
    return writer.cursor ? (size_t)(writer.cursor - (char *)buffer) : 0;
}
