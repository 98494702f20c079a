/* The calls between the files of checks/. `journal/decisions/native-checks.md` gives the design.
 *
 * The shadow is only a filter: an access whose shadow is zero goes ahead, and any other is looked up in the records
 * of heap blocks, stack variables and globals. Only the surroundings of watched objects are marked in it. A stale
 * mark therefore costs time, and can never cause a fault.
 *
 * Armed code runs wherever the program's own does, so the runtime keeps these rules.
 *
 *   Re-entry.   A check calls nothing that takes the loader's lock, and never finds out about its thread by a call that
 *               allocates. The program may be inside its own allocator. Wrapped functions are looked up at start.
 *   Signals.    A handler may run any check, or jump out of one. So a check or `cordon_poll` holds signals while it has a
 *               lock. Loading a unit sets a thread-local flag instead, and a handler that finds it set does without.
 *   Forks.      start.c takes every lock, after the C library's list of streams and with signals blocked.
 *   Unloading.  A record may point into a unit only while one of that unit's calls is running. The others are dropped
 *               when it is unloaded.
 *   The kernel. live/confinement.c lists the system calls that the runtime makes for itself, and limits.c allows for its memory. */
#ifndef CORDON_CHECKS_H
#define CORDON_CHECKS_H

#include <ucontext.h>

#include "annexes.h"
#include "cordon_gates.h"
#include "cordon_runtime.h"
#include "cordon_units.h"
#include "heap.h"
#include "platform.h"

/* The calls that compiled code makes, and that other files here make too. `base` is the pointer from which
 * `address` was calculated. */
void cordon_check_read(const struct cordon_site *site, const char *address, size_t bytes, const char *base);
void cordon_check_write(const struct cordon_site *site, const char *address, size_t bytes, const char *base);
void cordon_check_string(const struct cordon_site *site, const char *text, size_t limit, const char *base);
void cordon_check_wide_string(const struct cordon_site *site, const wchar_t *text, size_t limit, const char *base);
/* How many of `count` items fit in the buffer and its padding. */
size_t cordon_limit_input(const char *buffer, size_t count, size_t item_bytes);
COLD_ENTRY void cordon_stack_add(const struct cordon_variable *layout, const char *storage, size_t bytes,
                                 const void *frame, uint64_t mask);
COLD_ENTRY void cordon_stack_leave(const void *frame);
COLD_ENTRY void cordon_stack_rest(const char *stack_pointer);
/* These surround a call that may enter an unchecked library. The second comes for each pointer that the call is given. */
COLD_ENTRY void cordon_check_calling(const struct cordon_site *site, const char *callee);
COLD_ENTRY void cordon_check_buffer(const char *pointer);
COLD_ENTRY void cordon_check_called(const struct cordon_site *site);
/* Null until the thread has noted a stray. They lie by a hash, and a later one replaces an earlier. */
extern __thread struct stray *cordon_strays;

#pragma GCC visibility push(hidden)

/* An object, and the bytes around it that belong to no other. */
struct object {
    const char *start;
    size_t bytes;
    uint64_t key;
    enum block_state state; /* A variable is BLOCK_FREE outside its scope, and no object is BLOCK_MARKED. */
};

static inline bool contains(const struct object *object, const char *address, size_t bytes) {
    size_t offset = (uintptr_t)address - (uintptr_t)object->start;
    return offset <= object->bytes && bytes <= object->bytes - offset;
}

extern const char runtime_start[] __asm__("__start_cordon_runtime"), runtime_end[] __asm__("__stop_cordon_runtime");
static inline bool is_runtimes(const char *code) { return code >= runtime_start && code < runtime_end; }

/* ---- start.c */

void cordon_checks_start(void);
/* A thread has this while it takes up a new table. */
extern cordon_lock cordon_refresh_lock;
_Noreturn void cordon_give_up(const char *message);
/* While this is set, a signal's handler on this thread must leave arming alone. */
extern __thread volatile bool cordon_is_arming;

/* ---- threads.c */

