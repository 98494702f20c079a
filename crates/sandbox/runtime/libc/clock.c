/* The clocks. A replay starts at the time that the host gives it. After that, time passes only when
 * the program reads a clock or sleeps, so that every replay from the same time is the same. */
#include <cordon.h>
#include <errno.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { MILLION = 1000000, UP_SECONDS = 100000 };
static unsigned long passed_microseconds;

/* On a server two readings are never the same, and a program may divide by their difference. */
static struct timeval read_clock(clockid_t clock) {
    int is_calendar = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI;
    int is_processor = clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
    long start = is_calendar ? cordon_start_time() : is_processor ? 0 : UP_SECONDS;
    passed_microseconds++;
    return (struct timeval){start + passed_microseconds / MILLION, passed_microseconds % MILLION};
}

time_t time(time_t *to) {
    time_t now = read_clock(CLOCK_REALTIME).tv_sec;
    return to ? *to = now : now;
}
clock_t clock(void) { return ++passed_microseconds; }
int clock_gettime(clockid_t clock, struct timespec *to) {
    if (clock > CLOCK_TAI) return errno = EINVAL, -1;
    struct timeval now = read_clock(clock);
    return *to = (struct timespec){now.tv_sec, now.tv_usec * 1000}, 0;
}
int gettimeofday(struct timeval *to, void *zone) {
    if (zone) *(struct timezone *)zone = (struct timezone){0};
    if (to) *to = read_clock(CLOCK_REALTIME);
    return 0;
}
int getrusage(__rusage_who_t who, struct rusage *to) { return *to = (struct rusage){read_clock(CLOCK_PROCESS_CPUTIME_ID)}, 0; }

/* No alarm ever goes off, but a program may ask how long the last one has left. */
static unsigned long alarm_due;

unsigned alarm(unsigned seconds) {
    long left = alarm_due - passed_microseconds;
    alarm_due = seconds ? passed_microseconds + seconds * (long)MILLION : 0;
    return left > 0 ? (left + MILLION - 1) / MILLION : 0;
}

int setitimer(__itimer_which_t which, const struct itimerval *times, struct itimerval *old) {
    long wait = times->it_value.tv_sec * MILLION + times->it_value.tv_usec;
    if (old || which != ITIMER_REAL || wait < 0 || times->it_value.tv_usec >= (unsigned long)MILLION) cordon_unsupported();
    return alarm_due = wait ? passed_microseconds + wait : 0, 0;
}

static int pass(unsigned long microseconds) {
    passed_microseconds += microseconds;
    if (alarm_due && alarm_due <= passed_microseconds) cordon_diverge("sleeping until an alarm goes off");
    return 0;
}

unsigned sleep(unsigned seconds) { return pass(seconds * (long)MILLION); }
int usleep(useconds_t microseconds) { return pass(microseconds); }
int nanosleep(const struct timespec *wait, struct timespec *left) {
    if (wait->tv_sec < 0 || wait->tv_nsec >= 1000ul * MILLION) return errno = EINVAL, -1;
    return pass(wait->tv_sec * MILLION + (wait->tv_nsec + 999) / 1000);
}
