/* One planted bug to a case. The comment before each gives its class, its site's function, and its object, which is
 * a variable or the function that allocated it. A dot stands for the case itself, and a dash for no object. */
// NOLINTBEGIN
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <iconv.h>
#include <pthread.h>
#include <regex.h>
#include <setjmp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#include <wchar.h>

#include "allocators.h"
#include "probe.h"

APART static void poke(char *bytes, long at) { ((volatile char *)bytes)[at] = 1; }
APART __attribute__((no_sanitize("alignment"))) static char peek(const char *bytes, long at) { return ((const volatile char *)bytes)[at]; }
static inline void inlined_fill(char *to, long count) {
    for (long at = 0; at < count; at++) to[at] = (char)(at * 3);
}
static const char *const long_text = "0123456789012345678901234567890123456789";
static char global_table[24];
static jmp_buf landing;

/* Bounds poke . */
CASE(heap_one_past) { poke(malloc(13), 13); }
/* Bounds poke . */
CASE(heap_one_before) { poke(malloc(32), -1); }
/* Bounds poke . */
CASE(heap_well_before_the_first) { poke(malloc(256), -64); }
/* Bounds poke . */
CASE(heap_far_before_the_first) { poke(malloc(256), -328); }
/* Bounds poke . */
CASE(heap_far_past_the_last) { poke(malloc(256), 1000); }
/* Bounds poke . */
CASE(heap_well_before_a_neighbour) {
    char *blocks[2];
    for (long at = 0; at < number(2); at++) blocks[at] = opaque(malloc(256));
    poke(blocks[1], -64);
}
/* Bounds . . */
CASE(heap_one_of_several_neighbours) {
    volatile int *words = opaque(malloc(20));
    words[2] = 1;
    words[0] = 1;
    words[5] = 1;
    words[4] = 1;
}
/* Bounds peek . */
CASE(heap_read_past) { peek(calloc(4, 4), 16); }
/* Bounds poke . */
CASE(large_block) { poke(malloc(1 << 20), 1 << 20); }
/* Bounds poke . */
CASE(aligned_block) { poke(aligned_alloc(256, 256), 256); }
/* Bounds poke . */
CASE(shrunk_block) { poke(realloc(opaque(malloc(9000)), 8990), 8990); }
/* Bounds poke . */
CASE(duplicated_text) { poke(strdup(opaque("abc")), 4); }
/* Bounds inlined_fill . */
CASE(vectorised_loop) { inlined_fill(opaque(malloc(100)), number(200)); }
/* Bounds . . */
CASE(undersized_struct) {
    struct { long a, b, c; } *record = opaque(malloc(16));
    record->c = 1;
}
/* Bounds . . */
CASE(block_that_one_variable_holds) {
    static volatile char *only;
    only = calloc(1, 20);
    only[number(20)] = 1;
}
/* Bounds poke . */
CASE(through_wrappers) { poke(counted_malloc(20), 20); }
/* Bounds poke . */
CASE(through_a_pointer_to_a_wrapper) { poke(((void *(*)(size_t))opaque((void *)checked_malloc))(20), 20); }
/* Bounds poke new_greeting */
CASE(from_a_constructor) { poke(new_greeting(20), 20); }

/* Bounds poke . */
CASE(pool_block) {
    struct pool pool = {malloc(4096), 0};
    char *first = pool_alloc(&pool, 10);
    opaque(pool_alloc(&pool, 10));
    poke(first, 10);
}
/* Bounds poke . */
CASE(nested_pool_block) {
    static char arena[256];
    struct pool pool = {arena, 0};
    poke(pool_zeroed(&pool, 16), 16);
}

/* Bounds poke name */
CASE(stack_in_a_callee) {
    char name[10];
    poke(name, 10);
}
/* Bounds poke name */
CASE(stack_underrun) {
    char name[16];
    poke(name, -1);
}
/* Bounds . name */
CASE(stack_in_place) {
    volatile char name[10];
    name[number(300)] = 1;
}
/* Bounds poke vla */
CASE(variable_length_array) {
    char name[number(10)];
    poke(name, 10);
}
/* Bounds poke name */
CASE(stack_after_a_jump) {
    char name[10];
    if (!setjmp(landing)) longjmp(landing, 1);
    poke(name, 10);
}
/* Bounds poke global_table */
CASE(global_in_a_callee) { poke(opaque(global_table), 24); }
/* Bounds . global_table */
CASE(global_in_place) { global_table[number(24)] = 1; }

