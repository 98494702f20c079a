/* A server with planted bugs. A request is a line of steps, so a test chooses what happens before the fault.
 * The first argument chooses how it serves, and it prints its port. */
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>
#ifdef TLS
#include <openssl/ssl.h>
#endif

#include "cordon_runtime.h"

enum { LINE_BYTES = 4096, HUGE_BYTES = 32 << 20 };

struct client {
    int descriptor;
    struct sockaddr_in peer;
    void *session;
    size_t used;
    char input[LINE_BYTES];
    char later[LINE_BYTES];
};

struct entry {
    struct entry *next;
    char name[16];
};

static struct entry *entries;
static long total, counter, *on_main_stack;
static volatile sig_atomic_t signals;
static char *volatile old_block, *volatile huge, *volatile kept, *journal;
static volatile size_t past_end = 24;
static size_t journal_bytes = 1;
static bool counts_plainly;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_rwlock_t rwlock = PTHREAD_RWLOCK_INITIALIZER;
static int watcher, sink, watched_client = -1, visit;
static struct client *postponed;
static char transcript[CORDON_TRANSCRIPT_BYTES_MAX];

static void reply(struct client *client, const char *text, int *failed) {
#ifdef COUNTS
    *failed |= !SSL_write_ex(client->session, text, strlen(text), &(size_t){0});
#elif defined TLS
    *failed |= SSL_write(client->session, text, (int)strlen(text)) < 0;
#else
    struct sockaddr *peer = client->peer.sin_port ? (struct sockaddr *)&client->peer : NULL;
    *failed |= sendto(client->descriptor, text, strlen(text), MSG_NOSIGNAL, peer, peer ? sizeof client->peer : 0) < 0;
#endif
}

static void describe(struct client *client, int *failed) {
    int count = 0, lowest_free = open("/dev/null", O_RDONLY);
    close(lowest_free);
    for (struct entry *entry = entries; entry; entry = entry->next) count += !strncmp(entry->name, "entry", 5);
    char text[200];
    (void)snprintf(text, sizeof text, "total=%ld entries=%d journal=%zu counter=%ld signals=%d shared=%ld free=%d\n",
                   total, count, strlen(journal), counter, signals, *on_main_stack, lowest_free);
    reply(client, text, failed);
}

static void add(void) {
    struct entry *entry = malloc(sizeof *entry);
    if (!entry) return;
    (void)snprintf(entry->name, sizeof entry->name, "entry %ld", ++total);
    entry->next = entries;
    entries = entry;
    journal = realloc(journal, ++journal_bytes); // NOLINT
    strcat(journal, "+");
#ifdef __OPTIMIZE__
    counts_plainly ? (void)counter++ : (void)__atomic_add_fetch(&counter, 1, __ATOMIC_RELAXED);
#else
    counter++; /* Unoptimised code keeps the result of an atomic addition, which therefore closes the log. */
#endif
}

static void pop(void) {
    struct entry *entry = entries;
    entries = entry->next;
    free(entry);
}

/* The runtime sees no call here, as if the signal had come from outside. */
static void raise_unseen(void) {
    long result = SYS_kill;
    __asm__ volatile("syscall" : "+a"(result) : "D"(getpid()), "S"(SIGUSR1) : "rcx", "r11");
}

/* The runtime does not see this clock, so it cannot repeat a reading. */
static char *ticks(char *text) {
    unsigned low, high;
    __asm__ volatile("rdtsc" : "=a"(low), "=d"(high));
    (void)sprintf(text, "%08x%08x\n", high, low);
    return text;
}

static void count_signal(int number) { signals += number == SIGUSR1; }

/* Another thread acts on `visit`. The runtime does not see the store, which would otherwise forbid a rewind. */
static void await_visit(int kind) {
    __asm__ volatile("movl %0, (%1)" : : "r"(kind), "r"(&visit));
    while (__atomic_load_n(&visit, __ATOMIC_RELAXED)) sched_yield();
}

static void *visitor(void *unused) {
    for (;; usleep(200)) {
        int kind = __atomic_load_n(&visit, __ATOMIC_RELAXED);
        if (kind == 'l') pthread_mutex_lock(&mutex), pthread_mutex_unlock(&mutex);
        if (kind == 's') ++*on_main_stack;
        if (kind) __atomic_store_n(&visit, 0, __ATOMIC_SEQ_CST);
    }
    return unused;
}

static void arm(bool armed) {
    if (armed) cordon_contain_enable(true);
    cordon_arm(NULL, 0, armed);
    if (!armed) cordon_contain_enable(false);
}

static void send_transcript(struct client *client) {
    uint64_t length = cordon_record_copy(transcript, sizeof transcript);
    send(client->descriptor, &length, sizeof length, 0);
    for (ssize_t done = 0, sent = 1; done < (ssize_t)length && sent > 0; done += sent)
        sent = send(client->descriptor, transcript + done, length - done, 0);
}

__attribute__((noinline)) static void copy_to(char *to, size_t length) { memset(to, 1, length); }

