/* Each thread's list of the stack variables whose addresses other functions may have.
 *
 * A record that outlived its frame could cause a false fault, and one that went too early would hide a real one.
 * jumps.c keeps the list right when frames end without returning. */
#include "checks.h"

static bool is_watched(uint64_t key) { return cordon_mode & WATCHES_EVERYTHING || roles_of(key); }

static struct object object_of(const struct variable_frame *record, const struct cordon_variable *variable) {
    struct object object = {record->storage + variable->offset, variable->bytes, variable->key, BLOCK_LIVE};
    size_t number = variable - record->layout;
    if (variable->bytes == CORDON_VARIABLE_SIZE) {
        object.bytes = record->ended_or_bytes;
    } else if (number < CORDON_SCOPES_MAX && record->ended_or_bytes >> number & 1) {
        object.state = BLOCK_FREE;
    }
    return object;
}

static bool shares_place(const struct variable_frame *record, const struct cordon_variable *variable) {
    return variable[1].offset == variable->offset || (variable != record->layout && variable[-1].offset == variable->offset);
}

static bool has_its_place(const struct variable_frame *record, const struct cordon_variable *variable) {
    if (LIKELY(!shares_place(record, variable))) return true;
    const struct cordon_variable *first = variable;
    while (first != record->layout && first[-1].offset == variable->offset) first--;
    return *(const volatile uint32_t *)(record->storage + variable->offset - CORDON_PAD_BEFORE_SHARED) == variable - first;
}

/* The storage starts with padding, whose mark says that there are others to clear. */
static __attribute__((noinline)) COLD_ENTRY void mark_watched(const struct variable_frame *record) {
    for (const struct cordon_variable *variable = record->layout; variable->key; variable++) {
        if (!is_watched(variable->key)) continue;
        struct object object = object_of(record, variable);
        cordon_shadow_mark(object.start - CORDON_PAD_BEFORE, CORDON_PAD_BEFORE);
        /* Variables that share a place may end at different bytes of one granule. */
        size_t unmarked = shares_place(record, variable) ? round_down(object.bytes, CORDON_GRANULE) : object.bytes;
        cordon_shadow_mark_after(object.start + unmarked, object.start + cordon_padded_bytes(object.bytes));
        if (!*shadow_of(record->storage)) cordon_shadow_mark(record->storage, CORDON_GRANULE);
    }
}

static bool has_named_variable(const struct cordon_variable *layout) {
    while (layout->key && !(roles_of(layout->key) & NAMED_OBJECT)) layout++;
    return layout->key;
}

/* Finished calls may have left their marks here. */
static __attribute__((noinline)) COLD_ENTRY void mark_afresh(const struct variable_frame *record) {
    const struct cordon_variable *last = record->layout;
    while (last[1].key) last++;
    if (!(cordon_mode & WATCHES_EVERYTHING) && has_named_variable(record->layout)) cordon_levels_rise();
    cordon_shadow_clear(record->storage, last->offset + object_of(record, last).bytes);
    mark_watched(record);
}

static __attribute__((noinline)) COLD_ENTRY void unmark(const struct variable_frame *record) {
    cordon_shadow_clear(record->storage, CORDON_GRANULE);
    for (const struct cordon_variable *variable = record->layout; variable->key; variable++) {
        struct object object = object_of(record, variable);
        if (!shadow_of(object.start)[-1] && !shares_place(record, variable)) continue;
        cordon_forget_spill(object.start);
        size_t clear = object.state == BLOCK_LIVE ? round_down(object.bytes, CORDON_GRANULE) : 0;
        cordon_shadow_clear(object.start - CORDON_PAD_BEFORE, CORDON_PAD_BEFORE);
        cordon_shadow_clear(object.start + clear, cordon_padded_bytes(object.bytes) - clear);
    }
}

static inline void drop(struct variable_frame *record) {
    if (UNLIKELY(*shadow_of(record->storage)) && record->storage) unmark(record);
    record->storage = NULL;
}

