/* An array or a block that is enlarged for a stopped request has its room only on *loan*. It gets its own bounds back when
 * the request ends, so that the next attack on it is a fault again. */
#include <sched.h>
#include <stdatomic.h>

#include "checks.h"

enum { LOAN_BITS = 16, PROBES_MAX = 16 };

/* Any thread may free a lent block. `block` is odd while its lender shrinks it. */
static struct loan {
    _Atomic uintptr_t block;
    const void *_Atomic lender;
    size_t bytes, lent_bytes;
    _Atomic size_t spilled_bytes; /* Once the loan has ended, how many bytes of the block may still be read. */
} loans[1 << LOAN_BITS];
static _Atomic size_t loan_count;
static __thread bool has_lent;

static struct loan *place_for(const char *block, size_t probe) {
    return &loans[(((uintptr_t)block * 0x9e3779b97f4a7c15 >> (64 - LOAN_BITS)) + probe) % (1 << LOAN_BITS)];
}

void cordon_lend(struct slot slot, size_t added) {
    for (size_t probe = 0; probe < PROBES_MAX; probe++) {
        struct loan *loan = place_for(slot_start(slot), probe);
        if (!atomic_compare_exchange_strong(&loan->block, &(uintptr_t){0}, (uintptr_t)slot_start(slot))) continue;
        loan->lent_bytes = block_bytes(slot);
        loan->bytes = loan->lent_bytes - added;
        loan->spilled_bytes = 0;
        loan->lender = &has_lent;
        loan_count++;
        has_lent = true;
        return set_state(slot, BLOCK_MARKED); /* So that its release forgets the loan. */
    }
}

static bool seize(struct loan *loan, uintptr_t block) { return atomic_compare_exchange_strong(&loan->block, &block, block | 1); }

static void remove_seized(struct loan *loan) {
    loan->lender = NULL;
    loan->block = 0;
    loan_count--;
}

static __attribute__((noinline)) COLD_ENTRY void forget_loan(const char *block) {
    for (size_t probe = 0; loan_count && probe < PROBES_MAX; probe++) {
        struct loan *loan = place_for(block, probe);
        while ((loan->block & ~1UL) == (uintptr_t)block) seize(loan, (uintptr_t)block) ? remove_seized(loan) : (void)sched_yield();
    }
}

/* Redis asks for the size of nearly every block, so the usual case must save no registers. */
void cordon_forget_loan(const char *block) {
    if (UNLIKELY(loan_count)) forget_loan(block);
}

bool cordon_loan_has_spilled(const char *block, const char *end) {
    for (size_t probe = 0; loan_count && probe < PROBES_MAX; probe++)
        if ((place_for(block, probe)->block & ~1UL) == (uintptr_t)block) return end <= block + place_for(block, probe)->spilled_bytes;
    return false;
}

void cordon_end_loans(void) {
    cordon_stack_end_loans();
    if (LIKELY(!has_lent)) return;
    has_lent = false;
    for (struct loan *loan = loans; loan_count && loan < loans + (1 << LOAN_BITS); loan++) {
        uintptr_t block = loan->block & ~1UL;
        if (!block || loan->lender != &has_lent || !seize(loan, block)) continue;
        struct slot slot = slot_at((char *)block);
        if (block_bytes(slot) != loan->lent_bytes) {
            remove_seized(loan);
            continue;
        }
        loan->spilled_bytes = cordon_used_bytes((char *)block, loan->bytes, loan->lent_bytes);
        cordon_shrink(slot, loan->bytes);
        loan->lender = NULL;
        loan->block = block;
    }
}
