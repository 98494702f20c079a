/* Code that relies on what x86-64 Linux guarantees about pointers, arguments and jumps. */
#include <math.h>
#include <setjmp.h>
#include <signal.h>

/* Keeps a type in the top 16 bits of a pointer. Each of the three loses them in its own way. */
KEEP void box(void) {
    volatile uint64_t value = (uintptr_t)malloc(4) | 7ull << 48;
    CHECK(value >> 48 == 7), *(char *)(value & 0xffffffffffff) = 1;
}
KEEP void box_in_a_union(void) {
    volatile union { char *pointer; uint64_t bits; } value = {malloc(4)};
    value.bits |= 7ull << 48, value.bits &= 0xffffffffffff, *value.pointer = 1;
}
KEEP void shift(void) { volatile int64_t value = (uintptr_t)malloc(4) << 16; *(char *)(value >> 16) = 1; }

KEEP long find(char *table, int key) { return key < 8 ? (long)(table + key) : -1; }

static char first[8], second[8];
KEEP char near(char *from, char *to) { volatile int32_t offset = to - from; return from[offset]; }

KEEP int number(va_list arguments) { return va_arg(arguments, int); }
struct weight { float value; };
KEEP void take(const char *kinds, ...) {
    va_list arguments;
    va_start(arguments, kinds);
    for (; *kinds; kinds++)
        if (*kinds == 'h') CHECK(number(arguments) == 1);
        else if (*kinds == 'w') CHECK(va_arg(arguments, struct weight).value == 2);
        else CHECK(va_arg(arguments, __int128) == (__int128)3 << 70);
    CHECK(*va_arg(arguments, char *) == 'q');
}

/* Takes an argument whether it was passed or not, as wrappers of fcntl do. */
KEEP long control(int command, ...) {
    va_list arguments;
    va_start(arguments, command);
    volatile long value = va_arg(arguments, long);
    return command ? value : 0;
}

/* Tests for deep recursion, as interpreters have. AddressSanitizer would move the variables off the stack. */
#define ON_THE_STACK __attribute__((noinline, no_sanitize("address"))) static
ON_THE_STACK int is_deep(char *base) { char here; return labs(base - &here) > 1 << 20; }
ON_THE_STACK int is_deep_as_a_number(uintptr_t base) { char here; uintptr_t at = (uintptr_t)&here; return base - at > 1 << 20; }
ON_THE_STACK void measure(void) { char base; CHECK(!is_deep(&base) && !is_deep_as_a_number((uintptr_t)&base)); }

static jmp_buf next_word;
KEEP void word(void) { longjmp(next_word, 1); }
KEEP void jump_ahead(void) {
    for (volatile int round = 0; round < 2; round++)
        if (round) word();
        else if (setjmp(next_word)) break;
}
KEEP void jump_ahead_after_another_setjmp(void) {
    jmp_buf other;
    if (setjmp(other)) return;
    for (volatile int round = 0; round < 2; round++)
        if (round) word();
        else if (setjmp(next_word)) break;
}

static sigjmp_buf recovery;
static void recover(int number) { siglongjmp(recovery, 1); }
KEEP void try(int number, volatile char *address) {
    struct sigaction old;
    sigaction(number, &(struct sigaction){.sa_handler = recover}, &old);
    if (!sigsetjmp(recovery, 1)) sink = 1000 / (long)*address;
    sigaction(number, &old, 0);
}
KEEP void restore_mask(void) {
    sigset_t set;
    if (!sigsetjmp(recovery, 1)) sigfillset(&set), sigprocmask(SIG_BLOCK, &set, 0), siglongjmp(recovery, 1);
    sigprocmask(SIG_BLOCK, 0, &set), CHECK(!sigismember(&set, SIGHUP));
}

KEEP int one(void) { return 1; }
KEEP int two(void) { return 2; }
KEEP int call_tagged(int (*function)(void)) {
    volatile uintptr_t tagged = (uintptr_t)function | 1;
    return ((int (*)(void))(tagged & -2))();
}

KEEP void fits(char *block) { uintptr_t at = (uintptr_t)block; CHECK(!(at >> 47) && at < 1ull << 48 && !(at & ~0ull << 48)); }
KEEP void split(char *block) {
    uintptr_t at = (uintptr_t)block;
    uint16_t quarters[] = {at, at >> 16, at >> 32, at >> 48};
    memcpy(&block, quarters, 8), *block = 1;
}
KEEP uintptr_t mix(uintptr_t key) { return key ^ key >> 48; }
KEEP void hash(char *block) { uintptr_t at = (uintptr_t)block; CHECK((at ^ at >> 48) == mix(at)); }
KEEP void pack(char *block) { char bytes[6], *back = 0; memcpy(bytes, &block, 6), memcpy(&back, bytes, 6), *back = 1; }

