/* Each call that the replay library answers, by its number, with its results and its usual errors. `fidelity.rs` checks
 * that none is left out. A case starts in a new folder, with the file `a` open as `file`, and `gone` deleted. */
#include <dirent.h>
#include <fcntl.h>
#include <ftw.h>
#include <linux/capability.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/times.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <threads.h>
#include <time.h>
#include <unistd.h>

#ifndef FOLLOWS
#include "harness.h"
#endif

#define CALL(name, ...) syscall(SYS_##name, ##__VA_ARGS__, 0L, 0L, 0L, 0L, 0L, 0L)
#define IS(call, result) CHECK((call) == (result))
#define OK(call) CHECK((call) >= 0)
#define NO(call, error) CHECK((call) == -1 && errno == error)
#define HERE AT_FDCWD
#define CLOSED 900
#define MS(count) (&(struct timespec){0, (count) * 1000000L})
#define ONCE(ms) (&(struct itimerspec){.it_value = *MS(ms)})
#define SET(signal) (&(uint64_t){1UL << ((signal) - 1)})
#define IN_CHILD(...) if (!(child = fork())) { __VA_ARGS__; _exit(0); } CHECK(waitpid(child, &n, 0) == child && !n)
#define NO_TIME (&(struct timespec){0, -1})

static int file, watcher, pair[2], ends[2], n, child, tcp, udp;
static char out[4096], folder[64], *memory;
static struct stat it;
static struct sockaddr_in here;
static volatile siginfo_t heard;
static siginfo_t about;
static struct itimerspec left;

static void hear(int number, siginfo_t *details, void *context) { heard = *details; }
static void listen_for(int number) { heard.si_signo = 0, sigaction(number, &(struct sigaction){.sa_sigaction = hear, .sa_flags = SA_SIGINFO}, 0); }
static void tell(union sigval value) { write(ends[1], &value.sival_int, 4); }
static int remove_one(const char *path, const struct stat *status, int kind, struct FTW *walk) { return remove(path); }
static socklen_t *room(socklen_t size) { static socklen_t kept; return kept = size, &kept; }

int LLVMFuzzerInitialize(int *count, char ***words) {
    watcher = CALL(inotify_init1, IN_NONBLOCK), OK(CALL(inotify_init)), IS(CALL(inotify_add_watch, watcher, "/dev/null", IN_DELETE_SELF), 1);
    return 0;
}

