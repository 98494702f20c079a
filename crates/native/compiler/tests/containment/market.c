/* A market with no race, whose arguments are how it serves, locks, stores and replies, and its folder. See histories.rs.
 *
 * A request is `VERB STALL AMOUNT FAULT POINT`. It trips a planted bug at that point of its work. In a plain build the
 * fault `x` makes it stop there. The first two clients are served once the test has written a line. */
#include <errno.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "saving.h"

#ifdef PLAIN
void cordon_contain_enable(bool enabled) {}
void rig_arm(void) {}
void cordon_attempt(void (*work)(void *), bool (*recover)(void *, bool), void *argument) {}
#endif

enum shape { POLLED, SELECTED, EDGES, GATHERED, DELAYED, HOOKED, POOLED, THREADS, STREAMS, FORKS };
enum locking { UNLOCKED, MUTEX, READERS, SPINNING, SEMAPHORE, FILE_LOCK };
enum storage { ARRAY, BOXED, TEXT, DELTAS, ATOMIC, JOURNAL, WRITTEN, MAPPED };
enum output { WRITE, IN_PARTS, PRINTED, BUFFERED, WHEN_WRITABLE };
enum { STALLS = 3, CLIENTS = 3, PIECE_BYTES = 7 };

static enum shape shape;
static enum locking locking;
static enum storage storage;
static enum output output;
static int data, watcher, *volatile nowhere;
static long has_paused, *stock, *boxes[STALLS], *deltas[STALLS], delta_counts[STALLS];
static char *texts[STALLS], *old_block, global[8];
static char *volatile freed_block;
static FILE *journal;

static struct {
    pthread_mutex_t mutex;
    pthread_rwlock_t table;
    pthread_spinlock_t spinner;
    sem_t semaphore;
} *locks;

static struct client {
    int descriptor;
    bool is_open, has_ended;
    size_t used, queued;
    char input[512], replies[512];
} clients[CLIENTS];

struct request {
    char verb, fault;
    int stall, point;
    long amount;
};

// NOLINTBEGIN: the results of most calls do not matter, and `reach` has the planted bugs.
#define APART __attribute__((noinline)) static
#define INLINE __attribute__((always_inline)) static inline

/* The runtime sees none of this. A repeated run does not pause again. */
static void pause_once(void) {
    long was_paused = 1, number = SYS_write;
    static char byte;
    __asm__ volatile("xchg %0, (%1)" : "+r"(was_paused) : "r"(&has_paused));
    if (was_paused) return;
    __asm__ volatile("syscall" : "+a"(number) : "D"(STDOUT_FILENO), "S"("paused\n"), "d"(7) : "rcx", "r11");
    number = SYS_read;
    __asm__ volatile("syscall" : "+a"(number) : "D"(STDIN_FILENO), "S"(&byte), "d"(1) : "rcx", "r11");
}

APART void fill(char *array, size_t bytes) {
    memset(array, 1, bytes);
    __asm__ volatile("" : : "r"(array) : "memory");
}

/* Returns whether the request goes on. */
APART bool reach(const struct request *request, int point) {
    char array[8], *block;
    if (request->fault == 'x') return point < request->point;
    if (request->fault == '-' || point != request->point) return true;
    pause_once();
    if (request->fault == 's') fill(array, request->fault);
    if (request->fault == 'g') fill(global, request->fault);
    if (request->fault == 'o') fill(old_block, request->fault);
    if (request->fault == 'f') *freed_block = 1;
    if (request->fault == 'n') *nowhere = 1;
    if (request->fault == 'h') {
        if (!(block = malloc(8))) abort();
        fill(block, request->fault), free(block);
    }
    return true;
}

/* ---- The stock. */

static int lock(bool writes) {
    if (locking == MUTEX) pthread_mutex_lock(&locks->mutex);
    if (locking == READERS) writes ? pthread_rwlock_wrlock(&locks->table) : pthread_rwlock_rdlock(&locks->table);
    if (locking == SPINNING) pthread_spin_lock(&locks->spinner);
    if (locking == SEMAPHORE) sem_wait(&locks->semaphore);
    const int file = locking == FILE_LOCK ? open("data", O_RDONLY) : -1;
    if (file >= 0) flock(file, LOCK_EX);
    return file;
}

