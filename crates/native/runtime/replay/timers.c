/* The virtual clock, and the timers that follow it. */
#include "replay.h"

#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/uio.h>

/* Each reading moves the clock this far, so that a loop which waits for it to move will end. */
enum { READING_NS = 1000, TIMERS_MAX = 256, POSIX_TIMERS_MAX = 64 };
/* The monotonic clock starts here, because some programs take a small reading to mean "never". */
#define BOOTED_BEFORE_NS (1000 * SECOND_NS)
#define WORKED_BEFORE_NS (SECOND_NS / 1000)

uint64_t uptime_ns(void) { return __atomic_load_n(&world->uptime_ns, __ATOMIC_RELAXED); }

bool has_used_date;

uint64_t started_ns(void) {
    if (replaying) has_used_date = true;
    return world->started_ns;
}

/* A negative one is that of a given process or thread. */
static bool is_processor_clock(clockid_t clock) { return clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID; }

static uint64_t reading_at_start(clockid_t clock) {
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI) return started_ns();
    return is_processor_clock(clock) ? 0 : BOOTED_BEFORE_NS;
}

struct timespec timespec_of(uint64_t ns) { return (struct timespec){(time_t)(ns / SECOND_NS), (long)(ns % SECOND_NS)}; }

bool is_time(const struct timespec *time) { return !time || (time->tv_sec >= 0 && (uint64_t)time->tv_nsec < SECOND_NS); }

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
    /* Readings are all the work that takes time here, so a processor's clock counts only them, and no sleep. */
    static uint64_t process_ns;
    static THREAD_LOCAL uint64_t thread_ns;
    start();
    const uint64_t now_ns = __atomic_add_fetch(&world->uptime_ns, READING_NS, __ATOMIC_RELAXED);
    const uint64_t worked_ns = __atomic_add_fetch(&process_ns, READING_NS, __ATOMIC_RELAXED);
    thread_ns += READING_NS;
    if (is_processor_clock(clock)) return timespec_of(WORKED_BEFORE_NS + (clock == CLOCK_THREAD_CPUTIME_ID ? thread_ns : worked_ns));
    return timespec_of(reading_at_start(clock) + now_ns);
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
    if ((clockid_t)call->args[0] > CLOCK_TAI) return -EINVAL;
    *(struct timespec *)call->args[1] = read_clock((clockid_t)call->args[0]);
    return 0;
}

/* To the kernel a timer is an event counter. The library writes to a copy of its descriptor, because it
 * does not see the server close the original. */
static struct timer {
    uint64_t opening;
    int descriptor, copy;
    clockid_t clock;
    uint64_t deadline_ns, interval_ns;
} timers[TIMERS_MAX];
static unsigned timer_count;

static struct timer *timer_of(unsigned descriptor) {
    for (unsigned at = 0; descriptor < SERVER_DESCRIPTORS && at < timer_count && at < TIMERS_MAX; at++)
        if (timers[at].opening && timers[at].opening == openings[descriptor]) return &timers[at];
    return NULL;
}

static struct timer alarm_timer = {.deadline_ns = NEVER};

static struct posix_timer {
    struct timer timer;
    struct sigevent event;
    bool is_used;
    int overruns;
    unsigned undescribed; /* How many of its signals have yet to go through `describe_if_timers`. */
} posix_timers[POSIX_TIMERS_MAX];

void cancel_timers(void) {
    alarm_timer = (struct timer){.deadline_ns = NEVER};
    memset(posix_timers, 0, sizeof posix_timers);
}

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

static bool is_handled(int signal, uint64_t blocked) {
    struct kernel_action action = {0};
    RAW(rt_sigaction, signal, NULL, &action, sizeof action.mask);
    return !(blocked & SIGNAL_BIT(signal)) && action.handler > (uint64_t)SIG_IGN;
}

