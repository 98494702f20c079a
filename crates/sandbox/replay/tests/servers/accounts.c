/* A server with a process for each client, and behind a login a further one, whose monitor answers its questions. */
#include "server.h"

#include <poll.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/wait.h>

enum { LINE_BYTES = 256 };

static int monitor;
static char *shared;
/* The ways in which a session can reach a helper that was forked in start-up. */
static struct board {
    volatile bool is_asked, has_answered;
    sem_t question, answer;
} *board;
static int questions[2], answers[2];
static const char *way;
static volatile size_t block_bytes = 16;

__attribute__((noinline)) void overflow(void) {
    volatile char *block = malloc(block_bytes);
    block[block_bytes] = 1; // NOLINT
    free((void *)block);
}

static bool read_line(int from, char line[LINE_BYTES]) {
    size_t size = 0;
    while (size < LINE_BYTES - 1 && read(from, line + size, 1) == 1 && line[size] != '\n') size++;
    line[size] = 0;
    return size > 0;
}

static void ask_monitor(const char *question) {
    char answer[LINE_BYTES];
    if (dprintf(monitor, "%s\n", question) < 0 || !read_line(monitor, answer)) exit(1);
}

static _Noreturn void help(void) {
    if (!strcmp(way, "lock")) flock(open("config", O_RDONLY), LOCK_EX);
    while (!strcmp(way, "timer")) usleep(10000), board->has_answered = board->is_asked;
    while (!strcmp(way, "futex")) sem_wait(&board->question), sem_post(&board->answer);
    for (char byte; read(questions[0], &byte, 1) == 1;) dprintf(answers[1], "y");
    exit(0);
}

/* Returns whether another process has shown that it is there. */
static bool look_up(int client) {
    board->is_asked = true;
    for (int tries = 0; !strcmp(way, "timer") && tries < 20 && !board->has_answered; tries++) usleep(5000);
    if (!strcmp(way, "timer")) return board->has_answered;
    if (!strcmp(way, "futex")) return !sem_post(&board->question) && !sem_wait(&board->answer);
    if (!strcmp(way, "lock")) return flock(open("config", O_RDONLY), LOCK_EX | LOCK_NB) < 0;
    if (!strcmp(way, "child")) return waitpid(-1, NULL, WNOHANG) == 0;
    if (strcmp(way, "pipe") != 0) return ask_monitor("look it up"), true;
    struct pollfd waits[] = {{answers[0], POLLIN, 0}, {client, POLLRDHUP, 0}};
    return dprintf(questions[1], "?") == 1 && poll(waits, 2, -1) > 0 && waits[0].revents;
}

/* Each session must find the file and the shared memory as its login left them, whatever earlier trials did. */
static bool is_fresh(void) {
    char line[LINE_BYTES] = "";
    const int ticket = open("ticket", O_RDWR);
    const bool was_fresh = ticket >= 0 && read_line(ticket, line) && !strcmp(line, "new") && (*shared)++ == 1;
    return pwrite(ticket, "old", 3, 0) == 3 && was_fresh;
}

static _Noreturn void run_session(int client) {
    if (!strcmp(way, "child") && fork() == 0) close(client), pause();
    for (char line[LINE_BYTES]; read_line(client, line); dprintf(client, "done\n")) {
        if (!strncmp(line, "tell ", 5)) ask_monitor(line + 5);
        if (!strncmp(line, "open ", 5) && !strstr(line, "cached") && !look_up(client)) exit(0);
        if (!strncmp(line, "open ", 5) && strstr(line, "boom") && is_fresh()) overflow();
    }
    exit(0);
}

static _Noreturn void log_in(int client, pid_t stranger) {
    char line[LINE_BYTES];
    int ends[2];
    if (!read_line(client, line) || strcmp(line, "user throwaway") != 0 || socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) exit(0);
    if (stranger) kill(stranger, SIGTERM);
    usleep(5000);
    dprintf(open("ticket", O_WRONLY | O_CREAT, 0600), "new\n");
    *shared = 1;
    const bool is_session = fork() == 0;
    monitor = ends[is_session], close(ends[!is_session]);
    if (is_session) dprintf(client, "welcome\n"), run_session(client);
    for (; read_line(monitor, line); dprintf(monitor, "yes\n"))
        if (strstr(line, "boom")) overflow();
    exit(0);
}

/* The argument is a way to a helper, or a process that each login signals, or zero. */
int main(int count, char **words) {
    const struct sockaddr_in address = loopback(7000);
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    shared = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    board = mmap(NULL, sizeof *board, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    way = words[count - 1];
    if (pipe(questions) || pipe(answers) || sem_init(&board->question, 1, 0) || sem_init(&board->answer, 1, 0)) return 1;
    if (*way > '9' && fork() == 0) help();
    if (listener < 0 || bind(listener, (const void *)&address, sizeof address) || listen(listener, 16)) return 1;
    (void)signal(SIGCHLD, SIG_IGN);
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client))
        if (fork() == 0) log_in(client, (pid_t)strtol(way, NULL, 10));
    return 1;
}
