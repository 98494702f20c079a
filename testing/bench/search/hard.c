/* A server whose fault needs as much input as its attacker likes. The first byte of a connection chooses how. */
#include <netinet/in.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES_MAX = 1 << 20, SLOW_CYCLES = 30000000 };

struct head {
    uint8_t shape, unused;
    uint16_t unit;
    uint32_t length, checksum;
};

static volatile char sink;
static char body[BYTES_MAX];

static __attribute__((noinline)) void overflow(void) {
    volatile char *block = malloc(8);
    block[8 + sink] = 1; // NOLINT
    free((void *)block);
}

// NOLINTNEXTLINE(misc-no-recursion)
static __attribute__((noinline)) bool matches(const char *pattern, const char *text) {
    for (; *pattern; pattern++, text++) {
        for (; *pattern == '*' && *text; text++)
            if (matches(pattern + 1, text)) return true;
        if (*pattern != *text && !(*pattern == '?' && *text)) return false;
    }
    return !*text;
}

/* It reads `unit` bytes at a time. The shape `R` answers each, `M` ignores every other byte, and `S` is slow. */
static void serve(int client, struct head head) {
    for (uint32_t size = 0; size < head.length;) {
        const long got = read(client, body + size, head.unit);
        if (got <= 0) return;
        size += got;
        if (head.shape == 'R') send(client, "ok", 2, MSG_NOSIGNAL);
    }
    for (const uint64_t began = __builtin_ia32_rdtsc(); head.shape == 'S' && __builtin_ia32_rdtsc() - began < SLOW_CYCLES;) {}
    uint32_t sum = head.shape;
    for (uint32_t at = 0; at < head.length; at += 1 + (head.shape == 'M')) sum = sum * 16777619 ^ (uint8_t)body[at];
    char *text = strchr(body, ' ');
    if (head.shape == 'P' && text) *text = 0, sink = (char)matches(body, text + 1);
    else if (sum == head.checksum && head.length) overflow();
}

int main(void) {
    const struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (listener < 0 || bind(listener, (const void *)&address, sizeof address) || listen(listener, 8)) return 1;
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        struct head head;
        if (read(client, &head, sizeof head) != sizeof head || head.length > BYTES_MAX - UINT16_MAX) continue;
        if (head.shape != 'F') serve(client, head);
        else if (fork()) wait(NULL);
        else serve(client, head), _exit(0);
    }
}
