/* Waits in virtual time. A wait with a time-out blocks without one, and the supervisor wakes it after
 * it has moved the clock. So a replay costs no real time for sleeping, and does not depend on load. */
#include "replay.h"

#include <linux/futex.h>
#include <poll.h>
#include <sys/select.h>

/* After this many polls in a row have found nothing, a thread counts as waiting. */
enum { EMPTY_POLLS_MAX = 64, MILLISECOND_NS = 1000000 };

static const struct timespec no_time;
/* With a time-out, the kernel reports an interruption instead of restarting the call by itself. */
static const struct timespec ages = {.tv_sec = INT32_MAX};

struct wait {
    const struct call *call;
    uint64_t deadline_ns;
    const uint64_t *signal_mask;
    /* Makes the real call, with this time-out and signal mask. */
    long (*attempt)(const struct call *call, struct timespec timeout, const uint64_t *mask);
};

static long wait_for(struct wait wait) {
    const uint64_t mask = wait.signal_mask ? *wait.signal_mask & ~RESERVED_SIGNALS : 0;
    for (;;) {
        const unsigned before = wakes;
        const bool due = uptime_ns() >= wait.deadline_ns;
        if (!due) wake_at(wait.deadline_ns);
        const long result = wait.attempt(wait.call, due ? no_time : ages, wait.signal_mask ? &mask : NULL);
        if (result != -EINTR || wakes == before) return result;
    }
}

/* A server that polls without ever blocking would never look idle, so it is made to block briefly. */
static long wait_for_descriptors(struct wait wait) {
    static THREAD_LOCAL unsigned empty_polls;
    const uint64_t now = uptime_ns();
    const bool polls = wait.deadline_ns <= now;
    if (polls && empty_polls >= EMPTY_POLLS_MAX) wait.deadline_ns = now + MILLISECOND_NS;
    const long result = wait_for(wait);
    empty_polls = polls && result == 0 ? empty_polls + 1 : 0;
    return result;
}

static uint64_t after(long timespec) { return deadline_of((struct timespec *)timespec, CLOCK_MONOTONIC, false); }

static uint64_t after_ms(int ms) { return ms < 0 ? NEVER : uptime_ns() + (uint64_t)ms * MILLISECOND_NS; }

static struct timespec left_until(uint64_t deadline_ns) {
    const uint64_t now = uptime_ns();
    return timespec_of(deadline_ns > now ? deadline_ns - now : 0);
}

static long attempt_epoll(const struct call *call, struct timespec timeout, const uint64_t *mask) {
    return RAW(epoll_pwait, call->args[0], call->args[1], call->args[2], timeout.tv_sec ? -1 : 0, mask, sizeof *mask);
}

static void note_epoll_wait(long set) {
    static bool reading;
    char path[64];
    uint64_t target;
    if (replaying || serves_requests) return;
    while (__atomic_test_and_set(&reading, __ATOMIC_ACQUIRE)) RAW(sched_yield);
    const char *info = read_text(numbered(path, "/proc/thread-self/fdinfo/", set));
    while (next_field(&info, "tfd:", 10, &target)) note_wait_for((long)target);
    __atomic_clear(&reading, __ATOMIC_RELEASE);
}

static long answer_epoll(const struct call *call) {
    if (call->number == SYS_epoll_pwait2 && !is_time((void *)call->args[3])) return -EINVAL;
    note_epoll_wait((int)call->args[0]);
    const uint64_t deadline = call->number == SYS_epoll_pwait2 ? after(call->args[3]) : after_ms((int)call->args[3]);
    const uint64_t *mask = call->number == SYS_epoll_wait ? NULL : (uint64_t *)call->args[4];
    return wait_for_descriptors((struct wait){call, deadline, mask, attempt_epoll});
}

static long attempt_poll(const struct call *call, struct timespec timeout, const uint64_t *mask) {
    return RAW(ppoll, call->args[0], call->args[1], &timeout, mask, sizeof *mask);
}

static long answer_poll(const struct call *call) {
    /* The kernel would compare this with the real limit, which differs between hosts. */
    if ((unsigned)call->args[1] > 2 * SERVER_DESCRIPTORS) return check_number((unsigned)call->args[1] - 1, -EINVAL);
    for (unsigned at = 0; at < (unsigned)call->args[1]; at++) note_wait_for(((struct pollfd *)call->args[0])[at].fd);
    const bool plain = call->number == SYS_poll;
    if (!plain && !is_time((void *)call->args[2])) return -EINVAL;
    const uint64_t deadline = plain ? after_ms((int)call->args[2]) : after(call->args[2]);
    return wait_for_descriptors((struct wait){call, deadline, plain ? NULL : (uint64_t *)call->args[3], attempt_poll});
}

static long attempt_select(const struct call *call, struct timespec timeout, const uint64_t *mask) {
    const long mask_and_size[] = {(long)mask, sizeof *mask};
    return RAW(pselect6, call->args[0], call->args[1], call->args[2], call->args[3], &timeout, mask_and_size);
}

