/* `memcpy` for the runtime's busiest paths. Most of their copies are so short that a call would cost more. */
#ifndef CORDON_COPY_H
#define CORDON_COPY_H

#include <stddef.h>

enum { CORDON_SHORT_COPY_BYTES = 64 };

static inline __attribute__((always_inline)) void cordon_copy_ends(char *to, const char *from, size_t bytes,
                                                                   size_t each) {
    __builtin_memcpy(to, from, each);
    __builtin_memcpy(to + bytes - each, from + bytes - each, each);
}

/* `bytes` must not be zero. */
static inline __attribute__((always_inline)) void cordon_copy(char *to, const char *from, size_t bytes) {
    if (bytes > CORDON_SHORT_COPY_BYTES) return (void)__builtin_memcpy(to, from, bytes);
    if (bytes > 32) return cordon_copy_ends(to, from, bytes, 32);
    if (bytes >= 16) return cordon_copy_ends(to, from, bytes, 16);
    if (bytes >= 8) return cordon_copy_ends(to, from, bytes, 8);
    if (bytes >= 4) return cordon_copy_ends(to, from, bytes, 4);
    cordon_copy_ends(to, from, bytes, 1);
    to[bytes / 2] = from[bytes / 2];
}

#endif
