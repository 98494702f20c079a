/* Shows the server the same machine and random bytes on every host. */
#include "replay.h"

#include <dlfcn.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

enum { PROCESSOR_MASK = 0x3, TICKS_PER_SECOND = 100 };

static long answer_uname(const struct call *call) {
    *(struct utsname *)call->args[0] = (struct utsname){"Linux", "localhost", "6.1.0", "#1", "x86_64", ""};
    return 0;
}

static long answer_sysinfo(const struct call *call) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    *(struct sysinfo *)call->args[0] = (struct sysinfo){
        .uptime = now.tv_sec, .loads = {1 << SI_LOAD_SHIFT, 1 << SI_LOAD_SHIFT, 1 << SI_LOAD_SHIFT}, .totalram = 4UL << 30,
        .freeram = 2UL << 30, .sharedram = 16 << 20, .bufferram = 64 << 20, .procs = 200, .mem_unit = 1};
    return 0;
}

/* The figures are made up, so a server is also tried with 1 TiB. That is not done for the system call, which the C
 * library makes to sort. */
static long memory_factor(void) { return finds("memory") ? 256 : 1; }

EXPORTED int sysinfo(struct sysinfo *figures) {
    if (syscall(SYS_sysinfo, figures)) return -1;
    const long factor = memory_factor();
    figures->totalram *= factor, figures->freeram *= factor;
    return 0;
}

extern long __sysconf(int name);

EXPORTED long sysconf(int name) { return __sysconf(name) * (name == _SC_PHYS_PAGES || name == _SC_AVPHYS_PAGES ? memory_factor() : 1); }

EXPORTED long get_phys_pages(void) { return sysconf(_SC_PHYS_PAGES); }

EXPORTED long get_avphys_pages(void) { return sysconf(_SC_AVPHYS_PAGES); }

/* The time is the same as on the process's own clock. */
static long answer_getrusage(const struct call *call) {
    const int who = (int)call->args[0];
    if (who < RUSAGE_CHILDREN || who > RUSAGE_THREAD) return -EINVAL;
    struct timespec used;
    struct rusage usage = {.ru_stime.tv_usec = 1000, .ru_maxrss = 8192, .ru_minflt = 1000, .ru_nvcsw = 10, .ru_nivcsw = 1};
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
    TIMESPEC_TO_TIMEVAL(&usage.ru_utime, &used);
    *(struct rusage *)call->args[1] = who == RUSAGE_CHILDREN && !world->forks ? (struct rusage){0} : usage;
    return 0;
}

static long answer_sched_getaffinity(const struct call *call) {
    if ((size_t)call->args[1] < sizeof(uint64_t)) return -EINVAL;
    *(uint64_t *)call->args[2] = PROCESSOR_MASK;
    return sizeof(uint64_t);
}

static long ticks_of(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * TICKS_PER_SECOND + now.tv_nsec / (long)(SECOND_NS / TICKS_PER_SECOND);
}

static long answer_times(const struct call *call) {
    if (call->args[0]) *(struct tms *)call->args[0] = (struct tms){.tms_utime = 1 + ticks_of(CLOCK_PROCESS_CPUTIME_ID)};
    return ticks_of(CLOCK_MONOTONIC);
}

/* The C library finds the processor's number without a system call. */
EXPORTED int sched_getcpu(void) { return 0; }

EXPORTED int getcpu(unsigned *processor, unsigned *node) {
    if (processor) *processor = 0;
    if (node) *node = 0;
    return 0;
}

static long answer_getcpu(const struct call *call) { return getcpu((unsigned *)call->args[0], (unsigned *)call->args[1]); }

static long answer_sched_setaffinity(const struct call *call) {
    for (unsigned at = 0; at < (unsigned)call->args[1]; at++)
        if (((const char *)call->args[2])[at]) return 0;
    return -EINVAL;
}

/* These have no effect, but can be read back. */
static THREAD_LOCAL int policy, rank;
static int niceness;

static long answer_scheduler(const struct call *call) {
    if (call->number == SYS_sched_getscheduler) return policy;
    int *parameters = (int *)call->args[call->number == SYS_sched_setscheduler ? 2 : 1];
    if (!parameters) return -EINVAL;
    if (call->number == SYS_sched_setscheduler) policy = (int)call->args[1];
    if (call->number == SYS_sched_getparam) *parameters = rank;
    rank = *parameters;
    return 0;
}

/* The kernel gives 20 less the niceness. */
static long answer_getpriority(const struct call *call) { return (unsigned)call->args[0] > PRIO_USER ? -EINVAL : 20 - niceness; }

static long answer_setpriority(const struct call *call) {
    const int whose = (int)call->args[1], wanted = (int)call->args[2];
    if (!whose || whose == virtual_process) niceness = wanted < PRIO_MIN ? PRIO_MIN : wanted < PRIO_MAX ? wanted : PRIO_MAX - 1;
    return whose < 0 ? -ESRCH : 0;
}

static long answer_mlockall(const struct call *call) { return call->args[0] & (MCL_CURRENT | MCL_FUTURE) ? 0 : -EINVAL; }

