/* A master that starts a worker for each client, for the samples. The worker's planted bugs are behind a login. */
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { LINE_BYTES = 200 };

#define PLANTED(name)                                                                                                  \
    __attribute__((noinline)) static void name(const char *text) {                                                     \
        char *volatile copy = malloc(16);                                                                              \
        strcpy(copy, text);                                                                                            \
        free(copy);                                                                                                    \
    }
// NOLINTBEGIN(clang-analyzer-security.insecureAPI.strcpy)
PLANTED(order)
PLANTED(script)
// NOLINTEND(clang-analyzer-security.insecureAPI.strcpy)

/* A client waits for each answer, so a read has one line. */
static bool read_line(int from, char line[LINE_BYTES]) {
    const ssize_t size = read(from, line, LINE_BYTES - 1);
    line[size > 0 ? size : 0] = 0;
    line[strcspn(line, "\n")] = 0;
    return size > 0;
}

static int work(void) {
    char line[LINE_BYTES], text[LINE_BYTES];
    if (!read_line(open("account", O_RDONLY), text) || !read_line(0, line) || strcmp(line, text) != 0) return 1;
    for (dprintf(0, "welcome\n"); read_line(0, line); dprintf(0, "done\n")) {
        if (*line == '!') order(line);
        if (*line == '/' && read_line(open(line, O_RDONLY), text)) script(text);
        if (*line == '.') abort();
    }
    return 0;
}

int main(int count, char **words) {
    if (count == 1) return work();
    const struct sockaddr_in address = {AF_INET, htons(strtol(words[1], NULL, 10)), {htonl(INADDR_LOOPBACK)}, {0}};
    const int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (listener < 0 || bind(listener, (const void *)&address, sizeof address) || listen(listener, 16)) return 1;
    (void)signal(SIGCHLD, SIG_IGN);
    dprintf(1, "listening\n");
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client))
        if (fork() == 0) dup2(client, 0), close(client), execl("shop/worker", "worker", NULL), _exit(1);
    return 1;
}