static void unlock(int file) {
    if (locking == MUTEX) pthread_mutex_unlock(&locks->mutex);
    if (locking == READERS) pthread_rwlock_unlock(&locks->table);
    if (locking == SPINNING) pthread_spin_unlock(&locks->spinner);
    if (locking == SEMAPHORE) sem_post(&locks->semaphore);
    if (file >= 0) close(file);
}

static long get(int stall) {
    long value = 0;
    if (storage == BOXED) return boxes[stall] ? *boxes[stall] : 0;
    if (storage == TEXT) return texts[stall] ? strtol(texts[stall], NULL, 10) : 0;
    if (storage == ATOMIC) return __atomic_load_n(&stock[stall], __ATOMIC_RELAXED);
    if (storage == WRITTEN) return pread(data, &value, sizeof value, stall * sizeof value), value;
    for (long at = 0; at < delta_counts[stall]; at++) value += deltas[stall][at];
    return storage == DELTAS ? value : stock[stall];
}

static void add(int stall, long amount) {
    if (storage == ATOMIC) return (void)__atomic_add_fetch(&stock[stall], amount, __ATOMIC_RELAXED);
    const long value = get(stall) + amount;
    if (storage == BOXED) {
        free(boxes[stall]);
        if (!(boxes[stall] = malloc(sizeof value))) abort();
        *boxes[stall] = value;
    } else if (storage == TEXT) {
        free(texts[stall]);
        if (asprintf(&texts[stall], "%ld", value) < 0) abort();
    } else if (storage == DELTAS) {
        if (!(deltas[stall] = realloc(deltas[stall], ++delta_counts[stall] * sizeof value))) abort();
        deltas[stall][delta_counts[stall] - 1] = amount;
    } else if (storage == WRITTEN) {
        pwrite(data, &value, sizeof value, stall * sizeof value);
    } else {
        stock[stall] = value;
        if (storage == JOURNAL) fprintf(journal, "%d %ld\n", stall, value), fflush(journal);
    }
}

/* ---- Requests. Each function that returns `bool` says whether the connection stays open. */

static void watch(struct client *client, int operation, uint32_t events) {
    epoll_ctl(watcher, operation, client->descriptor, &(struct epoll_event){events | EPOLLET, {.ptr = client}});
}

static bool flush(struct client *client) {
    const ssize_t bytes = client->queued;
    client->queued = 0;
    return !bytes || send(client->descriptor, client->replies, bytes, 0) == bytes;
}

static bool reply(struct client *client, const char *text) {
    const ssize_t bytes = strlen(text);
    if (output == WRITE) return write(client->descriptor, text, bytes) == bytes;
    if (output == PRINTED) return dprintf(client->descriptor, "%s", text) == bytes;
    if (output == IN_PARTS) return writev(client->descriptor, &(struct iovec){(char *)text, 1}, 1) == 1 && send(client->descriptor, text + 1, bytes - 1, 0) > 0;
    if (output == WHEN_WRITABLE && shape == EDGES && !client->queued) watch(client, EPOLL_CTL_MOD, EPOLLIN | EPOLLOUT);
    client->queued = stpcpy(client->replies + client->queued, text) - client->replies;
    return true;
}

/* The verbs add, empty, move, get, and count a delivery after their reply. */
APART bool run(struct client *client, const char *line) {
    struct request it = {0};
    char text[128];
    if (sscanf(line, "%c %d %ld %c %d", &it.verb, &it.stall, &it.amount, &it.fault, &it.point) < 5) return false;
    if (!reach(&it, 0)) return true;
    int file = lock(it.verb != 'g');
    if (reach(&it, 1)) {
        if (it.verb == 'a' || it.verb == 'm') add(it.stall, it.amount);
        if (it.verb == 'e' && get(it.stall)) add(it.stall, -get(it.stall));
        if (reach(&it, 2) && it.verb == 'm') add(!it.stall, -it.amount);
    }
    it.verb == 'g' ? sprintf(text, "%ld %ld %ld\n", get(0), get(1), get(2)) : sprintf(text, "ok\n");
    unlock(file);
    if (!reach(&it, 3)) return true;
    if (!reply(client, text)) return false;
    if (it.verb == 'd') file = lock(true), add(2, 1), unlock(file);
    return reach(&it, 4), true;
}

