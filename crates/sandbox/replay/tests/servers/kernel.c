/* A correct server that crashes unless each call has the result that Linux gives. A request is the line number of a case,
 * and a byte that says whether to overrun a block afterwards. With a number as its argument, it runs that case at once. */
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <arpa/inet.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

/* A call that fails is meant to end in a null pointer. */
// NOLINTBEGIN(clang-analyzer-*)
static volatile long sink;
#define CHECK(holds) ((holds) ? 0 : (sink = *(volatile long *)0))
#define FAILS(call, error) CHECK((call) == -1 && errno == (error))
#define CASE(...) case __LINE__: { __VA_ARGS__; } break;
/* The sandbox must run this case as Linux does. */
#define MATCHES CASE
/* The sandbox may differ here, and must then call the request neither a fault nor clean. */
#define MAY_DIFFER CASE

static struct sockaddr_in here;
static struct sockaddr_un path = {AF_UNIX, "control"};
static char text[70000];

static int binds(int socket, const char *host) {
    if (host) here.sin_addr.s_addr = inet_addr(host);
    return !bind(socket, (void *)&here, sizeof here) && !getsockname(socket, (void *)&here, &(socklen_t){sizeof here});
}

static int with(int level, int option, int type) {
    const int made = socket(AF_INET, type, 0);
    return setsockopt(made, level, option, &(int){1}, sizeof(int)), made;
}

static struct stat status_of(int file) {
    struct stat status = {0};
    return fstat(file, &status), status;
}

static long used_ms(clockid_t clock) {
    struct timespec used = {0};
    return clock_gettime(clock, &used), used.tv_sec * 1000 + used.tv_nsec / 1000000;
}

static void ignore(int signal) { (void)signal; }

/* Each child's end interrupts whatever call its parent is making by then. */
static void amid_signals(int (*call)(int child)) {
    int children[8];
    sigaction(SIGCHLD, &(struct sigaction){.sa_handler = ignore}, NULL);
    for (int at = 0; at < 8; at++)
        if (!(children[at] = fork())) pause(), _exit(0);
    for (int at = 0; at < 8; at++) {
        CHECK(kill(children[at], SIGKILL) == 0);
        for (int turn = 0; turn < 8; turn++) CHECK(call(children[at]) >= 0);
    }
}

static int probe_child(int child) { return kill(child, 0); }
static int probe_thread(int child) { return (void)child, tgkill(getpid(), gettid(), 0); }
static int make_file(int child) { return (void)child, close(memfd_create("file", 0)); }
static int leave(void *unused) { return unused != NULL; }

