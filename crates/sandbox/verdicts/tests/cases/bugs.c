/* Bugs that are hard to name. A request is a run of records: a letter, a 16-bit length, and data. */
static volatile long sink;
static char reply[24];

static void *allocate(size_t size) { void *block = malloc(size); if (!block) abort(); return block; }
static void copy(uint8_t *to, const uint8_t *from, size_t n) { while (n--) *to++ = *from++; }
static unsigned read_u16(const uint8_t *p) { return p[0] << 8 | p[1]; }
static long sum_bytes(const uint8_t *p, size_t n) { long sum = 0; while (n--) sum += *p++; return sum; }
static long sum_words(const uint8_t *p, size_t n) { long sum = 0; while (n--) sum += read_u16(p), p += 2; return sum; }

/* a, b: two bugs that share an allocator and a copy routine. */
static void first_copy(const uint8_t *p, size_t n) { copy(allocate(8), p, n); }
static void second_copy(const uint8_t *p, size_t n) { copy(allocate(8), p, n); }

/* c: one bug with stores in three functions, the C library among them. */
static void put_upper(size_t at, int c) { if (c > 'Z') reply[at] = c - 32; else reply[at] = c; }
static void many_stores(const uint8_t *p, size_t n) {
    if (n && *p == '!') memcpy(reply, p, n);
    else if (n && *p == '%') sprintf(reply, "%.*s", (int)n, p);
    else for (size_t i = 0; i < n; i++) put_upper(i, p[i]);
}

/* d: an index that lands anywhere, other live blocks included. */
static void far_index(const uint8_t *p, size_t n) {
    char *table = calloc(16, 1);
    for (int i = 0; i < 50; i++) sink = (long)calloc(16, 1);
    if (n >= 3 && p[2]) table[(int16_t)read_u16(p)] = 1;
    else if (n >= 3) sink = table[(int16_t)read_u16(p)];
}

/* e, f: two over-reads of the request, through shared helpers. */
static void trusted_count(const uint8_t *p, size_t n) { if (n >= 2) sink = p[1] ? sum_words(p, p[0]) : sum_bytes(p, p[0]); }
static void trusted_offset(const uint8_t *p, size_t n) { if (n >= 1) sink = read_u16(p + p[0]); }

/* g: one bug in a decoder, however deep and from wherever it is called. */
static char *decode(const uint8_t *p, size_t n) {
    char *out = allocate(n + 1), *at = out;
    for (size_t i = 0; i < n; i++) if (p[i] == '&') *at++ = '&', *at++ = '&'; else *at++ = p[i];
    *at = 0;
    return out;
}
static void nested(const uint8_t *p, size_t n) {
    if (n && *p == '(') nested(p + 1, n - 1);
    else if (n && *p == 'k') sink = strlen(decode(p + 1, n - 1));
    else sink = *decode(p, n);
}

/* h: a routine that is told the size and is off by one, whichever array it fills. */
static void read_word(char *to, size_t size, const uint8_t *p, size_t n) {
    size_t i = 0;
    for (; i < n && i < size && p[i] != ' '; i++) to[i] = p[i];
    to[i] = 0;
}
static void two_words(const uint8_t *p, size_t n) {
    char user[8], host[12];
    if (n && *p == 'u') read_word(user, sizeof user, p, n), sink = strlen(user);
    else read_word(host, sizeof host, p, n), sink = atoi(host);
}

/* i: a buffer that grows one byte too late, after any number of moves. */
static void grow(const uint8_t *p, size_t n) {
    size_t size = 4, used = 0;
    char *buffer = malloc(size);
    for (; n--; used++) {
        if (used == size && *p != '!') buffer = realloc(buffer, size *= 2);
        buffer[used] = *p++;
    }
}

/* j: a block that is freed in two ways and used in two. */
static void drop(void *block) { free(block); }
static void stale(const uint8_t *p, size_t n) {
    char *session = strdup("session");
    if (n == 2 && p[0] == 'q') drop(session);
    if (n == 2 && p[0] == 'x') free(session);
    if (n == 2 && p[1] == 'w') *session = 1; else sink = strlen(session);
}

/* k: recursion with no limit. */
static long descend(const uint8_t *p, size_t n) {
    char name[1000];
    snprintf(name, sizeof name, "%d", *p);
    return n > 1 ? descend(p + 1, n - 1) + name[0] : 0;
}

/* l: an overrun that would natively overwrite the loop's own state, and a search with no end. */
static void smash(const uint8_t *p, size_t n) {
    uint8_t small[4];
    copy(small, p, n);
    for (const uint8_t *at = small; n > 4 && *at != ';'; at++) sink++;
}

