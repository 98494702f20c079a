/* Shows the server the same user, machine and random bytes on every host. */
#include "replay.h"

#include <linux/capability.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/times.h>
#include <sys/utsname.h>
#include <unistd.h>

enum { FIRST_PROCESS = 4242, PROCESSOR_MASK = 0x3, TICKS_PER_SECOND = 100 };

int virtual_process = FIRST_PROCESS;

static long answer_getpid(const struct call *call) {
    return call->number == SYS_getppid ? FIRST_PROCESS - 1 : virtual_process;
}

static long answer_getuid(const struct call *call) {
    (void)call;
    return VIRTUAL_USER;
}

static long answer_getresuid(const struct call *call) {
    for (int at = 0; at < 3; at++) *(uid_t *)call->args[at] = VIRTUAL_USER;
    return 0;
}

/* The user has no capabilities. A program asks for the version by giving a wrong one. */
static long answer_capget(const struct call *call) {
    uint32_t *version = (uint32_t *)call->args[0];
    const bool is_wide = *version == _LINUX_CAPABILITY_VERSION_2 || *version == _LINUX_CAPABILITY_VERSION_3;
    const size_t count = is_wide ? 2 : *version == _LINUX_CAPABILITY_VERSION_1;
    if (!count) *version = _LINUX_CAPABILITY_VERSION_3;
    if (call->args[1]) memset((void *)call->args[1], 0, count * sizeof(struct __user_cap_data_struct));
    return call->args[1] && !count ? -EINVAL : 0;
}

static long answer_uname(const struct call *call) {
    *(struct utsname *)call->args[0] = (struct utsname){"Linux", "localhost", "6.1.0", "#1", "x86_64", ""};
    return 0;
}

static long answer_sysinfo(const struct call *call) {
    *(struct sysinfo *)call->args[0] = (struct sysinfo){.totalram = 4UL << 30, .freeram = 2UL << 30, .mem_unit = 1};
    return 0;
}

static long answer_getrusage(const struct call *call) {
    memset((void *)call->args[1], 0, sizeof(struct rusage));
    return 0;
}

static long answer_sched_getaffinity(const struct call *call) {
    if ((size_t)call->args[1] < sizeof(uint64_t)) return -EINVAL;
    *(uint64_t *)call->args[2] = PROCESSOR_MASK;
    return sizeof(uint64_t);
}

static long answer_times(const struct call *call) {
    if (call->args[0]) memset((void *)call->args[0], 0, sizeof(struct tms));
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * TICKS_PER_SECOND + now.tv_nsec / (long)(SECOND_NS / TICKS_PER_SECOND);
}

static long answer_getcpu(const struct call *call) {
    for (int at = 0; at < 2; at++)
        if (call->args[at]) *(unsigned *)call->args[at] = 0;
    return 0;
}

static long answer_sched_getparam(const struct call *call) { return call->args[1] ? *(int *)call->args[1] = 0 : -EINVAL; }

/* The kernel gives 20 less the niceness. */
static long answer_getpriority(const struct call *call) { return (unsigned)call->args[0] > PRIO_USER ? -EINVAL : 20; }

static long answer_setpriority(const struct call *call) { return (int)call->args[1] < 0 ? -ESRCH : 0; }

/* Every page is in memory. `msync` fails for the same ranges. */
static long answer_mincore(const struct call *call) {
    const long result = RAW(msync, call->args[0], call->args[1], MS_ASYNC);
    if (result == 0) memset((void *)call->args[2], 1, ((size_t)call->args[1] + getpagesize() - 1) / getpagesize());
    return result;
}

/* A request to change a limit succeeds, and changes nothing. */
static long answer_prlimit(const struct call *call) {
    const bool old_call = call->number == SYS_getrlimit;
    const int resource = (int)call->args[old_call ? 0 : 1];
    struct rlimit *limit = (struct rlimit *)call->args[old_call ? 1 : 3];
    rlim_t value = RLIM_INFINITY;
    if (resource == RLIMIT_NOFILE) value = SERVER_DESCRIPTORS;
    if (resource == RLIMIT_STACK) value = 8 << 20;
    if (limit) *limit = (struct rlimit){value, value};
    return 0;
}

