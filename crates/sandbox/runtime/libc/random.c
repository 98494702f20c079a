/* Pseudo-random numbers. A seed gives the sequence that it does in glibc. What a server would take
 * from the kernel is the same in every replay. */
#include <cordon_files.h>
#include <errno.h>
#include <stdlib.h>

/* An additive lagged Fibonacci generator. */
enum { DEGREE = 31, LAG = 3 };
static uint32_t history[DEGREE];
static int oldest = -1;

static void seed(unsigned value);
static long next(void) {
    if (oldest < 0) seed(1);
    uint32_t value = history[(oldest + LAG) % DEGREE] += history[oldest];
    return oldest = (oldest + 1) % DEGREE, value >> 1;
}
static void seed(unsigned value) {
    int32_t word = history[oldest = 0] = value ? value : 1;
    for (int i = 1; i < DEGREE; i++) {
        word = 16807l * (word % 127773) - 2836l * (word / 127773);
        history[i] = word += word < 0 ? INT32_MAX : 0;
    }
    for (int i = 0; i < 10 * DEGREE; i++) next();
}

long random(void) { return next(); }
int rand(void) { return next(); }
void srand(unsigned value) { seed(value); }
void srandom(unsigned value) { seed(value); }

static unsigned draw(unsigned *state, int bits) { return (*state = *state * 1103515245 + 12345) >> 16 & ((1 << bits) - 1); }
int rand_r(unsigned *state) {
    unsigned high = draw(state, 11), middle = draw(state, 10);
    return high << 20 ^ middle << 10 ^ draw(state, 10);
}

static uint64_t state48;
static uint64_t next48(void) { return state48 = (state48 * 0x5deece66d + 11) & ((1ul << 48) - 1); }
void srand48(long value) { state48 = (uint64_t)(uint32_t)value << 16 | 0x330e; }
long lrand48(void) { return next48() >> 17; }
double drand48(void) { return next48() * 0x1p-48; }

void __cordon_entropy(void *to, size_t n) {
    static unsigned state = 1;
    while (n--) ((char *)to)[n] = draw(&state, 8);
}
void arc4random_buf(void *to, size_t n) { __cordon_entropy(to, n); }
uint32_t arc4random(void) {
    uint32_t value;
    return __cordon_entropy(&value, sizeof value), value;
}
long getrandom(void *to, size_t n, unsigned flags) { return flags > 5 ? errno = EINVAL, -1 : (__cordon_entropy(to, n), n); }
int getentropy(void *to, size_t n) { return n > 256 ? errno = EIO, -1 : (__cordon_entropy(to, n), 0); }
