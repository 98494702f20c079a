/* Gives the server the results of `random` and its kin that its transcript has. */
#include "replay.h"

#include <dlfcn.h>
#include <stdlib.h>

#include "cordon_runtime.h"

enum { SEEDS_MAX = 64 };

/* The seeds that the generators have had, and whether a number has come from the transcript. */
static uint64_t seeds[SEEDS_MAX];
static unsigned seed_count;
static bool has_replaced;

EXPORTED uint64_t cordon_replay_number(uint64_t own, unsigned words) {
    static unsigned given;
    uint32_t parts[4];
    if (!world || words > COUNT(parts) || world->random_taken + words * sizeof *parts > world->random_length) return own;
    if (!world->random_taken) given = 0;
    if (given++ >= CORDON_NUMBERS_MAX) return own;
    fill_random((uint8_t *)parts, words * sizeof *parts);
    uint64_t number = 0;
    while (words--) number = number << CORDON_NUMBER_WORD_BITS | (uint16_t)parts[words];
    has_replaced = true;
    return number;
}

/* A server that uses a seed again may count on the same numbers, and a liar's transcript would give it others. */
static void note_seed(uint64_t seed) {
    bool is_known = false;
    for (unsigned at = 0; at < seed_count && at < SEEDS_MAX; at++) is_known |= seeds[at] == seed;
    if (has_replaced && (is_known || seed_count >= SEEDS_MAX)) give_up("repeat the numbers of a seed");
    if (!is_known && seed_count++ < SEEDS_MAX) seeds[seed_count - 1] = seed;
}

#define SEEDS(name, type)                                    \
    EXPORTED void name(type seed) {                          \
        note_seed(seed);                                     \
        ((void (*)(type))dlsym(RTLD_NEXT, #name))(seed);     \
    }
SEEDS(srand, unsigned)
SEEDS(srandom, unsigned)
SEEDS(srand48, long)
