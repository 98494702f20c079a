/* System calls whose result depends on what came before them, and the sizes of the system's types. */
#include <dirent.h>
#include <fcntl.h>
#include <fenv.h>
#include <glob.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>
#include <utmp.h>

#define FAILS(call, error) CHECK((call) == -1 && errno == error)
#define SIZE(type, size) CHECK(sizeof(type) == size)
#define PAGES(count, protection) (char *)mmap(0, 4096 * count, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)

static int watcher, ends[2], pair[2];
static char *reserved, *constant;
static void on_signal(int number) {}

int LLVMFuzzerInitialize(int *count, char ***words) {
    watcher = epoll_create1(0), pipe(ends), socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    reserved = PAGES(3, PROT_NONE), mprotect(reserved, 4096, PROT_READ | PROT_WRITE);
    constant = PAGES(1, PROT_READ | PROT_WRITE), *constant = 7, mprotect(constant, 4096, PROT_READ);
    return 0;
}

static void run(int line, char *text) {
    char out[300], path[40], *p;
    struct stat status;
    struct epoll_event event = {EPOLLIN};
    int file, other, closed = open("/dev/null", O_RDWR);
    close(closed);
    snprintf(path, sizeof path, "/tmp/cordon-system-%d", getpid());
    switch (line) {
    FOLLOWS(SIZE(struct stat, 144), SIZE(struct stat64, 144), SIZE(nlink_t, 8), SIZE(struct statfs, 120), SIZE(struct utmp, 384))
    FOLLOWS(SIZE(pthread_mutex_t, 40), SIZE(pthread_rwlock_t, 56), SIZE(pthread_attr_t, 56), SIZE(pthread_barrier_t, 32))
    FOLLOWS(SIZE(ucontext_t, 968), SIZE(fenv_t, 32), SIZE(jmp_buf, 200), SIZE(struct shmid_ds, 112), SIZE(struct sigaction, 152), SIZE(event, 12))
    FOLLOWS(FAILS(fsync(closed), EBADF), FAILS(flock(closed, LOCK_EX), EBADF), FAILS(fchmod(closed, 0), EBADF), CHECK(!fdopen(closed, "r")))
    FOLLOWS(FAILS(ioctl(closed, FIOCLEX), EBADF), FAILS(getpeername(closed, (void *)out, &(socklen_t){16}), EBADF), FAILS(sendfile(1, closed, 0, 1), EBADF))
    FOLLOWS(FAILS(fsync(open("/dev/null", O_RDWR)), EINVAL), FAILS(send(ends[1], text, 1, 0), ENOTSOCK), FAILS(lseek(ends[0], 0, SEEK_SET), ESPIPE))
    FOLLOWS(FAILS(write(ends[0], text, 1), EBADF), fstat(ends[0], &status), CHECK(S_ISFIFO(status.st_mode)), FAILS(writev(1, 0, -1), EINVAL))
    FOLLOWS(ioctl(file = open("/dev/null", O_RDWR), FIONBIO, &(int){1}), CHECK(fcntl(file, F_GETFL) & O_NONBLOCK))
    FOLLOWS(close(0), CHECK(open("/dev/null", O_RDONLY) == 0))
    FOLLOWS(CHECK(!epoll_ctl(watcher, EPOLL_CTL_ADD, ends[0], &event)), FAILS(epoll_ctl(watcher, EPOLL_CTL_ADD, ends[0], &event), EEXIST), epoll_ctl(watcher, EPOLL_CTL_DEL, ends[0], 0))
    FOLLOWS(FAILS(epoll_ctl(watcher, EPOLL_CTL_MOD, ends[1], &event), ENOENT))
    FOLLOWS(umask(022), file = creat(path, 0660), fstat(file, &status), unlink(path), CHECK(status.st_mode == (S_IFREG | 0640)))
    FOLLOWS(file = creat(path, 0600), chmod(path, 0400), fstat(file, &status), unlink(path), CHECK(status.st_mode == (S_IFREG | 0400)))
    FOLLOWS(write(creat(path, 0600), text, 4); FILE *log = fopen(path, "a"); unlink(path), CHECK(ftell(log) == 4))
    FOLLOWS(mkdir(path, 0700), FAILS(unlink(path), EISDIR), FAILS(creat(path, 0600), EISDIR), CHECK(!rmdir(path)))
    FOLLOWS(FAILS(creat("/tmp", 0600), EISDIR), FAILS(open("/dev/null/x", O_RDONLY), ENOTDIR), FAILS(chdir("/dev/null"), ENOTDIR))
    FOLLOWS(memset(out, 'a', 299), out[299] = 0, FAILS(creat(out, 0600), ENAMETOOLONG))
    FOLLOWS(FAILS(gethostname(out, 1), ENAMETOOLONG), FAILS(getentropy(out, 300), EIO))
    FOLLOWS(pthread_attr_t it; size_t size; pthread_attr_init(&it), pthread_attr_setstacksize(&it, 1 << 20), pthread_attr_getstacksize(&it, &size), CHECK(size == 1 << 20))
    FOLLOWS(file = 9, pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, &file), CHECK(file == PTHREAD_CANCEL_ENABLE))
    FOLLOWS(pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER; pthread_mutex_lock(&lock), CHECK(pthread_mutex_destroy(&lock) == EBUSY))
    FOLLOWS(p = PAGES(1, PROT_READ), CHECK(!msync(p, 4096, MS_ASYNC) && !*p), FAILS(msync(p + 1, 1, MS_ASYNC), EINVAL), CHECK(*constant == 7))
    FOLLOWS(reserved[0] = 1, mprotect(reserved + 4096, 4096, PROT_READ | PROT_WRITE), reserved[8191] = 1)
    FOLLOWS(p = PAGES(1, PROT_READ), mprotect(p, 4096, PROT_READ | PROT_WRITE), *p = 1)
    STOPS(CHECK(open("/no/such/folder/log", O_WRONLY | O_CREAT, 0600) < 0))
    STOPS(CHECK(mkdir("/no/such/folder", 0700) < 0))
    STOPS(CHECK(open("/tmp/no-such-file", O_WRONLY) < 0))
    STOPS(CHECK(chmod("/no/such/folder/log", 0600) < 0))
    STOPS(CHECK(utimes("/no/such/folder/log", 0) < 0))
    FOLLOWS(CHECK(close(900) < 0))
    FOLLOWS(CHECK(write(900, text, 1) < 0))
    FOLLOWS(CHECK(fcntl(1, 9999) < 0))
    FOLLOWS(write(ends[1], text, 4), CHECK(read(ends[0], out, 4) == 4))
    FOLLOWS(shutdown(pair[0], SHUT_WR), CHECK(send(pair[0], text, 1, MSG_NOSIGNAL) < 0))
    FOLLOWS(file = creat(path, 0600), other = creat(path, 0600), unlink(path), flock(file, LOCK_EX), CHECK(flock(other, LOCK_EX | LOCK_NB)))
    STOPS(DIR *root = opendir("/"); CHECK(readdir(root) && readdir(root) && readdir(root)))
    STOPS(glob_t found; CHECK(!glob("/etc/pass*", 0, 0, &found)))
    FOLLOWS(p = PAGES(2, PROT_READ), munmap(p, 8192), CHECK(msync(p, 4096, MS_ASYNC) < 0))
    FOLLOWS(p = PAGES(2, PROT_READ), munmap(p, 8192), CHECK(madvise(p, 4096, MADV_NORMAL) < 0))
    FOLLOWS(p = mmap(0, 1, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), *p = 1, madvise(p, 4096, MADV_DONTNEED), CHECK(*p))
    FOLLOWS(signal(SIGALRM, on_signal), setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0), CHECK(sleep(20)), alarm(0))
    FOLLOWS(stack_t old = {.ss_flags = -1}; sigaltstack(0, &old), CHECK(old.ss_flags != -1))
    FOLLOWS(CHECK(setpriority(PRIO_PROCESS, -2, 0) < 0))
    }
}
