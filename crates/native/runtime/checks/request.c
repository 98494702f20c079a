/* The object in which a harness is given its request. It ends where gigabytes of unused addresses begin, so an access
 * that goes far beyond it is still known for an overrun of the request. */
#include <string.h>

#include "checks.h"

enum { REQUEST_BYTES_MAX = 16 << 20, MARKED_BEFORE = 4 << 10, MARKED_AFTER = 64 << 10, ALIGNMENT = 16 };
#define UNUSED_BYTES (8UL << 30)

uint64_t cordon_request_key;
const char *cordon_request_end;
static char *lowest, *limit, *start;
static size_t request_bytes;

/* A wild pointer, such as a null one plus a 32-bit offset that has wrapped, would otherwise read the shadow's zeros. */
static void forbid_shadow(void) {
    uintptr_t from = round_up((uintptr_t)shadow_of((char *)CORDON_SHADOW_OFFSET), PAGE_BYTES);
    uintptr_t to = round_down((uintptr_t)shadow_of((char *)shadow_of((char *)CORDON_ADDRESS_MASK)), PAGE_BYTES);
    if (mprotect((void *)from, to - from, PROT_NONE)) cordon_give_up("cordon: cannot protect the shadow\n");
}

void cordon_request_prepare(void) {
    forbid_shadow();
    const size_t usable = MARKED_BEFORE + REQUEST_BYTES_MAX + MARKED_AFTER;
    lowest = reserve(usable + UNUSED_BYTES, PROT_NONE);
    if (!lowest || mprotect(lowest, usable, PROT_READ | PROT_WRITE)) cordon_give_up("cordon: no room for requests\n");
    limit = lowest + usable - MARKED_AFTER;
    cordon_shadow_map(lowest, usable);
    cordon_shadow_mark(limit, MARKED_AFTER);
}

const uint8_t *cordon_request_place(const uint8_t *bytes, size_t count) {
    if (count > REQUEST_BYTES_MAX) __builtin_trap();
    /* AddressSanitizer lets a program use one byte of an empty block. */
    request_bytes = count ?: 1;
    start = limit - round_up(request_bytes, ALIGNMENT);
    cordon_request_end = start + request_bytes;
    cordon_shadow_mark(start - MARKED_BEFORE, MARKED_BEFORE);
    cordon_shadow_mark_after(cordon_request_end, limit + ALIGNMENT);
    return memcpy(start, bytes, count);
}

bool cordon_find_request(const char *address, struct object *found) {
    if (LIKELY(!start) || address < lowest || address >= limit + UNUSED_BYTES) return false;
    *found = (struct object){start, request_bytes, cordon_request_key, BLOCK_LIVE};
    return true;
}
