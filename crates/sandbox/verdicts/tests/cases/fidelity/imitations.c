/* Each family of calls that the replay library answers in the kernel's place. */
#include <dirent.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#ifndef FOLLOWS
#include "harness.h"
#endif

#define FAILS(call, error) CHECK((call) == -1 && errno == error)
#define IN_CHILD(...) ((child = fork()) ? waitpid(child, &number, 0) == child && !number : (_exit(!(__VA_ARGS__)), 0))
#define RANGE(type, start, length) (&(struct flock){type, SEEK_SET, start, length})
#define SHARED(at, file) mmap((char *)(at), 4096, PROT_READ | PROT_WRITE, MAP_SHARED | (at ? MAP_FIXED : 0), file, 0)

static int store, copy, root;
static volatile char *view, *ring;
static volatile int sender, is_inside;
static char path[40], inner[60], moved[60];

static void note_sender(int number, siginfo_t *about, void *context) { sender = about->si_pid; }

static void *enter(void *file) { return flock((long)file, LOCK_EX), is_inside = 1, NULL; }

static void *rest(void *unused) {
    while (!unused) sleep(30);
    return NULL;
}

static int option(int socket, int level, int name) {
    int value = -1;
    return getsockopt(socket, level, name, &value, &(socklen_t){sizeof value}), value;
}

static int lists(DIR *folder, const char *name) {
    for (struct dirent *it; folder && (it = readdir(folder));)
        if (!strcmp(it->d_name, name)) return 1;
    return 0;
}