/* m: a buffer that is on the stack, on the heap, or replaced in another function. */
struct holder { uint8_t *bytes; };
static void replace(struct holder *holder) { uint8_t *larger = malloc(9); holder->bytes = larger; }
static void store(struct holder *holder, const uint8_t *p, size_t n) {
    uint8_t local[8];
    holder->bytes = n && *p == 's' ? local : malloc(8);
    if (n && *p == 'r') replace(holder);
    copy(holder->bytes, p, n);
}

/* n: one early free, of nodes that two constructors make. */
static int *new_leaf(void) { return calloc(1, sizeof(int)); }
static int *new_branch(void) { return calloc(3, sizeof(int)); }
static void prune(const uint8_t *p, size_t n) { int *node = n % 2 ? new_leaf() : new_branch(); free(node); sink = *node; }

/* o: a 64-bit index. p: no bug, though the index goes from one block to another. */
static void huge_index(const uint8_t *p, size_t n) { long *table = calloc(2, 8); if (n == 1) sink = table[1ull << *p % 61]; }
static void rebase(const uint8_t *p, size_t n) { char *old = malloc(8), *new = realloc(old, 99); old[new - old + 50] = 1; old += new - old; old[50] = 1; }

/* q: a distance back into a window that may not exist yet. */
static void look_back(const uint8_t *p, size_t n) {
    char *window = n % 2 ? calloc(8, 1) : NULL, copied[2];
    if (n > 1) memcpy(copied, window - n, n % 2 + 1); else sink = window[-1];
}

/* r: a 32-bit length that loops obey, one of them around a shorter one. */
static void runaway(const uint8_t *p, size_t n) {
    uint8_t *items = malloc(8);
    uint32_t count = n ? *p << 24 : 0;
    if (n == 1) for (uint32_t i = 0; i < count; i++) items[i] = i;
    else if (n == 2) for (uint32_t i = 0; i < count; i++) copy(items + 2 * i, p, 2);
    else if (n == 3) do sink += *items++; while (--count);
}

/* s: an overflow that spoils a pointer in its struct, and may or may not leave the struct. */
struct account { uint8_t name[16]; char *role, *note; };
static void describe(struct account *account) { sink = strlen(account->role); free(account->note); }
static void spoil(const uint8_t *p, size_t n) {
    struct account *account = malloc(sizeof *account);
    account->role = "guest", account->note = 0;
    copy(account->name + (n && *p == 'n' ? 24 : 0), p, n);
    describe(account);
}

/* A, B: two over-reads of the request, through a shared wrapper around memcpy. */
static void take(uint8_t *to, const uint8_t *from, size_t n) { memcpy(to, from, n); }
static void echo(const uint8_t *p, size_t n) { uint8_t out[256]; if (n) take(out, p, *p); }
static void relay(const uint8_t *p, size_t n) { uint8_t out[256]; if (n) take(out, p, *p); }

/* C: like h, for blocks on the heap. */
static void fill_word(char *to, size_t size, const uint8_t *p, size_t n) {
    size_t i = 0;
    for (; i < n && i < size && p[i] != ' '; i++) to[i] = p[i];
    to[i] = 0;
}
static void two_blocks(const uint8_t *p, size_t n) {
    char *user = malloc(8);
    char *host = calloc(1, 12);
    if (n && *p == 'u') fill_word(user, 8, p, n); else fill_word(host, 12, p, n);
}

/* D: one length that is not checked, and three handlers that believe it. E, F: two more such
 * lengths, given to one of those handlers. */
static void count_commas(const uint8_t *p, size_t length) { while (length--) if (*p++ == ',') sink++; }
static void count_digits(const uint8_t *p, const uint8_t *end) { for (; p < end; p++) if (*p - 48u < 10) sink++; }
static void last_byte(const uint8_t *body, int body_len) { if (body_len && body[body_len - 1]) sink++; }
static void dispatch(const uint8_t *p, size_t n) {
    static void (*volatile table[])(const uint8_t *, int) = {last_byte};
    if (n != 2) return;
    if (p[1] == 0) count_commas(p, *p); else if (p[1] == 1) count_digits(p, p + *p); else table[0](p, *p);
}
static void row(const uint8_t *p, size_t n) { if (n) count_commas(p, *p); }
static void column(const uint8_t *p, size_t n) { if (n) count_commas(p, *p); }

/* G: a terminator written through a pointer that has moved, so the new block lacks it. */
static void moved(const uint8_t *p, size_t n) {
    char *name = memset(malloc(4), 'x', 4), *end = name + 3;
    name = realloc(name, 8), *end = 0;
    if (n) sink = strlen(name);
}

