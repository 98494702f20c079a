/* A server whose requests each call the C library, and then may follow a null pointer, which only a rewind contains.
 * The reply is the count of requests, the lowest free descriptor, and what the calls have left in a global. */
#include <arpa/inet.h>
#include <fnmatch.h>
#include <locale.h>
#include <string.h>
#include <time.h>

#include "saving.h"

static union {
    char text[64];
    struct tm time;
    char *pointer;
    int number;
} left;
static int total, log_descriptor, *volatile nowhere;
static FILE *log_stream, *journal;

#define IS(name) !strncmp(request + 1, name "\n", sizeof(name))

// NOLINTBEGIN: the results do not matter, and the last statement is the planted bug.
__attribute__((noinline)) static int print_wide(void) { return snprintf((char[8]){0}, 8, "%2ls", L"\xe9"); }

static void run(const char *request, int client) {
    total++;
    if (IS("log")) fprintf(log_stream, "%d\n", total), fflush(log_stream), dprintf(log_descriptor, "%d\n", total);
    if (IS("write")) write(log_descriptor, "line\n", 5);
    if (IS("journal")) fprintf(journal, "%d\n", total);
    if (IS("reopen")) {
        FILE *stream = fopen("./var/log/server", "a");
        fprintf(stream, "%d\n", total), fclose(stream);
    }
    if (IS("page")) {
        FILE *closed = fopen("page", "r"), *stream = fopen("page", "r");
        fclose(closed);
        fgets(left.text, 32, stream), fseek(stream, 0, SEEK_END);
        long length = ftell(stream);
        fseek(stream, 1, SEEK_SET), fread(left.text + 2, 2, length, stream);
        if (*request != '!') fclose(stream);
    }
    if (IS("address")) inet_pton(AF_INET, "1.2.3.4", &left), inet_aton("1.2.3.4", (void *)(left.text + 4));
    if (IS("time")) timegm(&left.time), mktime(&left.time), strptime("7", "%S", &left.time), ctime_r(&(time_t){0}, left.text);
    if (IS("text")) asprintf(&left.pointer, "%d", fnmatch("*", request, 0));
    if (IS("option")) getsockopt(client, SOL_SOCKET, SO_TYPE, &left, &(socklen_t){sizeof left.number});
    if (IS("locale")) setlocale(LC_ALL, "C.UTF-8");
    if (IS("match")) left.number = !fnmatch("?", "\xc3\xa9", 0);
    if (IS("wide")) left.number = print_wide();
    if (IS("new-wide")) left.number = asprintf(&(char *){0}, "%ls", L"\xe9");
    if (IS("message")) left.number = asprintf(&(char *){0}, "%%%.1m");
    for (int count = 0; IS("churn") && count < 200000; count++) {
        char *volatile block = malloc(count % 300 + 1);
        memset(block, 'x', count % 300 + 1);
        if (count % 7) free(block);
    }
    if (*request == '!') *nowhere = 1;
}

int main(int count, char **arguments) {
    chdir(arguments[count - 1]);
    log_stream = fopen("./var/log/server", "a"), journal = fopen("data.log", "a");
    log_descriptor = open("./var/log/server", O_WRONLY | O_APPEND);
    const int listener = start();
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        char request[32] = "";
        if (read(client, request, sizeof request - 1) <= 0) continue;
        run(request, client);
        int lowest = dup(client);
        close(lowest);
        dprintf(client, "%d %d %p\n", total, lowest - client, left.pointer);
    }
}
// NOLINTEND
