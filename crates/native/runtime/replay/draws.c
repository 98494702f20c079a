/* Gives the server the results of `random` and its kin that its transcript has. */
#include "replay.h"

#include <dlfcn.h>
#include <stdlib.h>

#include "cordon_runtime.h"

/* The supervisor writes this at the end of the world's random bytes. */
struct numbers {
    uint64_t count, taken, list[CORDON_NUMBERS_MAX];
};

static bool has_replaced, is_seeded;

EXPORTED uint64_t cordon_replay_number(uint64_t own) {
    if (!world || is_seeded || world->random_length > RANDOM_MAX - sizeof(struct numbers)) return own;
    struct numbers *numbers = (struct numbers *)(world->random + RANDOM_MAX) - 1;
    if (numbers->taken >= numbers->count) return own;
    has_replaced = true;
    return numbers->list[__atomic_fetch_add(&numbers->taken, 1, __ATOMIC_RELAXED) % CORDON_NUMBERS_MAX];
}

/* A server that sets its generator for a request may count on the numbers that follow, or on having had them before. A
 * liar's transcript would give it others. */
static void note_seed(void) {
    if (has_replaced) give_up("repeat the numbers of a seed");
    is_seeded |= replaying && world->dozing;
}

#define SEEDS(result, name, parameters, ...)                                      \
    EXPORTED result name parameters {                                             \
        note_seed();                                                              \
        return ((__typeof__(&(name)))dlsym(RTLD_NEXT, #name))(__VA_ARGS__);       \
    }
SEEDS(void, srand, (unsigned seed), seed)
SEEDS(void, srandom, (unsigned seed), seed)
SEEDS(void, srand48, (long seed), seed)
SEEDS(unsigned short *, seed48, (unsigned short seed[3]), seed)
SEEDS(void, lcong48, (unsigned short terms[7]), terms)
SEEDS(char *, initstate, (unsigned seed, char *state, size_t bytes), seed, state, bytes)
SEEDS(char *, setstate, (char *state), state)
