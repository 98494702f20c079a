/* Calls through a pointer that leads into the middle of a function. Other code would run before such a call crashed,
 * so the crash could not name it. The unwinder's tables say where each function starts and ends. */
#include <dlfcn.h>

#include "checks.h"

enum { KNOWN_BITS = 10 };

/* The section `.eh_frame_hdr`, with the version and the encodings that every linker gives it. */
enum { USUAL_FORMAT = 0x3b031b01 };
struct unwind_index {
    uint32_t format, unused, count;
    struct {
        int32_t start, record;
    } functions[];
};

struct unwind_record {
    uint32_t unused[2];
    int32_t start;
    uint32_t bytes;
};

static bool is_inside_function(const char *code) {
    struct dl_find_object file;
    if (_dl_find_object((void *)code, &file)) return false;
    const struct unwind_index *index = file.dlfo_eh_frame;
    if (!index || index->format != USUAL_FORMAT) return false;
    const char *base = (const char *)index;
    uint32_t before = 0;
    for (uint32_t end = index->count; before < end;) {
        uint32_t middle = before + (end - before) / 2;
        if (base + index->functions[middle].start <= code) before = middle + 1;
        else end = middle;
    }
    if (!before) return false;
    const char *start = base + index->functions[before - 1].start;
    const struct unwind_record *record = (const struct unwind_record *)(base + index->functions[before - 1].record);
    return (const char *)&record->start + record->start == start && code != start && code - start < record->bytes;
}

/* Hand-written code may have several entries, so only what Cordon has compiled is judged. */
static __attribute__((noinline)) COLD_ENTRY void look_at_call(const struct cordon_site *site, const char *target,
                                                              const char **known) {
    bool is_compiled = is_runtimes(target) || cordon_is_compiled(target);
    if (is_compiled && is_inside_function(target)) {
        cordon_raise((struct cordon_fault){.kind = CORDON_WILD, .site = named_site(site)->key}, false);
    } else {
        __atomic_store_n(known, target, __ATOMIC_RELAXED);
    }
}

COLD_ENTRY void cordon_check_call(const struct cordon_site *site, const char *target) {
    static const char *targets[1 << KNOWN_BITS];
    const char **known = &targets[(uintptr_t)target * 0x9e3779b97f4a7c15 >> (64 - KNOWN_BITS)];
    if (__atomic_load_n(known, __ATOMIC_RELAXED) != target) look_at_call(site, target, known);
}
