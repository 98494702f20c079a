/* Input goes into one of two halves. When that is full the other is emptied, and what it held of
 * connections that are still open moves to a third list. So a quiet connection keeps its whole input,
 * however busy the others are. So do some that have closed, which `spared.c` chooses. */
#include "recorder.h"

#include <errno.h>
#include <limits.h>
#include <pthread.h>
#include <sched.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <time.h>

#include "cordon_runtime.h"

#pragma weak cordon_replay_arm

enum {
    /* When room is short, the heaviest connections are forgotten first. Each read adds this much weight,
     * so a client that has made many requests goes before one that is sending a single long one. */
    READ_WEIGHT = 4096,
};
static const uint64_t GREETING_NS_MAX = 100000000;
static const uint64_t LOCK_WAIT_NS_MAX = 2000000000;

/* `lists` has the kept input, the older half and the newer half, so it is in order of time. */
enum { KEPT, OLDER, NEWER, LISTS };
static struct records lists[LISTS];
static bool locked;
static bool broken;
static __thread bool inside;
static uint64_t started_ns;
static uint64_t accepted_ns;
/* The client that this thread has dropped, until the thread waits or hears from another. */
static __thread uint32_t offender;
/* The last record of the client that this thread is serving, while that is connected and has no TLS. */
static __thread struct record last_of_client;
static uint64_t last_record_ns;
/* The latest record, and how many numbers have been recorded since any other event. */
static struct record *latest;
static unsigned numbers;
/* How much of the kept input was of closed connections when that was last thinned. */
static size_t spared_bytes;

static uint64_t now_ns(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return (uint64_t)time.tv_sec * 1000000000 + (uint64_t)time.tv_nsec;
}

/* Recording must never hang the server. So it skips the input of a signal handler that interrupts it, and
 * stops for good if the lock's holder seems to have jumped out of such a handler. */
static bool lock(void) {
    if (inside || __atomic_load_n(&broken, __ATOMIC_RELAXED)) return false;
    inside = true;
    uint64_t deadline_ns = 0;
    for (unsigned tries = 0; __atomic_test_and_set(&locked, __ATOMIC_ACQUIRE); tries++) {
        __builtin_ia32_pause();
        if (tries < 64) continue;
        /* The thread's own clock stands still while the process is stopped or starved. */
        uint64_t time_ns = now_ns(CLOCK_THREAD_CPUTIME_ID);
        if (!deadline_ns) deadline_ns = time_ns + LOCK_WAIT_NS_MAX;
        if (time_ns > deadline_ns) {
            __atomic_store_n(&broken, true, __ATOMIC_RELAXED);
            return inside = false;
        }
        sched_yield();
    }
    return true;
}

static void unlock(void) {
    __atomic_clear(&locked, __ATOMIC_RELEASE);
    inside = false;
}

/* A child keeps its parent's record, because that input made its state too. */
static __thread bool locked_for_fork;

static void before_fork(void) {
    locked_for_fork = lock();
    if (locked_for_fork) cordon_share_input(cordon_contain_enabled && last_of_client.connection ? &last_of_client : NULL);
}

static void after_fork(void) {
    if (locked_for_fork) unlock();
}

void cordon_record_fork(void) { before_fork(), after_fork(); }

__attribute__((constructor(101))) static void start_recorder(void) {
    /* The sandbox must not take this for a start-up that reads the clock. */
    if (!cordon_replay_arm) started_ns = now_ns(CLOCK_MONOTONIC);
    pthread_atfork(before_fork, after_fork, after_fork);
}

/* A server may overwrite the kernel's copy with its title. */
static char worker_name[NAME_MAX + 1];

void cordon_note_worker(void) {
    const char *path = (const char *)getauxval(AT_EXECFN) ?: "", *slash = strrchr(path, '/');
    strncpy(worker_name, slash ? slash + 1 : path, NAME_MAX);
}

