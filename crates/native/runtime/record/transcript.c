/* Turns the recorder's records into a transcript. */
#include <string.h>
#include <sys/mman.h>

#include "cordon_notes.h"
#include "recorder.h"

/* Shorter gaps are added to the next pause. */
enum { PAUSE_NS_MIN = 1000000, NAMES = 1 << 18 };

/* The record of a handshake has more events, but the handshake's own records have none. */
_Static_assert(3 * RECORDS_MAX <= CORDON_TRANSCRIPT_EVENTS_MAX, "a record may need a pause and an opening");
_Static_assert(2 * RECORDS_MAX < NAMES, "the table of names never fills");

enum named { CONNECTION, SENDER, DATAGRAM_SOCKET };

/* A byte of the transcript, by the start of its event and its offset in that one's payload. */
struct place {
    char *event;
    uint32_t offset;
};

/* One of those. The transcript numbers them afresh, so that it says nothing of addresses. */
struct name {
    uint32_t recorded;
    uint32_t number : 27;
    uint32_t used : 1;
    uint32_t what : 2;
    uint32_t has_begun_tls : 1;
    uint32_t introduced : 1;
    /* The peek that has seen furthest past the reads, and how far that is. */
    const struct record *peek;
    uint32_t unread;
    bool is_past_peek;
    bool is_dropped;
    /* The end of its handshake, and the time of its first read that TLS had not decrypted. */
    const struct record *terms;
    uint64_t first_ns;
    /* Where its input that has not been replaced by plain text begins. */
    struct place sealed;
};

struct writer {
    char *cursor; /* Null once something has not fitted. */
    char *end;
    struct name *names;
    uint32_t numbers;
    uint32_t only; /* The one connection or sender to write, or zero for all. */
    uint64_t time_ns;
    const struct name *last;
    unsigned lost_marks;
    uint32_t served, file; /* The latter is the number of the file that was written last. */
};

static struct name *find_name(struct writer *writer, enum named what, uint32_t recorded) {
    for (uint32_t at = recorded;; at++) {
        struct name *name = &writer->names[at % NAMES];
        if (!name->used) *name = (struct name){.recorded = recorded, .used = 1, .what = what};
        if (name->recorded == recorded && name->what == what) return name;
    }
}

static struct name *name_of(struct writer *writer, const struct record *record) {
    return find_name(writer, is_datagram(record) ? SENDER : CONNECTION, record->connection);
}

static struct name *socket_of(struct writer *writer, const struct record *record) {
    return find_name(writer, DATAGRAM_SOCKET, record->descriptor);
}

static void put(struct writer *writer, const void *bytes, size_t length) {
    if (!writer->cursor || !length) return;
    writer->cursor = length <= (size_t)(writer->end - writer->cursor) ? mempcpy(writer->cursor, bytes, length) : NULL;
}

static void put_event(struct writer *writer, struct cordon_event event, const void *payload) {
    put(writer, &event, sizeof event);
    put(writer, payload, event.length);
}

/* Whether the record's bytes are in the transcript through another. */
static bool is_repeated(struct writer *writer, struct name *name, const struct record *record) {
    if (record->kind == RECORD_PEEKED_DATAGRAM) return record != socket_of(writer, record)->peek;
    name->is_past_peek |= record == name->peek;
    return record != name->peek && (record->kind == RECORD_PEEKED || (record->kind == CORDON_DATA && name->is_past_peek));
}

static void pause_until(struct writer *writer, uint64_t time_ns) {
    uint64_t pause_ns = time_ns - writer->time_ns;
    if (pause_ns < PAUSE_NS_MIN) return;
    put_event(writer, (struct cordon_event){.kind = CORDON_PAUSE, .length = sizeof pause_ns}, &pause_ns);
    writer->time_ns = time_ns;
}

/* A fault may come from a timer, or after other threads' input. So the transcript ends with the time up to the fault,
 * and then with an empty read, which a replay skips, from the client that the thread was serving. */
static void put_ending(struct writer *writer, struct scene scene) {
    if (!writer->last) return;
    pause_until(writer, scene.time_ns);
    const struct name *served = find_name(writer, scene.serves_datagram ? SENDER : CONNECTION, scene.served);
    if (served->introduced && served != writer->last)
        put_event(writer, (struct cordon_event){.kind = CORDON_DATA, .connection = served->number}, NULL);
}

