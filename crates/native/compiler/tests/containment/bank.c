/* A bank with no race, in many shapes. Its arguments are how it serves, how it locks, how it replies, and its folder.
 *
 * A request is `VERB ACCOUNT OTHER AMOUNT FAULT POINT`. It trips a planted bug at that point of its work, once the test
 * has let it go on. In a plain build it does not, and the fault `x` makes it stop there. */
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>

#include "saving.h"

#ifdef PLAIN
void cordon_contain_enable(bool enabled) {}
void rig_arm(void) {}
#endif

enum { ACCOUNTS = 2, CLIENTS = 4, LONG_REPLY_BYTES = 5000 };
static char shape, locking, habit;
static int journal, *volatile nowhere;
static long has_paused;

static struct bank {
    long balances[ACCOUNTS], deliveries, notes;
    pthread_mutex_t whole, accounts[ACCOUNTS];
    pthread_rwlock_t table;
} *bank;

static struct client {
    int descriptor;
    size_t used;
    char input[512];
} clients[CLIENTS];

struct request {
    char verb, fault;
    int account, other, point;
    long amount;
};

// NOLINTBEGIN: the results of most calls do not matter, and `reach` has the planted bugs.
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

/* Returns whether the request goes on. */
__attribute__((noinline)) static bool reach(const struct request *request, int point) {
    char array[8];
    if (request->fault == 'x') return point < request->point;
    if (request->fault == '-' || point != request->point) return true;
    pause_once();
    if (request->fault == 'n') *nowhere = 1;
    memset(array, 1, request->fault);
    __asm__ volatile("" : : "r"(array) : "memory");
    return true;
}

static void lock(int account, bool takes_all) {
    if (locking == 'w') takes_all ? pthread_rwlock_wrlock(&bank->table) : pthread_rwlock_rdlock(&bank->table);
    if (locking != 'w') pthread_mutex_lock(&bank->whole);
    for (int at = 0; at < ACCOUNTS; at++)
        if (locking == 'h' ? takes_all || at == account : locking == 'w' && !takes_all && at == account) pthread_mutex_lock(&bank->accounts[at]);
    if (locking == 'h') pthread_mutex_unlock(&bank->whole);
}

static void unlock(int account, bool takes_all) {
    for (int at = 0; at < ACCOUNTS; at++)
        if (locking == 'h' ? takes_all || at == account : locking == 'w' && !takes_all && at == account) pthread_mutex_unlock(&bank->accounts[at]);
    if (locking == 'w') pthread_rwlock_unlock(&bank->table);
    if (locking != 'w' && locking != 'h') pthread_mutex_unlock(&bank->whole);
}

/* Returns whether the connection stays open. */
__attribute__((noinline)) static bool run(int client, const char *line) {
    struct request it = {0};
    char reply[2 * LONG_REPLY_BYTES];
    if (sscanf(line, "%c %d %d %ld %c %d", &it.verb, &it.account, &it.other, &it.amount, &it.fault, &it.point) < 6) return false;
    if (!reach(&it, 0)) return true;
    const bool takes_all = it.verb != 'a' && it.verb != 'z';
    lock(it.account, takes_all);
    long *balance = &bank->balances[it.account];
    if (reach(&it, 1)) {
        if (it.verb == 'a' || it.verb == 'm') *balance += it.amount;
        if (it.verb == 'z' && *balance) *balance = 0;
        if (it.verb == 'n') bank->notes += write(journal, "n", 1);
        if (reach(&it, 2) && it.verb == 'm') bank->balances[it.other] -= it.amount;
    }
    int length = it.verb == 'g' ? sprintf(reply, "%ld %ld %ld %ld", bank->balances[0], bank->balances[1], bank->deliveries, bank->notes)
                                : sprintf(reply, "ok");
    unlock(it.account, takes_all);
    struct timespec now;
    if (it.verb == 't' && !clock_gettime(CLOCK_REALTIME, &now)) length += sprintf(reply + length, "@%ld", now.tv_nsec);
    length += sprintf(reply + length, "%*s\n", habit == 'l' ? LONG_REPLY_BYTES : 0, "");
    if (!reach(&it, 3)) return true;
    if (write(client, reply, length) != length && habit != 'i') return false;
    if (it.verb == 'd') lock(0, true), bank->deliveries++, unlock(0, true);
    return reach(&it, 4), true;
}

