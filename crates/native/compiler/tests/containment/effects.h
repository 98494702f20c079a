/* The server of effects.rs and lifetimes.rs, which add the `handlers`. Each has one bug, and neighbours that are full of SECRET.
 *
 *   program HANDLER COUNT[,CROWD] [everything | CLASS SITE OBJECT [late]]
 *
 * It serves one request that touches COUNT bytes, and prints each effect that a client or a neighbour has felt.
 * With CROWD, the object's life has ended by then, and that many others have been made since. */
#include <alloca.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

#include "cordon_runtime.h"

// NOLINTBEGIN: a call that fails shows in the result.
#define APART __attribute__((noinline, unused)) static
enum { SECRET = 'S', INPUT_BYTES = 2048, NEIGHBOURS_MAX = 4 };

extern void (*const handlers[])(void);
static int own, peer;
static long volatile wanted, crowd = -1;
static char input[INPUT_BYTES], reply[INPUT_BYTES];
static FILE *stream;
static struct neighbour {
    volatile char *start;
    size_t bytes;
} neighbours[NEIGHBOURS_MAX];

APART void *lend(void *object) {
    __asm__ volatile("" : "+r"(object) : : "memory");
    return object;
}

APART struct iovec *vector(void *start, size_t bytes) {
    static struct iovec only;
    return only = (struct iovec){start, bytes}, &only;
}

APART void plant(int number, void *start, size_t bytes) { neighbours[number] = (struct neighbour){memset(start, SECRET, bytes), bytes}; }

/* This runs while the neighbours live: at the end of the handler, or of the worker. */
APART void inspect(void) {
    for (struct neighbour *each = neighbours; each < neighbours + NEIGHBOURS_MAX; each++)
        for (size_t at = 0; at < each->bytes; at++)
            if (each->start[at] != SECRET) return (void)dprintf(STDOUT_FILENO, "spoiled\n");
}

APART void read_reply(void) {
    static char received[4 * INPUT_BYTES];
    shutdown(own, SHUT_WR);
    const ssize_t bytes = recv(peer, received, sizeof received, MSG_WAITALL);
    dprintf(STDOUT_FILENO, "%s %zd\n", memchr(received, SECRET, sizeof received) ? "leaked" : "received", bytes);
}

#ifdef UNPROTECTED
static void arm(void) {}
static void report(void) { read_reply(); }
static void configure(int count, char **words) { alarm(120); }
#else
extern struct cordon_fault rig_first_fault;
extern void (*rig_at_end)(void);
static struct cordon_fault name;
static bool everything;

static void arm(void) {
    cordon_contain_enable(true);
    cordon_arm(&name, !everything, everything);
}

static void report(void) {
    const struct cordon_fault *fault = &rig_first_fault;
    if (fault->site) dprintf(STDOUT_FILENO, "fault %d %lu %lu\n", fault->kind, fault->site, fault->object);
    read_reply();
}

static void report_end(void) { inspect(), report(); }

static void configure(int count, char **words) {
    rig_at_end = report_end;
    everything = count == 1;
    if (count > 2) name = (struct cordon_fault){.kind = atoi(words[0]), .site = atol(words[1]), .object = atol(words[2])};
}
#endif

/* A handler calls this once its objects exist. To it, that is like a read during which a signature may arrive. */
static void stay(void) {}
static void (*volatile await)(void) = stay;

static void *serve(void *handler) {
    char first;
    if (read(own, &first, 1) == 1) handlers[(long)handler]();
    return NULL;
}

int main(int count, char **words) {
    struct sockaddr address = {AF_INET, {0, 0, 127, 0, 0, 1}};
    socklen_t bytes = sizeof address;
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    peer = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, &address, bytes) || listen(listener, 1) || getsockname(listener, &address, &bytes)) abort();
    /* Thousands of runs must leave no ports waiting. */
    setsockopt(peer, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    if (connect(peer, &address, bytes) || (own = accept(listener, NULL, NULL)) < 0) abort();
    if (write(peer, memset(input, 'A', sizeof input), sizeof input) != sizeof input) abort();
    stream = fmemopen(memcpy(malloc(sizeof input), input, sizeof input), sizeof input, "r");
    input[(wanted = atol(words[2])) - 1] = 0;
    if (strchr(words[2], ',')) crowd = atol(strchr(words[2], ',') + 1);

    configure(count - 3, words + 3);
    if (count == 7) await = arm;
    else if (count > 3) arm();
    const long handler = atol(words[1]);
    pthread_t thread;
    if (handler % 4) serve((void *)handler);
    else if (pthread_create(&thread, NULL, serve, (void *)handler) || pthread_join(thread, NULL)) abort();
    report();
    _exit(0);
}
// NOLINTEND