/* H, I, J: one length that is not checked, and readers that check against it: as the end in a
 * struct, as a length in a struct, and as an end beside a cursor's address. */
struct reader { const uint8_t *at, *end; };
static long remaining(struct reader *r) { return r->end - r->at; }
static int next_byte(struct reader *r) { return r->at < r->end ? *r->at++ : -1; }
static int next_word(struct reader *r) { if (remaining(r) < 2) return -1; r->at += 2; return r->at[-1]; }
static void section(const uint8_t *p, size_t n) {
    struct reader r = {p, p + (n == 2 ? *p : 0)};
    if (n == 2 && p[1] == 2) while (r.at < r.end) sink = *r.at++;
    else while (n == 2 && (p[1] ? next_byte(&r) : next_word(&r)) >= 0) {}
}
struct slice { const uint8_t *data; size_t next; unsigned length; };
static int first_zero(struct slice *s) { while (s->next < s->length) if (s->data[s->next++] == 200) return 1; return 0; }
static int ends_in_zero(struct slice *s) { if (s->length) return !s->data[s->length - 1]; return 0; }
static void option(const uint8_t *p, size_t n) { if (n == 2) sink = (p[1] ? first_zero : ends_in_zero)(&(struct slice){p, 0, *p}); }
static void pass_bytes(const uint8_t **at, const uint8_t *end) { while (*at < end) sink = *(*at)++; }
static void pass_words(const uint8_t **at, const uint8_t *end) { for (; *at + 1 < end; *at += 2) sink = **at; }
static void list(const uint8_t *p, size_t n) { if (n == 2) (p[1] ? pass_bytes : pass_words)(&p, p + *p); }

/* K: an over-read of a block that holds the whole request, if K comes first, or else a part. */
static void scan_copy(const uint8_t *p, size_t n) { for (char *c = memcpy(malloc(n), p, n); *c != ';';) c++; }

/* L: a routine that grows its callers' buffers too late. */
static void append(char **buffer, size_t *size, size_t *used, int c) {
    if (*used > *size) { char *larger = realloc(*buffer, *size *= 2); *buffer = larger; }
    (*buffer)[(*used)++] = c;
}
static void append_all(char **buffer, size_t size, const uint8_t *p, size_t n) { for (size_t used = 0; used < n;) append(buffer, &size, &used, p[used]); }
static void read_tag(const uint8_t *p, size_t n) { char *tag = malloc(8); append_all(&tag, 8, p, n); }
static void read_text(const uint8_t *p, size_t n) { char *text = malloc(16); append_all(&text, 16, p, n); }

/* M, N: faults after which the request is given up, unless the program reads what it would natively:
 * the whole of what overflowed, and zeros however often. */
static int parse_number(const uint8_t *p, size_t n) {
    char digits[8], copied[300], *end;
    if (n >= sizeof copied) return 1;
    memcpy(digits, p, n), digits[n] = 0;
    return strtod(digits, &end), end == digits + n && !memcmp(strcpy(copied, digits), p, n) && strlen(digits) == n;
}
static int translate(const uint8_t *p, size_t n) {
    static const int table[4];
    while (n--) if (table[*p++]) return 0;
    return 1;
}

/* O: the same for one element too many, written with a gap and read after the block has grown. */
static int push(size_t n) {
    struct level { char state; long unused, *value; } *stack = calloc(2, sizeof *stack);
    long value = 7;
    if (n > 3) return 1;
    stack[n].value = &value, stack[n].state = 1;
    if (*stack[n].value != 7) return 0;
    stack = realloc(stack, 4 * sizeof *stack);
    return n != 2 || stack[n].state == 1;
}

/* P: like M, for an overflow of any length, after any number of others. */
static int long_number(const uint8_t *p, size_t n) {
    char *digits, *end;
    for (int i = 0; i < (n == 9 ? 1100 : 1); i++) copy((uint8_t *)(digits = malloc(8)), p, n), digits[n] = 0;
    return strtod(digits, &end), end == digits + n;
}

/* Q: like M, for a key that is read back in words, one of which straddles the end. S: or by the library. */
static uint32_t hash(const uint8_t *p, size_t n) { uint32_t sum = 0; for (; n >= 4; n -= 4, p += 4) sum = sum * 31 + *(uint32_t *)p; return sum; }
static int same_hash(const uint8_t *p, size_t n) {
    uint8_t *key = memcpy(malloc(n % 16), p, n);
    return hash(key, n) == hash(p, n) && hash(key + 1, n - 1) == hash(p + 1, n - 1);
}
static int find_key(const uint8_t *p, size_t n) {
    char *key = memcpy(malloc(8), p, n);
    key[n - 1] = '=';
    return memcmp(key, p, n) < 0 && memchr(key, '=', n) == key + n - 1 && memrchr(key, '=', n) == key + n - 1;
}

