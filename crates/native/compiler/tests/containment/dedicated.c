/* Scenes in which a worker that was forked for a client cannot undo a request. Like a database's, its handler for SIGTERM
 * only sets a flag, which it looks at before it saves. */
#include <sys/wait.h>

#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
enum { SAVED = 10, GAVE_UP, SAVED_AND_DROPPED };
static volatile sig_atomic_t is_ending;
static char input[8];

static void on_termination(int number) { is_ending = number, commit(); }

/* Its wait makes the caller look like an event loop, so the request runs after its handler has returned. */
APART void read_request(int own) {
    TURN();
    read(own, input, sizeof input);
}

APART void do_nothing(void) {}

static void overrun_block(void) {
    char *block = malloc(8);
    for (volatile int bytes = 9; bytes < 20000; bytes *= 2) fill(block, bytes);
}

/* Returns what became of the request. The worker keeps one more descriptor, and has its own handler or its master's. */
APART int outcome(void (*fault)(void), int kept, bool has_own_handler) {
    int own = client("attack"), status;
    signal(SIGTERM, on_termination);
    if (fork()) return wait(&status), WEXITSTATUS(status);
    for (int other = STDERR_FILENO + 1; other < 64; other++)
        if (other != own && other != report && other != kept) close(other);
    if (has_own_handler) sigaction(SIGTERM, &(struct sigaction){.sa_handler = on_termination}, NULL);
    read_request(own), commit(), fault(), commit();
    _exit(is_ending ? GAVE_UP : is_dropped(own) ? SAVED_AND_DROPPED : SAVED);
}

#if defined(ENDS_NOW)
enum { ENDED = 86 };

SCENE(a_worker_with_one_client_ends_before_it_saves) {
    struct sockaddr_storage address;
    socklen_t bytes;
    EXPECT(outcome(overrun, -1, true) == ENDED);
    EXPECT(outcome(overrun_block, bound(AF_INET, SOCK_STREAM, &address, &bytes), false) == ENDED);
}

static int back_end;
static void ask_and_overrun(void) { read(back_end, input, sizeof input), commit(), overrun(); }

SCENE(a_worker_ends_though_it_last_read_from_a_back_end) {
    const int far_end = client("");
    say(back_end = peers[far_end], "answer");
    EXPECT(outcome(ask_and_overrun, back_end, false) == ENDED);
}

SCENE(a_pools_worker_ends_as_if_it_had_retired) {
    int status;
    if (!fork()) read_request(client("attack")), commit(), overrun(), _exit(SAVED);
    EXPECT(wait(&status) > 0 && WIFEXITED(status) && !WEXITSTATUS(status));
}

SCENE(a_worker_with_another_client_goes_on) {
    struct sockaddr_storage address;
    socklen_t bytes;
    EXPECT(outcome(overrun, client(""), true) != ENDED);
    EXPECT(outcome(overrun, bound(AF_INET, SOCK_DGRAM, &address, &bytes), true) != ENDED);
}

SCENE(a_request_that_can_be_undone_ends_no_worker) { undo(do_nothing); }
#elif !defined(MAY_END)
SCENE(by_default_a_worker_only_loses_its_client) { EXPECT(outcome(overrun, -1, true) == SAVED_AND_DROPPED); }

SCENE(a_helper_that_has_read_nothing_leaves_its_parents_client_alone) {
    int own = client("hello"), status;
    read_request(own), commit();
    if (!fork()) overrun(), _exit(0);
    EXPECT(wait(&status) > 0 && !status && !is_dropped(own));
}
#else
SCENE(a_dedicated_worker_gives_up_the_request) {
    EXPECT(outcome(overrun, -1, true) == GAVE_UP);
    EXPECT(outcome(overrun_block, -1, true) == GAVE_UP);
}

SCENE(a_harmless_request_is_saved) { EXPECT(outcome(commit, -1, true) == SAVED); }

SCENE(the_masters_handler_is_not_run) { EXPECT(outcome(overrun, -1, false) == SAVED_AND_DROPPED); }

SCENE(a_worker_with_another_client_or_a_way_to_get_one_goes_on) {
    struct sockaddr_storage address;
    socklen_t bytes;
    EXPECT(outcome(overrun, client(""), true) != GAVE_UP);
    EXPECT(outcome(overrun, bound(AF_INET, SOCK_STREAM, &address, &bytes), true) != GAVE_UP);
    EXPECT(outcome(overrun, bound(AF_INET, SOCK_DGRAM, &address, &bytes), true) != GAVE_UP);
}
#endif
// NOLINTEND
