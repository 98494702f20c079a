/* The system calls with which a server sets itself up and sends its replies. Any call that is defined
 * nowhere ends the replay when it is reached: see instrument/system.rs. */
#include <cordon_files.h>
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <pwd.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

/* These need not match the headers' declarations, since a call of any type reaches its function. */
#define DEFINE(name, ...) long stands_for_##name(__VA_ARGS__) __asm__(#name); long stands_for_##name(__VA_ARGS__)
#define GIVES(value, name) DEFINE(name, void) { return value; }
#define SUCCEEDS(name) GIVES(0, name)

/* ---- Settings that nothing here depends on ---- */

SUCCEEDS(setuid) SUCCEEDS(seteuid) SUCCEEDS(setreuid) SUCCEEDS(setresuid) SUCCEEDS(initgroups)
SUCCEEDS(setgid) SUCCEEDS(setegid) SUCCEEDS(setregid) SUCCEEDS(setresgid) SUCCEEDS(setgroups)
SUCCEEDS(setpgid) SUCCEEDS(setpriority) SUCCEEDS(getpriority) SUCCEEDS(nice) SUCCEEDS(sched_setaffinity)
SUCCEEDS(getgroups) SUCCEEDS(sigaltstack) SUCCEEDS(setitimer) SUCCEEDS(timerfd_settime)
SUCCEEDS(mlock) SUCCEEDS(munlock) SUCCEEDS(mlockall) SUCCEEDS(msync)
SUCCEEDS(posix_fadvise) SUCCEEDS(posix_fadvise64) SUCCEEDS(flock) SUCCEEDS(fdatasync)
SUCCEEDS(chmod) SUCCEEDS(chown) SUCCEEDS(fchmod) SUCCEEDS(fchown) SUCCEEDS(utimes)
SUCCEEDS(epoll_ctl)
GIVES(1, getppid) GIVES(PROCESS_ID, gettid) GIVES(PROCESS_ID, getpgrp) GIVES(PROCESS_ID, setsid)
GIVES(1, getgid) GIVES(1, getegid)
GIVES(1, get_nprocs) GIVES(65536, getdtablesize)

DEFINE(umask, int mask) {
    static int current = 022;
    int old = current;
    return current = mask & 0777, old;
}

DEFINE(prctl, int option) {
    int only_sets = option == PR_SET_NAME || option == PR_SET_DUMPABLE || option == PR_SET_KEEPCAPS
        || option == PR_SET_PDEATHSIG || option == PR_SET_NO_NEW_PRIVS || option == PR_SET_THP_DISABLE;
    if (!only_sets) cordon_unsupported();
    return 0;
}

/* ---- Locks, which one thread never has to wait for ---- */

SUCCEEDS(pthread_attr_init) SUCCEEDS(pthread_attr_destroy) SUCCEEDS(pthread_attr_setstacksize)
SUCCEEDS(pthread_attr_setdetachstate) SUCCEEDS(pthread_detach) SUCCEEDS(pthread_setname_np)
SUCCEEDS(pthread_setcancelstate) SUCCEEDS(pthread_setcanceltype) SUCCEEDS(pthread_atfork)
SUCCEEDS(pthread_cond_init) SUCCEEDS(pthread_cond_destroy) SUCCEEDS(pthread_cond_signal)
SUCCEEDS(pthread_cond_broadcast) SUCCEEDS(pthread_spin_init) SUCCEEDS(pthread_spin_destroy)
SUCCEEDS(pthread_spin_lock) SUCCEEDS(pthread_spin_unlock) SUCCEEDS(sem_init) SUCCEEDS(sem_destroy) SUCCEEDS(sem_post)
DEFINE(pthread_attr_getstacksize, void *attributes, size_t *size) { return *size = 8 << 20, 0; }

/* ---- The server's identity and environment ---- */

static char *no_words[1];
char *program_invocation_name = "service", *program_invocation_short_name = "service";
/* instrument/system.rs makes stubs only for functions, so the variables that go with those
 * functions are defined here. */
char *optarg, *tzname[2] = {"UTC", "UTC"};
int optind = 1, opterr = 1, optopt, daylight;
const struct in6_addr in6addr_any = IN6ADDR_ANY_INIT, in6addr_loopback = IN6ADDR_LOOPBACK_INIT;

int gethostname(char *to, size_t room) { return strncpy(to, "localhost", room), 0; }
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
    if (resource == RLIMIT_STACK && from[0] > 8 << 20) cordon_diverge("a stack of more than 8 MB");
    return limits[resource] = (typeof(*limits)){1, from[0], from[1]}, 0;
}
DEFINE(getrlimit64, int resource, rlim_t to[2]) { return stands_for_getrlimit(resource, to); }
DEFINE(setrlimit64, int resource, const rlim_t from[2]) { return stands_for_setrlimit(resource, from); }

