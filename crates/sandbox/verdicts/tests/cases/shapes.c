/* Bugs whose variants get different names. A request is a letter, a way to trip that bug, a number, and text. */
static volatile long sink;

static char *text(const uint8_t *p, size_t n) { char *s = memcpy(malloc(n + 1), p, n); return s[n] = 0, s; }

/* a, b: two null pointers, each used in several functions. c: a stale variable, likewise. */
struct session { char *user; int *quota, *scratch; };
static int is_root(const char *name) { return *name == 'r' ? 1 : *name == 'R'; }
static void greet(struct session *s) { sink = strlen(s->user); }
static void check(struct session *s) { if (is_root(s->user)) sink++; }
static void rename_user(struct session *s) { if (*s->user) *s->user = 'x'; }
static void charge(struct session *s) { if (*s->quota) --*s->quota; }
static void refund(struct session *s) { if (*s->quota < 9) ++*s->quota; }
static void lend(struct session *s) { int local[4] = {0}; s->scratch = local; }
static void tally(struct session *s) { if (s->scratch[1]) sink++; }
static void clear(struct session *s) { if (s->scratch[2]) s->scratch[2] = 0; }

/* d, e: two steps past the request's end, and readers that test only for the end itself. */
struct reader { const uint8_t *at, *end; };
static void read_tag(struct reader *r) { if (r->at != r->end && *r->at) sink++; }
static void read_flag(struct reader *r) { if (r->at != r->end && r->at[0] & 1) sink++; }
static void read_last(struct reader *r) { if (r->at != r->end && r->at[0] & 2) sink++; }
static void skip_option(struct reader *r) { if (*r->at) r->at += *r->at; }
static void skip_padding(struct reader *r) { if (*r->at) r->at += 2 * *r->at; }

/* f: the same with a position, in a struct. g: and returned. */
struct packet { const uint8_t *data; size_t size, pos; };
static void read_class(struct packet *p) { if (p->size - p->pos >= 1 && p->data[p->pos++]) sink++; }
static void read_ttl(struct packet *p) { if (p->size - p->pos >= 2) p->pos++, sink = p->data[p->pos] + p->data[p->pos - 1]; }
static void skip_name(struct packet *p) { if (p->data[p->pos]) p->pos += p->data[p->pos]; }
static size_t skip_label(const uint8_t *data, size_t offset) { if (!data[offset]) return offset; return offset + data[offset]; }
static void read_kind(const uint8_t *data, size_t size, size_t offset) { if (offset != size && data[offset]) sink++; }
static void read_rank(const uint8_t *data, size_t size, size_t offset) { if (offset != size && data[offset] > 1) sink++; }

/* h: a routine that is off by one, i: one that steps over a terminator, and j: one that runs back
 * past the start; each is given blocks of any size, from several places. */
static void fold(char *to, size_t capacity, const uint8_t *p, size_t n) {
    size_t i = 0;
    for (; i < n && i < capacity; i++) to[i] = p[i] | 32;
    to[i] = 0;
}
static void fold_name(const uint8_t *p, size_t n) { fold(malloc(n), n, p, n); }
static void fold_value(const uint8_t *p, size_t n) { fold(malloc(n / 2), n / 2, p, n); }
static void unescape(const char *s) { for (; *s; s++) if (*s == '\\') s++; }
static void unescape_path(const uint8_t *p, size_t n) { unescape(text(p, n)); }
static void unescape_query(const uint8_t *p, size_t n) { unescape(text(p, n)); }
static void trim(char *s) { for (char *end = s + strlen(s); end[-1] == ' ';) *--end = 0; }
static void trim_key(const uint8_t *p, size_t n) { trim(text(p, n)); }
static void trim_title(const uint8_t *p, size_t n) { trim(text(p, n)); }

/* k: one index into two arrays. */
static void count(int index, int sent) { static int in[8], out[12]; if (sent) out[index]++; else in[index]++; }

/* l: a freed block that is used, or freed again, or both. */
static void expire(int way) { char *lease = malloc(8); free(lease); if (way != 1) sink = *lease; if (way) free(lease); }

