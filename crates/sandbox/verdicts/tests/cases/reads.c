/* Faulting reads, and bugs behind them. A request is a letter and two numbers. */
#include <unistd.h>

static volatile long sink;
static char sent[1 << 16];

struct __attribute__((packed)) pair { uint16_t both; };

static void overflow(long count) { volatile char name[8]; while (count-- > 0) name[count] = 'x'; }

/* Returns a block of 8 bytes with no terminator. On a server, anything may follow it. */
static volatile unsigned char *tag(void) { return memset(malloc(8), 't', 8); }

static char is_mark[256] = {['!'] = 1};
#define EXEMPT __attribute__((no_sanitize("address"))) static
EXEMPT int peek(volatile unsigned char *block) { return block[8]; }
EXEMPT long word_at_a_time_length(const char *text) {
    const char *at = text;
    for (uint64_t word; word = *(uint64_t *)at, !((word - 0x0101010101010101) & ~word & 0x8080808080808080);) at += 8;
    while (*at) at++;
    return at - text;
}

/* Returns all ones for one value, and otherwise 0. The trace has no sum of 64 bits. */
static long is_exclamation(long value) { return ((value ^ '!') - 1) >> 63; }

/* Picks out one value of 16 bits by masks and constant shifts alone. */
static unsigned is_two_marks(unsigned value) {
    value ^= 0x2121, value |= value >> 8, value |= value >> 4, value |= value >> 2, value |= value >> 1;
    return ~value & 1;
}
static unsigned after_tag(void) { return ((volatile struct pair *)(tag() + 8))->both; }

/* As in glibc, the constants are in variables. */
EXEMPT long portable_length(const char *text) {
    unsigned long ones = 0x0101010101010101, highs = ones << 7;
    for (const unsigned long *at = (const unsigned long *)text;; at++)
        if ((*at - ones) & ~*at & highs) return (const char *)at - text + __builtin_ctzl((*at - ones) & ~*at & highs) / 8;
}

static int recurse(long depth) {
    volatile char frame[200];
    for (int turn = 0; turn < 100; turn++) frame[turn] = turn;
    return depth ? recurse(depth - 1) + frame[0] : 0;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    long a, b;
    if (size != 17) return 0;
    memcpy(&a, data + 1, 8), memcpy(&b, data + 9, 8);
    switch (*data) {
    case 'o': overflow(b); break;
    case 'r': memcpy(sent, (char *)calloc(64, 1) + a, b); break;
    case 'R': memcpy(malloc(8), (void *)tag(), b); break;
    case 'f': { volatile char *block = malloc(8); free((void *)block); sink = *block; break; }
    case 'n': sink = *(volatile char *)a; break;
    case 'm': sink = tag()[8] & 0; overflow(b); break;
    case 'l': if (tag()[8] > a) overflow(b); break;
    case 'w': if (((volatile struct pair *)(tag() + 7))->both >> 8) overflow(b); break;
    case 'c': memcpy(sent, (void *)tag(), 9); if (((volatile char *)sent)[8]) overflow(b); break;
    case 's': overflow(strlen((char *)tag()) > 8 ? b : 0); break;
    case 'a': { volatile unsigned char *t = tag(); sink = t[8]; if (t[9]) overflow(b); break; }
    case 'd': sink = 1000 / tag()[8]; break;
    case 'i': overflow(tag()[8] < 2 ? 9 : 8); break;
    case 'e': if (tag()[8] == a) overflow(b); break;
    case 'V': { static const unsigned char table[17] = {1}; if (table[size] == a) overflow(b); break; }
    case 'u': { volatile unsigned char *t = tag(); sink = t[8] + t[9]; if (a || sink != 0x42) t[8] = sink; break; }
    case 'K': sink = dup(0); if (tag()[8] == a) overflow(b); break;
    case 'E': if (((volatile struct pair *)(tag() + 8))->both == a) overflow(b); break;
    case 'W': switch (tag()[8]) { case '!': overflow(b); } break;
    case 'T': overflow(is_mark[tag()[8]] * b); break;
    case 'M': memcpy(sent, (void *)tag(), 9); if (memchr(sent, a, 9)) overflow(b); break;
    case 'F': { volatile long *block = calloc(3, 8); free((void *)block); if (block[1]) overflow(b); break; }
    case 'G': { volatile char *block = memset(malloc(24), 'x', 24); free((void *)block); if (!block[7]) overflow(b); break; }
    case 'H': { volatile long *block = memset(malloc(24), 'x', 24); free((void *)block); if (!block[0]) overflow(b); break; }
    case 'U': if (__atomic_fetch_add(tag() + 8, 1, __ATOMIC_RELAXED)) overflow(b); break;
    case 'X': if (peek(tag())) overflow(b); break;
    case 'q': sink = tag()[8] == '!' & a; overflow(b); break;
    case 'Z': sink = word_at_a_time_length(strdup("a short text")); break;
    case 'D': sink = 1000 / (tag()[8] == '!'); break;
    case 'A': overflow((((tag()[8] ^ '!') - 1) >> 8 & 1) * b); break;
    case 'B': sink = 1000 / (((tag()[8] ^ '!') - 1) >> 8 & 1); break;
    case 'S': overflow((0x4 >> tag()[8] % 32 & 1) * b); break;
    case 'Y': overflow(is_exclamation(tag()[8]) & b); break;
    case 'y': sink = 1000 / is_exclamation(tag()[8]); break;
    case 'z': sink = 1000 / is_exclamation(((volatile struct pair *)(tag() + 8))->both); break;
    case 'k': sink = 1000 / is_two_marks(after_tag()); break;
    case 'j': sink = 1000 / (strlen((char *)tag()) > 9); break;
    case 'g': { volatile long *block = calloc(3, 8); free((void *)block); sink = 1000 / block[0]; break; }
    case 'h': overflow(9); sink = 1000 / tag()[8]; break;
    case 'v': sink = is_exclamation(tag()[8]); recurse(a); sink = 1000 / sink; break;
    case 'N': overflow(-(long)is_two_marks(after_tag()) & b); break;
    case 'C': memcpy(sent, (void *)tag(), 10); memmove(sent + 1, sent, a); overflow(-(long)is_two_marks(((volatile struct pair *)(sent + 9))->both) & b); break;
    case 'L': sink = after_tag() >> a; overflow(b); break;
    case 'P': sink = portable_length(strdup("a short text")); overflow(b); break;
    case 'x': { volatile unsigned char *t = tag(); sink = 1000 / (!t[8] && t[9]); break; }
    case 'p': overflow(9); overflow(8 + 2 * is_two_marks(after_tag() ^ a)); break;
    case 'b': if (tag()[8]) { while (a--) sink++; overflow(b); } break;
    }
    return 0;
}
