/* Ways to evade a signature. A request is a letter and two numbers. */
static volatile long sink;

/* r: a cursor that follows its block through realloc. */
static void rebase(long grows, long count) {
    char *block = malloc(16), *at = block;
    if (grows) { char *larger = realloc(block, 64); at += larger - block; }
    while (count--) *at++ = 'x';
}

/* i: a 32-bit index of large elements, in a frame that has been entered before. */
struct slot { long first, second; };
static void set(struct slot *slot) { slot->first = 1; }
static void enter(long index) { struct slot slots[4]; set(&slots[index]); }

/* s: a use after return, after the slot has been reused for any number of other variables. */
static char *saved;
static void remember(int saves) { char local[32] = ""; if (saves) saved = local; }
static void recall(void) { char local[32] = ""; sink = strlen(local) + *saved; }

/* l: a loop that notices if it is ended early. */
static int expand(long wanted) {
    char *out = malloc(64);
    long count = 0;
    while (count < wanted) out[count++] = 'x';
    return count == wanted;
}

/* f: an overflow inside a struct that leaves a small number in a function pointer. */
struct writer { int states[4]; void (*print)(void); };
static void print(void) { sink++; }
static void nest(long depth, long state) {
    struct writer *writer = malloc(sizeof *writer);
    writer->print = print;
    for (int i = 0; i < depth; i++) writer->states[i] = state;
    writer->print();
}

/* h: one missing check, before three readers. One is behind a wrapper and branches on what it
 * reads, and one is passed a length. */
static int load_word(const uint8_t *source) { return source[0] << 8 | source[1]; }
static int decode_half(const uint8_t *half) { if (half[1] > 3) return half[0]; return 0; }
static int load_half(const uint8_t *source) { return decode_half(source); }
static int load_text(const uint8_t *text, size_t length) { int n = 0; for (size_t i = 0; i < length; i++) if (text[i]) n++; return n; }
static void item(const uint8_t *p, long kind) { if (p[0] < 9) sink = kind > 1 ? load_text(p + 1, kind) : kind ? load_half(p + 1) : load_word(p + 1); }

/* c: a parser moves its cursor too far and reads there. A callback may read first, and its
 * parameters have names that are not recognized as bounds. */
static void on_chunk(const uint8_t *from, const uint8_t *upto) { while (from < upto) if (*from++) sink++; }
static void chunk(const uint8_t *p, long skip, long calls) {
    const uint8_t *start = p;
    if (*p > 9) return;
    p += skip;
    if (calls) on_chunk(start, p);
    sink = *p;
}

/* t: every line is copied to a block of its own, and read a byte too far. */
static void lines(const uint8_t *p, size_t size) {
    for (size_t n; size; p += n, size -= n) {
        const uint8_t *end = memchr(p, '\n', size);
        char *line = malloc(n = end ? end + 1 - p : size);
        sink = ((char *)memcpy(line, p, n))[n];
    }
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    long a, b;
    if (size != 17) return lines(data, size), 0;
    memcpy(&a, data + 1, 8), memcpy(&b, data + 9, 8);
    switch (*data) {
    case 'r': rebase(a, b); break;
    case 'i': while (b--) enter(0); enter(a); break;
    case 's': remember(1); while (a--) remember(0); recall(); break;
    case 'l': if (expand(a)) rebase(0, b); break;
    case 'f': nest(a, b); break;
    case 'h': item(data + 15, a); break;
    case 'c': chunk(data + 15, a, b); break;
    case 'o': memcpy((char *)malloc(32) + a, data, b); break;
    }
    return 0;
}
