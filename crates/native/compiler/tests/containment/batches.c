/* A server that reads from all its ready clients before it runs their requests. Its argument has a letter for each habit:
 *   h  reads in a function of its own     d  reads until nothing is left     l  replies once all requests have run
 *   t  has a second thread                r  runs the last client first      e  runs each request as soon as it is read
 *   u  takes datagrams
 * A request is a line with a letter and a number. The reply is the count of requests. */
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <string.h>

#include "saving.h"

enum { CLIENTS = 4 };
static struct client {
    size_t length, replied;
    char input[256], replies[64];
} clients[CLIENTS];
static struct pollfd waits[CLIENTS];
static const char *habits;
static int total, *volatile nowhere;

#define HAS(habit) (strchr(habits, habit) != NULL)

__attribute__((always_inline)) static inline void take(int at) {
    struct client *client = &clients[at];
    ssize_t length;
    do {
        length = recv(waits[at].fd, client->input + client->length, 64, HAS('d') ? MSG_DONTWAIT : 0);
        if (length > 0) client->length += length;
    } while (length > 0 && HAS('d'));
    if (length > 0 || (length < 0 && errno == EAGAIN && HAS('d'))) return;
    shutdown(waits[at].fd, SHUT_RDWR);
    close(waits[at].fd);
    waits[at].fd = -1;
    *client = (struct client){0};
}

__attribute__((noinline)) static void reply(int at) {
    if (clients[at].replied) send(waits[at].fd, clients[at].replies, clients[at].replied, MSG_NOSIGNAL);
    clients[at].replied = 0;
}

// NOLINTBEGIN: these are the planted bugs.
__attribute__((noinline)) static void run(int at) {
    struct client *client = &clients[at];
    for (char *end; (end = memchr(client->input, '\n', client->length));) {
        char array[24];
        total++;
        if (*client->input == 'w') *nowhere = 1;
        if (*client->input == 'h') {
            char *volatile block = malloc(1);
            memset(block, 'x', sizeof array);
            free(block);
        }
        memset(array, 'x', atoi(client->input + 1));
        __asm__ volatile("" : : "r"(array) : "memory");
        client->replied += sprintf(client->replies + client->replied, "%d\n", total);
        memmove(client->input, end + 1, client->length -= end + 1 - client->input);
        if (!HAS('l')) reply(at);
    }
}
// NOLINTEND

__attribute__((noinline)) static void handle(int at) {
    take(at);
    if (HAS('e')) run(at);
}

static void serve_datagrams(int own) {
    static struct sockaddr_in senders[CLIENTS];
    for (int gathered = 0;; gathered = 0) {
        for (int at = 0; at < CLIENTS; at++) {
            ssize_t length = recvfrom(own, clients[gathered].input, 64, 0, &senders[gathered], &(socklen_t){sizeof *senders});
            if (length > 0) clients[gathered++].length = length;
        }
        for (int at = 0; at < gathered; at++) run(at);
        for (int at = 0; at < gathered; clients[at++].replied = 0)
            sendto(own, clients[at].replies, clients[at].replied, 0, &senders[at], sizeof *senders);
    }
}

static void *idle(void *unused) { return pause(), unused; }

int main(int count, char **arguments) {
    habits = arguments[count - 1];
    if (HAS('t')) pthread_create(&(pthread_t){0}, NULL, idle, NULL);
    const int listener = start();
    if (HAS('u')) serve_datagrams(take_datagrams());
    for (;;) {
        /* A turn begins once every client has sent something. */
        for (int at = 0; at < CLIENTS; at++)
            if (waits[at].fd <= 0) waits[at] = (struct pollfd){accept(listener, NULL, NULL), POLLIN, 0};
        for (int at = 0; at < CLIENTS; at++) poll(&waits[at], 1, -1);
        poll(waits, CLIENTS, -1);
        for (int at = 0; at < CLIENTS; at++) {
            HAS('h') ? handle(at) : take(at);
            if (HAS('e')) run(at);
        }
        for (int at = 0; at < CLIENTS; at++)
            if (clients[HAS('r') ? CLIENTS - 1 - at : at].length) run(HAS('r') ? CLIENTS - 1 - at : at);
        for (int at = 0; at < CLIENTS; at++) reply(at);
    }
}