/* A server that takes one client at a time would wait for ever for one that was dropped. */
static void put_drop(struct writer *writer, const struct record *record) {
    struct name *name = name_of(writer, record);
    if (!name->introduced || name->is_dropped) return;
    name->is_dropped = true, writer->last = name;
    put_event(writer, (struct cordon_event){.kind = CORDON_CLOSE, .connection = name->number}, NULL);
}

static uint64_t hello_ns_of(const struct name *name) { return *(const uint64_t *)(name->terms + 1); }

static void put_opening(struct writer *writer, struct name *name, struct cordon_event opening) {
    opening.connection = name->number;
    put_event(writer, opening, NULL);
    if (!opening.tls || !name->terms) return;
    name->has_begun_tls = 1;
    const char *payload = (const char *)(name->terms + 1);
    for (size_t at = sizeof(uint64_t), bytes; at < name->terms->length; at += bytes) {
        struct cordon_note note;
        memcpy(&note, payload + at, sizeof note);
        bytes = sizeof note + note.length;
        put_event(writer, (struct cordon_event){.kind = CORDON_RANDOM, .length = bytes}, payload + at);
    }
}

/* The opening itself may be older than the record, so the first event of any kind stands for it. */
static void introduce(struct writer *writer, struct name *name, const struct record *record) {
    name->introduced = 1;
    name->number = writer->numbers++;
    name->sealed.event = writer->cursor;
    if (name->what != CONNECTION) return;
    const bool begins_with_tls = name->terms ? !name->first_ns || name->first_ns >= hello_ns_of(name) : record->tls;
    put_opening(writer, name, (struct cordon_event){.kind = record->dialled ? CORDON_DIAL : CORDON_OPEN, .tls = begins_with_tls, .listener = record->listener});
}

static void put_note(struct writer *writer, enum cordon_note_kind kind, const void *contents, size_t length) {
    struct cordon_note note = {.kind = kind, .length = length};
    memcpy(note.mark, CORDON_NOTE_MARK, sizeof note.mark);
    put(writer, &(struct cordon_event){.kind = CORDON_RANDOM, .length = sizeof note + note.length}, sizeof(struct cordon_event));
    put(writer, &note, sizeof note);
    put(writer, contents, note.length);
}

static bool is_of_file(const struct record *record) { return record->kind == RECORD_FILE || record->kind == RECORD_CONTENTS; }

/* Only the files that the faulting thread's own client has had opened are written, and none of other customers. */
static void put_file(struct writer *writer, const struct record *record) {
    if (!is_of_file(record) || record->connection != writer->served) return;
    if (record->kind == RECORD_FILE) writer->file = writer->file ? writer->file + 1 : CORDON_FIRST_FILE;
    if (!writer->file || writer->file - CORDON_FIRST_FILE > UINT16_MAX) return;
    if (record->kind == RECORD_FILE) put_event(writer, (struct cordon_event){.kind = CORDON_DIAL, .connection = writer->file}, NULL);
    put_event(writer, (struct cordon_event){.kind = CORDON_DATA, .connection = writer->file, .length = record->length}, record + 1);
}

/* Steps over the next byte of this connection's input, and returns it. */
static char *next_input(const struct writer *writer, const struct name *name, struct place *place) {
    for (struct cordon_event event; place->event < writer->cursor; *place = (struct place){place->event + sizeof event + event.length, 0}) {
        memcpy(&event, place->event, sizeof event);
        if (event.kind == CORDON_DATA && event.connection == name->number && place->offset < event.length) return place->event + sizeof event + place->offset++;
    }
    return NULL;
}

static bool input_begins(const struct writer *writer, const struct name *name, struct place place, const char *mark, size_t bytes) {
    for (const char *byte; bytes; bytes--)
        if (!(byte = next_input(writer, name, &place)) || *byte != *mark++) return false;
    return true;
}

/* A mark is lost if its input is older than the recording. Each costs a search of all that follows, so only a few may. */
static void put_plain_text(struct writer *writer, struct name *name, const struct record *record) {
    enum { LOST_MARKS_MAX = 256 };
    if (!writer->cursor || !name->introduced || record->length <= OPENED_MARK_BYTES || writer->lost_marks >= LOST_MARKS_MAX) return;
    const char *mark = (const char *)(record + 1), *plain = mark + OPENED_MARK_BYTES;
    size_t bytes = record->length - OPENED_MARK_BYTES;
    struct place place = name->sealed;
    while (!input_begins(writer, name, place, mark, bytes < OPENED_MARK_BYTES ? bytes : OPENED_MARK_BYTES))
        if (!next_input(writer, name, &place)) return (void)writer->lost_marks++;
    for (char *byte; bytes && (byte = next_input(writer, name, &place)); bytes--) *byte = *plain++;
    name->sealed = place;
}

