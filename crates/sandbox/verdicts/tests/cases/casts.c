/* Calls whose type is not their callee's, as C libraries make them. Each must give what it gives on
 * x86-64. The request's first byte picks a line, and a right answer leads to a read past the request. */
#include <math.h>
#include <stdarg.h>

static int none(void) { return 7; }
static int one(int a) { return a + 1; }
static long two(long a, int b) { return a * 10 + b; }
static void set(int *to) { *to = 5; }
static char *same(char *text) { return text; }
static double mixed(double x, int a, float y, long b) { return x + a * 10 + y * 100 + b * 1000; }
static long many(long a, long b, long c, long d, long e, long f, long g, long h, long i) { return a + i; }
static int compare(const int *a, const int *b, void *unused) { return *a - *b; }
static long sum(int count, ...) {
    va_list list;
    va_start(list, count);
    long total = 0;
    while (count--) total = total * 10 + va_arg(list, int);
    return total;
}
static void *volatile hidden;
#define AS(Type, function) ((Type)(hidden = function, hidden))
long old_style();

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    int n = 0, items[] = {3, 1, 2};
#define CASE(holds) if (*data == __LINE__ && (holds)) return data[size];
    CASE(AS(int (*)(int, char *), none)(1, "x") == 7)
    CASE(AS(int (*)(long, long), one)(1l << 32 | 4, 9) == 5)
    CASE(AS(int (*)(char *, long), two)((char *)3, 4) == 34)
    CASE((AS(int (*)(void *), set)(&n), n == 5))
    CASE((AS(void (*)(int), one)(1), 1))
    CASE(((char *)AS(long (*)(long), same)((long)"ab"))[1] == 'b')
    CASE(AS(double (*)(int, long, double, float), mixed)(2, 4, 1, 3) == 4321)
    CASE(AS(int (*)(int, long, long, long, long, long, long, long, long, long), many)(1, 2, 3, 4, 5, 6, 7, 8, 9, 10) == 10)
    CASE(AS(long (*)(int, int, long), sum)(2, 3, 4) == 34)
    CASE(AS(long (*)(long, ...), two)(3, 4) == 34)
    CASE(AS(long (*)(int, ...), sum)(2, 3, 4) == 34)
    CASE(AS(int (*)(), one)(1) == 2)
    CASE(AS(double (*)(double, int), floor)(1.5, 0) == 1)
    CASE(((int (*)(long, long))one)(4, 9) == 5)
    CASE(old_style(4, 5) == 45)
    CASE(sum(3, 1l, 2, (size_t)3) == 123)
    CASE((qsort(items, 3, sizeof *items, (void *)compare), items[0] == 1 && items[2] == 3))
    CASE(AS(void *, one) == one && (void *)one != none)
    return 0;
}

long old_style(a, b) int a, b; { return a * 10 + b; }
