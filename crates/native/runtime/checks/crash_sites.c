/* Says which checked access a crash belongs to, by the records of `struct cordon_access`.
 *
 * A crash in checked code is that of the last access in its function. A crash elsewhere counts only inside a call that the pass
 * has checked, or one of the runtime's own. Any other has no site, and so gets no signature: it is better to miss a
 * library's crash than to sign an access that did nothing wrong. */
#include <dlfcn.h>
#include <string.h>

#include "checks.h"

/* How many of the runtime's own frames may lie between a checked call and its crash. */
enum { FRAMES_MAX = 4 };
/* The most code that an access takes, with its entry in the undo log and the neighbours that share its check. */
enum { ACCESS_CODE_BYTES_MAX = 512 };
/* How far from its entry a string function of the C library has its code. */
enum { LEAF_CODE_BYTES_MAX = 8 << 10 };

static uint64_t key_of(uint64_t record) { return record & ~(CORDON_ACCESS_IS_NO_CALL | CORDON_ACCESS_ENDS); }

/* Of merged sites, the one that a signature names is chosen, or else the first. */
static bool is_preferred(uint64_t record, uint64_t other) {
    if ((record ^ other) & CORDON_ACCESS_ENDS) return other & CORDON_ACCESS_ENDS;
    return roles_of(key_of(record)) & SITE_OF_WILD;
}

/* Returns the key, with its flags, of the last record at or before `code`. That is 0 outside checked code. */
static uint64_t record_at(const uint8_t *code) {
    if (!cordon_is_compiled((const char *)code)) return 0;
    const struct cordon_access *searched = NULL;
    uint64_t record = 0, least = ACCESS_CODE_BYTES_MAX;
    for (const struct cordon_unit *unit = cordon_units; unit; searched = unit->accesses_start, unit = unit->next) {
        if (unit->accesses_start == searched) continue;
        for (const struct cordon_access *access = unit->accesses_start; access < unit->accesses_end; access++) {
            uint64_t gap = (uintptr_t)code - ((uintptr_t)access + access->distance);
            if (gap > least || (gap == least && !is_preferred(access->key, record))) continue;
            least = gap;
            record = access->key;
        }
    }
    return record;
}

/* The address that an instruction names by its last four bytes. */
static const uint8_t *operand_before(const uint8_t *end) {
    int32_t distance;
    memcpy(&distance, end - sizeof distance, sizeof distance);
    return end + distance;
}

/* Whether this lies in the same ELF file as `code`, and so can be read. */
static bool is_beside(const uint8_t *address, const uint8_t *code) {
    struct dl_find_object file;
    return !_dl_find_object((void *)code, &file) && (void *)address >= file.dlfo_map_start &&
           (void *)(address + 16) <= file.dlfo_map_end;
}

static const uint8_t *through_table(const uint8_t *end) {
    return is_beside(operand_before(end), end) ? *(const uint8_t *const *)operand_before(end) : NULL;
}

/* The function that the call before this address in checked code leads to, or null if it calls through a pointer. */
static const uint8_t *callee_before(const uint8_t *return_address) {
    enum { CALL = 0xe8, BOUND_PREFIX = 0xf2 };
    if (!memcmp(return_address - 6, "\xff\x15", 2)) return through_table(return_address);
    const uint8_t *callee = operand_before(return_address);
    if (return_address[-5] != CALL || !is_beside(callee, return_address)) return NULL;
    /* The linker's stub for a function of another file jumps through a table. */
    const uint8_t *stub = callee + (memcmp(callee, "\xf3\x0f\x1e\xfa", 4) ? 0 : 4);
    stub += *stub == BOUND_PREFIX;
    return memcmp(stub, "\xff\x25", 2) ? callee : through_table(stub + 6);
}

/* Takes the word at the top of the stack. That is the return address if the function that crashed has no frame, as the
 * C library's string functions have none. Otherwise it may be what any earlier call left there. */
static uint64_t site_of_leaf(const uint8_t *return_address, const uint8_t *code, bool is_wild_call) {
    const uint64_t record = record_at(return_address - 1);
    if (!key_of(record)) return 0;
    const uint8_t *callee = callee_before(return_address);
    if (is_runtimes((const char *)callee)) return is_runtimes((const char *)code) ? key_of(record) : 0;
    const bool is_in_callee = callee ? (size_t)(code - callee + LEAF_CODE_BYTES_MAX) < 2UL * LEAF_CODE_BYTES_MAX : is_wild_call;
    return is_in_callee && !(record & CORDON_ACCESS_IS_NO_CALL) ? key_of(record) : 0;
}

/* The runtime's functions keep frame pointers. A library may keep anything in that register, or leave its caller's there. */
static uint64_t site_of_runtime_call(const uintptr_t *below, const uintptr_t *frame) {
    for (int depth = 0; depth < FRAMES_MAX && (uintptr_t)frame - (uintptr_t)below < PAGE_BYTES; depth++) {
        const uint8_t *return_address = (const uint8_t *)frame[1];
        if (!is_runtimes((const char *)return_address)) {
            const uint64_t key = key_of(record_at(return_address - 1));
            return key && is_runtimes((const char *)callee_before(return_address)) ? key : 0;
        }
        below = frame;
        frame = (const uintptr_t *)frame[0];
    }
    return 0;
}

uint64_t cordon_site_of_crash(const greg_t *registers) {
    const uint8_t *code = (const uint8_t *)registers[REG_RIP];
    const uintptr_t *below = (uintptr_t *)registers[REG_RSP];
    if (cordon_is_compiled((const char *)code)) return key_of(record_at(code));
    /* If the stack itself has run out, it cannot be read. */
    if ((uintptr_t)registers[REG_CR2] - (uintptr_t)below + PAGE_BYTES < 2UL * PAGE_BYTES) return 0;
    const uint64_t key = site_of_leaf((const uint8_t *)*below, code, registers[REG_CR2] == registers[REG_RIP]);
    return key ?: site_of_runtime_call(below, (const uintptr_t *)registers[REG_RBP]);
}
