/* The system calls with which a server sets itself up. Any call that is defined nowhere
 * ends the replay when it is reached: see instrument/system.rs. */
#include <cordon.h>
#include <arpa/inet.h>
#include <errno.h>
#include <grp.h>
#include <pwd.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#define GIVES(value, name) DEFINE(name, void) { return value; }
#define SUCCEEDS(name) GIVES(0, name)

GIVES(1, getppid) GIVES(PROCESS_ID, gettid) GIVES(PROCESS_ID, getpgrp)
GIVES(OWN_ID, getgid) GIVES(OWN_ID, getegid) GIVES(0, getgroups)
GIVES(1, get_nprocs) GIVES(65536, getdtablesize)

/* ---- Settings. A server's succeed, or it would not have started, and no call can read them back ---- */

#define SETTING(value, name) DEFINE(name, void) { return cordon_require_start_up(), value; }
SETTING(0, initgroups) SETTING(0, setgroups) SETTING(0, setpgid) SETTING(PROCESS_ID, setsid)
SETTING(0, setpriority) SETTING(0, sched_setaffinity) SETTING(0, mlockall)

/* These would have to return the earlier setting. */
DEFINE(sigaltstack, void *stack, void *old) { return old ? cordon_unsupported() : cordon_require_start_up(), 0; }
DEFINE(timerfd_settime, int timer, int flags, void *times, void *old) { return old ? cordon_unsupported() : cordon_require_start_up(), 0; }

