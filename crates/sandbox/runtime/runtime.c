/* The runtime: the checks that instrumented code calls, and the heap. This is the only C that is
 * not itself instrumented. layout.rs explains pointers and objects. It and limits.rs supply the
 * constants in capitals.
 *
 * The runtime is compiled twice. The quick copy gives up at the first failed check. The thorough
 * copy then runs the request again, reports each failed check to the host, and continues. */
#include <cordon.h>

#define INLINE __attribute__((always_inline))
#define LIKELY(condition) __builtin_expect(condition, 1)

typedef uint64_t u64;
typedef uint32_t u32;

struct object { u64 start; u32 size; u32 label; };

/* The state that is shared with the host. replay/memory.rs depends on the order of these fields. */
struct {
    /* The site of the service's latest call into the C library or an allocator. */
    u32 call_site;
    /* The site of the latest call from a function that is not a helper. */
    u32 responsible_site;
    /* The end of the part of the heap that has been used. */
    u32 heap_top;
    /* Whether the program has poisoned any memory. See poison.h. */
    u32 has_shadow;
    /* The host counts the accesses that are more than 64 KB outside their object. */
    volatile u32 runaways;
    /* The host counts the accesses that it has redirected to scratch memory. */
    volatile u32 redirects;
    /* The outermost active call, or the field, that declared a bound beyond the end of the request. */
    u32 bad_bound_site;
    /* That bound, as an offset in the request. UINT32_MAX covers any offset, on either side. */
    u32 bad_bound_end;
    /* Nonzero during a call whose invalid reads are not to be reported. */
    u32 suppressed;
    /* Whether a runaway loop has been ended early. */
    u32 loop_ended_early;
    /* Nonzero if the replay runs without distant pointers. See distant.h. */
    u32 restarts;
    /* The number of distant pointers that have been made. */
    u32 distant_count;
    /* Whether a block has been put in the space reserved for the request. See heap.h. */
    u32 has_copy;
    /* Whether the stack has been deep enough that a server's may have overflowed. See depth.h. */
    u32 may_overflow;
    /* Who has read the calendar clock: a bit for the request, and one for start-up. */
    u32 time_readers;
    /* A bit for each signal that has a handler. */
    u32 handled_signals;
    /* The functions that call setjmp and have not returned. */
    u32 jump_targets;
    /* See cordon_note_unknown_path. */
    u32 has_unknown_path;
    /* Whether the program has loaded a pointer's top bytes, and whether it gets zeros for them. See top_bytes.h. */
    u32 has_read_top_bytes, zeroes_top_bytes;
    /* See cordon_trace. */
    u64 trace;
    /* The bytes of output so far, and a ring buffer that holds the last of them. */
    u32 output_bytes;
    char output[OUTPUT_BYTES];
} cordon_state;

extern const u32 cordon_thorough, cordon_poisons, cordon_maps_pages, cordon_callees, cordon_read_only_slots, cordon_static_slots;
void cordon_construct(void);
void cordon_initialize(void);
void cordon_main(const uint8_t *data, size_t size);

/* These are the host's functions, in replay/imports.rs. The first two record a failed check, and
 * return a harmless address to use in place of the bad one. */
void *cordon_fault(u64 base, u64 pointer, u64 size, u32 access);
void *cordon_overrun(char *variable, u64 room, u32 label, u64 offset, u64 size, u32 access);
/* Moves the bytes of a redirected store into the out-of-bounds store. */
void cordon_commit_store(void);
/* Copies a range, of which only `room` and `readable` bytes are ordinary memory. If `from` is 0, it
 * fills the range with `byte`. */
void cordon_transfer(u64 to, u64 room, u64 from, u64 readable, int byte, u64 size);
/* The slow path of cordon_valued_bytes, which cordon.h describes. */
u64 cordon_host_valued_bytes(u64 pointer);
void cordon_reallocated(void *old, void *block);
/* Records a fault that is not a memory access, such as a bad free. */
void cordon_misuse(u32 misuse, u64 subject);
void cordon_grant_steps(void);
_Noreturn void cordon_give_up(void);
_Noreturn void cordon_restart(void);

static INLINE void give_up_if_quick(void) {
    if (!cordon_thorough) cordon_give_up();
}
#define cordon_fault(...) (give_up_if_quick(), cordon_fault(__VA_ARGS__))
#define cordon_overrun(...) (give_up_if_quick(), cordon_overrun(__VA_ARGS__))
#define cordon_misuse(...) (give_up_if_quick(), cordon_misuse(__VA_ARGS__))

static u32 heap_slot, stack_slots, spare_slots;
static u64 next_grant = RECURSION_GRANT_BYTES;
static u64 request, request_size; /* Both are 0 during start-up. */
static long start_time;
extern char __heap_base[];

