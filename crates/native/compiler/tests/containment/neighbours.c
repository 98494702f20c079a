/* A threaded server with a planted bug, and a neighbour: another thread, which a request can have act at an exact
 * moment. A request is a list of steps. It prints its port. */
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "cordon_runtime.h"

#define IS(name) !strcmp(step, name)
enum { PAGE = 4096 };

static long total, visits, sightings, runs, signals, *volatile session_visits;
static int listener, level;
static const char *errand;
static char *volatile old_block, *volatile freed_block;
static volatile size_t past_end = 24;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_rwlock_t rwlock = PTHREAD_RWLOCK_INITIALIZER;
static pthread_t asker;
static __thread bool overruns_later, is_neighbour;

static void *serve(void *client);

/* The runtime sees no call here, so the log stays open. */
static int call_kernel(long number, long first, void *second) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second) : "rcx", "r11");
    return (int)number;
}

/* The runtime's bounded waits never run out, and a request can tell when the neighbour is in one. */
int clock_gettime(clockid_t clock, struct timespec *time) {
    *time = (struct timespec){1, 0};
    return clock == CLOCK_MONOTONIC_COARSE ? 0 : call_kernel(SYS_clock_gettime, clock, time);
}

int sched_yield(void) {
    if (is_neighbour) __atomic_store_n(&errand, NULL, __ATOMIC_RELAXED);
    return call_kernel(SYS_sched_yield, 0, NULL);
}

static void glance_at_many_locks(void) {
    static pthread_mutex_t locks[60000];
    for (int at = 0; at < 60000; at++) pthread_mutex_lock(&locks[at]), pthread_mutex_unlock(&locks[at]);
}

static void admit(void) {
    pthread_create(&(pthread_t){0}, NULL, serve, (void *)(intptr_t)accept(listener, NULL, NULL));
}

/* An errand whose name begins with "again" is run only once the request has been rewound. */
static void *neighbour(void *unused) {
    for (is_neighbour = true;; usleep(200)) {
        const char *step = __atomic_load_n(&errand, __ATOMIC_RELAXED);
        if (!step) continue;
        if (IS("admit")) admit();
        if (IS("visit")) ++*session_visits;
        if (IS("raise-level")) __atomic_store_n(&level, 2, __ATOMIC_RELAXED);
        if (IS("look") && !pthread_mutex_trylock(&mutex)) sightings += !total, pthread_mutex_unlock(&mutex);
        if (IS("read") && !pthread_rwlock_tryrdlock(&rwlock)) sightings += !total, pthread_rwlock_unlock(&rwlock);
        if (IS("again-signal") && runs++ == 1) pthread_kill(asker, SIGUSR1);
        if (IS("again-disarm") && runs++ == 1 && cordon_contain_wind_down()) {
            cordon_arm(NULL, 0, false);
            cordon_contain_enable(false);
        }
        __atomic_store_n(&errand, NULL, __ATOMIC_SEQ_CST);
    }
    return unused;
}

/* The runtime sees none of this, so the request seems to share nothing with the neighbour but its locks. */
static void send_neighbour(const char *step) {
    asker = pthread_self();
    __asm__ volatile("" ::: "memory");
    __asm__ volatile("mov %0, (%1)" : : "r"(step), "r"(&errand));
    for (; step; sched_yield()) __asm__ volatile("mov (%1), %0" : "=r"(step) : "r"(&errand));
}

static void count_signal(int number) { signals += number == SIGUSR1; }

static bool reads_directly(void) {
    static _Alignas(PAGE) char page[PAGE];
    int file = open("/proc/self/exe", O_RDONLY | O_DIRECT);
    bool has_read = file < 0 || (read(file, page, PAGE) == PAGE && pread(file, page, PAGE, 0) == PAGE);
    close(file);
    return has_read;
}

static void run(int client, char *steps) {
    char text[200];
    for (char *step; (step = strsep(&steps, " \n"));) {
        text[0] = 0;
        if (IS("add")) total++;
        else if (IS("set-level")) __atomic_store_n(&level, 1, __ATOMIC_RELAXED);
        else if (IS("lock")) pthread_mutex_lock(&mutex);
        else if (IS("unlock")) pthread_mutex_unlock(&mutex);
        else if (IS("glance")) glance_at_many_locks();
        else if (IS("write-lock")) pthread_rwlock_wrlock(&rwlock);
        else if (IS("rw-unlock")) pthread_rwlock_unlock(&rwlock);
        else if (IS("overrun")) old_block[past_end] = 1;
        else if (IS("wind-down")) cordon_contain_wind_down(), cordon_contain_enable(false);
        else if (IS("ok")) strcpy(text, "ok\n");
        else if (IS("direct")) strcpy(text, reads_directly() ? "ok\n" : "failed\n");
        else if (IS("get"))
            (void)sprintf(text, "total=%ld visits=%ld level=%d sightings=%ld signals=%ld\n", total, visits, level,
                          sightings, signals);
        else if (IS("overrun-later")) overruns_later = true;
        else if (*step) send_neighbour(step);
        if (text[0]) send(client, text, strlen(text), MSG_NOSIGNAL);
    }
}

/* It has no loop, and shares a variable with the neighbour. */
__attribute__((noinline)) static bool serve_once(int client) {
    long own_visits = 0;
    char steps[PAGE];
    long *volatile shared = &own_visits;
    session_visits = shared; // NOLINT
    ssize_t length = read(client, steps, PAGE - 1);
    steps[length > 0 ? length : 0] = 0;
    run(client, steps);
    if (own_visits) visits += own_visits;
    return length > 0; // NOLINT
}

static void *serve(void *client) {
    while (serve_once((int)(intptr_t)client))
        if (overruns_later) old_block[past_end] = 1;
    puts("done");
    close((int)(intptr_t)client);
    return NULL;
}

/* As libuv does, this closes its client with a bare system call. A file then gets the number. */
static void close_barely(int client) {
    while (serve_once(client)) {}
    syscall(SYS_close, client);
    puts(write(open("/dev/null", O_WRONLY), "x", 1) == 1 ? "done" : "failed");
}

/* A library closes the client, and the next gets its number before the clean-up uses a freed block. */
static void close_early(int client) {
    serve_once(client);
    (void)fclose(fdopen(client, "r"));
    send_neighbour("admit");
    if (*freed_block) abort(); // NOLINT
}

/* As under inetd, the client is the standard output, and no wrapper has seen how that came about. */
static void answer_on_output(int client) {
    close(STDOUT_FILENO);
    syscall(SYS_dup2, client, STDOUT_FILENO);
    char *volatile block = malloc(24);
    if (write(STDOUT_FILENO, "ok\n", 3) == 3) block[past_end] = 1; // NOLINT
    _exit(0);
}

int main(int count, char **arguments) {
    const char *step = arguments[count - 1];
    listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (bind(listener, &address, sizeof address) || getsockname(listener, &address, &(socklen_t){sizeof address})) return 1;
    listen(listener, 64);
    (void)signal(SIGUSR1, count_signal);
    (void)setvbuf(stdout, NULL, _IOLBF, 0);
    cordon_contain_enable(true);
    cordon_arm(NULL, 0, true);
    old_block = malloc(24);
    free(freed_block = calloc(1, 24));
    pthread_create(&(pthread_t){0}, NULL, neighbour, NULL);
    printf("%d\n", ntohs(address.sin_port));
    if (IS("close-barely")) close_barely(accept(listener, NULL, NULL));
    if (IS("close-early")) close_early(accept(listener, NULL, NULL)), puts("done");
    if (IS("output")) answer_on_output(accept(listener, NULL, NULL));
    for (;;) admit();
}
