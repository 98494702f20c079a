/* A request is a list of fields, whose first names a case. That case's bug needs the listed fields to have
 * their values. It reads the others as a server reads a password, and never depends on them. */
#include <arpa/inet.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { FIELDS_MAX = 4096, BYTES_MAX = 1 << 17 };
struct field { const char *at; size_t length; };
struct bug { int fields, by_hash, needs_others; const char *const *needed; void (*trip)(const char *); };
static volatile unsigned sink;
/* The generated file that includes this one defines these. */
extern const struct bug bugs[];
extern const unsigned cases;
extern const char shape;

static unsigned hash(const char *at, size_t length) {
    unsigned sum = 2166136261u;
    while (length--) sum = (sum ^ (uint8_t)*at++) * 16777619u;
    return sum;
}

static void use(struct field it) {
    sink += hash(it.at, it.length) % 7 == 3;
    for (size_t at = 0; at < it.length; at++)
        if (it.at[at] == '%' || it.at[at] > 'm') sink++;
    if (it.length == 8 && !memcmp(it.at, "password", 8)) sink++;
}

static int matches(struct field it, const char *value, int by_hash) {
    if (it.length != strlen(value)) return 0;
    return by_hash ? hash(it.at, it.length) == hash(value, it.length) : !memcmp(it.at, value, it.length);
}

static void run(struct field *fields, int count) {
    static int others[100];
    if (count < 1 || fields->length != 4) return;
    unsigned number = (fields->at[2] - '0') * 10 + fields->at[3] - '0';
    if (number >= cases) return;
    if (!memcmp(fields->at, "st", 2) && count > 1) use(fields[1]), others[number]++;
    const struct bug *bug = &bugs[number];
    if (memcmp(fields->at, "go", 2) != 0 || count != bug->fields + 1) return;
    for (int nth = 0; nth < bug->fields; nth++) {
        struct field it = fields[nth + 1];
        const char *value = bug->needed[nth];
        if (!value) use(it);
        else if (!matches(it, value, bug->by_hash)) return;
    }
    if (others[number] >= bug->needs_others) bug->trip("0123456789012345678901234567890123456789");
}

/* Returns the length of the first whole request, or 0. The first byte chooses the framing. */
static size_t parse(const char *text, size_t length, struct field *fields, int *count) {
    const char *at = text + 1, *end = text + length;
    for (*count = 0; at < end && *count < FIELDS_MAX;) {
        struct field *it = &fields[(*count)++];
        if (*text == 1) {
            it->length = (uint8_t)*at, it->at = at + 1, at += 1 + it->length;
            if (!it->length) return --*count, at - text;
        } else if (*text == '*') {
            const char *line_end = memchr(at, '\n', end - at);
            if (!line_end) return 0;
            if (*at != '$') return --*count, line_end + 1 - text;
            it->length = atoi(at + 1) & 255, it->at = line_end + 1, at = it->at + it->length + 2;
        } else {
            char separator = *text == '?' ? '&' : *text == '[' ? ',' : *text == '#' ? '\r' : ' ';
            for (it->at = at; at < end && *at != separator && *at != '\n';) at++;
            it->length = at - it->at;
            if (at < end && *at == '\r') at++;
            else if (at < end && *at == '\n') return at + 1 - text;
            at++;
        }
    }
    return 0;
}

static void *serve(void *argument) {
    int client = (intptr_t)argument, count;
    char *text = calloc(BYTES_MAX, 1);
    struct field *fields = malloc(FIELDS_MAX * sizeof *fields);
    size_t length = 0, used;
    for (long got; (got = read(client, text + length, BYTES_MAX - 1 - length)) > 0;)
        for (length += got; (used = parse(text, length, fields, &count)); memmove(text, text + used, length -= used)) {
            run(fields, count);
            send(client, "ok", 2, MSG_NOSIGNAL);
        }
    free(text), free(fields), close(client);
    return NULL;
}

int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (listener < 0 || bind(listener, (void *)&address, size) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &size);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    signal(SIGCHLD, SIG_IGN);
    for (intptr_t client; (client = accept(listener, 0, 0)) >= 0;) {
        pthread_t thread;
        if (shape == 't') pthread_create(&thread, NULL, serve, (void *)client), pthread_detach(thread);
        else if (shape == 'l') serve((void *)client);
        else if (fork()) close(client);
        else close(listener), serve((void *)client), _exit(0);
    }
}
