/* A stray is a pointer that has left a named object, and has then been stored or passed on. The access that uses it
 * sees no other base, so only a note made at the step can show that it is a far jump.
 *
 * A correct pointer may have the same value, and an attacker could aim for that. So a note holds only for the client
 * whose request made it. If that client is unknown, it holds only during the call that the pointer is passed to. */
#include "checks.h"

__thread struct stray *cordon_strays;

static struct stray *note_for(const char *pointer) {
    return &cordon_strays[((uintptr_t)pointer * 0x9e3779b97f4a7c15 >> 32) % STRAYS_MAX];
}

/* The start of the live object that `pointer` leads into, or null. */
static const char *owner_of(const char *pointer, struct object *found) {
    bool is_inside = cordon_find_object(pointer, found) && found->state == BLOCK_LIVE && contains(found, pointer, 0);
    return is_inside ? found->start : NULL;
}

bool cordon_may_have_strayed(const char *pointer) {
    return UNLIKELY(cordon_strays) && note_for(pointer)->to == pointer;
}

bool cordon_find_home(const char *pointer, struct object *home) {
    if (!pointer || !cordon_may_have_strayed(pointer)) return false;
    const struct stray stray = *note_for(pointer);
    return stray.client == cordon_client_number() && owner_of(pointer, home) == stray.landing &&
           owner_of(stray.home, home) == stray.home && home->key == stray.key;
}

static COLD_ENTRY __attribute__((noinline)) const char *follow(const char *from, const char *to, bool is_lent) {
    struct object home, other;
    bool has_home = cordon_find_home(from, &home) || owner_of(from, &home);
    if (!has_home || contains(&home, to, 0) || !(cordon_harness || roles_of(home.key) & NAMED_FOR_BOUNDS)) {
        if (cordon_may_have_strayed(to)) note_for(to)->to = NULL;
        return NULL;
    }
    uint64_t client = cordon_client_number();
    if (from == to || !(client || is_lent) || !(cordon_strays = cordon_thread_strays())) return NULL;
    *note_for(to) = (struct stray){to, to, home.start, owner_of(to, &other), home.key, client};
    return to;
}

static COLD_ENTRY __attribute__((noinline)) void follow_field(const char *from, const char *to) {
    struct object home, other;
    if (cordon_find_home(from, &home) && !contains(&home, to, 0)) {
        struct stray field = *note_for(from);
        field.to = to, field.landing = owner_of(to, &other);
        *note_for(to) = field;
    } else if (cordon_may_have_strayed(to)) {
        note_for(to)->to = NULL;
    }
}

/* A named object's surroundings are marked, so a step that crosses no mark has not left one. */
static inline bool may_stray(const char *from, const char *to) {
    if (!(cordon_mode & BOUNDS_EVERYTHING) && !cordon_harness) return false;
    if (cordon_may_have_strayed(from) || cordon_may_have_strayed(to)) return true;
    const char *lower = from < to ? from : to;
    size_t bytes = from < to ? to - from : from - to;
    if (!bytes || !can_be_mapped(from)) return false;
    return bytes > SCANNED_BYTES_MAX || !shadow_allows(lower, bytes);
}

/* Checked code calls one of these two before a pointer with a variable offset is stored or returned, or passed on. */
COLD_ENTRY const char *cordon_check_step(const char *from, const char *to) {
    return UNLIKELY(may_stray(from, to)) ? follow(from, to, false) : NULL;
}

COLD_ENTRY const char *cordon_check_lent(const char *from, const char *to) {
    return UNLIKELY(may_stray(from, to)) ? follow(from, to, true) : NULL;
}

/* It calls this after the call, if `cordon_check_lent` returned the pointer. */
COLD_ENTRY void cordon_check_returned(const char *lent) {
    for (struct stray *each = cordon_strays; each && each < cordon_strays + STRAYS_MAX; each++)
        if (!each->client && (each->first == lent || !lent)) each->to = NULL;
}

void cordon_forget_lent(void) { cordon_check_returned(NULL); }

/* Once the thread has had a stray, checked code calls this for a pointer with a constant offset too. */
COLD_ENTRY void cordon_check_field(const char *from, const char *to) {
    if (LIKELY(!cordon_may_have_strayed(from) && !cordon_may_have_strayed(to))) return;
    follow_field(from, to);
}
