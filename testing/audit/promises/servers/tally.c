/* A server that counts, with forked workers that each have several threads, and 128 planted bugs.
 *
 *     tally PORT
 *
 * A request is a line, `ORDER KEY BUG WAY INDEX`. It adds one to both sides of a counter, and touches one byte
 * of a bug's object. The reply is `OWNER LEFT RIGHT`. The owner is the worker that has the counter, or 0 for
 * those that all workers share. So the replies show work that was lost, done twice or left half done.
 *
 * An index from SLOTS up trips the bug. It reaches only padding, so a server that is not protected lives on. */
#include <arpa/inet.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORKERS = 2, THREADS = 3, KEYS = 64, SLOTS = 17, REACH = 20, LINE_BYTES = 256 };
enum way { STORE, FILL, GLANCE, SKIM };

struct book {
    pthread_mutex_t lock;
    struct {
        long left, right;
    } counters[KEYS];
};

struct client {
    int socket;
    size_t used;
    char *stale;
    char input[LINE_BYTES];
};

static struct book *shared, *own;
static int listener, worker;
static volatile size_t one = 1;

/* benign/ has a GLANCE past the end of each object, which is therefore tolerated. It has no such SKIM. */
#define TOUCH(object)                                         \
    if (way == STORE) ((volatile char *)(object))[index] = 1; \
    else if (way == FILL) memset((object) + index, 1, one);   \
    else (void)((volatile char *)(object))[index];            \
    __asm__ volatile("" : : "r"(object) : "memory")

/* The last of these frees a block on one request, and uses it on a later one. */
#define BUGS(n)                                                             \
    static void heap_##n(struct client *client, int way, unsigned index) {  \
        char *block = calloc(1, SLOTS);                                     \
        TOUCH(block);                                                       \
        free(block);                                                        \
    }                                                                       \
    static void stack_##n(struct client *client, int way, unsigned index) { \
        _Alignas(32) char array[SLOTS] = {0};                               \
        TOUCH(array);                                                       \
    }                                                                       \
    _Alignas(32) char table_##n[SLOTS];                                     \
    static void global_##n(struct client *client, int way, unsigned index) { TOUCH(table_##n); } \
    static void freed_##n(struct client *client, int way, unsigned index) { \
        if (index < SLOTS) free(client->stale = calloc(1, REACH));          \
        else if (!client->stale) return;                                    \
        else if (way == STORE) (void)((volatile char *)client->stale)[index]; \
        else if (way == FILL) (void)((volatile short *)client->stale)[index / 2]; \
    }
#define LISTED(n) heap_##n, stack_##n, global_##n, freed_##n,
#define EIGHT(each, n) each(n##0) each(n##1) each(n##2) each(n##3) each(n##4) each(n##5) each(n##6) each(n##7)
#define ALL(each) EIGHT(each, 0) EIGHT(each, 1) EIGHT(each, 2) EIGHT(each, 3)

ALL(BUGS) /* NOLINT: these are the planted bugs. */
static void (*const bugs[])(struct client *, int, unsigned) = {ALL(LISTED)};

static void skim(struct client *client, int way, unsigned index) {
    char *block = calloc(1, SLOTS);
    (void)((volatile char *)block)[index];
    free(block);
}

/* ORDER says whether the byte is touched before the lock is taken, inside it, or after it. */
static void obey(struct client *client, const char *line) {
    char order, reply[64];
    unsigned key, bug, way, index;
    if (sscanf(line, "%c %u %u %u %u", &order, &key, &bug, &way, &index) != 5) return;
    if (key >= KEYS || bug >= sizeof bugs / sizeof *bugs || index >= REACH) return;
    void (*touch)(struct client *, int, unsigned) = way == SKIM ? skim : bugs[bug];
    struct book *book = key % 2 ? shared : own;

    if (order == 'b') touch(client, way, index);
    if (pthread_mutex_lock(&book->lock) == EOWNERDEAD) {
        for (int at = 0; at < KEYS; at++) book->counters[at].right = book->counters[at].left;
        pthread_mutex_consistent(&book->lock);
    }
    long left = ++book->counters[key].left;
    if (order == 'i') touch(client, way, index);
    long right = ++book->counters[key].right;
    pthread_mutex_unlock(&book->lock);
    if (order == 'a') touch(client, way, index);

    int length = snprintf(reply, sizeof reply, "%d %ld %ld\n", book == own ? worker : 0, left, right);
    send(client->socket, reply, length, MSG_NOSIGNAL);
}

static void serve(struct client *client) {
    ssize_t got = read(client->socket, client->input + client->used, LINE_BYTES - client->used);
    if (got <= 0) {
        close(client->socket);
        free(client);
        return;
    }
    client->used += got;
    for (char *end; (end = memchr(client->input, '\n', client->used));) {
        *end = 0;
        obey(client, client->input);
        client->used -= end + 1 - client->input;
        memmove(client->input, end + 1, client->used);
    }
}

static void admit(int events) {
    int socket = accept(listener, NULL, NULL);
    if (socket < 0) return;
    struct client *client = calloc(1, sizeof *client);
    client->socket = socket;
    epoll_ctl(events, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {.ptr = client}});
} /* NOLINT(clang-analyzer-unix.Malloc): the kernel keeps the pointer. */

static void *run_thread(void *unused) {
    int events = epoll_create1(0);
    epoll_ctl(events, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.ptr = NULL}});
    for (struct epoll_event event;;) {
        if (epoll_wait(events, &event, 1, -1) != 1) continue;
        if (event.data.ptr) serve(event.data.ptr);
        else admit(events);
    }
}

static void start_worker(void) {
    worker++;
    if (fork() != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    own = calloc(1, sizeof *own);
    pthread_mutex_init(&own->lock, NULL);
    pthread_t thread;
    for (int count = 1; count < THREADS; count++) pthread_create(&thread, NULL, run_thread, NULL);
    run_thread(NULL);
}

int main(int count, char **arguments) {
    if (count != 2) return fputs("usage: tally PORT\n", stderr), 2;
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&shared->lock, &kind);

    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}, {0}};
    listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (listener < 0 || bind(listener, (struct sockaddr *)&address, sizeof address) != 0 || listen(listener, 1024) != 0) {
        return perror("tally"), 1;
    }
    setvbuf(stdout, NULL, _IONBF, 0);
    puts("listening");
    while (worker < WORKERS) start_worker();
    for (int status; wait(&status) > 0; start_worker()) {
        printf("%d\n", WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status));
    }
}