static void put_record(struct writer *writer, const struct record *record) {
    if (record->kind == RECORD_WITHDRAWN && !writer->only) put_drop(writer, record);
    if (is_of_file(record)) return;
    if (record->kind == RECORD_WITHDRAWN || (writer->only && record->connection != writer->only)) return;
    if (record->kind == RECORD_OPENED) return put_plain_text(writer, name_of(writer, record), record);
    uint8_t kind = is_stream_input(record) ? CORDON_DATA : is_datagram(record) ? CORDON_DATAGRAM : record->kind;
    struct cordon_event event = {.kind = kind, .length = record->length};
    struct name *name = is_random(record) ? NULL : name_of(writer, record);
    const bool is_of_handshake = name && name->terms && (record == name->terms || is_handshake(record, hello_ns_of(name)));
    if (is_of_handshake ? name->has_begun_tls || record->kind == RECORD_PEEKED : name && is_repeated(writer, name, record)) return;
    pause_until(writer, record->time_ns);
    if (name) writer->last = name;
    if (name && !name->introduced) introduce(writer, name, record);
    if (is_of_handshake && !name->has_begun_tls) put_opening(writer, name, (struct cordon_event){.kind = CORDON_OPEN, .tls = true, .listener = record->listener});
    if (is_of_handshake || record->kind == CORDON_OPEN || record->kind == RECORD_TERMS) return;
    if (record->kind == RECORD_NUMBERS) return put_note(writer, CORDON_NOTE_NUMBERS, record + 1, record->length);
    if (record->kind == RECORD_NOTE) event.kind = CORDON_RANDOM;
    else event.connection = name ? name->number : 0;
    event.listener = is_datagram(record) ? record->listener : 0;
    put_event(writer, event, record + 1);
}

static void note_stream_input(struct name *name, const struct record *record) {
    bool is_peek = record->kind == RECORD_PEEKED;
    if (!is_peek && !record->tls && !name->first_ns) name->first_ns = record->time_ns;
    if (record->length >= name->unread) {
        name->peek = is_peek ? record : NULL;
        name->unread = is_peek ? record->length : 0;
    } else if (!is_peek) {
        name->unread -= record->length;
    }
}

static void note_record(struct writer *writer, const struct record *record) {
    if (!writer->time_ns) writer->time_ns = record->time_ns;
    if (record->kind == RECORD_TERMS) {
        struct name *name = name_of(writer, record);
        name->terms = name->terms ?: record, name->peek = NULL, name->unread = 0;
    }
    if (is_stream_input(record)) note_stream_input(name_of(writer, record), record);
    if (is_datagram(record)) socket_of(writer, record)->peek = record;
    if (record->kind == RECORD_WITHDRAWN) name_of(writer, record)->peek = NULL, socket_of(writer, record)->peek = NULL;
}

static void for_each_record(const struct records *lists, size_t count, struct writer *writer,
                            void (*visit)(struct writer *, const struct record *)) {
    for (const struct records *list = lists; list < lists + count; list++)
        for (size_t offset = 0; offset < list->used; offset += record_bytes(record_at(list, offset)->length))
            visit(writer, record_at(list, offset));
}

size_t cordon_write_transcript(const struct records *lists, size_t count, struct scene scene, void *buffer,
                               size_t capacity) {
    size_t names_bytes = NAMES * sizeof(struct name);
    struct name *names = mmap(NULL, names_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (names == MAP_FAILED) return 0;
    struct writer writer = {.cursor = buffer, .end = (char *)buffer + capacity, .names = names, .only = scene.only, .served = scene.served};
    for_each_record(lists, count, &writer, note_record);
    struct cordon_clock clock = {0}, clock_offset = scene.clock_offset;
    if (writer.time_ns)
        clock = (struct cordon_clock){writer.time_ns + clock_offset.date_ns, writer.time_ns + clock_offset.uptime_ns};
    put(&writer, CORDON_TRANSCRIPT_FORMAT, sizeof CORDON_TRANSCRIPT_FORMAT - 1);
    put(&writer, &clock, sizeof clock);
    if (scene.program && *scene.program) put_note(&writer, CORDON_NOTE_PROGRAM, scene.program, strlen(scene.program));
    for_each_record(lists, count, &writer, put_file);
    for_each_record(lists, count, &writer, put_record);
    put_ending(&writer, scene);
    munmap(names, names_bytes);
    return writer.cursor ? (size_t)(writer.cursor - (char *)buffer) : 0;
}
