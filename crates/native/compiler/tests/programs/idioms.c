/* What working programs do, and AddressSanitizer lets pass. No case may fault, however the program is armed. */
// NOLINTBEGIN
#include <arpa/inet.h>
#include <errno.h>
#include <malloc.h>
#include <pthread.h>
#include <regex.h>
#include <iconv.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

#include "allocators.h"
#include "probe.h"

/* Returns a block that has neighbours on both sides. */
static void *block(size_t bytes) {
    void *blocks[5];
    for (int at = 0; at < 5; at++) blocks[at] = opaque(calloc(1, bytes));
    return blocks[2];
}
APART static long sum(const long *values, long from, long to) {
    long total = 0;
    for (long at = from; at < to; at++) total += values[at];
    return number(total);
}
APART static char last(const char *end) { return ((const volatile char *)end)[-1]; }
/* Covers the stack that earlier calls used. */
APART static void use_stack(void) {
    char bytes[4096];
    for (volatile char *at = opaque(bytes); at < bytes + sizeof bytes; at++) *at = 0;
}

struct link { struct link *next; };
struct item { long key[4]; struct link link; };
long before[16], table[16], after[16];

CASE(one_based_heap) { sum(opaque((long *)block(64) - 1), 1, 9); }
CASE(one_based_stack) {
    long a[8] = {0}, b[8] = {0};
    sum(opaque(a - 1), 1, 9);
    sum(opaque(b - 1), 1, 9);
}
CASE(minus_offset_heap) { sum(opaque((long *)block(64) - 20), 20, 28); }
CASE(minus_offset_global) {
    sum(opaque(table - 10), 10, 26);
    sum(opaque(after - 10), 10, 26);
}
CASE(container_of) {
    char *link = opaque(&((struct item *)block(sizeof(struct item)))->link);
    number(((struct item *)(link - offsetof(struct item, link)))->key[0]);
}
CASE(list_head_as_item) { opaque(((struct item *)opaque((char *)block(8) - offsetof(struct item, link)))->link.next); }
CASE(one_past_every_size) {
    for (size_t bytes = 1; bytes < 70000; bytes += bytes < 5000 ? 1 : 16 - bytes % 16) {
        char *start = opaque(calloc(1, bytes));
        EXPECT(last(opaque(start + bytes)) == 0 && malloc_usable_size(start) == bytes);
        free(memset(start, 1, bytes));
    }
}
CASE(one_past_variables) {
    char a[16] = {0}, b[16] = {0};
    number(last(opaque(a + 16)) + last(opaque(b + 16)) + last(opaque(table + 16)) + last(opaque(&"abc"[4])));
}
CASE(far_past_then_back) { sum(opaque((long *)block(64) + 16), -16, -8); }
CASE(low_tag) { number(*(long *)((char *)opaque((char *)block(16) + 3) - 3)); }
CASE(high_tag) { number(*(long *)((char *)opaque((char *)block(16) + (5UL << 56)) - (5UL << 56))); }
CASE(xor_link) {
    uintptr_t a = (uintptr_t)block(16), b = (uintptr_t)block(16);
    number(*(long *)(number(a ^ b) ^ a));
}
CASE(relative_pointer) {
    char *a = block(16), *b = block(16);
    number(a[number(b - a)]);
}
CASE(relative_variables) {
    char a[16] = {0}, b[16] = {0};
    number(a[number(b - a)] + before[number(after - before)]);
}
CASE(moved_by_realloc) {
    char *old = block(16), *inside = opaque(old + 4), *moved = realloc(old, 4000);
    number(inside[number(moved - old)]);
}
CASE(null_plus_address) { number(((char *)opaque(NULL))[number((long)block(16))]); }
CASE(word_reads) { number(*(volatile uint64_t *)((char *)block(11) + 8)); }
CASE(unaligned_word_read) { number(*(volatile uint64_t *)((char *)block(11) + 7)); }
__attribute__((no_sanitize("undefined", "address"))) static long scan(const volatile long *words) { return words[2]; }
__attribute__((no_sanitize_address)) static long scan_further(const volatile long *words) { return words[3]; }
CASE(exempt_functions) {
    long words[2] = {0};
    number(scan(opaque(words)) + scan_further(opaque(words)));
}
CASE(flexible_array) {
    struct { long count, values[1]; } *list = block(72);
    sum(list->values, 0, 8);
}
CASE(short_struct) {
    struct { long a, b, rest[20]; } *record = block(16);
    number(number(0) ? record->rest[19] : record->a);
}
CASE(short_bit_fields) { number(((struct { unsigned long a : 8, b : 56; } *)block(4))->a); }
CASE(empty_block) { number(*(volatile char *)opaque(malloc(0))); }
CASE(empty_copy) { memcpy(opaque((char *)block(8) + 8), opaque(NULL), number(0)); }
CASE(struct_onto_itself) {
    struct { long values[20]; } *a = block(160), *b = opaque(a);
    *a = *b;
}
CASE(generous_snprintf) { EXPECT(snprintf(block(8), number(800), "%ld", number(8)) == 1); }
CASE(generous_read) {
    int ends[2];
    EXPECT(pipe(ends) == 0 && write(ends[1], "12345678", 8) == 8 && read(ends[0], block(8), number(800)) == 8);
}
CASE(unterminated_but_bounded) {
    char *text = memset(block(8), 'a', 8), copy[16];
    EXPECT(strncmp(text, opaque("ab"), number(99)) && memchr(text, 'a', number(99)) && strchr(text, 'a'));
    EXPECT(snprintf(copy, sizeof copy, "%.8s%.*s", text, 2, text) == 10 && strnlen(text, number(8)) == 8);
}
CASE(splitting_to_the_very_end) {
    char *text = block(6), *position;
    int count = 0;
    for (char *word = strtok(strcpy(text, " a b "), " "); word; word = strtok(NULL, " ")) count++;
    for (char *rest = strcpy(text, "ab cd"); strtok_r(rest, " ", &position); rest = NULL) count++;
    for (position = strcpy(text, "ab c "); strsep(&position, " ");) count++;
    EXPECT(count == 7);
}
CASE(matching_unended_text) {
    regex_t pattern;
    regmatch_t range = {0, 6};
    EXPECT(regcomp(&pattern, "cd", 0) == 0);
    EXPECT(regexec(&pattern, memcpy(block(6), "ab cde", 6), 1, &range, REG_STARTEND) == 0);
}
CASE(first_token_of_unended_text) {
    char *text = block(6), *position = memcpy(text, "ab cde", 6);
    EXPECT(strsep(&position, " ") == text && strtok(memcpy(text, "abcde ", 6), " ") == text);
}