/* Returns whether a handler will interrupt this thread. */
static bool fire_posix_timer(struct posix_timer *it, uint64_t blocked) {
    const uint64_t expiries = it->is_used ? take_expiries(&it->timer) : 0;
    const int signal = it->event.sigev_signo, thread = it->event._sigev_un._tid;
    if (!expiries || it->event.sigev_notify == SIGEV_NONE) return false;
    it->overruns = expiries > INT32_MAX ? INT32_MAX : (int)expiries - 1;
    __atomic_add_fetch(&it->undescribed, 1, __ATOMIC_RELAXED);
    const bool has_thread = it->event.sigev_notify == SIGEV_THREAD_ID;
    has_thread ? signal_thread(RAW(getpid), thread, signal) : RAW(kill, RAW(getpid), signal);
    return (!has_thread || thread == virtual_thread) && is_handled(signal, blocked);
}

void describe_if_timers(siginfo_t *about) {
    if ((about->si_code != SI_USER && about->si_code != SI_TKILL) || about->si_pid != RAW(getpid)) return;
    for (struct posix_timer *it = posix_timers; it < posix_timers + POSIX_TIMERS_MAX; it++) {
        if (it->event.sigev_signo != about->si_signo || !it->undescribed) continue;
        /* The kernel merges the signals that are not real-time ones. */
        __atomic_sub_fetch(&it->undescribed, about->si_signo < __SIGRTMIN ? it->undescribed : 1, __ATOMIC_RELAXED);
        about->si_code = SI_TIMER, about->si_timerid = (int)(it - posix_timers);
        about->si_overrun = it->overruns, about->si_value = it->event.sigev_value;
        return;
    }
}

void fire_timers(uint64_t blocked) {
    for (unsigned at = 0; at < timer_count && at < TIMERS_MAX; at++) {
        const uint64_t expiries = timers[at].copy ? take_expiries(&timers[at]) : 0;
        if (expiries) RAW(write, timers[at].copy, &expiries, sizeof expiries);
    }
    bool interrupts = take_expiries(&alarm_timer) && !RAW(kill, RAW(getpid), SIGALRM) && is_handled(SIGALRM, blocked);
    for (unsigned at = 0; at < POSIX_TIMERS_MAX; at++) interrupts |= fire_posix_timer(&posix_timers[at], blocked);
    /* The wait that this thread is in must report the interruption, as it would for any signal. */
    wakes -= interrupts;
}

/* Returns the timer that first had this number, unless a copy of it is still open. */
static struct timer *closed_timer(long descriptor) {
    for (unsigned at = 0; at < timer_count && at < TIMERS_MAX; at++)
        if (timers[at].copy && timers[at].descriptor == descriptor && descriptor_of(timers[at].opening) < 0) return &timers[at];
    return NULL;
}

static long answer_timerfd_create(const struct call *call) {
    const long made = RAW(eventfd2, 0, call->args[1]);
    const long descriptor = made < 0 ? made : admit(made);
    if (descriptor < 0) return descriptor;
    struct timer *timer = closed_timer(descriptor);
    if (timer) {
        RAW(close, timer->copy);
    } else {
        const unsigned at = __atomic_fetch_add(&timer_count, 1, __ATOMIC_RELAXED);
        if (at >= TIMERS_MAX) return RAW(close, descriptor), -ENOSYS;
        timer = &timers[at];
    }
    *timer = (struct timer){openings[descriptor], (int)descriptor, hide(RAW(dup, descriptor)), (clockid_t)call->args[0], NEVER, 0};
    return descriptor;
}

static long get_timer(const struct timer *timer, struct itimerspec *setting) {
    if (!timer) return -EINVAL;
    const uint64_t now = uptime_ns();
    const uint64_t left = timer->deadline_ns == NEVER || timer->deadline_ns < now ? 0 : timer->deadline_ns - now;
    if (setting) *setting = (struct itimerspec){timespec_of(timer->interval_ns), timespec_of(left)};
    return 0;
}

static bool is_setting(const struct itimerspec *setting) { return is_time(&setting->it_value) && is_time(&setting->it_interval); }

static void set_timer(struct timer *timer, struct itimerspec setting, bool absolute) {
    const bool armed = setting.it_value.tv_sec || setting.it_value.tv_nsec;
    timer->interval_ns = setting.it_interval.tv_sec * SECOND_NS + setting.it_interval.tv_nsec;
    timer->deadline_ns = deadline_of(armed ? &setting.it_value : NULL, timer->clock, absolute);
    fire_timers(UINT64_MAX);
}