/* Bounds . . */
CASE(in_memcpy) { memcpy(opaque(malloc(16)), long_text, number(17)); }
APART static char *unended_words(void) { return opaque(memcpy(opaque(malloc(5)), "ab cd", 5)); }
/* Bounds . unended_words */
CASE(in_strtok) { opaque(strtok(unended_words(), ",")); }
/* Bounds . unended_words */
CASE(in_a_later_strtok) { opaque(strtok(unended_words(), " ")), opaque(strtok(NULL, " ")); }
/* Bounds . unended_words */
CASE(in_a_later_strtok_r) {
    char *position;
    opaque(strtok_r(unended_words(), " ", &position)), opaque(strtok_r(NULL, " ", &position));
}
/* Bounds . unended_words */
CASE(in_a_later_strsep) {
    char *position = unended_words();
    opaque(strsep(&position, " ")), opaque(strsep(&position, " "));
}
/* Bounds . unended_words */
CASE(in_strcasestr) { opaque(strcasestr(unended_words(), "X")); }
/* Bounds . unended_words */
CASE(in_regexec) {
    regex_t pattern;
    EXPECT(regcomp(&pattern, "x", 0) == 0 && regexec(&pattern, unended_words(), 0, NULL, 0));
}
/* Bounds . . */
CASE(read_on_both_sides) { memcpy(opaque(malloc(100)), (char *)opaque(malloc(10)) - 1, number(100)); }
/* Bounds . . */
CASE(in_short_memcpy) {
    int value;
    memcpy(&value, opaque(calloc(1, 3)), sizeof value);
    number(value);
}
/* Bounds . . */
CASE(in_negative_memset) { memset(opaque(malloc(16)), 0, number(-1)); }
/* Bounds . name */
CASE(in_strcpy) {
    char name[16];
    opaque(strcpy(opaque(name), opaque(long_text)));
}
/* Bounds . . */
CASE(in_strcat) { strcat(strcpy(opaque(malloc(8)), "abcd"), opaque("efgh")); }
/* Bounds . . */
CASE(in_strlen) { number(strlen(memset(opaque(malloc(8)), 'a', 8))); }
/* Bounds . . */
CASE(in_strcmp) { number(strcmp(memcpy(opaque(malloc(4)), long_text, 4), opaque(long_text))); }
/* Bounds . . */
CASE(in_sprintf) {
    char *text = opaque(malloc(8));
    sprintf(text, "%d-%s", 1234, (char *)opaque("abc"));
}
/* Bounds . . */
CASE(in_snprintf_argument) {
    char *text = memset(opaque(malloc(8)), 'a', 8);
    number(snprintf(NULL, 0, "%f %.*s", 1.0, 9, text));
}
/* Bounds . . */
CASE(in_sscanf) { sscanf(opaque("7 overlong"), "%*d %s", (char *)opaque(malloc(8))); }
/* Bounds . request */
CASE(in_read) {
    int ends[2];
    char request[16];
    EXPECT(pipe(ends) == 0 && write(ends[1], long_text, 40) == 40);
    number(read(ends[0], opaque(request), number(40)));
}
/* Bounds . . */
CASE(in_fgets) { opaque(fgets(opaque(malloc(8)), number(40), fmemopen(opaque(long_text), 40, "r"))); }
/* Bounds . . */
CASE(in_writev) { number(writev(-1, &(struct iovec){calloc(1, 8), 64}, 1)); }
static int filled_socket(void) {
    int ends[2];
    static const char request[4000];
    EXPECT(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) == 0 && write(ends[1], request, sizeof request) > 0);
    return ends[0];
}
/* Bounds . request */
CASE(in_readv) {
    char head[4], request[16];
    struct iovec parts[] = {{head, 4}, {request, 4000}};
    number(readv(filled_socket(), parts, 2));
}
/* Bounds . . */
CASE(in_recvmsg) {
    struct msghdr message = {.msg_iov = &(struct iovec){malloc(8), 4000}, .msg_iovlen = 1};
    number(recvmsg(filled_socket(), &message, 0));
}
CASE(in_recvmmsg) {
    struct mmsghdr message = {{.msg_iov = &(struct iovec){malloc(8), 4000}, .msg_iovlen = 1}};
    number(recvmmsg(filled_socket(), &message, 1, 0, NULL));
}
CASE(in_fscanf) {
    int first;
    number(fscanf(fmemopen(opaque(long_text), 40, "r"), "%2d%*c%[0-9]", &first, (char *)opaque(malloc(8))));
}
CASE(in_strftime) { number(strftime(opaque(malloc(8)), number(64), "%F %T", &(struct tm){0})); }
CASE(in_a_scanned_number) { number(sscanf("a 7777", "%*s %ld", (long *)opaque(malloc(4)))); }
CASE(in_a_scanned_count) { number(sscanf("a", "a%n", (int *)opaque(malloc(2)))); }
CASE(in_inet_pton) { number(inet_pton(AF_INET6, "::1", opaque(malloc(4)))); }
CASE(in_gmtime_r) { opaque(gmtime_r(&(time_t){0}, opaque(malloc(sizeof(struct tm) - 1)))); }
CASE(in_localtime_r) { opaque(localtime_r(opaque(calloc(1, 4)), &(struct tm){0})); }
CASE(in_wcscpy) { opaque(wcscpy(opaque(malloc(8)), opaque(L"ab"))); }
CASE(in_mbstowcs) { number(mbstowcs(opaque(malloc(8)), long_text, number(8))); }
CASE(in_memccpy) { opaque(memccpy(opaque(malloc(8)), opaque(long_text), '9', number(40))); }
/* Overlap . . */
CASE(overlapping_copy) {
    char *block = opaque(calloc(1, 32));
    memcpy(block, block + 4, number(16));
}

