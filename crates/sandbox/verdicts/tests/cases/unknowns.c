/* What a program does with the bytes that it reads outside an object. A request is the line of a case. */
#include <ctype.h>
#include <pthread.h>
#include <sys/uio.h>

#define KEEP __attribute__((noinline)) static
static volatile long sink;

/* Returns the end of a block. */
static uint8_t *beyond(void) { return (uint8_t *)memset(malloc(8), 't', 8) + 8; }
KEEP unsigned two(void) { return *(uint16_t *)beyond(); }
KEEP void expect(unsigned number) { if (number == 0x1234) sink++; }
static unsigned (*volatile indirect)(void) = two;
static int by_chance(const void *a, const void *b) { return two() == 0x1234; }
static void *in_thread(void *number) { return expect(*(unsigned *)number), NULL; }
struct triple { long a, b, c; };
KEEP void by_value(struct triple all) { expect(all.c); }
__attribute__((no_sanitize("address"))) static long length(const char *text) {
    const char *at = text;
    for (uint64_t word; word = *(uint64_t *)at, !((word - 0x0101010101010101) & ~word & 0x8080808080808080);) at += 8;
    return at - text + strlen(at);
}

#define CASE(...) case __LINE__: { __VA_ARGS__; } break;
/* It uses none of those bytes, or just one. */
#define CHECKED CASE
/* It uses several. No guess leads to a fault, but that is no proof. */
#define UNCHECKED CASE

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    uint8_t *end = beyond();
    char copy[32] = "", other[32] = "text";
    switch (*data) {
    CHECKED(for (int i = 0; i < 5000; i++) expect(*(uint16_t *)(beyond() - 1) & (size ? 0xff : 0xffff)))
    CHECKED(for (int i = 0; i < 4; i++) sink += end[i]; snprintf(other, 9, "%zu", size); sscanf(other, "%s", copy))
    CHECKED(sink = indirect() * 31 + two())
    CHECKED(expect((uint16_t)(two() << 16 * size)))
    CHECKED(memcpy(copy, end - 8, 16); expect(copy[7]); sink = strlen(other))
    CHECKED(memcpy(copy, end - 8, 16); memset(copy + 8, 0, 8); sink = strlen(copy))
    CHECKED(for (int i = 0; i < 1000; i++) expect(length(strdup("a short text"))))
    CHECKED(sink = two(); memcpy(copy, end - 8, size - 1))
    CHECKED(*end = 0; expect(strlen((char *)end - 8)))
    CHECKED(if (*end == ' ') sink++; if (*end == '\t' || isdigit(*end)) sink++)
    CHECKED(expect(*(uint16_t *)(end - 1)))
    CHECKED(expect(memcmp(end - 1, "t!", 2)))
    UNCHECKED(if (two() == 0x1234) sink++)
    UNCHECKED(expect(indirect()))
    UNCHECKED(expect(*(uint32_t *)(end - 2)))
    UNCHECKED(sink = *(uint16_t *)end & 0; expect(*(uint16_t *)end))
    UNCHECKED(if (end[0] == 'O' && end[size] == 'K') sink++)
    UNCHECKED(expect(((two() ^ 0x1234) - 1) >> 31))
    UNCHECKED(expect(two() * 0x10001 >> 24))
    UNCHECKED(expect((long)(int16_t)two() >> 40))
    UNCHECKED(expect(__builtin_bswap32(two()) >> 16))
    UNCHECKED(sink = other[two() == 0x1234])
    UNCHECKED(sink = two(); expect(sink))
    UNCHECKED(volatile float number = *(float *)end)
    UNCHECKED(expect(memcmp(end, "OK", 2)))
    UNCHECKED(memcpy(copy, end, 2); memmove(copy + 1, copy, 2); expect(*(uint16_t *)(copy + 1)))
    UNCHECKED(memcpy(copy, end, 2); expect(strcmp(copy, "OK")))
    UNCHECKED(memcpy(copy, end, 2); char *text = copy; strsep(&text, ","))
    UNCHECKED(uint16_t *kept = malloc(2); *kept = two(); kept = realloc(kept, 4000); expect(*kept))
    UNCHECKED(struct triple all = {1, 2, two()}; by_value(all))
    UNCHECKED(qsort(other, 2, 1, by_chance))
    UNCHECKED(pthread_t thread; unsigned number = two(); pthread_create(&thread, 0, in_thread, &number); pthread_join(thread, 0))
    UNCHECKED(expect(__atomic_exchange_n((uint16_t *)end, 0, __ATOMIC_RELAXED)))
    UNCHECKED(int before = *end; sink = (long)malloc(8); expect(before == *end))
    }
    return 0;
}
