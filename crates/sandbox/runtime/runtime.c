/* The checks that the instrumenter calls, and the heap. This is the only C that is not itself
 * instrumented. layout.rs explains pointers and objects, and supplies the constants in capitals. */
#include <cordon.h>

#define INLINE __attribute__((always_inline))
#define LIKELY(condition) __builtin_expect(condition, 1)

typedef uint64_t u64;
typedef uint32_t u32;

struct object { u64 start; u32 size; u32 label; };

/* The host reads this. `at` is the service's latest call into the C library or an allocator,
 * and `caller` its latest call from a function that answers for its own pointers. */
struct { u32 at, caller, heap_top; } cordon_state;

extern const u32 cordon_read_only_slots, cordon_static_slots;
void cordon_construct(void);
void cordon_main(const uint8_t *data, size_t size);

/* The host notes the fault, and returns a harmless address to use in place of the bad one. */
void *cordon_fault(u64 base, u64 pointer, u64 size, u32 access);
void *cordon_overrun(char *variable, u64 room, u32 label, u64 offset, u64 size, u32 access);
void cordon_misuse(u32 misuse, u64 subject);
_Noreturn void cordon_out_of_memory(void);

static u32 heap_slot, stack_slots;
static u64 request, request_size;

static INLINE struct object *in_slot(u64 slot) {
    return (struct object *)(DATA_START + 16 * (u64)(cordon_static_slots - 1)) - slot;
}
static INLINE struct object *object_of(u64 pointer) { return in_slot(pointer >> SLOT_SHIFT); }
static INLINE void *address_of(u64 pointer) { return (void *)(u64)(u32)pointer; }
static INLINE u64 tag(u64 slot, u64 address) { return slot << SLOT_SHIFT | BIAS | address; }
static INLINE int writable(u64 pointer) { return pointer >= (u64)cordon_read_only_slots << SLOT_SHIFT; }
static INLINE int fits(u64 offset, u64 size, u64 room) { return offset < room && size <= room - offset; }

/* ---- Accesses ---- */

/* `base` is the pointer that was indexed. It names the object even when the index is so large
 * that it changes the slot, and a loop over an array need look the object up only once. */
INLINE void *cordon_check(void *base, void *pointer, u64 size, u32 access) {
    struct object *object = object_of((u64)base);
    if (LIKELY(fits((u64)pointer - object->start, size, object->size) && (!(access & WRITE) || writable((u64)base))))
        return address_of((u64)pointer);
    return cordon_fault((u64)base, (u64)pointer, size, access);
}

/* For an access that names its variable. Most of these fold away. */
INLINE void *cordon_within(char *variable, u64 room, u32 label, void *offset, u64 size, u32 access) {
    if (LIKELY(fits((u64)offset, size, room))) return variable + (u64)offset;
    return cordon_overrun(size > 1 ? variable : 0, room, label, (u64)offset, size, access);
}

INLINE void cordon_callee(void *function, u32 access) {
    if (LIKELY((u64)function - 1 < 1 << 20)) return;
    cordon_fault((u64)function, (u64)function, 1, access);
    cordon_exit();
}

INLINE size_t cordon_room(const void *pointer) {
    struct object *object = object_of((u64)pointer);
    u64 offset = (u64)pointer - object->start;
    return offset < object->size ? object->size - offset : 0;
}

/* Reports a range that is not wholly inside its object, and returns the part that is. */
static INLINE u64 span(const void *pointer, u64 size, u32 access) {
    u64 room = (access & WRITE) && !writable((u64)pointer) ? 0 : cordon_room(pointer);
    if (LIKELY(size <= room)) return size;
    cordon_fault((u64)pointer, (u64)pointer, size, access | RANGE);
    return room;
}

void cordon_read(const void *from, size_t size) { span(from, size, 0); }

/* The engine's own fill and copy are calls out of the module, which short ranges cannot repay. */
static INLINE void fill(char *to, int byte, u64 size) {
    if (size - 8 > 56) return (void)__builtin_memset(to, byte, size);
    for (u64 done = 0; done < size - 8; done += 8) __builtin_memset(to + done, byte, 8);
    __builtin_memset(to + size - 8, byte, 8);
}

/* Where `byte` first occurs among `size` bytes that are known to be readable, or `size`. */
INLINE size_t cordon_find(const void *from, int byte, size_t size) {
    const u64 ones = 0x0101010101010101;
    for (u64 done = 0, word; done < size; done += 8) {
        __builtin_memcpy(&word, address_of((u64)from + done), 8);
        word ^= ones * (uint8_t)byte;
        if (!(word = (word - ones) & ~word & ones << 7)) continue;
        done += __builtin_ctzll(word) / 8;
        return done < size ? done : size;
    }
    return size;
}

void cordon_fill(void *to, int byte, size_t size) {
    size = span(to, size, WRITE);
    if (size) fill(address_of((u64)to), byte, size);
}

