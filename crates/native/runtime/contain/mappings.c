/* Notes whether the program has memory that another process may see or change, or that outlives this one. */
#include <pthread.h>
#include <sched.h>
#include <stdarg.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/single_threaded.h>

#include "../base/next.h"
#include "../record/recorder.h"
#include "locks.h"
#include "undo.h"

enum { MAPPINGS_MAX = 256 };
static struct mapping {
    char *start, *end;
    /* No other process can have an anonymous mapping before the next fork. This is the count of forks that shares it. */
    uint64_t shared_from;
} mappings[MAPPINGS_MAX];
static uint64_t forks;
/* Nothing shows when such a fork is over, so every mapping counts as shared from then on. */
static bool has_bare_fork;
/* No entry beyond the first `used_count` has ever been taken. */
static size_t used_count;
static bool has_overflowed;

/* The child will see what other threads have stored in such a mapping, so that must stay. A fork counts before and after,
 * since a mapping may be made in between. */
static void count_fork(void) {
    const uint64_t count = __atomic_add_fetch(&forks, 1, __ATOMIC_SEQ_CST);
    for (size_t index = 0; index < used_count; index++)
        if (mappings[index].end && mappings[index].shared_from == count) return cordon_undo_invalidate();
}

__attribute__((constructor(101))) static void start_mappings(void) { pthread_atfork(count_fork, count_fork, count_fork); }

void cordon_undo_bare_fork(void) {
    __atomic_store_n(&has_bare_fork, true, __ATOMIC_SEQ_CST);
    count_fork();
    cordon_record_fork();
}

static bool is_shared(const struct mapping *mapping) { return has_bare_fork || forks >= mapping->shared_from; }

/* A fork in assembly calls nothing. But any fork write-protects this page, so that its next write counts as a page fault. */
static _Alignas(4096) volatile char tripwire[4096];
/* Whether a rewind may depend on there having been no such fork. */
static bool has_assumed_privacy;

static bool counts_as_shared(const struct mapping *mapping) {
    if (is_shared(mapping)) return true;
    if (!has_assumed_privacy) has_assumed_privacy = true;
    return false;
}

/* It is left as it is while an earlier mapping depends on it. */
static void set_tripwire(void) {
    for (size_t index = 0; index < used_count; index++)
        if (mappings[index].end && !is_shared(&mappings[index])) return;
    *tripwire = 1;
}

