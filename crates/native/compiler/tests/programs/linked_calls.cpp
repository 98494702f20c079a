// Calls that go through links, and with LIBRARY, the unchecked functions that they lead to.
#include <cstdarg>
#include <cstring>

struct Pair {
    long whole;
    double part;
};
struct Large {
    long words[4];
};

extern "C" {
Pair weigh(long a, long b, long c, long d, long e, long f, double g, double h, double i, double j, double k, double l, double m, double n);
Large spread(long first, long second);
long double total(int count, ...);
void refuse(int reason);
void fill(double unused, int bytes, char *block);
}

#ifdef LIBRARY
Pair weigh(long a, long b, long c, long d, long e, long f, double g, double h, double i, double j, double k, double l, double m, double n) {
    return {a + 2 * b + 3 * c + 4 * d + 5 * e + 6 * f, g + 2 * h + 3 * i + 4 * j + 5 * k + 6 * l + 7 * m + 8 * n};
}
Large spread(long first, long second) { return {{first, second, second, first}}; }
long double total(int count, ...) {
    va_list list;
    va_start(list, count);
    long double sum = 0;
    while (count--) sum += va_arg(list, double);
    va_end(list);
    return sum;
}
void refuse(int reason) { throw reason; }
void fill(double, int bytes, char *block) { memset(block, 'x', bytes); }
#else
#include "probe.h"

CASE(everything_arrives) {
    const Pair pair = weigh(1, 2, 3, 4, 5, 6, 1, 2, 3, 4, 5, 6, 7, 8);
    EXPECT(pair.whole == 91 && pair.part == 204);
    const Large large = spread(3, 4);
    EXPECT(large.words[0] == 3 && large.words[1] == 4 && large.words[3] == 3);
    // The last of these are passed on the stack.
    EXPECT(total(2, 0.5, 2.0) == 2.5 && total(10, 1., 2., 3., 4., 5., 6., 7., 8., 9., 10.) == 55);
    int caught = 0;
    try {
        refuse(7);
    } catch (int reason) {
        caught = reason;
    }
    EXPECT(caught == 7);
}

CASE(a_block_after_floats_is_overrun) { fill(1, 21, static_cast<char *>(opaque(malloc(20)))); }
#endif