/* One running function's variables. */
struct variable_frame {
    const char *storage; /* Null while the record is not in use. */
    const struct cordon_variable *layout;
    const void *frame;
    /* A bit for each of the first variables, which is set outside its scope. Or the size of a lone variable whose
     * layout has none. */
    uint64_t ended_or_bytes;
};
struct finished_frame {
    const char *storage;
    const struct cordon_variable *layout;
    uint64_t number;
};
enum { FIRST_FRAMES = 1024, FINISHED_FRAMES_MAX = 1024 };
struct variables {
    struct variable_frame *list; /* It moves when it is full. */
    uint32_t count, capacity;
    uint32_t marked; /* Only this many of the oldest can have marks to clear. */
    uint64_t finished_count;
    /* The stack pointer while the thread waits in the C library, or else null, and how often that has changed. */
    const char *volatile resting;
    volatile uint64_t rests;
    volatile bool is_restless; /* Whether another thread has waited in vain since the last rest. */
    const char *finished_low, *finished_high;
    struct variable_frame first_list[FIRST_FRAMES];
    struct finished_frame finished[FINISHED_FRAMES_MAX]; /* By a hash. A later one replaces an earlier. */
};
extern __thread struct variables *cordon_variables;
/* Whether a stopped request has been let store up to `end`, past the global or block at `start`. */
bool cordon_has_spilled(const char *start, const char *end);
void cordon_forget_spill(const char *start);
/* How much of an object and its room, which began as zeros, has been stored to. The second lets later requests read that. */
size_t cordon_used_bytes(const char *start, size_t bytes, size_t lent_bytes);
void cordon_keep_spill(const char *start, size_t bytes, size_t lent_bytes);
/* Lets the program read this far past a heap block, until it frees that. */
void cordon_keep_block_spill(const struct object *block, size_t extent);

/* ---- loans.c */

/* Notes that the last `added` bytes of a new block are on loan. */
void cordon_lend(struct slot slot, size_t added);
/* The block is being freed, or the program has been told its whole size. */
void cordon_forget_loan(const char *block);
bool cordon_loan_has_spilled(const char *block, const char *end);
void cordon_stack_end_loans(void);
/* Whether `address` is in the top part of the thread's own stack, of this many equal parts. */
bool cordon_is_shallow(const void *address, unsigned parts);
extern cordon_lock cordon_threads_lock;

/* Gives this thread its bins and its list of variables, unless it has them or is ending. */
void cordon_thread_attach(void);
void cordon_threads_start(void);
/* Room for one check's own use, or null if the thread is ending. */
enum { THREAD_SCRATCH_BYTES = 16384 };
void *cordon_thread_scratch(void);
/* Null if the thread is ending. */
struct stray *cordon_thread_strays(void);
/* Visits each thread's variables until `visit` returns true, and returns whether it did. */
bool cordon_threads_visit(bool (*visit)(struct variables *, void *), void *context);
struct search {
    const char *address;
    struct object *found;
    bool *is_array; /* It may be null. */
};

/* ---- older.c */

/* Whether some watched blocks may still lack their marks. */
extern bool cordon_is_marking;
static inline bool is_marking(void) { return UNLIKELY(__atomic_load_n(&cordon_is_marking, __ATOMIC_ACQUIRE)); }
/* Starts again from the first block, and sets that flag unless there are few. These two need `cordon_units_lock`. */
void cordon_plan_marking(void);
/* Returns whether it has come to the last block. */
bool cordon_mark_slice(void);
/* Makes any marks that belong in this range, and now and then a slice. */
COLD_ENTRY void cordon_mark_for(const char *address, size_t bytes);

/* ---- shadow.c */

enum { NULL_BYTES = CORDON_NULL_BYTES };
enum { SHADOW_MARK = -1 };

static inline int8_t *shadow_of(const void *address) {
    return (int8_t *)(((uintptr_t)address & CORDON_ADDRESS_MASK) / CORDON_GRANULE + CORDON_SHADOW_OFFSET);
}

/* Only a wild pointer leads there. In a harness, the shadow of such an address cannot be read. */
static inline bool in_shadow(const char *address) {
    return ((uintptr_t)address & CORDON_ADDRESS_MASK) - CORDON_SHADOW_OFFSET <= CORDON_ADDRESS_MASK / CORDON_GRANULE;
}

