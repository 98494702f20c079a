/* Lets one fork's memory serve many trials of the minimiser. To copy a server's page tables, fault its pages in and
 * free them again costs more than the rest of a replay.
 *
 * The fork, which is called a rewinder, starts each trial as a process that shares its memory and nothing else. So a
 * trial's descriptors, signals and threads are as fresh as any replay's, and the same supervisor plays to it. Once it
 * has ended, the rewinder puts back the mappings and the pages. It exits if it cannot.
 *
 * The snapshot copies its pages once, for all its rewinders, so that each need copy only the few that differ.
 *
 * A trial may have overwritten anything, so putting it back calls no function of the C library's. */
#include "replay.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>

enum { MAPPINGS_MAX = 4096, TEXT_BYTES = 8 << 20, STACK_BYTES = 64 << 10, ENTRIES_AT_ONCE = 4096 };
/* The most pages that may be writable, that may hold anything at first, and that trials may have written. */
enum { PAGES_MAX = 1 << 18, SAVED_PAGES_MAX = 1 << 14, WRITTEN_PAGES_MAX = 1 << 14 };
/* A mapping that is not writable is watched for writes only up to this size. */
enum { CONSTANT_BYTES_MAX = 4 << 20, PAGE_WORDS = PAGE_BYTES / sizeof(uint64_t) };

/* Bits of an entry of `/proc/self/pagemap`. */
#define PRESENT (UINT64_C(1) << 63)
#define SWAPPED (UINT64_C(1) << 62)
#define OF_FILE (UINT64_C(1) << 61)
#define EXCLUSIVE (UINT64_C(1) << 56)

struct mapping {
    uintptr_t start, end;
    uint64_t inode, offset;
    int protection;
    bool is_shared, has_own_pages;
    size_t first_page; /* Where its pages begin in `copies`, if it is writable. */
};

/* This has a mapping of its own, which is never put back. The parts that every trial uses come first. */
static struct rewinder {
    char stack[STACK_BYTES], trial_stack[STACK_BYTES];
    void *resume[5];
    int maps, smaps, pagemap, received[3];
    long heap_end;
    uintptr_t world;
    size_t mapping_count, saved_count, written_count;
    /* How many of the saved pages are the snapshot's, and the first of those that a rewinder has yet to come to. */
    size_t shared_count, next_shared;
    uint64_t entries[ENTRIES_AT_ONCE];
    struct mapping mappings[MAPPINGS_MAX];
    /* For each writable page, its number in `saved` from 1, or 0 if it held only zeroes. */
    uint16_t copies[PAGES_MAX];
    /* A word of each saved page that is not zero. */
    struct mark {
        uint64_t value, at;
    } marks[SAVED_PAGES_MAX];
    const uint64_t *origins[SAVED_PAGES_MAX];
    _Alignas(PAGE_BYTES) uint64_t saved[SAVED_PAGES_MAX][PAGE_WORDS];
    char text[TEXT_BYTES];
} *self;

/* The supervisor then plays the trial in an ordinary fork. */
static long require(long result) {
    if (result < 0) RAW(exit_group, 0);
    return result;
}

static const char *read_whole(struct rewinder *it, int file) {
    long size = 0;
    long got;
    while ((got = require(RAW(pread64, file, it->text + size, TEXT_BYTES - 1 - size, size)))) size += got;
    require(size == TEXT_BYTES - 1 ? -E2BIG : 0);
    it->text[size] = 0;
    return it->text;
}

/* Reads a number, and skips the character after it. */
static uint64_t take_number(const char **text, unsigned base) {
    uint64_t value = 0;
    for (char digit; (digit = *(*text)++), (digit >= '0' && digit <= '9') || (digit >= 'a' && digit <= 'f');)
        value = value * base + (digit <= '9' ? digit - '0' : digit - 'a' + 10);
    return value;
}

