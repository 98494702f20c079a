/* The example's harness for nginx, natively. Calls on sockets and logs cost nothing here, as in the
 * sandbox, so the native time is less than a real server's. Only the files that it serves are real. */
#include <ngx_config.h>

#define LLVMFuzzerInitialize initialize_in_the_sandbox
#include <harness.c>
#undef LLVMFuzzerInitialize

static int nowhere;

int LLVMFuzzerInitialize(int *count, char ***words) {
    static char *command[] = {"nginx", "-p", ROOT, "-c", "nginx.conf", "-e", "/dev/null", NULL};
    nowhere = openat(AT_FDCWD, "/dev/null", O_RDWR);
    if (nginx_main(7, command)) exit(1);
    return 0;
}

int open(const char *path, int flags, ...) { return flags & O_ACCMODE ? nowhere : openat(AT_FDCWD, path, flags); }
int close(int descriptor) { return descriptor == nowhere ? 0 : syscall(SYS_close, descriptor); }
ssize_t write(int descriptor, const void *from, size_t size) { return size; }
ssize_t writev(int descriptor, const struct iovec *parts, int count) { return count ? parts->iov_len + writev(descriptor, parts + 1, count - 1) : 0; }
int mkdir(const char *path, mode_t mode) { return 0; }
uid_t geteuid(void) { return 1; }
int bind(int socket, const struct sockaddr *address, socklen_t length) { return 0; }
int listen(int socket, int backlog) { return 0; }
int shutdown(int socket, int how) { return 0; }
int setsockopt(int socket, int level, int name, const void *value, socklen_t length) { return 0; }
int epoll_ctl(int poll, int operation, int descriptor, struct epoll_event *event) { return 0; }
