/* Deep recursion that fits a native stack of 8 MB. */
#define TEN(x, i) x(i##0) x(i##1) x(i##2) x(i##3) x(i##4) x(i##5) x(i##6) x(i##7) x(i##8) x(i##9)
#define SCALAR(i) int v##i = p[1] + i; sum += v##i ^ sum >> 3;
/* Natively these variables need no stack. */
static unsigned evaluate(char *p) {
    unsigned sum = 0;
    if (!*p) return 0;
    if (*p == '+') { TEN(SCALAR, 1) TEN(SCALAR, 2) TEN(SCALAR, 3) TEN(SCALAR, 4) TEN(SCALAR, 5) TEN(SCALAR, 6) }
    return sum + 3 * evaluate(p + 1);
}

/* The helper's buffer is not part of the recursion's frame. */
static void trace(char *p) { char line[512]; snprintf(line, sizeof line, "%c", *p), sink = *line; }
static unsigned walk(char *p) { return trace(p), *p ? 3 * walk(p + 1) + 1 : 0; }

static int count(char *p, int n) {
    if (!*p) return n;
    __attribute__((musttail)) return count(p + 1, n + (*p == '('));
}

/* These four become one function, with one small frame. */
static long list(char *p);
static long item(char *p) { return list(p + 1) ^ sink; }
static long term(char *p) { return item(p) ^ sink; }
static long factor(char *p) { return term(p) ^ sink; }
static long list(char *p) { return *p ? factor(p) ^ sink : 0; }

/* These parsers measure their own stack, and refuse to use more than 1 MB. */
static char *base;
static int by_frame(char *p) {
    if (base - (char *)__builtin_frame_address(0) > 1 << 20) return -1;
    return *p ? by_frame(p + 1) ^ sink : 0;
}
#define ON_THE_STACK __attribute__((noinline, no_sanitize("address"))) static
KEEP int is_beyond(char *here) { return here < base - (1 << 20); }
ON_THE_STACK int by_variable(char *p) { char here; return *p && !is_beyond(&here) ? by_variable(p + 1) ^ sink : 0; }
ON_THE_STACK void start(char *p) { char here; base = &here, sink = by_variable(p); }

static char *nested(size_t depth) { return memset(calloc(depth + 1, 1), '(', depth); }

static void run(int line, char *text) {
    switch (line) {
    FOLLOWS(sink = evaluate(nested(9000)))
    FOLLOWS(sink = walk(nested(65000)))
    FOLLOWS(base = __builtin_frame_address(0), CHECK(by_frame(nested(100)) != -1))
    FOLLOWS(sink = evaluate(nested(60000)))
    FOLLOWS(sink = count(nested(600000), 0))
    FOLLOWS(sink = list(nested(200000)))
    FOLLOWS(base = __builtin_frame_address(0), sink = by_frame(nested(900000)))
    FOLLOWS(start(nested(900000)))
    }
}
