/* What the thorough copy does about the consequences of a fault, so that they neither hide a later
 * bug nor pass for one. */

/* A loop's condition. One that obeys a 32-bit length would use up the budget, so a loop ends when it
 * has strayed on more turns in a row than the request has bytes. The loop that reads the request's
 * records never has that many. The program may notice, so the replay counts as unfinished. */
INLINE _Bool cordon_turn(_Bool again, u32 loop[2]) {
    if (!cordon_thorough) return again;
    u32 strays = cordon_state.strays, streak = strays == loop[0] ? 0 : loop[1] + 1;
    if (!LIKELY(streak <= request_size + 1024)) cordon_state.cut_short |= again, again = 0;
    loop[0] = strays, loop[1] = again ? streak : 0;
    return again;
}

/* An overflow inside a struct is no fault, but can spoil a pointer that follows the array. So for
 * such fields we remember what the program last stored there. */
static struct stored { u64 field, pointer; } last_stored[1024];

static INLINE struct stored *stored_at(void *field) { return &last_stored[(u64)field * 0x9e3779b97f4a7c15 >> 54]; }

INLINE void cordon_store_exposed(void *field, void *pointer) {
    if (cordon_thorough) *stored_at(field) = (struct stored){(u64)field, (u64)pointer};
}

/* A pointer is spoiled if it leads nowhere and is not what was stored. If the record has been
 * displaced by another, it must belong to no object at all. `label` is the struct's, if known.
 * Null may as well come from a memset, so the host takes that only as a clue. */
INLINE void cordon_load_exposed(void *field, void *loaded, u32 label) {
    u64 pointer = (u64)loaded;
    struct object *object = object_of(pointer);
    if (cordon_thorough && !pointer && stored_at(field)->field == (u64)field && stored_at(field)->pointer) {
        stored_at(field)->pointer = 0;
        cordon_spoiled(0, label ? label : object_of((u64)field)->label);
    }
    if (!cordon_thorough || pointer - FIRST_CALLEE < cordon_callees || pointer - object->start <= object->size) return;
    if (object->label & (DEAD | PARTIAL) || pointer >> SLOT_SHIFT == POISON_SLOT) return;
    if (object->start && pointer >> SLOT_SHIFT >= FIRST_STACK_SLOT && (pointer ^ object->start) >> GENERATION_SHIFT) return;
    struct stored *stored = stored_at(field);
    if (stored->field == (u64)field ? stored->pointer != pointer : !stored->field || !object->start)
        cordon_spoiled(pointer, label ? label : object_of((u64)field)->label);
}