static jmp_buf landing;
APART static void descend(int depth) {
    char bytes[40];
    opaque(bytes);
    if (depth) descend(depth - 1);
    longjmp(landing, 1);
}
CASE(jump_over_frames) {
    if (!setjmp(landing)) descend(10);
    use_stack();
}
CASE(arrays_in_a_loop) {
    for (long bytes = 1; bytes < 20000; bytes += 1 + bytes / 8) {
        char array[number(bytes)];
        memset(opaque(array), 0, bytes);
    }
    use_stack();
}

APART static long nest(long depth) {
    char level[1000];
    opaque(level);
    return number(depth ? nest(depth - 1) : 0) + 1;
}
CASE(deep_recursion) { EXPECT(nest(6500) == 6501); }

static ucontext_t outer, inner;
static void coroutine(void) {
    char bytes[40];
    opaque(bytes);
    swapcontext(&inner, &outer);
}
CASE(abandoned_coroutine) {
    char stack[32768];
    getcontext(&inner);
    inner.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
    makecontext(&inner, coroutine, 0);
    swapcontext(&outer, &inner);
    for (volatile char *at = opaque(stack); at < stack + sizeof stack; at++) *at = 0;
}

static void on_signal(int unused) { use_stack(); }
CASE(signal_handler) {
    signal(SIGUSR1, on_signal);
    raise(SIGUSR1);
}