static long answer_select(const struct call *call) {
    const fd_set *readable = (fd_set *)call->args[1];
    for (int at = 0; readable && !replaying && at < (int)call->args[0] && at < FD_SETSIZE; at++)
        if (FD_ISSET(at, readable)) note_wait_for(at);
    /* The older call counts microseconds, in a structure of the same shape. */
    const long unit_ns = call->number == SYS_select ? 1000 : 1;
    struct timespec *timeout = (struct timespec *)call->args[4];
    if (timeout && (unit_ns == 1 ? !is_time(timeout) : timeout->tv_sec < 0 || timeout->tv_nsec < 0)) return -EINVAL;
    const uint64_t deadline = timeout ? after((long)&(struct timespec){timeout->tv_sec, timeout->tv_nsec * unit_ns}) : NEVER;
    const uint64_t *mask = call->number == SYS_pselect6 && call->args[5] ? *(uint64_t **)call->args[5] : NULL;
    const long result = wait_for_descriptors((struct wait){call, deadline, mask, attempt_select});
    if (timeout) *timeout = left_until(deadline), timeout->tv_nsec /= unit_ns;
    return result;
}

static long attempt_sleep(const struct call *call, struct timespec timeout, const uint64_t *mask) {
    (void)call;
    return RAW(ppoll, NULL, 0, &timeout, mask, sizeof *mask);
}

long sleep_until(uint64_t deadline_ns) { return wait_for((struct wait){NULL, deadline_ns, NULL, attempt_sleep}); }

/* A thread that was asleep when the input began sleeps by habit. Any other is in the middle of its work. */
static long doze_until(uint64_t deadline_ns) {
    static THREAD_LOCAL bool has_habit;
    const bool has_input = world->dozing, counts = has_input && !has_habit;
    __atomic_add_fetch(&world->dozing, counts, __ATOMIC_RELAXED);
    const long result = sleep_until(deadline_ns);
    has_habit |= __atomic_sub_fetch(&world->dozing, counts, __ATOMIC_RELAXED) && !has_input;
    return result;
}

static long answer_sleep(const struct call *call) {
    const bool plain = call->number == SYS_nanosleep;
    const long *args = plain ? call->args : call->args + 2;
    if (!is_time((void *)args[0])) return -EINVAL;
    const bool absolute = !plain && call->args[1] & TIMER_ABSTIME;
    const uint64_t deadline = deadline_of((struct timespec *)args[0], (clockid_t)call->args[0], absolute);
    const long result = doze_until(deadline);
    if (result == -EINTR && args[1] && !absolute) *(struct timespec *)args[1] = left_until(deadline);
    return result;
}

static long answer_pause(const struct call *call) {
    const uint64_t *mask = call->number == SYS_pause ? NULL : (uint64_t *)call->args[0];
    return wait_for((struct wait){call, NEVER, mask, attempt_sleep});
}

static long attempt_sigtimedwait(const struct call *call, struct timespec timeout, const uint64_t *mask) {
    (void)mask;
    const uint64_t wanted = *(uint64_t *)call->args[0] & ~RESERVED_SIGNALS;
    const long result = RAW(rt_sigtimedwait, &wanted, call->args[1], &timeout, sizeof wanted);
    if (result > 0 && call->args[1]) translate_sender((siginfo_t *)call->args[1]);
    return result;
}

static long answer_sigtimedwait(const struct call *call) {
    if (!is_time((void *)call->args[2])) return -EINVAL;
    return wait_for((struct wait){call, after(call->args[2]), NULL, attempt_sigtimedwait});
}

static long attempt_futex(const struct call *call, struct timespec timeout, const uint64_t *mask) {
    (void)mask;
    const long *args = call->args;
    /* The kernel would sleep for its timer's slack, and the supervisor might take that for the end of all work. */
    if (!timeout.tv_sec) return __atomic_load_n((uint32_t *)args[0], __ATOMIC_SEQ_CST) == (uint32_t)args[2] ? -ETIMEDOUT : -EAGAIN;
    return RAW(futex, args[0], args[1] & ~FUTEX_CLOCK_REALTIME, args[2], &timeout, args[4], args[5]);
}

static long answer_futex(const struct call *call) {
    const int operation = (int)call->args[1] & FUTEX_CMD_MASK;
    if (operation != FUTEX_WAIT && operation != FUTEX_WAIT_BITSET) return pass_on(call);
    if (!is_time((void *)call->args[3])) return -EINVAL;
    const clockid_t clock = call->args[1] & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    const uint64_t deadline = deadline_of((struct timespec *)call->args[3], clock, operation == FUTEX_WAIT_BITSET);
    return wait_for((struct wait){call, deadline, NULL, attempt_futex});
}

const struct diversion wait_calls[] = {
    {.number = SYS_epoll_wait, answer_epoll},
    {.number = SYS_epoll_pwait, answer_epoll},
    {.number = SYS_epoll_pwait2, answer_epoll},
    {.number = SYS_poll, answer_poll},
    {.number = SYS_ppoll, answer_poll},
    {.number = SYS_select, answer_select},
    {.number = SYS_pselect6, answer_select},
    {.number = SYS_nanosleep, answer_sleep},
    {.number = SYS_clock_nanosleep, answer_sleep},
    {.number = SYS_pause, answer_pause},
    {.number = SYS_rt_sigsuspend, answer_pause},
    {.number = SYS_rt_sigtimedwait, answer_sigtimedwait},
    {.number = SYS_futex, answer_futex, .argument = 3, .mask = UINT32_MAX},
    {0},
};