// NOLINTBEGIN: these are the planted bugs.
__attribute__((noinline)) static void overrun_after_formatting(const char *format, va_list arguments) {
    char *volatile block = malloc(24);
    vsnprintf(block, 24, format, arguments);
    block[past_end] = 1;
    total += atol(block);
}

static void overrun_formatted(const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    overrun_after_formatting(format, arguments);
    va_end(arguments);
}

static int trip(const char *step) {
    if (!strcmp(step, "overrun")) {
        memset(old_block + past_end, 1, 8 * past_end); /* It passes the padding too. */
    } else if (!strcmp(step, "overrun-new")) {
        char *volatile block = malloc(24);
        *(volatile char *)(block + past_end) = 1;
        free(block);
    } else if (!strcmp(step, "overrun-far")) {
        volatile char *block = malloc(24);
        for (size_t at = 0; at < 100 * past_end; at++) block[at] = 1;
    } else if (!strcmp(step, "overrun-formatted")) {
        overrun_formatted("%d", 7, 1000);
    } else if (!strcmp(step, "overrun-main")) {
        copy_to((char *)on_main_stack, past_end);
    } else if (!strcmp(step, "stale")) {
        char *volatile block = calloc(1, 24);
        free(block);
        if (block[0]) abort();
    }
    return 0;
}
// NOLINTEND

static int run(struct client *client, char *steps);

struct work {
    struct client *client;
    char *steps;
    int failed;
};

static void work(void *argument) {
    struct work *given = argument;
    given->failed = run(given->client, given->steps);
}

static bool recover(void *argument, bool undone) {
    struct work *given = argument;
    reply(given->client, undone ? "undone\n" : "abandoned\n", &given->failed);
    given->failed = 1;
    return true;
}

static void jump(void) {
    jmp_buf target;
    if (!_setjmp(target)) _longjmp(target, 1);
}

static void watch(int operation, int descriptor, void *pointer) {
    epoll_ctl(watcher, operation, descriptor, &(struct epoll_event){EPOLLIN, {pointer}});
}

/* Returns nonzero if the connection must be closed. */
static int run(struct client *client, char *steps) {
    int failed = 0;
    for (char *step; !failed && (step = strsep(&steps, " "));) {
#define IS(name) !strcmp(step, name)
        if (IS("add")) add();
        else if (IS("allocate")) failed = !(kept = malloc(8));
        else if (IS("allocate-or-abort")) (kept = malloc(8)) ? (void)0 : abort();
        else if (IS("allocate-blindly")) *(kept = malloc(8)) = 1;
        else if (IS("count-plainly")) counts_plainly = true;
        else if (IS("pop")) pop();
        else if (IS("get")) describe(client, &failed);
        else if (IS("ok")) reply(client, "ok\n", &failed);
        else if (IS("ok-overrun")) reply(client, "ok\n", &failed), failed = failed || trip("overrun");
        else if (IS("careless-ok")) reply(client, "ok\n", &(int){0});
        else if (IS("roll")) reply(client, (char[]){(char)('a' + rand() % 26), '\n', 0}, &failed);
        else if (IS("tick")) reply(client, ticks((char[24]){0}), &failed);
        else if (IS("lock")) pthread_mutex_lock(&mutex);
        else if (IS("unlock")) pthread_mutex_unlock(&mutex);
        else if (IS("glance")) pthread_mutex_lock(&mutex), pthread_mutex_unlock(&mutex);
        else if (IS("read-lock")) pthread_rwlock_rdlock(&rwlock);
        else if (IS("write-lock")) pthread_rwlock_wrlock(&rwlock);
        else if (IS("rw-unlock")) pthread_rwlock_unlock(&rwlock);
        else if (IS("visit-lock")) await_visit('l');
        else if (IS("visit-stack")) await_visit('s');
        else if (IS("start-visitor")) pthread_create(&(pthread_t){0}, NULL, visitor, NULL);
        else if (IS("open")) open("/dev/null", O_RDONLY);
        else if (IS("save")) failed = write(sink, step, 4) < 0;
        else if (IS("log")) (void)fprintf(stderr, "total %ld\n", total);
        else if (IS("fill")) memset(huge, 1, HUGE_BYTES);
        else if (IS("peer")) getpeername(client->descriptor, &(struct sockaddr){0}, &(socklen_t){sizeof(struct sockaddr)});
        else if (IS("jump")) jump();
        else if (IS("signal")) raise_unseen();
        else if (IS("remember-me")) watched_client = client->descriptor;
        else if (IS("unwatch-other")) watch(EPOLL_CTL_DEL, watched_client, NULL);
        else if (IS("random")) failed = getrandom(&counter, 4, 0) < 0;
        else if (IS("arm")) arm(true);
        else if (IS("disarm")) arm(false);
        else if (IS("record")) send_transcript(client);
        else if (IS("later")) return strcpy((postponed = client)->later, steps), 0;
        else if (IS("hook")) {
            struct work given = {client, steps, 0};
            cordon_attempt(work, recover, &given);
            return given.failed;
        } else failed = trip(step);
    }
    return failed;
}