static inline bool can_be_mapped(const char *address) {
    return (uintptr_t)address >= NULL_BYTES && (uintptr_t)address <= CORDON_ADDRESS_MASK && !in_shadow(address);
}

/* The range must not be empty. A positive byte of shadow says how many bytes of its granule are in bounds. */
static inline bool is_unmarked(const char *address, size_t bytes) {
    const char *last_byte = address + bytes - 1;
    const int8_t *shadow = shadow_of(address), *last = shadow_of(last_byte);
    for (uint64_t word; last - shadow >= 8; shadow += 8) {
        __builtin_memcpy(&word, shadow, sizeof word);
        if (word) return false;
    }
    uint64_t rest;
    __builtin_memcpy(&rest, shadow, sizeof rest);
    if (rest & ((1UL << 8 * (last - shadow & 7)) - 1)) return false;
    return !*last || *last > (int)((uintptr_t)last_byte % CORDON_GRANULE);
}

/* Whether the shadow shows that the range needs no closer look. */
static inline bool shadow_allows(const char *address, size_t bytes) { return !is_marking() && is_unmarked(address, bytes); }

void cordon_shadow_start(void);
/* Makes a range ready to be marked without a system call. */
bool cordon_shadow_map(const char *start, size_t bytes);
/* Both take a range whose start is a multiple of CORDON_GRANULE, and round its end up. */
void cordon_shadow_mark(const char *start, size_t bytes);
void cordon_shadow_clear(const char *start, size_t bytes);
/* Marks from the end of an object, which may be inside a granule, to `limit`. */
void cordon_shadow_mark_after(const char *end, const char *limit);
/* Clears an object's own bytes, and marks the rest of `padded_bytes`, which is more. */
void cordon_shadow_fit(const char *start, size_t bytes, size_t padded_bytes);

/* ---- names.c */

/* How the signatures name a key. One key can be both, because a call such as `strdup` accesses and allocates. */
enum role {
    NAMED_FOR_BOUNDS = 1, /* As the object of an overrun. */
    NAMED_FOR_FREED = 2,  /* As the object of a use after free. */
    NAMED_OBJECT = 4,     /* As the object of any class of fault. */
    NAMED_SITE = 8,
    SITE_ROLES_SHIFT = 4,
    SITE_OF_BOUNDS = NAMED_FOR_BOUNDS << SITE_ROLES_SHIFT,
    SITE_OF_FREED = NAMED_FOR_FREED << SITE_ROLES_SHIFT,
    HELD_FOR_SITE = 64, /* Only for an origin: a site of a use after free has been given its blocks. */
    SITE_OF_WILD = 128,
    SITE_OF_STALE = 256,
    NAMED_FOR_STALE = 512,
    NAMED_TOGETHER = 1024, /* Only for a `pair_key`: one overrun has both that site and that object. */
    NAMED_FOR_UNWRITTEN = 2048,
    NEEDS_ALERT = 4096,    /* The fault may be missed unless every function is checked. */
    /* gates.c adds these for a variable, from the flags of its records in all the functions that have inlined it. */
    STAYS_SOMEWHERE = 8192,
    LENT_SOMEWHERE = 16384,
};
/* An origin's own byte of roles has this in place of NAMED_FOR_UNWRITTEN. */
enum { CLEARED_ORIGIN = 128 };
static inline uint64_t pair_key(uint64_t site, uint64_t object) { return site * 0x9e3779b97f4a7c15 ^ object; }

struct name_table {
    uint64_t mask;
    struct name_entry {
        uint64_t key;
        uint16_t roles, next_roles;
    } entries[];
};
extern struct name_table *cordon_names;
/* A bit for the low 16 bits of each key in that table. */
extern uint64_t cordon_short_keys[(UINT16_MAX + 1) / 64];

static inline struct name_entry *name_entry(struct name_table *table, uint64_t key) {
    uint64_t at = key & table->mask;
    while (table->entries[at].key && table->entries[at].key != key) at = (at + 1) & table->mask;
    return &table->entries[at];
}