void cordon_copy(void *to, const void *from, size_t size, int may_overlap) {
    u64 target = (u64)to, source = (u64)from;
    u64 readable = span(from, size, 0), room = span(to, size, WRITE);
    if (!room) return;
    if (readable > room) readable = room;
    if (!may_overlap && target != source && (target - source < readable || source - target < readable))
        cordon_misuse(OVERLAP, target);
    if (readable) __builtin_memmove(address_of(target), address_of(source), readable);
    if (readable < room) __builtin_memset(address_of(target + readable), 0, room - readable);
    /* Many harnesses parse a private copy. It stands for the request when a bug is named. */
    if (source == request && size == request_size) {
        struct object *object = object_of(target);
        u64 slot = target >> SLOT_SHIFT;
        int on_heap = slot >= cordon_static_slots && slot < FIRST_STACK_SLOT;
        if (on_heap && !(object->label & FIXED) && object->size - size <= 16) object->label |= REQUEST;
    }
}

INLINE void cordon_at(u32 site) { cordon_state.at = site; }
INLINE void cordon_blame(u32 site) { cordon_state.caller = site; }

/* ---- The stack ---- */

INLINE u32 cordon_mark(void) { return stack_slots; }

/* Slots are reused as frames are. A new generation tells a stale pointer from the current one. */
INLINE void *cordon_push(void *variable, u64 size, u32 label) {
    u64 slot = FIRST_STACK_SLOT + stack_slots++;
    if (slot >> (64 - SLOT_SHIFT)) cordon_out_of_memory();
    struct object *object = in_slot(slot);
    u64 generation = (uint8_t)((object->start >> GENERATION_SHIFT) + 1);
    object->start = slot << SLOT_SHIFT | (generation * 2 + 1) << (GENERATION_SHIFT - 1) | (u64)variable;
    object->size = size;
    object->label = label;
    return (void *)object->start;
}

static INLINE void end(struct object *object) {
    object->size = 0;
    object->label |= DEAD;
}

INLINE void cordon_pop(u32 mark) {
    while (stack_slots > mark) end(in_slot(FIRST_STACK_SLOT + --stack_slots));
}

INLINE void cordon_close(void *variable) { end(object_of((u64)variable)); }

INLINE void cordon_open(void *variable, u64 size) {
    object_of((u64)variable)->size = size;
    object_of((u64)variable)->label &= ~DEAD;
}

/* The scope of a variable-length array saves the stack pointer; the slot count rides along. */
INLINE void *cordon_save(void *stack) { return (void *)((u64)stack | (u64)stack_slots << 32); }

INLINE void *cordon_restore(void *saved) {
    cordon_pop((u64)saved >> 32);
    return address_of((u64)saved);
}

/* The size to give an alloca: none, if it would have overflowed a native stack. */
INLINE u64 cordon_fit(void *stack, u64 size, u32 label) {
    if (LIKELY(fits(STACK_TOP - (u64)stack, size, NATIVE_STACK_BYTES))) return size;
    cordon_misuse(STACK_OVERFLOW, label);
    return 0;
}

INLINE void cordon_enter(u64 *depth, u64 frame_bytes, u32 label) {
    if (LIKELY((*depth += frame_bytes) < NATIVE_STACK_BYTES)) return;
    cordon_misuse(STACK_OVERFLOW, label);
    cordon_exit();
}

INLINE void cordon_leave(u64 *depth, u64 frame_bytes) { *depth -= frame_bytes; }

/* va_start stores a bare address, which becomes a pointer into one object that spans the stack. */
INLINE void cordon_varargs(void *list) {
    u64 pointer;
    __builtin_memcpy(&pointer, list, 8);
    pointer = tag(VARARGS_SLOT, pointer);
    __builtin_memcpy(list, &pointer, 8);
}

/* ---- longjmp: every frame returns early until the one that called setjmp is reached ---- */

static struct { long frame; int place, value; } jump;

void cordon_longjmp(long frame, int place, int value) {
    jump.frame = frame ? frame : -1, jump.place = place, jump.value = value ? value : 1;
}
INLINE _Bool cordon_jumping(void) { return jump.frame; }
INLINE int cordon_jump_value(void) { return jump.value; }

/* Which setjmp of this frame to resume at, or 0 to keep returning. */
INLINE int cordon_land(void *frame) {
    if (jump.frame != (long)frame) return 0;
    jump.frame = 0;
    return jump.place;
}

/* ---- The heap. Slots are never reused, so memory can be, and a stale pointer still fails. ---- */

enum { LINK_BYTES = 4, QUARANTINE_BYTES = 256 << 10, FILLED_BYTES = 4096, BACKED_BYTES = 32 << 20 };
static u32 free_lists[96];
extern char __heap_base[];

