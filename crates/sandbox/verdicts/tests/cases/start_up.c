/* A server that builds its state at start-up. Each request first checks that the state is intact, and
 * over-reads if it is not. Then it spoils that state, in the way that its first byte chooses. */
#include <sanitizer/asan_interface.h>

enum { TABLE_BYTES = 64 << 20, SPOTS = 5 };
static const size_t spots[SPOTS] = {0, 1020, 4099, 33 << 20, TABLE_BYTES - 5000};
static char *table, *name, *freed, *arena, zeroed[3000], greeting[] = "hello";
static long starts;

__attribute__((constructor)) static void construct(void) { starts++; }

int LLVMFuzzerInitialize(int *count, char ***words) {
    /* This is far more than any request's budget. */
    for (volatile long turn = 0; turn < 20000000;) turn++;
    table = calloc(1, TABLE_BYTES), name = strdup("example"), arena = malloc(64), freed = malloc(8);
    for (int spot = 0; spot < SPOTS; spot++) table[spots[spot] + 4999] = 1;
    ASAN_POISON_MEMORY_REGION(arena + 32, 32);
    free(freed);
    return starts++, 0;
}

static int is_intact(void) {
    for (int spot = 0; spot < SPOTS; spot++)
        for (int at = 0; at < 900; at++)
            if (table[spots[spot] + at] || table[spots[spot] + 2000 + at] || table[spots[spot] + 4999] != 1) return 0;
    char *fresh = calloc(1, 100);
    arena[31] = 0;
    return starts == 2 && !zeroed[2999] && !fresh[99] && !strcmp(greeting, "hello") && !strcmp(name, "example");
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    /* A copy of a long request gets a fixed address, which must be cleared too. */
    char *copy = calloc(1, size);
    if (copy[0] || copy[size - 1]) return data[size];
    free(memcpy(copy, data, size));
    if (!is_intact()) return data[size];
    starts++, zeroed[2999] = 1, greeting[0] = 'j', memset(calloc(1, 100), 1, 100);
    for (int spot = 0; spot < SPOTS; spot++) {
        char *at = table + spots[spot];
        if (*data == 's') memcpy(at, &(long){-1}, 8);
        if (*data == 'f') memset(at, 1, 4000);
        if (*data == 'c') memcpy(at, data, size);
        if (*data == 'p') sprintf(at, "%f", 1.5);
    }
    switch (*data) {
    case 'F': free(name); break;
    case 'R': name = realloc(name, 9), name[0] = 0; break;
    case 'P': ASAN_POISON_MEMORY_REGION(arena, 32), ASAN_UNPOISON_MEMORY_REGION(arena + 32, 32); break;
    case 'X': abort();
    case '1': memset(name, 1, 100); break;
    case '2': return *freed;
    case '3': return arena[32];
    case '4': return table[TABLE_BYTES];
    }
    return 0;
}
