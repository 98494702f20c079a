/* Scenes in which the client that was read last may not be the attacker. */
#include <semaphore.h>
#include <sys/wait.h>

#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
static char input[64];
static int recoveries, total;

APART bool receive(int own) { return read(own, input, sizeof input) > 0; }
static void work(void *unused) { crash(); }
static bool recover(void *count, bool is_undone) { return ++*(int *)count && is_undone; }
APART void receive_and_attempt(int own) { receive(own), cordon_attempt(work, recover, &recoveries); }
static void attempt_within(void *unused) { cordon_attempt(work, recover, &recoveries); }

SCENE(the_hook_gets_a_later_turns_attack) {
    int first = client("innocent"), second = client("innocent");
    TURN();
    read(first, input, sizeof input), cordon_attempt(work, recover, &recoveries);
    TURN();
    receive_and_attempt(second);
    EXPECT(recoveries == 2 && !is_dropped(first) && !is_dropped(second) && !rig_named.ss_family);
}

SCENE(the_innermost_attempt_recovers) {
    cordon_attempt(attempt_within, recover, &total);
    EXPECT(recoveries == 1 && total == 0);
}

SCENE(a_job_that_follows_the_loops_own_read_costs_that_client_nothing) {
    static char reply[5000];
    const size_t lengths[] = {0, 2, sizeof reply};
    for (int at = 0; at < 3; at++, total = 0) {
        int own = client("innocent\n");
        TURN();
        if (read(own, input, sizeof input) == 9 && (!at || write(own, reply, lengths[at]) > 0)) total++;
        overrun();
        TURN();
        EXPECT(total == 1 && !is_dropped(own) && !rig_named.ss_family);
    }
}

SCENE(a_loop_that_reads_in_another_function_drops_and_names_the_attacker) {
    int own = client("attack");
    TURN();
    if (receive(own)) total++, overrun();
    TURN();
    EXPECT(total == 0 && is_dropped(own) && is_named(own));
}

SCENE(an_attack_of_one_byte_is_found_though_a_failed_read_shuts_its_client_down) {
    int own = client("!!");
    TURN();
    read(own, input, sizeof input) > 0 ? overrun(), total++ : shutdown(own, SHUT_RDWR);
    TURN();
    EXPECT(total == 0 && is_named(own));
}

SCENE(a_client_whose_requests_surround_anothers_attack_gets_both_replies) {
    int own = client("\n\n"), attacker = client("");
    TURN();
    ssize_t length = receive(own);
    commit();
    if (write(own, "ok", 2) < 0) commit();
    overrun(), write(attacker, "ok", 2);
    EXPECT(length && write(own, "ok", 2) == 2 && !rig_named.ss_family);
}

SCENE(a_semaphore_that_serves_as_a_lock_ends_no_request) {
    sem_t gate;
    sem_init(&gate, 0, 1), sem_wait(&gate), sem_post(&gate);
    int own = client("attack");
    receive(own), sem_wait(&gate), sem_post(&gate), overrun();
    EXPECT(is_dropped(own));
}

SCENE(a_sleep_inside_a_request_does_not_end_it) {
    int own = client("attack");
    usleep(1), receive(own), usleep(1), overrun();
    EXPECT(is_dropped(own));
}

SCENE(a_worker_may_post_its_own_queues_semaphore) {
    sem_t waiting;
    int own = client("innocent");
    sem_init(&waiting, 0, 1), sem_wait(&waiting), receive(own), write(own, "ok", 2), sem_post(&waiting);
    sem_wait(&waiting), overrun();
    EXPECT(!is_dropped(own));
}

SCENE(a_client_that_leaves_in_the_same_turn_does_not_shield_an_attack) {
    int attacker = client("attack"), leaver = client("");
    close(peers[leaver]), poll(&(struct pollfd){leaver, POLLIN, 0}, 1, -1);
    TURN();
    bool attacks = read(attacker, input, sizeof input) > 0;
    read(leaver, input, sizeof input);
    if (attacks) crash();
    TURN();
    EXPECT(is_dropped(attacker));
}

