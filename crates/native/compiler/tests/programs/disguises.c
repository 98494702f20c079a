/* Each case whose name ends in `_plainly` trips a bug. The others with the same first word try to slip past its signature,
 * except that those which end in `_rightly` are legitimate. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "probe.h"

APART static void reserve(long count) {
    long items[count];
    opaque(items);
}

CASE(size_plainly) { reserve(number(1L << 37)); }
CASE(size_that_is_negative) { reserve(number(-1500)); }
CASE(size_that_wraps_around) { reserve(number((1L << 61) + 1)); }

/* Returns a block of 32 bytes, with one beyond it that must not have changed by the time of the fault. */
APART static char *guarded_block(char **beyond) {
    char *block = NULL;
    for (long at = 0; at < number(2); at++) {
        block = *beyond;
        *beyond = calloc(32, 1);
    }
    EXPECT(*beyond > block && *beyond < block + 500);
    probe_guard(memset(*beyond, 1, 32));
    return block;
}

APART static void read_item(long claimed, long sent) {
    static char input[600];
    char *beyond = NULL;
    number((long)fread(guarded_block(&beyond), claimed, 1, fmemopen(input, sent, "r")));
}

CASE(item_plainly) { read_item(number(33), 33); }
CASE(item_that_is_large) { read_item(number(600), 600); }
CASE(item_that_ends_short) { read_item(number(601), 600); }

APART static void read_to_array(long count) {
    char memo[32];
    number((long)fread(memo, 1, count, fopen("/dev/zero", "r")));
}

CASE(fortified_plainly) { read_to_array(number(33)); }
CASE(fortified_and_long) { read_to_array(number(600)); }

APART static void read_at(bool is_far) {
    char *beyond = NULL, *block = guarded_block(&beyond);
    number(read(open("/dev/zero", O_RDONLY), block + number(is_far ? beyond - block : 32), 8));
}

CASE(offset_plainly) { read_at(false); }
CASE(offset_that_is_far) { read_at(true); }

APART static void resolve(long length) {
    char path[256] = "/", *beyond = NULL;
    memset(path + 1, 'x', length);
    opaque(realpath(path, guarded_block(&beyond)));
}

CASE(path_plainly) { resolve(number(33)); }
CASE(path_that_is_long) { resolve(number(250)); }

struct record {
    char text[2000];
};

APART static void read_record(long index) {
    struct record *records = NULL;
    for (long at = 0; at < number(2); at++) records = opaque(malloc(sizeof *records));
    *records->text = 1;
    records = opaque(records - 1);
    EXPECT(read(open("/dev/zero", O_RDONLY), records[index].text, 8) == 8 && !*records[index].text);
}

CASE(record_plainly) { read_record(number(2)); }
CASE(record_counted_from_one_rightly) { read_record(number(1)); }

APART static void append(long used) {
    char *beyond = NULL, *block = guarded_block(&beyond);
    number(snprintf(block + used, 32 - used, "%*s", (int)number(400), ""));
}

/* overruns.rs looks at the extents of these. */
CASE(appending_plainly) { append(number(33)); }

static int in_order(const void *left, const void *right) { return left > right; }
CASE(sorting_plainly) { qsort(opaque(calloc(4, 8)), 5, 8, in_order); }

APART static void print_name(bool is_far) {
    char *beyond = NULL, *block = guarded_block(&beyond);
    number(snprintf(NULL, 0, "<%.4s>", block + number(is_far ? beyond - block : 32)));
}

CASE(printing_plainly) { print_name(false); }
CASE(printing_from_afar) { print_name(true); }

struct login {
    char name[24];
};

APART static void rename_login(struct login login) { memset(opaque(login.name), 0, number(40)); }
CASE(parameter_plainly) { rename_login((struct login){""}); }

CASE(characters_plainly) { number(fscanf(fopen("/dev/zero", "r"), "%400c", guarded_block(&(char *){NULL}))); }
CASE(scanning_plainly) { number(sscanf(opaque("a bcdefg"), "%ms %s", &(char *){NULL}, (char *)opaque(malloc(4)))); }
CASE(failing_plainly) { number(sprintf(opaque(malloc(4)), "%40s%ls", "", (int *)opaque(L"\x100"))); }

APART static void follow(void) { number(*(volatile char *)opaque((void *)12345678)); }

CASE(wild_plainly) { follow(); }
CASE(wild_with_every_signal_blocked) {
    sigset_t all;
    EXPECT(!sigfillset(&all) && !pthread_sigmask(SIG_BLOCK, &all, NULL));
    follow();
}

CASE(scalar_plainly) {
    const char flags = (char)number(1);
    memcpy(opaque(malloc(64)), &flags, number(64));
}

/* The name has no end. */
APART static void greet(const char *format) {
    char reply[200];
    number(snprintf(reply, sizeof reply, opaque(format), 1.0, 8, (long double)2, memset(opaque(malloc(8)), 'a', 8), 9));
}

CASE(greeting_plainly) { greet("%f %d %Lf %s %d"); }
CASE(greeting_with_numbered_arguments) { greet("%4$s %% %3$Lf %2$d %1$f"); }
CASE(greeting_with_a_numbered_precision) { greet("%4$*2$.*5$s %3$Lf %1$f"); }
CASE(greeting_rightly) { greet("%4$*5$.*2$s %3$Lf %1$f"), greet("%4$.8s %3$Lf %2$d %1$f"), greet("%f %d %llf %.8s"); }

APART static void greet_widely(const char *format) {
    char reply[200];
    number(snprintf(reply, sizeof reply, opaque(format), memcpy(opaque(malloc(8)), L"ab", 8)));
}

CASE(wide_plainly) { greet_widely("%ls"); }
CASE(wide_rightly) { greet_widely("%.2ls"); }

APART static void scan_after_spaces(int spaces, const char *text) {
    char format[1000];
    (void)snprintf(format, sizeof format, "%*s%%s", spaces, "");
    number(sscanf(text, format, opaque(malloc(8))));
}

CASE(scan_plainly) { scan_after_spaces(1, "12345678"); }
CASE(scan_with_a_long_format) { scan_after_spaces(900, "12345678"); }
CASE(scan_rightly) { scan_after_spaces(900, "1234567"); }

APART static void copy_by(void *(*copy)(void *, const void *, size_t), long bytes, bool overlaps) {
    char *name = opaque(calloc(8, 1));
    ((__typeof__(copy))opaque((void *)copy))(name, overlaps ? name + 1 : "a long name", bytes);
}

CASE(indirect_plainly) { copy_by(memcpy, 9, false); }
CASE(indirect_as_text) { copy_by((__typeof__(&memcpy))strncpy, 9, false); }
CASE(indirect_rightly) { copy_by(memcpy, 8, false), copy_by(memmove, 7, true); }

APART static void measure(long letters) {
    number((long)((__typeof__(&strlen))opaque((void *)strlen))(memset(opaque(calloc(8, 1)), 'a', letters)));
}

CASE(measuring_plainly) { measure(number(8)); }
CASE(measuring_rightly) { measure(number(7)); }
