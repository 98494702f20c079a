/* quiet [KIND SITE OBJECT]
 *
 * An event loop whose commands are called through a table, for the tests of the two levels. It is armed for one name, or with
 * none for everything. A request is a letter and an index, and an index of 24 trips a planted bug. Each reply says which level
 * the server had when the request came, and how many commands have been counted. */
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "cordon_runtime.h"

#define APART __attribute__((noinline))
enum { BYTES = 24, CLIENTS_MAX = 16 };

extern struct cordon_fault rig_first_fault;

static volatile char *volatile kept, *volatile lent, table[BYTES];
static int *volatile nowhere, counted, to_thread[2], from_thread[2];
static pthread_t thread;
static struct cordon_fault name;

APART static void store(volatile char *block, unsigned index) { block[index] = 1; }
APART static volatile char *new_block(void) {
    volatile char *block = malloc(BYTES);
    block[0] = 0;
    return block;
}

static void nothing(unsigned index) { (void)index; }
static void on_stack(unsigned index) { store((volatile char[BYTES]){0}, index); }
static void in_global(unsigned index) { table[index] = 1; }
static void in_new_block(unsigned index) {
    volatile char *block = new_block();
    store(block, index);
    free((void *)block);
}
static void in_other_block(unsigned index) {
    volatile char *block = calloc(1, BYTES);
    store(block, index);
    free((void *)block);
}
static void keep(unsigned index) { (void)index, kept = new_block(); }
static void in_kept_block(unsigned index) { kept[index] = 2; }
static void from_kept_block(unsigned index) { counted += kept[index]; }
static void discard(unsigned index) { (void)index, free((void *)kept); }
static void count(unsigned index) {
    *(volatile int *)&counted += 1;
    if (index == BYTES) *nowhere = 1;
}

/* Each of these comes by a named block in the middle of its work, and overruns it at a site of its own. */
static void after_call(unsigned index) { counted++, new_block()[index] = 4; }
static void far_after_call(unsigned index) { counted++, memset((void *)new_block(), 5, -(size_t)index); }
static void *hand_over(void *unused) { return lent = new_block(), unused; }
static void from_other_thread(unsigned index) {
    if (lent = NULL, pthread_create(&thread, NULL, hand_over, NULL)) return;
    while (!lent) {}
    lent[index] = 6;
}
static jmp_buf landing;
APART static void keep_and_jump(void) { kept = new_block(), longjmp(landing, 1); }
static void after_jump(unsigned index) {
    if (!setjmp(landing)) keep_and_jump();
    kept[index] = 7;
}

/* The checks let this function read a freed block, since it does nothing but free that. */
APART static void release_text(char *text) { free(text - text[-1]); }
static void (*volatile releaser)(char *) = release_text;
static void release_twice(unsigned index) {
    char *block = malloc(BYTES);
    *block = 1;
    releaser(block + 1);
    write(from_thread[1], &index, 1); /* Nothing before this can be undone. */
    releaser(block + 1);
}

/* The thread lends an array, and waits for events meanwhile. */
static void *lend(void *unused) {
    volatile char array[BYTES] = "";
    lent = array;
    write(from_thread[1], "", 1);
    poll(&(struct pollfd){to_thread[0], POLLIN, 0}, 1, -1);
    lent = NULL;
    return unused;
}
static void start_lender(unsigned index) {
    pthread_create(&thread, NULL, lend, NULL);
    read(from_thread[0], &index, 1);
}
static void in_lent_array(unsigned index) { lent[index] = 3; }
static void end_lender(unsigned index) {
    write(to_thread[1], "", 1);
    pthread_join(thread, NULL);
    read(to_thread[0], &index, 1);
}

/* The first never nears a bug, and waits in a read. The second has, and waits for its next job. */
static void *read_for_ever(void *unused) {
    write(from_thread[1], "", 1);
    read(to_thread[0], &(char){0}, 1);
    return unused;
}
static void *work_once(void *unused) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_cond_t never = PTHREAD_COND_INITIALIZER;
    in_new_block(0);
    pthread_mutex_lock(&mutex);
    write(from_thread[1], "", 1);
    while (!pthread_cond_wait(&never, &mutex)) {}
    return unused;
}
static void arm_and_start_workers(unsigned index) {
    cordon_arm(&name, 1, false);
    pthread_create(&thread, NULL, read_for_ever, NULL), read(from_thread[0], &index, 1);
    pthread_create(&thread, NULL, work_once, NULL), read(from_thread[0], &index, 1);
}

static void arm(unsigned index) { (void)index, cordon_arm(&name, name.kind != 0, !name.kind); }
static void disarm(unsigned index) { (void)index, cordon_arm(NULL, 0, false); }

static void (*const commands[128])(unsigned) = {
    ['p'] = nothing,      ['s'] = on_stack,      ['g'] = in_global,       ['h'] = in_new_block, ['o'] = in_other_block,
    ['k'] = keep,         ['w'] = in_kept_block, ['r'] = from_kept_block, ['d'] = discard,      ['c'] = count,
    ['t'] = start_lender, ['l'] = in_lent_array, ['e'] = end_lender,      ['a'] = arm,          ['z'] = disarm,
    ['x'] = release_twice, ['i'] = arm_and_start_workers, ['n'] = after_call, ['f'] = far_after_call, ['b'] = from_other_thread,
    ['j'] = after_jump,    ['u'] = count};

struct request {
    void (*command)(unsigned);
    unsigned index;
};
static void work(void *request) { ((struct request *)request)->command(((struct request *)request)->index); }
static bool recover(void *request, bool is_undone) { return (void)request, is_undone; }

static bool serve(int client) {
    char line[100] = "";
    if (read(client, line, sizeof line - 1) <= 0) return false;
    const char *level = cordon_level == CORDON_LEVEL_QUIET ? "quiet" : "alert";
    struct request request = {commands[*line & 127], strtoul(line + 1, NULL, 10)};
    if (*line == 'c') cordon_attempt(work, recover, &request);
    else if (request.command) request.command(request.index);
    const struct cordon_fault *first = &rig_first_fault;
    const int length = *line == '?' ? snprintf(line, sizeof line, "%d %lu %lu\n", first->kind, first->site, first->object)
                                    : snprintf(line, sizeof line, "%s %d\n", level, counted);
    return send(client, line, length, MSG_NOSIGNAL) == length;
}
static bool (*volatile handler)(int) = serve;

int main(int argument_count, char **arguments) {
    struct pollfd watched[CLIENTS_MAX] = {{socket(AF_INET, SOCK_STREAM, 0), POLLIN, 0}};
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (bind(watched->fd, &address, sizeof address) || getsockname(watched->fd, &address, &(socklen_t){sizeof address})) return 1;
    if (listen(watched->fd, 8) || pipe(to_thread) || pipe(from_thread)) return 1;
    if (argument_count == 4) {
        name.kind = strtoul(arguments[1], NULL, 10);
        name.site = strtoul(arguments[2], NULL, 10);
        name.object = strtoul(arguments[3], NULL, 10);
    }
    cordon_contain_enable(true);
    dprintf(STDOUT_FILENO, "%d\n", ntohs(address.sin_port));
    for (int used = 1; poll(watched, used, -1) > 0;) {
        for (int at = 1; at < used; at++)
            if (watched[at].revents && !handler(watched[at].fd)) close(watched[at].fd), watched[at].fd = -1;
        if (watched->revents && used < CLIENTS_MAX) watched[used++] = (struct pollfd){accept(watched->fd, NULL, NULL), POLLIN, 0};
    }
    return 1;
}
