/* Recursions that go as deep as the request says: a letter, then the depth and the work at each level. */
static volatile long sink;
static long work;

static __attribute__((noinline)) void toil(void) {
    for (long turn = 0; turn < work; turn++) sink++;
}

static __attribute__((noinline)) long small(long depth) {
    toil();
    return depth ? small(depth - 1) ^ sink : 0;
}

/* Like the matcher of a regular expression, this function keeps many numbers live across its
 * recursive call. */
#define EIGHT(step, x) step(x##0) step(x##1) step(x##2) step(x##3) step(x##4) step(x##5) step(x##6) step(x##7)
#define MANY(step) EIGHT(step, a) EIGHT(step, b) EIGHT(step, c) EIGHT(step, d) EIGHT(step, e) EIGHT(step, f)
#define LOAD(name) long name = sink;
#define STORE(name) sink = name;
static __attribute__((noinline)) void wide(long depth) {
    MANY(LOAD)
    toil();
    if (depth) wide(depth - 1);
    MANY(STORE)
}

static long even(long depth);
static long (*volatile next)(long) = even;
static __attribute__((noinline)) long odd(long depth) {
    char name[100];
    snprintf(name, sizeof name, "%ld", depth);
    return depth ? next(depth - 1) + name[0] : 0;
}
static long even(long depth) { return toil(), odd(depth) ^ sink; }

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    long depth;
    memcpy(&depth, data + 1, 8), memcpy(&work, data + 9, 8);
    sink = *data == 's' ? small(depth) : *data == 'w' ? wide(depth), 0 : *data == 'o' ? odd(depth) : even(depth);
    return 0;
}
