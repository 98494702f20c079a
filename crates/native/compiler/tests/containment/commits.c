/* Scenes in which a rewind must not cross what others have seen. */
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include "cordon_undo.h"
#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
static char input[256];
static long total, final_total;

static void check_total(void) { EXPECT(total == final_total), _exit(0); }

/* Nothing shows where the answered request ends, so the worker must end, with its memory as the fault found it. */
static void expect_end_with(long expected) { final_total = expected, rig_at_end = check_total; }

SCENE(the_next_request_does_not_fail_a_long_reply) {
    static char reply[5000];
    for (int flags = 0; flags <= MSG_DONTWAIT; flags += MSG_DONTWAIT, total = 0) {
        int own = client("pop");
        while (recv(own, input, sizeof input, flags) > 0) {
            if (*input == '!') crash();
            if (write(own, reply, sizeof reply) < 0) break;
            total++;
            say(own, "!");
        }
        EXPECT(total == 1);
    }
}

static void pay(int own, bool answers_stumps) {
    expect_end_with(1234567);
    for (ssize_t length; (length = recv(own, input, sizeof input - 1, MSG_DONTWAIT)) > 0;) {
        long amount;
        input[length] = 0;
        if (sscanf(input, "pay order %ld", &amount) < 1) {
            if (answers_stumps) write(own, "no", 2);
            continue;
        }
        total += amount;
        if (write(own, "ok", 2) > 0 && strchr(input, '!')) crash();
    }
    EXPECT(total == 1234567);
}

SCENE(a_message_is_not_cut_short) { pay(client_of(AF_UNIX, SOCK_SEQPACKET, "pay order 1234567 !"), true); }
SCENE(a_request_is_not_cut_short_for_a_server_that_answers_stumps) { pay(client("pay order 1234567 !"), true); }
SCENE(a_request_is_not_cut_short_inside_a_word) { pay(client("pay order 1234567 !"), false); }

SCENE(a_pipelined_request_is_not_cut_short_after_a_space) {
    int own = client("pay 1234567\n!\n");
    if (read(own, input, sizeof input) > 0)
        for (char *line = strtok(input, "\n"); line; line = strtok(NULL, "\n")) {
            if (*line == '!') crash();
            if (!strncmp(line, "pay ", 4)) total += atol(line + 4), write(own, "ok", 2);
        }
    EXPECT(is_dropped(own) && total == 1234567);
}

SCENE(a_null_buffer_is_refused_by_the_kernel) { EXPECT(recv(client("x"), nowhere, 1, MSG_PEEK) < 0 && errno == EFAULT); }

static struct msghdr message;
static void look_at_message(int number) { total = message.msg_iov->iov_base == input; }

SCENE(a_signals_handler_finds_the_programs_own_message_header) {
    message = (struct msghdr){.msg_iov = &(struct iovec){input, 1}, .msg_iovlen = 1};
    int own = client("");
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = look_at_message}, NULL), ualarm(1000, 1000);
    recvmsg(own, &message, 0), signal(SIGALRM, SIG_IGN);
    EXPECT(total);
}

static int orders[2], receipts[2];
static long *volatile visited;

static void *visit(void *unused) {
    for (char byte; read(orders[0], &byte, 1) > 0; write(receipts[1], "x", 1)) __atomic_add_fetch(visited, 1, __ATOMIC_SEQ_CST);
    return unused;
}

static void start_visitor(long *place) {
    visited = place;
    pipe(orders), pipe(receipts), pthread_create(&(pthread_t){0}, NULL, visit, NULL);
}

/* Only the first run has its visit. */
static void await_visit(void) {
    if (unseen(SYS_write, orders[1], "x", 1) > 0) unseen(SYS_read, receipts[0], (char[1]){0}, 1);
    unseen(SYS_close, orders[1], NULL, 0);
}

SCENE(another_threads_part_of_an_array_of_variable_length_stays) {
    static volatile int count = 2;
    long shards[count];
    shards[0] = shards[1] = 0;
    start_visitor(&shards[1]);
    if (read(client("!"), input, 1) > 0) shards[0]++, await_visit(), crash();
    EXPECT(shards[0] == 0 && shards[1] == 1);
}

SCENE(an_answered_request_does_not_run_again_on_an_atomic_variable) {
    start_visitor(&total), expect_end_with(1);
    int own = client("\n!");
    for (ssize_t length = read(own, input, 2), at = 0; at < length; at++) {
        if (input[at] == '!') await_visit(), crash();
        if (__atomic_load_n(&total, __ATOMIC_ACQUIRE)) total = 0;
        if (write(own, "ok", 2) < 0) break;
    }
    EXPECT(false);
}