static __attribute__((noinline)) long page_faults(bool writes_first) {
    struct rusage usage = {0};
    /* A read takes the faults that have other causes, such as swapping. */
    writes_first ? (void)(*tripwire = 1) : (void)*tripwire;
    syscall(SYS_getrusage, RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
}

void cordon_notice_forks(void) {
    /* Only one thread gets the fault, so the others wait for its count. */
    static bool is_busy;
    if (!has_assumed_privacy) return;
    for (const uint64_t deadline_ms = now_ms() + LOCK_WAIT_MS_MAX; __atomic_exchange_n(&is_busy, true, __ATOMIC_SEQ_CST); sched_yield())
        if (now_ms() >= deadline_ms) return count_fork();
    const long before = page_faults(false);
    if (page_faults(true) != before) count_fork();
    __atomic_store_n(&is_busy, false, __ATOMIC_SEQ_CST);
}

/* The C library declares this with variable arguments, and always reads seven. */
typedef long any_clone(long run, long stack, long flags, long argument, long parent_id, long storage, long child_id);
WRAPPER any_clone cordon_clone __asm__("clone");

long cordon_clone(long run, long stack, long flags, long argument, long parent_id, long storage, long child_id) {
    cordon_undo_bare_fork();
    __attribute__((musttail)) return ((any_clone *)NEXT(clone))(run, stack, flags, argument, parent_id, storage, child_id);
}

static void *noted(void *start, size_t bytes, uint64_t shared_from) {
    if (start == MAP_FAILED) return start;
    for (size_t index = 0; index < MAPPINGS_MAX; index++) {
        if (!__sync_bool_compare_and_swap(&mappings[index].start, NULL, start)) continue;
        mappings[index].shared_from = shared_from;
        mappings[index].end = (char *)start + bytes;
        __atomic_fetch_max(&used_count, index + 1, __ATOMIC_SEQ_CST);
        return start;
    }
    has_overflowed = true;
    return start;
}

static bool lies_in(const struct mapping *mapping, const char *start, size_t bytes) {
    const char *end = __atomic_load_n(&mapping->end, __ATOMIC_ACQUIRE);
    return end > start && end <= start + bytes && __atomic_load_n(&mapping->start, __ATOMIC_ACQUIRE) >= start;
}

static void forget(struct mapping *mapping) {
    if (__atomic_exchange_n(&mapping->end, NULL, __ATOMIC_SEQ_CST)) __atomic_store_n(&mapping->start, NULL, __ATOMIC_RELEASE);
}

/* Another thread could fork while answered work is undone. */
bool cordon_has_shared_memory(void) {
    for (size_t index = 0; index < used_count; index++)
        if (mappings[index].end && (!__libc_single_threaded || counts_as_shared(&mappings[index]))) return true;
    return has_overflowed;
}

static const struct mapping *find(const char *address) {
    for (const struct mapping *mapping = mappings; mapping < mappings + used_count; mapping++)
        if (address >= mapping->start && address < mapping->end) return mapping;
    return NULL;
}

bool cordon_is_shared_memory(const char *address) {
    for (size_t index = 0; index < used_count; index++)
        if (address >= mappings[index].start && address < mappings[index].end && counts_as_shared(&mappings[index])) return true;
    return has_overflowed && !cordon_is_on_heap(address) &&
           !(address >= cordon_stack_bottom() && address < (const char *)(cordon_undo.saved_frame.frame + 1));
}

/* The heap maps memory before the loader can be asked for the next definition. */
WRAPPER void *mmap(void *address, size_t bytes, int protection, int flags, int descriptor, off_t offset) {
    /* Another thread may fork during the call. */
    const uint64_t shared_from = flags & MAP_ANONYMOUS ? __atomic_load_n(&forks, __ATOMIC_SEQ_CST) + 1 : 0;
    if (shared_from && flags & MAP_SHARED) set_tripwire();
    void *start = cordon_map_unnoted(address, bytes, protection, flags, descriptor, offset);
    return flags & MAP_SHARED ? noted(start, bytes, shared_from) : start;
}

WRAPPER __typeof__(mmap) mmap64 __attribute__((alias("mmap")));

WRAPPER int munmap(void *start, size_t bytes) {
    for (size_t index = 0; index < used_count; index++)
        if (lies_in(&mappings[index], start, bytes)) forget(&mappings[index]);
    return (int)syscall(SYS_munmap, start, bytes);
}

WRAPPER void *mremap(void *old, size_t old_bytes, size_t bytes, int flags, ...) {
    const bool is_noted = find(old) || cordon_is_shared_memory(old);
    /* Once the old range is free, another thread may map and note it. So its entries are chosen beforehand. */
    bool is_old[MAPPINGS_MAX] = {0};
    for (size_t index = 0; index < used_count; index++) is_old[index] = !(flags & MREMAP_DONTUNMAP) && lies_in(&mappings[index], old, old_bytes);
    va_list rest;
    va_start(rest, flags);
    void *start = (void *)syscall(SYS_mremap, old, old_bytes, bytes, (long)flags, flags & MREMAP_FIXED ? va_arg(rest, void *) : NULL);
    va_end(rest);
    if (start == MAP_FAILED || !is_noted) return start;
    for (size_t index = 0; index < used_count; index++)
        if (is_old[index]) forget(&mappings[index]);
    return noted(start, bytes, 0);
}

WRAPPER void *shmat(int segment, const void *address, int flags) {
    struct shmid_ds status = {0};
    void *start = NEXT(shmat)(segment, address, flags);
    if (start != MAP_FAILED) shmctl(segment, IPC_STAT, &status);
    return noted(start, status.shm_segsz, 0);
}