/* Only call this after the first `cordon_names_replace`. */
static inline unsigned roles_of(uint64_t key) {
    const struct name_entry *entry = name_entry(__atomic_load_n(&cordon_names, __ATOMIC_ACQUIRE), key);
    return entry->key == key ? entry->roles : 0;
}

void cordon_names_replace(const struct cordon_fault *names, size_t count);

/* ---- dangling.c */

enum { BRIEF_QUARANTINE_BYTES = 64 << 10 };
/* All that has entered a quarantine from which slots are used again. It wraps around. */
extern uint32_t cordon_quarantined_bytes;
/* Notes which pointers in a block that is being freed lead to freed blocks. */
void cordon_note_dangling(struct slot slot);
/* Whether a freed block only takes the place of one whose bytes are gone. */
bool cordon_is_stand_in(struct slot slot);
/* The site under which a use of this freed block is judged. */
uint64_t cordon_site_of_use(const struct cordon_site *site, const char *block);

/* ---- arm.c */

enum mode {
    /* Functions run their copies. Without this, only the allocator acts on a signature. */
    ARMED = 1,
    WATCHES_EVERYTHING = 2,
    /* A named site may be given any object, so every pool block and every variable needs known bounds. */
    BOUNDS_EVERYTHING = 4,
    /* A named site may be given any freed block, so each one spends a moment in quarantine. */
    HOLDS_EVERYTHING = 8,
    /* A named site may be given any variable after its scope, so every scope is followed. */
    SCOPES_EVERYTHING = 16,
    /* Some origin is, or may become, one that `is_held_long`. */
    MAY_HOLD_LONG = 32,
    /* Some origin's blocks start as zeros. That stops no request, so it needs no check and no undo log. */
    CLEARS_BLOCKS = 64,
};
extern volatile uint8_t cordon_mode;

/* One bit stands for many sites, by their records' addresses. It spares most checks from reading the record. */
enum { SITE_FILTER_WORDS = 2048 };
extern struct site_filter {
    uint64_t named[SITE_FILTER_WORDS], of_freed[SITE_FILTER_WORDS];
} cordon_site_filter;

static inline size_t filter_bit(const struct cordon_site *site) {
    return (uintptr_t)site / sizeof *site % (SITE_FILTER_WORDS * 64UL);
}

/* Whether the bit is set for any of `count` sites in a row. */
static inline bool filter_has(const uint64_t *words, const struct cordon_site *site, unsigned count) {
    size_t bit = filter_bit(site);
    uint64_t next = count > 1 ? words[(bit / 64 + 1) % SITE_FILTER_WORDS] : 0;
    return ((unsigned __int128)next << 64 | words[bit / 64]) >> bit % 64 & ((1U << count) - 1);
}
static inline bool may_be_named(const struct cordon_site *site) { return filter_has(cordon_site_filter.named, site, 1); }

/* Scanning the shadow of a longer range would take longer than looking up its object. */
enum { SCANNED_BYTES_MAX = 1024 };

static inline __attribute__((always_inline)) bool is_clear(const struct cordon_site *site, const char *address,
                                                           size_t bytes) {
    return !bytes || (!may_be_named(site) && bytes <= SCANNED_BYTES_MAX && shadow_allows(address, bytes));
}

extern cordon_lock cordon_units_lock;
extern struct cordon_unit *cordon_units;

/* Marks the next slice of older blocks, unless that would mean waiting. */
void cordon_go_on_marking(void);

enum { ORIGINS_MAX = 1 << (32 - CORDON_ORIGIN_SHIFT) };
extern uint64_t cordon_origin_keys[ORIGINS_MAX];
extern uint8_t cordon_origin_roles[ORIGINS_MAX];

static inline uint64_t origin_key(uint32_t origin) { return cordon_origin_keys[origin >> CORDON_ORIGIN_SHIFT]; }
static inline uint8_t *origin_roles(uint32_t origin) { return &cordon_origin_roles[origin >> CORDON_ORIGIN_SHIFT]; }