static inline void keep_only(struct variables *own, uint32_t kept) {
    for (; own->count > kept; own->count--) drop(&own->list[own->count - 1]);
    if (own->marked > kept) own->marked = kept;
}

static __attribute__((noinline)) COLD_ENTRY void attach(void) { cordon_thread_attach(); }

/* Other threads may be reading the old list, so it stays mapped. */
static __attribute__((noinline)) COLD_ENTRY bool lengthen(struct variables *own) {
    enum { GROWTH = 8 };
    const uint32_t capacity = own->capacity * GROWTH;
    struct variable_frame *list = reserve(capacity * sizeof *list, PROT_READ | PROT_WRITE);
    if (!list) return false;
    __builtin_memcpy(list, own->list, own->count * sizeof *list);
    __atomic_store_n(&own->list, list, __ATOMIC_SEQ_CST);
    own->capacity = capacity;
    return true;
}

/* `frame` is the address of the function's return address, and `mask` is its variables' address mask. */
COLD_ENTRY void cordon_stack_add(const struct cordon_variable *layout, const char *storage, size_t bytes,
                                 const void *frame, uint64_t mask) {
    if (UNLIKELY(!cordon_variables)) attach();
    struct variables *own = cordon_variables;
    if (UNLIKELY(!own || (own->count == own->capacity && !lengthen(own)))) return;
    /* A signal handler may add and remove its own variables at any point. */
    struct variable_frame *record = &own->list[own->count++];
    __atomic_signal_fence(__ATOMIC_SEQ_CST);
    record->layout = layout;
    record->frame = frame;
    record->ended_or_bytes = bytes;
    __atomic_store_n(&record->storage, storage, __ATOMIC_RELEASE);
    if (LIKELY(!(mask & CORDON_FOLLOWS_SCOPES))) return;
    own->marked = own->count;
    mark_afresh(record);
}

static void mark_scope(const struct variable_frame *record, unsigned number) {
    struct object object = object_of(record, record->layout + number);
    if (!shadow_of(object.start)[-1]) return;
    if (object.state != BLOCK_LIVE) return cordon_shadow_mark(object.start, object.bytes);
    cordon_shadow_clear(object.start, object.bytes);
    cordon_shadow_mark_after(object.start + object.bytes, object.start + cordon_padded_bytes(object.bytes));
}

static void switch_scope(struct variable_frame *record, unsigned number) {
    record->ended_or_bytes ^= 1UL << number;
    mark_scope(record, number);
}

/* Checked code calls this where the scope of a layout's variable starts or ends, if it follows scopes. */
COLD_ENTRY void cordon_stack_scope(const char *storage, unsigned number, unsigned has_ended) {
    struct variables *own = cordon_variables;
    struct variable_frame *record = own ? own->list + own->count : NULL;
    do {
        if (!own || record-- == own->list) return;
    } while (record->storage != storage);
    if (number < CORDON_SCOPES_MAX && (record->ended_or_bytes >> number & 1) != has_ended) switch_scope(record, number);
    else if (shares_place(record, record->layout + number)) mark_scope(record, number);
    /* The variable may have moved. */
    for (struct variable_frame *moved = record; moved != own->list && moved[-1].frame == record->frame;) {
        moved--;
        if (moved->layout->key == record->layout[number].key && moved->ended_or_bytes != has_ended) switch_scope(moved, 0);
    }
}

/* Whether this many running calls, or more, have the layout. */
static bool is_on_record(const struct cordon_variable *layout, unsigned calls) {
    for (uint32_t at = 0; calls && cordon_variables && at < cordon_variables->count; at++)
        calls -= cordon_variables->list[at].layout == layout;
    return !calls;
}

static bool is_measured;

/* A unit's constructor calls this if one of its functions seems to measure how deep the stack is. */
void cordon_stack_is_measured(void) { is_measured = true; }

