/* How a wrapper reaches the function that it stands in for.
 *
 * Wrappers are weak, so a program's own definition of the same name wins. They call the next definition
 * in the loader's order, which is the C library's, or in a replay the sandbox's. */
#ifndef CORDON_NEXT_H
#define CORDON_NEXT_H

#define WRAPPER __attribute__((weak, visibility("default")))

struct next {
    const char *name;
    void *found;
};

/* Fills in `found`, and returns it. It ends the process if no library defines the name. */
void *cordon_find_next(struct next *next);

#define NEXT(name)                                                                     \
    ({                                                                                 \
        static struct next next __attribute__((section("cordon_next"))) = {#name, 0};  \
        void *found = __atomic_load_n(&next.found, __ATOMIC_RELAXED);                  \
        (__typeof__(&(name)))(found ? found : cordon_find_next(&next));                \
    })

#endif
