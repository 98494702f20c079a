/* The bytes that a harness reads outside its objects. They are unknown, since a server has others there.
 *
 * Such a read counts as a use of them, unless the code that made it claims it at once. Only code from
 * `pass/unknowns.cpp` does, and it then reports where the bits go. */
#include <string.h>
#include <sys/single_threaded.h>

#include "checks.h"

enum { GUESSED_BYTES_MAX = 4096, WRITES_MAX = 256, STORED_MAX = 64 };

struct range {
    const char *start;
    size_t bytes;
};

struct cordon_guess cordon_guess;
bool cordon_write_is_harmless, cordon_has_read_outside, cordon_follows = true;

/* The latest writes outside objects. The program knows what those bytes hold. */
static struct range writes[WRITES_MAX];
static size_t write_count;
/* The latest read outside an object, until it is claimed. */
static struct {
    struct range whole, unknown;
    bool was_needed;
} unclaimed;
/* The unknown byte that was read last, unless something may have changed it since. */
static const char *settled;
/* The bytes of memory to which unknown bits have been copied. There are `cordon_guess.stored` of them. */
static struct stored {
    const char *address;
    uint8_t mask;
    bool is_private;
} stored[STORED_MAX];
static uint64_t returned_mask;

void cordon_follow_unknowns(bool follows) {
    cordon_follows = follows;
    cordon_guess.is_needed |= cordon_guess.stored && !follows;
}

static bool has(struct range range, const char *address) { return (size_t)(address - range.start) < range.bytes; }

static bool is_written(const char *address) {
    for (size_t at = 0; at < smaller(write_count, WRITES_MAX); at++) {
        if (has(writes[at], address)) return true;
    }
    return false;
}

void cordon_weigh_write(const struct object *meant, const char *address, size_t bytes) {
    struct object first, last;
    cordon_write_is_harmless = bytes - 1 < GUESSED_BYTES_MAX && cordon_find_object(address, &first) &&
                               cordon_find_object(address + bytes - 1, &last) && first.start == last.start &&
                               (first.start == meant->start || address >= first.start + first.bytes);
    struct range *latest = &writes[(write_count - 1) % WRITES_MAX];
    if (address == latest->start + latest->bytes) latest->bytes += bytes;
    else if (address + bytes == latest->start) *latest = (struct range){address, latest->bytes + bytes};
    else writes[write_count++ % WRITES_MAX] = (struct range){address, bytes};
}

static void put_guess(const char *at, bool is_near_object) {
    struct object near;
    /* The slot before a region's first block is mapped, although it is never used. */
    if (!is_near_object && !(in_heap(at) && cordon_find_block(at + slot_at(at).region->slot_bytes, &near))) {
        cordon_guess.bytes++;
        return;
    }
    if (!in_heap(at) && cordon_find_global(at, &near)) {
        char *page = (char *)round_down((uintptr_t)at, PAGE_BYTES);
        if (cordon_guess.unprotect) cordon_guess.unprotect(page);
        else mprotect(page, PAGE_BYTES, PROT_READ | PROT_WRITE);
    }
    *(char *)at = cordon_guess.value;
}

void cordon_guess_bytes(const char *address, size_t bytes) {
    const char *at = address, *first = NULL, *last = NULL;
    size_t count = 0;
    bool may_be_own = cordon_has_poison;
    unclaimed.whole.start = NULL;
    if (cordon_guess.is_needed && cordon_guess.bytes > (cordon_guess.is_set ? GUESSED_BYTES_MAX : 1)) return;
    for (; (size_t)(at - address) < bytes && count < GUESSED_BYTES_MAX; at++) {
        struct object near;
        const bool is_near = cordon_find_object(at, &near);
        if (is_near && near.state == BLOCK_LIVE && has((struct range){near.start, near.bytes}, at)) {
            at = near.start + near.bytes - 1;
        } else if (is_written(at)) {
            may_be_own = true;
        } else {
            if (!count++) first = at;
            last = at;
            if (cordon_guess.is_set) put_guess(at, is_near);
        }
    }
    if (!count && may_be_own) return;
    /* A read that reaches into another object cannot be given a guess. */
    const bool is_at_one_end = count && last == first + count - 1 && (first == address || last == address + bytes - 1) &&
                               count < GUESSED_BYTES_MAX;
    /* Until it is claimed, a longer read may be of a text, which a guess would make longer still. */
    cordon_guess.bytes += is_at_one_end ? count - (first == settled) + (bytes > 1) : count + 2;
    unclaimed.whole = (struct range){is_at_one_end ? address : NULL, bytes};
    unclaimed.unknown = (struct range){first, count};
    unclaimed.was_needed = cordon_guess.is_needed;
    cordon_guess.is_needed = cordon_has_read_outside = true;
}

