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

void cordon_forget_lent(void) {
    for (size_t at = 0; cordon_strays && at < STRAYS_MAX; at++)
        if (!cordon_strays[at].client) cordon_strays[at].to = NULL;
}

static COLD_ENTRY __attribute__((noinline)) struct stray *follow(const char *from, const char *to, bool is_lent) {
    struct object home, other;
    bool has_home = cordon_find_home(from, &home) || owner_of(from, &home);
    if (!has_home || contains(&home, to, 0) || !(cordon_harness || roles_of(home.key) & NAMED_FOR_BOUNDS)) {
        if (cordon_may_have_strayed(to)) note_for(to)->to = NULL;
        return NULL;
    }
    uint64_t client = cordon_client_number();
    if (from == to || !(client || is_lent) || !(cordon_strays = cordon_thread_strays())) return NULL;
    *note_for(to) = (struct stray){to, home.start, owner_of(to, &other), home.key, client};
    return note_for(to);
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
COLD_ENTRY struct stray *cordon_check_step(const char *from, const char *to) {
    return UNLIKELY(may_stray(from, to)) ? follow(from, to, false) : NULL;
}

COLD_ENTRY struct stray *cordon_check_lent(const char *from, const char *to) {
    return UNLIKELY(may_stray(from, to)) ? follow(from, to, true) : NULL;
}

COLD_ENTRY void cordon_check_returned(struct stray *lent) {
    if (!lent->client) lent->to = NULL;
}
