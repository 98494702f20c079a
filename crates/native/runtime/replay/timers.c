/* The virtual clock, and timer descriptors that follow it. */
#include "replay.h"

#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/uio.h>

/* Each reading moves the clock this far, so that a loop which waits for it to move will end. */
enum { READING_NS = 1000, TIMERS_MAX = 256 };
/* The monotonic clock starts here, because some programs take a small reading to mean "never". */
#define BOOTED_BEFORE_NS (1000 * SECOND_NS)

uint64_t uptime_ns(void) { return __atomic_load_n(&world->uptime_ns, __ATOMIC_RELAXED); }

bool has_used_date;

uint64_t started_ns(void) {
    if (replaying) has_used_date = true;
    return world->started_ns;
}

static uint64_t reading_at_start(clockid_t clock) {
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI) return started_ns();
    return clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID ? 0 : BOOTED_BEFORE_NS;
}

struct timespec timespec_of(uint64_t ns) { return (struct timespec){(time_t)(ns / SECOND_NS), (long)(ns % SECOND_NS)}; }

uint64_t deadline_of(const struct timespec *time, clockid_t clock, bool absolute) {
    if (!time) return NEVER;
    const __int128 ns = (__int128)time->tv_sec * SECOND_NS + time->tv_nsec;
    const __int128 deadline = absolute ? ns - (int64_t)reading_at_start(clock) : ns + uptime_ns();
    if (deadline > INT64_MAX) return NEVER;
    return deadline < 0 ? 0 : (uint64_t)deadline;
}

void wake_threads_at(uint64_t deadline_ns, uint64_t threads) {
    if (deadline_ns == NEVER) return;
    __atomic_fetch_or(&world->timed, threads, __ATOMIC_RELAXED);
    __atomic_fetch_min(&world->earliest_ns, deadline_ns, __ATOMIC_RELAXED);
}

void wake_at(uint64_t deadline_ns) { wake_threads_at(deadline_ns, UINT64_C(1) << RAW(gettid) % 64); }

/* The C library reads the clock without a system call, so these replace its functions. */
static struct timespec read_clock(clockid_t clock) {
    start();
    return timespec_of(reading_at_start(clock) + __atomic_add_fetch(&world->uptime_ns, READING_NS, __ATOMIC_RELAXED));
}

EXPORTED int clock_gettime(clockid_t clock, struct timespec *now) {
    if (clock > CLOCK_TAI) return errno = EINVAL, -1;
    *now = read_clock(clock);
    return 0;
}

EXPORTED int gettimeofday(struct timeval *restrict now, void *restrict zone) {
    const struct timespec reading = read_clock(CLOCK_REALTIME);
    *now = (struct timeval){reading.tv_sec, reading.tv_nsec / 1000};
    if (zone) memset(zone, 0, sizeof(struct timezone));
    return 0;
}

EXPORTED time_t time(time_t *now) {
    const time_t seconds = read_clock(CLOCK_REALTIME).tv_sec;
    return now ? *now = seconds : seconds;
}

EXPORTED int timespec_get(struct timespec *now, int base) {
    if (base != TIME_UTC) return 0;
    *now = read_clock(CLOCK_REALTIME);
    return base;
}

static long answer_clock_gettime(const struct call *call) {
    *(struct timespec *)call->args[1] = read_clock((clockid_t)call->args[0]);
    return 0;
}

/* To the kernel a timer is an event counter. The library writes to a copy of its descriptor, because it
 * does not see the server close the original. */
static struct timer {
    int descriptor, copy;
    clockid_t clock;
    uint64_t deadline_ns, interval_ns;
} timers[TIMERS_MAX];
static unsigned timer_count;

static struct timer *timer_of(int descriptor) {
    for (unsigned at = 0; at < timer_count && at < TIMERS_MAX; at++)
        if (timers[at].copy && timers[at].descriptor == descriptor) return &timers[at];
    return NULL;
}

static struct timer alarm_timer = {.deadline_ns = NEVER};

void cancel_alarm(void) { alarm_timer.deadline_ns = NEVER; }

/* Returns how many times the timer has come due since the last call. Several threads may call it at once. */
static uint64_t take_expiries(struct timer *timer) {
    const uint64_t now = uptime_ns();
    uint64_t deadline = __atomic_load_n(&timer->deadline_ns, __ATOMIC_RELAXED);
    uint64_t expiries = 0;
    if (deadline <= now) {
        expiries = timer->interval_ns ? 1 + (now - deadline) / timer->interval_ns : 1;
        const uint64_t next = timer->interval_ns ? deadline + expiries * timer->interval_ns : NEVER;
        if (!__atomic_compare_exchange_n(&timer->deadline_ns, &deadline, next, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED))
            expiries = 0;
    }
    /* The thread that set the timer may have ended by then. */
    wake_threads_at(timer->deadline_ns, UINT64_MAX);
    return expiries;
}

