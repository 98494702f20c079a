/* How a wrapper reaches the function that it stands in for.
 *
 * Wrappers are weak, so a program's own definition of the same name wins. They call the next definition
 * in the loader's order, which is the C library's, or in a replay the sandbox's. */
#ifndef CORDON_NEXT_H
#define CORDON_NEXT_H

#define WRAPPER __attribute__((weak, visibility("default")))

/* Looks `name` up, and stores it in `cache`. It ends the process if no library defines it. */
void *cordon_find_next(const char *name, void **cache);

#define NEXT(name)                                                                     \
    ({                                                                                 \
        static void *cache;                                                            \
        void *found = __atomic_load_n(&cache, __ATOMIC_RELAXED);                       \
        (__typeof__(&(name)))(found ? found : cordon_find_next(#name, &cache));        \
    })

#endif