static pthread_mutex_t directory = PTHREAD_MUTEX_INITIALIZER, account = PTHREAD_MUTEX_INITIALIZER;
static int intrusions;

/* It would then wait for the account, with the directory held. The first run is left alone. */
static void *intrude(void *unused) {
    for (int run = 0; read(orders[0], (char[1]){0}, 1) > 0; write(receipts[1], "x", 1))
        if (run++ && !pthread_mutex_trylock(&directory)) intrusions++, pthread_mutex_unlock(&directory);
    return unused;
}

static void *deposit(void *unused) {
    read(orders[0], (char[1]){0}, 1);
    pthread_mutex_lock(&account), total += 100, pthread_mutex_unlock(&account), write(receipts[1], "x", 1);
    return unused;
}

SCENE(no_enlargement_repeats_what_followed_a_reply_under_a_lock) {
    static volatile size_t too_many = 25;
    pipe(orders), pipe(receipts), pthread_create(&(pthread_t){0}, NULL, deposit, NULL);
    int own = client("\n!");
    read(own, input, 2), write(own, "ok", 2), pthread_mutex_lock(&account);
    if (total) fill((char *)&total, 1);
    pthread_mutex_unlock(&account), await_visit(), fill(malloc(24), too_many);
    EXPECT(total == 100);
}

APART void use_volatile_local(void) {
    char *volatile local = input;
    fill((char[8]){0}, local != NULL);
}

SCENE(a_volatile_local_does_not_keep_a_reply_from_being_failed) {
    static char reply[5000];
    start_visitor(&total);
    int own = client("!");
    if (read(own, input, 1) > 0 && write(own, reply, sizeof reply) > 0) use_volatile_local(), crash();
    EXPECT(is_dropped(own));
}

SCENE(a_search_keeps_the_outer_lock_as_well_as_the_inner) {
    pipe(orders), pipe(receipts), pthread_create(&(pthread_t){0}, NULL, intrude, NULL);
    int own = client("\n!");
    for (ssize_t length = read(own, input, 2), at = 0; at < length; at++) {
        if (input[at] == '!') crash();
        unseen(SYS_write, orders[1], "x", 1), unseen(SYS_read, receipts[0], (char[1]){0}, 1);
        pthread_mutex_lock(&directory), pthread_mutex_lock(&account), pthread_mutex_unlock(&directory);
        total++;
        pthread_mutex_unlock(&account), write(own, "ok", 2);
    }
    EXPECT(is_dropped(own) && total == 1 && intrusions == 0);
}

static void *store_one(void *unused) {
    read(orders[0], (char[1]){0}, 1), __atomic_store_n(&total, 1, __ATOMIC_RELAXED), write(receipts[1], "x", 1);
    return unused;
}

SCENE(another_threads_equal_atomic_store_stays) {
    pipe(orders), pipe(receipts), pthread_create(&(pthread_t){0}, NULL, store_one, NULL);
    if (read(client("!"), input, 1) > 0) __atomic_store_n(&total, 1, __ATOMIC_RELAXED), await_visit(), crash();
    EXPECT(total == 1);
}

static int runs[2];
static void check_runs(void) { EXPECT(read(runs[0], input, sizeof input) == 1), _exit(0); }

static void run_once(bool is_atomic) {
    static volatile long pushed;
    start_visitor(&total), pipe(runs), rig_at_end = check_runs;
    int own = client("\n!");
    for (ssize_t length = read(own, input, 2), at = 0; at < length; at++) {
        if (input[at] == '!') crash();
        is_atomic ? (void)__atomic_add_fetch(&total, 1, __ATOMIC_RELAXED) : (void)pushed++;
        unseen(SYS_write, runs[1], "x", 1);
        if (write(own, "ok", 2) < 0) break;
    }
    EXPECT(false);
}

SCENE(an_answered_request_that_changed_an_atomic_variable_runs_once) { run_once(true); }
SCENE(an_answered_request_that_changed_a_volatile_variable_runs_once) { run_once(false); }

SCENE(an_answered_request_does_not_run_again_on_a_file) {
    expect_end_with(0);
    int own = client("\n!");
    for (ssize_t length = read(own, input, 2), at = 0; at < length; at++) {
        if (input[at] == '!') unseen(SYS_mkdir, (long)"later", NULL, 0), crash();
        total += !access("later", F_OK);
        if (write(own, "ok", 2) < 0) break;
    }
    EXPECT(false);
}

SCENE(a_dropped_datagram_leaves_nothing_in_the_buffer) {
    int own = client_of(AF_INET, SOCK_DGRAM, "!0000000");
    say(own, "5");
    recvfrom(own, input, sizeof input, 0, NULL, NULL);
    if (*input == '!') crash();
    EXPECT(atol(input) == 5);
}

