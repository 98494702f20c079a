/* The layouts that the code inside a server shares with the Rust code. The crate `cordon-native`
 * documents each field, and its tests compare these declarations with its own. All numbers are
 * little-endian, and unused fields are zero. */
#ifndef CORDON_FORMATS_H
#define CORDON_FORMATS_H

#include <stdbool.h>
#include <stdint.h>

enum { CORDON_SITE_KEY_BITS = 56, CORDON_SHORT_READ_BYTES = 8 };

enum cordon_class {
    CORDON_BOUNDS = 1,
    CORDON_FREED = 2,
    CORDON_BAD_FREE = 3,
    CORDON_OVERLAP = 4,
    CORDON_STALE = 5,
    CORDON_WILD = 6,
    CORDON_DIVISION = 7,
    CORDON_STACK_OVERFLOW = 8,
    CORDON_ABORT = 9,
    CORDON_UNWRITTEN = 10,
};

enum cordon_side { CORDON_AFTER = 1, CORDON_BEFORE = 2 };

/* One failed check. `kind`, `site` and `object` are the bug's name. */
struct cordon_fault {
    uint64_t site;
    uint64_t object;
    uint64_t extent;
    uint8_t kind; /* An `enum cordon_class`. */
    uint8_t write;
    uint8_t far;
    uint8_t sides; /* A set of `enum cordon_side`. */
    uint8_t unused[4];
};

/* This is `Tolerated::excuses`. */
static inline bool cordon_excuses(const struct cordon_fault *tolerated, const struct cordon_fault *fault) {
    return tolerated->kind == fault->kind && tolerated->site == fault->site && tolerated->write == fault->write &&
           fault->extent <= tolerated->extent && (fault->far || !tolerated->far) &&
           (!tolerated->sides || !(fault->sides & ~tolerated->sides));
}

/* A transcript is this text, a `struct cordon_clock`, and then events, none of which is aligned. */
#define CORDON_TRANSCRIPT_FORMAT "cordon transcript 1\n"
enum { CORDON_TRANSCRIPT_BYTES_MAX = 32 << 20, CORDON_TRANSCRIPT_EVENTS_MAX = 1 << 18 };

struct cordon_clock {
    uint64_t date_ns;
    uint64_t uptime_ns;
};

enum cordon_event_kind {
    CORDON_OPEN = 1,
    CORDON_DATA = 2,
    CORDON_CLOSE = 3,
    CORDON_DATAGRAM = 4,
    CORDON_PAUSE = 5, /* The payload is a uint64_t of nanoseconds. */
    CORDON_RANDOM = 6,
    CORDON_DIAL = 7,
};

/* Only so many results of `random` and its kin are recorded after each other event. */
enum { CORDON_NUMBERS_MAX = 32 };

enum { CORDON_UNBOUND = 0xffff };

/* `length` bytes of payload follow. */
struct cordon_event {
    uint8_t kind; /* An `enum cordon_event_kind`. */
    uint8_t tls;  /* Only for CORDON_OPEN and CORDON_DIAL. */
    uint16_t listener;
    uint32_t connection; /* For a datagram, the number of its sender. */
    uint32_t length;
};

#endif
