/* Skips a stopped store through a null pointer, while a handler clears up after a peer that has left.
 *
 * There is nothing to rewind to, since a read that failed would take the same path. But such a store changes no object and gives
 * the program no made-up value, and its peer can be told of no success. Any other use of the pointer still ends the worker. */
#include <string.h>
#include <ucontext.h>

#include "cordon_units.h"
#include "undo.h"

/* Of the fault that is being raised. */
static __thread bool is_null_store;

bool cordon_start_skipping(void) {
    if (!is_null_store || owner()->teardown == NO_TEARDOWN) return false;
    cordon_undo_commit(); /* The log would read what the store replaces. */
    cordon_set_teardown(SKIPPING_STORES);
    return true;
}

/* A replay ends at the first store, so those to the same struct's other fields can get no signature. */
bool cordon_is_skipped(const struct cordon_fault *fault) {
    is_null_store = fault->write && cordon_is_null_access;
    cordon_is_null_access = false;
    return owner()->teardown == SKIPPING_STORES && cordon_start_skipping();
}

/* The length of an operand in memory, from its ModRM byte on. */
static size_t operand_bytes(const uint8_t *code) {
    enum { HAS_INDEX = 4, HAS_NO_BASE = 5 };
    const unsigned mode = *code >> 6;
    const bool has_index = (*code & 7) == HAS_INDEX;
    const bool has_long_offset = mode == 2 || (mode == 0 && (code[has_index] & 7) == HAS_NO_BASE);
    return 1 + has_index + (has_long_offset ? 4 : mode == 1);
}

/* Returns the next instruction, or null unless this one only moves a register or a constant to memory. */
static const uint8_t *after_plain_store(const uint8_t *code) {
    enum { HALF_SIZE = 0x66, REX = 0x40, ESCAPE = 0x0f, BYTE = 0x88, WORD = 0x89, FIXED_BYTE = 0xc6, FIXED_WORD = 0xc7 };
    static const uint8_t vector_stores[] = {0x11, 0x13, 0x29, 0x7e, 0x7f, 0xd6}, prefixes[] = {HALF_SIZE, 0xf2, 0xf3};
    const bool is_half = *code == HALF_SIZE;
    code += memchr(prefixes, *code, sizeof prefixes) != NULL;
    code += (*code & 0xf0) == REX;
    if (*code == ESCAPE) return memchr(vector_stores, code[1], sizeof vector_stores) ? code + 2 + operand_bytes(code + 2) : NULL;
    if (*code != BYTE && *code != WORD && *code != FIXED_BYTE && *code != FIXED_WORD) return NULL;
    return code + 1 + operand_bytes(code + 1) + (*code == FIXED_WORD ? (is_half ? 2 : 4) : *code == FIXED_BYTE);
}

bool cordon_skip_store(void *context) {
    enum { PAGE_FAULT = 14, PAGE_FAULT_WRITES = 2 };
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    const bool writes = registers[REG_TRAPNO] == PAGE_FAULT && registers[REG_ERR] & PAGE_FAULT_WRITES;
    if (owner()->teardown != SKIPPING_STORES || !writes || (uintptr_t)registers[REG_CR2] >= CORDON_NULL_BYTES) return false;
    const uint8_t *code = (const uint8_t *)registers[REG_RIP], *next = cordon_is_clone((const char *)code) ? after_plain_store(code) : NULL;
    if (next) registers[REG_RIP] = (greg_t)next;
    return next != NULL;
}