static INLINE struct object *in_slot(u64 slot) {
    return (struct object *)(DATA_START + 16 * (u64)(cordon_static_slots - 1)) - slot;
}
/* Returns the address of a field of a pointer's entry in the object table. The sum is arranged so
 * that its constant part becomes the offset of the load, which costs nothing. A negative number
 * gets the entry of some other pointer, from whose object it is very far. */
static INLINE void *field_of(u64 pointer, u64 field) {
    return (void *)((u64)in_slot(SLOTS - 1) + field + ((~pointer >> SLOT_SHIFT) % SLOTS << 4));
}
static INLINE struct object *object_of(u64 pointer) { return field_of(pointer, 0); }
static INLINE u32 size_of(u64 pointer) { return *(u32 *)field_of(pointer, offsetof(struct object, size)); }
static INLINE void *address_of(u64 pointer) { return (void *)(u64)(u32)pointer; }
static INLINE u64 tag(u64 slot, u64 address) { return slot << SLOT_SHIFT | BIAS | address; }
static INLINE int writable(u64 pointer) {
    return pointer >= (u64)cordon_read_only_slots << SLOT_SHIFT && !(cordon_maps_pages && object_of(pointer)->label & READ_ONLY);
}
static INLINE u64 least(u64 a, u64 b) { return a < b ? a : b; }
static INLINE int fits(u64 offset, u64 size, u64 room) { return offset < room && size <= room - offset; }

/* Adds a number on which the program's behaviour depends, such as an operand of a comparison, to a
 * hash. instrument/rewrite/trace.rs says which they are. */
INLINE void cordon_trace(u64 number) {
    if (cordon_thorough) cordon_state.trace = __builtin_rotateleft64((cordon_state.trace ^ number) * 0x9e3779b97f4a7c15, 29) + 1;
}

/* Gives the next heap slot to an object, and returns a pointer to the object. */
static INLINE void *add_object(u32 address, u64 size, u32 label) {
    if (heap_slot == FIRST_DISTANT_SLOT - 1) cordon_exhausted();
    *in_slot(heap_slot) = (struct object){tag(heap_slot, address), size, label};
    return (void *)tag(heap_slot++, address);
}

#include "checks/depth.h"
#include "checks/distant.h"
#include "checks/addresses.h"
#include "checks/top_bytes.h"
#include "checks/poison.h"
#include "checks/access.h"
#include "checks/attribution.h"
#include "checks/stack.h"
#include "checks/pools.h"
#include "checks/heap.h"
#include "checks/loops.h"
#include "checks/output.h"
#include "checks/x87.h"

int cordon_is_starting(void) { return !request; }
void cordon_note_unknown_path(void) { cordon_state.has_unknown_path = 1; }
long cordon_start_time(void) { return cordon_state.time_readers |= request ? 1 : 2, start_time; }

void cordon_set_handled(int signal, int is_handled) {
    if (signal < 32) cordon_state.handled_signals = (cordon_state.handled_signals & ~(1u << signal)) | is_handled << signal;
}

void cordon_spend(size_t steps) {
    static volatile size_t left;
    for (left = steps; left;) left--;
}

/* Runs start-up, once. The host then takes a snapshot of the variables and the heap, but not of the
 * stack. */
void cordon_start(long time) {
    start_time = time;
    if (cordon_thorough) mark_initializers();
    heap_slot = cordon_static_slots;
    heap_floor = cordon_state.heap_top = (u64)__heap_base + 16;
    /* No attacker chooses the offsets of start-up, so it runs without distant pointers. */
    cordon_state.restarts = 1;
    cordon_construct();
    cordon_initialize();
    require_no_jump();
    if (!leaves_room_for_requests(0)) cordon_exhausted();

    /* Requests allocate only new memory, since clearing that is quicker than restoring the
     * snapshot. */
    __builtin_memset(free_lists, 0, sizeof free_lists);
    /* The 16 leaves space for the link before the first block. */
    heap_floor = cordon_state.heap_top + REQUEST_ROOM + 16;
    rezeroed_bytes = spare_slots = 0, next_grant = RECURSION_GRANT_BYTES;
    cordon_state = (typeof(cordon_state)){
        .heap_top = cordon_state.heap_top, .has_shadow = cordon_state.has_shadow, .handled_signals = cordon_state.handled_signals,
        .time_readers = cordon_state.time_readers, .has_unknown_path = cordon_state.has_unknown_path,
        .has_read_top_bytes = cordon_state.has_read_top_bytes};
}

/* Runs one request, which the host has written after the blocks of start-up. */
void cordon_run(u32 size, long time) {
    start_time = time;
    request = (u64)add_object(cordon_state.heap_top, size ? size : 1, REQUEST);
    request_size = size;
    cordon_state.heap_top = heap_floor;
    cordon_main((const uint8_t *)request, size);
    require_no_jump();
}
