/* Calls the C library with generated arguments. A request is a line number of this file and three
 * strings: a format or pattern, a text, and what glibc made of them. Without the third, the result
 * is printed. With it, a different result is a fault. */
#include <arpa/inet.h>
#include <errno.h>
#include <fnmatch.h>
#include <math.h>
#include <netdb.h>
#include <regex.h>
#include <stdarg.h>
#include <time.h>
#include <wchar.h>

static char result[8000], *next;

static void say(const char *format, ...) {
    char text[1000];
    va_list list;
    va_start(list, format);
    vsnprintf(text, sizeof text, format, list);
    for (unsigned char *c = (void *)text; *c; c++) next += sprintf(next, *c < ' ' || *c > '~' ? "\\%o" : "%c", *c);
    *next++ = '|', *next = 0;
}

#define PRINT(...) { char out[200] = ""; int size = snprintf(out, sizeof out, __VA_ARGS__); say("%d %s", size, size < 0 ? "" : out); }

static void scan(const char *format, const char *text) {
    long words[4][64] = {0};
    say("%d", sscanf(text, format, words[0], words[1], words[2], words[3]));
    for (int i = 0; i < 4; i++) say("%lx %lx", words[i][0], words[i][1]);
}

static void say_time(struct tm *t) {
    say("%d-%d-%d %d:%d:%d w%d y%d %ld", t->tm_year, t->tm_mon, t->tm_mday, t->tm_hour, t->tm_min, t->tm_sec, t->tm_wday, t->tm_yday, t->tm_gmtoff);
}

static void say_long(long double x) {
    unsigned long words[2] = {0};
    memcpy(words, &x, 10);
    say(isnan(x) ? "nan" : "%lx %lx", words[1], words[0]);
}

static void compute(long double x, long double y) {
    say_long(x + y), say_long(x - y), say_long(x * y), say_long(x / y), say_long(x / 3 * 3 - x), say_long(ldexpl(x, -16400) / y);
    say("%d%d%d%d%d%d%d", x < y, x <= y, x == y, x != y, x >= y, x > y, isunordered(x, y));
}

static void convert(long double x, long whole) {
    int power;
    say("%d %u %ld %lu %d %d", (int)x, (unsigned)x, (long)x, (unsigned long)x, (short)x, fpclassify(x));
    say_long((double)x), say_long((float)x), say_long((unsigned long)whole), say_long((__int128)whole * whole * -3);
    say_long(floorl(x)), say_long(ceill(x)), say_long(roundl(x)), say_long(rintl(x)), say_long(frexpl(x, &power)), say("%d", power);
    say_long(powl(10, whole % 28)), say_long(modfl(x, &x)), say_long(x);
}

static void match(const char *pattern, const char *text, int flags) {
    regex_t regex;
    regmatch_t found[3];
    if (regcomp(&regex, pattern, flags)) return say("refused");
    if (!regexec(&regex, text, 3, found, 0))
        for (int i = 0; i < 3; i++) say("%d %d", found[i].rm_so, found[i].rm_eo);
    regfree(&regex);
}

static void look_up(const char *host, const char *port, struct addrinfo hints) {
    struct addrinfo *found;
    char text[INET6_ADDRSTRLEN];
    int error = getaddrinfo(host, port, &hints, &found);
    if (error) return say("%s", gai_strerror(error));
    for (struct addrinfo *it = found; it; it = it->ai_next) {
        struct sockaddr_in *v4 = (void *)it->ai_addr;
        void *address = it->ai_family == AF_INET ? &v4->sin_addr : (void *)&((struct sockaddr_in6 *)v4)->sin6_addr;
        say("%d %d %d %s %s", it->ai_socktype, it->ai_protocol, v4->sin_port, inet_ntop(it->ai_family, address, text, sizeof text), it->ai_canonname);
    }
    freeaddrinfo(found);
}

/* The first argument says which arguments the test generates. */
#define CALL(kind, ...) case __LINE__: { __VA_ARGS__; } break;

