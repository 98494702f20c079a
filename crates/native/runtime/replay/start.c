/* Starts the library, and leaves behind a keeper that ends the sandbox when the supervisor goes. */
#include "replay.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static void ignore(int signal) { (void)signal; }

/* Orphans become the keeper's children, so repeating this reaches every descendant. */
static void kill_children(void) {
    const char *children = read_text("/proc/thread-self/children");
    uint64_t child;
    while (next_field(&children, "", 10, &child) && child) {
        RAW(kill, -(long)child, SIGKILL);
        RAW(kill, child, SIGKILL);
    }
}

/* The kernel closes the supervisor's end of the channel however the agent dies. A parent-death signal
 * would not do, because it follows one thread of the agent, and reaches only one process. */
static _Noreturn void keep(void) {
    const struct sigaction action = {.sa_handler = ignore};
    sigaction(SIGCHLD, &action, NULL);
    set_signal_mask(UINT64_MAX);
    const uint64_t while_waiting = ~SIGNAL_BIT(SIGCHLD);
    struct pollfd supervisor = {.fd = channel, .events = POLLRDHUP};
    int status = 0;
    long reaped;
    while ((reaped = RAW(wait4, -1, &status, WNOHANG | __WALL)) != -ECHILD) {
        if (reaped > 0) continue;
        if (supervisor.revents) {
            kill_children();
            RAW(wait4, -1, &status, __WALL);
        } else {
            RAW(ppoll, &supervisor, 1, NULL, &while_waiting, sizeof while_waiting);
        }
    }
    const struct message exited = {.kind = MESSAGE_EXITED, .number = status};
    send_with(channel, &exited, sizeof exited, -1);
    RAW(exit_group, 0);
    __builtin_unreachable();
}

/* Linux sends no descriptor while the user has more in flight, on the whole machine, than the sender may have open. */
static void make_room_in_flight(void) {
    struct rlimit limit = {0};
    if (RAW(prlimit64, 0, RLIMIT_NOFILE, NULL, &limit) < 0) return;
    limit.rlim_cur = limit.rlim_max;
    RAW(setrlimit, RLIMIT_NOFILE, &limit);
}

__attribute__((constructor)) void start(void) {
    if (channel) return;
    make_room_in_flight();
    channel = must(hide(0), "keep its channel");
    struct message message;
    int received[3];
    must(receive_with(channel, &message, sizeof message, received), "hear from the supervisor");
    must(RAW(pread64, received[0], &settings, sizeof settings, 0), "read its settings");
    RAW(close, received[0]);
    enter_world(received[1]);
    const int rules = hide(received[2]);
    must(RAW(openat, AT_FDCWD, "/dev/null", O_RDWR), "open /dev/null");

    struct stat output;
    must(RAW(fstat, 1, &output), "find its output");
    output_inode = output.st_ino;

    must(RAW(prctl, PR_SET_CHILD_SUBREAPER, 1), "adopt orphans");
    if (must((long)_Fork(), "fork")) keep();
    set_signal_mask(0);
    virtual_thread = virtual_process;
    choose_user();
    must(change_folder(settings.folder), "enter the service's folder");
    prepare_snapshot(rules);
    divert_calls();
}
