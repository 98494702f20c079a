/* The harness of the cases in this folder. A request is the line number of a case, and a byte that
 * says whether to overrun a buffer after the case has run. Every case is correct C on x86-64 Linux. */
#include <errno.h>
#include <stdarg.h>

static volatile long sink;
#define KEEP __attribute__((noinline)) static
/* Faults unless the condition holds. */
#define CHECK(holds) ((holds) ? 0 : (sink = *(volatile char *)0))

#define CASE(...) case __LINE__: { __VA_ARGS__; } break;
/* Marks a case that the sandbox must run to its end as a server does. */
#define FOLLOWS CASE
/* Marks a case that the sandbox cannot follow, and so must leave unchecked. */
#define STOPS CASE

static void run(int line, char *text);

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char *text = strdup("quit");
    run(data[0], text);
    sink = text[data[1] ? 5 : 4];
    return 0;
}
