/* Sees each descriptor that the server is given, keeps them within its limit, and knows which are copies. */
#include "replay.h"

#include <stdarg.h>
#include <unistd.h>

uint64_t openings[SERVER_DESCRIPTORS];

long check_number(long descriptor, long error) {
    if ((uint64_t)descriptor >= descriptor_limit()) return error;
    /* The server has raised its limit, but the higher numbers are the library's. */
    return descriptor >= SERVER_DESCRIPTORS ? -ENOSYS : 0;
}

long admit(long descriptor) {
    static uint32_t opened;
    const long refusal = check_number(descriptor, -EMFILE);
    if (refusal) return RAW(close, descriptor), refusal;
    openings[descriptor] = (uint64_t)virtual_process << 32 | __atomic_add_fetch(&opened, 1, __ATOMIC_RELAXED);
    note_new_descriptor((int)descriptor);
    return descriptor;
}

static long admit_copy(unsigned original, long copy) {
    if (copy == original) return copy;
    const long result = admit(copy);
    if (result < 0 || original >= SERVER_DESCRIPTORS) return result;
    openings[copy] = openings[original];
    copy_open_folder((int)original, (int)copy);
    return copy;
}

static long admit_pair(const int ends[2]) {
    const long second = admit(ends[1]);
    if (second < 0) return RAW(close, ends[0]), second;
    return admit(ends[0]), 0;
}

long admit_descriptors(const struct call *call, long result) {
    const long *args = call->args;
    if (result < 0) return result;
    switch (call->number) {
    case SYS_pipe:
    case SYS_pipe2: return admit_pair((int *)args[0]);
    case SYS_socketpair: return admit_pair((int *)args[3]);
    case SYS_fcntl: return (int)args[1] == F_DUPFD || (int)args[1] == F_DUPFD_CLOEXEC ? admit_copy(args[0], result) : result;
    case SYS_dup:
    case SYS_dup2:
    case SYS_dup3: return admit_copy(args[0], result);
    case SYS_signalfd4:
        result = admit(result);
        if (result >= 0) openings[result] |= GIVES_SIGNALS;
        return result;
    case SYS_open:
    case SYS_openat:
    case SYS_creat:
    case SYS_socket:
    case SYS_accept:
    case SYS_accept4:
    case SYS_epoll_create:
    case SYS_epoll_create1:
    case SYS_eventfd:
    case SYS_eventfd2:
    case SYS_inotify_init:
    case SYS_inotify_init1:
    case SYS_memfd_create: return admit(result);
    default: return result;
    }
}

int descriptor_of(uint64_t opening) {
    for (int descriptor = 0; descriptor < SERVER_DESCRIPTORS; descriptor++)
        if (openings[descriptor] == opening && RAW(fcntl, descriptor, F_GETFD) >= 0) return descriptor;
    return -1;
}

int library_close(int descriptor) __asm__("__close");
int library_fcntl(int descriptor, int command, ...) __asm__("__fcntl");

/* A server may go through every number up to its limit, and a million system calls would use up a replay's time. */
static bool is_closed(int descriptor) {
    if (descriptor < SERVER_DESCRIPTORS) return false;
    errno = EBADF;
    return true;
}

EXPORTED int close(int descriptor) { return is_closed(descriptor) ? -1 : library_close(descriptor); }

EXPORTED int fcntl(int descriptor, int command, ...) {
    va_list rest;
    va_start(rest, command);
    const long argument = va_arg(rest, long);
    va_end(rest);
    return is_closed(descriptor) ? -1 : library_fcntl(descriptor, command, argument);
}

EXPORTED int fcntl64(int descriptor, int command, ...) __attribute__((alias("fcntl")));

static long answer_dup2(const struct call *call) { return check_number((unsigned)call->args[1], -EBADF) ?: pass_on(call); }

const struct diversion number_calls[] = {
    {.number = SYS_dup2, answer_dup2},
    {.number = SYS_dup3, answer_dup2},
    {.number = SYS_dup, pass_on},
    {.number = SYS_pipe, pass_on},
    {.number = SYS_pipe2, pass_on},
    {.number = SYS_epoll_create, pass_on},
    {.number = SYS_epoll_create1, pass_on},
    {.number = SYS_eventfd, pass_on},
    {.number = SYS_eventfd2, pass_on},
    {.number = SYS_memfd_create, pass_on},
    {0},
};