/* Blocks come in four sizes for each power of two, with a link for the free list before them. */
static INLINE u32 step_shift(u64 size) { return 61 - __builtin_clzll((size + LINK_BYTES - 1) | 64); }
static INLINE u32 steps(u64 size) { return (size + LINK_BYTES - 1) >> step_shift(size); }
static INLINE u32 class_of(u64 size) { return (step_shift(size) - 4) * 4 + steps(size); }

static u32 carve(u64 size, u64 alignment) {
    u32 *list = &free_lists[class_of(size)], address = *list;
    if (address && alignment <= 16 && cordon_state.heap_top > (u64)__heap_base + QUARANTINE_BYTES) {
        *list = ((u32 *)address_of(address))[-1];
        return address;
    }
    u64 start = (cordon_state.heap_top + alignment - 1) & -alignment;
    u64 top = start + ((u64)(steps(size) + 1) << step_shift(size));
    if (top >= MEMORY_BYTES) cordon_out_of_memory();
    cordon_state.heap_top = top;
    return start;
}

static INLINE void *enrol(u32 address, u64 size, u32 label) {
    if (heap_slot == FIRST_STACK_SLOT - 1) cordon_out_of_memory();
    *in_slot(heap_slot) = (struct object){tag(heap_slot, address), size, label};
    return (void *)tag(heap_slot++, address);
}

/* As under AddressSanitizer, an empty block has one byte and a new one starts as 0xbe. A huge
 * block is only partly backed: asking for one must not end the replay. */
static INLINE void *allocate(u64 size, u64 alignment, int zeroed) {
    if (size > 1ull << 40 || alignment > BACKED_BYTES) return 0;
    u32 label = cordon_state.at;
    if (size > BACKED_BYTES) size = BACKED_BYTES, label |= PARTIAL;
    if (!size) size = 1;
    u32 untouched = cordon_state.heap_top, address = carve(size, alignment < 16 ? 16 : alignment);
    if (!zeroed) fill(address_of(address), 0xbe, size < FILLED_BYTES ? size : FILLED_BYTES);
    else if (address < untouched) fill(address_of(address), 0, size);
    return enrol(address, size, label);
}

void *cordon_allocate(size_t size, size_t alignment) { return allocate(size, alignment, 0); }
void *cordon_allocate_zeroed(size_t size) { return allocate(size, 0, 1); }

static struct object *live_block(u64 pointer) {
    struct object *object = object_of(pointer);
    u64 slot = pointer >> SLOT_SHIFT;
    if (slot >= cordon_static_slots && slot < heap_slot && object->start == pointer && object->size)
        return object;
    cordon_misuse(BAD_FREE, pointer);
    return 0;
}

void cordon_release(void *block) {
    struct object *object = live_block((u64)block);
    if (!object) return;
    u32 *list = &free_lists[class_of(object->size)];
    ((u32 *)address_of(object->start))[-1] = *list;
    *list = object->start;
    end(object);
}

/* The block always gets a new slot, as it always moves under AddressSanitizer. It keeps its label,
 * so that how often a buffer has grown does not change the name of its bug. */
void *cordon_resize(void *block, size_t size) {
    struct object *old = live_block((u64)block);
    if (!old) return cordon_allocate(size, 0);
    u32 label = (old->label & ~PARTIAL) | SETTLED, kept = old->size < size ? old->size : size;
    if (size <= BACKED_BYTES && class_of(size) == class_of(old->size)) {
        u64 filled = size < FILLED_BYTES ? size : FILLED_BYTES;
        if (kept < filled) __builtin_memset(address_of(old->start + kept), 0xbe, filled - kept);
        end(old);
        return enrol(old->start, size, label);
    }
    void *moved = cordon_allocate(size, 0);
    if (!moved) return 0;
    object_of((u64)moved)->label = label | (object_of((u64)moved)->label & PARTIAL);
    __builtin_memcpy(address_of((u64)moved), address_of((u64)block), kept);
    cordon_release(block);
    return moved;
}

/* A wrapper around malloc hands its new block over: the block is named after the wrapper's caller. */
INLINE u64 cordon_origin(void) { return (u64)heap_slot << 32 | cordon_state.at; }

INLINE void cordon_hand_over(void *block, u64 origin) {
    u64 slot = (u64)block >> SLOT_SHIFT;
    if (slot < origin >> 32 || slot >= heap_slot || in_slot(slot)->label & SETTLED) return;
    in_slot(slot)->label = (in_slot(slot)->label & ~(SITE_MASK | FIXED)) | (u32)origin;
}

/* The host has written the request at the start of the heap, where the first block goes. */
void cordon_run(u32 size) {
    heap_slot = cordon_static_slots;
    cordon_state.heap_top = (u64)__heap_base + 16;
    request = (u64)enrol(carve(size ? size : 1, 16), size ? size : 1, REQUEST);
    request_size = size;
    cordon_construct();
    cordon_main((const uint8_t *)request, size);
}