/* Reads one line of `/proc/self/maps`. */
static struct mapping take_mapping(const char **text) {
    struct mapping it = {.start = take_number(text, 16)};
    it.end = take_number(text, 16);
    const char *mode = *text;
    it.protection = (mode[0] == 'r' ? PROT_READ : 0) | (mode[1] == 'w' ? PROT_WRITE : 0) | (mode[2] == 'x' ? PROT_EXEC : 0);
    it.is_shared = mode[3] == 's';
    *text += sizeof "rw-p";
    it.offset = take_number(text, 16);
    take_number(text, 16), take_number(text, 16);
    it.inode = take_number(text, 10);
    for (--*text; *(*text)++ != '\n';) {}
    return it;
}

static bool is_restored(const struct rewinder *it, const struct mapping *mapping) {
    return mapping->protection & PROT_WRITE && !mapping->is_shared && mapping->start != (uintptr_t)it;
}

typedef void visitor(struct rewinder *it, const struct mapping *mapping, size_t nth, uint64_t entry);

static inline __attribute__((always_inline)) void visit_pages(struct rewinder *it, const struct mapping *mapping, visitor *visit) {
    const size_t count = (mapping->end - mapping->start) / PAGE_BYTES;
    for (size_t first = 0; first < count; first += ENTRIES_AT_ONCE) {
        const size_t some = count - first < ENTRIES_AT_ONCE ? count - first : ENTRIES_AT_ONCE;
        const long size = (long)(some * sizeof *it->entries);
        const size_t offset = (mapping->start / PAGE_BYTES + first) * sizeof *it->entries;
        require(RAW(pread64, it->pagemap, it->entries, size, offset) - size);
        for (size_t at = 0; at < some; at++) visit(it, mapping, first + at, it->entries[at]);
    }
}

static void copy_page(uint64_t *to, const uint64_t *from) {
    size_t bytes = PAGE_BYTES;
    if (from) __asm__ volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(bytes) : : "memory");
    else __asm__ volatile("rep stosb" : "+D"(to), "+c"(bytes) : "a"(0) : "memory");
}

/* Returns the number of the copy from 1, or 0 if the page needs none. */
static size_t add_copy(struct rewinder *it, const struct mapping *mapping, const uint64_t *page) {
    size_t at = 0;
    while (at < PAGE_WORDS && !page[at]) at++;
    if (at == PAGE_WORDS && !mapping->inode) return 0;
    require(it->saved_count == SAVED_PAGES_MAX ? -E2BIG : 0);
    it->marks[it->saved_count] = (struct mark){page[at % PAGE_WORDS], at % PAGE_WORDS};
    it->origins[it->saved_count] = page;
    copy_page(it->saved[it->saved_count], page);
    return ++it->saved_count;
}

/* This leaves some room for the pages that a rewinder has changed. */
static void share_page(struct rewinder *it, const struct mapping *mapping, size_t nth, uint64_t entry) {
    if (entry & PRESENT && !mapping->inode && it->saved_count < SAVED_PAGES_MAX / 8 * 7)
        add_copy(it, mapping, (uint64_t *)mapping->start + nth * PAGE_WORDS);
}

static void save_page(struct rewinder *it, const struct mapping *mapping, size_t nth, uint64_t entry) {
    if (!mapping->inode && !(entry & (PRESENT | SWAPPED))) return;
    const uint64_t *page = (uint64_t *)mapping->start + nth * PAGE_WORDS;
    while (it->next_shared < it->shared_count && it->origins[it->next_shared] < page) it->next_shared++;
    const bool has_copy = it->next_shared < it->shared_count && it->origins[it->next_shared] == page &&
                          memcmp(it->saved[it->next_shared], page, PAGE_BYTES) == 0;
    it->copies[mapping->first_page + nth] = has_copy ? it->next_shared + 1 : add_copy(it, mapping, page);
}

/* A page that is still shared with the snapshot is unchanged. But the kernel's page of zeroes looks the same, and is
 * what a trial finds after it has given a page back. */
