/* Faults that kill a server, and recursion that fills the module's own stack. A request is a letter
 * and a number. */
static volatile long sink;

/* Expands a name that points to itself. The struct's address does not escape. */
static unsigned expand(const char *p, int at) {
    struct { char text[256]; } label;
    int size = 0;
    while (p[at] && p[at] != '@' && size < 255) label.text[size++] = p[at++];
    unsigned hash = p[at] == '@' ? expand(p, p[at + 1] - '0') : 0;
    while (size) hash = hash * 31 + label.text[--size];
    return hash;
}

/* Two recursions, of which the second starts at the bottom of the first. */
static long inner(long depth) { char pad[1000]; sprintf(pad, "%ld", depth); return depth ? inner(depth - 1) + *pad : 0; }
static long outer(long depth, long then) {
    char pad[1000];
    sprintf(pad, "%ld", depth);
    return depth ? outer(depth - 1, then) + *pad : inner(then);
}

/* Only the second of these two ever runs. */
static int walk(long how);
__attribute__((noinline)) static int access_list(long how) { return walk(how + 1) ^ sink; }
static int walk(long how) { return how == -1 ? access_list(how) : walk(how) ^ sink; }

/* Natively the buffer is optimized away, and the frame takes 16 bytes. */
static int spin(long again) {
    char pad[64];
    sink = *strcpy(pad, "");
    return again ? 3 * spin(again) + 1 : 0;
}

/* `value` inlines `list`, of which a copy with a small frame also remains. */
int value(long depth);
int list(long depth) { return value(depth - 1) ^ sink; }
__attribute__((noinline)) int value(long depth) { char pad[1000]; sprintf(pad, "%ld", depth); return depth ? list(depth) + *pad : 0; }

/* The optimizer finds out where the pointer leads. */
static int visit(long depth, int (*visitor)(long)) { return depth ? visitor(depth - 1) ^ sink : 0; }
static int print(long depth) { char pad[1000]; sprintf(pad, "%ld", depth); return visit(depth, print) + *pad; }

/* The frame fills the module's stack, and begins in the scratch memory below it. */
__attribute__((noinline)) static int search(void) {
    volatile long words[((96 << 20) - (1 << 16)) / 8];
    int found = 0;
    for (int at = 0; at < 100000; at++) found |= words[at] == 0x5ec2e7;
    return found;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    long n, *block = malloc(8);
    char name[] = "a@0";
    memcpy(&n, data + 1, 8);
    if (*data == 'e') name[2] += n, sink = expand(name, 0);
    if (*data == 'n') sink = outer(n, n);
    if (*data == 'v') sink = value(n);
    if (*data == 'c') sink = print(n);
    if (*data == 'p') sink = spin(n);
    if (*data == 'w') sink = walk(n);
    if (*data == 'd') sink = ((unsigned __int128)(sink + 1000) << 64) / n;
    if (*data == 'r') sink = ((__int128)(sink + 1000) << 64) % n;
    if (*data == 'o') ((volatile long *)block)[1] = n;
    if (*data == 's') sink = search() ? data[size] : 0;
    return 0;
}