/* Such a program refuses to go deeper than it expects, so it gets only one room at a time, and a few gaps. */
static bool would_be_noticed(size_t bytes, bool is_named) {
    enum { UNNAMED_BYTES_MAX = 12 << 10, NAMED_BYTES_MAX = CORDON_ROOM_BYTES + UNNAMED_BYTES_MAX };
    if (!is_measured) return false;
    for (uint32_t at = 0; cordon_variables && at < cordon_variables->count && bytes <= NAMED_BYTES_MAX; at++) {
        const struct variable_frame *record = &cordon_variables->list[at];
        if (!record->storage) continue;
        if (is_gap(record)) bytes += record->ended_or_bytes;
        else if (!record->layout[1].key) bytes += record->layout[1].bytes;
    }
    return bytes > (is_named ? NAMED_BYTES_MAX : UNNAMED_BYTES_MAX);
}

/* A coroutine's small stack may be an array on the thread's own. */
bool cordon_is_on_own_stack(void) {
    const char *here = __builtin_frame_address(0);
    return !cordon_switches_stacks && cordon_is_shallow(here, 1) && !cordon_find_variable(here, &(struct object){0});
}

bool cordon_stack_can_spare(size_t bytes, unsigned parts, bool is_named) {
    return cordon_is_shallow((char *)__builtin_frame_address(0) - bytes, is_named ? NAMED_STACK_PARTS : parts) &&
           !would_be_noticed(bytes, is_named) && cordon_is_on_own_stack();
}

/* Checked code asks this before it moves an array. Rooms use only the top of the stack, so that they do not exhaust it,
 * and only a few calls of a recursion get one. Those of unnamed arrays use half of that part, and come once. */
bool cordon_stack_wants_room(const struct cordon_variable *array) {
    const unsigned roles = roles_of(array->key), traits = array[1].offset;
    const bool needs_own_place = roles & NAMED_FOR_STALE && traits & CORDON_SHARES_PLACE;
    if (!needs_own_place && (!cordon_contain_enabled || traits & CORDON_NEEDS_NO_ROOM)) return false;
    const bool is_named = needs_own_place || roles & NAMED_FOR_BOUNDS;
    return (is_named || cordon_mode & WATCHES_EVERYTHING) &&
           cordon_is_shallow((char *)__builtin_frame_address(0) - array->bytes, is_named ? NAMED_STACK_PARTS : 16) &&
           cordon_stack_can_spare(CORDON_ROOM_BYTES, 16, is_named) && !is_on_record(array, is_named ? NAMED_ROOMS_MAX : 1);
}

/* The records whose arrays are enlarged, each with the layout that it had. */
enum { STACK_LOANS_MAX = 16 };
static __thread struct stack_loan {
    struct variable_frame *record;
    const struct cordon_variable *array;
} stack_loans[STACK_LOANS_MAX];
static __thread unsigned stack_loan_count;

static bool is_running(const struct stack_loan *loan) { return loan->record->storage && loan->record->layout == loan->array + 2; }

void cordon_stack_end_loans(void) {
    while (UNLIKELY(stack_loan_count)) {
        const struct stack_loan *loan = &stack_loans[--stack_loan_count];
        if (!is_running(loan)) continue;
        unmark(loan->record);
        cordon_keep_spill(loan->record->storage + loan->array->offset, loan->array->bytes, loan->array->bytes + CORDON_ROOM_BYTES);
        loan->record->layout = loan->array;
        mark_watched(loan->record);
    }
}

bool cordon_stack_enlarge(void) {
    while (stack_loan_count && !is_running(&stack_loans[stack_loan_count - 1])) stack_loan_count--;
    for (uint32_t at = cordon_variables && cordon_misused ? cordon_variables->count : 0; at--;) {
        struct variable_frame *record = &cordon_variables->list[at];
        const struct cordon_variable *array = record->layout;
        if (record->storage + array->offset != cordon_misused) continue;
        if (array[1].key || !array[1].bytes) return false;
        unmark(record);
        /* What earlier calls left there must not reach anyone. */
        __builtin_memset((char *)cordon_misused + array->bytes, 0, CORDON_ROOM_BYTES);
        record->layout = array + 2;
        if (stack_loan_count < STACK_LOANS_MAX) stack_loans[stack_loan_count++] = (struct stack_loan){record, array};
        mark_watched(record);
        return true;
    }
    return false;
}