INLINE ssize_t receive(struct client *client, size_t most, int flags) {
    ssize_t length = recv(client->descriptor, client->input + client->used, most, flags);
    if (length > 0) client->used += length;
    if (!length || (length < 0 && errno != EAGAIN)) client->has_ended = true;
    return length;
}

static void run_first_line(void *client_) {
    struct client *client = client_;
    char *end = memchr(client->input, '\n', client->used);
    *end++ = 0;
    client->is_open = run(client, client->input);
    memmove(client->input, end, client->used -= end - client->input);
}

static bool recover(void *client, bool is_undone) { return ((struct client *)client)->is_open = false, is_undone; }

INLINE void run_lines(struct client *client) {
    while (client->is_open && memchr(client->input, '\n', client->used))
        shape == HOOKED ? cordon_attempt(run_first_line, recover, client) : run_first_line(client);
    if (output == BUFFERED || shape > POOLED) client->is_open &= flush(client);
}

APART void receive_apart(struct client *client) { receive(client, 256, 0); }
APART void handle(struct client *client) { receive(client, 256, 0), run_lines(client); }

APART void drain(struct client *client) {
    while (receive(client, PIECE_BYTES, MSG_DONTWAIT) > 0) {}
    run_lines(client);
}

/* The wait commits, so a run that will be undone never prints. */
static void finish(struct client *client) {
    if (client->is_open) flush(client);
    close(client->descriptor);
    client->descriptor = -1;
    poll(NULL, 0, 0);
    dprintf(STDOUT_FILENO, "closed\n");
}

/* ---- The shapes. */

static bool is_over(const struct client *client) { return client->descriptor >= 0 && (client->has_ended || !client->is_open); }
#define EACH(it) struct client *it = clients; it < clients + CLIENTS; it++

static struct client *admit(int listener) {
    static int admitted;
    struct client *client = &clients[admitted++];
    *client = (struct client){accept(listener, NULL, NULL), true};
    if (shape == EDGES) watch(client, EPOLL_CTL_ADD, EPOLLIN);
    return client;
}

static void poll_for_ever(int listener) {
    for (bool is_idle = true;;) {
        struct pollfd waits[CLIENTS + 1] = {[CLIENTS] = {listener, POLLIN, 0}};
        for (EACH(it)) waits[it - clients] = (struct pollfd){it->descriptor, POLLIN | (it->queued ? POLLOUT : 0), 0};
        poll(waits, CLIENTS + 1, is_idle ? -1 : 0);
        is_idle = true;
        for (EACH(it))
            if (waits[it - clients].revents & POLLOUT) it->is_open &= flush(it);
        for (EACH(it))
            if (shape == DELAYED && it->descriptor >= 0) run_lines(it);
        for (EACH(it))
            if (waits[it - clients].revents & ~POLLOUT) shape == POLLED ? handle(it) : receive_apart(it), is_idle = false;
        for (EACH(it))
            if ((shape == GATHERED || shape == HOOKED) && it->descriptor >= 0) run_lines(it);
        for (EACH(it))
            if (is_over(it)) finish(it);
        if (waits[CLIENTS].revents) admit(listener);
    }
}

static void select_for_ever(int listener) {
    for (;;) {
        fd_set readable = {0};
        FD_SET(listener, &readable);
        for (EACH(it))
            if (it->descriptor >= 0) it->is_open &= flush(it), FD_SET(it->descriptor, &readable);
        select(64, &readable, NULL, NULL, NULL);
        for (EACH(it)) {
            if (it->descriptor >= 0 && FD_ISSET(it->descriptor, &readable) && receive(it, 256, 0) > 0) run_lines(it);
            if (is_over(it)) finish(it);
        }
        if (FD_ISSET(listener, &readable)) admit(listener);
    }
}

