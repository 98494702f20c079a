/* Scenes in which a request runs on after its fault, and its remedy must reach no other request. */
#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
static char input[64], *volatile block;
static volatile size_t too_many = 60;
static int served, refused;

SCENE(a_lasting_array_or_block_gets_its_bounds_back) {
    char array[16];
    for (int is_heap = 0; is_heap < 2; is_heap++, served = 0) {
        for (int attacks = 0; attacks < 3; attacks++) {
            if (read(client("attack"), input, sizeof input) <= 0) continue;
            if (!attacks) commit(), block = malloc(16);
            fill(is_heap ? block : array, too_many);
            served++;
        }
        /* Another client may be led to read what the first attack left. */
        int innocent = client("get");
        EXPECT(read(innocent, input, sizeof input) > 0 && strlen(is_heap ? block : array) == too_many);
        EXPECT(served == 1);
        close(innocent);
    }
}

SCENE(many_blocks_that_attacks_have_overrun_stay_readable) {
    for (int attacks = 0; attacks < 400; attacks++) {
        fill(block = malloc(16), too_many);
        TURN();
        EXPECT(strlen(block) == too_many);
    }
}

SCENE(a_datagram_that_runs_on_gets_no_reply) {
    for (int peeks = 0; peeks < 2; peeks++) {
        int own = client_of(AF_INET, SOCK_DGRAM, "attack");
        struct mmsghdr message = {{&(struct sockaddr_in){0}, sizeof(struct sockaddr_in), &(struct iovec){input, 6}, 1}};
        if (peeks) recv(own, input, 1, MSG_PEEK);
        recvmsg(own, &message.msg_hdr, 0), commit(), overrun();
        peeks ? sendmsg(own, &message.msg_hdr, 0) : sendmmsg(own, &message, 1, 0);
        *input = '-', unseen(SYS_sendmsg, own, &message.msg_hdr, 0);
        EXPECT(recv(peers[own], input, 1, 0) == 1 && *input == '-');
    }
}

APART void apply(char job) {
    if (!(block = malloc(8))) return (void)refused++;
    if (job != 's') crash();
    served++;
}

SCENE(only_the_attacks_own_allocations_fail) {
    for (const char *job = "ss!ss!ss"; *job; job++) apply(*job);
    EXPECT(served == 6 && refused == 2);
}

SCENE(a_worker_that_keeps_a_journal_outlives_an_attack) {
    const int journal = fileno(tmpfile());
    for (const char *job = "s!s"; *job; job++) apply(*job), write(journal, job, 1);
    EXPECT(served == 2 && refused == 1);
}

SCENE(another_requests_allocation_does_not_fail_in_vain) {
    char *volatile old = malloc(24);
    commit();
    apply('s');
    fill(old, 25);
    EXPECT(served == 1 && refused == 0);
}

static void save(void) { syscall(SYS_exit_group, !(served == 1 && refused == 2)); }

SCENE(a_worker_survives_a_second_attack_and_then_exits_in_its_own_way) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_cond_t arrival = PTHREAD_COND_INITIALIZER;
    atexit(save);
    for (const char *job = "!!s"; *job; job++) {
        pthread_mutex_lock(&mutex), pthread_cond_timedwait(&arrival, &mutex, &(struct timespec){0}), pthread_mutex_unlock(&mutex);
        apply(*job);
    }
    exit(3);
}

SCENE(a_clean_exit_goes_ahead_after_a_failed_allocation) {
    apply('!');
    exit(0);
}
// NOLINTEND
