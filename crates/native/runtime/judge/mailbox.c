/* Tells the sidecar what has happened, and waits for its answers.
 *
 * All of a server's threads and processes share the mailbox. It has no locks, because any of them may
 * be killed at any point, and it needs no descriptor, path or privilege. */
#include <limits.h>
#include <linux/futex.h>
#include <stdatomic.h>
#include <string.h>
#include <time.h>

#include "judge.h"

/* The fleet promises to confirm a signature within a second. */
static const uint64_t HOLD_NS = SECOND_NS;
/* One request can trip dozens of names. So beyond its first second, a server spends at most a tenth of its
 * time in holds. A hold that could last less than a tenth of a second is saved for later. */
static const uint64_t HOLD_COST = 10, HOLD_MIN_NS = SECOND_NS / 10;
/* A hold is paid for this often while it lasts, so one that begins meanwhile gets only what is left. */
static const uint64_t PAYMENT_NS = SECOND_NS / 100;
/* A fault that could not be reproduced is reported again, since other input may reproduce it. */
static const uint64_t REPORT_AGAIN_NS = 2ULL * SECOND_NS;
/* Five attacks a second wake the sidecar, which is half of what the agent gives records to. */
static const uint64_t RING_COST_NS = SECOND_NS / 5;

void cordon_ring(void) {
    cordon_mailbox->doorbell++;
    kernel(SYS_futex, (long)&cordon_mailbox->doorbell, FUTEX_WAKE, INT_MAX, 0);
}

void cordon_announce_process(void) {
    cordon_mailbox->pids[cordon_mailbox->forks++ % CORDON_PIDS] = (int32_t)kernel(SYS_getpid, 0, 0, 0, 0);
}

/* Finds or claims the tally for the fault's name. Returns null if all belong to other names. */
static struct cordon_tally *tally_of(const struct cordon_fault *fault) {
    uint64_t key = (fault->site * 0x9e3779b97f4a7c15U ^ fault->object) << 4 | fault->kind;
    for (uint64_t probe = 0; probe < CORDON_TALLIES; probe++) {
        struct cordon_tally *tally = &cordon_mailbox->tallies[((key >> 4) + probe) % CORDON_TALLIES];
        uint64_t owner = tally->key;
        if (owner == 0 && atomic_compare_exchange_strong(&tally->key, &owner, key)) owner = key;
        if (owner != key) continue;
        if (!tally->has_fault) {
            tally->fault = *fault;
            tally->has_fault = 1;
        }
        return tally;
    }
    return NULL;
}

/* Whether this process is within its allowance of rings for stopped attacks. */
static bool may_ring(void) {
    static _Atomic uint64_t paid_at_ns;
    uint64_t now = now_ns(), paid_at = paid_at_ns;
    if (paid_at > now + SECOND_NS) return false;
    paid_at_ns = (paid_at > now ? paid_at : now) + RING_COST_NS;
    return true;
}

static bool has_address(const uint8_t *noted, size_t bytes, const struct sockaddr_storage *client) {
    enum { PORT_END = 4 };
    return !memcmp(noted + PORT_END, (const char *)client + PORT_END, bytes - PORT_END);
}

/* A sidecar of 0.2.0 blames the tally's one client for every count. So that is given only until another, or an unknown
 * one, has tripped the fault. The first byte is the address's family. */
static void note_only_client(struct cordon_tally *tally, const struct sockaddr_storage *client) {
    enum { WRITING = 0xfe, SEVERAL = 0xff };
    _Atomic uint8_t *family = (_Atomic uint8_t *)tally->client;
    uint8_t known = 0;
    if (client && atomic_compare_exchange_strong(family, &known, WRITING)) {
        memcpy(tally->client + 1, (const char *)client + 1, sizeof tally->client - 1);
        atomic_compare_exchange_strong(family, &(uint8_t){WRITING}, (uint8_t)client->ss_family);
    } else if (!client || known != client->ss_family || !has_address(tally->client, sizeof tally->client, client)) {
        *family = SEVERAL;
    }
}

/* Extends the client's run of stops, or starts one. A stop whose place is being written by another thread names nobody. */
static struct cordon_stop *note_stop(uint32_t stamp, uint32_t count, const struct sockaddr_storage *client) {
    struct cordon_stop *stop = cordon_mailbox->stops;
    for (; stop < cordon_mailbox->stops + CORDON_STOPS; stop++)
        if (stop->stamp == stamp && has_address(stop->client, sizeof stop->client, client) &&
            atomic_compare_exchange_strong(&stop->last, &(uint32_t){count - 1}, count))
            return stop;
    stop = &cordon_mailbox->stops[cordon_mailbox->stop_count++ % CORDON_STOPS];
    if (atomic_exchange(&stop->stamp, CORDON_WRITING) == CORDON_WRITING) return NULL;
    memcpy(stop->client, client, sizeof stop->client);
    stop->first = stop->last = count;
    stop->stamp = stamp;
    return stop;
}

/* The sidecar reads the counts each second. It is woken for the first of each kind, and for each stopped attack
 * short of a flood, which thus gets a record with its own time and client. */
