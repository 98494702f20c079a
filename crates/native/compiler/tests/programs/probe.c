/* probe                                     lists the cases
 * probe CASE [everything | CLASS SITE OBJECT...]   runs one. At the first fault it writes the record, and exits
 *
 * With PROBE_AFTER=N, it also keeps the undo log as a server does, and is armed only in the Nth call of `opaque` or
 * `number`. The names may be in a file instead, given as @FILE. With -DUNPROTECTED, it is for a plain build.
 *
 * With PROBE_QUIET=N, it becomes quiet once it is armed, if it can. It is then made alert N calls later, unless N is 0.
 *
 * It takes the place of the sandbox's library, so that faults come here with no agent. */
#include "probe.h"

#include <pthread.h>
#include <setjmp.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "cordon_runtime.h"

enum { CASES_MAX = 256, NAMES_MAX = 16384, FAULTED = 86, HUNG_SECONDS = 300 };

static struct {
    const char *name;
    void (*run)(void);
    bool arms_itself;
} cases[CASES_MAX];
static size_t case_count, name_count;
static struct cordon_fault names[NAMES_MAX];
static bool everything;

void probe_add(const char *name, void (*run)(void), bool arms_itself) {
    cases[case_count].name = name;
    cases[case_count].run = run;
    cases[case_count++].arms_itself = arms_itself;
}

#ifdef UNPROTECTED
void cordon_arm(const struct cordon_fault *names, size_t count, bool everything) {}
void cordon_contain_enable(bool enabled) {}
void cordon_levels_wait(void) {}
void cordon_levels_rise_and_search(void) {}
#endif

static _Atomic long calls_left, quiet_calls_left;

void probe_arm(void) {
    enum { WAITS = 200 };
    const char *quiet_calls = getenv("PROBE_QUIET");
    cordon_arm(names, name_count, everything);
    for (int count = 0; quiet_calls && count < WAITS; count++) cordon_levels_wait();
    if (quiet_calls) quiet_calls_left = strtol(quiet_calls, NULL, 10);
}

static void count_call(void) {
    if (quiet_calls_left > 0 && !--quiet_calls_left) cordon_levels_rise_and_search();
    if (calls_left <= 0) return;
    if (--calls_left) return;
    cordon_contain_enable(true);
    probe_arm();
}

void *opaque(const void *pointer) { return count_call(), (void *)pointer; }
long number(long value) { return count_call(), value; }

void probe_lend(char *place, void (*borrow)(char *)) {
    char array[128 << 10] = "";
    EXPECT(place >= array && place < array + sizeof array);
    borrow(place);
}

void probe_cover(void (*use)(volatile char *array, size_t bytes)) {
    char array[128 << 10];
    use(array, sizeof array);
}

void probe_lend_to_thread(char *place, void *(*borrow)(void *)) {
    char array[128 << 10] = "";
    pthread_t thread;
    EXPECT(place >= array && place < array + sizeof array);
    EXPECT(!pthread_create(&thread, NULL, borrow, place) && !pthread_join(thread, NULL));
}

int probe_connect(int *listener) {
    struct sockaddr address = {AF_INET, {0, 0, 127, 0, 0, 1}};
    socklen_t length = sizeof address;
    const int client = socket(AF_INET, SOCK_STREAM, 0);
    *listener = socket(AF_INET, SOCK_STREAM, 0);
    EXPECT(!bind(*listener, &address, length) && !listen(*listener, 1) && !getsockname(*listener, &address, &length));
    EXPECT(!connect(client, &address, length));
    return client;
}

const char *probe_stack_pointer(void) { return __builtin_frame_address(0); }

void probe_jump(void) {
    jmp_buf landing;
    if (!setjmp(landing)) longjmp(landing, 1);
}

void probe_fail(const char *condition, int line) {
    fprintf(stderr, "line %d: expected %s\n", line, condition);
    _exit(1);
}

static const char *guarded;
void probe_guard(const char *byte) { guarded = byte; }

void cordon_replay_fault(const struct cordon_fault *fault) {
    EXPECT(!guarded || *guarded == 1);
    _exit(write(STDOUT_FILENO, fault, sizeof *fault) == sizeof *fault ? FAULTED : 1);
}

int main(int count, char **arguments) {
    alarm(HUNG_SECONDS);
    FILE *list = count == 3 && *arguments[2] == '@' ? fopen(arguments[2] + 1, "r") : NULL;
    everything = count == 3 && !list;
    if (list) name_count = fread(names, sizeof *names, NAMES_MAX, list), fclose(list);
    for (int at = 2; at + 2 < count && name_count < NAMES_MAX; at += 3) {
        names[name_count++] = (struct cordon_fault){.kind = strtoul(arguments[at], NULL, 10),
                                                    .site = strtoul(arguments[at + 1], NULL, 10),
                                                    .object = strtoul(arguments[at + 2], NULL, 10)};
    }
    for (size_t at = 0; at < case_count; at++) {
        if (count == 1) puts(cases[at].name);
        if (count == 1 || strcmp(cases[at].name, arguments[1]) != 0) continue;
        const char *after = getenv("PROBE_AFTER");
        if (after) calls_left = strtol(after, NULL, 10) + 1, count_call();
        else if (!cases[at].arms_itself) probe_arm();
        cases[at].run();
        return 0;
    }
    return count != 1;
}