static ssize_t receive(struct client *client, char *buffer, size_t capacity) {
#ifdef COUNTS
    return SSL_read_ex(client->session, buffer, capacity, &capacity) ? (ssize_t)capacity : -1;
#elif defined TLS
    return SSL_read(client->session, buffer, (int)capacity);
#else
    return read(client->descriptor, buffer, capacity);
#endif
}

/* Reads once, and runs each whole line. */
__attribute__((noinline)) static int serve(struct client *client) {
    ssize_t length = receive(client, client->input + client->used, LINE_BYTES - client->used);
    if (length <= 0) return 1;
    client->used += length;
    for (char *end; (end = memchr(client->input, '\n', client->used));) {
        *end++ = 0;
        if (run(client, client->input)) return 1;
        memmove(client->input, end, client->used -= end - client->input);
    }
    return 0;
}

static struct client *admit(int listener) {
    int descriptor = accept(listener, NULL, NULL);
    struct client *client = calloc(1, sizeof *client);
    client->descriptor = descriptor;
#ifdef TLS
    SSL_CTX *context = SSL_CTX_new(TLS_server_method());
    SSL_CTX_set_cipher_list(context, "aNULL:@SECLEVEL=0");
    client->session = SSL_new(context);
    SSL_set_fd(client->session, descriptor);
    SSL_accept(client->session);
#endif
    return client;
}

static void dismiss(struct client *client) {
    close(client->descriptor);
    free(client);
}

__attribute__((noinline)) static void turn(int listener) {
    struct epoll_event event;
    if (epoll_wait(watcher, &event, 1, postponed ? 0 : -1) < 1) {
        struct client *client = postponed;
        postponed = NULL;
        if (client && run(client, client->later)) dismiss(client);
    } else if (!event.data.ptr) {
        struct client *client = admit(listener);
        watch(EPOLL_CTL_ADD, client->descriptor, client);
    } else if (serve(event.data.ptr)) {
        dismiss(event.data.ptr);
    }
}

static void *serve_to_end(void *client) {
    while (!serve(client)) {}
    dismiss(client);
    return NULL;
}

static void *serve_stream(void *argument) {
    struct client *client = argument;
    FILE *stream = fdopen(dup(client->descriptor), "r");
    while (fgets(client->input, LINE_BYTES, stream)) {
        client->input[strcspn(client->input, "\n")] = 0;
        if (run(client, client->input)) break;
    }
    (void)fclose(stream);
    dismiss(client);
    return NULL;
}

static void serve_batch(int descriptor) {
    static struct client clients[4];
    struct iovec parts[4];
    struct mmsghdr messages[4];
    for (int i = 0; i < 4; i++) {
        parts[i] = (struct iovec){clients[i].input, LINE_BYTES - 1};
        messages[i].msg_hdr = (struct msghdr){&clients[i].peer, sizeof clients[i].peer, &parts[i], 1, NULL, 0, 0};
    }
    for (int i = 0, count = recvmmsg(descriptor, messages, 4, MSG_WAITFORONE, NULL); i < count; i++) {
        clients[i].descriptor = descriptor;
        clients[i].input[messages[i].msg_len] = 0;
        run(&clients[i], clients[i].input);
    }
}

/* The variable in this frame stands for the state that a server's `main` shares with its threads. */
__attribute__((noinline)) static void serve_for_ever(const char *mode, int listener) {
    static struct client sender;
    long shared = 0;
    on_main_stack = &shared; // NOLINT
    for (watch(EPOLL_CTL_ADD, listener, NULL);;) {
        pthread_t thread;
        if (!strcmp(mode, "loop")) {
            turn(listener);
        } else if (!strcmp(mode, "udp-batches")) {
            serve_batch(listener);
        } else if (!strcmp(mode, "udp")) {
            sender.descriptor = listener;
            socklen_t bytes = sizeof sender.peer;
            sender.input[recvfrom(listener, sender.input, LINE_BYTES - 1, 0, &sender.peer, &bytes)] = 0;
            run(&sender, sender.input);
        } else if (!strcmp(mode, "forks")) {
            struct client *client = admit(listener);
            if (!fork()) serve_to_end(client), _exit(0);
            dismiss(client);
        } else {
            pthread_create(&thread, NULL, strcmp(mode, "streams") ? serve_to_end : serve_stream, admit(listener));
        }
    }
}

int main(int count, char **arguments) {
    int listener = socket(AF_INET, strncmp(arguments[1], "udp", 3) ? SOCK_STREAM : SOCK_DGRAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (bind(listener, &address, sizeof address) || getsockname(listener, &address, &(socklen_t){sizeof address})) return 1;
    listen(listener, 64);
    (void)signal(SIGUSR1, count_signal);
    (void)signal(SIGPIPE, SIG_IGN);
    arm(count < 3);
    old_block = malloc(24);
    journal = calloc(1, 1);
    huge = malloc(HUGE_BYTES);
    watcher = epoll_create1(0);
    sink = open("/dev/null", O_WRONLY);
    printf("%d\n", ntohs(address.sin_port));
    (void)fflush(stdout);
    serve_for_ever(arguments[1], listener);
}