void fire_timers(void) {
    for (unsigned at = 0; at < timer_count && at < TIMERS_MAX; at++) {
        const uint64_t expiries = timers[at].copy ? take_expiries(&timers[at]) : 0;
        if (expiries) RAW(write, timers[at].copy, &expiries, sizeof expiries);
    }
    if (!take_expiries(&alarm_timer)) return;
    RAW(kill, RAW(getpid), SIGALRM);
    /* The wait that this thread is in must report the interruption, as it would for any signal. */
    wakes--;
}

static long answer_timerfd_create(const struct call *call) {
    const long descriptor = RAW(eventfd2, 0, call->args[1]);
    if (descriptor < 0) return descriptor;
    struct timer *timer = timer_of((int)descriptor);
    if (timer) {
        RAW(close, timer->copy);
    } else {
        const unsigned at = __atomic_fetch_add(&timer_count, 1, __ATOMIC_RELAXED);
        if (at >= TIMERS_MAX) return RAW(close, descriptor), -ENOSYS;
        timer = &timers[at];
    }
    *timer = (struct timer){(int)descriptor, hide(RAW(dup, descriptor)), (clockid_t)call->args[0], NEVER, 0};
    return descriptor;
}

static long get_timer(const struct timer *timer, struct itimerspec *setting) {
    if (!timer) return -EINVAL;
    const uint64_t now = uptime_ns();
    const uint64_t left = timer->deadline_ns == NEVER || timer->deadline_ns < now ? 0 : timer->deadline_ns - now;
    if (setting) *setting = (struct itimerspec){timespec_of(timer->interval_ns), timespec_of(left)};
    return 0;
}

static void set_timer(struct timer *timer, struct itimerspec setting, bool absolute) {
    const bool armed = setting.it_value.tv_sec || setting.it_value.tv_nsec;
    timer->interval_ns = setting.it_interval.tv_sec * SECOND_NS + setting.it_interval.tv_nsec;
    timer->deadline_ns = deadline_of(armed ? &setting.it_value : NULL, timer->clock, absolute);
    fire_timers();
}

static long answer_timerfd_gettime(const struct call *call) {
    return get_timer(timer_of((int)call->args[0]), (struct itimerspec *)call->args[1]);
}

static long answer_timerfd_settime(const struct call *call) {
    struct timer *timer = timer_of((int)call->args[0]);
    const struct itimerspec setting = *(struct itimerspec *)call->args[2];
    if (get_timer(timer, (struct itimerspec *)call->args[3]) < 0) return -EINVAL;
    uint64_t expiries;
    const struct iovec unread = {&expiries, sizeof expiries};
    RAW(preadv2, timer->copy, &unread, 1, -1, 0, RWF_NOWAIT);
    set_timer(timer, setting, call->args[1] & TFD_TIMER_ABSTIME);
    return 0;
}

static long answer_alarm(const struct call *call) {
    struct itimerspec before;
    get_timer(&alarm_timer, &before);
    set_timer(&alarm_timer, (struct itimerspec){.it_value = {(unsigned)call->args[0], 0}}, false);
    return before.it_value.tv_sec + (before.it_value.tv_nsec > 0);
}

/* Timers that count processor time never ring. Only profilers and watchdogs use them. */
static long answer_itimer(const struct call *call) {
    const bool sets = call->number == SYS_setitimer;
    const struct itimerval given = sets && call->args[1] ? *(struct itimerval *)call->args[1] : (struct itimerval){0};
    struct itimerval *before = (struct itimerval *)call->args[sets ? 2 : 1];
    struct itimerspec setting = {0};
    if ((int)call->args[0] == ITIMER_REAL) get_timer(&alarm_timer, &setting);
    if (before) TIMESPEC_TO_TIMEVAL(&before->it_value, &setting.it_value);
    if (before) TIMESPEC_TO_TIMEVAL(&before->it_interval, &setting.it_interval);
    TIMEVAL_TO_TIMESPEC(&given.it_value, &setting.it_value);
    TIMEVAL_TO_TIMESPEC(&given.it_interval, &setting.it_interval);
    if (sets && (int)call->args[0] == ITIMER_REAL) set_timer(&alarm_timer, setting, false);
    return 0;
}

const struct diversion timer_calls[] = {
    {.number = SYS_clock_gettime, answer_clock_gettime},
    {.number = SYS_timerfd_create, answer_timerfd_create},
    {.number = SYS_timerfd_settime, answer_timerfd_settime},
    {.number = SYS_timerfd_gettime, answer_timerfd_gettime},
    {.number = SYS_alarm, answer_alarm},
    {.number = SYS_getitimer, answer_itimer},
    {.number = SYS_setitimer, answer_itimer},
    {0},
};
