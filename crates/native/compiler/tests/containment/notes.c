/* A server that answers "show" with a freed block, after a write that cannot be undone. It takes datagrams if its
 * argument names a call to answer with. Otherwise another thread makes each reply. */
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <string.h>

#include "saving.h"

struct account {
    int references;
    long pin;
    char name[16], password[16];
    char *note;
    int (*greet)(char *);
};

extern struct cordon_fault rig_first_fault;
extern volatile uint64_t rig_latest_site;
extern volatile bool rig_is_late;
static struct account *volatile account;

static int greet(char *reply) { return sprintf(reply, "hello\n"); }

// NOLINTBEGIN: these are the planted bugs.
__attribute__((noinline)) static void close_account(void) {
    account = malloc(sizeof *account);
    *account = (struct account){2, 123456, "SECRET", "SECRET", strdup("SECRET"), greet};
    free(account->note);
    free(account);
    save();
}

static int show(const char *way, char *reply) {
    if (strstr(way, "number")) return sprintf(reply, "%ld\n", account->pin);
    if (strstr(way, "note")) return sprintf(reply, "%s\n", account->note);
    if (strstr(way, "moved")) return sprintf(reply, "%s\n", ((struct account *)realloc(account, 99))->name);
    if (strstr(way, "hex")) return sprintf(reply, "%c\n", "0123456789abcdef"[account->name[0] & 15]);
    if (strstr(way, "copy")) {
        static struct account copy, *volatile kept = &copy;
        copy = *account;
        return *kept->name ? sprintf(reply, "%s\n", kept->name) : kept->greet(reply);
    }
    if (strstr(way, "logic")) {
        if (--account->references != 1 || strcmp(account->password, "SECRET") != 0) abort();
        return account->greet(reply);
    }
    return sprintf(reply, "%s\n", account->name);
}

static void free_others(size_t bytes) {
    for (; bytes; bytes -= 1000) {
        void *volatile other = malloc(1000);
        free(other);
    }
}

/* Uses the account at two sites, and then perhaps its note. That is too old by then to be sure of its bytes. */
__attribute__((noinline)) static int use_late(const char *way, char *reply) {
    free_others(48000);
    save();
    account->references--;
    const uint64_t first_site = rig_latest_site;
    rig_latest_site = 0;
    account->pin = 0;
    if (strstr(way, "note")) return sprintf(reply, "%s\n", account->note);
    return sprintf(reply, rig_latest_site == first_site ? "one site\n" : "two sites\n");
}

static volatile int releases;
static sem_t turns;

__attribute__((noinline)) void note_free(char *note) { releases++, free(note); }

__attribute__((noinline)) void drop(struct account *held, long *result) {
    if (--held->references) return;
    note_free(held->note), free(held);
}

__attribute__((noinline)) void let_go(struct account *held, long *result) {
    if (__atomic_fetch_sub(&held->references, 1, __ATOMIC_ACQ_REL) != 1) return;
    note_free(held->note), free(held);
}

__attribute__((noinline)) void destroy_account(struct account *held, long *result) {
    if (held && held->pin) note_free(held->note);
    free(held);
}

void own_free(void *block);

__attribute__((noinline)) void drop_elsewhere(struct account *held, long *result) {
    if (--held->references) return;
    note_free(held->note), own_free(held);
}

/* These free their argument too, but their callers rely on more than that. */
__attribute__((noinline)) void run_job(struct account *held, long *result) {
    if (held->pin) held->greet(held->name);
    free(held);
}

__attribute__((noinline)) void freeze(struct account *held, long *result) {
    if (held->pin) held->greet(held->password);
    free(held);
}

__attribute__((noinline)) void release_into(struct account *held, long *result) { *result = held->pin, free(held); }

__attribute__((noinline)) void destroy_in_turn(struct account *held, long *result) {
    if (held->pin) note_free(held->note);
    free(held), sem_post(&turns);
}

__attribute__((noinline)) void lock_release(char *lock) { releases += lock != NULL; }
__attribute__((noinline)) void destroy_locked(struct account *held, long *result) { lock_release(held->note), free(held); }

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_rwlock_t shared_lock = PTHREAD_RWLOCK_INITIALIZER;
static pthread_spinlock_t spin_lock;
/* The letter after the way's digit names a lock. The caller takes it, and the account's callback gives it back. */
static char lock_kind, own_lock;