/* Libraries find out what the kernel has by the errors for calls that cannot succeed. */
static long answer_seccomp(const struct call *call) {
    if ((int)call->args[0] == SECCOMP_SET_MODE_STRICT) return (int)call->args[1] || call->args[2] ? -EINVAL : 0;
    return call->args[2] ? 0 : -EFAULT;
}

/* Every page is in memory. `msync` fails for the same ranges. */
static long answer_mincore(const struct call *call) {
    const long result = RAW(msync, call->args[0], call->args[1], MS_ASYNC);
    if (result == 0) memset((void *)call->args[2], 1, ((size_t)call->args[1] + getpagesize() - 1) / getpagesize());
    return result;
}

/* This is SplitMix64, with a fixed seed. */
static uint8_t next_fixed_byte(void) {
    static uint64_t state;
    uint64_t mixed = __atomic_add_fetch(&state, 0x9e3779b97f4a7c15, __ATOMIC_RELAXED);
    mixed = (mixed ^ mixed >> 30) * 0xbf58476d1ce4e5b9;
    return ((mixed ^ mixed >> 27) * 0x94d049bb133111eb) >> 56;
}

void fill_fixed(uint8_t *bytes, size_t size) {
    for (size_t at = 0; at < size; at++) bytes[at] = next_fixed_byte();
}

void fill_random(uint8_t *bytes, size_t size) {
    start();
    uint64_t taken = __atomic_fetch_add(&world->random_taken, size, __ATOMIC_RELAXED);
    for (size_t at = 0; at < size; at++, taken++)
        bytes[at] = taken < world->random_length ? world->random[taken % RANDOM_MAX] : next_fixed_byte();
}

/* Newer C libraries make random bytes without a system call. */
EXPORTED ssize_t getrandom(void *bytes, size_t size, unsigned flags) {
    (void)flags;
    fill_random(bytes, size);
    return (ssize_t)size;
}

ssize_t __read(int descriptor, void *bytes, size_t size);

static ssize_t with_errno(long result) { return result < -1 ? (errno = (int)-result, -1) : result; }

static ssize_t read_or_fail(int descriptor, void *bytes, size_t size) {
    return with_errno(await_input(descriptor, size ? 0 : MSG_DONTWAIT) ?: fail_if_reset(descriptor, __read(descriptor, bytes, size)));
}

EXPORTED ssize_t readv(int descriptor, const struct iovec *parts, int count) {
    static __typeof__(&readv) real;
    if (!real) real = dlsym(RTLD_NEXT, "readv");
    return with_errno(await_input(descriptor, count > 0 ? 0 : MSG_DONTWAIT) ?: fail_if_reset(descriptor, real(descriptor, parts, count)));
}

/* A file stands in for /dev/urandom, except while the transcript has bytes for it. */
EXPORTED ssize_t read(int descriptor, void *bytes, size_t size) {
    enum { URANDOM = 0x109 };
    struct stat status;
    if (!world || world->random_taken >= world->random_length || fstat(descriptor, &status) || status.st_rdev != URANDOM)
        return translate_signals(descriptor, bytes, read_or_fail(descriptor, bytes, size));
    fill_random(bytes, size);
    return (ssize_t)size;
}

/* This is `std::random_device::_M_getval`, which would ask the processor. */
EXPORTED unsigned random_device_value(void) __asm__("_ZNSt13random_device9_M_getvalEv");

unsigned random_device_value(void) {
    unsigned value = 0;
    for (size_t at = 0; at < sizeof value; at++) value = value << 8 | next_fixed_byte();
    return value;
}

static long answer_getrandom(const struct call *call) {
    fill_random((uint8_t *)call->args[0], call->args[1]);
    return call->args[1];
}

const struct diversion identity_calls[] = {
    {.number = SYS_uname, answer_uname},
    {.number = SYS_sysinfo, answer_sysinfo},
    {.number = SYS_getrusage, answer_getrusage},
    {.number = SYS_sched_getaffinity, answer_sched_getaffinity},
    {.number = SYS_times, answer_times},
    {.number = SYS_getcpu, answer_getcpu},
    {.number = SYS_getpriority, answer_getpriority},
    {.number = SYS_sched_getparam, answer_scheduler},
    {.number = SYS_sched_getscheduler, answer_scheduler},
    {.number = SYS_ioprio_get, succeed},
    {.number = SYS_mincore, answer_mincore},
    {.number = SYS_getrandom, answer_getrandom},
    /* A server that hardens or tunes itself carries on as if it had. */
    {.number = SYS_setpriority, answer_setpriority},
    {.number = SYS_sched_setaffinity, answer_sched_setaffinity},
    {.number = SYS_sched_setscheduler, answer_scheduler},
    {.number = SYS_sched_setparam, answer_scheduler},
    {.number = SYS_ioprio_set, succeed},
    {.number = SYS_seccomp, answer_seccomp},
    {.number = SYS_mlock, succeed},
    {.number = SYS_mlock2, succeed},
    {.number = SYS_mlockall, answer_mlockall},
    {.number = SYS_munlock, succeed},
    {.number = SYS_munlockall, succeed},
    {0},
};
