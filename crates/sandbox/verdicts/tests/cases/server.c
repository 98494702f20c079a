/* A service that sets itself up as a server does, and answers a request on a socket that its harness
 * opens. */
#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <pwd.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

static void *worker(void *unused) { for (;;) pause(); }
static int spawn(void) { return fork() ? wait(0) : execl("/bin/sh", "sh", NULL); }

int LLVMFuzzerInitialize(int *count, char ***words) {
    struct addrinfo *address, hints = {.ai_flags = AI_PASSIVE, .ai_socktype = SOCK_STREAM};
    struct rlimit limit;
    pthread_t thread;
    sigset_t signals;
    int on = 1, ends[2], failed = getaddrinfo(NULL, "8080", &hints, &address);
    int listener = socket(address->ai_family, address->ai_socktype, 0), events = epoll_create1(0);
    failed |= listener < 3 || events < 3 || listener == events || pipe(ends) || ioctl(listener, FIONBIO, &on);
    failed |= setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    failed |= bind(listener, address->ai_addr, address->ai_addrlen) || listen(listener, 9);
    failed |= epoll_ctl(events, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN});
    failed |= getrlimit(RLIMIT_NOFILE, &limit) || limit.rlim_cur < 1024 || setuid(getpwnam("nobody")->pw_uid);
    failed |= sigfillset(&signals) || sigprocmask(SIG_BLOCK, &signals, NULL) || pthread_create(&thread, NULL, worker, NULL);
    freeaddrinfo(address);
    if (failed) abort();
    return 0;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char reply[4] = "ok\n";
    if (size && *data == 'f') return spawn() + data[size];
    if (size && *data == 's') return socket(AF_INET, SOCK_STREAM, 0) + data[size];
    int client = open("/dev/null", O_RDWR);
    return send(client, reply, size, 0) == size && !shutdown(client, SHUT_WR) ? 0 : data[size];
}