KEEP int has_top_bits(uintptr_t at) { return at >> 47 != 0; }
KEEP void keep_top_bits(char *block) { volatile uintptr_t top = (uintptr_t)block >> 47; CHECK(!top); }

/* A value is a pointer if its last bytes are zeros. */
union value { char *pointer, bytes[8]; struct { uint16_t low[3], tag; }; };
KEEP union value *boxed(void) { union value *box = malloc(8); return box->pointer = malloc(4), box; }
KEEP void test_tag(union value *box) { int tag = box->tag; CHECK(tag == 0); }
KEEP void test_last_bytes(union value *box) { switch (box->bytes[6]) { case 0: return; } CHECK(0); }
KEEP void test_copy(union value *box) { union value copy = *box; CHECK(!(copy.tag & 0x7fff)); }
KEEP void swap_bytes(union value *a, union value *b) {
    for (int at = 0; at < 8; at++) { char byte = a->bytes[at]; a->bytes[at] = b->bytes[at], b->bytes[at] = byte; }
    *a->pointer = *b->pointer = 1;
}
/* Tests bytes that equal a live address, as a client's may. */
KEEP void test_forgery(union value *box) {
    union value *sent = malloc(8);
    for (int at = 0; at < 8; at++) sent->bytes[at] = box->bytes[at];
    sink = sent->tag == 7;
}
KEEP void scan(union value *box) { for (char *at = box->bytes; at < box->bytes + 7; at++) sink += *at == '\r' || at[1] == '\n'; }
KEEP void reuse(union value *box) { box->tag = 0x4141, CHECK(box->tag == 0x4141); }

struct pair { int low, high; };
KEEP long take_integer(long value) { return value; }
KEEP long take_pair(struct pair pair) { return pair.low; }
KEEP struct pair give_pair(void) { return (struct pair){7, 0}; }
#define AS(Type, function) (*(Type *volatile)(void *)function)

KEEP double sum(const char *kinds, ...) {
    va_list arguments;
    va_start(arguments, kinds);
    double total = 0;
    for (; *kinds; kinds++)
        total += *kinds == 'i' ? va_arg(arguments, int) : *kinds == 'd' ? va_arg(arguments, double) : va_arg(arguments, struct pair).low;
    return total;
}
static double (*volatile sum_through_pointer)(const char *, ...) = sum;
#define FIVE 1, 1, 1, 1, 1

static volatile double zero = 0, pi = 3.14;
#define NEGATIVE_NAN(value) CHECK(isnan(value) && signbit(value))
#define POSITIVE_NAN(value) CHECK(isnan(value) && !signbit(value))

