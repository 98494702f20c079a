/* Reads whose bytes the guard once took for known. A request is a letter and a number. */
static volatile long sink;

static void overflow(long count) { volatile char name[8]; while (count-- > 0) name[count] = 'x'; }

/* Returns a block that ends in `last`, with no terminator. With glibc, a '1' follows it: the size of the next block. */
static char *ending_in(const char *last) {
    char *block = memset(malloc(24), ' ', 24);
    sink = (long)malloc(40);
    return memcpy(block + 24 - strlen(last), last, strlen(last)), block;
}

__attribute__((no_sanitize("address"))) static void *pointer_after(void *volatile *block) {
    for (int turn = 0; turn < 40; turn++) block[5] = 0;
    return block[3];
}

/* With glibc the byte changes, since it is part of the size of the rest of the heap. */
static int changes(void) {
    volatile char *block = malloc(1000);
    char before = block[1000];
    sink = (long)malloc(2000);
    return before != block[1000];
}

/* Each of these is zero, or reads far, only for the bytes that the sandbox guesses. */
static long guessed(int letter) {
    char out[32];
    switch (letter) {
    case 'd': return strtod(ending_in("0"), 0);
    case 'l': return strtold(ending_in("0"), 0);
    case 'x': return strtol(ending_in("0x"), 0, 16);
    case 's': return sscanf(ending_in(""), "%1s", out) == 1;
    case 'p': return snprintf(out, sizeof out, "%.*s", 25, ending_in("")) - 24;
    case 'a': return !!pointer_after((void *)ending_in(""));
    case 'f': { volatile char *at = ending_in("") + 24; while (*at != '1') at++; return 1; }
    default: return changes();
    }
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (size != 2) return 0;
    if (!data[1]) fprintf(stderr, "%ld\n", 1000 / guessed(*data));
    else overflow(data[1] & -!!guessed(*data));
    return 0;
}
