/* Keeps the loader from binding part of the program to another allocator than the runtime's. */
#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <link.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "../base/next.h"
#include "checks.h"

/* A block must go back to the allocator that it came from, and every jump must be seen. */
static bool must_be_shared(const char *name) {
    static const char *const names[] = {"malloc", "free", "calloc", "realloc", "memalign", "aligned_alloc", "posix_memalign",
                                        "valloc", "pvalloc", "malloc_usable_size", "longjmp", "_longjmp", "siglongjmp",
                                        "__longjmp_chk", "setcontext", "swapcontext"};
    for (size_t at = 0; at < sizeof names / sizeof *names; at++)
        if (!strcmp(name, names[at])) return true;
    return false;
}

static void *table_of(const struct link_map *file, Elf64_Sxword tag) {
    for (const Elf64_Dyn *entry = file->l_ld; entry->d_tag; entry++)
        if (entry->d_tag == tag) return (void *)entry->d_un.d_ptr;
    return NULL;
}

static void redirect(Elf64_Sym *symbol, Elf64_Addr offset) {
    void *page = (void *)round_down((uintptr_t)&symbol->st_value, PAGE_BYTES);
    if (symbol->st_value == offset) return;
    if (mprotect(page, PAGE_BYTES, PROT_READ | PROT_WRITE)) cordon_give_up("cordon: cannot prepare for RTLD_DEEPBIND.\n");
    symbol->st_value = offset;
    mprotect(page, PAGE_BYTES, PROT_READ);
}

/* A plug-in that is loaded with RTLD_DEEPBIND finds the C library's functions before the program's. So the library's own
 * symbols are made to lead to the runtime. Its table of symbols ends where its table of names begins. */
static void redirect_library(void) {
    struct dl_find_object library;
    if (_dl_find_object((void *)NEXT(gnu_get_libc_version), &library)) return;
    const struct link_map *file = library.dlfo_link_map;
    const char *names = table_of(file, DT_STRTAB);
    for (Elf64_Sym *symbol = table_of(file, DT_SYMTAB); symbol && (const char *)(symbol + 1) <= names; symbol++) {
        const char *name = names + symbol->st_name;
        const char *own = symbol->st_shndx && must_be_shared(name) ? dlsym(RTLD_DEFAULT, name) : NULL;
        if (is_runtimes(own)) redirect(symbol, (Elf64_Addr)own - file->l_addr);
    }
}

/* The loader searches the paths of whichever file calls it, so this must leave no frame. */
WRAPPER void *dlopen(const char *path, int flags) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    if (flags & RTLD_DEEPBIND) pthread_once(&once, redirect_library);
    __attribute__((musttail)) return NEXT(dlopen)(path, flags);
}

/* The constructor of each unit that uses `new` calls this. An allocator that the program is linked with is its owner's
 * choice, and every host has it. One that is preloaded would leave this host unprotected, unknown to anyone. */
void cordon_check_new(void) {
    static bool is_checked;
    const char *preloaded = getenv("LD_PRELOAD");
    if (is_checked) return;
    is_checked = true;
    const void *operator_new = dlsym(RTLD_DEFAULT, "_Znwm");
    Dl_info file;
    struct dl_find_object allocator;
    if (!operator_new || !dladdr(operator_new, &file)) return (void)dlerror();
    if (_dl_find_object((void *)NEXT(malloc), &allocator) || allocator.dlfo_map_start != file.dli_fbase) return;
    if ((preloaded && strstr(preloaded, basename(file.dli_fname))) || !access("/etc/ld.so.preload", F_OK))
        cordon_give_up("cordon: a preloaded allocator would leave every `new` unchecked. Take it out of LD_PRELOAD or "
                       "/etc/ld.so.preload.\n");
}

static const uint8_t *past_markers(const uint8_t *code) {
    enum { BND = 0xf2 };
    if (!memcmp(code, "\xf3\x0f\x1e\xfa", 4)) code += 4;
    return code + (*code == BND);
}

/* Returns the function that a library's calls of `name` reach by way of `stub`, or null if none is loaded yet. The last call
 * must leave no frame, so that the loader searches the library's own scope. pass/imports.cpp says why this is needed. */
void *cordon_find_callee(void *stub, const char *name) {
    const uint8_t *jump = past_markers(stub);
    if (jump[0] != 0xff || jump[1] != 0x25) return stub;
    __attribute__((musttail)) return dlsym(RTLD_DEFAULT, name);
}