static sigjmp_buf probing;
static void give_up_probe(int unused) { siglongjmp(probing, 1); }
CASE(probing_for_a_mapping) {
    EXPECT(signal(SIGSEGV, give_up_probe) == SIG_DFL);
    if (!sigsetjmp(probing, 1)) last(opaque((char *)(1L << 30)));
}
CASE(recovering_from_a_null_pointer) {
    EXPECT(signal(SIGSEGV, give_up_probe) == SIG_DFL);
    if (sigsetjmp(probing, 1)) return;
    number(*(char *)opaque(NULL));
    EXPECT(false);
}
CASE(recovering_from_a_division) {
    EXPECT(signal(SIGFPE, give_up_probe) == SIG_DFL);
    if (sigsetjmp(probing, 1)) return;
    number(number(7) / number(0));
    EXPECT(false);
}
CASE(converting_with_more_capacity_than_is_used) {
    char *from = "777", *to = opaque(malloc(3));
    size_t capacity = 1000;
    iconv_t conversion = iconv_open("UTF-8", "ASCII");
    EXPECT(!iconv(conversion, &from, &(size_t){3}, &to, &capacity) && capacity == 997);
    EXPECT(!iconv(conversion, NULL, NULL, &to, &capacity) && !iconv(conversion, NULL, NULL, NULL, NULL));
}
CASE(large_array_of_variable_length) {
    char room[number(1 << 20)];
    memset(opaque(room), 1, sizeof room);
}
CASE(scopes_in_a_loop) {
    for (long turn = 0; turn < number(6); turn++) {
        if (turn % 3 == 1) continue;
        char name[13];
        last((char *)memset(opaque(name), 0, number(13)) + 13);
    }
    use_stack();
}
CASE(results_that_just_fit_or_are_never_stored) {
    int *one = opaque(malloc(sizeof *one));
    EXPECT(sscanf(opaque("7 x"), "%d %d%n", one, one + 1, one + 1) == 1 && *one == 7);
    EXPECT(inet_pton(AF_INET, "127.0.0.1", one) == 1 && inet_pton(AF_INET6, "127.0.0.1", one) == 0);
    EXPECT(gmtime_r(&(time_t){0}, opaque(malloc(sizeof(struct tm))))->tm_year == 70);
}

CASE(generous_readv_and_fscanf) {
    int ends[2];
    char *word = block(8), other[8];
    const struct iovec parts[] = {{other, 2}, {word, 800}, {other, 800}};
    EXPECT(pipe(ends) == 0 && write(ends[1], "12345678", 8) == 8 && readv(ends[0], parts, 3) == 8 && word[5] == '8');
    EXPECT(fscanf(fmemopen(opaque("5% one three"), 12, "r"), "%d%% %s %2s", ends, word, other) == 3);
    EXPECT(ends[0] == 5 && !strcmp(word, "one") && !strcmp(other, "th"));
}

CASE(pool_used_again) {
    struct pool pool = {malloc(4096), 0};
    for (size_t turn = 0; turn < 3000; turn++, pool.used = 0) {
        char *first = pool_zeroed(&pool, 1 + turn % 50), *second = pool_alloc(&pool, 1 + turn % 7);
        EXPECT(first[turn % 50] == 0);
        second[turn % 7] = first[0] = 1;
    }
    free(pool.start);
}

/* The pool keeps a freed block for the next request of its class, which may be larger. */
CASE(pool_with_a_free_list) {
    struct pool pool = {malloc(4096), 0};
    for (size_t turn = 0; turn < 100; turn++) {
        size_t bytes = 17 + turn * 5 % 16;
        pool = (struct pool){memset(pool_alloc(&pool, bytes), 1, bytes), 0};
    }
}

CASE(listed_allocator_with_a_header) {
    size_t *header = (size_t *)rounded_malloc(10) - 1;
    EXPECT(*header == 64);
    free(header);
}