/* Whether a signature for a use after free concerns this origin's blocks. */
static inline bool is_held_long(uint32_t origin) {
    return cordon_mode && *origin_roles(origin) & (NAMED_FOR_FREED | HELD_FOR_SITE);
}

/* Returns the number of the first site from `at` on whose key a signature names, or else the count of sites. */
uint32_t cordon_next_named(const struct cordon_unit *unit, uint32_t at);

static inline bool is_range(const struct cordon_site *site) { return !site->bytes && !(site->flags & CORDON_SITE_STATIC); }
static inline bool is_named_range(const struct cordon_site *site) { return is_range(site) && roles_of(site->key) & SITE_OF_BOUNDS; }

/* ---- levels.c, gates.c and named_blocks.c */

/* Follows each change of the mode, the names or the units, under `cordon_units_lock`. An armed process is then alert. */
void cordon_levels_reset(void);
void cordon_levels_forked(void);
/* These make the process alert. The first comes before a named block or variable is made. The second comes before a block is
 * freed whose origin `is_held_long`. */
void cordon_levels_rise(uint64_t key);
void cordon_levels_note_freed(uint32_t origin);

void cordon_gates_remove(const struct cordon_unit *unit);
void cordon_set_gates(uint8_t kept, uint8_t added);
/* Gives CORDON_GATE_NAMED to just the functions that need it. The process must be alert. */
void cordon_name_gates(void);
/* Returns a named key of this program under which it can never be quiet, or 0. */
uint64_t cordon_find_lasting_key(void);

/* A block that is newer than its signature lies in a watched region, so the others need not be searched again. */
void cordon_search_blocks_again(bool is_whole);
/* Searches a slice, and returns whether the search has ended with no named block. If it finds one, it gives that block's key. */
bool cordon_search_blocks(uint64_t *key);

/* ---- quarantine.c and sweep.c */

extern cordon_lock cordon_quarantine_lock;

/* A thread takes that lock once for all these blocks. */
enum { FREED_BLOCKS_MAX = 24, FREED_BYTES_MAX = 16 << 10 };
struct freed {
    size_t count, bytes;
    struct slot slots[FREED_BLOCKS_MAX];
};
extern __thread struct freed *cordon_freed;

/* A block leaves quarantine long after it left the processor's cache, and is then used again at once. */
enum { PREFETCH_BLOCKS = FREED_BLOCKS_MAX };
static inline void prefetch_slot(struct slot slot) {
    __builtin_prefetch(slot_tag(slot));
    __builtin_prefetch(slot_start(slot));
    __builtin_prefetch(slot_start(slot) + slot.region->slot_bytes - 1);
    __builtin_prefetch(shadow_of(slot_start(slot)));
}

/* Takes a block whose release can no longer be undone. */
void cordon_hold_or_recycle(void *block);
/* Takes a block that has waited long enough. */
void cordon_reuse(struct slot slot);
void cordon_sweep_hold(struct slot slot);

/* ---- watched.c */

/* Allocates as the armed signatures require. `alignment` is a power of two. */
void *cordon_allocate(size_t bytes, size_t alignment, uint32_t origin);
void *cordon_allocate_annex(size_t bytes);
/* Changes the size and origin of a block without moving it, and returns whether it could. */
bool cordon_resize_in_place(struct slot slot, size_t bytes, uint32_t origin);
/* Takes the rounding off a watched block. */
void cordon_shrink(struct slot slot, size_t bytes);
/* Frees a live block as the armed signatures require. */
void cordon_release(struct slot slot);
/* Clears a plain slot's shadow from the granule of `from` on, except what guards the next block. */
void cordon_clear_marks(struct slot slot, size_t from);
void cordon_mark_surroundings(struct slot slot);
bool cordon_find_block(const char *address, struct object *found);

/* ---- unwritten.c */

/* It is 0 unless the program looks for unwritten bytes in its replies. */
extern uint32_t cordon_filler_key;
/* Fills or clears the bytes that a watched block has just gained, if it needs that. */
void cordon_prepare_bytes(char *start, size_t bytes, uint32_t origin);

/* ---- shrunk.c */