unsigned long getauxval(unsigned long type) {
    if (type != AT_PAGESZ && type != AT_SECURE) cordon_unsupported();
    return type == AT_PAGESZ ? 4096 : 0;
}

/* Portable programs use `syscall` for calls that are newer than their C library. */
DEFINE(syscall, long number, void *to, size_t size) {
    if (number == SYS_getrandom) return getrandom(to, size, 0);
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

/* Every user and group that start-up asks for exists, and is the one that the server runs as. The
 * sandbox cannot know whether one that a request names does. */
static struct passwd user = {"service", "x", 1, 1, "", "/", "/bin/false"};
static struct group group = {"service", "x", 1, no_words};
static void *account(void *own, int is_own) {
    if (!is_own && !cordon_is_starting()) cordon_diverge("looking up a user or a group");
    return own;
}
struct passwd *getpwnam(const char *name) { return account(&user, 0); }
struct passwd *getpwuid(uid_t id) { return account(&user, id == 1); }
struct group *getgrnam(const char *name) { return account(&group, 0); }
struct group *getgrgid(gid_t id) { return account(&group, id == 1); }

/* ---- Sockets. Each is like /dev/null, and both of its ends are on the loopback address ---- */

/* These calls succeed only during start-up, when a server makes sockets and threads for later use.
 * The sockets stay silent and the threads never run. A request that makes one expects a response,
 * which the sandbox cannot give. */
#define AT_START_UP(value, name, ...) \
    DEFINE(name, __VA_ARGS__) { if (!cordon_is_starting()) cordon_unsupported(); return value; }

static int new_socket(void) { return open("/dev/null", O_RDWR); }
static int new_pair(int ends[2]) { return ends[0] = new_socket(), ends[1] = new_socket(), 0; }
AT_START_UP(new_socket(), socket, void)
AT_START_UP(new_socket(), eventfd, void)
AT_START_UP(new_socket(), signalfd, void)
AT_START_UP(new_socket(), timerfd_create, void)
AT_START_UP(new_socket(), epoll_create, void)
AT_START_UP(new_socket(), epoll_create1, void)
AT_START_UP(new_pair(ends), socketpair, int family, int type, int protocol, int ends[2])
AT_START_UP(new_pair(ends), pipe, int ends[2])
AT_START_UP(new_pair(ends), pipe2, int ends[2])
AT_START_UP(0, bind, void)
AT_START_UP(0, listen, void)
AT_START_UP(0, epoll_wait, void)
AT_START_UP((*thread = 2, 0), pthread_create, unsigned long *thread)

DEFINE(getsockname, int socket, void *to, socklen_t *room) {
    struct sockaddr_in address = {AF_INET, htons(40000), {htonl(INADDR_LOOPBACK)}};
    memcpy(to, &address, *room < sizeof address ? *room : sizeof address);
    return *room = sizeof address, 0;
}
DEFINE(getpeername, int socket, void *to, socklen_t *room) { return stands_for_getsockname(socket, to, room); }
int getsockopt(int socket, int level, int option, void *to, socklen_t *room) {
    int is_buffer = option == SO_SNDBUF || option == SO_RCVBUF;
    if (level != SOL_SOCKET || *room < sizeof(int) || !(is_buffer || option == SO_ERROR || option == SO_TYPE)) cordon_unsupported();
    *(int *)to = is_buffer ? 212992 : option == SO_TYPE ? SOCK_STREAM : 0;
    return *room = sizeof(int), 0;
}
int ioctl(int descriptor, unsigned long request, ...) {
    if (request == TIOCGWINSZ || request == TCGETS) return errno = ENOTTY, -1;
    if (request != FIONBIO && request != FIOASYNC && request != FIOCLEX) cordon_unsupported();
    return 0;
}

static long on_socket(int socket) { return __cordon_is_closed(socket) ? errno = EBADF, -1 : 0; }
DEFINE(setsockopt, int socket) { return on_socket(socket); }
DEFINE(shutdown, int socket) { return on_socket(socket); }
DEFINE(send, int socket, const void *from, size_t size) { return on_socket(socket) ? -1 : (cordon_read(from, size), size); }
DEFINE(sendto, int socket, const void *from, size_t size) { return stands_for_send(socket, from, size); }
DEFINE(sendfile, int socket, int file, long *offset, size_t size) { return offset && (*offset += size), size; }
DEFINE(sendfile64, int socket, int file, long *offset, size_t size) { return stands_for_sendfile(socket, file, offset, size); }
ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
    size_t total = 0;
    if (on_socket(socket)) return -1;
    for (size_t part = 0; part < message->msg_iovlen; part++)
        total += stands_for_send(socket, message->msg_iov[part].iov_base, message->msg_iov[part].iov_len);
    return total;
}
