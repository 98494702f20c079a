/* Overflows inside a struct that spoil a length. A request is a line of this file, and the key. */
static volatile long sink;
struct line { int kind; char key[12]; size_t length; char rest[40]; };
struct first { char key[12]; size_t length; char rest[40]; };
static struct line global;
static struct first foremost;

static void copy(char *to, const char *from) { while (*from) *to++ = *from++; }
static void copy_both(const char *from, char *other, char *to) { *other = 0, memcpy(to, from, strlen(from)); }
static void read_length(size_t *length, char *key) { *key = 0, *length = 4; }
static int mem_read(int bank, int address, int size) { return bank + address + size; }
static void reset(void *record, size_t size) { memset(record, 0, size); }
static char *other_bug(size_t n) { return memset(malloc(4), 0, n); }

/* A key that runs right through the length is refused, so its only fault is on the struct. */
#define USE(record) if (!((record).length >> 56)) { char out[8]; sink = *(char *)memset(out, 0, (record).length); }
#define CASE(...) case __LINE__: { __VA_ARGS__; } break;
#define BUG(record, ...) CASE((record).length = 4; __VA_ARGS__; USE(record))
#define HEAP(...) CASE(struct line *line = calloc(1, sizeof *line); __VA_ARGS__; USE(*line))
#define LOCAL(...) CASE(struct line line = {0}; __VA_ARGS__; USE(line))
/* These write across the edge on purpose, or seem to, and then have an unrelated bug. */
#define IDIOM(...) CASE(struct first *one = calloc(1, sizeof *one); __VA_ARGS__; other_bug(n))

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char text[256] = "";
    size_t n = size - 1;
    if (n > 255) return 0;
    memcpy(text, data + 1, n);
    switch (*data) {
    HEAP(memcpy(line->key, text, n))
    HEAP(strcpy(line->key, text))
    HEAP(for (size_t i = 0; i < n; i++) line->key[i] = text[i])
    HEAP(for (size_t i = 0; i < n; i++) strncat(line->key, text + i, 1))
    HEAP(memcpy(line->key, text, 12); memcpy(line->key + 12, text, n - 12))
    HEAP(sprintf(line->key, "%s", text))
    HEAP(sscanf(text, "%s", line->key))
    HEAP(copy(line->key, text))
    HEAP(copy_both(text, global.key, line->key))
    HEAP(char *at = line->key; for (char *from = text; *from;) *at++ = *from++)
    HEAP(for (size_t i = 0; i < n; i += 4) memcpy(line->key + i, text + i, 4))
    HEAP(int *at = (int *)line->key; for (size_t i = 0; i < n; i += 4) *at++ = *(int *)(text + i))
    LOCAL(memcpy(line.key, text, n))
    LOCAL(for (size_t i = 0; i < n; i++) line.key[i] = text[i])
    BUG(global, memcpy(global.key, text, n))
    BUG(global, for (size_t i = 0; i < n; i++) global.key[i] = text[i])
    BUG(foremost, strcpy(foremost.key, text))
    BUG(foremost, for (size_t i = 0; i < n; i++) foremost.key[i] = text[i])
    IDIOM(strcpy(one->key, "short"); memset(one, 0, sizeof *one))
    IDIOM(memset(one->key, 0, 20); memset(&foremost, 0, sizeof foremost))
    IDIOM(read_length(&one->length, one->key))
    IDIOM(char *at = one->key; *at = 0; one->length = 1; *one = foremost)
    IDIOM(char *at = one->key; *at = 0; memset(one, 0, sizeof *one))
    IDIOM(struct { char first[8], second[8]; } pair = {"name"}; strcpy(pair.second, pair.first))
    IDIOM(reset(&foremost, sizeof foremost); sink = mem_read(n, n, 4))
    IDIOM(memcpy(one->key, text, 20 + n % 2))
    }
    return 0;
}
