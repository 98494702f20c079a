/* Faulting reads, and bugs behind them. A request is a letter and two numbers. */
static volatile long sink;
static char sent[1 << 16];

struct __attribute__((packed)) pair { uint16_t both; };

static void overflow(long count) { volatile char name[8]; while (count-- > 0) name[count] = 'x'; }

/* Returns a block of 8 bytes with no terminator. On a server, anything may follow it. */
static volatile unsigned char *tag(void) { return memset(malloc(8), 't', 8); }

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    long a, b;
    if (size != 17) return 0;
    memcpy(&a, data + 1, 8), memcpy(&b, data + 9, 8);
    switch (*data) {
    case 'o': overflow(b); break;
    case 'r': memcpy(sent, (char *)calloc(64, 1) + a, b); break;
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
    case 'b': if (tag()[8]) { while (a--) sink++; overflow(b); } break;
    }
    return 0;
}