static void restore_page(struct rewinder *it, const struct mapping *mapping, size_t nth, uint64_t entry) {
    const size_t copy = it->copies[mapping->first_page + nth];
    if (!copy && !(entry & (PRESENT | SWAPPED))) return;
    uint64_t *page = (uint64_t *)mapping->start + nth * PAGE_WORDS;
    const bool is_shared = (entry & (PRESENT | OF_FILE | EXCLUSIVE)) == PRESENT;
    if (is_shared && (!copy || page[it->marks[copy - 1].at] == it->marks[copy - 1].value)) return;
    require(++it->written_count > WRITTEN_PAGES_MAX ? -E2BIG : 0);
    copy_page(page, copy ? it->saved[copy - 1] : NULL);
}

/* A trial may have made a page writable, written it, and protected it again. */
static void check_constant_page(struct rewinder *it, const struct mapping *mapping, size_t nth, uint64_t entry) {
    (void)it, (void)mapping, (void)nth;
    require((entry & (OF_FILE | EXCLUSIVE)) == EXCLUSIVE ? -EFAULT : 0);
}

static void save(struct rewinder *it) {
    size_t page_count = 0;
    it->heap_end = RAW(brk, 0);
    it->world = (uintptr_t)world;
    for (const char *text = read_whole(it, it->smaps); *text; text = strchr(strstr(text, "VmFlags:"), '\n') + 1) {
        require(it->mapping_count == MAPPINGS_MAX ? -E2BIG : 0);
        struct mapping *mapping = &it->mappings[it->mapping_count++];
        uint64_t anonymous = 0;
        uint64_t swapped = 0;
        *mapping = take_mapping(&text);
        next_field(&text, "Anonymous:", 10, &anonymous);
        next_field(&text, "Swap:", 10, &swapped);
        mapping->has_own_pages = anonymous || swapped;
        mapping->first_page = page_count;
        if (is_restored(it, mapping)) page_count += (mapping->end - mapping->start) / PAGE_BYTES;
        require(page_count > PAGES_MAX ? -E2BIG : 0);
    }
    for (const struct mapping *mapping = it->mappings; mapping < it->mappings + it->mapping_count; mapping++)
        if (is_restored(it, mapping)) visit_pages(it, mapping, save_page);
}

/* Only memory that was empty, or whose pages are about to be restored, can be mapped afresh. Each trial maps its own world. */
static void map_again(const struct rewinder *it, const struct mapping *old, uintptr_t start, uintptr_t end) {
    if (start >= end || old->start == it->world) return;
    require(old->inode || (old->has_own_pages && !is_restored(it, old)) ? -EFAULT : 0);
    require(RAW(mmap, start, end - start, old->protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0));
}

static bool are_alike(const struct mapping *one, const struct mapping *other) {
    return one->protection == other->protection && one->is_shared == other->is_shared && one->inode == other->inode &&
           (!one->inode || one->start - one->offset == other->start - other->offset);
}

/* Goes through the old mappings and the present ones together. Everything below `done` is as it was. */
static void restore_mappings(struct rewinder *it) {
    RAW(brk, it->heap_end);
    const struct mapping *old = it->mappings, *const after_last = old + it->mapping_count;
    const struct mapping beyond = {.start = UINTPTR_MAX, .end = UINTPTR_MAX};
    const char *text = read_whole(it, it->maps);
    struct mapping now = {0};
    for (uintptr_t done = 0; done < UINTPTR_MAX;) {
        if (now.end <= done) now = *text ? take_mapping(&text) : beyond;
        if (old < after_last && old->end <= done) old++;
        const struct mapping *then = old < after_last ? old : &beyond;
        const bool was_mapped = then->start <= done, is_mapped = now.start <= done;
        const uintptr_t one = was_mapped ? then->end : then->start, other = is_mapped ? now.end : now.start;
        const uintptr_t next = one < other ? one : other;
        if (is_mapped && !was_mapped) require(RAW(munmap, done, next - done));
        else if (was_mapped && !(is_mapped && are_alike(then, &now))) map_again(it, then, done, next);
        done = next;
    }
}

