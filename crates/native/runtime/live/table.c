/* Maps the table and the mailbox, and arms the checks as the table says. */
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "../base/kept.h"
#include "../base/next.h"
#include "cordon_undo.h"
#include "../record/descriptors.h"
#include "live.h"

#pragma weak cordon_replay_arm

/* `cordon run` looks for this section, to see that the program can be protected. */
__attribute__((used, retain, section(CORDON_SHARED_SECTION)))
static const char shared_format[] = CORDON_SHARED_FORMAT;

static const uint64_t RELINK_PAUSE_NS_MAX = 30ULL * SECOND_NS;

/* The sidecar may overwrite a half that is being read, so `cordon_arm` is given this copy. */
static struct cordon_fault *names;
static _Atomic uint64_t armed_generation;
/* The id of the thread that is arming the checks, or 0. */
static _Atomic long arming_thread;
/* A guest is a program that a running server has started through a shell. It may be a worker, or any job that outlives
 * the server. So it obeys the table, but does not stand for the server, and replaces a lost sidecar only if it serves. */
static bool is_guest;

/* The table names a command to run, and the mailbox gets the program's input. So a set-id program takes neither from
 * the user who started it. */
static bool may_trust(uid_t owner) {
    bool is_set_id = getauxval(AT_UID) != getauxval(AT_EUID) || getauxval(AT_GID) != getauxval(AT_EGID);
    return !is_set_id || owner == 0 || cordon_table;
}

/* Returns null unless the descriptor is a file of this size that cannot shrink. */
static void *map_sealed(int descriptor, size_t bytes, int protection) {
    struct stat file = {0};
    long seals = kernel(SYS_fcntl, descriptor, F_GET_SEALS, 0, 0);
    if (seals < 0 || !(seals & F_SEAL_SHRINK)) return NULL;
    if (kernel(SYS_fstat, descriptor, (long)&file, 0, 0) < 0 || (size_t)file.st_size != bytes) return NULL;
    if (!may_trust(file.st_uid)) return NULL;
    void *start = cordon_map_unnoted(NULL, bytes, protection, MAP_SHARED, descriptor, 0);
    if (start == MAP_FAILED) return NULL;
    kernel(SYS_madvise, (long)start, (long)bytes, MADV_DONTDUMP, 0);
    return start;
}

static bool has_own_format(const struct cordon_table *table) {
    return table && memcmp(table->format, shared_format, sizeof shared_format) == 0;
}

static void announce(void) {
    if (!is_guest) cordon_announce_process();
}

/* Another thread may have been arming at the fork, and does not exist in the child. */
static void after_fork(void) {
    if (atomic_exchange(&arming_thread, 0) != 0) armed_generation = 0;
    announce();
}

/* Other threads go on using the old address. */
static void move(const void *from, const volatile void *to, size_t bytes) {
    if (from && mremap((void *)from, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, to) != MAP_FAILED) return;
    static const char failure[] = "cordon: cannot map the table of signatures\n";
    kernel(SYS_write, 2, (long)failure, sizeof failure - 1, 0);
    kernel(SYS_exit_group, 126, 0, 0, 0);
}

static void *map_first_page(int table) {
    void *page = cordon_map_unnoted(NULL, sizeof cordon_generation_page, PROT_READ, MAP_SHARED, table, 0);
    return page == MAP_FAILED ? NULL : page;
}

static bool has_lost_sidecar(uint64_t generation) { return generation >> 32 & FUTEX_OWNER_DIED; }

static void take_new_files(const int files[2]) {
    struct cordon_table *table = map_sealed(files[0], sizeof *table, PROT_READ);
    struct cordon_mailbox *mailbox = map_sealed(files[1], sizeof *mailbox, PROT_READ | PROT_WRITE);
    void *page = map_first_page(files[0]);
    if (mailbox && page && has_own_format(table) && table->generation >> 32) {
        for (int at = 0; at < 2; at++) cordon_keep_instead(CORDON_TABLE_DESCRIPTOR + at, files[at]);
        cordon_keep_instead(CORDON_SPARE_DESCRIPTOR, files[0]);
        is_guest = cordon_has_private_mailbox = false;
        move(mailbox, cordon_mailbox, sizeof *mailbox);
        move(table, cordon_table, sizeof *table);
        return move(page, cordon_generation_page, sizeof cordon_generation_page);
    }
    if (table) munmap(table, sizeof *table);
    if (mailbox) munmap(mailbox, sizeof *mailbox);
    if (page) munmap(page, sizeof cordon_generation_page);
}

static void relink(void) {
    /* A child may inherit its parent's id here, from a thread that it lacks. */
    static _Atomic long relinking_process;
    static uint64_t retry_at_ns, pause_ns;
    if (is_guest && !cordon_has_served) return;
    if (!has_lost_sidecar(cordon_table->generation) || cordon_table->standby & FUTEX_TID_MASK) return;
    long process = kernel(SYS_getpid, 0, 0, 0, 0);
    if (atomic_exchange(&relinking_process, process) == process) return;
    if (has_lost_sidecar(cordon_table->generation) && now_ns() >= retry_at_ns) {
        int files[2];
        cordon_start_sidecar(files);
        if (files[0] >= 0) take_new_files(files);
        for (int at = 0; at < 2; at++) kernel(SYS_close, files[at], 0, 0, 0);
        pause_ns = has_lost_sidecar(cordon_table->generation) ? 2 * pause_ns + SECOND_NS : 0;
        if (pause_ns > RELINK_PAUSE_NS_MAX) pause_ns = RELINK_PAUSE_NS_MAX;
        retry_at_ns = now_ns() + pause_ns;
    }
    relinking_process = 0;
}

