/* A program sizes its threads' stacks for its own frames. Checked frames are about twice as large, and the runtime's
 * thread-local storage comes out of the stack too, so a small stack is enlarged. Pages that stay unused cost nothing. */
#include <pthread.h>
#include <stdint.h>

#include "../base/next.h"

enum { FRAME_GROWTH = 3, RUNTIME_BYTES = 32 << 10, ENLARGED_BYTES_MAX = 8 << 20 };

WRAPPER int pthread_create(pthread_t *thread, const pthread_attr_t *given, void *(*start)(void *), void *argument) {
    void *bottom = NULL;
    size_t bytes = 0;
    if (given) pthread_attr_getstack(given, &bottom, &bytes);
    /* The stack's top is null unless the program supplies the memory. */
    if (!bytes || bytes >= ENLARGED_BYTES_MAX || (uintptr_t)bottom + bytes)
        return NEXT(pthread_create)(thread, given, start, argument);
    pthread_attr_t enlarged = *given;
    bytes = FRAME_GROWTH * bytes + RUNTIME_BYTES;
    pthread_attr_setstacksize(&enlarged, bytes < ENLARGED_BYTES_MAX ? bytes : ENLARGED_BYTES_MAX);
    return NEXT(pthread_create)(thread, &enlarged, start, argument);
}