static void watch_for_ever(int listener) {
    epoll_ctl(watcher, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN});
    for (struct epoll_event events[CLIENTS + 1];;) {
        for (int at = 0, count = epoll_wait(watcher, events, CLIENTS + 1, -1); at < count; at++) {
            struct client *client = events[at].data.ptr ?: admit(listener);
            if (events[at].events & EPOLLOUT) client->is_open &= flush(client), watch(client, EPOLL_CTL_MOD, EPOLLIN);
            if (events[at].data.ptr) drain(client);
            if (is_over(client)) finish(client);
        }
    }
}

static void *serve(void *client_) {
    struct client *client = client_;
    FILE *stream = shape == STREAMS ? fdopen(client->descriptor, "r") : NULL;
    while (stream && client->is_open && fgets(client->input, sizeof client->input, stream))
        client->is_open = run(client, client->input) && flush(client);
    while (!stream && !is_over(client)) handle(client), client->is_open &= flush(client);
    finish(client);
    return NULL;
}

static pthread_mutex_t queue_lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t arrival = PTHREAD_COND_INITIALIZER;
static int queued_clients;

/* One worker takes each connection in turn. */
static void *work(void *unused) {
    for (EACH(it)) {
        pthread_mutex_lock(&queue_lock);
        while (it - clients == queued_clients) pthread_cond_wait(&arrival, &queue_lock);
        pthread_mutex_unlock(&queue_lock);
        serve(it);
    }
    return unused;
}

static void hand_over(struct client *client) {
    const int parent = getpid();
    if (shape == POOLED) pthread_mutex_lock(&queue_lock), queued_clients++, pthread_cond_signal(&arrival), pthread_mutex_unlock(&queue_lock);
    else if (shape != FORKS) pthread_create(&(pthread_t){0}, NULL, serve, client);
    else if (fork()) close(client->descriptor), client->descriptor = -1;
    else {
        if (prctl(PR_SET_PDEATHSIG, SIGKILL), getppid() != parent) _exit(0);
        for (EACH(it))
            if (it != client) close(it->descriptor);
        serve(client), _exit(0);
    }
}

static void make_locks(void) {
    const bool is_shared = shape == FORKS;
    pthread_mutexattr_t mutex;
    pthread_rwlockattr_t table;
    locks = mmap(NULL, sizeof *locks, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | (is_shared ? MAP_SHARED : MAP_PRIVATE), -1, 0);
    pthread_mutexattr_init(&mutex), pthread_mutexattr_setpshared(&mutex, is_shared), pthread_mutex_init(&locks->mutex, &mutex);
    pthread_rwlockattr_init(&table), pthread_rwlockattr_setpshared(&table, is_shared), pthread_rwlock_init(&locks->table, &table);
    pthread_spin_init(&locks->spinner, is_shared), sem_init(&locks->semaphore, is_shared, 1);
}

int main(int count, char **arguments) {
    shape = atoi(arguments[1]), locking = atoi(arguments[2]), storage = atoi(arguments[3]), output = atoi(arguments[4]);
    chdir(arguments[count - 1]);
    signal(SIGPIPE, SIG_IGN);
    journal = fopen("journal", "a"), data = open("data", O_RDWR | O_CREAT, 0600), watcher = epoll_create1(0);
    ftruncate(data, STALLS * sizeof *stock);
    stock = storage == MAPPED ? mmap(NULL, STALLS * sizeof *stock, PROT_READ | PROT_WRITE, MAP_SHARED, data, 0) : calloc(STALLS, sizeof *stock);
    make_locks();
    const int listener = start();
    setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
#ifdef PLAIN
    /* Thousands of runs must leave no ports waiting. */
    setsockopt(listener, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
#endif
    old_block = malloc(100), free(freed_block = malloc(8));
    for (EACH(it)) it->descriptor = -1;
    admit(listener), admit(listener);
    read(STDIN_FILENO, &(char){0}, 1);
    if (shape == SELECTED) select_for_ever(listener);
    if (shape == EDGES) watch_for_ever(listener);
    if (shape < POOLED) poll_for_ever(listener);
    if (shape == POOLED) pthread_create(&(pthread_t){0}, NULL, work, NULL);
    for (hand_over(&clients[0]), hand_over(&clients[1]);;) hand_over(admit(listener));
}
// NOLINTEND