static bool reserve(void) {
    size_t bytes = RECORDER_KEPT_BYTES + 2 * RECORDER_HALF_BYTES;
    char *memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return false;
    /* The record holds clients' plaintext, which does not belong in a core file. */
    madvise(memory, bytes, MADV_DONTDUMP);
    lists[KEPT].bytes = memory;
    lists[OLDER].bytes = memory + RECORDER_KEPT_BYTES;
    lists[NEWER].bytes = lists[OLDER].bytes + RECORDER_HALF_BYTES;
    return true;
}

/* Returns the record's connection, if that is open and none of its input has been forgotten. */
static struct descriptor *whole_connection(const struct record *record) {
    /* Both callers walk a list that has left the processor's cache. */
    __builtin_prefetch((const char *)record + 2048);
    __builtin_prefetch((const char *)record + 2048 + 64);
    if (is_datagram(record) || is_random(record)) return NULL;
    struct descriptor *entry = cordon_descriptor(record->descriptor);
    return is_connection(entry) && entry->connection == record->connection && !entry->forgotten ? entry : NULL;
}

static bool is_spared(const struct record *record) { return !is_datagram(record) && !is_random(record) && cordon_is_spared(record->connection); }

/* Gives up closed connections until the others fit their share. Each weighs its size times its age, so that a flood of large
 * ones does not push out a small old one. Only kept input that counts may be left. */
static void limit_spared(void) {
    const struct records *kept = &lists[KEPT];
    for (uint64_t weight_max = UINT64_MAX, heaviest; spared_bytes > RECORDER_SPARED_BYTES; weight_max = heaviest / 2) {
        heaviest = spared_bytes = 0;
        for (size_t offset = 0, bytes; offset < kept->used; offset += bytes) {
            const struct record *record = record_at(kept, offset);
            bytes = record_bytes(record->length);
            const uint64_t weight = whole_connection(record) ? 0 : cordon_spared_room(record->connection) * (kept->used - offset);
            if (weight > weight_max) cordon_stop_sparing(record->connection);
            else if (weight) spared_bytes += bytes, heaviest = weight > heaviest ? weight : heaviest;
        }
    }
}

/* Removes the kept input of closed connections that are not spared, and of open ones that weigh more than `weight_max`.
 * It returns the greatest weight that is left. */
static uint32_t thin_kept(uint32_t weight_max) {
    struct records *kept = &lists[KEPT];
    size_t used = 0;
    uint32_t heaviest = 0;
    spared_bytes = 0;
    for (size_t offset = 0, bytes; offset < kept->used; offset += bytes) {
        struct record *record = record_at(kept, offset);
        bytes = record_bytes(record->length);
        struct descriptor *entry = whole_connection(record);
        if (entry ? (entry->forgotten = entry->kept_weight > weight_max) : !is_spared(record)) continue;
        if (entry && entry->kept_weight > heaviest) heaviest = entry->kept_weight;
        if (used != offset) memmove(record_at(kept, used), record, bytes);
        used += bytes;
        if (!entry) spared_bytes += bytes;
    }
    kept->used = used;
    return heaviest;
}

static void keep(const struct record *record) {
    struct records *kept = &lists[KEPT];
    size_t bytes = record_bytes(record->length);
    if (!whole_connection(record) && !is_spared(record)) return;
    if (kept->used + bytes > RECORDER_KEPT_BYTES) {
        uint32_t heaviest = thin_kept(UINT32_MAX);
        if (spared_bytes > RECORDER_SPARED_BYTES) limit_spared(), thin_kept(UINT32_MAX);
        while (kept->used > RECORDER_KEPT_BYTES / 8 * 7) heaviest = thin_kept(heaviest - heaviest / 4 - 1);
    }
    struct descriptor *entry = whole_connection(record);
    if (entry ? entry->tls && is_handshake(record, entry->hello.time_ns) : !is_spared(record)) return;
    if (entry) entry->kept_weight += READ_WEIGHT + record->length;
    memcpy(record_at(kept, kept->used), record, bytes);
    kept->used += bytes;
}