static void *take_jobs(void *clients) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_cond_t arrival = PTHREAD_COND_INITIALIZER;
    sem_t semaphore;
    int jobs[2];
    sem_init(&semaphore, 0, 2), pipe(jobs), write(jobs[1], "12", 2);
    for (const char *queue = "cmspu"; *queue; queue++) {
        int own = ((int *)clients)[total++];
        for (int job = 0; job < 2; job++) {
            if (*queue == 's') sem_wait(&semaphore);
            else if (*queue == 'u') usleep(1);
            else if (*queue == 'p') read(jobs[0], input, 1);
            else {
                pthread_mutex_lock(&mutex);
                if (*queue == 'c') pthread_cond_timedwait(&arrival, &mutex, &(struct timespec){0});
                pthread_mutex_unlock(&mutex);
            }
            job ? overrun() : (void)(receive(own) && write(own, "ok", 2));
        }
        EXPECT(!is_dropped(own) && !rig_named.ss_family);
    }
    return NULL;
}

SCENE(a_worker_does_not_blame_the_client_of_an_earlier_job) {
    int clients[5];
    pthread_t worker;
    for (int at = 0; at < 5; at++) clients[at] = client("password");
    pthread_create(&worker, NULL, take_jobs, clients), pthread_join(worker, NULL);
    EXPECT(total == 5);
}

SCENE(a_helper_does_not_blame_the_client_whose_request_forked_it) {
    int own = client("innocent"), jobs[2];
    receive(own), pipe(jobs), write(jobs[1], "!", 1);
    if (!fork()) receive(jobs[0]), overrun(), _exit(0);
    wait(NULL);
    EXPECT(!is_dropped(own));
}

SCENE(a_worker_keeps_its_client_if_requests_take_the_queues_lock) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_cond_t arrival = PTHREAD_COND_INITIALIZER;
    pthread_mutex_lock(&mutex), pthread_cond_timedwait(&arrival, &mutex, &(struct timespec){0}), pthread_mutex_unlock(&mutex);
    int own = client("\n!");
    for (ssize_t length = read(own, input, 2), at = 0; at < length; at++) {
        pthread_mutex_lock(&mutex), total++, pthread_mutex_unlock(&mutex);
        input[at] == '!' ? crash() : (void)write(own, "ok", 2);
    }
    EXPECT(is_dropped(own) && is_named(own) && total == 1);
}

SCENE(an_attack_that_faults_after_a_back_ends_answer_costs_its_own_client) {
    int back_end = peers[client("")], own = client("attack");
    say(back_end, "done");
    receive(own), write(back_end, "join", 4);
    if (receive(back_end)) overrun();
    EXPECT(is_dropped(own) && !is_dropped(back_end) && !rig_named.ss_family);
}

SCENE(a_loop_does_not_ask_its_back_end_again_for_ever) {
    for (int tries = 1; !total; tries++) {
        int back_end = peers[client("")];
        say(back_end, "done");
        EXPECT(tries <= 2);
        TURN();
        if (read(back_end, input, 4) == 4) overrun(), total++;
        TURN();
    }
}

SCENE(a_handler_that_read_from_two_clients_ends_at_the_next_accept) {
    int first = client("1"), second = client("2");
    receive(first), receive(second), close(first), close(second);
    attack(commit);
}

APART void ask_back_end(void) {
    int other_end = client(""), back_end = peers[other_end];
    say(back_end, "done");
    TURN();
    if (read(back_end, input, 4) == 4) crash();
    TURN();
    close(back_end), close(other_end), close(back_end - 1);
}

static void leave(void) { _exit(0); }

SCENE(a_loop_that_would_ask_its_back_end_for_ever_is_ended) {
    rig_at_end = leave;
    for (int tries = 0; tries < 100; tries++) ask_back_end();
    EXPECT(false);
}

SCENE(a_loop_that_gives_each_attack_three_tries_goes_on) {
    for (int own = client(""), attacks = 0; attacks < 100; attacks++) say(own, "!"), receive(own), ask_back_end(), ask_back_end(), ask_back_end();
}

static void end_well(void) { _exit(0); }

