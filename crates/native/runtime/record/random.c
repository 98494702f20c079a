/* Wrappers that record the random bytes and numbers that a request draws. No seed is recorded. */
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>

#include "../base/next.h"
#include "recorder.h"

#pragma weak cordon_replay_number

/* They matter to a replay only if a request asked for them. A TLS library's make keys. */
static bool is_for_request(void) {
    return cordon_contain_enabled && !cordon_tls_call.is_under_way && (cordon_serving.connection || cordon_record_has_newcomer());
}

void cordon_note_random(const struct iovec *parts, ssize_t length) {
    if (length > 0 && is_for_request()) cordon_record(CORDON_RANDOM, -1, parts, length);
}

WRAPPER ssize_t getrandom(void *buffer, size_t capacity, unsigned flags) {
    ssize_t result = NEXT(getrandom)(buffer, capacity, flags);
    cordon_note_random(&(struct iovec){buffer, capacity}, result);
    return result;
}

/* The C library's other sources bypass that wrapper. Only the program's own calls are recorded, because a shared
 * library such as OpenSSL seeds its keys in this way. */
extern const char __executable_start[], _etext[];
#define IS_OWN_CALL ((uintptr_t)__builtin_return_address(0) - (uintptr_t)__executable_start < (uintptr_t)(_etext - __executable_start))

WRAPPER int getentropy(void *buffer, size_t length) {
    int result = NEXT(getentropy)(buffer, length);
    if (!result && IS_OWN_CALL) cordon_note_random(&(struct iovec){buffer, length}, (ssize_t)length);
    return result;
}

#if __GLIBC_PREREQ(2, 36)
WRAPPER void arc4random_buf(void *buffer, size_t length) {
    NEXT(arc4random_buf)(buffer, length);
    if (IS_OWN_CALL) cordon_note_random(&(struct iovec){buffer, length}, (ssize_t)length);
}

WRAPPER uint32_t arc4random(void) {
    uint32_t number = NEXT(arc4random)();
    if (IS_OWN_CALL) cordon_note_random(&(struct iovec){&number, sizeof number}, sizeof number);
    return number;
}

WRAPPER uint32_t arc4random_uniform(uint32_t bound) {
    if (bound < 2 || !IS_OWN_CALL) return NEXT(arc4random_uniform)(bound);
    /* Without the lowest numbers, each remainder is equally likely. */
    uint32_t number = NEXT(arc4random)();
    while (number < -bound % bound) number = NEXT(arc4random)();
    cordon_note_random(&(struct iovec){&number, sizeof number}, sizeof number);
    return number % bound;
}
#endif

/* Returns the number that the program is to get. */
static uint64_t drawn(uint64_t number, unsigned bits) {
    if (cordon_replay_number) return cordon_replay_number(number) & ((UINT64_C(1) << bits) - 1);
    if (cordon_contain_enabled && cordon_record_wants_number() && is_for_request()) cordon_record_number(number);
    return number;
}

/* A generator whose state the program holds, as for `rand_r`, is left alone. */
WRAPPER long random(void) { return (long)drawn(NEXT(random)(), 31); }
WRAPPER int rand(void) { return (int)drawn(NEXT(rand)(), 31); } /* NOLINT: the program has asked for it. */
WRAPPER long lrand48(void) { return (long)drawn(NEXT(lrand48)(), 31); }
WRAPPER long mrand48(void) { return (int32_t)drawn((uint32_t)NEXT(mrand48)(), 32); }
WRAPPER double drand48(void) { return (double)drawn((uint64_t)(NEXT(drand48)() * 0x1p48), 48) / 0x1p48; }