static void run_case(int line) {
    switch (line) {
    FOLLOWS(OK(CALL(open, "a", O_RDONLY)), NO(CALL(open, "gone", O_RDONLY), ENOENT), NO(CALL(openat, HERE, "a", O_CREAT | O_EXCL, 0600), EEXIST), NO(CALL(open, "", 0), ENOENT))
    FOLLOWS(NO(CALL(openat, CLOSED, "a", 0), EBADF), NO(CALL(openat, file, "a", 0), ENOTDIR), NO(CALL(open, "a/", 0), ENOTDIR), NO(CALL(open, ".", O_WRONLY), EISDIR))
    STOPS(NO(CALL(open, "a/b", 0), ENOTDIR), NO(CALL(stat, "a/b", &it), ENOTDIR))
    FOLLOWS(NO(CALL(creat, "a/b", 0600), ENOTDIR), NO(CALL(creat, "gone/b", 0600), ENOENT))
    FOLLOWS(NO(CALL(open, ".", O_CREAT, 0600), EISDIR))
    FOLLOWS(NO(CALL(open, "b/", O_CREAT | O_WRONLY, 0600), EISDIR))
    FOLLOWS(n = CALL(open, "a", O_WRONLY | O_APPEND), write(n, "x", 1), OK(CALL(fstat, file, &it)), IS(it.st_size, 5), NO(read(n, out, 1), EBADF), OK(CALL(creat, "a", 0)), IS(lseek(file, 0, SEEK_END), 0))
    FOLLOWS(OK(CALL(stat, "a", &it)), CHECK(it.st_size == 4 && it.st_mode == (S_IFREG | 0600) && it.st_nlink == 1 && it.st_uid == geteuid()), NO(CALL(lstat, "gone", &it), ENOENT), NO(CALL(fstat, CLOSED, &it), EBADF))
    FOLLOWS(OK(CALL(newfstatat, HERE, "", &it, AT_EMPTY_PATH)), CHECK(S_ISDIR(it.st_mode)))
    FOLLOWS(struct statx x; OK(CALL(statx, file, "", AT_EMPTY_PATH, STATX_SIZE, &x)), IS(x.stx_size, 4), NO(CALL(statx, HERE, "gone", 0, 0, &x), ENOENT))
    FOLLOWS(struct stat other; mkdir("b", 0700), mkdir("c", 0700), stat("b", &it), stat("c", &other), CHECK(it.st_ino != other.st_ino), fstat(open("b", 0), &other), IS(it.st_ino, other.st_ino))
    FOLLOWS(OK(CALL(access, "a", R_OK | W_OK)), NO(CALL(faccessat, HERE, "a", X_OK), EACCES), NO(CALL(faccessat2, HERE, "gone", F_OK, 0), ENOENT))
    FOLLOWS(NO(CALL(readlink, "a", out, 9), EINVAL), NO(CALL(readlinkat, HERE, "gone", out, 9), ENOENT), IS(CALL(readlink, "/proc/self/exe", out, 1), 1))
    FOLLOWS(OK(CALL(symlink, "a", "b")), NO(CALL(symlinkat, "a", HERE, "b"), EEXIST), IS(readlink("b", out, 9), 1), OK(lstat("b", &it)), CHECK(S_ISLNK(it.st_mode) && it.st_size == 1), IS(read(open("b", 0), out, 9), 4))
    FOLLOWS(symlink("a", "b"), NO(open("b", O_NOFOLLOW), ELOOP), OK(rename("b", "c")), OK(stat("c", &it)), IS(it.st_size, 4), OK(unlink("c")), OK(access("a", F_OK)), symlink("gone", "d"), NO(stat("d", &it), ENOENT))
    FOLLOWS(mkdir("b", 0700), mkdir("b/c", 0700), symlink("b/c", "d"), symlink(folder, "b/e"), OK(access("d/../e/a", F_OK)), OK(chdir("d")), CHECK(strstr(getcwd(out, 99), "/b/c")))
    FOLLOWS(IS(CALL(getcwd, out, 99), (long)strlen(folder) + 1), NO(CALL(getcwd, out, 2), ERANGE), NO(CALL(chdir, "a"), ENOTDIR), NO(CALL(fchdir, file), ENOTDIR), NO(CALL(chroot, "gone"), ENOENT))
    FOLLOWS(OK(CALL(mkdir, "b", 0700)), NO(CALL(mkdirat, HERE, "a", 0700), EEXIST), NO(CALL(rmdir, "a"), ENOTDIR), NO(CALL(unlink, "b"), EISDIR), OK(CALL(unlinkat, HERE, "b", AT_REMOVEDIR)), NO(rmdir(folder), ENOTEMPTY))
    FOLLOWS(OK(CALL(rename, "a", "b")), NO(CALL(renameat, HERE, "a", HERE, "c"), ENOENT), OK(CALL(link, "b", "a")), NO(CALL(linkat, HERE, "a", HERE, "b"), EEXIST), NO(CALL(renameat2, HERE, "a", HERE, "b", RENAME_NOREPLACE), EEXIST))
    FOLLOWS(link("a", "b"), stat("a", &it), IS(it.st_nlink, 2), unlink("a"), fstat(file, &it), IS(it.st_nlink, 1))
    FOLLOWS(unlink("a"), fstat(file, &it), IS(it.st_nlink, 0))
    FOLLOWS(OK(CALL(truncate, "a", 2L)), IS(lseek(file, 0, SEEK_END), 2), NO(CALL(truncate, ".", 0L), EISDIR), NO(CALL(truncate, "a", -1L), EINVAL))
    FOLLOWS(long listed, entries = 0; for (n = open(".", 0); (listed = CALL(getdents64, n, out, sizeof out)) > 0;) for (long at = 0; at < listed; at += ((struct dirent *)(out + at))->d_reclen) entries++; IS(entries, 3), NO(CALL(getdents64, file, out, 999), ENOTDIR))
    FOLLOWS(struct statfs x; OK(CALL(statfs, ".", &x)), CHECK(x.f_bsize && x.f_bavail), NO(CALL(fstatfs, CLOSED, &x), EBADF), NO(CALL(statfs, "gone", &x), ENOENT))
    FOLLOWS(OK(CALL(ioctl, file, FIONCLEX)), NO(CALL(ioctl, file, TIOCGWINSZ, out), ENOTTY), write(ends[1], "ab", 2), OK(CALL(ioctl, ends[0], FIONREAD, &n)), IS(n, 2), NO(CALL(ioctl, CLOSED, TIOCGWINSZ, out), EBADF))
    FOLLOWS(IS(CALL(fcntl, file, F_DUPFD, 500), 500), IS(CALL(fcntl, file, F_GETFL) & O_ACCMODE, O_RDWR), OK(CALL(close, 500)), NO(CALL(close, 1500), EBADF), dup2(1, 500), OK(CALL(close_range, 500, ~0U, 0)), NO(close(500), EBADF))
    FOLLOWS(OK(CALL(flock, file, LOCK_EX)), NO(CALL(flock, open("a", 0), LOCK_SH | LOCK_NB), EAGAIN), NO(CALL(flock, file, 0), EINVAL), CALL(umask, 077), IS(CALL(umask, 022), 077))
    FOLLOWS(OK(CALL(fsync, file)), NO(CALL(fdatasync, ends[0]), EINVAL), OK(CALL(sync_file_range, file)), NO(CALL(syncfs, CLOSED), EBADF), NO(CALL(readahead, CLOSED), EBADF), OK(CALL(fadvise64, file)))
    FOLLOWS(OK(CALL(chmod, "a", 0640)), OK(CALL(fchmodat, HERE, "a", 0644)), OK(CALL(fchmod, file, 0604)), stat("a", &it), IS(it.st_mode & 0777, 0604), NO(CALL(chmod, "gone", 0), ENOENT))
    FOLLOWS(OK(CALL(chown, "a", -1, -1)), NO(CALL(lchown, "gone", -1, -1), ENOENT), NO(CALL(fchown, CLOSED, -1, -1), EBADF), OK(CALL(fchownat, HERE, "a", -1, -1, 0)), OK(CALL(fchownat, file, "", -1, -1, AT_EMPTY_PATH)))
    FOLLOWS(OK(CALL(utimensat, HERE, "a", 0L, 0)), OK(CALL(utimensat, file, 0L, 0L, 0)), NO(CALL(utimensat, HERE, "gone", 0L, 0), ENOENT))
    FOLLOWS(OK(utimensat(HERE, "a", (struct timespec[]){{7}, {7}}, 0)), stat("a", &it), IS(it.st_mtime, 7))
    FOLLOWS(CHECK(CALL(getxattr, "a", "user.x") < 0 && CALL(lgetxattr, "a", "user.x") < 0 && CALL(fgetxattr, file, "user.x") < 0), OK(CALL(listxattr, "a")), NO(CALL(llistxattr, "gone"), ENOENT), NO(CALL(flistxattr, CLOSED), EBADF))
    FOLLOWS(IS(CALL(getpid), CALL(gettid)), CHECK(CALL(getppid) != getpid()), IS(CALL(getpgrp), CALL(getpgid, 0)); IN_CHILD(OK(CALL(setpgid, 0, 0)), IS(getpgrp(), getpid()), NO(CALL(setsid), EPERM), OK(CALL(getsid, 0))))
    FOLLOWS(NO(CALL(wait4, -1, &n, WNOHANG), ECHILD), NO(CALL(waitid, P_ALL, 0, &about, WEXITED), ECHILD); if (!(child = CALL(fork))) CALL(exit_group, 3); IS(CALL(wait4, child, &n), child), IS(n, 3 << 8))
    FOLLOWS(if (!(child = CALL(clone, SIGCHLD))) _exit(0); IS(wait(0), child); if (!(child = vfork())) _exit(0); IS(wait(0), child), OK(CALL(unshare, 0)))
    FOLLOWS(NO(clone((void *)atoi, NULL, SIGCHLD, "7"), EINVAL))
    FOLLOWS(if (!(child = fork())) pause(); OK(setpgid(child, child)), n = getpgid(child), kill(child, SIGKILL), wait(0), IS(n, child))
    STOPS(NO(CALL(execve, "a", (char *[]){"a", 0}, 0L), EACCES))
    FOLLOWS(listen_for(SIGUSR1), OK(CALL(kill, getpid(), SIGUSR1)), CHECK(heard.si_pid == getpid() && heard.si_code == SI_USER && heard.si_uid == getuid()), OK(CALL(tgkill, getpid(), gettid(), SIGUSR1)), IS(heard.si_code, SI_TKILL), NO(kill(getpid(), 99), EINVAL))
    FOLLOWS(NO(CALL(rt_sigaction, SIGKILL, out, 0L, 8L), EINVAL), NO(CALL(rt_sigprocmask, 9, SET(1), 0L, 8L), EINVAL), OK(CALL(rt_sigprocmask, SIG_BLOCK, SET(SIGUSR2), 0L, 8L)), raise(SIGUSR2), IS(CALL(rt_sigtimedwait, SET(SIGUSR2), &about, 0L, 8L), SIGUSR2), NO(CALL(rt_sigtimedwait, SET(SIGUSR2), 0L, MS(1), 8L), EAGAIN))
    FOLLOWS(CALL(rt_sigprocmask, SIG_BLOCK, SET(SIGUSR2), 0L, 8L), raise(SIGUSR2), IS(read(CALL(signalfd4, -1, SET(SIGUSR2), 8L, 0), out, 999), 128), IS(((struct signalfd_siginfo *)out)->ssi_pid, (unsigned)getpid()))
    FOLLOWS(struct utsname x; OK(CALL(uname, &x)), CHECK(!strcmp(x.sysname, "Linux") && *x.nodename); struct sysinfo y; OK(CALL(sysinfo, &y)), CHECK(y.totalram >= y.freeram && y.mem_unit), OK(sysinfo(&y)))
    FOLLOWS(CHECK(sysconf(_SC_PHYS_PAGES) == get_phys_pages() && get_avphys_pages() > 0 && get_avphys_pages() <= get_phys_pages()), CHECK(!secure_getenv("CORDON_NO_SUCH") && !getenv("")))
    FOLLOWS(struct rusage x; OK(CALL(getrusage, RUSAGE_THREAD, &x)), NO(CALL(getrusage, 9, &x), EINVAL), CHECK(CALL(times) != -1), OK(CALL(getcpu, &n)), OK(sched_getcpu()), OK(getcpu(0, 0)))
    FOLLOWS(cpu_set_t x; CHECK(CALL(sched_getaffinity, 0, sizeof x, &x) > 0), OK(sched_getaffinity(0, sizeof x, &x)), OK(CALL(sched_setaffinity, 0, sizeof x, &x)), NO(CALL(sched_getaffinity, 0, 1L, &x), EINVAL))
    FOLLOWS(IN_CHILD(cpu_set_t x = {0}; NO(sched_setaffinity(0, sizeof x, &x), EINVAL)))
    FOLLOWS(IN_CHILD(OK(CALL(setpriority, PRIO_PROCESS, 0, 19)), IS(CALL(getpriority, PRIO_PROCESS, 0), 1), NO(CALL(getpriority, 9, 0), EINVAL)))
    FOLLOWS(IN_CHILD(OK(CALL(sched_setscheduler, 0, SCHED_BATCH, &(int){0})), IS(CALL(sched_getscheduler, 0), SCHED_BATCH), OK(CALL(sched_setparam, 0, &(int){0})), OK(CALL(sched_getparam, 0, &n)), IS(n, 0), OK(CALL(ioprio_set, 1, 0, 0)), OK(CALL(ioprio_get, 1, 0))))
    FOLLOWS(memory = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), OK(CALL(mlock, memory, 1L)), OK(CALL(mincore, memory, 1L, out)), IS(*out & 1, 1), OK(CALL(munlock, memory, 1L)), OK(CALL(mlock2, memory, 1L)), OK(CALL(munlockall)), NO(CALL(mlockall, 0), EINVAL))
    FOLLOWS(IS(CALL(getrandom, out, 9L), 9), IS(getrandom(out, 99, GRND_NONBLOCK), 99), CHECK(memcmp(out, out + 40, 40)))
    FOLLOWS(srand(1), IS(rand(), 1804289383), srandom(1), IS(random(), 1804289383), srand48(1), IS(lrand48(), 89400484))
    FOLLOWS(NO(CALL(seccomp, SECCOMP_SET_MODE_FILTER, 0, 0L), EFAULT), NO(CALL(seccomp, SECCOMP_SET_MODE_STRICT, 1, 0L), EINVAL), NO(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, 0L), EFAULT))
    FOLLOWS(IN_CHILD(struct rlimit x; OK(CALL(setrlimit, RLIMIT_CORE, &(struct rlimit){0})), OK(CALL(getrlimit, RLIMIT_CORE, &x)), IS(x.rlim_max, 0), NO(CALL(prlimit64, 0, 99, 0L, &x), EINVAL), OK(CALL(prctl, PR_SET_NO_NEW_PRIVS, 1L)), NO(CALL(prctl, -1), EINVAL)))
    FOLLOWS(memory = (char *)CALL(mmap, 0L, 4096L, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0L), *memory = 'x', pread(file, out, 1, 0), IS(*out, 'x'), NO(CALL(mmap, 0L, 4096L, PROT_WRITE, MAP_SHARED, open("a", 0), 0L), EACCES))
    FOLLOWS(IS(CALL(dup2, file, file), file), NO(CALL(dup3, file, file, 0), EINVAL), NO(CALL(dup, CLOSED), EBADF), OK(CALL(pipe, ends)), OK(CALL(pipe2, ends, O_NONBLOCK)), NO(read(*ends, out, 1), EAGAIN))
    FOLLOWS(NO(CALL(epoll_create, 0), EINVAL), OK(CALL(epoll_create1, 0)), IS(read(CALL(eventfd, 3), out, 8), 8), NO(read(CALL(eventfd2, 0, O_NONBLOCK), out, 8), EAGAIN), IS(write(CALL(memfd_create, "a", 0), "x", 1), 1), NO(read(watcher, out, 999), EAGAIN))
    FOLLOWS(const int id = CALL(shmget, IPC_PRIVATE, 5000L, 0600); memory = (char *)CALL(shmat, id), OK(CALL(shmctl, id, IPC_RMID)); IN_CHILD(memory[4999] = 7); IS(memory[4999], 7), OK(CALL(shmdt, memory)), NO(shmdt(memory), EINVAL), NO(shmget(IPC_PRIVATE, 0, 0), EINVAL))
    FOLLOWS(struct shmid_ds x; const int key = 0x7c000000 + getpid(), id = shmget(key, 99, IPC_CREAT | 0600), again = shmget(key, 9, 0), third = shmget(key, 9, IPC_CREAT | IPC_EXCL); shmctl(id, IPC_STAT, &x), shmctl(id, IPC_RMID, 0), CHECK(id == again && third < 0 && x.shm_segsz == 99), NO(shmget(key, 9, 0), ENOENT))
    FOLLOWS(OK(CALL(bind, tcp, &here, 16)), OK(CALL(getsockname, tcp, &here, room(16))), CHECK(here.sin_port), NO(CALL(accept, tcp), EINVAL), OK(CALL(listen, tcp, 1)), NO(CALL(accept4, tcp), EAGAIN), NO(CALL(getpeername, tcp, out, room(16)), ENOTCONN))
    FOLLOWS(NO(CALL(accept, file), ENOTSOCK), NO(CALL(bind, file, &here, 16), ENOTSOCK), NO(CALL(listen, CLOSED), EBADF), NO(CALL(connect, file, &here, 16), ENOTSOCK), NO(CALL(listen, udp, 1), EOPNOTSUPP), OK(CALL(socket, AF_UNIX, SOCK_DGRAM)))
    FOLLOWS(OK(bind(udp, (void *)&here, 16)), NO(bind(udp, (void *)&here, 16), EINVAL), NO(bind(tcp, (void *)&here, 2), EINVAL))
    FOLLOWS(here.sin_port = htons(9), OK(CALL(connect, udp, &here, 16)), OK(getpeername(udp, (void *)&here, room(16))), IS(here.sin_port, htons(9)), OK(getsockname(udp, (void *)&here, room(16))), CHECK(here.sin_port))
    FOLLOWS(OK(CALL(setsockopt, tcp, SOL_SOCKET, SO_KEEPALIVE, &(int){1}, 4)), OK(CALL(getsockopt, tcp, SOL_SOCKET, SO_KEEPALIVE, &n, room(4))), IS(n, 1), NO(CALL(setsockopt, file, SOL_SOCKET, SO_KEEPALIVE, &n, 4), ENOTSOCK))
    FOLLOWS(OK(CALL(socketpair, AF_UNIX, SOCK_DGRAM, 0, pair)), IS(CALL(sendto, *pair, "abc", 3L), 3), IS(CALL(recvfrom, pair[1], out, 1L, MSG_PEEK | MSG_TRUNC), 3), IS(recv(pair[1], out, 2, 0), 2), NO(recv(pair[1], out, 2, MSG_DONTWAIT), EAGAIN))
    FOLLOWS(struct mmsghdr x = {{.msg_iov = &(struct iovec){out, 2}, .msg_iovlen = 1}}; IS(CALL(sendmsg, *pair, &x), 2), IS(CALL(recvmsg, pair[1], &x), 2), write(*pair, "a", 1), IS(CALL(recvmmsg, pair[1], &x, 1), 1), IS(x.msg_len, 1), NO(CALL(recvmsg, file, &x), ENOTSOCK))
    FOLLOWS(setsockopt(*pair, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 2000}, 16), NO(recv(*pair, out, 1, 0), EAGAIN), NO(read(*pair, out, 1), EAGAIN), NO(readv(*pair, &(struct iovec){out, 1}, 1), EAGAIN), write(pair[1], "a", 1), IS(read(*pair, out, 9), 1))
    FOLLOWS(struct timespec x; struct timeval y; OK(CALL(clock_gettime, CLOCK_REALTIME, &x)), OK(gettimeofday(&y, 0)), CHECK(y.tv_sec >= x.tv_sec && time(0) >= x.tv_sec - 1 && timespec_get(&x, TIME_UTC)), NO(clock_gettime(99, &x), EINVAL), NO(CALL(clock_gettime, 99, &x), EINVAL))
    FOLLOWS(n = CALL(timerfd_create, CLOCK_MONOTONIC, 0), OK(CALL(timerfd_settime, n, 0, ONCE(2))), IS(read(n, out, 8), 8), IS(*out, 1), OK(CALL(timerfd_gettime, n, &left)), IS(left.it_value.tv_nsec, 0), NO(timerfd_settime(n, 0, ONCE(-1), 0), EINVAL), NO(timerfd_gettime(file, &left), EINVAL))
    FOLLOWS(n = timerfd_create(CLOCK_MONOTONIC, 0), OK(timerfd_settime(dup(n), 0, ONCE(2), 0)), IS(read(n, out, 8), 8), NO(timerfd_gettime(CLOSED, &left), EBADF))
    FOLLOWS(struct itimerval x = {.it_value = {0, 2000}}; CALL(alarm, 90), OK(CALL(getitimer, ITIMER_REAL, &x)), CHECK(x.it_value.tv_sec > 9), listen_for(SIGALRM), x = (struct itimerval){{0, 2000}, {0, 2000}}, OK(CALL(setitimer, ITIMER_REAL, &x)), NO(CALL(pause), EINTR), alarm(0), NO(getitimer(9, &x), EINVAL))
    FOLLOWS(signal(SIGALRM, SIG_IGN), ualarm(1000, 0), OK(usleep(3000)))
    FOLLOWS(listen_for(SIGALRM), CALL(rt_sigprocmask, SIG_BLOCK, SET(SIGALRM), 0L, 8L), ualarm(1000, 0), OK(usleep(3000)), NO(CALL(rt_sigsuspend, SET(SIGUSR1), 8L), EINTR), IS(heard.si_signo, SIGALRM))
    FOLLOWS(OK(CALL(timer_create, CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &n)), OK(CALL(timer_settime, n, 0, &(struct itimerspec){.it_value = {90}})), OK(CALL(timer_gettime, n, &left)), CHECK(left.it_value.tv_sec > 9), IS(CALL(timer_getoverrun, n), 0), OK(CALL(timer_delete, n)), NO(CALL(timer_delete, n), EINVAL))
    FOLLOWS(timer_t x; listen_for(SIGUSR1), timer_create(CLOCK_REALTIME, &(struct sigevent){{.sival_ptr = out}, SIGUSR1}, &x), timer_settime(x, 0, &(struct itimerspec){*MS(2), *MS(2)}, 0), CHECK(sleep(20) && heard.si_code == SI_TIMER && heard.si_ptr == out), timer_delete(x))
    FOLLOWS(timer_t x; CALL(rt_sigprocmask, SIG_BLOCK, SET(40), 0L, 8L), timer_create(CLOCK_MONOTONIC, &(struct sigevent){{7}, 40}, &x), timer_settime(x, 0, ONCE(2), 0), read(CALL(signalfd4, -1, SET(40), 8L, 0), out, 128), IS(((struct signalfd_siginfo *)out)->ssi_int, 7))
    FOLLOWS(timer_t x; timer_create(CLOCK_MONOTONIC, &(struct sigevent){{7}, 0, SIGEV_THREAD, .sigev_notify_function = tell}, &x), timer_settime(x, 0, ONCE(2), 0), read(*ends, &n, 4), IS(n, 7))
    FOLLOWS(IS(CALL(getuid), CALL(geteuid)), IS(CALL(getgid), CALL(getegid)), IS(CALL(setfsuid, -1), geteuid()), IS(CALL(setfsgid, -1), getegid()), OK(CALL(getresuid, &n, &n, &n)), IS(n, (int)getuid()), OK(CALL(getresgid, &n, &n, &n)), IS(n, (int)getgid()))
    FOLLOWS(IN_CHILD(OK(CALL(setgid, getgid())), OK(CALL(setregid, -1, -1)), OK(CALL(setresgid, -1, getgid(), -1)), OK(CALL(setreuid, -1, -1)), OK(CALL(setresuid, -1, -1, -1)), NO(CALL(setuid, -1), EINVAL), OK(CALL(getgroups, 0))))
    FOLLOWS(IN_CHILD(if (!CALL(setgroups, 2, (int[]){7, 8})) NO(getgroups(1, (void *)out), EINVAL), IS(getgroups(9, (void *)out), 2), setuid(65534), NO(CALL(setgroups, 0), EPERM)))
    FOLLOWS(IN_CHILD(int x[2] = {0}; OK(CALL(capget, x)), IS(*x, _LINUX_CAPABILITY_VERSION_3), memset(out, 0, 24), OK(CALL(capset, x, out)), *out = 1, OK(CALL(capget, x, out)), IS(*out, 0)))
    FOLLOWS(n = epoll_create1(0), epoll_ctl(n, EPOLL_CTL_ADD, *ends, &(struct epoll_event){EPOLLIN}), IS(CALL(epoll_wait, n, out, 1, 2), 0), write(ends[1], "a", 1), IS(CALL(epoll_pwait, n, out, 1, -1), 1), IS(CALL(epoll_pwait2, n, out, 1, MS(2)), 1), NO(CALL(epoll_wait, n, out, 0, 0), EINVAL), NO(CALL(epoll_pwait2, n, out, 1, NO_TIME), EINVAL))
    FOLLOWS(struct pollfd x[] = {{*ends, POLLIN}, {CLOSED}}; IS(CALL(poll, x, 1L, 2), 0), IS(CALL(ppoll, x, 2L, MS(2)), 1), IS(x[1].revents, POLLNVAL), NO(CALL(ppoll, x, 1L, NO_TIME), EINVAL))
    FOLLOWS(fd_set x = {0}; struct timeval y = {0, 2000}; FD_SET(*ends, &x), IS(CALL(select, *ends + 1, &x, 0L, 0L, &y), 0), CHECK(!FD_ISSET(*ends, &x) && !y.tv_usec), FD_SET(ends[1], &x), IS(CALL(pselect6, ends[1] + 1, 0L, &x), 1), NO(CALL(select, 0, 0L, 0L, 0L, &(struct timeval){-1}), EINVAL))
    FOLLOWS(OK(CALL(nanosleep, MS(2))), OK(CALL(clock_nanosleep, CLOCK_REALTIME, TIMER_ABSTIME, MS(2))), NO(CALL(nanosleep, NO_TIME), EINVAL), NO(CALL(nanosleep, MS(1000)), EINVAL))
    FOLLOWS(n = 1, NO(CALL(futex, &n, FUTEX_WAIT, 0, MS(2)), EAGAIN), NO(CALL(futex, &n, FUTEX_WAIT, 1, MS(2)), ETIMEDOUT), NO(CALL(futex, &n, FUTEX_WAIT, 1, NO_TIME), EINVAL))
    FOLLOWS(for (int turn = n = 0; turn < 3000; turn++) NO(CALL(futex, &n, FUTEX_WAIT, 0, &(struct timespec){0, 1000}), ETIMEDOUT))
    FOLLOWS(NO(close(1500), EBADF), NO(fcntl(1500, F_GETFD), EBADF), NO(fcntl64(CLOSED, F_GETFD), EBADF))
    FOLLOWS(pthread_t it; void *result; IS(pthread_create(&it, 0, (void *)labs, (void *)-7), 0), IS(pthread_join(it, &result), 0), IS((long)result, 7))
    FOLLOWS(pthread_t it; pthread_attr_t vast; pthread_attr_init(&vast), pthread_attr_setstacksize(&vast, 1L << 60), IS(pthread_create(&it, &vast, (void *)labs, 0), EAGAIN))
    FOLLOWS(thrd_t it; int result; IS(thrd_create(&it, (void *)atoi, "7"), thrd_success), IS(thrd_join(it, &result), thrd_success), IS(result, 7))
    }
}

static void run(int line, char *text) {
    static int runs;
    snprintf(folder, sizeof folder, "/tmp/cordon-every-call-%d-%d", getpid(), runs++);
    mkdir(folder, 0700), chdir(folder), close(creat("gone", 0600)), unlink("gone");
    file = open("a", O_RDWR | O_CREAT, 0600), write(file, text, 4);
    pipe(ends), socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    tcp = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), udp = socket(AF_INET, SOCK_DGRAM, 0);
    here = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    run_case(line);
    chdir("/"), nftw(folder, remove_one, 8, FTW_DEPTH | FTW_PHYS);
}
