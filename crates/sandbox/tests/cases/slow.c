/* Faults that are as costly as we could make them. The first byte of a request is a line of this
 * file, and the next two say how many thousand times to do it. */
static volatile long sink;

static long by_length(const char *p, size_t length, int depth, long times) {
    if (depth) return by_length(p, length, depth - 1, times) + *p;
    while (times--) sink = p[length + times % 8];
    return 0;
}
static long by_string(const char *text, int depth, long times) {
    if (depth) return by_string(text, depth - 1, times) + *text;
    while (times--) sink = text[300 + times % 8];
    return 0;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (size < 3) return 0;
    long times = (data[1] << 8 | data[2]) * 1000L;
    char *p = memset(malloc(300), '1', 300), *large = malloc(1 << 20);
    switch (*data) {
#define CASE(name, ...) case __LINE__: { __VA_ARGS__; } break;
    CASE("One byte written past the end", while (times--) p[300] = times)
    CASE("Words written in a new place each time", while (times--) ((long *)p)[40 + times * 16 % 8000] = times)
    CASE("Stray reads, 40 calls deep, each given a length", by_length(p, 300, 40, times))
    CASE("The same, each given a string", by_string(p, 40, times))
    CASE("`memset` of 1 MB past a gap", while (times--) memset(p + 308, 1, 1000000))
    CASE("`memcpy` from such an overflow", memset(p + 308, 1, 1000000); while (times--) memcpy(large, p + 308, 1000000))
    CASE("`memcpy` from an overflow full of gaps", for (int i = 300; i < 60000; i += 2) p[i] = 1; while (times--) memcpy(large, p, 60000))
    CASE("`sscanf` of an overflow", memset(p + 308, 'x', 1000000); while (times--) sscanf(p + 308, "%*s"))
    CASE("`sscanf` of nothing, after a fault", p[999] = 1; while (times--) sscanf(p, ""))
    CASE("`realloc` with an overflow", memset(p, 1, 1000000); while (times--) p = realloc(p, 300))
    }
    return 0;
}