SCENE(the_next_datagram_is_not_cut_to_the_size_of_a_dropped_one) {
    for (int peeks = 0; peeks < 2; peeks++) {
        int own = client_of(AF_INET, SOCK_DGRAM, "!"), size;
        say(own, "1000");
        for (memset(input, 0, sizeof input); !*input;) {
            peeks ? size = recv(own, NULL, 0, MSG_PEEK | MSG_TRUNC) : ioctl(own, FIONREAD, &size);
            if (recv(own, input, size, 0) > 0 && *input == '!') crash();
        }
        EXPECT(atol(input) == 1000);
    }
}

SCENE(a_stopped_read_gives_back_the_bytes_that_it_overwrote) {
    for (int way = 0; way < 5; way++) {
        int own = client("attack\n");
        FILE *stream = fdopen(own, "r");
        struct iovec parts[] = {{strcpy(input, "precious"), 2}, {input + 2, 5}};
        long length = way == 0   ? read(own, input, 7)
                      : way == 1 ? readv(own, parts, 2)
                      : way == 2 ? recvmsg(own, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 2}, 0)
                      : way == 3 ? (long)fread(input, 1, 7, stream)
                                 : fgets(input, sizeof input, stream) != NULL;
        if (length > 0) EXPECT(!memcmp(input, "attack\n", 7)), crash();
        EXPECT(!strcmp(input, "precious"));
    }
}

SCENE(an_idle_client_pins_no_freed_memory) {
    int own = client("fetch");
    setsockopt(own, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 1}, sizeof(struct timeval));
    read(own, input, sizeof input), write(own, calloc(1, 5000), 5000);
    EXPECT(cordon_undo_open());
    read(own, input, sizeof input);
    EXPECT(!cordon_undo_open());
}

SCENE(a_request_that_runs_at_the_end_of_its_stream_is_undone) {
    for (int commits = 0; commits < 2; commits++) {
        int own = client("!");
        shutdown(peers[own], SHUT_WR), *input = 0;
        ssize_t length;
        while ((length = read(own, input, sizeof input)) > 0)
            if (commits) commit();
        if (commits ? length == 0 : *input) crash();
    }
}

static long *map_file(bool is_grown) {
    int file = open("balance", O_RDWR | O_CREAT, 0600);
    ftruncate(file, 64 << 20);
    long *start = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    return is_grown ? (long *)mremap(start, 4096, 64 << 20, MREMAP_MAYMOVE) + 4096 : start;
}

static void deposit_after_reply(long *balance, bool allocates) {
    static char *volatile receipt;
    int own = client("\n!");
    if (fork()) return wait(NULL), EXPECT(*balance == 100);
    for (ssize_t length = read(own, input, 2), at = 0; at < length; at++, *balance += 100) {
        if (input[at] == '!') crash();
        if (write(own, "ok", 2) < 0 || (allocates && !(receipt = malloc(8)))) break;
    }
    _exit(0);
}

SCENE(no_failed_allocation_undoes_answered_work_in_a_mapped_file) { deposit_after_reply(map_file(false), true); }
SCENE(a_mapped_file_that_has_grown_is_still_shared) { deposit_after_reply(map_file(true), false); }

SCENE(memory_that_has_been_unmapped_is_no_longer_shared) {
    for (int pages = 0; pages < 300; pages++) munmap(map_file(false), 4096);
    int own = client("\n!");
    for (ssize_t length = read(own, input, 2), at = 0; at < length; at++) input[at] == '!' ? crash() : (void)write(own, "ok", 2);
}

static void *store_seven(void *word) {
    read(orders[0], (char[1]){0}, 1), *(volatile long *)word = 7, write(receipts[1], "x", 1);
    return NULL;
}

static void store_and_await_visit(void) { *(volatile long *)visited = 7, await_visit(); }

SCENE(another_threads_volatile_store_stays) {
    pipe(orders), pipe(receipts), pthread_create(&(pthread_t){0}, NULL, store_seven, visited = &total);
    attack(store_and_await_visit);
    EXPECT(total == 7);
}

SCENE(an_equal_store_by_another_process_stays) {
    pipe(orders), pipe(receipts), visited = map_file(false);
    if (!fork()) store_seven(visited), _exit(0);
    attack(store_and_await_visit);
    EXPECT(*visited == 7);
}

static int second;
static void read_in_handler(int number) { total += recv(second, input, 1, MSG_DONTWAIT) > 0; }

SCENE(a_signals_handler_does_not_get_a_batchs_input_again) {
    signal(SIGUSR1, read_in_handler);
    int first = client("1");
    second = client("2");
    read(first, input, 1), read(second, input, 1);
    unseen(SYS_kill, getpid(), (void *)SIGUSR1, 0);
    EXPECT(total == 0);
}
// NOLINTEND