/* m, n: helpers that know where the request ends, with a wrong check and with none. */
static int word_at(const uint8_t *data, size_t size, size_t pos) { if (pos + 1 > size) return -1; return data[pos] << 8 | data[pos + 1]; }
static void port(const uint8_t *data, size_t size) { if (word_at(data, size, size - 1) > 80) sink++; }
static void weight(const uint8_t *data, size_t size) { if (word_at(data, size, size - 1) > 90) sink++; }
static int next_word(struct packet *p) { p->pos += 2; return p->data[p->pos - 2] << 8 | p->data[p->pos - 1]; }
static void width(struct packet *p) { if (next_word(p) > 80) sink++; }
static void height(struct packet *p) { if (next_word(p) > 90) sink++; }

/* o, p and q, r: two bugs that share a constructor, which returns its block or stores it. */
static char *new_line(void) { return calloc(16, 1); }
static void subject(const uint8_t *p, size_t n) { memcpy(new_line(), p, n); }
static void sender(const uint8_t *p, size_t n) { memcpy(new_line(), p, n); }
struct buffer { char *bytes; size_t room; };
static void reserve(struct buffer *b, size_t room) { b->bytes = realloc(b->bytes, b->room = room); }
static void comment(const uint8_t *p, size_t n) { struct buffer b = {0}; reserve(&b, 16); memcpy(b.bytes, p, n); }
static void keywords(const uint8_t *p, size_t n) { struct buffer b = {0}; reserve(&b, 16); memcpy(b.bytes, p, n); }

/* s: one bug in a block from a constructor, made in two places and overrun in a third. */
struct queue { char *slots; size_t used; };
static void open_queue(struct queue *q, size_t room) { q->slots = malloc(room), q->used = 0; }
static void enqueue(struct queue *q, size_t n) { while (q->used < n) q->slots[q->used++] = 1; }
static void inbox(size_t n, int own) { struct queue q; open_queue(&q, 4); if (own) memset(q.slots, 1, n); else enqueue(&q, n); }
static void outbox(size_t n) { struct queue q; open_queue(&q, 6); enqueue(&q, n); }

/* t, u and v, w: two bugs that share a routine which branches on what it reads, and cannot know the
 * size of its target. */
static void copy_word(char *to, const uint8_t *p, size_t n) { while (n-- && *p != ' ') *to++ = *p++; }
static void user(const uint8_t *p, size_t n) { char name[8]; copy_word(name, p, n); }
static void host(const uint8_t *p, size_t n) { char name[8]; copy_word(name, p, n); }
static void spell(const char *s) { while (*s) sink += *s++; }
static void city(const uint8_t *p, size_t n) { spell(memcpy(malloc(8), p, n < 8 ? n : 8)); }
static void street(const uint8_t *p, size_t n) { spell(memcpy(malloc(8), p, n < 8 ? n : 8)); }

/* x: a wrapper whose size wraps round. y: one that leaves out the terminator. */
static char *new_items(uint32_t count) { return malloc((uint8_t)(count * 4)); }
static void rows(unsigned count) { memset(new_items(count), 0, count * 4); }
static void columns(unsigned count) { memset(new_items(count), 0, count * 4); }
static void spell_again(const char *s) { while (*s) sink ^= *s++; }
static char *span(const uint8_t *p, size_t n) { char *s = malloc(n); memcpy(s, p, n); return s; }
static void scheme(const uint8_t *p, size_t n) { sink = strlen(span(p, n)); }
static void fragment(const uint8_t *p, size_t n) { spell_again(span(p, n)); }

/* C: a routine that is off by one, for any buffer that comes in a struct with its size. */
struct writer { char *bytes; size_t used, capacity; };
static void emit(struct writer *w, size_t n) { for (char *to = w->bytes; n-- && w->used <= w->capacity;) to[w->used++] = 1; }
static void status(size_t n) { char line[8]; struct writer w = {line, 0, sizeof line}; emit(&w, n); }
static void banner(size_t n) { static char line[12]; struct writer w = {line, 0, sizeof line}; emit(&w, n); }

