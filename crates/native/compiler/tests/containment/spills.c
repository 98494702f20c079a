/* A server whose requests each do something that cannot be undone, and then may overrun a variable.
 * A request is a letter and a number. The reply is the count of requests, and a value. */
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "cordon_runtime.h"

char topic[24], after_topic[24];
char motto[24] = "first", after_motto[24] = "second";
static char *volatile old_block;
static int total;

static void arm(void) {
    cordon_contain_enable(true);
    cordon_arm(NULL, 0, true);
}

static void commit(void) {
    total++;
    kill(getpid(), SIGURG);
}

/* The call begins with no room, as one does that is then held for its signature. */
__attribute__((noinline)) static void fill_cramped(unsigned bytes) {
    char array[24];
    arm();
    commit();
    memset(array, 'x', bytes);
    __asm__ volatile("" : : "r"(array) : "memory");
}

__attribute__((noinline)) static void serve(int client) {
    char line[64] = "", way;
    unsigned number;
    if (read(client, line, sizeof line - 1) <= 0 || sscanf(line, "%c %u", &way, &number) != 2) return;
    if (way == 'c') {
        cordon_contain_enable(false);
        fill_cramped(number);
    } else {
        commit();
    }
    if (way == 't') sprintf(topic, "%*s", (int)number, "");
    if (way == 'm') memset(motto, 'x', number);
    if (way == 'h') memset(old_block, 'x', number);
    if (way == 's' && sprintf(old_block, "%*s", (int)number, "") != strlen(old_block)) _exit(1);
    if (way == 'p') old_block[number] = 1;
    if (way == 'o' && old_block[number]) _exit(1);
    /* This renews the block, until it has the same slot again. */
    for (char *first = old_block; way == 'n' && number--;) {
        free(old_block);
        if ((old_block = malloc(24)) && old_block == first) break;
    }
    size_t value = way == 'r' ? topic[number] : strlen(topic);
    if (*after_topic || strcmp(after_motto, "second") != 0) _exit(1);
    send(client, line, snprintf(line, sizeof line, "%d %zu\n", total, value), MSG_NOSIGNAL);
}

int main(void) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (bind(listener, &address, sizeof address) || getsockname(listener, &address, &(socklen_t){sizeof address})) return 1;
    listen(listener, 8);
    old_block = malloc(31);
    explicit_bzero(memset(old_block, 's', 31), 1);
    free(old_block);
    old_block = malloc(24);
    arm();
    dprintf(STDOUT_FILENO, "%d\n", ntohs(address.sin_port));
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) serve(client);
}