void cordon_count(const struct cordon_fault *fault, enum cordon_outcome outcome, const struct sockaddr_storage *client) {
    struct cordon_tally *tally = cordon_mailbox ? tally_of(fault) : NULL;
    if (!tally) return;
    bool is_stopped = outcome == CORDON_BLOCKED || outcome == CORDON_STOPPED_BY_DETECTOR;
    /* The outcomes between those two only say how a stop was contained. */
    if (is_stopped || outcome > CORDON_STOPPED_BY_DETECTOR) note_only_client(tally, client);
    uint32_t stamp = (uint32_t)(tally - cordon_mailbox->tallies + 1) << 4 | outcome, count;
    /* The sidecar may read the count at once, so the client comes first. A thread that loses a race takes that back. */
    for (;;) {
        count = tally->counts[outcome] + 1;
        struct cordon_stop *stop = client ? note_stop(stamp, count, client) : NULL;
        if (atomic_compare_exchange_strong(&tally->counts[outcome], &(uint32_t){count - 1}, count)) break;
        if (stop) atomic_compare_exchange_strong(&stop->last, &(uint32_t){count}, count - 1);
    }
    if (count == 1 || (is_stopped && may_ring())) cordon_ring();
}

/* A report that has been taken does not count, since its search may be long and futile. */
static bool is_being_reported(const struct cordon_fault *fault) {
    for (size_t i = 0; i < CORDON_REPORTS; i++) {
        const struct cordon_report *report = &cordon_mailbox->reports[i];
        const uint32_t state = report->state;
        if (state != CORDON_FREE && state != CORDON_TAKEN && same_name(&report->fault, fault)) return true;
    }
    return false;
}

/* If no slot is free, the report is dropped, and the fault's next occurrence tries again. */
void cordon_report(const struct cordon_fault *fault) {
    struct cordon_tally *tally = tally_of(fault);
    if (!tally || is_being_reported(fault)) return;
    uint64_t now = now_ns(), due = tally->report_after_ns;
    if (now < due || !atomic_compare_exchange_strong(&tally->report_after_ns, &due, now + REPORT_AGAIN_NS)) {
        return;
    }
    for (size_t i = 0; i < CORDON_REPORTS; i++) {
        struct cordon_report *report = &cordon_mailbox->reports[i];
        uint32_t state = CORDON_FREE;
        if (!atomic_compare_exchange_strong(&report->state, &state, CORDON_WRITING)) continue;
        report->fault = *fault;
        report->tally = tally - cordon_mailbox->tallies;
        report->length = cordon_record_copy(cordon_mailbox->transcripts[i], CORDON_TRANSCRIPT_BYTES_MAX);
        report->state = CORDON_READY;
        cordon_ring();
        return;
    }
    tally->report_after_ns = 0;
}

bool cordon_await_recorder(const struct cordon_fault *fault) {
    static const struct timespec moment = {.tv_nsec = SECOND_NS / 1000};
    struct cordon_tally *tally = tally_of(fault);
    if (!tally || !cordon_mailbox->linked) return false;
    /* The same name may reach farther than it did a moment ago, and then needs a sample of its own. */
    tally->report_after_ns = 0;
    cordon_report(fault);
    kernel(SYS_nanosleep, (long)&moment, 0, 0, 0);
    return true;
}

/* Sets the name's deadline, unless another thread has just done so. */
static void begin_hold(struct cordon_tally *tally, uint64_t now) {
    uint64_t never_held = 0, paid_at = cordon_mailbox->holds_paid_at_ns;
    uint64_t spent = paid_at > now ? (paid_at - now) / HOLD_COST : 0;
    if (!cordon_mailbox->linked || spent + HOLD_MIN_NS > HOLD_NS) return;
    atomic_compare_exchange_strong(&tally->hold_until_ns, &never_held, now + HOLD_NS - spent);
}

/* The debt is never more than one whole hold's. */
static void owe_until(uint64_t due, uint64_t now) {
    if (due > now + HOLD_NS * HOLD_COST) due = now + HOLD_NS * HOLD_COST;
    uint64_t paid_at = cordon_mailbox->holds_paid_at_ns;
    while (paid_at < due && !atomic_compare_exchange_weak(&cordon_mailbox->holds_paid_at_ns, &paid_at, due)) {}
}

/* Returns whether the table has changed. Threads that are held together reach the same debt, so their time counts once. */
static bool wait_for_answer(const struct cordon_tally *tally, uint64_t generation, uint64_t began) {
    uint64_t paid_at = cordon_mailbox->holds_paid_at_ns;
    if (paid_at < began) paid_at = began;
    for (;;) {
        uint32_t answers = cordon_mailbox->answers;
        uint64_t now = now_ns(), until = tally->hold_until_ns;
        owe_until(paid_at + (now - began) * HOLD_COST, now);
        if (cordon_table->generation != generation) return true;
        if (now >= until || !cordon_mailbox->linked) return false;
        struct timespec pause = {.tv_nsec = (long)(until - now < PAYMENT_NS ? until - now : PAYMENT_NS)};
        kernel(SYS_futex, (long)&cordon_mailbox->answers, FUTEX_WAIT, answers, (long)&pause);
    }
}

/* Every thread that meets the name during its hold waits for the same deadline. The sidecar moves the
 * deadline into the past if the agent says that no signature is coming. */
bool cordon_hold(const struct cordon_fault *fault, uint64_t generation) {
    struct cordon_tally *tally = tally_of(fault);
    if (!tally) return false;
    uint64_t began = now_ns();
    if (tally->hold_until_ns == 0) begin_hold(tally, began);
    if (tally->hold_until_ns <= began) return cordon_table->generation != generation;
    return wait_for_answer(tally, generation, began);
}