/* Returns the unknown part of a read that has just been checked. */
static struct range claim(struct range read) {
    if (!read.start || unclaimed.whole.start != read.start || unclaimed.whole.bytes != read.bytes || !__libc_single_threaded)
        return (struct range){0};
    unclaimed.whole.start = NULL;
    cordon_guess.is_needed = unclaimed.was_needed;
    cordon_guess.bytes -= read.bytes > 1;
    settled = unclaimed.unknown.start;
    return unclaimed.unknown;
}

/* The pass gives all the calls that it adds one result type. */
#define FOLLOWER COLD_ENTRY uint64_t

FOLLOWER cordon_follow_use(void) {
    cordon_guess.is_needed = unclaimed.was_needed = true;
    return 0;
}

static void store(struct stored byte) {
    if (!byte.mask || cordon_guess.is_needed) return;
    if (cordon_guess.stored == STORED_MAX || !__libc_single_threaded) cordon_follow_use();
    else stored[cordon_guess.stored++] = byte;
}

static void overwrite(struct range range) {
    struct object request;
    /* On a server, only other blocks lie beside a heap block or a request. */
    if (settled && (in_heap(range.start) || !(in_heap(settled) || cordon_find_request(settled, &request)))) settled = NULL;
    for (size_t at = cordon_guess.stored; __libc_single_threaded && at--;) {
        if (has(range, stored[at].address)) stored[at] = stored[--cordon_guess.stored];
    }
}

/* Of a read of over 8 bytes, the result says only whether any bit is unknown. */
FOLLOWER cordon_follow_read(const char *address, size_t bytes) {
    const struct range read = {address, bytes}, unknown = claim(read);
    uint64_t mask = 0;
    for (const char *at = unknown.start; has(unknown, at); at++) mask |= 0xffUL << (at - address) % 8 * 8;
    for (const struct stored *it = stored; it < stored + cordon_guess.stored; it++) {
        if (has(read, it->address)) mask |= (uint64_t)it->mask << (it->address - address) % 8 * 8;
    }
    return mask;
}

/* A load has no check of its own if an earlier access has vouched for its bytes. */
static void notice(const char *address, size_t bytes) {
    if (bytes && unclaimed.whole.start != address) cordon_check_exempt(address, bytes);
}

FOLLOWER cordon_follow_load(const char *address, size_t bytes) {
    notice(address, bytes);
    return cordon_follow_read(address, bytes);
}

FOLLOWER cordon_follow_store(const char *address, size_t bytes, uint64_t mask, uint64_t is_private) {
    overwrite((struct range){address, bytes});
    for (; mask; mask >>= 8) store((struct stored){address++, (uint8_t)mask, is_private});
    return 0;
}

/* `from` is null for a fill. */
FOLLOWER cordon_follow_copy(const char *to, const char *from, size_t bytes) {
    notice(from, bytes);
    const struct range read = {from, bytes}, unknown = claim(read);
    struct stored earlier[STORED_MAX];
    const size_t count = cordon_guess.stored;
    memcpy(earlier, stored, count * sizeof *stored);
    overwrite((struct range){to, bytes});
    for (const char *at = unknown.start; has(unknown, at); at++) store((struct stored){to + (at - from), 0xff, false});
    for (const struct stored *it = earlier; it < earlier + count; it++) {
        if (has(read, it->address)) store((struct stored){to + (it->address - from), it->mask, false});
    }
    return 0;
}

static const char *start_of_object(const char *address) {
    struct object found;
    return cordon_find_object(address, &found) ? found.start : NULL;
}

/* Code that is not followed is about to read this pointer's object. */
FOLLOWER cordon_follow_argument(const char *pointer) {
    for (const struct stored *it = stored; it < stored + cordon_guess.stored; it++) {
        if (start_of_object(it->address) == start_of_object(pointer) && !it->is_private) return cordon_follow_use();
    }
    return 0;
}

static bool is_followed(const char *code) {
    extern const char program_start[] __asm__("__executable_start"), program_end[] __asm__("etext");
    extern const char runtime_start[] __asm__("__start_cordon_runtime"), runtime_end[] __asm__("__stop_cordon_runtime");
    return code >= program_start && code < program_end && (code < runtime_start || code >= runtime_end);
}

FOLLOWER cordon_follow_call(const char *callee, uint64_t reads_anything) {
    if (is_followed(callee)) return 0;
    settled = NULL;
    for (const struct stored *it = stored; reads_anything && it < stored + cordon_guess.stored; it++) {
        if (!it->is_private) return cordon_follow_use();
    }
    return 0;
}

FOLLOWER cordon_follow_return(uint64_t mask, const char *caller) {
    if (!is_followed(caller) || !__libc_single_threaded) return cordon_follow_use();
    return returned_mask = mask;
}

FOLLOWER cordon_follow_result(void) {
    const uint64_t mask = returned_mask;
    returned_mask = 0;
    unclaimed.whole.start = NULL;
    return mask;
}
