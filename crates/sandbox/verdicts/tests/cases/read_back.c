/* A first fault whose bytes are read back, and a second bug that is reached only if they are right.
 * A request is a line of this file, and a byte that asks for the second bug. */
#include <malloc.h>

static char second[4];
static int by_value(const void *a, const void *b) { return *(const int *)a - *(const int *)b; }
static char *block(size_t size, const char *text) { return memcpy(calloc(size, 1), text, strlen(text)); }
struct pair { int first, second, third; };

/* Each frame overflows its own array. */
static int nest(int depth, int at) {
    char own[4];
    own[at] = depth;
    return (!depth || nest(depth - 1, at)) && own[at] == depth;
}

static int reads_back(int line) {
    char *a = calloc(6, 1), *b = calloc(6, 1), *end;
    volatile int four = 4, ten = 10;
    switch (line) {
#define CASE(...) case __LINE__: { __VA_ARGS__; }
    CASE(*(int *)(a + 4) = 0x01020304; return a[4] == 4 && a[7] == 1)
    CASE(char own[6]; *(int *)(own + four) = 0x01020304; return own[4] == 4 && own[four + 3] == 1)
    CASE(*(struct pair *)a = (struct pair){1, 2, 3}; *(struct pair *)b = *(struct pair *)a; return ((struct pair *)b)->third == 3)
    CASE(a = block(6, "one, two: 3"); return memmem(a, 11, "two", 3) == a + 5)
    CASE(int *all = malloc(8); for (int i = 0; i < four; i++) all[i] = 9 - i; qsort(all, four, 4, by_value); return all[0] == 6 && all[3] == 9)
    CASE(memcpy(b, block(6, "0123456789"), ten); return b[9] == '9')
    CASE(a = block(6, "0123456789"); memmove(a + 2, a, ten); return a[11] == '9' && a[6] == '4')
    CASE(return strtod(block(6, "1.0625e+2;"), &end) == 106.25)
    CASE(a = block(6, "01234567;9"); return rawmemchr(a, ';') == a + 8)
    CASE(a[ten] = 1; return malloc_usable_size(a) == 6)
    CASE(a[-four] = 7; return a[-four] == 7)
    CASE(a[ten] = 7, a[ten + 4] = 8; a = realloc(a, 12); return a[10] == 7 && a[ten + 4] == 8)
    CASE(a = block(40, "................text"); free(a); a[ten + 10] = 's'; return strlen(a + 16) == 5 && !memcmp(a + 16, "texts", 5)) /* gone */
    CASE(a = block(40, "................text"); free(a); a[20] = 0; for (int i = 0; i < 20000; i++) calloc(40, 1); b = block(40, "................kept"); free(b); calloc(40, 1); return b[16] == 'k') /* gone */
    CASE({ char inner[8] = "text"; a = inner; } return *a == 't' && strlen(a) == 4) /* gone */
    CASE(return nest(2, four))
    CASE(a = malloc(1 << 30); int *far = (int *)(a + (1 << 29) + 254); *far = 7; a = realloc(a, 1 << 30); return b[ten] = 1, *(int *)(a + (1 << 29) + 254) == 7)
    CASE(a[ten << 16] = 7; return a[ten << 16] == 7)
    CASE(int i = 0; for (; i < 500 * ten; i++) a[i] = 1; return a[4999] == 1)
    }
    return 1;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (size >= 2 && reads_back(data[0])) second[data[1]] = 1;
    return 0;
}