static void restore(struct rewinder *it) {
    restore_mappings(it);
    it->written_count = 0;
    for (const struct mapping *mapping = it->mappings; mapping < it->mappings + it->mapping_count; mapping++) {
        if (is_restored(it, mapping)) visit_pages(it, mapping, restore_page);
        else if (mapping->has_own_pages && !(mapping->protection & PROT_WRITE) && mapping->end - mapping->start <= CONSTANT_BYTES_MAX)
            visit_pages(it, mapping, check_constant_page);
    }
}

static __attribute__((force_align_arg_pointer)) _Noreturn void begin_trial(void) { __builtin_longjmp(self->resume, 1); }

static _Noreturn void serve_trials(struct rewinder *it) {
    struct message request;
    /* The new process returns from `raw_call` on its own stack, and so to whatever is on top of that. */
    void (**top)(void) = (void (**)(void))(it->trial_stack + STACK_BYTES) - 2;
    save(it);
    while (receive_with(channel, &request, sizeof request, it->received) > 0) {
        *top = begin_trial;
        long trial;
        do trial = RAW(clone, CLONE_VM | SIGCHLD, top);
        while (trial == -EINTR);
        /* The trial has the memory now, so until it ends this uses only its own. */
        RAW(close, it->received[0]);
        RAW(close, it->received[1]);
        require(RAW(wait4, require(trial), NULL, 0));
        restore(it);
    }
    RAW(exit_group, 0);
    __builtin_unreachable();
}

static void share_pages(struct rewinder *it) {
    const int maps = (int)RAW(openat, AT_FDCWD, "/proc/self/maps", O_RDONLY);
    it->pagemap = (int)RAW(openat, AT_FDCWD, "/proc/self/pagemap", O_RDONLY);
    size_t page_count = 0;
    for (const char *text = maps < 0 || it->pagemap < 0 ? "" : read_whole(it, maps); *text;) {
        const struct mapping mapping = take_mapping(&text);
        if (is_restored(it, &mapping) && (page_count += (mapping.end - mapping.start) / PAGE_BYTES) <= PAGES_MAX)
            visit_pages(it, &mapping, share_page);
    }
    it->shared_count = it->saved_count;
    RAW(close, maps);
    RAW(close, it->pagemap);
}

void offer_copies(bool is_offered) {
    if (!self && is_offered) {
        const long address = RAW(mmap, NULL, sizeof *self, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
        if (address < 0) return;
        self = (void *)address;
        /* This also keeps the kernel from joining the mapping to a neighbour. */
        RAW(madvise, self, sizeof *self, MADV_DONTFORK);
        share_pages(self);
    }
    if (self) RAW(madvise, self, sizeof *self, is_offered ? MADV_DOFORK : MADV_DONTFORK);
}

void forget_copies(void) { self = NULL; }

void prepare_rewinding(void) {
    require(self ? RAW(madvise, self, sizeof *self, MADV_DONTFORK) : -ENOMEM);
    self->maps = (int)require(hide(RAW(openat, AT_FDCWD, "/proc/self/maps", O_RDONLY)));
    self->smaps = (int)require(hide(RAW(openat, AT_FDCWD, "/proc/self/smaps", O_RDONLY)));
    self->pagemap = (int)require(hide(RAW(openat, AT_FDCWD, "/proc/self/pagemap", O_RDONLY)));
}

static __attribute__((noinline)) _Noreturn void leave_servers_stack(void) {
    __asm__ volatile("mov %0, %%rsp; call *%1" : : "r"(self->stack + STACK_BYTES), "r"(serve_trials), "D"(self) : "memory");
    __builtin_unreachable();
}

__attribute__((noinline)) const int *await_trial(void) {
    if (!__builtin_setjmp(self->resume)) leave_servers_stack();
    RAW(close, self->maps);
    RAW(close, self->smaps);
    RAW(close, self->pagemap);
    return self->received;
}
