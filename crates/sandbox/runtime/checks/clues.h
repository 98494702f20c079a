/* What the host reads after an overrun, to see who else could be at fault: the last moves of any
 * cursor, and the buffers that the calls under way were given. Only what this request has written
 * is read, so none of it needs wiping. */

struct clue { u64 value; u32 length, site; };
#define moves ((struct clue *)CLUES_START)
#define buffers (moves + MOVES)

INLINE void cordon_move(u64 position, u32 site) {
    if (cordon_thorough) moves[cordon_state.moved++ % MOVES] = (struct clue){position, 0, site ? site : cordon_state.caller};
}

/* A pointer matters only once it has left its object. */
INLINE void cordon_step(void *cursor, u32 site) {
    struct object *object = object_of((u64)cursor);
    if (cordon_thorough && !LIKELY((u64)cursor - object->start <= object->size)) cordon_move(sum_of((u64)cursor), site);
}

INLINE u32 cordon_buffers(void) { return cordon_thorough ? cordon_state.given : 0; }
INLINE void cordon_give_back(u32 earlier) { if (cordon_thorough) cordon_state.given = earlier; }

INLINE void cordon_given(void *start, void *end, u32 site) {
    u32 length = least((u64)end - (u64)start, UINT32_MAX);
    if (cordon_thorough) buffers[cordon_state.given++ % BUFFERS] = (struct clue){(u64)start, length, site};
}