static long answer_timerfd_gettime(const struct call *call) {
    if (RAW(fcntl, call->args[0], F_GETFD) < 0) return -EBADF;
    return get_timer(timer_of((int)call->args[0]), (struct itimerspec *)call->args[1]);
}

static long answer_timerfd_settime(const struct call *call) {
    struct timer *timer = timer_of((int)call->args[0]);
    const struct itimerspec setting = *(struct itimerspec *)call->args[2];
    if (RAW(fcntl, call->args[0], F_GETFD) < 0) return -EBADF;
    if (!is_setting(&setting) || get_timer(timer, (struct itimerspec *)call->args[3]) < 0) return -EINVAL;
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
    if ((unsigned)call->args[0] > ITIMER_PROF) return -EINVAL;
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

static bool is_ringing_with(int signal) {
    for (const struct posix_timer *it = posix_timers; it < posix_timers + POSIX_TIMERS_MAX; it++)
        if (it->is_used && it->event.sigev_notify != SIGEV_NONE && it->event.sigev_signo == signal) return true;
    return false;
}

static long answer_timer_create(const struct call *call) {
    const clockid_t clock = (clockid_t)call->args[0];
    const struct sigevent *given = (struct sigevent *)call->args[1];
    struct sigevent event = given ? *given : (struct sigevent){.sigev_signo = SIGALRM};
    const int signal = event.sigev_signo;
    if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME) return -ENOSYS;
    if (event.sigev_notify != SIGEV_NONE && (!has_sender(signal) || (signal < __SIGRTMIN && is_ringing_with(signal)))) return -ENOSYS;
    if (!call->args[2]) return -EFAULT;
    for (int id = 0; id < POSIX_TIMERS_MAX; id++) {
        struct posix_timer *it = &posix_timers[id];
        if (__atomic_test_and_set(&it->is_used, __ATOMIC_RELAXED)) continue;
        if (!given) event.sigev_value.sival_int = id;
        *it = (struct posix_timer){.timer = {.clock = clock, .deadline_ns = NEVER}, .event = event, .is_used = true};
        *(int *)call->args[2] = id;
        return 0;
    }
    return -ENOSYS;
}

static long answer_posix_timer(const struct call *call) {
    const long *args = call->args;
    if ((unsigned)args[0] >= POSIX_TIMERS_MAX || !posix_timers[(unsigned)args[0]].is_used) return -EINVAL;
    struct posix_timer *it = &posix_timers[(unsigned)args[0]];
    if (call->number == SYS_timer_getoverrun) return it->overruns;
    if (call->number == SYS_timer_gettime) return get_timer(&it->timer, (struct itimerspec *)args[1]);
    if (call->number == SYS_timer_delete) return it->timer.deadline_ns = NEVER, it->is_used = false;
    if (!args[2] || !is_setting((struct itimerspec *)args[2])) return -EINVAL;
    const struct itimerspec setting = *(struct itimerspec *)args[2];
    get_timer(&it->timer, (struct itimerspec *)args[3]);
    set_timer(&it->timer, setting, args[1] & TIMER_ABSTIME);
    return 0;
}

const struct diversion timer_calls[] = {
    {.number = SYS_clock_gettime, answer_clock_gettime},
    {.number = SYS_timerfd_create, answer_timerfd_create},
    {.number = SYS_timerfd_settime, answer_timerfd_settime},
    {.number = SYS_timerfd_gettime, answer_timerfd_gettime},
    {.number = SYS_timer_create, answer_timer_create},
    {.number = SYS_timer_settime, answer_posix_timer},
    {.number = SYS_timer_gettime, answer_posix_timer},
    {.number = SYS_timer_getoverrun, answer_posix_timer},
    {.number = SYS_timer_delete, answer_posix_timer},
    {.number = SYS_alarm, answer_alarm},
    {.number = SYS_getitimer, answer_itimer},
    {.number = SYS_setitimer, answer_itimer},
    {0},
};