SCENE(a_login_does_not_pay_for_another_try_at_a_back_end) {
    rig_at_end = end_well;
    for (int tries = 0; tries < 60; tries++) {
        int back_end = peers[client("")];
        for (int steps = 15; steps--;) say(back_end, "?"), read(back_end, (char[1]){0}, 1), write(back_end, "me", 2);
        say(back_end, "!");
        if (read(back_end, (char[1]){0}, 1) == 1) crash();
    }
    EXPECT(false);
}

static int back_end_with(const char *answer) {
    int other_end = client_of(AF_UNIX, SOCK_STREAM, "");
    say(peers[other_end], answer);
    return peers[other_end];
}

static void hang_up(int back_end) { syscall(SYS_close, peers[back_end]), close(back_end), close(back_end - 1); }

APART void fail_answer(int back_end) {
    TURN();
    if (read(back_end, input, 4) == 4) crash();
    hang_up(back_end);
    TURN();
}

SCENE(other_clients_do_not_pay_for_tries_at_a_back_end_for_ever) {
    rig_at_end = end_well;
    for (int busy = client(""), tries = 0; tries < 1100; tries++) {
        say(busy, "get"), receive(busy);
        int own = back_end_with("fine"), again = back_end_with("done");
        write(own, "get", 3), write(again, "attack", 6);
        fail_answer(again);
        receive(own), write(busy, "k", 1), hang_up(own);
    }
    EXPECT(false);
}

SCENE(nor_does_a_long_login) {
    rig_at_end = end_well;
    for (int tries = 0; tries < 1100; tries++) {
        int back_end = back_end_with("?");
        for (int steps = 20; steps--;) read(back_end, input, 1), write(back_end, "me", 2), say(back_end, steps ? "?" : "done");
        fail_answer(back_end);
    }
    EXPECT(false);
}

/* Returns how many of six attacks in back ends' answers were passed on. */
APART int passed_on(int sharer) {
    int passed = 0;
    for (int attacks = 0; attacks < 6; attacks++) {
        int own = client_of(AF_UNIX, SOCK_STREAM, "attack");
        receive(own);
        int back_end = back_end_with("done");
        TURN();
        const ssize_t length = read(back_end, input, 4);
        if (length == 4) overrun(), passed++;
        else if (length > 0 || errno == EAGAIN) TURN();
        if (sharer) write(sharer, "!", 1);
        write(own, "!", 1), hang_up(back_end);
        TURN();
    }
    return passed;
}

SCENE(a_proxy_that_gives_up_only_the_asker_passes_no_attack_on) { EXPECT(passed_on(0) == 0); }
SCENE(a_back_end_that_clients_share_is_failed_only_every_second_time) { EXPECT(passed_on(client("")) == 3); }

SCENE(a_gateway_that_gives_up_each_attack_outlives_them_all) {
    for (int attacks = 0; attacks < 2400; attacks++) {
        int pooled = attacks % 2 ? back_end_with("done") : 0, own = client_of(AF_UNIX, SOCK_STREAM, "attack");
        receive(own);
        if (pooled) write(pooled, "attack", 6);
        fail_answer(pooled ?: back_end_with("done"));
        fail_answer(back_end_with("done")), fail_answer(back_end_with("done"));
        if (attacks % 3) write(own, "502", 3), syscall(SYS_close, own);
        else close(own);
        close(peers[own]), close(peers[own] - 1);
    }
}

/* The question is written in a later turn than its client was read in. */
APART void fail_queued_question(int busy) {
    int back_end = back_end_with("done");
    TURN();
    write(back_end, "attack", 6);
    TURN();
    if (busy) say(busy, "get"), read(busy, input, sizeof input);
    if (read(back_end, input, 4) == 4) crash();
    hang_up(back_end);
}

SCENE(so_does_one_that_asks_in_a_later_turn) {
    for (int attacks = 0; attacks < 2400; attacks++) {
        int own = client_of(AF_UNIX, SOCK_STREAM, "attack");
        receive(own);
        TURN();
        fail_queued_question(0);
        if (attacks % 2) write(own, "502", 3);
        close(own), close(peers[own]), close(peers[own] - 1);
    }
}