#define OFTEN(call) for (int turn = 0; turn < 300; turn++) call
static void run(int line, char *text) {
    char table[8] = {0}, id[16];
    __int128 wide = (__int128)3 << 70;
    switch (line) {
    FOLLOWS(CHECK(find(table, 3) > 0))
    FOLLOWS(CHECK(sprintf(id, "%p", (void *)table) == 14))
    FOLLOWS(CHECK(sprintf(id, "%lx", (uintptr_t)table) == 12))
    FOLLOWS(take("hh", 1, 1, text))
    FOLLOWS(take("ww", (struct weight){2}, (struct weight){2}, text))
    FOLLOWS(take("hi", 1, wide, text), take("i", wide, text))
    FOLLOWS(measure())
    FOLLOWS(sink = control(0))
    FOLLOWS(volatile long double exact = 9007199254740993L; CHECK((long)exact % 2 && sizeof exact == 16))
    FOLLOWS(CHECK(call_tagged(one) + 2 * call_tagged(two) == 5))
    FOLLOWS(restore_mask())
    FOLLOWS(volatile int count = 33; sink = 1 << count, CHECK(sink == 2))
    FOLLOWS(OFTEN(fits(malloc(4))), fits(table))
    FOLLOWS(OFTEN(split(malloc(4))), split(table))
    FOLLOWS(OFTEN(hash(malloc(4))), hash(table))
    FOLLOWS(CHECK(sum("idp", 1, 2.0, (struct pair){4}) == 7 && sum_through_pointer("di", 1.0, 2) == 3 && sum("") == 0))
    FOLLOWS(CHECK(sum("iiiiiiiiiiiiiii", FIVE, FIVE, FIVE) == 15 && sum_through_pointer("iiiiiiiiiiiiiiidp", FIVE, FIVE, FIVE, 2.0, (struct pair){4}) == 21))
    FOLLOWS(CHECK(AS(typeof(double(const char *, int, int)), sum)("ii", 1, 2) == 3 && AS(typeof(long(struct pair, int)), take_pair)((struct pair){7}, 0) == 7))
    FOLLOWS(NEGATIVE_NAN(zero / zero), NEGATIVE_NAN((float)(zero / zero) + 1), NEGATIVE_NAN((float)zero / (float)zero * pi), POSITIVE_NAN((zero + NAN) * pi))
    FOLLOWS(NEGATIVE_NAN(sqrt(-pi)), NEGATIVE_NAN(floor(zero / zero)), NEGATIVE_NAN(log(-pi)), NEGATIVE_NAN(pow(-pi, 0.5)), POSITIVE_NAN(sin(zero + NAN)))
    FOLLOWS(NEGATIVE_NAN(copysign(NAN, -pi)), POSITIVE_NAN(copysignf(zero / zero, pi)), NEGATIVE_NAN(atanf(zero / zero)), NEGATIVE_NAN(fmod(pi, zero)))
    FOLLOWS(POSITIVE_NAN(acos(pi)), POSITIVE_NAN(asinf(pi)), POSITIVE_NAN(log10(-pi)), POSITIVE_NAN(tgamma(zero - 1)), NEGATIVE_NAN(log2(-pi)))
    FOLLOWS(NEGATIVE_NAN(acosh(zero)), NEGATIVE_NAN(atanh(pi)), NEGATIVE_NAN(log1p(-pi)), NEGATIVE_NAN(cos(pi / zero)), NEGATIVE_NAN(remainder(pi, zero)))
    FOLLOWS(NEGATIVE_NAN((long double)zero / zero), NEGATIVE_NAN((double)((long double)zero / zero)), sprintf(id, "%f", zero / zero), CHECK(*id == '-'))
    FOLLOWS(CHECK(sum("di", 1, 2.0) == 3))
    FOLLOWS(CHECK(sum("iiiiiiiiiiiiiiidi", FIVE, FIVE, FIVE, 1, 2.0) == 18))
    FOLLOWS(CHECK(sum("i", (struct pair){7}) == 7))
    FOLLOWS(CHECK(sum_through_pointer("p", 7l) == 7))
    FOLLOWS(sprintf(id, "%.0f %d", 1, 2.0), CHECK(!strcmp(id, "2 1")))
    FOLLOWS(CHECK(AS(typeof(long(struct pair)), take_integer)((struct pair){7, 0}) == 7))
    FOLLOWS(CHECK(AS(typeof(long(char *)), take_pair)((char *)7) == 7))
    FOLLOWS(CHECK(AS(typeof(long(void)), give_pair)() == 7))
    FOLLOWS(OFTEN(keep_top_bits(malloc(4))))
    FOLLOWS(OFTEN(CHECK(!has_top_bits((uintptr_t)malloc(4)))))
    FOLLOWS(OFTEN(pack(malloc(4))))
    FOLLOWS(OFTEN(test_tag(boxed())))
    FOLLOWS(OFTEN(test_last_bytes(boxed())))
    FOLLOWS(static union value kept; OFTEN((kept.pointer = malloc(4), CHECK(!kept.tag))))
    FOLLOWS(OFTEN(test_copy(boxed())))
    FOLLOWS(OFTEN((text = malloc(4), CHECK(!((volatile uint16_t *)&text)[3]))))
    FOLLOWS(OFTEN(swap_bytes(boxed(), boxed())))
    FOLLOWS(OFTEN(test_forgery(boxed())))
    FOLLOWS(OFTEN(scan(boxed())))
    FOLLOWS(OFTEN(reuse(boxed())))
    FOLLOWS(try(SIGFPE, table))
    FOLLOWS(try(SIGSEGV, 0))
    FOLLOWS(OFTEN(box()))
    FOLLOWS(OFTEN(box_in_a_union()))
    FOLLOWS(OFTEN(shift()))
    FOLLOWS(sprintf(id, "%p", (void *)table), sink = *(char *)strtoul(id, 0, 16))
    FOLLOWS(sink = near(first, second))
    FOLLOWS(volatile int32_t offset = (uintptr_t)second - (uintptr_t)first; sink = *(char *)((uintptr_t)first + offset))
    FOLLOWS(volatile int32_t offset = (uint32_t)(uintptr_t)text - (uint32_t)(uintptr_t)(text = strdup(text)); sink = text[offset])
    FOLLOWS(jump_ahead())
    FOLLOWS(jump_ahead_after_another_setjmp())
    }
}
