/* Where each thread's undo log lies. The kernel limits a process's mappings, and a log between every two stacks would also
 * give each stack its own piece of shadow. So a process with many threads maps its logs in batches. */
#include <stdatomic.h>
#include <sys/mman.h>

#include "log.h"

enum { BATCH_LOGS = 32, LOG_ALIGNMENT = 4096 };

/* The address of the latest batch, plus the number of logs at its start that no thread has taken. */
static _Atomic uintptr_t batch;
static _Atomic size_t taken_count;

/* A log is mapped as a stack is, because `ulimit -d` would count all its untouched pages for each thread. */
char *cordon_map_sparse(size_t bytes) {
    char *memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_GROWSDOWN, -1, 0);
    if (memory == MAP_FAILED) return NULL;
    /* With huge pages, every thread would hold megabytes. */
    madvise(memory, bytes, MADV_NOHUGEPAGE);
    return memory;
}

char *cordon_undo_map_log(size_t bytes) {
    bytes = __builtin_align_up(bytes, LOG_ALIGNMENT);
    for (uintptr_t seen = batch; seen % BATCH_LOGS;) {
        const size_t left = seen % BATCH_LOGS;
        if (atomic_compare_exchange_weak(&batch, &seen, seen - 1)) return (char *)(seen - left) + (left - 1) * bytes;
    }
    char *first = taken_count++ < BATCH_LOGS / 2 ? NULL : cordon_map_sparse(BATCH_LOGS * bytes);
    if (!first) return cordon_map_sparse(bytes);
    uintptr_t seen = batch;
    /* Another thread may have brought a batch meanwhile. */
    if (seen % BATCH_LOGS || !atomic_compare_exchange_strong(&batch, &seen, (uintptr_t)first + BATCH_LOGS - 1))
        munmap(first, (BATCH_LOGS - 1) * bytes);
    return first + (BATCH_LOGS - 1) * bytes;
}
