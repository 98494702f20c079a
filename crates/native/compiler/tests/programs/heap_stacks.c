/* Small variables on a stack from the heap. An array has bounds there, and a copy of the stack may start at any other. */
#include <alloca.h>
#include <pthread.h>
#include <string.h>
#include <ucontext.h>

#include "probe.h"

enum { STACK_BYTES = 1 << 20 };
static long extra;

void cordon_contain_enable(bool enabled);

static void as_coroutine(void (*run)(void)) {
    static ucontext_t scheduler, task;
    getcontext(&task);
    task.uc_stack = (stack_t){malloc(STACK_BYTES), 0, STACK_BYTES};
    task.uc_link = &scheduler;
    makecontext(&task, run, 0);
    swapcontext(&scheduler, &task);
}

static void *start(void *run) { return ((void (*)(void))run)(), NULL; }

/* An array moves to a room there. */
static void as_thread(void (*run)(void)) {
    pthread_attr_t attributes;
    pthread_t thread;
    cordon_contain_enable(true);
    EXPECT(!pthread_attr_init(&attributes) && !pthread_attr_setstack(&attributes, malloc(STACK_BYTES), STACK_BYTES));
    EXPECT(!pthread_create(&thread, &attributes, start, (void *)run) && !pthread_join(thread, NULL));
}

#define ARRAY(kind, declarations, bytes)                          \
    APART static void fill_##kind(void) {                         \
        declarations;                                             \
        memset(opaque(name), 0, (bytes) + extra);                 \
    }                                                             \
    CASE(kind##_rightly) { as_coroutine(fill_##kind); }           \
    CASE(kind##_threaded_rightly) { as_thread(fill_##kind); }     \
    CASE(kind##_overrun) { extra = 1, as_coroutine(fill_##kind); } \
    CASE(kind##_threaded_overrun) { extra = 1, as_thread(fill_##kind); }

ARRAY(bytes, char name[8], 8)
ARRAY(later, int first = 0; char second[40]; short name[2]; opaque(&first); opaque(second), 4)
ARRAY(field, struct { char text[6]; } whole; void *name = &whole, 6)
ARRAY(sized, char name[number(5)], 5)

#define MARK(kind, declaration)                                    \
    APART static void copy_from_##kind(void) {                     \
        char before[8];                                            \
        declaration;                                               \
        char after[4];                                             \
        opaque(before), opaque(after);                             \
        memcpy(opaque(malloc(256)), opaque(mark), number(64));     \
    }                                                              \
    CASE(copy_from_##kind##_rightly) { as_coroutine(copy_from_##kind); }

MARK(scalar, long scalar = 0; void *mark = &scalar)
MARK(one_element, void *mark[1])
MARK(one_byte, void *mark = alloca(number(1)))
