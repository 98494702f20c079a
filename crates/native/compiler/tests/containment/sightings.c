/* Scenes in which another thread or process uses a variable with no lock, after an attack has changed it. */
#include <sys/epoll.h>
#include <sys/mman.h>

#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
static int orders[2], receipts[2];
static long own_word, *word = &own_word, other_word, seen, work;
static void (*change)(void);

static void add(void) { __atomic_add_fetch(word, 1, __ATOMIC_RELAXED); }
static void store(void) { *(volatile long *)word = 1; }
static void reset(void) { __atomic_store_n(word, 0, __ATOMIC_RELAXED); }
static void load(void) { seen = __atomic_load_n(word, __ATOMIC_RELAXED); }
static void load_volatile(void) { seen = *(volatile long *)word; }
static void load_other(void) { seen = __atomic_load_n(&other_word, __ATOMIC_RELAXED); }
static void exchange(void) { seen = __atomic_exchange_n(word, 0, __ATOMIC_RELAXED); }
static void compare(void) { seen = __sync_val_compare_and_swap(word, 1, 5); }
static void add_and_load(void) { add(), load(); }
static void load_and_reset(void) { load(), reset(); }

static void *visit(void *use) {
    read(orders[0], (char[1]){0}, 1), ((void (*)(void))use)(), write(receipts[1], "x", 1);
    return NULL;
}

static void change_in_sight(void) {
    work++, change();
    unseen(SYS_write, orders[1], "x", 1), unseen(SYS_read, receipts[0], (char[1]){0}, 1);
}

static bool is_undone(void (*by_attack)(void), void (*by_visitor)(void), bool forks) {
    pipe(orders), pipe(receipts), change = by_attack;
    if (forks) word = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (!forks) pthread_create(&(pthread_t){0}, NULL, visit, by_visitor);
    else if (!fork()) visit(by_visitor), _exit(0);
    attack(change_in_sight);
    return !work;
}

SCENE(a_count_that_another_thread_has_seen_stays) { EXPECT(!is_undone(add, load, false) && *word == 1 && seen == 1); }
SCENE(a_count_that_another_process_has_seen_stays) { EXPECT(!is_undone(add, load, true) && *word == 1); }
SCENE(a_volatile_store_that_was_seen_stays) { EXPECT(!is_undone(store, load_volatile, false) && *word == 1 && seen == 1); }
SCENE(a_count_that_was_collected_is_not_subtracted) { EXPECT(!is_undone(add, exchange, false) && *word == 0 && seen == 1); }
SCENE(a_count_that_was_reset_is_not_subtracted) { EXPECT(!is_undone(add, reset, false) && *word == 0); }
SCENE(a_store_that_was_compared_stays) { EXPECT(!is_undone(store, compare, false) && *word == 5); }
SCENE(a_store_that_was_added_to_stays) { EXPECT(!is_undone(store, add, false) && *word == 2); }
SCENE(work_that_another_thread_has_taken_over_stays) { EXPECT(!is_undone(store, load_and_reset, false) && seen == 1); }
SCENE(another_threads_addition_sees_nothing) { EXPECT(is_undone(add, add, false) && *word == 1); }
SCENE(its_own_load_and_one_of_another_variable_see_nothing) { EXPECT(is_undone(add_and_load, load_other, false) && *word == 0); }

static bool holds_waiter, signals_waiter;

/* The attack goes on once the visitor waits, and the visitor once the attack is over. */
int sched_yield(void) {
    if (holds_waiter) unseen(SYS_write, receipts[1], "x", 1), unseen(SYS_read, orders[0], (char[1]){0}, 1);
    if (signals_waiter) unseen(SYS_tkill, gettid(), (void *)SIGUSR1, 0);
    return unseen(SYS_sched_yield, 0, NULL, 0);
}

SCENE(a_reader_of_a_count_lets_the_attack_be_undone) {
    holds_waiter = true, seen = -1;
    EXPECT(is_undone(add, load, false));
    close(orders[1]), read(receipts[0], (char[1]){0}, 1);
    EXPECT(*word == 0 && seen == 0);
}

static void glance(int number) { *(volatile long *)&other_word; }

SCENE(it_loads_again_even_if_a_signals_handler_has_loaded_first) {
    signal(SIGUSR1, glance), signals_waiter = true;
    a_reader_of_a_count_lets_the_attack_be_undone();
}

static int watcher, subscriber;

APART int events_now(void) { return epoll_wait(watcher, &(struct epoll_event){0}, 1, 0); }
static void watch_output(void) { epoll_ctl(watcher, EPOLL_CTL_MOD, subscriber, &(struct epoll_event){EPOLLOUT}); }
static void take_events(void) { seen = events_now(); }

static void subscribe(void) {
    epoll_ctl(watcher = epoll_create1(0), EPOLL_CTL_ADD, subscriber = client(""), &(struct epoll_event){EPOLLIN});
    events_now();
}

SCENE(a_registration_that_no_other_thread_has_used_is_undone) {
    subscribe();
    EXPECT(is_undone(watch_output, load, false) && !events_now());
}

