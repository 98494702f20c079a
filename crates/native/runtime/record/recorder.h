/* The bounded record of recent input. */
#ifndef CORDON_RECORDER_H
#define CORDON_RECORDER_H

#include <stddef.h>
#include <sys/uio.h>

#include "cordon_formats.h"
#include "descriptors.h"

enum {
    /* Recent input alternates between two halves. */
    RECORDER_HALF_BYTES = 1 << 20,
    /* Older input is kept for connections that are still open, and in a part of this for some that have closed. */
    RECORDER_KEPT_BYTES = 4 << 20,
    RECORDER_SPARED_BYTES = 1 << 20,
    /* Longer reads are recorded in pieces. Every datagram fits in one. */
    PAYLOAD_BYTES_MAX = 1 << 16,
    /* No record takes less room, which bounds the number of events in a transcript. */
    RECORD_BYTES_MIN = 80,
    RECORDS_MAX = (2 * RECORDER_HALF_BYTES + RECORDER_KEPT_BYTES) / RECORD_BYTES_MIN,
    /* A TLS handshake is over. The payload is the time of its first read, or zero if that is unknown, and then notes. */
    RECORD_TERMS = 255,
    /* Input that tripped a fault which was contained. In a replay it would hide any later fault. */
    RECORD_WITHDRAWN = 254,
    /* Input that was looked at and left queued. It counts only until reads have had all of it again. */
    RECORD_PEEKED = 253,
    RECORD_PEEKED_DATAGRAM = 252,
    /* See `cordon_notes.h`. */
    RECORD_NOTE = 251,
    /* Results of `random` and its kin, to which more can be added. */
    RECORD_NUMBERS = 250,
    /* The first bytes of some input that the server has decrypted, padded to this length, and then its plain text. */
    RECORD_OPENED = 249,
    OPENED_MARK_BYTES = 16,
    /* The path of a customer's file that the connection's request has opened, and then a part of its contents. */
    RECORD_FILE = 248,
    RECORD_CONTENTS = 247,
};

/* `length` bytes of payload follow. */
struct record {
    uint64_t time_ns;
    uint32_t connection; /* For a datagram, a hash of its sender's address. */
    uint32_t length;
    int descriptor;
    uint16_t listener;
    uint8_t kind; /* An `enum cordon_event_kind`, or one of those above. */
    bool tls : 1;
    bool dialled : 1;
};

struct records {
    char *bytes;
    size_t used;
};

static inline size_t record_bytes(size_t payload_bytes) {
    size_t bytes = (sizeof(struct record) + payload_bytes + 7) & ~(size_t)7;
    return bytes < RECORD_BYTES_MIN ? RECORD_BYTES_MIN : bytes;
}

static inline bool is_stream_input(const struct record *record) {
    return record->kind == CORDON_DATA || record->kind == RECORD_PEEKED;
}

/* Whether it is a part of a handshake that is known to have begun at `hello_ns`. Any peek may have seen a part. */
static inline bool is_handshake(const struct record *record, uint64_t hello_ns) {
    return !record->tls && (record->kind == RECORD_PEEKED || (record->kind == CORDON_DATA && record->time_ns >= hello_ns));
}

static inline bool is_random(const struct record *record) { return record->kind == CORDON_RANDOM || record->kind == RECORD_NUMBERS; }

static inline bool is_datagram(const struct record *record) {
    return record->kind == CORDON_DATAGRAM || record->kind == RECORD_PEEKED_DATAGRAM;
}

static inline struct record *record_at(const struct records *records, size_t offset) {
    return (struct record *)(records->bytes + offset);
}

/* Records an event on a descriptor, whose payload is the first `length` bytes of `parts`. */
void cordon_record(uint8_t kind, int descriptor, const struct iovec *parts, size_t length);
/* The same for what is no input. Containment finds a request's input by its time, so that stays as it is. */
void cordon_record_aside(uint8_t kind, int descriptor, const struct iovec *parts, size_t length);
void cordon_note_random(const struct iovec *parts, ssize_t length);
bool cordon_record_wants_number(void);
void cordon_record_number(uint64_t number);
/* These record a connection's notes. */
void cordon_record_origin(int descriptor);
void cordon_record_flag(int descriptor, uint8_t kind);
/* Records the origin of the datagram that this thread has just recorded. */
void cordon_record_sender(void);
/* Says that this thread has just had input from there. */
void cordon_serve(int descriptor, const struct descriptor *entry);
/* Records the end of a connection's input, with a note of this kind unless that is zero. */
void cordon_note_end(int descriptor, uint8_t note);

/* This thread's call of a TLS library. */
struct tls_call {
    bool is_under_way;
    int descriptor;   /* The first connection that it has read, or a negative number. */
    uint8_t end_note; /* If it has met the end of that one's input, the kind of note for that. */
};
extern __thread struct tls_call cordon_tls_call;
/* Follows each recorded read of a connection that has no TLS yet. */
void cordon_watch_for_hello(int descriptor, struct descriptor *entry, const struct iovec *parts, size_t length);
/* The connection of a session that has no descriptor of its own, or a negative number. */
int cordon_descriptor_of_session(const void *session);
/* These come before and after a read through OpenSSL's filter for a chain of BIOs. */
void cordon_filter_reads(void);
void cordon_filter_has_read(void *session, void *buffer, size_t length);
/* Whether the process has only just accepted a client, which a thread that has read nothing may be greeting. */
bool cordon_record_has_newcomer(void);
/* See `cordon_drop`. */
void cordon_record_withdraw(int descriptor, uint64_t input_ns);
/* Says that this thread has finished with the client that it dropped, so a later fault may be anyone's. */
void cordon_record_wait(void);

/* Follows each record of a connection's input. */
void cordon_measure_input(struct descriptor *entry, const struct record *record);
/* May choose this connection, which is ending, as one whose input is kept. Another then loses its place. */
void cordon_spare(const struct descriptor *entry);
bool cordon_is_spared(uint32_t connection);
/* Roughly how much room its records take, or zero if it is not spared. */
size_t cordon_spared_room(uint32_t connection);
void cordon_stop_sparing(uint32_t connection);

/* Comes before a fork that runs no handlers of `pthread_atfork`. */
void cordon_record_fork(void);

/* Has this process and its later children share the input of this record's connection, and of no other. Null is none. */
void cordon_share_input(const struct record *of_client);
bool cordon_is_input_shared(const struct record *record);
/* Passes a whole record on to the other processes, if it is such input. */
void cordon_give_input(const struct record *record);
/* Tells them that this process has accepted a further connection. */
void cordon_give_opening(const struct record *record);
/* Returns the payload of the next record that one of them has given, or null. */
const void *cordon_take_input(struct record *header);

/* What the faulting thread knows of its fault. */
struct scene {
    uint64_t time_ns;
    struct cordon_clock clock_offset;
    uint32_t only;   /* The one connection or sender to write, or zero for all. */
    uint32_t served; /* The connection or sender that it heard from last. */
    bool serves_datagram;
    const char *program; /* Its name, if a master has started it. */
};

/* Writes the records, which are in order of time, as a transcript. It returns 0 if they do not fit. */
size_t cordon_write_transcript(const struct records *lists, size_t count, struct scene scene, void *buffer,
                               size_t capacity);

#endif