static struct record *append(size_t payload_bytes) {
    size_t bytes = record_bytes(payload_bytes);
    if (lists[NEWER].used + bytes > RECORDER_HALF_BYTES) {
        struct records emptied = lists[OLDER];
        for (size_t offset = 0; offset < emptied.used; offset += record_bytes(record_at(&emptied, offset)->length))
            keep(record_at(&emptied, offset));
        lists[OLDER] = lists[NEWER];
        lists[NEWER] = (struct records){emptied.bytes, 0};
    }
    lists[NEWER].used += bytes;
    return latest = record_at(&lists[NEWER], lists[NEWER].used - bytes);
}

/* Records what other processes have read from the client that this one shares with them, and knows by `descriptor`. */
static void catch_up(int descriptor) {
    struct record header;
    const uint64_t time_ns = now_ns(CLOCK_MONOTONIC);
    for (const void *payload; (payload = cordon_take_input(&header));) {
        if (header.time_ns > last_record_ns) last_record_ns = header.time_ns < time_ns ? header.time_ns : time_ns;
        header.time_ns = last_record_ns, header.descriptor = descriptor;
        struct record *record = append(header.length);
        *record = header;
        memcpy(record + 1, payload, header.length);
        /* Nothing more will be heard of another process's connection, and a replay must not wait for its input. */
        if (header.kind == CORDON_OPEN) header.kind = CORDON_CLOSE, *append(0) = header;
    }
}

/* A process that only closes its copy of a connection takes none of the input, or its next child would inherit that. */
static void follow_client(const struct record *header, const struct descriptor *entry) {
    const bool is_over = header->kind == CORDON_CLOSE || header->kind == RECORD_TERMS;
    if (cordon_is_input_shared(header)) {
        if (is_stream_input(header) || (is_over && entry->finished)) catch_up(header->descriptor);
        if (is_over) cordon_share_input(NULL);
    }
    if (is_over && last_of_client.connection == header->connection) last_of_client.connection = 0;
    if (header->kind != CORDON_OPEN && !is_stream_input(header)) return;
    last_of_client = header->tls ? (struct record){0} : *header;
}

/* Copies `bytes` bytes out of `parts`, after skipping `skipped`. */
static void gather(char *to, const struct iovec *parts, size_t skipped, size_t bytes) {
    for (; bytes; parts++) {
        if (skipped >= parts->iov_len) {
            skipped -= parts->iov_len;
            continue;
        }
        size_t taken = parts->iov_len - skipped < bytes ? parts->iov_len - skipped : bytes;
        to = mempcpy(to, (const char *)parts->iov_base + skipped, taken);
        bytes -= taken;
        skipped = 0;
    }
}

static uint32_t hash_sender(void) {
    uint32_t hash = 2166136261U; /* FNV-1a. */
    const uint8_t *address = (const uint8_t *)&cordon_serving.sender;
    for (socklen_t i = 0; i < cordon_serving.sender_bytes; i++) hash = (hash ^ address[i]) * 16777619U;
    return hash;
}

void cordon_record(uint8_t kind, int descriptor, const struct iovec *parts, size_t length) {
    struct record header = {.kind = kind, .descriptor = descriptor};
    struct descriptor *entry = cordon_descriptor(descriptor);
    if (entry) {
        header.connection = is_datagram(&header) ? hash_sender() : entry->connection;
        header.listener = entry->listener;
        header.tls = entry->tls;
        header.dialled = entry->role == ROLE_BACK_END;
    }
    if (is_datagram(&header) || (kind != CORDON_RANDOM && header.connection != offender)) offender = 0;
    bool is_newcomer = kind == CORDON_OPEN && !header.dialled;
    /* A later piece would be taken for another peek. */
    if (kind == RECORD_PEEKED && length > PAYLOAD_BYTES_MAX) length = PAYLOAD_BYTES_MAX;
    int saved_errno = errno;
    if (!lock()) return;
    if (lists[KEPT].bytes || reserve()) {
        if (entry && entry->role == ROLE_CLIENT) follow_client(&header, entry);
        header.time_ns = last_record_ns = now_ns(CLOCK_MONOTONIC);
        cordon_serving.recorded_ns = header.time_ns;
        if (is_newcomer) __atomic_store_n(&accepted_ns, header.time_ns, __ATOMIC_RELAXED);
        size_t done = 0;
        do {
            header.length = length - done < PAYLOAD_BYTES_MAX ? length - done : PAYLOAD_BYTES_MAX;
            struct record *record = append(header.length);
            *record = header;
            gather((char *)(record + 1), parts, done, header.length);
            cordon_give_input(record);
            if (kind == CORDON_DATA && entry) cordon_measure_input(entry, record);
            if (is_newcomer && entry && entry->is_late) cordon_give_opening(record);
            done += header.length;
        } while (done < length);
        if (kind == CORDON_CLOSE && entry) cordon_spare(entry);
        if (kind != CORDON_RANDOM) __atomic_store_n(&numbers, 0, __ATOMIC_RELAXED);
    }
    unlock();
    errno = saved_errno;
    if (is_newcomer) cordon_record_origin(descriptor);
}