const char *cordon_stack_unused_room(const char *low, const void *frame) {
    const char *first = NULL;
    for (uint32_t at = cordon_variables ? cordon_variables->count : 0; at && cordon_variables->list[at - 1].frame <= frame; at--) {
        const struct variable_frame *record = &cordon_variables->list[at - 1];
        const struct cordon_variable *array = record->layout;
        if (record->frame != frame || !record->storage || is_gap(record) || array[1].key || !array[1].bytes) continue;
        const char *room = record->storage + array->offset + cordon_padded_bytes(array->bytes);
        if (room >= low && (!first || room < first)) first = room;
    }
    return first;
}

/* Later frames' records go too. They can remain only if the program switches between stacks. */
static __attribute__((noinline)) COLD_ENTRY void leave_any(const void *frame) {
    struct variables *own = cordon_variables;
    uint32_t kept = own ? own->count : 0;
    while (kept && own->list[kept - 1].frame != frame) kept--;
    if (!kept) return;
    while (kept && own->list[kept - 1].frame == frame) kept--;
    while (own->count > kept) {
        struct variable_frame top = own->list[own->count - 1];
        keep_only(own, own->count - 1);
        bool is_fixed = top.storage && top.frame == frame && top.layout->bytes != CORDON_VARIABLE_SIZE;
        if (is_fixed && kept && is_gap(&own->list[kept - 1])) cordon_note_finished(top.layout, top.storage);
    }
}

COLD_ENTRY void cordon_stack_leave(const void *frame) {
    struct variables *own = cordon_variables;
    struct variable_frame *top = own && own->count > (own->marked ?: 1) ? &own->list[own->count - 1] : NULL;
    if (!top || top->frame != frame || top[-1].frame == frame || is_gap(top - 1)) __attribute__((musttail)) return leave_any(frame);
    top->storage = NULL;
    own->count--;
}

/* Checked code calls this where the scope of an array of variable length ends. */
void cordon_stack_shrink(const char *stack_pointer) {
    struct variables *own = cordon_variables;
    if (!own) return;
    uint32_t kept = own->count;
    while (kept && own->list[kept - 1].storage < stack_pointer) kept--;
    keep_only(own, kept);
}

/* Drops what holds only until a call returns, since it never will. */
static void end_calls(void) {
    cordon_stack_rest(NULL);
    cordon_element.pointer = NULL;
}

/* The jump may lead back into a scope that has ended since. */
void cordon_stack_restore(const char *stack_pointer) {
    cordon_stack_shrink(stack_pointer);
    end_calls();
    for (uint32_t at = 0; cordon_variables && at < cordon_variables->count; at++) {
        struct variable_frame *record = &cordon_variables->list[at];
        if (!record->storage || record->layout->bytes == CORDON_VARIABLE_SIZE) continue;
        if (!record->ended_or_bytes) continue;
        while (record->ended_or_bytes) switch_scope(record, __builtin_ctzl(record->ended_or_bytes));
        /* That may have cleared the marks of a smaller variable in a shared place. */
        mark_watched(record);
    }
}

void cordon_stack_keep(uint32_t count) {
    end_calls();
    if (cordon_variables) keep_only(cordon_variables, count);
}

void cordon_stack_forget(void) { cordon_stack_keep(0); }

/* Copies a record whose thread may be changing it, and returns whether the copy is whole. */
static bool read_record(const struct variable_frame *record, struct variable_frame *copy) {
    const char *storage = __atomic_load_n(&record->storage, __ATOMIC_ACQUIRE);
    *copy = (struct variable_frame){storage, record->layout, NULL, record->ended_or_bytes};
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    return storage && __atomic_load_n(&record->storage, __ATOMIC_RELAXED) == storage && record->layout == copy->layout;
}

