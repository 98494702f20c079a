/* Bytes of a heap block that its owner sends to a client without having written them. They hold whatever an earlier owner left.
 *
 * A detector fills each new block with a word that names its origin, and looks for such words in replies. Being data, they follow
 * every copy, even one in an unchecked library. A signature only makes that origin's blocks start as zeros, so it drops nobody. */
#include <cpuid.h>
#include <immintrin.h>
#include <string.h>

#include "checks.h"

#pragma weak cordon_replay_fault

enum {
    FILLED_BYTES_MAX = 1 << 20,
    /* A struct's padding is shorter than this. */
    RUN_BYTES = 16,
};

/* No byte of a filler is zero, which would end a text, and none is ASCII. */
static const uint32_t TOP_BITS = 0x80808080;

/* A client that knew the key could have it echoed, and so get a correct server signed. Each process that fills blocks draws its
 * own, and a replay's never leaves its sandbox. So every member's replay has another filler. */
union filler {
    uint64_t word;
    struct {
        uint32_t key, origin;
    };
};
uint32_t cordon_filler_key;

/* A replay gets fixed bytes from the system, so this asks the processor. */
__attribute__((target("rdrnd"))) static uint32_t draw_key(void) {
    unsigned unused, features = 0, key = 0;
    if (!__get_cpuid(1, &unused, &unused, &features, &unused) || !(features & bit_RDRND) || !_rdrand32_step(&key)) key = __rdtsc();
    return key | TOP_BITS;
}

/* A unit's constructor calls this. */
void cordon_unit_checks_replies(void) {
    if (!cordon_filler_key) cordon_filler_key = draw_key();
}

/* An origin's number goes into the low seven bits of three bytes, and comes back out. */
static uint32_t spread(uint32_t number) { return (number & 0x7f) | (number << 1 & 0x7f00) | (number << 2 & 0x7f0000) | TOP_BITS; }
static uint32_t gather(uint32_t bytes) { return (bytes & 0x7f) | (bytes & 0x7f00) >> 1 | (bytes & 0x7f0000) >> 2; }

void cordon_prepare_bytes(char *start, size_t bytes, uint32_t origin) {
    /* A replay must show the fault even once it is signed. */
    if (*origin_roles(origin) & CLEARED_ORIGIN && !cordon_replay_fault) return (void)memset(start, 0, bytes);
    if (!cordon_filler_key || !(cordon_mode & WATCHES_EVERYTHING) || cordon_harness || !origin_key(origin)) return;
    const union filler filler = {.key = cordon_filler_key, .origin = spread(origin >> CORDON_ORIGIN_SHIFT)};
    for (size_t at = 0; at + sizeof filler <= smaller(bytes, FILLED_BYTES_MAX); at += sizeof filler) __builtin_memcpy(start + at, &filler, sizeof filler);
}

/* Returns the key of the origin whose filler is in these bytes, or 0. */
static uint64_t find_filler(const char *at, const char *end) {
    for (; end - at >= RUN_BYTES && (at = memmem(at, end - at, &cordon_filler_key, sizeof cordon_filler_key)); at++) {
        union filler run[RUN_BYTES / sizeof(union filler)];
        if (end - at < RUN_BYTES) break;
        memcpy(run, at, sizeof run);
        const uint32_t number = gather(run->origin);
        if (run[0].word == run[1].word && run->origin == spread(number) && number < ORIGINS_MAX) return cordon_origin_keys[number];
    }
    return 0;
}

void cordon_check_reply(const struct iovec *parts, size_t count, ssize_t sent) {
    if (LIKELY(!cordon_filler_key) || !(cordon_mode & WATCHES_EVERYTHING)) return;
    for (; count-- && sent > 0; sent -= (ssize_t)parts++->iov_len) {
        const uint64_t key = find_filler(parts->iov_base, (char *)parts->iov_base + smaller(parts->iov_len, sent));
        if (key) return (void)cordon_raise((struct cordon_fault){.kind = CORDON_UNWRITTEN, .site = key, .object = key}, false);
    }
}
