/* Correct programs that limit their own memory and system calls. */
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "probe.h"

static void serve_within(int resource, rlim_t bytes) {
    struct rlimit limit = {bytes, bytes};
    EXPECT(!setrlimit(resource, &limit) && !getrlimit(resource, &limit) && limit.rlim_cur == bytes);
    for (long size = 16; size < 32768; size += size / 10 + 16) EXPECT(opaque(malloc(size)));
    EXPECT(!opaque(malloc(1 << 30)));
}

CASE(a_limit_on_addresses) { serve_within(RLIMIT_AS, 100000000); }
CASE(a_limit_on_data) { serve_within(RLIMIT_DATA, 8 << 20); }

CASE(a_limit_reaches_another_program) {
    serve_within(RLIMIT_AS, 100 << 20);
    EXPECT(execl("/absent", "absent", NULL) && opaque(malloc(1 << 20)));
    execl("/bin/sh", "sh", "-c", "test $(ulimit -v) = 102400", NULL);
    abort();
}

void cordon_contain_enable(bool enabled);

#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_##name, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)

static void serve_confined(bool uses_prctl) {
    static struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(accept), ALLOW(read), ALLOW(write),
                                         ALLOW(brk), ALLOW(exit_group), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS)};
    const struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    struct sockaddr address = {AF_INET, {0, 0, 127, 0, 0, 1}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0), status;
    EXPECT(!bind(listener, &address, length) && !listen(listener, 1) && !getsockname(listener, &address, &length));
    char text[8] = "hello";
    EXPECT(!connect(client, &address, length) && write(client, text, 5) == 5);
    if (!fork()) {
        EXPECT(!prctl(PR_SET_DUMPABLE, 0, 0, 0, 0) && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
        EXPECT(!(uses_prctl ? prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)
                            : syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &filter)));
        probe_arm();
        cordon_contain_enable(true);
        int server = accept(listener, NULL, NULL);
        EXPECT(write(server, text, read(server, text, sizeof text)) == 5);
        /* The filter must still stop this. */
        _exit(access("/", F_OK));
    }
    EXPECT(!close(listener) && read(client, text, sizeof text) == 5);
    EXPECT(wait(&status) > 0 && WTERMSIG(status) == SIGSYS);
}

LATE_CASE(a_filter_from_prctl) { serve_confined(true); }
LATE_CASE(a_filter_from_seccomp) { serve_confined(false); }