/* A process that was started through a shell has inherited only the table. If the server has restarted itself in that
 * way, the mailbox's lock is free. */
static struct cordon_mailbox *map_mailbox(const struct cordon_table *table) {
    enum { DESCRIPTOR = CORDON_TABLE_DESCRIPTOR + 1 };
    cordon_reopen_mailbox(table);
    struct cordon_mailbox *mailbox = map_sealed(DESCRIPTOR, sizeof *mailbox, PROT_READ | PROT_WRITE);
    is_guest = !mailbox || kernel(SYS_flock, DESCRIPTOR, LOCK_EX | LOCK_NB, 0, 0) == -EWOULDBLOCK;
    if (mailbox) return cordon_keep(DESCRIPTOR), mailbox;
    cordon_has_private_mailbox = true;
    mailbox = mmap(NULL, sizeof *mailbox, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    return mailbox == MAP_FAILED ? NULL : mailbox;
}

/* A master may take no input, and its new worker must start with the newest table and a sidecar. */
static void before_fork(void) {
    cordon_poll();
    announce();
}

/* This runs no handlers of `pthread_atfork`. */
WRAPPER pid_t _Fork(void) {
    cordon_poll();
    cordon_undo_bare_fork();
    return NEXT(_Fork)();
}

void cordon_live_start(void) {
    if (cordon_replay_arm) {
        cordon_replay_arm();
        return;
    }
    int descriptor = CORDON_TABLE_DESCRIPTOR;
    const struct cordon_table *table = map_sealed(descriptor, sizeof *table, PROT_READ);
    if (!table) cordon_reopen_spare();
    if (!table) table = map_sealed(descriptor = CORDON_SPARE_DESCRIPTOR, sizeof *table, PROT_READ);
    if (!has_own_format(table)) return;
    cordon_keep_table(descriptor);
    struct cordon_mailbox *mailbox = map_mailbox(table);
    names = mmap(NULL, sizeof table->halves[0].entries, PROT_READ | PROT_WRITE,
                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    void *page = mailbox && names != MAP_FAILED ? map_first_page(descriptor) : NULL;
    move(page, cordon_generation_page, sizeof cordon_generation_page);
    cordon_table = table;
    cordon_mailbox = mailbox;
    if (mailbox && mailbox->starter != (uint32_t)getpid()) cordon_note_worker();
    cordon_note_confinement();
    pthread_atfork(before_fork, NULL, after_fork);
    announce();
    cordon_live_refresh();
}

/* The sidecar writes only the half that is not in force. So a copy is whole if the generation is the
 * same after it, and a sidecar that dies in mid-write leaves nobody waiting. */
static void arm(void) {
    for (uint64_t generation; (generation = cordon_table->generation) != armed_generation;) {
        const struct cordon_rules *rules = &cordon_table->halves[generation % 2];
        size_t first = (size_t)rules->tolerated + rules->lifted, count = (size_t)rules->observed + rules->enforced;
        bool detector = cordon_is_detector(rules);
        if (first + count > CORDON_TABLE_ENTRIES_MAX) continue;
        for (size_t i = 0; i < count; i++) names[i] = rules->entries[first + i];
        atomic_thread_fence(memory_order_acquire);
        if (cordon_table->generation != generation) continue;

        /* No check may be armed while its fault could not be contained. */
        bool armed = detector || count > 0;
        /* The next input tries again. Faults are judged by the new table meanwhile. */
        if (!armed && !cordon_contain_wind_down()) return;
        if (armed) cordon_contain_enable(true);
        cordon_arm(names, count, detector);
        if (!armed) cordon_contain_enable(false);
        /* The signatures may all be for bugs that this build no longer has. */
        if (armed && !cordon_is_armed() && cordon_contain_wind_down()) cordon_contain_rest();
        armed_generation = generation;
    }
}

static uint64_t follow_table(void) {
    if (cordon_table->generation == armed_generation) return armed_generation;
    long me = kernel(SYS_gettid, 0, 0, 0, 0);
    for (long other = 0; !atomic_compare_exchange_strong(&arming_thread, &other, me); other = 0) {
        /* A signal's handler cannot wait for the code that it interrupted. */
        if (other == me) return armed_generation;
        static const struct timespec moment = {.tv_nsec = 50000};
        kernel(SYS_nanosleep, (long)&moment, 0, 0, 0);
    }
    arm();
    arming_thread = 0;
    return armed_generation;
}

/* The standby may yet be killed before it takes over. Zero is no generation, so each input looks again. */
uint64_t cordon_live_refresh(void) {
    if (!cordon_table) return 0;
    relink();
    uint64_t generation = follow_table();
    return has_lost_sidecar(generation) ? 0 : generation;
}