static void take_lock(void) {
    if (lock_kind == 'm') pthread_mutex_lock(&mutex);
    if (lock_kind == 'w') pthread_rwlock_wrlock(&shared_lock);
    if (lock_kind == 'p') pthread_spin_lock(&spin_lock);
    if (lock_kind == 't') sem_wait(&turns);
    while (lock_kind == 'a' && __atomic_test_and_set(&own_lock, __ATOMIC_ACQUIRE)) {}
}

static int unlock(char *unused) {
    if (lock_kind == 'a') __atomic_clear(&own_lock, __ATOMIC_RELEASE);
    if (lock_kind == 'm') return pthread_mutex_unlock(&mutex);
    if (lock_kind == 'w') return pthread_rwlock_unlock(&shared_lock);
    return lock_kind == 'p' ? pthread_spin_unlock(&spin_lock) : lock_kind == 't' ? sem_post(&turns) : 0;
}

__attribute__((noinline)) void drop_and_call(struct account *held, long *result) {
    if (--held->references) return;
    held->greet(held->name), note_free(held->note), free(held);
}

__attribute__((noinline)) static struct account *new_account(void) { return account = malloc(sizeof *account); }

/* Unless the request says "soon", the block has left every quarantine by its second release. The reply says how many took effect. */
__attribute__((noinline)) static int release_twice(const char *way, char *reply) {
    void (*const ways[])(struct account *, long *) = {drop,         let_go,          destroy_account, run_job,       freeze,
                                                        release_into, destroy_in_turn, destroy_locked,  drop_elsewhere, drop_and_call};
    static struct account *others[70000];
    struct account *volatile held = new_account();
    size_t count = 0;
    while (!strstr(way, "soon") && count < sizeof others / sizeof *others) others[count++] = new_account();
    *held = (struct account){.references = 1, .pin = 1, .note = strdup("note"), .greet = *way == '9' ? unlock : greet};
    releases = sem_init(&turns, 0, 1) + pthread_spin_init(&spin_lock, 0);
    /* The lock after a dash is held only for the first release, and the one after a plus all along, as an event loop's is. */
    lock_kind = way[way[1] == '-' ? 2 : 1];
    if (way[1] == '+') pthread_mutex_lock(&mutex), poll(NULL, 0, 0);
    for (long turn = 0, result; turn < 2; turn++) {
        if (!turn || way[1] != '-') take_lock();
        ways[*way - '0'](held, &result);
        for (size_t at = 0; !turn && at < count; at++) free(others[at]);
        save();
    }
    return sprintf(reply, "%d\n", releases);
}

/* Says how many of the bytes that it copies are not zero. */
__attribute__((noinline)) static int copy_out(const char *way, char *reply) {
    static char copy[100000];
    char array[8] = "8 bytes!", *volatile source = array;
    if (*way == 'h') source = memset(malloc(8), 'x', 8);
    save();
    const size_t bytes = strtoul(way + 1, NULL, 10);
    memcpy(memset(copy, 'x', sizeof copy), source, bytes);
    size_t count = 0;
    for (size_t at = 0; at < bytes; at++) count += copy[at] != 0;
    return sprintf(reply, "%zu\n", count);
}

/* Copies far past a block, in two parts, while no signature comes. Says how many bytes are its own, and how many its neighbours'. */
__attribute__((noinline)) static int copy_unsigned(char *reply) {
    static char copy[20000], *volatile blocks[200];
    static volatile size_t half = sizeof copy / 2;
    for (size_t at = 0; at < 200; at++) blocks[at] = memset(malloc(200), at == 50 ? 'o' : 'n', 200);
    char *volatile rest = blocks[50] + half;
    rig_is_late = true;
    memcpy(memset(copy, 'n', sizeof copy), blocks[50], half);
    memcpy(copy + half, rest, half);
    rig_is_late = false;
    int own = 0, others = 0;
    for (size_t at = 0; at < sizeof copy; at++) own += copy[at] == 'o', others += copy[at] == 'n';
    return sprintf(reply, "%d %d\n", own, others);
}

/* Copies what a shrunk block has given up, in two parts, while no signature comes. Says how many bytes are still there. */
__attribute__((noinline)) static int copy_shrunk(char *reply) {
    static char copy[1001];
    static volatile size_t half = 500;
    char *volatile block = memset(malloc(4000), 'o', 4000);
    block = realloc(block, 3000);
    rig_is_late = true;
    memcpy(copy, block + 3000, half);
    memcpy(copy + half, block + 3000 + half, half);
    rig_is_late = false;
    return sprintf(reply, "%zu\n", strlen(copy));
}

