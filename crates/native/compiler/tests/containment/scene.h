/* A *scene* plays both a server and its clients, so that each step comes at an exact moment. The program's argument
 * names the scene, and its status is 0 if all went as it should. */
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifdef __cplusplus
extern "C" {
#endif
#include "cordon_runtime.h"
extern struct cordon_fault rig_first_fault;
extern struct sockaddr_storage rig_named;
extern uint64_t rig_latest_site;
extern void (*rig_at_end)(void);
void rig_arm(void);
#ifdef __cplusplus
}
#endif

// NOLINTBEGIN: a call that fails shows in the scene's result, and the bugs are planted.
#define APART __attribute__((noinline, unused)) static
#define EXPECT(holds) ((holds) ? (void)0 : (dprintf(report, "line %d: %s\n", __LINE__, #holds), (void)syscall(SYS_exit_group, 1)))
#define SCENE(name)                                                                     \
    static void name(void);                                                             \
    __attribute__((constructor)) static void offer_##name(int count, char **words) {    \
        if (count == 1) puts(#name);                                                    \
        if (count > 1 && !strcmp(words[1], #name)) scene = name;                        \
    }                                                                                   \
    __attribute__((noinline)) static void name(void)

static void (*scene)(void);
static int report, *volatile nowhere;
/* The other end of each connection. */
static int peers[256];

APART void crash(void) { *nowhere = 1; }

APART void fill(char *array, size_t bytes) {
    memset(array, 'x', bytes);
    __asm__ volatile("" : : "r"(array) : "memory");
}

APART void overrun(void) {
    char array[8];
    static volatile size_t bytes = 60;
    fill(array, bytes);
}

/* No rewind crosses a call that the pass does not know. */
APART void commit(void) { kill(getpid(), 0); }

/* Waits as an event loop does. */
#define TURN()                                             \
    do {                                                   \
        struct pollfd none[2] = {{-1, 0, 0}, {-1, 0, 0}};  \
        poll(none, 2, 0);                                  \
    } while (0)

/* The runtime sees none of this, as if another process had done it. */
APART long unseen(long number, long first, const void *second, long third) {
    __asm__ volatile("" ::: "memory");
    __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11");
    __asm__ volatile("" ::: "memory");
    return number;
}

APART void say(int own, const char *text) {
    unseen(SYS_write, peers[own], text, strlen(text));
    struct pollfd arrival = {own, POLLIN, 0};
    unseen(SYS_poll, (long)&arrival, (void *)1, -1);
}

APART int bound(int family, int type, struct sockaddr_storage *address, socklen_t *bytes) {
    int made = socket(family, type, 0);
    memset(address, 0, *bytes = sizeof *address);
    address->ss_family = family;
    ((struct sockaddr_in *)address)->sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    EXPECT(!bind(made, (struct sockaddr *)address, family == AF_UNIX ? sizeof address->ss_family : *bytes));
    getsockname(made, (struct sockaddr *)address, bytes);
    listen(made, 1);
    return made;
}

/* Returns the server's end of a new connection, or a datagram socket, on which `request` has arrived. */
APART int client_of(int family, int type, const char *request) {
    struct sockaddr_storage address;
    socklen_t bytes;
    int own = bound(family, type, &address, &bytes), peer = socket(family, type, 0), on = 1;
    setsockopt(peer, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    EXPECT(!connect(peer, (struct sockaddr *)&address, bytes));
    if (type != SOCK_DGRAM) own = accept(own, NULL, NULL);
    peers[own] = peer, peers[peer] = own;
    if (*request) say(own, request);
    return own;
}

APART int client(const char *request) { return client_of(AF_INET, SOCK_STREAM, request); }
APART bool is_dropped(int own) { return send(own, "", 0, MSG_NOSIGNAL) < 0 && errno == EPIPE; }

APART bool is_named(int own) {
    struct sockaddr_in peer;
    socklen_t bytes = sizeof peer;
    return !getsockname(peers[own], (struct sockaddr *)&peer, &bytes) && peer.sin_port == ((struct sockaddr_in *)&rig_named)->sin_port;
}

/* Runs `work` as a request that then follows a null pointer, and is undone. */
APART void undo(void (*work)(void)) {
    char input[8];
    if (read(client("attack"), input, sizeof input) > 0) work(), crash(), EXPECT(false);
}

/* Runs `work` as a request that then overruns an array. It may be undone, or run on. */
APART void attack(void (*work)(void)) {
    char input[8];
    int own = client("attack");
    if (read(own, input, sizeof input) > 0) work(), overrun();
    EXPECT(is_dropped(own));
}

/* Takes and fills whatever blocks a rewind has freed. */
APART void churn(void) {
    for (int count = 0; count < 100000; count++) {
        char *block = (char *)malloc(count % 300 + 1);
        fill(block, count % 300 + 1);
        if (count % 7) free(block);
    }
}

int main(void) {
    report = dup(STDERR_FILENO);
    cordon_contain_enable(true);
    rig_arm();
    if (scene) scene();
}
// NOLINTEND
