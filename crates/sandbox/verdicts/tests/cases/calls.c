/* Calls that succeed on a real machine. A request is the line of a case, and the index to write at if that
 * succeeds, and if it fails. */
#include <errno.h>
#include <fcntl.h>
#include <linux/netlink.h>
#include <linux/random.h>
#include <net/if.h>
#include <netdb.h>
#include <pthread.h>
#include <pwd.h>
#include <sched.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <syslog.h>
#include <unistd.h>

static void *idle(void *unused) { return unused; }

#define CASE(...) case __LINE__: return ({ __VA_ARGS__; });
#define WORKS CASE
#define REFUSED CASE

static int succeeds(int line) {
    int number = 0;
    switch (line) {
    WORKS(pthread_t thread; !pthread_create(&thread, 0, idle, 0) && !pthread_join(thread, 0))
    WORKS(struct sched_param it; !pthread_getschedparam(pthread_self(), &number, &it) && sched_get_priority_max(SCHED_RR) == 99)
    WORKS(struct statx it; !statx(AT_FDCWD, "/dev/null", 0, STATX_TYPE, &it) && S_ISCHR(it.stx_mode))
    WORKS(struct tms it; clock_t before = times(&it); sleep(2), times(&it) - before >= 200)
    WORKS(!getpriority(PRIO_PROCESS, 0) && getsid(0) > 0 && !mlock(&number, 1) && !munlock(&number, 1))
    WORKS(syslog(LOG_INFO, "text"), !isatty(1) && errno == ENOTTY)
    WORKS(getpwuid(getuid()) != NULL)
    WORKS(getxattr(".", "user.type", 0, 0) < 0 && errno == ENODATA && !flistxattr(1, 0, 0) && flistxattr(-1, 0, 0) < 0)
    WORKS(!mincore((void *)((long)&number & -4096), 1, (void *)&number) && number == 1 && mincore(0, 1, (void *)&number))
    WORKS(struct itimerval it; alarm(9), !getitimer(ITIMER_REAL, &it) && it.it_value.tv_sec >= 8 && alarm(0) == 9)
    WORKS(struct ifreq it = {"lo"}; !ioctl(socket(AF_INET, SOCK_DGRAM, 0), SIOCGIFADDR, &it) && it.ifr_addr.sa_data[2] == 127)
    WORKS(!sockatmark(socket(AF_INET, SOCK_STREAM, 0)) && syscall(SYS_setfsuid, -1) == getuid())
    WORKS(!syscall(SYS_ioprio_set, 1, 0, 0) && !sched_setscheduler(0, SCHED_BATCH, (void *)&number))
    REFUSED(!kill(getppid(), 0))
    REFUSED(socket(AF_UNIX, SOCK_SEQPACKET, 0) >= 0)
    REFUSED(socket(AF_NETLINK, SOCK_RAW, NETLINK_GENERIC) >= 0)
    REFUSED(struct sockaddr_un it = {AF_UNIX, "back-end"}; !connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&it, sizeof it))
    REFUSED(!ioctl(open("/dev/urandom", O_RDONLY), RNDGETENTCNT, &number))
    REFUSED(void *list; size_t size; !syscall(SYS_get_robust_list, 0, &list, &size))
    REFUSED(if (!fork()) _exit(syscall(SYS_personality, 0)); wait(&number) > 0 && !number)
    REFUSED(while (number < 1100 && !close(memfd_create("", 0))) number++; number == 1100)
    }
    return 1;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    volatile char name[8];
    return name[data[succeeds(*data) ? 1 : 2]] = 1;
}
