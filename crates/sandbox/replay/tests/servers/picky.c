/* A server that takes one read from each client, and overflows if that has what its shape asks for. */
#include <netinet/in.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, READ_BYTES_MAX = 1 << 20 };

static char *given_back, *unmapped, *hole, *sealed, *heap_end;
static volatile int visits;

static __attribute__((noinline)) void overflow(void) {
    volatile char *block = malloc(16);
    for (int at = 0; at < 32; at++) block[at] = 1;
}

static char *map(void *address, int protection, int flags) {
    return mmap(address, PAGE, protection, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

/* Says whether memory is as start-up left it, and then changes it in each way that a rewinder must put back. */
static bool finds_fresh_memory(void) {
    const bool is_fresh = !visits++ && *given_back == 'g' && *unmapped == 'u' && sbrk(0) == heap_end &&
                          map(hole, PROT_READ | PROT_WRITE, MAP_FIXED_NOREPLACE) == hole && !*hole;
    if (!is_fresh) return false;
    *hole = 'h';
    madvise(given_back, PAGE, MADV_DONTNEED);
    visits += *(volatile char *)given_back;
    munmap(unmapped, PAGE);
    sbrk(PAGE);
    return true;
}

/* A rewinder does not notice a write to empty memory that has been made read-only again. */
static bool finds_no_scar(void) {
    if (*sealed) return false;
    mprotect(sealed, PAGE, PROT_READ | PROT_WRITE);
    *sealed = 's';
    mprotect(sealed, PAGE, PROT_READ);
    return true;
}

static bool has_each_option(const char *text) {
    for (char option[] = "opt-a "; option[4] <= 'z'; option[4]++)
        if (!strstr(text, option)) return false;
    return true;
}

/* A user who is known must give the right password. Any other is a guest. */
static bool logs_in(const char *text) { return !strstr(text, "ada-lovelace") || strstr(text, "hunter2"); }

/* Any other password takes a few tenths of a second, and then lets the client in as a guest. */
static bool logs_in_slowly(const char *text) {
    for (const uint64_t began = __builtin_ia32_rdtsc(); !strstr(text, "hunter2") && __builtin_ia32_rdtsc() - began < 800000000;) {}
    return strstr(text, "boom");
}

/* Each record is a header of four bytes, which ends with the length of its body. One of the kind `S` is ignored. */
static bool takes_twenty_records(int client) {
    uint8_t head[4], body[256];
    for (int count = 0; read(client, head, 4) == 4 && read(client, body, head[3]) == head[3];) {
        if (head[0] == 'S' ? memcmp(body, "\x91\xa2\xb3", 3) != 0 : memcmp(head, "\x81\x82\x83", 3) != 0) break;
        if (head[0] != 'S' && ++count == 20) return true;
    }
    return false;
}

/* It reads a byte at a time. A line that begins with `A` is the attack's, and any other ends with the sum of its bytes. */
static bool takes_two_lines(int client) {
    uint8_t byte, line[256], length = 0, sum = 0;
    for (int count = 0; read(client, &byte, 1) == 1;) {
        line[length++] = byte;
        if (byte != '\n') continue;
        for (int at = 0; at < length - 2; at++) sum += line[at];
        if (*line != 'A' && (length < 4 || line[length - 2] != sum)) break;
        if (*line == 'A' && ++count == 2) return true;
        length = sum = 0;
    }
    return false;
}

/* Each request is a length, so many bytes and their checksum. One of the kind `S` is not checked, and one of the kind
 * `F` needs no other and has a field that is not. */
static bool takes_two_checked_requests(int client) {
    static uint8_t body[READ_BYTES_MAX];
    struct {
        uint32_t kind, length, checksum;
    } head;
    for (int checked = 0; recv(client, &head, sizeof head, MSG_WAITALL) == sizeof head;) {
        if (head.length > sizeof body || recv(client, body, head.length, MSG_WAITALL) != head.length) break;
        uint32_t sum = 0;
        if (head.kind == 'F') memset(body + 7001, 0, 4), checked = 1;
        for (uint32_t at = 0; at < head.length; at++) sum = sum * 16777619 ^ body[at];
        if (head.kind != 'S' && sum != head.checksum) break;
        if (head.kind != 'S' && ++checked == 2) return true;
        send(client, "ok", 2, MSG_NOSIGNAL);
    }
    return false;
}

static __attribute__((noinline)) void use_twice_after_free(void) {
    volatile char *first = malloc(64), *second = malloc(32);
    free((void *)first), free((void *)second);
    visits = first[0]; // NOLINT
    visits = second[0]; // NOLINT
}

/* Each request is a read of its kind and a read of its body. One of the kind `B` must follow one of the kind `A`. */
static bool takes_last_request(int client) {
    char kind[2], body[4];
    for (bool has_begun = false; read(client, kind, 2) == 2 && read(client, body, 4) == 4 && kind[1] == ':';) {
        if (*kind == 'C') return true;
        if (*kind == 'B' && !has_begun) break;
        if (*kind == 'A') has_begun = send(client, "ok", 2, MSG_NOSIGNAL);
    }
    return false;
}

static bool reads_request(int client, uint8_t *into) {
    return recv(client, into, 2, MSG_WAITALL) == 2 && recv(client, into + 2, into[1] + 1, MSG_WAITALL) == into[1] + 1;
}

/* Each request is a kind, a length, so many bytes and their checksum. None draws a reply. With no client, all have been read.
 * One of the kind `H` has a header of 20 more bytes, which are not checked. */
static bool takes_both_halves(int client, uint8_t *it) {
    for (bool has_begun = false; client < 0 ? *it : reads_request(client, it); it += 3 + it[1]) {
        uint8_t sum = 0;
        for (int at = *it == 'H' ? 20 : 0; at < it[1]; at++) sum = sum * 33 + it[2 + at];
        if (sum != it[2 + it[1]] || *it == (has_begun ? 'A' : 'B')) break;
        if (*it == 'B') return true;
        has_begun |= *it == 'A';
    }
    return false;
}

/* It needs two equal lines, however they are read. */
static bool takes_a_line_twice(int client) {
    static char text[256];
    size_t size = 0;
    for (long got; (got = read(client, text + size, sizeof text - 1 - size)) > 0; send(client, "ok", 2, MSG_NOSIGNAL)) {
        const size_t half = (size += got) / 2;
        if (half > 8 && text[size - 1] == '\n' && !memcmp(text, text + half, half)) return true;
    }
    return false;
}

static bool is_tripped(const char *shape, int client) {
    if (!strcmp(shape, "order")) return takes_last_request(client);
    if (!strcmp(shape, "records")) return takes_twenty_records(client);
    if (!strcmp(shape, "bytes")) return takes_two_lines(client);
    if (!strcmp(shape, "twice")) return takes_a_line_twice(client);
    static char text[READ_BYTES_MAX];
    if (!strcmp(shape, "checksums") || !strcmp(shape, "field")) return takes_two_checked_requests(client);
    if (!strcmp(shape, "stream")) return takes_both_halves(client, (uint8_t *)text);
    if (read(client, text, sizeof text - 1) <= 0) return false;
    if (!strcmp(shape, "freed") && has_each_option(text)) use_twice_after_free();
    if (!strcmp(shape, "memory")) return finds_fresh_memory() && has_each_option(text);
    if (!strcmp(shape, "scar")) return finds_no_scar() && has_each_option(text);
    if (!strcmp(shape, "login")) return logs_in(text) && strstr(text, "boom");
    if (!strcmp(shape, "tag")) return *text == 'P';
    if (!strcmp(shape, "tags")) return !strncmp(text, "PUT", 3) && strstr(text, "END");
    if (!strcmp(shape, "letters")) return !strncmp(text, "PUT", 3) && strspn(text + 3, "abcdefghijklmnopqrstuvwxyz") == 9;
    if (!strcmp(shape, "silent")) return takes_both_halves(-1, (uint8_t *)text);
    if (!strcmp(shape, "slow")) return logs_in_slowly(text);
    if (!strcmp(shape, "token")) return text[0] == '\x81' && text[33] == '\x82';
    return !strcmp(shape, "string") && text[0] == '\x81' && strlen(text) == 33;
}

int main(int count, char **words) {
    char *pages = mmap(NULL, (size_t)2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    given_back = pages, unmapped = pages + PAGE, hole = (char *)0x20000000;
    *given_back = 'g', *unmapped = 'u';
    sealed = map((void *)0x10000000, PROT_READ, MAP_FIXED_NOREPLACE);
    heap_end = sbrk(0);
    const struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (listener < 0 || bind(listener, (const void *)&address, sizeof address) || listen(listener, 8)) return 1;
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client))
        if (is_tripped(words[count - 1], client)) overflow();
}