static void call(int line, char *format, char *text) {
    char out[300] = "", *end;
    long whole = strtol(text, 0, 10);
    double real = strtod(text, 0);
    struct tm t = {.tm_mday = 1};
    errno = 0;
    switch (line) {
    CALL(print_integer, PRINT(format, whole))
    CALL(print_real, PRINT(format, real))
    CALL(print_text, PRINT(format, *text ? text : 0))
    CALL(print_wide, wchar_t wide[100]; for (int i = 0; (wide[i] = (unsigned char)text[i]); i++); PRINT(format, wide))
    CALL(print_numbered, PRINT(format, (int)whole % 20, 3, text))
    CALL(scan, scan(format, text))
    CALL(format_time, time_t time = whole % 1000000007 * 331; say("%zu %s", strftime(out, sizeof out, format, gmtime(&time)), out))
    CALL(parse_time, end = strptime(text, format, &t); say("%ld", end ? end - text : -1), say_time(&t))
    CALL(number, t.tm_sec = whole, t.tm_isdst = strlen(text) % 3 - 1, say("%ld", mktime(&t)), say_time(&t), say("%s%s", t.tm_zone, asctime(&t)))
    CALL(number, end = text; whole = strtol(text, &end, strlen(format) % 40); say("%ld %td %d", whole, end - text, errno))
    CALL(number, real = strtod(text, &end); say("%a %td %d", real, end - text, errno))
    CALL(number, real = strtof(text, &end); say("%a %td %d", isnan(real) ? NAN : real, end - text, errno))
    CALL(number, say("%s", strerror(whole % 140)), say("%s", strerror_r(whole % 140, out, 9)))
    CALL(number, srand(whole), say("%d", rand()), say("%ld", random()), srand48(whole), say("%ld", lrand48()), say("%a", drand48()), say("%d", rand_r(&(unsigned){whole})))
    CALL(number, double (*const all[])(double) = {log, exp, sqrt, acos, sinh, log1p}; for (int i = 0; i < 6; i++) errno = 0, whole = !!isfinite(all[i](real)), say("%ld %d", whole, errno))
    CALL(number, real = pow(real, atoi(format) % 400), say("%d", errno), errno = 0, real = fmod(1, real), say("%d", errno))
    CALL(pattern, for (int flags = 0; flags < 32; flags++) say("%d", fnmatch(format, text, flags)))
    CALL(pattern, for (char *token = strtok_r(text, format, &end); say("%td", end - text), token; token = strtok_r(0, format, &end)) say("%s", token))
    CALL(expression, match(format, text, REG_EXTENDED), match(format, text, REG_ICASE))
    CALL(address, say("%s", inet_pton(AF_INET6, text, &t) ? inet_ntop(AF_INET6, &t, out, 46) : "no"))
    CALL(address, look_up(text, "80", (struct addrinfo){AI_NUMERICHOST | strlen(format) % 4, (int[]){0, AF_INET, AF_INET6}[strlen(format) % 3], strlen(format) / 4 % 3}))
    CALL(number, look_up("10.0.0.1", text, (struct addrinfo){AI_NUMERICSERV, 0, SOCK_STREAM}))
    CALL(print_long, PRINT(format, strtold(text, 0) / (1 + strlen(format) % 3 * 3)))
    CALL(long_number, long double x = strtold(text, &end); say_long(x), say("%td %d", end - text, errno), say("%d", sscanf(format, "%Lf", &x)), say_long(x))
    CALL(long_number, compute(strtold(format, 0), strtold(text, 0)))
    CALL(long_number, convert(strtold(format, 0) * (whole | 1), whole))
    }
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char *format = memcpy(calloc(size + 1, 1), data + 1, size - 1), *text = format + strlen(format) + 1;
    char *expected = text + strlen(text) + 1;
    next = result, say("="), call(*data, format, text);
    if (!*expected) fprintf(stderr, "%s\n", result);
    else if (strcmp(result, expected)) fputs(result, stderr), *result = *(volatile char *)0, abort();
    return free(format), 0;
}
