/* What the files of live/ share. */
#ifndef CORDON_LIVE_H
#define CORDON_LIVE_H

#include <sys/syscall.h>
#include <time.h>

#include "cordon_runtime.h"
#include "cordon_shared.h"

#pragma GCC visibility push(hidden)

/* Both are null unless `cordon run` started the program. */
extern const struct cordon_table *cordon_table;
extern struct cordon_mailbox *cordon_mailbox;
/* Whether the rules make this process a detector. One that could not get the sidecar's mailbox can report nothing. */
bool cordon_is_detector(const struct cordon_rules *rules);

/* Counts an outcome of the fault, for the agent's log and metrics. `client` is null unless a stopped request's is certain. */
void cordon_count(const struct cordon_fault *fault, enum cordon_outcome outcome, const struct sockaddr_storage *client);
/* Hands the fault and the recent input to the sidecar, unless that was done a moment ago. */
void cordon_report(const struct cordon_fault *fault);
/* Waits until the table is past `generation`. Returns false if the fault's one hold is over. */
bool cordon_hold(const struct cordon_fault *fault, uint64_t generation);
/* Reports a fault of a recorded test run, and waits a moment. Returns false if the recorder has gone. */
bool cordon_await_recorder(const struct cordon_fault *fault);
/* Notes which file the table's or the mailbox's descriptor is, and keeps it open from now on. */
void cordon_keep(int descriptor);
void cordon_keep_instead(int descriptor, int file);
/* The same for the table, which is at its own descriptor or the spare one, and will be at both. */
void cordon_keep_table(int descriptor);
/* If the spare descriptor is closed, opens that of the nearest ancestor which has a table there. */
void cordon_reopen_spare(void);
/* If the mailbox's descriptor is closed, opens the sidecar's file there. Only the sidecar's user may do so. */
void cordon_reopen_mailbox(const struct cordon_table *table);
/* The second makes a new table and mailbox, and waits for their sidecar to start. It does not try if the process has
 * been confined further since the first. A file that it has not made is negative. */
void cordon_note_confinement(void);
void cordon_start_sidecar(int files[2]);
/* Tells the sidecar that this process belongs to the server. */
void cordon_announce_process(void);

#pragma GCC visibility pop

/* Calls the kernel directly, so that neither `errno` nor the wrappers in contain/ see the call.
 * An error is returned as a negative number. */
static inline long kernel(long number, long a, long b, long c, long d) {
    register long fourth __asm__("r10") = d;
    __asm__ volatile("syscall"
                     : "+a"(number)
                     : "D"(a), "S"(b), "d"(c), "r"(fourth)
                     : "rcx", "r11", "memory");
    return number;
}

enum { SECOND_NS = 1000000000 };

static inline uint64_t now_ns(void) {
    struct timespec now = {0};
    kernel(SYS_clock_gettime, CLOCK_MONOTONIC, (long)&now, 0, 0);
    return (uint64_t)now.tv_sec * SECOND_NS + now.tv_nsec;
}

static inline bool same_name(const struct cordon_fault *a, const struct cordon_fault *b) {
    return a->kind == b->kind && a->site == b->site && a->object == b->object;
}

#endif