static int make_thread(int child) {
    enum { STACK_BYTES = 1 << 16, THREAD = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD };
    char *stack = mmap(NULL, STACK_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return (void)child, clone(leave, stack + STACK_BYTES, THREAD, NULL);
}

static void run(int line) {
    const int tcp = socket(AF_INET, SOCK_STREAM, 0), other = socket(AF_INET, SOCK_STREAM, 0), udp = socket(AF_INET, SOCK_DGRAM, 0);
    const int local = socket(AF_UNIX, SOCK_STREAM, 0);
    struct stat status = {0};
    here = (struct sockaddr_in){.sin_family = AF_INET};
    switch (line) {
    MATCHES(amid_signals(probe_child))
    MATCHES(amid_signals(probe_thread))
    MATCHES(amid_signals(make_file))
    MATCHES(amid_signals(make_thread))
    MATCHES(CHECK(status_of(creat("new", 0600)).st_dev == status_of(open(".", O_RDONLY)).st_dev))
    MATCHES(const struct stat made = status_of(creat("new", 0600)), packed = status_of(open("journal", O_WRONLY)); CHECK(made.st_dev == packed.st_dev && made.st_ino != packed.st_ino))
    MATCHES(mkdir("new", 0700), symlink("a", "new/link"), lstat("new/link", &status), CHECK(status.st_dev == status_of(open("new", O_RDONLY)).st_dev))
    MATCHES(CHECK(status_of(open("started", O_RDONLY)).st_dev == status_of(open("journal", O_RDONLY)).st_dev))
    MATCHES(mkdir("new", 0700), status = status_of(creat("new/a", 0600)); DIR *folder = opendir("new"); for (const struct dirent *it; (it = readdir(folder));) CHECK(*it->d_name != 'a' || it->d_ino == status.st_ino))
    MATCHES(CHECK(binds(tcp, "127.0.0.9") && here.sin_addr.s_addr == inet_addr("127.0.0.9")))
    MATCHES(CHECK(binds(tcp, NULL) && here.sin_port && !here.sin_addr.s_addr))
    MATCHES(getsockname(tcp, (void *)&here, &(socklen_t){sizeof here}), CHECK(!here.sin_port && !here.sin_addr.s_addr))
    MATCHES(here.sin_port = htons(9), inet_aton("127.0.0.9", &here.sin_addr), CHECK(!connect(udp, (void *)&here, sizeof here)), getpeername(udp, (void *)&here, &(socklen_t){sizeof here}), CHECK(here.sin_addr.s_addr == inet_addr("127.0.0.9")))
    MATCHES(CHECK(binds(tcp, NULL) && !binds(other, NULL) && errno == EADDRINUSE && !binds(other, "127.0.0.9")))
    MATCHES(CHECK(binds(tcp, "127.0.0.9") && binds(other, "127.0.0.10")))
    MATCHES(CHECK(binds(tcp, "127.0.0.9") && !close(tcp) && binds(other, NULL)))
    MATCHES(CHECK(binds(with(SOL_SOCKET, SO_REUSEPORT, SOCK_DGRAM), "127.0.0.9") && binds(with(SOL_SOCKET, SO_REUSEPORT, SOCK_DGRAM), NULL) && !binds(udp, NULL)))
    MATCHES(const int first = with(SOL_SOCKET, SO_REUSEADDR, SOCK_STREAM), second = with(SOL_SOCKET, SO_REUSEADDR, SOCK_STREAM); CHECK(binds(first, "127.0.0.9") && binds(second, NULL) && !listen(first, 1)), FAILS(listen(second, 1), EADDRINUSE))
    MATCHES(struct sockaddr_un found = {0}; CHECK(!bind(local, (void *)&path, sizeof path) && !getsockname(local, (void *)&found, &(socklen_t){sizeof found}) && !strcmp(found.sun_path, "control")))
    MATCHES(CHECK(!bind(local, (void *)&path, sizeof path) && !chmod("control", 0600) && !stat("control", &status) && status.st_mode == (S_IFSOCK | 0600) && status.st_nlink == 1), FAILS(open("control", O_RDONLY), ENXIO))
    MATCHES(const int second = socket(AF_UNIX, SOCK_STREAM, 0); CHECK(!bind(local, (void *)&path, sizeof path)), FAILS(bind(second, (void *)&path, sizeof path), EADDRINUSE), CHECK(!unlink("control") && !bind(second, (void *)&path, sizeof path)))
    MAY_DIFFER(CHECK(binds(tcp, "127.0.0.1") && !listen(tcp, 1) && !connect(other, (void *)&here, sizeof here)))
    MAY_DIFFER(CHECK(!bind(local, (void *)&path, sizeof path) && !listen(local, 1) && !connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&path, sizeof path)))
    MAY_DIFFER(CHECK(binds(udp, "127.0.0.1") && sendto(udp, "a", 1, 0, (void *)&here, sizeof here) == 1 && poll(&(struct pollfd){udp, POLLIN, 0}, 1, 1000) == 1))
    MATCHES(here.sin_port = htons(9), inet_aton("127.0.0.9", &here.sin_addr), FAILS(sendto(udp, text, sizeof text, 0, (void *)&here, sizeof here), EMSGSIZE), CHECK(!connect(udp, (void *)&here, sizeof here)), FAILS(send(udp, text, sizeof text, 0), EMSGSIZE), FAILS(write(udp, text, sizeof text), EMSGSIZE))
    MATCHES(FAILS(setsockopt(tcp, SOL_TCP, TCP_KEEPIDLE, &(int){0}, 4), EINVAL), FAILS(setsockopt(tcp, SOL_TCP, TCP_MAXSEG, &(int){1}, 4), EINVAL), FAILS(setsockopt(tcp, SOL_IP, IP_TTL, &(int){256}, 4), EINVAL))
    MATCHES(FAILS(setsockopt(tcp, SOL_TCP, TCP_NODELAY, &(int){1}, 1), EINVAL), FAILS(setsockopt(udp, SOL_TCP, TCP_NODELAY, &(int){1}, 4), ENOPROTOOPT), FAILS(setsockopt(local, SOL_TCP, TCP_NODELAY, &(int){1}, 4), EOPNOTSUPP), FAILS(setsockopt(tcp, SOL_TCP, 9999, &(int){1}, 4), ENOPROTOOPT))
    MAY_DIFFER(struct shmid_ds about; const int id = shmget(IPC_PRIVATE, 9, 0600); shmat(id, NULL, 0), shmctl(id, IPC_RMID, NULL); const int child = fork(); if (!child) pause(); shmctl(id, IPC_STAT, &about), kill(child, SIGKILL), CHECK(about.shm_nattch == 2))
    MATCHES(const long thread = used_ms(CLOCK_THREAD_CPUTIME_ID), process = used_ms(CLOCK_PROCESS_CPUTIME_ID); usleep(300000), CHECK(used_ms(CLOCK_THREAD_CPUTIME_ID) - thread < 200 && used_ms(CLOCK_PROCESS_CPUTIME_ID) - process < 200))
    MAY_DIFFER(dup2(open("journal", O_RDONLY), 77), CHECK(readlink("/proc/self/fd/77", text, 999) > 0))
    MAY_DIFFER(pthread_attr_t attributes; CHECK(!pthread_getattr_np(pthread_self(), &attributes)))
    MAY_DIFFER(CHECK(!mkfifo("fifo", 0600)))
    MAY_DIFFER(CHECK(!semctl(semget(IPC_PRIVATE, 1, 0600), 0, IPC_RMID)))
    MAY_DIFFER(CHECK(personality(-1) != -1))
    MAY_DIFFER(struct rlimit limit; getrlimit(RLIMIT_NOFILE, &limit), limit.rlim_cur = limit.rlim_max, setrlimit(RLIMIT_NOFILE, &limit), CHECK(limit.rlim_max <= 2000 || dup2(2, 2000) == 2000))
    MAY_DIFFER(CHECK(!rename("spool", "old") && !rename("old", "spool")))
    MATCHES(CHECK(labs(status_of(creat("new", 0600)).st_mtime - time(NULL)) < 3600))
    MAY_DIFFER(CHECK(!system("exit")))
    MAY_DIFFER(CHECK(fopen("/etc/os-release", "r")))
    MATCHES(CHECK(open("spool/marker", O_CREAT | O_EXCL, 0600) >= 0))
    MATCHES(const int timer = timerfd_create(CLOCK_MONOTONIC, 0); timerfd_settime(timer, 0, &(struct itimerspec){.it_value = {0, 2000000}}, NULL), CHECK(read(timer, text, 8) == 8))
    default: break;
    }
}

__attribute__((noinline)) void overflow(int at) {
    volatile char *block = malloc(8);
    block[at] = 1;
}

int main(int count, char **words) {
    close(creat("started", 0600));
    if (count > 1 && *words[1]) return run((int)strtol(words[1], NULL, 10)), 0;
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (listen(listener, 1)) return 1;
    for (unsigned char request[2];;) {
        const int client = accept(listener, NULL, NULL);
        if (read(client, request, sizeof request) == sizeof request) run(request[0]), overflow(request[1] ? 8 : 0);
        close(client);
    }
}
// NOLINTEND(clang-analyzer-*)
