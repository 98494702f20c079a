#include "next.h"

#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>

void *cordon_find_next(const char *name, void **cache) {
    int saved_errno = errno;
    void *found = dlsym(RTLD_NEXT, name);
    if (!found) {
        /* A plug-in that was loaded with RTLD_LOCAL keeps its OpenSSL out of the loader's order. */
        void *library = dlopen("libssl.so.3", RTLD_LAZY | RTLD_NOLOAD);
        found = library ? dlsym(library, name) : NULL;
    }
    if (!found) {
        (void)fprintf(stderr, "cordon: no shared library defines %s\n", name);
        abort();
    }
    __atomic_store_n(cache, found, __ATOMIC_RELAXED);
    errno = saved_errno;
    return found;
}