/* Gives the transcript's random bytes, and then those of SplitMix64 with a fixed seed. */
static void fill_random(uint8_t *bytes, size_t size) {
    static uint64_t state;
    start();
    uint64_t taken = __atomic_fetch_add(&world->random_taken, size, __ATOMIC_RELAXED);
    for (size_t at = 0; at < size; at++, taken++) {
        if (taken < world->random_length) {
            bytes[at] = world->random[taken % RANDOM_MAX];
            continue;
        }
        uint64_t mixed = __atomic_add_fetch(&state, 0x9e3779b97f4a7c15, __ATOMIC_RELAXED);
        mixed = (mixed ^ mixed >> 30) * 0xbf58476d1ce4e5b9;
        bytes[at] = ((mixed ^ mixed >> 27) * 0x94d049bb133111eb) >> 56;
    }
}

/* Newer C libraries make random bytes without a system call. */
EXPORTED ssize_t getrandom(void *bytes, size_t size, unsigned flags) {
    (void)flags;
    fill_random(bytes, size);
    return (ssize_t)size;
}

static long answer_getrandom(const struct call *call) {
    fill_random((uint8_t *)call->args[0], call->args[1]);
    return call->args[1];
}

const struct diversion identity_calls[] = {
    {.number = SYS_getpid, answer_getpid},
    {.number = SYS_getppid, answer_getpid},
    {.number = SYS_getpgrp, answer_getpid},
    {.number = SYS_getpgid, answer_getpid},
    {.number = SYS_getsid, answer_getpid},
    {.number = SYS_setsid, answer_getpid},
    {.number = SYS_getuid, answer_getuid},
    {.number = SYS_geteuid, answer_getuid},
    {.number = SYS_getgid, answer_getuid},
    {.number = SYS_getegid, answer_getuid},
    {.number = SYS_setfsuid, answer_getuid},
    {.number = SYS_setfsgid, answer_getuid},
    {.number = SYS_getresuid, answer_getresuid},
    {.number = SYS_getresgid, answer_getresuid},
    {.number = SYS_capget, answer_capget},
    {.number = SYS_uname, answer_uname},
    {.number = SYS_sysinfo, answer_sysinfo},
    {.number = SYS_getrusage, answer_getrusage},
    {.number = SYS_sched_getaffinity, answer_sched_getaffinity},
    {.number = SYS_times, answer_times},
    {.number = SYS_getcpu, answer_getcpu},
    {.number = SYS_getpriority, answer_getpriority},
    {.number = SYS_sched_getparam, answer_sched_getparam},
    {.number = SYS_sched_getscheduler, succeed},
    {.number = SYS_ioprio_get, succeed},
    {.number = SYS_mincore, answer_mincore},
    {.number = SYS_prlimit64, answer_prlimit},
    {.number = SYS_getrlimit, answer_prlimit},
    {.number = SYS_getrandom, answer_getrandom},
    /* A server that hardens or tunes itself carries on as if it had. */
    {.number = SYS_getgroups, succeed},
    {.number = SYS_setgroups, succeed},
    {.number = SYS_setuid, succeed},
    {.number = SYS_setgid, succeed},
    {.number = SYS_setreuid, succeed},
    {.number = SYS_setregid, succeed},
    {.number = SYS_setresuid, succeed},
    {.number = SYS_setresgid, succeed},
    {.number = SYS_setpgid, succeed},
    {.number = SYS_setrlimit, succeed},
    {.number = SYS_setpriority, answer_setpriority},
    {.number = SYS_sched_setaffinity, succeed},
    {.number = SYS_sched_setscheduler, succeed},
    {.number = SYS_sched_setparam, succeed},
    {.number = SYS_ioprio_set, succeed},
    {.number = SYS_prctl, succeed},
    {.number = SYS_seccomp, succeed},
    {.number = SYS_capset, succeed},
    {.number = SYS_mlock, succeed},
    {.number = SYS_mlock2, succeed},
    {.number = SYS_mlockall, succeed},
    {.number = SYS_munlock, succeed},
    {.number = SYS_munlockall, succeed},
    {0},
};
