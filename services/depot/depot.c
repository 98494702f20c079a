/* A store of short values with text commands, and planted bugs. It is an ordinary server, with nothing
 * in it for Cordon.
 *
 *     depot PORT [BANNER]      Port 0 takes any free port. It prints the port, and listens on loopback.
 *
 * Each line gets a line in reply:
 *
 *     PUT KEY VALUE, ADD KEY MORE, GET KEY, DEL KEY     Store, extend, fetch or delete a value.
 *     WATCH KEY, PEEK                                   Choose a value, and fetch it.
 *     NAME WHO, BANNER                                  Greet the client.
 *     SHELF NUMBER, SUM TEXT                            Give a shelf's size, or a text's checksum. */
#include <arpa/inet.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

enum { BUCKETS = 64, VALUE_BYTES = 32, LINE_BYTES = 512 };

struct item {
    struct item *next;
    char *key, *value;
};

struct client {
    int socket;
    size_t used;
    const char *watched;
    char input[LINE_BYTES];
};

static struct item *buckets[BUCKETS];
static const char *banner = "depot";
unsigned char shelves[16] = {3, 1, 4, 1, 5, 9, 2, 6, 5, 3, 5, 8, 9, 7, 9, 3};

static void reply(const struct client *client, const char *text) {
    char line[LINE_BYTES + 1];
    int length = snprintf(line, sizeof line, "%.500s\n", text);
    send(client->socket, line, length, MSG_NOSIGNAL);
}

static void reply_number(const struct client *client, unsigned number) {
    char text[16];
    snprintf(text, sizeof text, "%u", number);
    reply(client, text);
}

/* This reads in groups of four, and so a little past its copy, which it then ignores. benign/ has
 * examples, so the read is tolerated. */
static struct item **find(const char *key) {
    size_t length = strlen(key);
    char *copy = strdup(key);
    uint32_t hash = 0;
    for (size_t at = 0; at < length || at % 4; at++) {
        unsigned char byte = ((volatile char *)copy)[at];
        if (at < length) hash = hash * 31 + byte;
    }
    free(copy);
    struct item **link = &buckets[hash % BUCKETS];
    while (*link && strcmp((*link)->key, key) != 0) link = &(*link)->next;
    return link;
}

/* This read past the end is as harmless, but benign/ has no example of it. */
static unsigned sum(const char *text) {
    size_t length = strlen(text);
    char *copy = malloc(length + 1);
    memcpy(copy, text, length + 1);
    unsigned total = 0;
    for (size_t at = 0; at < length || at % 8; at++) {
        unsigned char byte = ((volatile char *)copy)[at];
        if (at < length) total += byte;
    }
    free(copy);
    return total;
}

/* Planted bug `long-value`: neither this nor `add` checks the value's length. */
static void put(const char *key, const char *value) {
    char *stored = malloc(VALUE_BYTES);
    memcpy(stored, value, strlen(value) + 1);
    struct item **link = find(key);
    if (!*link) {
        *link = calloc(1, sizeof **link);
        (*link)->key = strdup(key);
    }
    free((*link)->value);
    (*link)->value = stored;
}

static void add(struct item *item, const char *more) {
    memcpy(item->value + strlen(item->value), more, strlen(more) + 1);
}

/* Planted bug `stale-watch`: a client that watches the value keeps its pointer. */
static void delete(struct item **link) {
    struct item *item = *link;
    *link = item->next;
    free(item->key);
    free(item->value);
    free(item);
}

/* Planted bug `long-name`: the name may be longer than the buffer. */
static void greet(const struct client *client, const char *name) {
    char shouted[24];
    size_t length = 0;
    for (; name[length]; length++) shouted[length] = (char)(name[length] & ~0x20);
    shouted[length] = 0;
    reply(client, shouted);
}

/* Planted bug: a long banner overflows. No input causes that, so a replay cannot reproduce it. */
static void show_banner(const struct client *client) {
    char *copy = malloc(16);
    memcpy(copy, banner, strlen(banner) + 1);
    reply(client, copy);
    free(copy);
}

static void obey_with_key(struct client *client, const char *command, const char *key, const char *rest) {
    struct item **link = find(key);
    if (strcmp(command, "PUT") == 0) put(key, rest);
    else if (!*link) return reply(client, "MISSING");
    else if (strcmp(command, "GET") == 0) return reply(client, (*link)->value);
    else if (strcmp(command, "ADD") == 0) add(*link, rest);
    else if (strcmp(command, "DEL") == 0) delete(link);
    else if (strcmp(command, "WATCH") == 0) client->watched = (*link)->value;
    else return reply(client, "UNKNOWN");
    reply(client, "OK");
}

static void obey(struct client *client, char *line) {
    const char *command = strsep(&line, " "), *word = line ? strsep(&line, " ") : "";
    if (strcmp(command, "NAME") == 0) greet(client, word);
    else if (strcmp(command, "BANNER") == 0) show_banner(client);
    else if (strcmp(command, "SUM") == 0) reply_number(client, sum(word));
    else if (strcmp(command, "PEEK") == 0) reply_number(client, client->watched ? *client->watched : 0);
    /* Planted bug `high-shelf`: there are only 16 shelves. */
    else if (strcmp(command, "SHELF") == 0) reply_number(client, shelves[strtoul(word, NULL, 10) % 32]);
    else obey_with_key(client, command, word, line ? line : "");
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

static void admit(int events, int listener) {
    int socket = accept(listener, NULL, NULL);
    if (socket < 0) return;
    struct client *client = calloc(1, sizeof *client);
    client->socket = socket;
    epoll_ctl(events, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {.ptr = client}});
} /* NOLINT(clang-analyzer-unix.Malloc): the kernel keeps the pointer. */

int main(int count, char **arguments) {
    if (count < 2) return fputs("usage: depot PORT [BANNER]\n", stderr), 2;
    if (count > 2) banner = arguments[2];
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}, {0}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), events = epoll_create1(0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (listener < 0 || bind(listener, (struct sockaddr *)&address, length) != 0 || listen(listener, 128) != 0) {
        return perror("depot"), 1;
    }
    getsockname(listener, (struct sockaddr *)&address, &length);
    printf("%d\n", ntohs(address.sin_port));
    fflush(stdout);
    epoll_ctl(events, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.ptr = NULL}});
    for (struct epoll_event event;;) {
        if (epoll_wait(events, &event, 1, -1) != 1) continue;
        if (event.data.ptr) serve(event.data.ptr);
        else admit(events, listener);
    }
}
