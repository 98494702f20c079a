/* Who answers for a fault, where that is not the function that makes the access. */

INLINE void cordon_at(u32 site) { if (cordon_thorough) cordon_state.at = site; }
INLINE void cordon_blame(u32 site) { if (cordon_thorough) cordon_state.caller = site; }

/* A function that was handed too long a part of the request is not to blame for reading it. An end
 * can come with a start that is no pointer to bytes, as in `next(&cursor, end)`. */
INLINE void cordon_promise(void *start, void *end) {
    if (!cordon_thorough || cordon_state.liar) return;
    if (!(object_of(home_of((u64)start))->label & REQUEST)) start = (void *)object_of(home_of((u64)end))->start;
    struct object *object = object_of(home_of((u64)start));
    u64 offset = sum_of((u64)start) - object->start, length = sum_of((u64)end) - sum_of((u64)start);
    if (!(object->label & REQUEST) || length <= cordon_room(start)) return;
    cordon_state.liar = cordon_state.caller;
    cordon_state.promised = (offset | length) >> 31 ? UINT32_MAX : offset + length;
}

/* Nor is one that finds such a bound in a struct. The field takes the blame. */
INLINE void cordon_believe(void *start, void *end, u32 field) {
    struct object *object = object_of((u64)start);
    if (!cordon_thorough || LIKELY((u64)end - object->start <= object->size && end >= start)) return;
    if (!(object_of(home_of((u64)start))->label & REQUEST) || cordon_state.liar) return;
    cordon_state.liar = field, cordon_state.promised = UINT32_MAX;
}

INLINE u32 cordon_liar(void) { return cordon_thorough ? cordon_state.liar : 0; }
INLINE void cordon_absolve(u32 earlier) { if (cordon_thorough) cordon_state.liar = earlier; }
