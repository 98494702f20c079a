/* The two files in memory that a server shares with its sidecar. `cordon run` passes them as
 * descriptors, and every process that the server forks inherits the mappings.
 *
 * The crate `cordon-sidecar` declares the same layouts in `layout.rs`, which documents each field.
 * A test compares the two. A change needs a new CORDON_SHARED_FORMAT, unless each side works without it. */
#ifndef CORDON_SHARED_H
#define CORDON_SHARED_H

#include <stdint.h>

#include "cordon_formats.h"

#define CORDON_SHARED_FORMAT "cordon shared 2"
#define CORDON_SHARED_SECTION ".cordon.shared"

enum {
    /* The table is at this descriptor, and the mailbox at the next. */
    CORDON_TABLE_DESCRIPTOR = 220,
    CORDON_SPARE_DESCRIPTOR = 222,
    CORDON_TABLE_ENTRIES_MAX = 1 << 17,
    CORDON_PIDS = 64,
    CORDON_TALLIES = 2048,
    CORDON_REPORTS = 32,
    CORDON_STOPS = 48,
    CORDON_CRASH_FRAMES_MAX = 24,
};

enum cordon_flag { CORDON_DETECTOR = 1, CORDON_OBSERVE = 2, CORDON_RECORDED = 4 };

/* `entries` holds the tolerated faults, and then the lifted, the observed and the enforced names. */
struct cordon_rules {
    uint32_t flags;
    uint32_t tolerated;
    uint32_t lifted;
    uint32_t observed;
    uint32_t enforced;
    uint32_t encoded_bytes;
    struct cordon_fault entries[CORDON_TABLE_ENTRIES_MAX];
};

/* The server cannot write this. The rules in force are `halves[generation % 2]`. */
struct cordon_table {
    _Atomic uint64_t generation;
    char format[16];
    _Atomic uint32_t standby;
    char command[4068];
    struct cordon_rules halves[2];
};

enum cordon_outcome {
    CORDON_BLOCKED = 0,
    /* 1 to 4 are the values of `enum cordon_containment`. */
    CORDON_STOPPED_BY_DETECTOR = 5,
    CORDON_OBSERVED = 6,
    CORDON_SHORT_READ = 7,
    CORDON_UNDECIDED = 8,
    CORDON_OUTCOMES = 9,
};

struct cordon_tally {
    _Atomic uint64_t key;
    _Atomic uint64_t hold_until_ns;
    _Atomic uint64_t report_after_ns;
    struct cordon_fault fault;
    uint8_t client[32];
    _Atomic uint32_t counts[CORDON_OUTCOMES];
    _Atomic uint32_t has_fault;
};

struct cordon_stop {
    _Atomic uint32_t stamp, first, last;
    uint8_t client[24];
};

/* The sidecar marks a report as TAKEN once the agent has tried its last client's input. */
enum cordon_report_state {
    CORDON_FREE = 0,
    CORDON_WRITING = 1,
    CORDON_READY = 2,
    CORDON_TAKEN = 3,
    /* The slot has a `struct cordon_crash` in place of a transcript, and the process's id in `tally`. With the first, the
     * program's own handler may yet recover. */
    CORDON_CRASHING = 4,
    CORDON_CRASHED = 5,
};

struct cordon_crash {
    uint64_t started_s; /* The date on which the process loaded its program. */
    uint32_t signal;
    uint32_t frame_count;
    /* The innermost comes first. */
    struct cordon_crash_frame {
        uint64_t address; /* As the file's own symbols count it. */
        char path[504];
    } frames[CORDON_CRASH_FRAMES_MAX];
};

struct cordon_report {
    _Atomic uint32_t state;
    uint32_t tally;
    uint64_t length;
    struct cordon_fault fault;
};

struct cordon_mailbox {
    _Atomic uint32_t doorbell;
    _Atomic uint32_t answers;
    _Atomic uint32_t linked;
    _Atomic uint32_t forks;
    _Atomic int32_t pids[CORDON_PIDS];
    struct cordon_report reports[CORDON_REPORTS];
    _Atomic uint64_t holds_paid_at_ns;
    _Atomic uint32_t starter;
    _Atomic uint32_t program_inode;
    _Atomic uint64_t slowing_key;
    uint8_t unused[532];
    _Atomic uint32_t stop_count;
    struct cordon_stop stops[CORDON_STOPS];
    struct cordon_tally tallies[CORDON_TALLIES];
    uint8_t transcripts[CORDON_REPORTS][CORDON_TRANSCRIPT_BYTES_MAX];
};

#endif