/* Freed peek . */
CASE(use_after_free) {
    char *block = malloc(40);
    free(opaque(block));
    opaque(malloc(40));
    peek(block, 0);
}
/* Freed poke . */
CASE(use_after_realloc) {
    char *block = malloc(40);
    opaque(realloc(opaque(block), 400));
    poke(block, 0);
}
/* Freed . . */
CASE(double_free) {
    char *block = malloc(40);
    free(opaque(block));
    free(opaque(block));
}
/* BadFree . . */
CASE(free_of_the_middle) { free(opaque((char *)malloc(40) + 8)); }
/* Wild poke - */
CASE(null_pointer) { poke(opaque(NULL), 8); }
CASE(unmapped_address) { poke(opaque((char *)(1L << 30)), 0); }
static void complain(int number) {
    signal(number, SIG_DFL);
    raise(number);
}
CASE(unmapped_address_with_a_crash_handler) {
    signal(SIGSEGV, complain);
    poke(opaque((char *)(1L << 30)), 0);
}
/* Wild peek - */
CASE(text_as_a_pointer) { peek(opaque((char *)0x4141414141414141), 0); }
/* Wild . - */
CASE(unmapped_string) { number(strlen(opaque((char *)(1L << 30)))); }
CASE(unmapped_function) { number(((long (*)(void))opaque((char *)(1L << 30)))()); }
CASE(unmapped_copy) { opaque(memcpy(opaque(global_table), opaque((char *)(1L << 30)), number(20))); }
/* Stale poke name */
CASE(variable_out_of_scope) {
    char *kept;
    {
        char name[32];
        kept = opaque(name);
    }
    poke(kept, 0);
}
/* Stale . count */
CASE(variable_out_of_scope_in_place) {
    volatile int *kept;
    {
        int count;
        opaque((int *)(kept = &count));
    }
    *kept = 1;
}
/* Bounds poke count */
CASE(small_variable) {
    int count;
    poke((char *)&count, 4);
}
/* Division . - */
CASE(division_by_zero) { number(number(1) / number(0)); }

static void crash_again(int which) { signal(which, SIG_DFL), raise(which); }
static void leave_quietly(int unused) { _exit(0); }
/* Division . - */
CASE(division_whose_handler_exits) {
    signal(SIGFPE, leave_quietly);
    number(number(1) / number(0));
}
/* Division . - */
CASE(division_whose_handler_does_not_recover) {
    signal(SIGFPE, crash_again);
    if (!sigsetjmp(landing, 1)) number(number(1) / number(0));
}
/* Wild poke - */
CASE(null_pointer_whose_handler_does_not_recover) {
    signal(SIGSEGV, crash_again);
    if (!sigsetjmp(landing, 1)) poke(opaque(NULL), 0);
}

/* Bounds . . */
CASE(converted_text) {
    char *from = (char *)long_text, *to = opaque(malloc(4));
    iconv(iconv_open("UTF-8", "ASCII"), &from, &(size_t){40}, &to, &(size_t){40});
}
CASE(text_to_convert) {
    char *from = opaque(strdup("777")), *to = global_table;
    iconv(iconv_open("UTF-8", "ASCII"), &from, &(size_t){5}, &to, &(size_t){24});
}
CASE(number_from_a_stream) { fscanf(fmemopen("7", 1, "r"), "%ld", (long *)opaque(malloc(4))); }
CASE(unterminated_path) { stat(opaque(memset(malloc(4), 'x', 4)), &(struct stat){0}); }
CASE(resolved_path) { opaque(realpath("/dev/null", opaque(malloc(9)))); }

