/* Correct habits of servers, for corpus.rs. Each case prints what it has worked out. */
// NOLINTBEGIN
#define _GNU_SOURCE
#include <alloca.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

#include "probe.h"

struct record {
    long id;
    char text[1200];
};

APART static long sum(const void *start, size_t bytes) {
    long total = number(0);
    for (size_t at = 0; at < bytes; at++) total += ((const unsigned char *)start)[at] * (long)(at + 1);
    return total;
}

static inline __attribute__((always_inline)) long inlined(int fill) {
    struct record twin;
    return sum(memset(&twin, fill, sizeof twin), sizeof twin);
}

/* The variables of these scopes share places. */
APART static long dispatch(long turn, int depth) {
    long total = 0;
    for (long kind = turn; kind < turn + 7; kind++) {
        if (kind % 5 == 0) {
            struct record record = {kind, "first"};
            total += sum(&record, sizeof record) + (depth && kind < turn + 5 ? dispatch(turn + 1, depth - 1) : 0) + record.id;
        } else if (kind % 5 == 1) {
            char line[1100];
            total += sum(line, snprintf(line, sizeof line, "%1000ld", number(kind)));
        } else if (kind % 5 == 2) {
            long counts[160] = {kind};
            counts[number(159)] = total;
            total += sum(counts, sizeof counts);
        } else {
            total += kind % 5 == 3 ? inlined(3) : inlined(4) + number(1);
        }
    }
    return total;
}

CASE(scopes_take_turns) {
    for (long turn = 0; turn < number(4); turn++) printf("%ld\n", dispatch(turn, 40 * (turn == 3)));
}

static jmp_buf on_error;

APART static void parse(long depth) {
    char token[number(depth) + 8], *scratch = alloca(depth + 1), fixed[40] = "fixed";
    memset(token, 't', sizeof token), memset(scratch, 's', depth + 1);
    if (depth == 9) longjmp(on_error, sum(token, sizeof token) % 100 + 1);
    parse(depth + 1);
    sum(fixed, sizeof fixed);
}

CASE(errors_jump_out) {
    char kept[32] = "kept";
    for (volatile int turn = 0; turn < 3; turn++) {
        if (!setjmp(on_error)) parse(turn);
        printf("%ld %ld\n", sum(kept, sizeof kept), dispatch(turn, 0));
    }
}

APART static void say(FILE *to, const char *format, ...) {
    char line[64];
    va_list rest, again;
    va_start(rest, format), va_copy(again, rest);
    char *whole = malloc(vsnprintf(line, number(sizeof line), format, rest) + 1);
    vsprintf(opaque(whole), format, again);
    fputs(whole, to), free(whole);
    va_end(again), va_end(rest);
}

CASE(buffers_grow_and_shrink) {
    char *text, *line = NULL;
    size_t bytes, room = 0;
    FILE *stream = open_memstream(&text, &bytes);
    for (int turn = 0; turn < 60; turn++) say(stream, "%*d %.2f %.3s\n", turn * 90, turn, turn / 3.0, (char[]){'a', 'b', 'c'});
    fclose(stream);
    stream = fmemopen(text = realloc(text, bytes), bytes, "r");
    for (ssize_t got; (got = getline(&line, &room, stream)) > 0; line = realloc(line, room = got / 2)) printf("%ld\n", sum(line, got));
}

static void *echo(void *socket) {
    char head[3], body[61];
    struct iovec parts[] = {{head, sizeof head}, {body, sizeof body}};
    for (ssize_t got; (got = readv((long)socket, parts, 2)) > 0;) {
        long *reply = memcpy(malloc(sizeof *reply), &(long){sum(body, got - 3) + dispatch(*head, 1)}, sizeof *reply);
        EXPECT(write((long)socket, &reply, sizeof reply) == sizeof reply);
    }
    return NULL;
}

CASE(a_thread_serves_requests) {
    int ends[2];
    pthread_t thread;
    EXPECT(!socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends) && !pthread_create(&thread, NULL, echo, (void *)(long)ends[1]));
    for (int turn = 0; turn < 9; turn++) {
        char request[64];
        long *reply;
        EXPECT(send(ends[0], memset(request, turn, sizeof request), number(turn * 7 + 4), 0) > 0);
        EXPECT(recv(ends[0], &reply, sizeof reply, 0) == sizeof reply);
        printf("%ld\n", *reply), free(reply);
    }
    EXPECT(!close(ends[0]) && !pthread_join(thread, NULL));
}

static ucontext_t scheduler, tasks[2];

static void count(int own) {
    for (char word[24] = "word";; word[5]++) {
        printf("%ld %ld\n", sum(word, sizeof word), dispatch(own, 1));
        swapcontext(&tasks[own], &scheduler);
    }
}

CASE(coroutines_take_turns) {
    for (int own = 0; own < 2; own++) {
        getcontext(&tasks[own]);
        tasks[own].uc_stack = (stack_t){opaque(malloc(128 << 10)), 0, 128 << 10};
        makecontext(&tasks[own], (void (*)(void))count, 1, own);
    }
    for (long turn = 0; turn < number(6); turn++) swapcontext(&scheduler, &tasks[turn % 2]);
}

static volatile long noted;
static void note(int signal) { noted += dispatch(signal, 0); }

CASE(a_handler_has_its_own_stack) {
    EXPECT(!sigaltstack(&(stack_t){opaque(malloc(64 << 10)), 0, 64 << 10}, NULL));
    EXPECT(!sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note, .sa_flags = SA_ONSTACK}, NULL));
    for (long turn = 0; turn < number(3); turn++) raise(SIGUSR1), printf("%ld %ld\n", noted, dispatch(turn, 0));
}

CASE(workers_are_forked) {
    for (long turn = 0; turn < number(3); turn++) {
        char *name = strdup("worker");
        int status;
        if (!fork()) _exit((sum(name, 7) + dispatch(turn, 2)) % 100);
        EXPECT(wait(&status) > 0);
        printf("%d\n", status), free(name);
    }
}

static int (*const comparisons[])(const char *, const char *) = {strcmp, strcasecmp};

CASE(tables_hold_functions) {
    char words[][4] = {"one", "Two", "six", "TEN"};
    for (long kind = 0; kind < number(2); kind++) {
        qsort(words, 4, sizeof *words, (int (*)(const void *, const void *))comparisons[kind]);
        printf("%s %d\n", words[0], comparisons[kind](words[1], words[2]) < 0);
    }
}

/* The kernel only returns an error for these. */
CASE(null_pointers_are_given_to_the_kernel) {
    int ends[2];
    char *none = opaque(NULL);
    EXPECT(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    printf("%zd %zd\n", write(ends[0], none, number(5)), send(ends[0], none + 24, 5, 0));
    printf("%zd %zd\n", writev(ends[0], &(struct iovec){none, 5}, 1), getrandom(none, 4, 0));
    printf("%d\n", !fopen(none, "r"));
}
// NOLINTEND
