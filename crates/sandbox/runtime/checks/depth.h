/* Decides whether a server's stack would overflow. The module's own stack says nothing of that, so
 * the native frames are counted in two ways (see instrument/depth.rs). Only `least` can make a
 * fault. If either count comes near the size of the stack, the request is not called clean. */

static struct {
    /* The bytes that a native build is known to use, and a generous estimate of them. */
    u64 least, most;
    /* The same as `least`, counted by the frames of the functions that are called. That is the better
     * count if a function with a large frame has inlined the one that calls it back. */
    u64 entered;
    /* The calls of recursive functions that have not returned. */
    u64 frames;
    /* A bit for each class of frame size that has been seen near the limit. */
    u32 classes;
} depth;

static INLINE u64 greater(u64 a, u64 b) { return a > b ? a : b; }
static INLINE u64 known_depth(void) { return greater(depth.least, depth.entered); }
static INLINE void may_overflow(void) { give_up_if_quick(), cordon_state.may_overflow = 1; }
static INLINE int is_deep(void) { return depth.most >= DEEP_BYTES && depth.frames >= DEEP_FRAMES; }

/* Called when the program learns where its stack is. Far down a recursion it may be about to refuse
 * to go deeper, and the sandbox cannot know at what depth a server would. */
static INLINE void look_at_stack(void) {
    if (is_deep()) cordon_diverge("measuring the depth of its stack");
}

/* A short request has too few steps to fill a native stack, so more are granted each time that
 * recursion goes RECURSION_GRANT_BYTES deeper than before. */
static __attribute__((noinline, cold)) void recurse_deeper(void) {
    if (is_deep()) give_up_if_quick();
    if (depth.most >= NATIVE_STACK_BYTES) may_overflow();
    if (depth.most >= ESTIMATED_STACK_BYTES_MAX || depth.frames >= FRAMES_MAX)
        cordon_diverge("recursion that a compiler may turn into a loop");
    for (; depth.most >= next_grant; next_grant += RECURSION_GRANT_BYTES) cordon_grant_steps();
}

INLINE void cordon_enter(u64 frame_bytes) {
    depth.frames++;
    if (!LIKELY((depth.most += frame_bytes) < next_grant)) recurse_deeper();
}

/* Called in place of cordon_enter by a function that is not recursive. The optimizer removes it. */
INLINE void cordon_check_frame(u64 frame_bytes) { if (frame_bytes >= SAFE_STACK_BYTES) may_overflow(); }

INLINE void cordon_leave(u64 frame_bytes) { depth.frames--, depth.most -= frame_bytes; }

/* Notes a frame, and returns the depth at which a native stack must have overflowed. AddressSanitizer
 * keeps a megabyte of frames off the stack for each power of two in their sizes, up to 64 KB. The
 * limit allows for the first, and the smallest frames have no variables to move. */
static u64 overflowed_depth(u64 frame) {
    if (frame >= 96 && frame <= 65 << 10) depth.classes |= 1u << (64 - __builtin_clzll(frame - 33));
    return OVERFLOWED_STACK_BYTES + ((u64)__builtin_popcount(depth.classes & (depth.classes - 1)) << 20);
}

/* An overflow is named after a cycle of functions that holds a good part of the stack, and not after
 * a short recursion that happens to come last. */
static __attribute__((noinline, cold)) void near_the_limit(u64 cycle_bytes, u64 frame, u32 cycle, u32 site) {
    if (known_depth() >= overflowed_depth(frame) && cycle_bytes >= NATIVE_STACK_BYTES / 8)
        cordon_misuse(STACK_OVERFLOW, (u64)site << 32 | cycle), cordon_exit();
    may_overflow();
}

/* These surround a call that keeps `bytes` on a native stack, and whose callee then keeps `entered`. */
INLINE void cordon_descend(u64 *cycle_bytes, u64 bytes, u64 entered, u32 cycle, u32 site) {
    *cycle_bytes += greater(bytes, entered), depth.least += bytes, depth.entered += entered;
    if (!LIKELY(known_depth() < SAFE_STACK_BYTES)) near_the_limit(*cycle_bytes, entered ? entered : bytes, cycle, site);
}

INLINE void cordon_ascend(u64 *cycle_bytes, u64 bytes, u64 entered) {
    *cycle_bytes -= greater(bytes, entered), depth.least -= bytes, depth.entered -= entered;
}

/* Returns the size to give an alloca. If it would overflow a native stack, this reports a fault and
 * returns 0. */
INLINE u64 cordon_alloca_size(u64 size, u32 label) {
    if (!LIKELY(size < NATIVE_STACK_BYTES && depth.least + size < OVERFLOWED_STACK_BYTES))
        return cordon_misuse(STACK_OVERFLOW, (u64)label << 32 | label), 0;
    if (!LIKELY((depth.least += size) < SAFE_STACK_BYTES)) may_overflow();
    return size;
}