/* R: a wrapper that overruns its own block, and its caller, which overruns the same one. */
static char *duplicate(const uint8_t *p, size_t n) { char *s = malloc(n); s[n - (*p != '!')] = 0; return s; }
static void suffix(const uint8_t *p, size_t n) { if (n) duplicate(p, n)[n > 3 ? n + 20 : 0] = 1; }

/* T: writes two bytes too many, as benign requests show, and goes on as a correct program would. */
static void tolerated_write(const uint8_t *p, size_t n) {
    char *digits = memcpy(malloc(2), "123", 4), out[9];
    if (n) sink = strtod(digits, 0) + sscanf(digits, "%3s", out) + sprintf(out, "%.*s", 3, digits);
}

/* y, z, Z: no bug, but much memory: kept, zeroed again, or grown. */
static void hoard(void) { char *s = malloc(1 << 30); s[0] = 1, s[(1 << 30) - 1] = 2; if (s[(1 << 30) - 1] != 2) reply[sink | 32] = 0; }
static void churn(void) { char *s = calloc(20, 1 << 20); if (s[70000]++) reply[sink | 32] = 0; free(s); }
static void swell(void) { static char *s; static size_t size; s = realloc(s, size += 1 << 20); }

/* t: reads a byte too many, as benign requests show. Other kinds and extents are bugs. */
static long touch(uint8_t *p, size_t at, int write) { if (write) p[at] = 0; return p[at]; }
static void sloppy(const uint8_t *p, size_t n) { if (n == 2) sink = touch(calloc(8, 1), p[0], p[1]); }

/* v: exempt from the sanitizer, and relies on the bytes that are inside. */
__attribute__((no_sanitize("address"))) static int first_of_word(void *p) { return *(long *)p & 0xff; }
static void exempt(const uint8_t *p, size_t n) { if (first_of_word(strdup("x")) != 'x') reply[24 + n] = 0; }

/* w: never ends. */
static void forever(const uint8_t *p, size_t n) { for (;;) sink++; }

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    for (size_t n; size >= 3 && (n = read_u16(data + 1)) <= size - 3; data += 3 + n, size -= 3 + n) {
        const uint8_t *p = data + 3;
        switch (*data) {
        case 'a': first_copy(p, n); break;
        case 'b': second_copy(p, n); break;
        case 'c': many_stores(p, n); break;
        case 'd': far_index(p, n); break;
        case 'e': trusted_count(p, n); break;
        case 'f': trusted_offset(p, n); break;
        case 'g': nested(p, n); break;
        case 'h': two_words(p, n); break;
        case 'i': grow(p, n); break;
        case 'j': stale(p, n); break;
        case 'k': sink = descend(p, n); break;
        case 'l': smash(p, n); break;
        case 'm': store(&(struct holder){0}, p, n); break;
        case 'n': prune(p, n); break;
        case 'o': huge_index(p, n); break;
        case 'p': rebase(p, n); break;
        case 'q': look_back(p, n); break;
        case 'r': runaway(p, n); break;
        case 's': spoil(p, n); break;
        case 't': sloppy(p, n); break;
        case 'v': exempt(p, n); break;
        case 'w': forever(p, n); break;
        case 'y': hoard(); break;
        case 'z': churn(); break;
        case 'Z': swell(); break;
        case 'A': echo(p, n); break;
        case 'B': relay(p, n); break;
        case 'C': two_blocks(p, n); break;
        case 'D': dispatch(p, n); break;
        case 'E': row(p, n); break;
        case 'F': column(p, n); break;
        case 'G': moved(p, n); break;
        case 'H': section(p, n); break;
        case 'I': option(p, n); break;
        case 'J': list(p, n); break;
        case 'K': scan_copy(data, size); break;
        case 'L': (n && *p == 't' ? read_tag : read_text)(p, n); break;
        case 'M': if (!parse_number(p, n)) return 0; break;
        case 'N': if (!translate(p, n)) return 0; break;
        case 'O': if (!push(n)) return 0; break;
        case 'P': if (!long_number(p, n)) return 0; break;
        case 'Q': if (!same_hash(p, n)) abort(); break;
        case 'S': if (!find_key(p, n)) abort(); break;
        case 'R': suffix(p, n); break;
        case 'T': tolerated_write(p, n); break;
        }
    }
    return 0;
}
