/* A first fault whose bytes are read back, and a second bug that is reached only if they are right.
 * A request is a line of this file, a byte that asks for the second bug, and a script. */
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

/* Runs the script on two objects, of which it uses bytes -8 to 63, and sums up all that it saw. */
static uint64_t play(char *a, char *b, const uint8_t *script, size_t size) {
    uint64_t sum = 0;
    char text[80], *found;
    for (; size >= 4; size -= 4, script += 4) {
        char *p = (script[0] & 1 ? a : b) + script[1] % 32 - 8, *q = (script[0] & 2 ? a : b) + script[2] % 32 - 8;
        size_t n = script[3] % 24;
        uint64_t seen = 0, word = 0x3132333435363738 + script[3] % 8 * 0x0100010001000100;
        switch (script[0] / 4 % 20) {
        case 0: *p = '0' + n % 10; break;
        case 1: memcpy(p, &word, 2); break;
        case 2: *(uint32_t *)p = word; break;
        case 3: *(uint64_t *)p = word; break;
        case 4: *(struct pair *)p = *(struct pair *)q; break;
        case 5: memset(p, '0' + n % 10, n); break;
        case 6: memmove(p, q, n); break;
        case 7: sprintf(p, "%zu.5e1", n); break;
        case 8: p[n] = 0, qsort(p, n / 4, 4, by_value); break;
        case 9: __atomic_fetch_xor(p, 1, __ATOMIC_RELAXED); break;
        case 10: memcpy(&seen, p, 8); break;
        case 11: seen = memcmp(p, q, n); break;
        case 12: seen = (found = memchr(p, *q, n)) ? found - p : -1; break;
        case 13: seen = (found = memrchr(p, '0' + n % 10, n)) ? found - p : -1; break;
        case 14: seen = (found = memmem(p, n, q, 2)) ? found - p : -1; break;
        case 15: seen = strlen(p) + strspn(q, "123") + (char *)rawmemchr(p, 0) - p; break;
        case 16: seen = strtod(p, &found) > 1234.5, seen += 2 * (found - p); break;
        case 17: sscanf(p, "%9lu", &seen); break;
        case 18: seen = sprintf(text, "%.*s", (int)n, p), seen += !strncmp(text, q, n); break;
        case 19: seen = (found = strrchr(p, '5')) ? found - p : atol(q); break;
        }
        sum = sum * 31 + seen;
    }
    for (int i = 0; i < 72; i++) sum = sum * 31 + *(char *)memcpy(text, a + i - 8, 1 + !size) + 7 * *(char *)memmove(text, b + i - 8, 1 + !size);
    return sum;
}
static char *roomy(void) { return (char *)calloc(100, 1) + 8; }
static char *freed(void) { char *p = roomy(); free(p - 8); return p; }

static int reads_back(int line, const uint8_t *script, size_t size) {
    char *a = calloc(6, 1), *b = calloc(6, 1), local[6] = {0}, *end;
    static char global[7];
    volatile int four = 4, ten = 10;
    switch (line) {
#define CASE(...) case __LINE__: { __VA_ARGS__; }
#define PLAY(a, b) CASE(return play(a, b, script, size) == play(roomy(), roomy(), script, size))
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
    PLAY(calloc(5, 1), calloc(12, 1))
    PLAY(local, global)
    PLAY(freed(), a)
    PLAY((char *)calloc(1 << 30, 1) + (1 << 29) - 12, roomy())
    }
    return 1;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (size >= 2 && reads_back(data[0], data + 2, size - 2)) second[data[1]] = 1;
    return 0;
}