/* D: a value that is taken for a larger type, whichever it was made as. */
struct value { int type; long length; };
static struct value *new_null(void) { return calloc(1, 4); }
static struct value *new_flag(void) { return calloc(1, 8); }
static void measure(struct value *value) { if (value->length) sink++; }
static void convert(int way) { struct value *value = way ? new_null() : new_flag(); measure(value); }

/* E: one missing check of a header's size, for handlers that are not told it. */
static void ping(const uint8_t *header) { if (header[7]) sink++; }
static void pong(const uint8_t *header) { if (header[6]) sink++; }
static void route(const uint8_t *header, int way) { if (way) ping(header); else pong(header); }

/* A, B: overruns of two buffers that one routine grows. They may be one bug or two. */
static void grow(char **bytes, size_t room) { if (room > 99) *bytes = realloc(*bytes, room / 2); }
static void anchor(const uint8_t *p, size_t n) { char *bytes = malloc(8); grow(&bytes, n); memcpy(bytes, p, n); }
static void scalar(const uint8_t *p, size_t n) { char *bytes = malloc(8); grow(&bytes, n); memcpy(bytes, p, n); }

/* F: an overflow inside a struct that spoils a length, or goes on and leaves the struct. */
struct entry { char key[4]; uint8_t length, rest[7]; };
static void insert(const uint8_t *p, size_t n) {
    struct entry *entry = calloc(1, sizeof *entry);
    char out[8];
    memcpy(entry->key, p, n);
    if (n < 8) memset(out, 0, entry->length);
}

/* z: a bug that may follow an out-of-bounds read, where a zero ends the parse. */
static void token(const uint8_t *p, size_t n, int first) {
    static const char allowed[4] = {1, 1, 1, 1};
    char name[8];
    if (allowed[first]) memcpy(name, p, n);
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    const uint8_t *p = data + 3;
    size_t n = size - 3, way = data[1];
    struct session session = {0};
    struct reader reader = {data + 2, data + size};
    struct packet packet = {data, size, 2};
    switch (*data) {
    case 'a': if (way == 0) greet(&session); else if (way == 1) check(&session); else rename_user(&session); break;
    case 'b': if (way) charge(&session); else refund(&session); break;
    case 'c': lend(&session); if (way) tally(&session); else clear(&session); break;
    case 'd': skip_option(&reader); if (way) read_tag(&reader); else read_flag(&reader); break;
    case 'e': skip_padding(&reader); read_last(&reader); break;
    case 'f': skip_name(&packet); if (way) read_class(&packet); else read_ttl(&packet); break;
    case 'g': if (way) read_kind(data, size, skip_label(data, 2)); else read_rank(data, size, skip_label(data, 2)); break;
    case 'h': if (way) fold_name(p, n); else fold_value(p, n); break;
    case 'i': if (way) unescape_path(p, n); else unescape_query(p, n); break;
    case 'j': if (way) trim_key(p, n); else trim_title(p, n); break;
    case 'k': count(data[2], way); break;
    case 'l': expire(way); break;
    case 'm': if (way) port(data, size); else weight(data, size); break;
    case 'n': packet.pos = size - 1; if (way) width(&packet); else height(&packet); break;
    case 'o': subject(p, n); break;
    case 'p': sender(p, n); break;
    case 'q': comment(p, n); break;
    case 'r': keywords(p, n); break;
    case 's': if (way < 2) inbox(n, way); else outbox(n); break;
    case 't': user(p, n); break;
    case 'u': host(p, n); break;
    case 'v': city(p, n); break;
    case 'w': street(p, n); break;
    case 'x': if (way) rows(data[2]); else columns(data[2]); break;
    case 'y': if (way) scheme(p, n); else fragment(p, n); break;
    case 'z': token(p, n, way * 4); break;
    case 'C': if (way) status(n); else banner(n); break;
    case 'D': convert(way); break;
    case 'E': route(data + size - 2, way); break;
    case 'F': insert(p, way ? n : 5); break;
    case 'A': anchor(p, n); break;
    case 'B': scalar(p, n); break;
    }
    return 0;
}