SCENE(one_that_another_thread_has_made_too_stays) {
    subscribe(), is_undone(watch_output, watch_output, false);
    EXPECT(events_now() == 1);
}

static void watch_elsewhere(void) { epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, subscriber, &(struct epoll_event){EPOLLIN}); }
static void watch_in_two_sets(void) { watch_output(), watch_elsewhere(); }
static void watch_in_other_sets(void) { watch_elsewhere(), watch_elsewhere(), watch_elsewhere(); }
static void watch_by_copy(void) { epoll_ctl(dup(watcher), EPOLL_CTL_MOD, subscriber, &(struct epoll_event){EPOLLOUT}); }
static void add_again(void) { epoll_ctl(watcher, EPOLL_CTL_ADD, subscriber, &(struct epoll_event){EPOLLIN}); }

SCENE(a_registration_in_another_set_keeps_nothing) {
    subscribe();
    EXPECT(is_undone(watch_output, watch_elsewhere, false) && !events_now());
    subscribe();
    EXPECT(is_undone(watch_output, watch_in_other_sets, false) && !events_now());
}

SCENE(nor_does_it_hide_one_in_the_same_set) {
    subscribe(), is_undone(watch_output, watch_in_two_sets, false);
    EXPECT(events_now() == 1);
}

SCENE(a_copy_of_a_set_is_the_same_set) {
    subscribe(), is_undone(watch_output, watch_by_copy, false);
    EXPECT(events_now() == 1);
}

static void replace_subscriber(void) { dup2(other_word, subscriber); }

SCENE(a_client_that_takes_over_the_number_gets_no_registration) {
    other_word = client("get"), subscribe();
    EXPECT(is_undone(watch_output, replace_subscriber, false) && !events_now());
}

SCENE(a_registration_that_failed_is_not_taken_back) {
    const int other = epoll_create1(0);
    subscribe(), watch_output();
    epoll_ctl(other, EPOLL_CTL_ADD, subscriber, &(struct epoll_event){EPOLLIN}), epoll_ctl(other, EPOLL_CTL_DEL, subscriber, NULL);
    undo(add_again);
    EXPECT(events_now() == 1);
}

static void *wait_once(void *unused) { return events_now(), unused; }

SCENE(so_does_one_that_has_woken_another_thread) {
    pthread_t waiter;
    subscribe(), pthread_create(&waiter, NULL, wait_once, NULL), pthread_join(waiter, NULL), events_now();
    EXPECT(!is_undone(watch_output, take_events, false) && seen == 1);
}

SCENE(an_anonymous_mapping_is_not_shared_before_a_fork) {
    word = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    undo(store), undo(add);
    EXPECT(*word == 0);
}

static int leave_child(void *unused) { _exit(0); }

static void keep_store_after(long child) {
    if (!child) leave_child(NULL);
    attack(store);
    EXPECT(child > 0 && *word == 1);
}

static void share_word(void) { word = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0); }

SCENE(a_fork_with_no_handlers_shares_a_mapping) { share_word(), keep_store_after(_Fork()); }
SCENE(a_system_call_shares_a_mapping) { share_word(), keep_store_after(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)); }
SCENE(a_clone_shares_a_mapping) { share_word(), keep_store_after(clone(leave_child, (char *)malloc(1 << 16) + (1 << 16), SIGCHLD, NULL)); }

static void set_price(void) { *(volatile long *)word = 42; }

SCENE(a_fork_in_assembly_shares_a_mapping) {
    share_word(), pipe(orders), pipe(receipts), change = store;
    if (!unseen(SYS_fork, 0, NULL, 0)) visit(set_price), _exit(0);
    mmap(NULL, 8, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    attack(change_in_sight);
    EXPECT(*word == 42);
}

SCENE(a_mapping_that_follows_a_fork_is_not_shared) {
    share_word(), undo(store);
    if (!fork()) _exit(0);
    share_word();
    for (int attacks = 0; attacks < 50; attacks++) undo(store);
    EXPECT(*word == 0);
}

static void flush_work(bool crashes) {
    __atomic_add_fetch(word, work, __ATOMIC_RELAXED), work = 0;
    if (crashes) crash();
}

static void expect_one(void) { EXPECT(*word == 1), _exit(0); }

SCENE(a_count_that_is_moved_to_shared_memory_arrives_once) {
    share_word(), work = 1, rig_at_end = expect_one;
    if (!fork()) _exit(0);
    flush_work(read(client("attack"), (char[8]){0}, 8) > 0);
    expect_one();
}

static void *watch(void *unused) {
    for (long highest = 0;; highest = seen) {
        for (int spins = rand() % 20000; spins--;) __asm__ volatile("nop");
        load();
        EXPECT(seen >= highest);
    }
}

SCENE(a_count_never_falls_for_a_thread_that_races_with_rewinds) {
    int own = client_of(AF_INET, SOCK_DGRAM, "");
    pthread_create(&(pthread_t){0}, NULL, watch, NULL);
    for (int attacks = 0; attacks < 20000; attacks++) {
        say(own, "!");
        if (recv(own, (char[1]){0}, 1, MSG_DONTWAIT) > 0) add(), overrun();
        commit();
    }
}
// NOLINTEND