/* Whether a live block that shrinks to `bytes` may stay in its slot. */
bool cordon_may_keep_slot(struct slot slot, size_t bytes);

/* ---- huge.c */

#define HUGE_BYTES_MIN (1UL << 33)
/* Takes a request that no slot can meet. It fails as `malloc` does, and always below that size. */
void *cordon_huge_allocate(size_t bytes, size_t alignment);
/* For any other address than such a block's, the first returns 0 and the second does nothing. */
size_t cordon_huge_bytes(const void *block);
void cordon_huge_release(void *block);

/* ---- one_way.c */

/* A size may stay full for good, so this takes no lock. */
bool cordon_one_way_is_full(size_t padded_bytes);
/* The index is 0 if the block must have an ordinary slot. */
struct slot cordon_one_way_take(size_t padded_bytes);
/* Takes a slot whose block has left quarantine. */
void cordon_one_way_finish(struct slot slot);
/* Returns the slot's own index, or if its chunk is retired, that of a later chunk's first slot. */
uint32_t cordon_one_way_skip(struct slot slot);
/* The origin of a block whose tag has been given up, or of one of its neighbours. */
uint32_t cordon_one_way_origin(struct slot slot);

/* ---- pools.c */

enum { BUCKET_COUNT = 1 << 20 };
extern struct stand_in *cordon_stand_ins[BUCKET_COUNT];
extern cordon_lock cordon_pools_lock;

/* Frees the stand-ins of the pool blocks that lay in this range. */
void cordon_pools_release(const char *start, size_t bytes);

/* ---- stack.c and globals.c */

extern cordon_lock cordon_globals_lock;

/* Marks the surroundings of every thread's variables that have become watched. */
void cordon_watch_variables(void);
/* The key of a variable that any thread has on record, that a signature names and that other functions may use, or 0. */
uint64_t cordon_find_named_variable(void);
/* In the child of a fork, drops the variables of the threads that are gone. */
void cordon_forget_other_threads(void);
bool cordon_is_on_own_stack(void);
/* Whether it is, and this much more would fit in the top of that many equal parts, or for a named variable of these. */
enum { NAMED_STACK_PARTS = 8 };
bool cordon_stack_can_spare(size_t bytes, unsigned parts, bool is_named);
/* How many calls of one recursion get a room, a wide gap, or any gap, for a named variable. Rooms then take under 128 KB,
 * and gaps under 160 KB. */
enum { NAMED_ROOMS_MAX = 3, WIDE_GAPS_MAX = 2, NAMED_GAPS_MAX = 32 };
/* Drops all but this many of the thread's oldest records, because the calls that made the others will not return. */
void cordon_stack_keep(uint32_t count);
bool cordon_find_variable(const char *address, struct object *found);
/* The same, except for a variable that may only mark a place in its stack. */
bool cordon_find_buffer(const char *address, struct object *found);
bool cordon_find_in_any_thread(const char *address, struct object *found);
bool cordon_find_global(const char *address, struct object *found);
void cordon_globals_add(const struct cordon_unit *unit);
void cordon_globals_remove(const struct cordon_unit *unit);

/* ---- jumps.c and coroutines.c */

extern __thread bool cordon_switches_stacks;
extern cordon_lock cordon_coroutines_lock;
/* Comes before `swapcontext`. `frame` is the address of that call's return address. */
void cordon_stack_switch(const ucontext_t *saved, const ucontext_t *next, const char *const *frame);
/* Comes before any other jump, with the stack pointer that it leads to. */
void cordon_stack_yield(const char *target);

/* ---- gaps.c */

extern const struct cordon_variable cordon_gap_layout;
static inline bool is_gap(const struct variable_frame *record) { return record->layout == &cordon_gap_layout; }

void cordon_note_finished(const struct cordon_variable *layout, const char *storage);
/* Takes a marked address that belongs to no variable on record. */
bool cordon_find_finished(const char *address, struct object *found);
/* Comes before a unit's layouts are unmapped. */
void cordon_forget_finished(void);

/* ---- strays.c */

enum { STRAYS_MAX = 128 };
struct stray {
    const char *to;
    const char *home, *landing; /* The starts of the object that it left, and of any that it then led into. */
    uint64_t key;
};