/* The first free comes while nothing is watched, so the block is in no quarantine. */
__attribute__((noinline)) static int free_twice(char *reply) {
    cordon_arm(NULL, 0, false);
    char *volatile block = malloc(500);
    free(block);
    cordon_arm(NULL, 0, true);
    save();
    free(block);
    return sprintf(reply, "ok\n");
}

/* The byte before a text says how long its header is. */
__attribute__((noinline)) void discard(char *text) { own_free(text - text[-1]); }

__attribute__((noinline)) static int discard_twice(char *reply) {
    char *volatile text = (char *)memset(malloc(50), 3, 50) + 3;
    discard(text);
    save();
    discard(text);
    return sprintf(reply, "ok\n");
}

struct list {
    size_t count;
    long **items;
};

__attribute__((noinline)) static void item_free(long *item) {
    static volatile long last;
    last = *item;
    free(item);
}

__attribute__((noinline)) void list_free(struct list *list, void (*release)(long *)) {
    for (size_t at = 0; at < list->count; at++)
        if (list->items[at]) release(list->items[at]);
    free(list->items);
    free(list);
}

/* The second clean-up would be led to an item, and copy from it. */
__attribute__((noinline)) static int empty_twice(char *reply) {
    void (*volatile release)(long *) = item_free;
    struct list *volatile list = malloc(sizeof *list);
    *list = (struct list){1, malloc(sizeof *list->items)};
    *(list->items[0] = malloc(sizeof(long))) = 123456;
    list_free(list, release);
    save();
    list_free(list, release);
    return sprintf(reply, "ok\n");
}
// NOLINTEND

static size_t answer(const char *request, char *reply) {
    if (*request == 'n') cordon_arm(&rig_first_fault, 1, false);
    if (*request == 'o') cordon_arm(&(struct cordon_fault){.kind = CORDON_FREED, .site = rig_first_fault.site}, 1, false);
    if (*request == 'r') return (size_t)release_twice(request + 1, reply);
    if (*request == 'c') return (size_t)copy_out(request + 1, reply);
    if (*request == 'u') return (size_t)copy_unsigned(reply);
    if (*request == 'g') return (size_t)copy_shrunk(reply);
    if (*request == 'd') return (size_t)discard_twice(reply);
    if (*request == 'e') return (size_t)empty_twice(reply);
    if (*request == 'f') return (size_t)free_twice(reply);
    close_account();
    if (*request == 'l') return (size_t)use_late(request, reply);
    return (size_t)(*request == 's' ? show(request, reply) : sprintf(reply, "ok\n"));
}

static void serve_datagrams(bool uses_messages) {
    struct sockaddr_in address;
    socklen_t bytes = sizeof address;
    const int own = take_datagrams();
    for (char request[32], reply[32]; recvfrom(own, memset(request, 0, sizeof request), sizeof request - 1, 0, &address, &bytes) > 0;) {
        struct iovec part = {reply, answer(request, reply)};
        const struct msghdr message = {.msg_name = &address, .msg_namelen = bytes, .msg_iov = &part, .msg_iovlen = 1};
        if ((uses_messages ? sendmsg(own, &message, 0) : sendto(own, reply, part.iov_len, 0, &address, bytes)) <= 0) abort();
    }
}

struct job {
    char request[32], reply[32];
    size_t length;
};

static void *work(void *given) {
    struct job *job = given;
    job->length = answer(job->request, job->reply);
    return NULL;
}

/* A job that sends nothing is followed at once by this client's. */
static void *work_twice(void *client) {
    char reply[32];
    answer("show logic", reply);
    send(*(int *)client, reply, answer("hello", reply), MSG_NOSIGNAL);
    return NULL;
}

int main(int count, char **arguments) {
    const int listener = start();
    if (count > 1) serve_datagrams(!strcmp(arguments[1], "sendmsg"));
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        struct job job = {0};
        pthread_t worker;
        if (read(client, job.request, sizeof job.request - 1) <= 0) continue;
        const bool is_second = *job.request == 'a';
        if (pthread_create(&worker, NULL, is_second ? work_twice : work, is_second ? (void *)&client : &job)) abort();
        pthread_join(worker, NULL);
        send(client, job.reply, job.length, MSG_NOSIGNAL);
    }
}