static bool watch_list(struct variables *variables, void *unused) {
    (void)unused;
    struct variable_frame record;
    for (uint32_t at = 0; at < __atomic_load_n(&variables->count, __ATOMIC_ACQUIRE); at++) {
        if (read_record(&variables->list[at], &record)) mark_watched(&record);
    }
    variables->marked = UINT32_MAX;
    return false;
}

void cordon_watch_variables(void) { cordon_threads_visit(watch_list, NULL); }

static bool has_named(struct variables *variables, void *unused) {
    (void)unused;
    struct variable_frame record;
    for (uint32_t at = 0; at < __atomic_load_n(&variables->count, __ATOMIC_ACQUIRE); at++) {
        if (read_record(&variables->list[at], &record) && has_named_variable(record.layout)) return true;
    }
    return false;
}

bool cordon_has_named_variable(void) { return cordon_threads_visit(has_named, NULL); }

static bool forget_if_other(struct variables *variables, void *unused) {
    (void)unused;
    if (variables == cordon_variables) return false;
    if (variables->count) keep_only(variables, 0);
    if (variables->finished_high) variables->finished_high = NULL;
    return false;
}

void cordon_forget_other_threads(void) { cordon_threads_visit(forget_if_other, NULL); }

static bool is_array(const struct cordon_variable *layout, const struct cordon_variable *variable) {
    const uint32_t trait = cordon_array_trait(variable - layout);
    while (variable->key) variable++;
    return trait && (variable->offset & trait) == trait;
}

static bool search_record(const struct variable_frame *shared, const struct search *search) {
    struct variable_frame record;
    if (!read_record(shared, &record) || search->address < record.storage) return false;
    for (const struct cordon_variable *each = record.layout; each->key; each++) {
        struct object variable = object_of(&record, each);
        uintptr_t offset = (uintptr_t)search->address - (uintptr_t)variable.start + CORDON_PAD_BEFORE;
        if (offset >= CORDON_PAD_BEFORE + cordon_padded_bytes(variable.bytes) || !has_its_place(&record, each)) continue;
        *search->found = variable;
        if (search->is_array) *search->is_array = is_array(record.layout, each);
        return true;
    }
    return false;
}

/* Returns the first of `count` records whose frame lies below `address`. */
static uint32_t first_below(const struct variable_frame *list, uint32_t count, const void *address) {
    uint32_t low = 0;
    while (low < count) {
        uint32_t middle = low + (count - low) / 2;
        if (list[middle].frame < address) count = middle;
        else low = middle + 1;
    }
    return low;
}

/* A client may choose how deep a recursion goes, so the older records of a long list are searched by their addresses. */
static bool search_list(struct variables *variables, void *context) {
    enum { SCANNED_RECORDS = 1024 };
    const struct search *search = context;
    uint32_t at = __atomic_load_n(&variables->count, __ATOMIC_ACQUIRE);
    const struct variable_frame *list = variables->list;
    for (const uint32_t older = at - smaller(at, SCANNED_RECORDS); at > older;)
        if (search_record(&list[--at], search)) return true;
    if (!at || search->address < (const char *)list[at].frame) return false;
    at = first_below(list, at, search->address);
    /* A resumed copy's variables lie in its caller's frame. */
    if (search_record(&list[at], search)) return true;
    for (const void *frame = at ? list[at - 1].frame : NULL; at && list[at - 1].frame == frame;)
        if (search_record(&list[--at], search)) return true;
    return false;
}

bool cordon_find_variable(const char *address, struct object *found) {
    return cordon_variables && search_list(cordon_variables, &(struct search){address, found, NULL});
}

/* A coroutine that copies its stack away starts at a scalar. */
bool cordon_find_buffer(const char *address, struct object *found) {
    bool is_array = false;
    return cordon_variables && search_list(cordon_variables, &(struct search){address, found, &is_array}) &&
           found->bytes > (is_array ? 1 : sizeof(long));
}

bool cordon_find_in_any_thread(const char *address, struct object *found) {
    return cordon_threads_visit(search_list, &(struct search){address, found, NULL});
}