int LLVMFuzzerInitialize(int *count, char ***words) {
    const int memory = memfd_create("ring", 0);
    store = fileno(tmpfile()), copy = dup(store), ftruncate(store, 4096), view = SHARED(0, store);
    ring = mmap(0, 8192, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ftruncate(memory, 4096), SHARED(ring, memory), SHARED(&ring[4096], memory), close(memory);
    root = open("/dev", O_RDONLY);
    for (int times = 0; times < 40; times++) closedir(opendir("/tmp"));
    return 0;
}

static void run(int line, char *text) {
    int file, other, child, number = 0, ends[2], tcp = socket(AF_INET, SOCK_STREAM, 0);
    struct stat status;
    struct rlimit limit;
    pthread_t thread;
    sigset_t signals;
    snprintf(path, sizeof path, "/tmp/cordon-imitations-%d", getpid());
    snprintf(inner, sizeof inner, "%s/a", path), snprintf(moved, sizeof moved, "%s-moved", path);
    sigemptyset(&signals), sigaddset(&signals, SIGCHLD);
    switch (line) {
    FOLLOWS(unsigned it; CHECK(sched_getcpu() < sysconf(_SC_NPROCESSORS_CONF) && !getcpu(&it, 0) && it < get_nprocs_conf()))
    FOLLOWS(struct timespec now; CHECK(timespec_get(&now, TIME_UTC) && labs(time(0) - now.tv_sec) < 3600))
    FOLLOWS(struct sysinfo it; CHECK(!sysinfo(&it) && it.uptime && it.procs))
    FOLLOWS(struct rusage it; CHECK(!getrusage(RUSAGE_SELF, &it) && it.ru_maxrss && it.ru_minflt))
    FOLLOWS(struct statfs it; CHECK(!statfs("/dev", &it) && it.f_type), FAILS(fstatfs(900, &it), EBADF))
    FOLLOWS(pipe(ends), CHECK(fcntl(ends[0], F_GETPIPE_SZ) >= 4096), FAILS(fcntl(tcp, F_GETPIPE_SZ), EBADF))
    FOLLOWS(CHECK(option(tcp, SOL_TCP, TCP_MAXSEG) > 0 && option(tcp, SOL_IP, IP_TTL) > 0 && option(tcp, SOL_SOCKET, SO_PROTOCOL) == 6))
    FOLLOWS(setsockopt(tcp, SOL_TCP, TCP_KEEPCNT, &(int){3}, 4), CHECK(option(tcp, SOL_TCP, TCP_KEEPCNT) == 3))
    FOLLOWS(struct tcp_info it; getsockopt(tcp, SOL_TCP, TCP_INFO, &it, &(socklen_t){sizeof it}), CHECK(it.tcpi_snd_mss && it.tcpi_snd_cwnd))
    FOLLOWS(socklen_t size = 40; CHECK(!getsockopt(tcp, SOL_IP, IP_OPTIONS, inner, &size) && !size))
    FOLLOWS(prctl(PR_SET_NAME, "worker"), prctl(PR_GET_NAME, inner), CHECK(!strcmp(inner, "worker") && prctl(PR_GET_DUMPABLE) == 1))
    FOLLOWS(prctl(PR_SET_PDEATHSIG, 9), prctl(PR_GET_PDEATHSIG, &number), CHECK(number == 9), FAILS(prctl(PR_CAPBSET_READ, 99), EINVAL))
    FOLLOWS(CHECK(IN_CHILD(!setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) && !getrlimit(RLIMIT_CORE, &limit) && !limit.rlim_max)))
    FOLLOWS(getrlimit(RLIMIT_NOFILE, &limit), FAILS(dup2(1, limit.rlim_cur), EBADF))
    FOLLOWS(CHECK(IN_CHILD(({ setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024}); while ((file = dup(1)) > 0) other = file; other == 1023 && pipe(ends); }))))
    FOLLOWS(other = getpid(), CHECK(gettid() == other && IN_CHILD(getppid() == other && gettid() == getpid())))
    FOLLOWS(pipe(ends), CHECK(IN_CHILD(write(ends[1], &(int){getpid()}, 4))), read(ends[0], &other, 4), CHECK(other == child), FAILS(kill(child, 0), ESRCH))
    FOLLOWS(siginfo_t it; if (!(child = fork())) pause(); kill(child, SIGKILL), CHECK(!waitid(P_PID, child, &it, WEXITED) && it.si_pid == child))
    FOLLOWS(sigaction(SIGCHLD, &(struct sigaction){.sa_sigaction = note_sender, .sa_flags = SA_SIGINFO | SA_RESTART}, 0), CHECK(IN_CHILD(1) && sender == child))
    FOLLOWS(struct signalfd_siginfo it; sigprocmask(SIG_BLOCK, &signals, 0), file = signalfd(-1, &signals, 0), CHECK(IN_CHILD(1) && read(file, &it, sizeof it) && it.ssi_pid == child))
    FOLLOWS(struct signalfd_siginfo it; sigprocmask(SIG_BLOCK, &signals, 0), CHECK(IN_CHILD(1) && read(signalfd(-1, &signals, 0), &it, sizeof it) && it.ssi_pid == child))
    FOLLOWS(pthread_create(&thread, 0, rest, 0), CHECK(!seteuid(geteuid())))
    FOLLOWS(pthread_create(&thread, 0, rest, 0), usleep(1000), pthread_cancel(thread), CHECK(!pthread_join(thread, 0)))
    FOLLOWS(other = getpgrp(), CHECK(IN_CHILD(getpgrp() == other && setsid() == getpid() && getsid(0) == getpid() && setsid() < 0)))
    FOLLOWS(CHECK(IN_CHILD(setgid(65534) || setuid(65534) || (getuid() == 65534 && getegid() == 65534 && setuid(0) && seteuid(0) && setgid(0)))))
    FOLLOWS(CHECK(IN_CHILD(other = geteuid(), seteuid(65534) || (geteuid() == 65534 && getuid() == other && !seteuid(0) && !seteuid(other)))))
    FOLLOWS(CHECK(IN_CHILD(setuid(65534) || (access("/", W_OK) && !access("/", X_OK) && !access("/tmp", W_OK) && unshare(CLONE_NEWIPC) && errno == EPERM))))
    FOLLOWS(if (!(child = syscall(SYS_clone, CLONE_NEWPID | CLONE_NEWIPC | SIGCHLD, 0))) _exit(getpid() != 1 || getppid() || !IN_CHILD(getppid() == 1)); CHECK(child < 0 ? errno == EPERM : wait(&number) == child && !number))
    FOLLOWS(mkdir(path, 0700), close(creat(inner, 0600)), other = IN_CHILD(chroot(path) ? errno == EPERM : !chdir("/..") && !access("/../a", R_OK) && !strcmp(getcwd(moved, 60), "/")), unlink(inner), rmdir(path), CHECK(other))
    FOLLOWS(CHECK(!fstat(open("/dev/urandom", O_RDONLY), &status) && S_ISCHR(status.st_mode) && !stat("/dev/random", &status) && S_ISCHR(status.st_mode)))
    FOLLOWS(pwrite(store, "x", 1, 9), view[8] = 'y', pread(store, inner, 1, 8), CHECK(view[9] == 'x' && *inner == 'y'))
    FOLLOWS(ring[4097] = 'x', CHECK(ring[1] == 'x'))
    FOLLOWS(lseek(store, 7, SEEK_SET), CHECK(lseek(copy, 0, SEEK_CUR) == 7))
    FOLLOWS(CHECK(!faccessat(root, "null", F_OK, 0) && !faccessat(dup(root), "null", F_OK, 0)))
    FOLLOWS(dup2(1, 77), CHECK(lists(opendir("/proc/self/fd"), "77") && !lists(opendir("/proc/self/fd"), "778")))
    FOLLOWS(close(creat(path, 0600)), close(creat(moved, 0600)), number = renameat2(AT_FDCWD, path, AT_FDCWD, moved, RENAME_NOREPLACE), unlink(path), unlink(moved), CHECK(number))
    FOLLOWS(mkdir(moved, 0700), mkdirat(open(moved, O_RDONLY), "a", 0700), CHECK(!rename(moved, path) && !rmdir(inner) && !rmdir(path) && rmdir(moved)))
    FOLLOWS(file = creat(path, 0600), other = creat(path, 0600), unlink(path), flock(file, LOCK_EX), is_inside = 0, pthread_create(&thread, 0, enter, (void *)(long)other), usleep(3000), CHECK(!is_inside), close(file), pthread_join(thread, 0))
    FOLLOWS(file = creat(path, 0600), other = creat(path, 0600), unlink(path), flock(file, LOCK_EX), CHECK(!flock(dup(file), LOCK_EX) && IN_CHILD(!flock(file, LOCK_EX))), close(file), FAILS(flock(other, LOCK_SH | LOCK_NB), EAGAIN))
    FOLLOWS(file = creat(path, 0600), unlink(path), fcntl(file, F_SETLK, RANGE(F_WRLCK, 0, 9)), fcntl(file, F_SETLK, RANGE(F_UNLCK, 3, 3)), CHECK(IN_CHILD(!fcntl(file, F_SETLKW, RANGE(F_WRLCK, 3, 3)) && fcntl(file, F_SETLK, RANGE(F_WRLCK, 8, 1)))))
    FOLLOWS(file = creat(path, 0600), other = creat(path, 0600), unlink(path), lockf(file, F_LOCK, 0); if (!(child = fork())) _exit(lockf(other, F_LOCK, 0)); usleep(3000), CHECK(!waitpid(child, 0, WNOHANG)), close(file), CHECK(wait(0) == child))
    FOLLOWS(file = creat(path, 0600), other = creat(path, 0600), unlink(path), flock(file, LOCK_SH), flock(other, LOCK_SH), CHECK(flock(file, LOCK_EX | LOCK_NB) && !flock(other, LOCK_EX | LOCK_NB)))
    FOLLOWS(file = creat(path, 0600), pipe(ends); if (!(child = fork())) flock(creat(path, 0600), LOCK_EX), write(ends[1], "", 1), pause(); read(ends[0], inner, 1), unlink(path), number = flock(file, LOCK_EX | LOCK_NB), kill(child, SIGKILL), CHECK(number && !flock(file, LOCK_EX)))
    FOLLOWS(struct flock it = {F_WRLCK}; file = creat(path, 0600), unlink(path), pipe(ends); if (!(child = fork())) lockf(file, F_LOCK, 0), write(ends[1], "", 1), pause(); read(ends[0], inner, 1), kill(child, SIGKILL), wait(0), CHECK(!fcntl(file, F_GETLK, &it) && it.l_type == F_UNLCK))
    FOLLOWS(file = creat(path, 0600), other = creat(path, 0600), unlink(path), lockf(file, F_LOCK, 0), close(other), CHECK(IN_CHILD(!lockf(file, F_TLOCK, 0))))
    FOLLOWS(file = creat(path, 0600), lockf(file, F_LOCK, 0), fclose(fopen(path, "r")), creat(path, 0600), unlink(path), CHECK(IN_CHILD(!lockf(file, F_TLOCK, 0))))
    FOLLOWS(file = creat(path, 0600), lockf(file, F_LOCK, 0), close(creat(path, 0600)), lockf(file, F_LOCK, 0), creat(path, 0600), unlink(path), CHECK(IN_CHILD(lockf(file, F_TLOCK, 0))))
    }
}
