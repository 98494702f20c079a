/* Undoes a request that has done one work of crossings.cpp. The work must then give what it gives with no attack.
 *
 *   program NUMBER [threads]      With no arguments, it lists the works. */
#include <locale.h>
#include <openssl/ssl.h>
#include <stddef.h>
#include <sys/epoll.h>
#include <syslog.h>

#include "crossings.h"
#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the result.
void *pcre2_compile_8(const char *pattern, size_t length, unsigned options, int *error, size_t *offset, void *context);
void *pcre2_match_data_create_from_pattern_8(void *pattern, void *context);

struct state state = {.text = "12 apples,7 pears", .date = {.tm_mday = 40, .tm_year = 100}};
struct surroundings around;
static char **arguments;

static void *idle(void *unused) { return pause(), unused; }

APART int lowest_descriptor(void) {
    const int lowest = dup(report);
    return close(lowest), lowest;
}

APART void surround(void) {
    FILE *page = fopen("page", "w");
    fputs("first line\nsecond line\n", page), fclose(page);
    setlocale(LC_ALL, "C.UTF-8"), setenv("TZ", "CET-1CEST", 1);
    setlogmask(LOG_MASK(LOG_EMERG)); /* Nothing reaches the machine's log. */
    around.own = client("attack"), around.watcher = epoll_create1(0);
    SSL_set_fd(around.session = SSL_new(SSL_CTX_new(TLS_server_method())), around.own);
    around.pattern = pcre2_compile_8("([a-z]+),", -1, 0, &(int){0}, &(size_t){0}, NULL);
    around.match = pcre2_match_data_create_from_pattern_8(around.pattern, NULL);
    memset(&state.out, 'o', sizeof state.out), memset(&state.varying, 'v', sizeof state.varying);
}

/* A child does the work, so that this process has not yet used the library. */
APART struct state unattacked(void (*work)(void)) {
    struct state result;
    int results[2];
    pipe(results);
    if (!fork()) work(), write(results[1], &state, sizeof state), _exit(0);
    close(results[1]);
    EXPECT(read(results[0], &result, sizeof result) == sizeof result);
    return result;
}

APART void attack_with(void (*work)(void)) {
    char input[8];
    if (read(around.own, input, sizeof input) > 0) work(), crash(), EXPECT(false);
}

static void cross(void) {
    void (*work)(void) = works[atoi(arguments[1])].run;
    surround();
    const struct state expected = unattacked(work), before = state;
    const int lowest = lowest_descriptor();
    if (arguments[2]) pthread_create(&(pthread_t){0}, NULL, idle, NULL);
    epoll_wait(around.watcher, &(struct epoll_event){0}, 1, 0);
    attack_with(work);
    EXPECT(rig_first_fault.kind == CORDON_WILD && is_dropped(around.own));
    EXPECT(!memcmp(&state, &before, sizeof state));
    EXPECT(lowest_descriptor() == lowest);
    churn();
    rig_first_fault.site = 0;
    work();
    /* The name of a time zone is on the heap, and the C library may copy anything to a date's padding. */
    state.date.tm_zone = expected.date.tm_zone;
    memcpy(&state.date.tm_isdst + 1, &expected.date.tm_isdst + 1, sizeof(int));
    EXPECT(!rig_first_fault.site && !memcmp(&state, &expected, offsetof(struct state, varying)));
}

__attribute__((constructor)) static void offer(int count, char **words) {
    for (const struct work *work = works; count == 1 && work->name; work++) puts(work->name);
    if (count > 1) arguments = words, scene = cross;
}
// NOLINTEND