/* An argument that has left a named object, while its call lasts. `pointer` is null if there is none. */
extern __thread struct element {
    const char *pointer, *array;
    uint64_t key, callee;
    unsigned parameter;
} cordon_element;
/* Finds that object, if the site's base is that very parameter. */
bool cordon_find_array(const struct cordon_site *site, const char *base, struct object *array);

/* Finds the live object that the pointer has strayed from. */
bool cordon_find_home(const char *pointer, struct object *home);

/* ---- poison.c, request.c and unknowns.c */

bool cordon_find_request(const char *address, struct object *found);
/* Sets `cordon_write_is_harmless`. */
void cordon_weigh_write(const struct object *meant, const char *address, size_t bytes);
/* Comes before a faulting read goes ahead in a harness. */
void cordon_guess_bytes(const char *address, size_t bytes);
void cordon_check_exempt(const char *address, size_t bytes);

extern bool cordon_has_poison;

/* Takes an access that lies inside a live object. */
void cordon_check_poison(const struct cordon_site *site, const char *address, size_t bytes, bool write);

/* ---- crashes.c and crash_sites.c */

/* The key of the access that the processor has refused, or 0 if that is no checked access. */
uint64_t cordon_site_of_crash(const greg_t *registers);
/* Takes a fault that is about to cause `signal`. If the program may recover, it waits for `cordon_check_crash`. */
void cordon_foresee_crash(struct cordon_fault fault, int signal);

/* ---- endings.c and unchecked_calls.c */

/* The key of the running call of an unchecked library, if the code at `code` can belong to that. Otherwise it is 0. */
uint64_t cordon_site_of_library_call(const char *code);
/* The thread jumps out of its calls. The first calls the second. */
void cordon_forget_calls(void);
void cordon_forget_library_call(void);

/* ---- blank_copies.c */

/* The object of the latest overrun by a read that went ahead undecided. Whoever asks must first clear its start. */
extern __thread struct object cordon_undecided_source;
void cordon_copy_own_bytes(char *to, const char *from, size_t bytes, const struct object *source);

/* ---- depth.c */

void cordon_depth_start(void);
/* UINTPTR_MAX has the thread's stack measured again. */
extern __thread uintptr_t cordon_stack_limit __attribute__((visibility("default")));

/* ---- malloc.c */

void cordon_malloc_start(void);

/* ---- limits.c */

void cordon_limits_start(void);
/* Whether the limits that the program has set itself let its heap grow by this much. */
bool cordon_limits_allow(size_t bytes);

/* ---- faults.c */

/* Finds the object whose bytes or padding include `address`. */
bool cordon_find_object(const char *address, struct object *found);
/* The same for the start of a range, which may be in a variable that another thread has lent. `site` may be null. */
bool cordon_find_start(const struct cordon_site *site, const char *address, size_t bytes, struct object *found);
/* Whether the object that starts here is a block, and no variable. */
bool cordon_is_block(const char *start);
/* Of the sites that the optimiser merged into one, returns the one that a signature names, or else the first. */
static inline const struct cordon_site *named_site(const struct cordon_site *first) {
    for (const struct cordon_site *site = first; UNLIKELY(site->flags & CORDON_SITE_MERGED);) {
        if (roles_of((++site)->key) & NAMED_SITE && !(roles_of(first->key) & NAMED_SITE)) return site;
    }
    return first;
}
/* Has a fault judged, and contained if it must stop. It returns whether it was. */
bool cordon_raise(struct cordon_fault fault, bool intact);
/* Why an object is blamed. */
enum blame {
    BLAME_OWN,    /* The access is known to be meant for it. */
    BLAME_FAR,    /* So its base says, but it lands in another object. */
    BLAME_NEARER, /* It has no base, and may be a tolerated overrun of the object before. */
};
/* Reports `bytes` at `address`, which reach outside the live object `object`. */
void cordon_raise_bounds(const struct cordon_site *site, const struct object *object, const char *address, size_t bytes,
                         bool write, enum blame blame);

#pragma GCC visibility pop
#endif
