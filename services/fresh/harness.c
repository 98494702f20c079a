/* The lab's supply of new bugs: 16,384 routes, each of which overruns a variable of its own.
 * A request is a run of four-byte records: an operation, a 16-bit number and a byte. */
#include <stddef.h>
#include <stdint.h>

static volatile unsigned result;

/* BUG: the check is the wrong way round. */
#define ROUTE(n) case n: { volatile char slots[16]; if (slot >= 16) slots[slot] = 1; break; }
#define ROUTES_4(n) ROUTE(n) ROUTE(n + 1) ROUTE(n + 2) ROUTE(n + 3)
#define ROUTES_16(n) ROUTES_4(n) ROUTES_4(n + 4) ROUTES_4(n + 8) ROUTES_4(n + 12)
#define ROUTES_64 ROUTES_16(0) ROUTES_16(16) ROUTES_16(32) ROUTES_16(48)

/* With the optimiser, these take four times as long to compile. */
#define GROUP(name) __attribute__((optnone)) \
    static int name(unsigned route, unsigned slot) { switch (route) { ROUTES_64 } return 0; }
#define EACH_4(m, name) m(name##0) m(name##1) m(name##2) m(name##3)
#define EACH_16(m, name) EACH_4(m, name##0) EACH_4(m, name##1) EACH_4(m, name##2) EACH_4(m, name##3)
#define EACH_64(m, name) EACH_16(m, name##0) EACH_16(m, name##1) EACH_16(m, name##2) EACH_16(m, name##3)
#define EACH_256(m) EACH_64(m, group0) EACH_64(m, group1) EACH_64(m, group2) EACH_64(m, group3)
#define LISTED(name) name,

EACH_256(GROUP)
static int (*const groups[256])(unsigned, unsigned) = {EACH_256(LISTED)};

/* Harmless, but as slow as the request likes: this is what uses up a replay's budget. */
static unsigned stretch(unsigned key, uint64_t rounds) {
    while (rounds--) key = (key ^ key >> 15) * 2654435761u + 1;
    return key;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    for (; size >= 4; data += 4, size -= 4) {
        unsigned number = data[1] << 8 | data[2];
        if (data[0] == 'R' && number < 64 * 256) result = groups[number / 64](number % 64, data[3]);
        if (data[0] == 'S') result = stretch(data[3], (uint64_t)number << 16);
    }
    return 0;
}