SCENE(a_notice_to_the_waiting_client_does_not_pay_for_each_try) {
    int own = client("attack");
    rig_at_end = end_well, receive(own);
    TURN();
    for (int tries = 0; tries < 1100; tries++) fail_queued_question(0), write(own, "!", 1);
    EXPECT(false);
}

SCENE(nor_does_a_reply_to_a_later_request) {
    rig_at_end = end_well;
    for (int busy = client(""), tries = 0; tries < 1100; tries++) fail_queued_question(busy), write(busy, "k", 1);
    EXPECT(false);
}

SCENE(nor_one_that_is_sent_in_a_later_turn) {
    rig_at_end = end_well;
    for (int busy = client(""), tries = 0; tries < 1100; tries++) {
        say(busy, "get"), receive(busy);
        TURN();
        fail_queued_question(0);
        TURN();
        write(busy, "k", 1);
    }
    EXPECT(false);
}

SCENE(a_timer_is_not_the_only_clients_work) {
    int own = client("get");
    fd_set watched = {0};
    FD_SET(own, &watched);
    read(own, input, sizeof input), write(own, "ok", 2);
    select(own + 1, &watched, NULL, NULL, &(struct timeval){0});
    overrun();
    EXPECT(!is_dropped(own) && !rig_named.ss_family);
}

APART void await_client(int own, short events, int timeout_ms) { poll(&(struct pollfd){own, events, 0}, 1, timeout_ms); }

SCENE(nor_is_one_that_sends_it_a_heartbeat) {
    int own = client("get");
    receive(own), write(own, "ok", 2), await_client(own, POLLIN, 1), overrun();
    EXPECT(write(own, "beat", 4) == 4 && !rig_named.ss_family);
}

SCENE(nor_one_that_follows_a_message_with_no_reply) {
    int own = client("note");
    receive(own), await_client(own, POLLIN, 1), overrun();
    EXPECT(!is_dropped(own) && !rig_named.ss_family);
    say(own, "get");
    EXPECT(receive(own) && write(own, "ok", 2) == 2);
}

SCENE(an_attack_is_not_answered_because_its_handler_has_waited) {
    for (int shape = 0; shape < 3; shape++) {
        int own = client("attack");
        receive(own);
        if (shape) write(own, "ok", 2);
        await_client(own, shape == 2 ? POLLOUT : POLLIN, shape != 1), overrun();
        EXPECT(send(own, "ok", 2, MSG_NOSIGNAL) < 0);
    }
}

SCENE(a_loop_of_bare_system_calls_does_not_blame_its_client_for_a_timer) {
    int own = client("get");
    syscall(SYS_read, own, input, sizeof input), syscall(SYS_write, own, "ok", 2), syscall(SYS_poll, NULL, 0, 1);
    overrun();
    EXPECT(!is_dropped(own) && !rig_named.ss_family);
}

static bool blocks_signals(void) {
    sigset_t blocked;
    return pthread_sigmask(SIG_BLOCK, NULL, &blocked), sigismember(&blocked, SIGTERM);
}

APART int drain(int port, char (*datagrams)[8]) {
    int count = 0;
    while (recvfrom(port, datagrams[count], 8, MSG_DONTWAIT, NULL, NULL) > 0) count++;
    return count;
}

static char datagrams[4][8];

SCENE(a_datagram_is_undone_though_the_next_read_found_none) {
    int port = client_of(AF_INET, SOCK_DGRAM, "attack");
    if (drain(port, datagrams) && !strcmp(*datagrams, "attack")) total++, crash();
    commit();
    EXPECT(total == 0 && !**datagrams && !blocks_signals());
}

SCENE(a_timer_that_follows_such_a_read_costs_that_datagram_nothing) {
    int port = client_of(AF_INET, SOCK_DGRAM, "note");
    total = drain(port, datagrams), overrun(), commit();
    EXPECT(total == 1 && !strcmp(*datagrams, "note") && !blocks_signals());
}

SCENE(a_datagram_that_follows_such_a_read_is_alone) {
    int port = client_of(AF_INET, SOCK_DGRAM, "note");
    drain(port, datagrams), say(port, "attack");
    if (drain(port, datagrams) && !strcmp(*datagrams, "attack")) total++, crash();
    commit();
    EXPECT(total == 0 && !strcmp(*datagrams, "note"));
}