__attribute__((always_inline)) static inline bool fill(struct client *client) {
    ssize_t length = read(client->descriptor, client->input + client->used, sizeof client->input - client->used);
    if (length > 0) client->used += length;
    return length > 0;
}

__attribute__((always_inline)) static inline bool run_lines(struct client *client) {
    for (char *end; (end = memchr(client->input, '\n', client->used));) {
        *end++ = 0;
        if (!run(client->descriptor, client->input)) return false;
        memmove(client->input, end, client->used -= end - client->input);
    }
    return true;
}

__attribute__((noinline)) static bool fill_apart(struct client *client) { return fill(client); }

__attribute__((noinline)) static bool handle(struct client *client) {
    if (locking == 'r') poll(&(struct pollfd){client->descriptor, POLLIN, 0}, 1, -1), pthread_mutex_lock(&bank->whole);
    bool is_open = fill(client) && run_lines(client);
    if (locking == 'r') pthread_mutex_unlock(&bank->whole);
    return is_open;
}

/* The last wait commits, so a run that will be undone never prints. */
static void *serve(void *client) {
    while (handle(client)) {}
    close(((struct client *)client)->descriptor);
    poll(NULL, 0, 0);
    dprintf(STDOUT_FILENO, "closed\n");
    return NULL;
}

static void loop(int listener) {
    struct pollfd waits[CLIENTS] = {{listener, POLLIN, 0}, {-1, 0, 0}, {-1, 0, 0}, {-1, 0, 0}};
    for (int admitted = 1, closed = 0;;) {
        poll(waits, CLIENTS, closed ? 0 : -1);
        for (; closed; closed--) dprintf(STDOUT_FILENO, "closed\n");
        for (int at = 1; at < admitted; at++) {
            struct client *client = &clients[at];
            if (!waits[at].revents) continue;
            if (shape == 'h' ? handle(client) : (shape == 'i' ? fill(client) : fill_apart(client)) && run_lines(client)) continue;
            close(client->descriptor);
            waits[at].fd = -1, closed++;
        }
        if (!waits->revents) continue;
        waits[admitted] = (struct pollfd){clients[admitted].descriptor = accept(listener, NULL, NULL), POLLIN, 0};
        admitted++;
    }
}

int main(int count, char **arguments) {
    shape = *arguments[1], locking = *arguments[2], habit = *arguments[3];
    chdir(arguments[count - 1]);
    signal(SIGPIPE, SIG_IGN);
    journal = open("journal", O_WRONLY | O_CREAT, 0600);
    int file = open("bank", O_RDWR | O_CREAT, 0600), is_shared = shape == 'f';
    ftruncate(file, sizeof *bank);
    bank = is_shared ? mmap(NULL, sizeof *bank, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) : calloc(1, sizeof *bank);
    pthread_mutexattr_t mutexes;
    pthread_rwlockattr_t table;
    pthread_mutexattr_init(&mutexes), pthread_mutexattr_setpshared(&mutexes, is_shared);
    if (locking == 'r') pthread_mutexattr_settype(&mutexes, PTHREAD_MUTEX_RECURSIVE);
    pthread_rwlockattr_init(&table), pthread_rwlockattr_setpshared(&table, is_shared);
    pthread_mutex_init(&bank->whole, &mutexes), pthread_rwlock_init(&bank->table, &table);
    for (int at = 0; at < ACCOUNTS; at++) pthread_mutex_init(&bank->accounts[at], &mutexes);
    const int listener = start(), parent = getpid();
    setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (shape != 't' && shape != 'f') loop(listener);
    for (struct client *client = clients;; client++) {
        client->descriptor = accept(listener, NULL, NULL);
        if (shape == 't') pthread_create(&(pthread_t){0}, NULL, serve, client);
        else if (fork()) close(client->descriptor);
        else if (prctl(PR_SET_PDEATHSIG, SIGKILL), getppid() != parent) _exit(0);
        else serve(client), _exit(0);
    }
}
// NOLINTEND
