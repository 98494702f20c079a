/* The checks that the instrumenter calls, and the heap. This is the only C that is not itself
 * instrumented. layout.rs explains pointers and objects, and supplies the constants in capitals.
 *
 * It is compiled twice. The quick copy gives up at the first check that fails; the thorough one
 * then runs the request again, notes each fault and goes on. */
#include <cordon.h>

#define INLINE __attribute__((always_inline))
#define LIKELY(condition) __builtin_expect(condition, 1)

typedef uint64_t u64;
typedef uint32_t u32;

struct object { u64 start; u32 size; u32 label; };

/* Shared with the host. */
struct {
    u32 at;     /* The service's latest call into the C library or an allocator. */
    u32 caller; /* Its latest call from a function that answers for its own pointers. */
    u32 heap_top;
    u32 has_shadow;
    volatile u32 strays;  /* The host counts accesses that are far outside their object, */
    volatile u32 detours; /* and all that it has sent elsewhere. */
    u32 liar;     /* The outermost call under way, or the field, that promised more of the request than there is, */
    u32 promised; /* and how much, from the start of the request. UINT32_MAX is anything, on either side. */
    u32 unwatched;    /* A call is under way whose reads AddressSanitizer does not see. */
    u32 cut_short;    /* A loop has been ended early. */
    u32 restarts;     /* The host counts how often the request has had to start again. */
    u32 fars_made;
    u32 has_copy;     /* A block is in the room of the request: see heap.h. */
    u32 said;
    char output[OUTPUT_BYTES];
} cordon_state;

extern const u32 cordon_thorough, cordon_poisons, cordon_callees, cordon_read_only_slots, cordon_static_slots;
void cordon_construct(void);
void cordon_initialize(void);
void cordon_main(const uint8_t *data, size_t size);

/* The host notes the fault, and returns a harmless address to use in place of the bad one. */
void *cordon_fault(u64 base, u64 pointer, u64 size, u32 access);
void *cordon_overrun(char *variable, u64 room, u32 label, u64 offset, u64 size, u32 access);
/* It keeps what has no memory here (annex.rs): a store that has been made at such an address, */
void cordon_settle(void);
/* or a range, of which `room` and `readable` bytes are ordinary. With no `from`, it is filled. */
void cordon_transfer(u64 to, u64 room, u64 from, u64 readable, int byte, u64 size);
u64 cordon_kept(u64 pointer);
void cordon_reallocated(void *old, void *block);
void cordon_misuse(u32 misuse, u64 subject);
void cordon_descended(void);
_Noreturn void cordon_give_up(void);
_Noreturn void cordon_start_again(void);

static INLINE void be_thorough(void) {
    if (!cordon_thorough) cordon_give_up();
}
#define cordon_fault(...) (be_thorough(), cordon_fault(__VA_ARGS__))
#define cordon_overrun(...) (be_thorough(), cordon_overrun(__VA_ARGS__))
#define cordon_misuse(...) (be_thorough(), cordon_misuse(__VA_ARGS__))

static u32 heap_slot, stack_slots, spare_slots;
static u64 next_descent = DESCENT_BYTES;
static u64 request, request_size; /* There is no request during start-up. */

static INLINE struct object *in_slot(u64 slot) {
    return (struct object *)(DATA_START + 16 * (u64)(cordon_static_slots - 1)) - slot;
}
/* The same for a pointer's slot, as a sum whose constant part costs a load nothing. */
static INLINE void *field_of(u64 pointer, u64 field) {
    return (void *)((u64)in_slot(UINT64_MAX >> SLOT_SHIFT) + field + (~pointer >> SLOT_SHIFT << 4));
}
static INLINE struct object *object_of(u64 pointer) { return field_of(pointer, 0); }
static INLINE u32 size_of(u64 pointer) { return *(u32 *)field_of(pointer, offsetof(struct object, size)); }
static INLINE void *address_of(u64 pointer) { return (void *)(u64)(u32)pointer; }
static INLINE u64 tag(u64 slot, u64 address) { return slot << SLOT_SHIFT | BIAS | address; }
static INLINE int writable(u64 pointer) { return pointer >= (u64)cordon_read_only_slots << SLOT_SHIFT; }
static INLINE u64 least(u64 a, u64 b) { return a < b ? a : b; }
static INLINE int fits(u64 offset, u64 size, u64 room) { return offset < room && size <= room - offset; }

#include "checks/far.h"
#include "checks/poison.h"
#include "checks/access.h"
#include "checks/blame.h"
#include "checks/stack.h"
#include "checks/pools.h"
#include "checks/heap.h"
#include "checks/aftermath.h"
#include "checks/output.h"

int cordon_is_starting(void) { return !request; }

/* Runs once. The host then takes a snapshot of the variables and the heap, but not of the stack. */
void cordon_start(void) {
    heap_slot = cordon_static_slots;
    heap_floor = cordon_state.heap_top = (u64)__heap_base + 16;
    /* No sender has chosen any offset yet, so plain sums will do: see far.h. */
    cordon_state.restarts = 1;
    cordon_construct();
    cordon_initialize();
    if (!leaves_room_for_requests(0)) cordon_exhausted();

    /* Requests get new memory, which is quicker to wipe than the snapshot is to restore. */
    __builtin_memset(free_lists, 0, sizeof free_lists);
    heap_floor = cordon_state.heap_top + REQUEST_ROOM + 16; /* A block has its link before it. */
    zeroed_again = spare_slots = 0, next_descent = DESCENT_BYTES;
    cordon_state = (typeof(cordon_state)){.heap_top = cordon_state.heap_top, .has_shadow = cordon_state.has_shadow};
}

/* The host has written the request after the blocks of start-up. */
void cordon_run(u32 size) {
    request = (u64)enrol(cordon_state.heap_top, size ? size : 1, REQUEST);
    request_size = size;
    cordon_state.heap_top = heap_floor;
    cordon_main((const uint8_t *)request, size);
}