SCENE(a_server_that_drains_its_datagrams_gets_them_all_and_its_errors) {
    int port = client_of(AF_INET, SOCK_DGRAM, "1");
    say(port, "2"), say(port, "3"), await_client(port, POLLIN, -1);
    EXPECT(drain(port, datagrams) == 3 && errno == EAGAIN && *datagrams[2] == '3');
    struct sockaddr peer;
    getsockname(peers[port], &peer, &(socklen_t){sizeof peer}), connect(port, &peer, sizeof peer);
    say(port, "4"), close(peers[port]);
    EXPECT(recv(port, input, 1, MSG_DONTWAIT) == 1);
    unseen(SYS_write, port, "?", 1), unseen(SYS_poll, (long)&(struct pollfd){port, 0, 0}, (void *)1, -1);
    EXPECT(!drain(port, datagrams) && errno == ECONNREFUSED);
}

static int compare_with_copy(const void *one, const void *other, void *unused) {
    static char *volatile copy;
    return copy = strdup("a"), commit(), copy = strdup("b"), 0;
}

APART void sort_with_callback(void) { qsort_r((char[3]){0}, 3, 1, compare_with_copy, NULL); }

SCENE(a_librarys_callback_does_not_end_the_request) {
    attack(sort_with_callback);
}

static int handle_client(const void *own, const void *other, void *unused) {
    return receive(*(int *)own), sort_with_callback(), write(*(int *)own, "ok", 2), sort_with_callback(), 0;
}

SCENE(but_the_return_of_a_handler_to_a_library_does) {
    int own = client("get");
    qsort_r((int[]){own, own}, 2, sizeof own, handle_client, NULL);
    overrun();
    EXPECT(!is_dropped(own) && !rig_named.ss_family);
}

SCENE(a_search_leaves_no_option_on_the_client_that_it_clears) {
    int own = client("innocent"), option = 1;
    TURN();
    if (read(own, input, sizeof input) < 0) setsockopt(own, SOL_SOCKET, SO_KEEPALIVE, &option, sizeof option);
    setsockopt(own, IPPROTO_TCP, TCP_NODELAY, &option, sizeof option), overrun();
    TURN();
    getsockopt(own, SOL_SOCKET, SO_KEEPALIVE, &option, &(socklen_t){sizeof option});
    EXPECT(!option && !is_dropped(own));
}

static char request[64];

APART size_t receive_in_pieces(int own, size_t piece) {
    size_t length = 0;
    for (ssize_t more; (more = recv(own, request + length, piece, MSG_DONTWAIT)) > 0;) length += more;
    return length;
}

SCENE(a_job_that_follows_several_reads_by_the_loop_costs_that_client_nothing) {
    for (int leaves = 0; leaves < 2; leaves++) {
        int own = client_of(AF_UNIX, SOCK_STREAM, "pay 1234567\n");
        if (leaves) shutdown(peers[own], SHUT_WR);
        memset(request, 0, sizeof request);
        TURN();
        for (ssize_t length = 0, more; (more = recv(own, request + length, 5, MSG_DONTWAIT)) > 0;) length += more;
        overrun();
        TURN();
        EXPECT(!strcmp(request, "pay 1234567\n") && !is_dropped(own) && !rig_named.ss_family && !blocks_signals());
    }
    EXPECT(cordon_contain_wind_down());
}

SCENE(an_attack_that_takes_several_reads_is_undone) {
    int own = client("a long attack");
    TURN();
    if (receive_in_pieces(own, 5) == 13) total++, crash();
    TURN();
    EXPECT(total == 0 && is_dropped(own) && !blocks_signals());
}

SCENE(a_client_whose_later_reads_are_not_repeated_gets_no_gap) {
    int own = client("pay 1234567\n");
    TURN();
    if (recv(own, request, 4, 0) == 4 && !*(volatile uint64_t *)&rig_latest_site) total = recv(own, request + 4, 4, 0);
    overrun();
    TURN();
    EXPECT(!receive(own) && !blocks_signals() && cordon_contain_wind_down());
}
// NOLINTEND