int __cordon_require_own(unsigned user, unsigned group) {
    if ((user != OWN_ID && user != -1) || (group != OWN_ID && group != -1)) cordon_diverge("changing to another user or group");
    return 0;
}
#define SETS_IDS(kind) \
    DEFINE(set##kind, int id) { return __cordon_require_own(id, id); } \
    DEFINE(sete##kind, int id) { return __cordon_require_own(id, id); } \
    DEFINE(setre##kind, int real, int effective) { return __cordon_require_own(real, effective); } \
    DEFINE(setres##kind, int real, int effective, int saved) { return __cordon_require_own(real, effective), __cordon_require_own(saved, saved); }
SETS_IDS(uid) SETS_IDS(gid)

DEFINE(prctl, int option) {
    int only_sets = option == PR_SET_NAME || option == PR_SET_DUMPABLE || option == PR_SET_KEEPCAPS
        || option == PR_SET_PDEATHSIG || option == PR_SET_NO_NEW_PRIVS || option == PR_SET_THP_DISABLE;
    if (!only_sets) cordon_unsupported();
    return 0;
}

/* ---- Threads. One that start-up makes has not yet had its turn when a request runs ---- */

DEFINE(pthread_create, unsigned long *thread) {
    static unsigned long count = 1;
    return cordon_require_start_up(), *thread = ++count, 0;
}
SUCCEEDS(pthread_attr_destroy) SUCCEEDS(pthread_attr_setdetachstate) SUCCEEDS(pthread_detach) SUCCEEDS(pthread_atfork)
SUCCEEDS(pthread_cond_init) SUCCEEDS(pthread_cond_destroy) SUCCEEDS(pthread_cond_signal)
SUCCEEDS(pthread_cond_broadcast) SUCCEEDS(pthread_spin_init) SUCCEEDS(pthread_spin_destroy)
SUCCEEDS(pthread_spin_lock) SUCCEEDS(pthread_spin_unlock) SUCCEEDS(sem_init) SUCCEEDS(sem_destroy) SUCCEEDS(sem_post)
DEFINE(pthread_setname_np, long thread, const char *name) { return strlen(name) > 15 ? ERANGE : 0; }

/* Of a thread's attributes, only the size of its stack can be read back. */
DEFINE(pthread_attr_init, size_t *attributes) { return *attributes = 8 << 20, 0; }
DEFINE(pthread_attr_setstacksize, size_t *attributes, size_t size) { return size < 16384 ? EINVAL : (*attributes = size, 0); }
DEFINE(pthread_attr_getstacksize, size_t *attributes, size_t *size) { return *size = *attributes, 0; }

#define SWITCH(name) \
    DEFINE(name, unsigned new, int *old) { \
        static int current; \
        if (new > 1) return EINVAL; \
        if (old) *old = current; \
        return current = new, 0; \
    }
SWITCH(pthread_setcancelstate) SWITCH(pthread_setcanceltype)

/* ---- The server's identity and environment ---- */

static char *no_words[1];
char *program_invocation_name = "service", *program_invocation_short_name = "service";
/* instrument/system.rs makes stubs only for functions, so the variables that go with those
 * functions are defined here. */
char *optarg, *tzname[2] = {"UTC", "UTC"};
int optind = 1, opterr = 1, optopt, daylight;
const struct in6_addr in6addr_any = IN6ADDR_ANY_INIT, in6addr_loopback = IN6ADDR_LOOPBACK_INIT;

int gethostname(char *to, size_t room) {
    memcpy(to, "localhost", room < 10 ? room : 10);
    return room < 10 ? errno = ENAMETOOLONG, -1 : 0;
}
int uname(struct utsname *to) { return *to = (struct utsname){"Linux", "localhost", "6.1.0", "#1", "x86_64"}, 0; }

/* The limits that the program has set. */
static struct { int is_set; rlim_t soft, hard; } limits[RLIM_NLIMITS];
DEFINE(getrlimit, unsigned resource, rlim_t to[2]) {
    if (resource >= RLIM_NLIMITS) return errno = EINVAL, -1;
    if (limits[resource].is_set) return to[0] = limits[resource].soft, to[1] = limits[resource].hard, 0;
    int is_counted = resource == RLIMIT_NOFILE || resource == RLIMIT_NPROC;
    return to[0] = to[1] = resource == RLIMIT_STACK ? 8 << 20 : is_counted ? 65536 : (rlim_t)-1, 0;
}
DEFINE(setrlimit, unsigned resource, const rlim_t from[2]) {
    if (resource >= RLIM_NLIMITS || from[0] > from[1]) return errno = EINVAL, -1;
    /* Nothing here enforces a limit, and a request might rely on that. */
    if (!cordon_is_starting()) cordon_diverge("setting a limit during a request");
    if (resource == RLIMIT_STACK && from[0] > 8 << 20) cordon_diverge("a stack of more than 8 MB");
    return limits[resource] = (typeof(*limits)){1, from[0], from[1]}, 0;
}

unsigned long getauxval(unsigned long type) {
    if (type != AT_PAGESZ && type != AT_SECURE) cordon_unsupported();
    return type == AT_PAGESZ ? 4096 : 0;
}

/* Portable programs use `syscall` for calls that are newer than their C library. */
DEFINE(syscall, long number, void *to, size_t size, unsigned flags) {
    if (number == SYS_getrandom) return getrandom(to, size, flags);
    if (number != SYS_gettid) cordon_unsupported();
    return stands_for_gettid();
}

/* Describes a machine with one processor and 8 GB of memory. */
long sysconf(int name) {
    switch (name) {
    case _SC_LEVEL1_DCACHE_LINESIZE: return 64;
    case _SC_CLK_TCK: return 100;
    case _SC_IOV_MAX: case _SC_GETPW_R_SIZE_MAX: case _SC_GETGR_R_SIZE_MAX: return 1024;
    case _SC_PAGESIZE: return 4096;
    case _SC_OPEN_MAX: return 65536;
    case _SC_PHYS_PAGES: case _SC_AVPHYS_PAGES: return 2 << 20;
    case _SC_NPROCESSORS_CONF: case _SC_NPROCESSORS_ONLN: return 1;
    case _SC_HOST_NAME_MAX: return 64;
    case _SC_LINE_MAX: return 2048;
    case _SC_NGROUPS_MAX: return 65536;
    default: cordon_unsupported();
    }
}

/* Every name that start-up asks for is that of the server's own user or group. The sandbox cannot know
 * whether any other exists. */
static struct passwd user = {"service", "x", OWN_ID, OWN_ID, "", "/", "/bin/false"};
static struct group group = {"service", "x", OWN_ID, no_words};
static void *account(void *own, int is_own) {
    if (!is_own) cordon_diverge("looking up a user or a group");
    return own;
}
struct passwd *getpwnam(const char *name) { return user.pw_name = strdup(name), account(&user, cordon_is_starting()); }
struct passwd *getpwuid(uid_t id) { return account(&user, id == OWN_ID); }
struct group *getgrnam(const char *name) { return group.gr_name = strdup(name), account(&group, cordon_is_starting()); }
struct group *getgrgid(gid_t id) { return account(&group, id == OWN_ID); }
