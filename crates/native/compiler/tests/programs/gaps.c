/* The cases of known_bugs.rs. Each follows its control. */
// NOLINTBEGIN
#define _GNU_SOURCE
#include <dlfcn.h>
#include <iconv.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

#include "probe.h"

CASE(scanned_text) { sscanf("7777", "%s", (char *)opaque(malloc(4))); }
CASE(converted_text) {
    char *from = "77777", *to = opaque(malloc(4));
    EXPECT(!iconv(iconv_open("UTF-8", "ASCII"), &from, &(size_t){5}, &to, &(size_t){5}));
}

extern const char stub[];
__asm__(".pushsection .text\nstub: ret\nud2\n.popsection");
static void leave(int unused) { _exit(0); }
static void call(const void *address) {
    signal(SIGILL, leave);
    ((void (*)(void))opaque(address))();
    EXPECT(false);
}
CASE(call_into_nothing) { call((void *)0x41414141); }
CASE(call_into_code) { call(stub + 1); }

CASE(under_read_by_index) { number(((char *)opaque(malloc(16)))[number(-1)]); }
CASE(under_read_by_stored_pointer) { number(*(char *)opaque((char *)opaque(malloc(16)) - 1)); }

/* Faults unless it can look up its caller's name, as a crash report does. */
APART static void name_caller(void) {
    Dl_info found;
    EXPECT(dladdr(__builtin_return_address(0), &found));
    number(*found.dli_sname);
}
APART void exported(void) { name_caller(), number(0); }
CASE(naming_a_caller) { exported(); }
// NOLINTEND
