/* Code that reads the top two bytes of a pointer from memory. On x86-64 Linux they are zeros. */
#include <stdatomic.h>

union value { char *pointer; uintptr_t number; unsigned char bytes[8]; uint16_t quarters[4]; uint32_t halves[2]; };

KEEP int byte_at(const void *bytes, int index) { return ((const volatile unsigned char *)bytes)[index]; }
KEEP void require_zeros(const void *word) { CHECK(!byte_at(word, 6) && !byte_at(word, 7)); }

KEEP void copy_bytes(void *to, const void *from, int size) {
    for (int at = 0; at < size; at++) { int byte = ((const char *)from)[at]; ((volatile char *)to)[at] = byte; }
}
KEEP void put_number(union value *box, uintptr_t number) { box->number = number; }
KEEP uint64_t word_at(const void *bytes) { uint64_t word; return memcpy(&word, bytes, 8), word; }
KEEP void take(union value box) { require_zeros(&box); }
static int order(const void *a, const void *b) { return 1; }

/* An earlier call leaves pointers on the stack, where these arguments then go. */
KEEP void litter(char *block) { char *volatile many[64]; for (int at = 0; at < 64; at++) many[at] = block; require_zeros("\0\0\0\0\0\0\0"); }
KEEP void take_numbers(int count, ...) {
    va_list arguments;
    va_start(arguments, count);
    while (count--) CHECK(va_arg(arguments, long) == -1);
}
KEEP void pass_numbers(void) { take_numbers(3, -1l, -1l, -1l); }

/* The sandbox's first 128 objects have no top bytes. */
#define TEN(name) name##0, name##1, name##2, name##3, name##4, name##5, name##6, name##7, name##8, name##9
#define FIFTY(name) TEN(name##0), TEN(name##1), TEN(name##2), TEN(name##3), TEN(name##4)
static const char FIFTY(a), FIFTY(b), FIFTY(c);
static const char *const constants[] = {FIFTY(&a), FIFTY(&b), FIFTY(&c)};
static char target;
static struct __attribute__((packed)) { char kind, *pointer; } initialized = {1, &target};

static volatile uint64_t flags[] = {0, 0x01010200};

/* Makes the second replay happen, and changes nothing. */
#define LOOK (sink = byte_at(box, 6))

static void run(int line, char *text) {
    for (int turn = 0; turn < 300; turn++) text = strdup(constants[turn % 150]);
    union value *box = calloc(64, 8), *other = calloc(64, 8), local;
    volatile size_t size = 64 * 8;
    box->pointer = text;
    switch (line) {
    FOLLOWS(require_zeros(box))
    FOLLOWS(CHECK(!memcmp(box->bytes + 6, "\0", 2)))
    FOLLOWS(CHECK(strlen((char *)box->bytes + 6) == 0))
    FOLLOWS(CHECK(memchr(box->bytes + 6, 0, 1)))
    FOLLOWS(CHECK(box->halves[1] < 1 << 16))
    FOLLOWS(CHECK(!word_at(box->bytes + 6)))
    FOLLOWS(local.pointer = (char *)&local; CHECK(!local.quarters[3]))
    FOLLOWS(take(*box))
    FOLLOWS(memcpy(other, box, size), require_zeros(other))
    FOLLOWS(memmove(box->bytes + 3, box, size - 3), require_zeros(box->bytes + 3))
    FOLLOWS(copy_bytes(other, box, 8), require_zeros(other))
    FOLLOWS(other->number = box->number, require_zeros(other))
    FOLLOWS(put_number(other, (uintptr_t)text), require_zeros(other))
    FOLLOWS(require_zeros(realloc(box, 1 << 16)))
    FOLLOWS(box[1] = *box, qsort(box, 2, 8, order), require_zeros(box))
    FOLLOWS(atomic_exchange((char *_Atomic *)other, text), require_zeros(other))
    FOLLOWS(char **many = malloc(8 << 14); for (int at = 0; at < 1 << 14; at++) many[at] = text; require_zeros(box))
    FOLLOWS(require_zeros(initialized.kind + (char *)&initialized))
    FOLLOWS(other->pointer = (char *)malloc(100 << 20) + (90 << 20), require_zeros(other))
    FOLLOWS(other->pointer = text - 10000, require_zeros(other))
    FOLLOWS(*(volatile double *)other = *(volatile double *)box, require_zeros(other))
    /* A pointer that is copied in pieces must survive the second replay. */
    FOLLOWS(copy_bytes(other, box, 8), *other->pointer = 0)
    FOLLOWS(other->halves[0] = box->halves[0], other->halves[1] = box->halves[1], *other->pointer = 0)
    FOLLOWS(put_number(other, box->number), LOOK, *other->pointer = 0)
    /* Every kind of write ends a pointer, so that the second replay reads what was written. */
    FOLLOWS(LOOK, box->quarters[3] = 0xffff, CHECK(byte_at(box, 6) == 255))
    FOLLOWS(LOOK, put_number(box, -1), CHECK(byte_at(box, 6) == 255))
    FOLLOWS(LOOK, box->pointer = (char *)-1, CHECK(byte_at(box, 6) == 255))
    FOLLOWS(LOOK, *(double *)box = 0x1.fp0, CHECK(byte_at(box, 6) == 255))
    FOLLOWS(LOOK, memset(box, 255, size), CHECK(byte_at(box, 6) == 255))
    FOLLOWS(LOOK, memset(other, 255, size), *box = *other, CHECK(byte_at(box, 6) == 255))
    FOLLOWS(LOOK, litter(text), pass_numbers())
    FOLLOWS(LOOK, litter((char *)&local), sprintf((char *)box, "%.9f", 7.777777777), CHECK(!strcmp((char *)box, "7.777777777")))
    /* From three bytes earlier, these flags look like the upper half of an address. nginx has them. */
    FOLLOWS(LOOK, CHECK(flags[1] == 0x01010200))
    /* The last byte is zero here too. */
    FOLLOWS(box->bytes[7] = 0, CHECK(!box->bytes[7]))
    /* A walk that tests a top byte of each word, of which one is a pointer. */
    FOLLOWS(for (union value *at = box; at < box + 64; at++) sink += at->bytes[6] == '\n')
    }
}