bool cordon_record_wants_number(void) { return __atomic_load_n(&numbers, __ATOMIC_RELAXED) < CORDON_NUMBERS_MAX; }

/* Some servers draw many numbers for a request, so neighbours share a record, and the first one's time. */
void cordon_record_number(uint64_t number) {
    const size_t bytes = sizeof number;
    if (!lock()) return;
    if (latest) {
        struct records *newer = &lists[NEWER];
        const bool has_room = latest->kind == RECORD_NUMBERS && newer->used + RECORD_BYTES_MIN <= RECORDER_HALF_BYTES;
        if (!has_room) *append(0) = (struct record){.time_ns = last_record_ns = now_ns(CLOCK_MONOTONIC), .descriptor = -1, .kind = RECORD_NUMBERS};
        memcpy((char *)(latest + 1) + latest->length, &number, bytes);
        newer->used += record_bytes(latest->length + bytes) - record_bytes(latest->length);
        latest->length += bytes;
        __atomic_add_fetch(&numbers, 1, __ATOMIC_RELAXED);
    }
    unlock();
}

bool cordon_record_has_newcomer(void) {
    return now_ns(CLOCK_MONOTONIC) - __atomic_load_n(&accepted_ns, __ATOMIC_RELAXED) < GREETING_NS_MAX;
}

void cordon_record_withdraw(int descriptor, uint64_t input_ns) {
    if (!lock()) return;
    /* A list is skipped if the next one began before the input. */
    for (struct records *list = &lists[NEWER]; ; list--) {
        for (size_t offset = 0; offset < list->used; offset += record_bytes(record_at(list, offset)->length)) {
            struct record *record = record_at(list, offset);
            bool matches = is_stream_input(record) ? record->time_ns >= input_ns
                                                   : is_datagram(record) && record->time_ns == input_ns;
            if (!matches || record->descriptor != descriptor) continue;
            record->kind = RECORD_WITHDRAWN;
            offender = record->connection;
        }
        if (list == lists || (list->used && record_at(list, 0)->time_ns < input_ns)) break;
    }
    unlock();
}

void cordon_record_wait(void) { offender = 0; }

/* A fault that follows a contained one seldom recurs without the withdrawn input. Searching other clients' input for
 * it would hold up the next report for seconds, so its transcript has only the offender's. */
size_t cordon_record_copy(void *buffer, size_t capacity) {
    if (!lock()) return 0;
    /* The fault may come of what another process has read, and passed on. */
    catch_up(-1);
    struct scene scene = {.time_ns = now_ns(CLOCK_MONOTONIC), .only = offender, .program = worker_name};
    scene.clock_offset = (struct cordon_clock){now_ns(CLOCK_REALTIME) - scene.time_ns, -started_ns};
    scene.serves_datagram = has_role(cordon_serving.descriptor, ROLE_DATAGRAM);
    scene.served = scene.serves_datagram ? hash_sender() : cordon_serving.connection;
    size_t length = cordon_write_transcript(lists, LISTS, scene, buffer, capacity);
    unlock();
    return length;
}
