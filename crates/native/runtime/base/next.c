#include "next.h"

#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "cordon_runtime.h"

extern struct next first_next[] __asm__("__start_cordon_next"), end_of_next[] __asm__("__stop_cordon_next");

static bool is_of_gnutls(const char *name) { return strncmp(name, "gnutls_", strlen("gnutls_")) == 0; }

/* A TLS library may be loaded later, so its names wait for their first use. */
void cordon_wrappers_start(void) {
    for (struct next *next = first_next; next < end_of_next; next++)
        if (strncmp(next->name, "SSL_", 4) != 0 && !is_of_gnutls(next->name)) next->found = dlsym(RTLD_NEXT, next->name);
    /* A search that succeeds clears the error of one that failed. `dlerror` would allocate, and the heap is not ready. */
    (void)dlsym(RTLD_NEXT, "dlsym"); /* NOLINT: only that effect is wanted. */
}

void *cordon_find_next(struct next *next) {
    const char *name = next->name;
    int saved_errno = errno;
    void *found = dlsym(RTLD_NEXT, name);
    if (!found) {
        /* A plug-in that was loaded with RTLD_LOCAL keeps its TLS library out of the loader's order. */
        void *library = dlopen(is_of_gnutls(name) ? "libgnutls.so.30" : "libssl.so.3", RTLD_LAZY | RTLD_NOLOAD);
        found = library ? dlsym(library, name) : NULL;
    }
    if (!found) {
        (void)fprintf(stderr, "cordon: no shared library defines %s\n", name);
        abort();
    }
    __atomic_store_n(&next->found, found, __ATOMIC_RELAXED);
    errno = saved_errno;
    return found;
}