CASE(allocator_contract) {
    for (size_t alignment = 16; alignment <= 1 << 22; alignment *= 2) {
        void *aligned = NULL;
        EXPECT(posix_memalign(&aligned, alignment, 24) == 0 && (uintptr_t)opaque(aligned) % alignment == 0);
        EXPECT(malloc_usable_size(aligned) == 24);
        free(aligned);
    }
    EXPECT(!opaque(malloc(number(-1))) && !opaque(calloc(number(1L << 40), 1L << 40)));
    char *text = NULL;
    for (size_t bytes = 1; bytes < 3 << 20; bytes += 1 + bytes / 16) {
        text = opaque(realloc(text, bytes));
        EXPECT(bytes == 1 || text[0] == 7);
        text[bytes - 1] = text[0] = 7;
    }
    free(text);
    for (int turn = 0; turn < 8; turn++) {
        char *large = opaque(calloc(1, 3000001));
        EXPECT(large[0] == 0 && large[3000000] == 0);
        free(opaque(memset(large, 1, 3000001)));
    }
}

/* Threads pass blocks to each other, while the program is armed and disarmed, and forks. */
static _Atomic(unsigned char *) exchange[64];
static _Atomic bool finished;
void cordon_arm(const void *names, size_t count, bool everything);

static void *churn(void *seed) {
    for (uint64_t state = (uintptr_t)seed, turn = 0; turn < 2000 || !finished; turn++) {
        state = state * 6364136223846793005 + 1442695040888963407;
        size_t bytes = 1 + (state >> 33) % (turn % 16 ? 200 : 70000);
        unsigned char *mine = memset(malloc(bytes), (int)bytes, bytes);
        unsigned char *theirs = __c11_atomic_exchange(&exchange[state >> 58], mine, __ATOMIC_ACQ_REL);
        size_t size = malloc_usable_size(theirs);
        EXPECT(!theirs || (theirs[0] == size % 256 && theirs[size - 1] == size % 256));
        free(theirs);
    }
    char bytes[40];
    pthread_exit(opaque(bytes) ? NULL : seed);
}
CASE(threads_forks_and_arming) {
    pthread_t threads[4];
    for (uintptr_t at = 0; at < 4; at++) EXPECT(pthread_create(&threads[at], NULL, churn, (void *)at) == 0);
    for (int turn = 0, status; turn < 20; turn++) {
        cordon_arm(NULL, 0, false);
        pid_t child = fork();
        if (child == 0) {
            probe_arm();
            for (size_t bytes = 1; bytes < 70000; bytes += 1 + bytes / 8) free(opaque(malloc(bytes)));
            _exit(0);
        }
        probe_arm();
        EXPECT(waitpid(child, &status, 0) == child && status == 0);
    }
    finished = true;
    for (int at = 0; at < 4; at++) pthread_join(threads[at], NULL);
}

APART static void *nest_arrays(void *depth) {
    char first[40], second[40], third[100];
    opaque(first), opaque(second), opaque(third);
    return opaque(depth ? nest_arrays((void *)((uintptr_t)depth - 1)) : NULL);
}
/* A plain build needs at most 272 bytes for each call. */
CASE(small_stacks_that_are_well_used) {
    for (size_t bytes = 16 << 10; bytes <= 256 << 10; bytes *= 4) {
        pthread_t thread;
        pthread_attr_t small;
        EXPECT(pthread_attr_init(&small) == 0 && pthread_attr_setstacksize(&small, bytes) == 0);
        EXPECT(pthread_create(&thread, &small, nest_arrays, (void *)((bytes - 6000) / 272)) == 0);
        EXPECT(pthread_join(thread, NULL) == 0);
    }
}

/* Every kind of value survives the move into a checked copy. */
struct wide { long values[6]; };
APART static struct wide carry(struct wide given, long double precise, float rough, __int128 big, bool flag) {
    char kept[number(8)];
    memset(opaque(kept), 3, 8);
    for (long turn = 0; turn < 4; turn++) {
        char fresh[number(100)];
        if (turn == 1) probe_arm();
        *(char *)opaque(fresh) = 1;
        given.values[turn] += (long)(precise * turn + rough) + (long)(big >> 64) + flag + kept[turn] + fresh[0];
    }
    return given;
}
LATE_CASE(values_carry_over) {
    struct wide result = carry((struct wide){{1, 2, 3, 4, 5, 6}}, number(10), number(100), (__int128)number(7) << 64, number(1));
    EXPECT(result.values[0] == 113 && result.values[3] == 146 && result.values[5] == 6);
}
// NOLINTEND
