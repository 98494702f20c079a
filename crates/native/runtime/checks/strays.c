/* A stray is a pointer that has left its object, and has then been stored or passed on. The access that uses it sees
 * no other base, so a harness notes the step. A server notes only an argument, and only for its own callee.
 *
 * A correct pointer may have the same value, or have got there the same way. So a step counts only for an access
 * that lies in no live object. `journal/bugs/distant-variant.md` has the cases. */
#include "checks.h"

__thread struct stray *cordon_strays;
__thread struct element cordon_element;

static struct stray *note_for(const char *pointer) {
    return &cordon_strays[((uintptr_t)pointer * 0x9e3779b97f4a7c15 >> 32) % STRAYS_MAX];
}

/* The start of the live object that `pointer` leads into, or null. */
static const char *owner_of(const char *pointer, struct object *found) {
    bool is_inside = cordon_find_object(pointer, found) && found->state == BLOCK_LIVE && contains(found, pointer, 0);
    return is_inside ? found->start : NULL;
}

static inline bool is_noted(const char *pointer) { return UNLIKELY(cordon_strays) && note_for(pointer)->to == pointer; }

bool cordon_find_home(const char *pointer, struct object *home) {
    if (!pointer || !is_noted(pointer)) return false;
    const struct stray stray = *note_for(pointer);
    return owner_of(pointer, home) == stray.landing && owner_of(stray.home, home) == stray.home && home->key == stray.key;
}

static COLD_ENTRY __attribute__((noinline)) void follow(const char *from, const char *to) {
    struct object home, other;
    bool has_home = cordon_find_home(from, &home) || owner_of(from, &home);
    if (!has_home || contains(&home, to, 0)) {
        if (is_noted(to)) note_for(to)->to = NULL;
    } else if (from != to && (cordon_strays = cordon_thread_strays())) {
        *note_for(to) = (struct stray){to, home.start, owner_of(to, &other), home.key};
    }
}

/* An object's surroundings are marked, so a step that crosses no mark has not left one. */
static inline bool may_stray(const char *from, const char *to) {
    if (is_noted(from) || is_noted(to)) return true;
    const char *lower = from < to ? from : to;
    size_t bytes = from < to ? to - from : from - to;
    if (!bytes || !can_be_mapped(from)) return false;
    return bytes > SCANNED_BYTES_MAX || !shadow_allows(lower, bytes);
}

/* A harness calls this before a pointer with a variable offset is stored, returned or passed on. */
COLD_ENTRY void cordon_check_step(const char *from, const char *to) {
    if (cordon_harness && UNLIKELY(may_stray(from, to))) follow(from, to);
}

/* Once the thread has had a stray, it calls this for a pointer with a constant offset too. */
COLD_ENTRY void cordon_check_field(const char *from, const char *to) {
    if (UNLIKELY(is_noted(from) || is_noted(to))) follow(from, to);
}

static COLD_ENTRY __attribute__((noinline)) void note_element(const char *array, const char *element, uint64_t callee,
                                                              unsigned parameter) {
    struct object home;
    if (owner_of(array, &home) == array && roles_of(home.key) && !contains(&home, element, 0))
        cordon_element = (struct element){element, array, home.key, callee, parameter};
}

/* Checked code calls these two around a call that is given an element of what may be a named object. */
COLD_ENTRY void cordon_check_element(const char *array, const char *element, uint64_t callee, unsigned parameter) {
    if (can_be_mapped(array) && may_stray(array, element)) note_element(array, element, callee, parameter);
}

COLD_ENTRY void cordon_check_returned(uint64_t callee) {
    if (cordon_element.callee == callee) cordon_element.pointer = NULL;
}

bool cordon_find_array(const struct cordon_site *site, const char *base, struct object *array) {
    const struct element given = cordon_element;
    if (!base || base != given.pointer || !(site->flags & CORDON_SITE_PARAMETER << given.parameter)) return false;
    while (!(site->flags & CORDON_SITE_FUNCTION)) site--;
    return site->key == given.callee && owner_of(given.array, array) == given.array && array->key == given.key;
}
