/* Each thread's own records. They are mapped apart from its stack, which may be tiny. When a thread ends, the next
 * new one takes them over, with the free slots that they hold. */
#include <pthread.h>

#include "checks.h"

struct records {
    struct bin bins[REGION_COUNT];
    struct records *next, *next_spare;
    struct freed freed;
    struct variables variables;
    struct stray strays[STRAYS_MAX];
    _Alignas(16) char scratch[THREAD_SCRATCH_BYTES];
};

__thread struct bin *cordon_bins;
__thread struct freed *cordon_freed;
__thread struct variables *cordon_variables;
cordon_lock cordon_threads_lock;
static __thread bool was_attached;
static struct records *all, *spares;
static pthread_key_t detach_key;
static bool has_key;

static void detach(void *own) {
    struct records *records = own;
    cordon_stack_forget();
    cordon_levels_leave();
    records->variables.finished_high = NULL;
    cordon_bins = NULL;
    cordon_freed = NULL;
    cordon_variables = NULL;
    cordon_strays = NULL;
    lock(&cordon_threads_lock);
    records->next_spare = spares;
    spares = records;
    unlock(&cordon_threads_lock);
}

void cordon_thread_attach(void) {
    /* The dynamic loader allocates before the first thread's own storage is final. */
    if (was_attached || !has_key) return;
    was_attached = true;
    lock(&cordon_threads_lock);
    struct records *records = spares;
    if (records) {
        spares = records->next_spare;
    } else if ((records = reserve(sizeof *records, PROT_READ | PROT_WRITE))) {
        records->variables.list = records->variables.first_list;
        records->variables.capacity = FIRST_FRAMES;
        records->next = all;
        __atomic_store_n(&all, records, __ATOMIC_RELEASE);
    }
    unlock(&cordon_threads_lock);
    if (!records) return;
    cordon_bins = records->bins;
    cordon_freed = &records->freed;
    cordon_variables = &records->variables;
    pthread_setspecific(detach_key, records);
}

void *cordon_thread_scratch(void) {
    cordon_thread_attach();
    return cordon_bins ? ((struct records *)cordon_bins)->scratch : NULL;
}

struct stray *cordon_thread_strays(void) {
    cordon_thread_attach();
    return cordon_bins ? ((struct records *)cordon_bins)->strays : NULL;
}

void cordon_threads_start(void) { has_key = pthread_key_create(&detach_key, detach) == 0; }

/* Records are never unlinked, so this needs no lock. */
bool cordon_threads_visit(bool (*visit)(struct variables *, void *), void *context) {
    for (struct records *records = __atomic_load_n(&all, __ATOMIC_ACQUIRE); records; records = records->next) {
        if (visit(&records->variables, context)) return true;
    }
    return false;
}
