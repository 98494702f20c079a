/* Scenes that show open bugs. Each passes unless the variable TRIGGER is set, and then ends with status 2. */
#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
#define SHOULD(holds) _exit((holds) ? 0 : 2)
static char input[64];
static bool is_triggered;
static long total;

__attribute__((constructor)) static void find_trigger(void) { is_triggered = getenv("TRIGGER"); }

static int orders[2], receipts[2];
static long seen, yields;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

int sched_yield(void) { return yields = 1, 0; }

static void *visit(void *unused) {
    read(orders[0], (char[1]){0}, 1);
    pthread_mutex_lock(&mutex), seen = __atomic_load_n(&total, __ATOMIC_RELAXED), pthread_mutex_unlock(&mutex);
    write(receipts[1], "x", 1);
    return unused;
}

static void start_visitor(void) { pipe(orders), pipe(receipts), pthread_create(&(pthread_t){0}, NULL, visit, NULL); }
static void await_visit(void) { unseen(SYS_write, orders[1], "x", 1), unseen(SYS_read, receipts[0], (char[1]){0}, 1); }

static void count_in_sight(void) {
    is_triggered ? (void)total++ : (void)__atomic_add_fetch(&total, 1, __ATOMIC_RELAXED);
    await_visit();
}

SCENE(a_count_that_another_thread_has_seen_stays) {
    start_visitor();
    attack(count_in_sight);
    SHOULD(total == seen);
}

SCENE(nobody_waits_for_a_free_lock) {
    start_visitor();
    read(client("login"), input, sizeof input);
    pthread_mutex_lock(&mutex), total++, pthread_mutex_unlock(&mutex);
    if (!is_triggered) commit();
    await_visit();
    SHOULD(!yields);
}

SCENE(no_branch_depends_on_a_freed_block) {
    char *volatile secret = strdup("secret");
    free(secret);
    if (read(client("attack"), input, sizeof input) > 0) {
        if (is_triggered) commit();
        if (*secret == 's') fill(input, 1), total++;
    }
    SHOULD(total == 0);
}

SCENE(an_attack_in_a_later_turn_is_dropped) {
    int own = client("attack");
    if (read(own, input, sizeof input) > 0) {
        if (is_triggered) TURN();
        overrun();
    }
    SHOULD(is_dropped(own));
}

SCENE(a_stored_attack_costs_its_reader_nothing) {
    char array[8];
    int attacker = client(is_triggered ? "60" : "8"), reader = client("get");
    read(attacker, input, sizeof input), total = atol(input), close(attacker);
    if (read(reader, input, sizeof input) > 0) fill(array, total);
    SHOULD(!is_dropped(reader));
}

SCENE(a_request_that_a_library_has_read_is_undone) {
    int own = client("attack");
    if ((is_triggered ? getw(fdopen(own, "r")) : recv(own, input, sizeof input, 0)) > 0) total++, overrun();
    SHOULD(total == 0);
}

static void leave(void) { _exit(0); }

SCENE(a_back_end_is_not_failed_for_ever) {
    rig_at_end = leave;
    for (int busy = client(""), tries = 0; tries < 60; tries++) {
        int back_end = peers[client("")];
        if (is_triggered) say(busy, "get"), read(busy, input, sizeof input);
        say(back_end, "done");
        TURN();
        if (read(back_end, input, 4) == 4) crash();
        TURN();
    }
    SHOULD(false);
}

static void give_up(void) { SHOULD(false); }

SCENE(a_consumer_outlives_frequent_attacks) {
    rig_at_end = give_up;
    for (int attacks = 0; attacks < 60; attacks++) {
        int broker = peers[client("")];
        for (int jobs = is_triggered ? 2 : 16; jobs--;) say(broker, "job"), read(broker, input, 3), write(broker, "ok", 2);
        say(broker, "!");
        if (read(broker, input, 1) == 1) crash();
    }
}

SCENE(a_heartbeat_after_a_glance_is_no_reply) {
    int own = client("get");
    read(own, input, sizeof input), write(own, "ok", 2);
    poll(&(struct pollfd){own, POLLIN, 0}, 1, !is_triggered);
    overrun();
    SHOULD(send(own, "beat", 4, MSG_NOSIGNAL) == 4);
}

SCENE(a_bystander_that_was_peeked_at_is_not_dropped) {
    int own = client("innocent\n");
    TURN();
    if (recv(own, input, 4, 0) == 4) total = recv(own, input + 4, 5, is_triggered ? MSG_PEEK : 0);
    overrun();
    TURN();
    SHOULD(!is_dropped(own));
}

/* After a failed allocation, `_exit` would end the worker again. */
static void check_journal(void) { syscall(SYS_exit_group, lseek(total, 0, SEEK_END) ? 2 : 0); }

SCENE(an_earlier_job_is_not_given_up_for_an_attack) {
    static char *volatile result;
    total = fileno(tmpfile()), rig_at_end = check_journal;
    if (!(result = malloc(8))) write(total, "the job has failed", 18);
    if (!is_triggered) commit();
    crash();
}
// NOLINTEND