APART static void call(const void *address) { ((void (*)(void))opaque(address))(), EXPECT(false); }
/* Wild call - */
CASE(call_into_nothing) { call((void *)0x41414141); }
CASE(call_into_a_function) { call((char *)poke + 3); }
CASE(call_into_the_runtime) { call((char *)malloc + 1); }

/* StackOverflow vla - */
CASE(array_larger_than_the_stack) {
    char room[number(1L << 40)];
    poke(room, 0);
}

/* StackOverflow nest - */
APART static long nest(long depth) {
    char level[100];
    poke(level, 0);
    return number(depth ? nest(depth - 1) : 0) + 1;
}
CASE(endless_recursion) { nest(number(-1)); }
/* StackOverflow nest - */
static void *nest_in_a_thread(void *unused) { return (void *)nest(number(-1)); }
CASE(endless_recursion_in_a_thread) {
    pthread_t thread;
    pthread_attr_t small;
    EXPECT(pthread_attr_init(&small) == 0 && pthread_attr_setstacksize(&small, 256 << 10) == 0);
    EXPECT(pthread_create(&thread, &small, nest_in_a_thread, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

/* Bounds run_machine tape */
APART static void run_machine(const char *program) {
    static const void *const steps[] = {&&stop, &&right, &&mark};
    char tape[2], *head = opaque(tape);
    goto *steps[(int)*program++];
right:
    head++;
    goto *steps[(int)*program++];
mark:
    *head = 1;
    goto *steps[(int)*program++];
stop:
    opaque(tape);
}
CASE(computed_goto) { run_machine(opaque("\2\1\2\1\2")); }

/* Bounds poke_each . */
APART static void poke_each(int count, ...) {
    va_list blocks;
    va_start(blocks, count);
    while (count--) va_arg(blocks, char *)[(int)va_arg(blocks, double)] = 1;
    va_end(blocks);
}
CASE(variadic_function) { poke_each(2, global_table, 0.0, malloc(5), 5.0); }

/* Bounds poke . */
LATE_CASE(older_block) {
    char *block = malloc(15);
    probe_arm();
    poke(block, 15);
}
/* Freed peek . */
LATE_CASE(older_block_freed_later) {
    char *block = malloc(40);
    probe_arm();
    free(opaque(block));
    opaque(malloc(40));
    peek(block, 0);
}
/* Bounds inlined_fill line */
LATE_CASE(event_loop) {
    char line[32];
    for (long turn = 0;; turn++) {
        if (turn == 3) probe_arm();
        inlined_fill(opaque(line), turn < 3 ? 32 : 33);
        EXPECT(turn < 3);
    }
}
/* Bounds inlined_fill . */
LATE_CASE(straight_after_a_read) {
    char *block = opaque(malloc(8));
    long count = number(9);
    probe_arm();
    inlined_fill(block, count);
}

/* Bounds inlined_fill line */
APART static void read_and_parse(int descriptor, char *line) {
    char length = 0;
    probe_arm();
    EXPECT(read(descriptor, &length, 1) == 1);
    inlined_fill(line, length);
}
LATE_CASE(variable_of_a_dormant_caller) {
    int ends[2];
    char line[16];
    EXPECT(pipe(ends) == 0 && write(ends[1], "\21", 1) == 1);
    read_and_parse(ends[0], line);
}

/* Bounds poke job */
static void *work_on(void *job) { return poke(job, 24), NULL; }
CASE(variable_of_another_thread) {
    char job[24];
    pthread_t thread;
    EXPECT(pthread_create(&thread, NULL, work_on, job) == 0 && pthread_join(thread, NULL) == 0);
}

/* Bounds inlined_fill message */
static void *serve_connection(void *pipes) {
    char message[16], length;
    int *ends = pipes;
    while (write(ends[3], opaque(message), 1) == 1 && read(ends[0], &length, 1) == 1) inlined_fill(message, length);
    return NULL;
}
LATE_CASE(waiting_thread) {
    int ends[4];
    char ready;
    pthread_t thread;
    EXPECT(pipe(ends) == 0 && pipe(ends + 2) == 0 && pthread_create(&thread, NULL, serve_connection, ends) == 0);
    EXPECT(read(ends[2], &ready, 1) == 1);
    probe_arm();
    EXPECT(write(ends[1], "\21", 1) == 1 && close(ends[1]) == 0);
    pthread_join(thread, NULL);
}
// NOLINTEND
