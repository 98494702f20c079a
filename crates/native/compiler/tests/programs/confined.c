/* Correct programs that limit their own memory and system calls. */
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <malloc.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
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

CASE(a_limit_reaches_a_protected_worker) {
    serve_within(RLIMIT_AS, 100 << 20);
    execl("/proc/self/exe", "worker", "a_limit_on_addresses", NULL);
    abort();
}

void cordon_contain_enable(bool enabled);

#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_##name, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)

static void serve_confined(bool uses_prctl) {
    static struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(accept), ALLOW(read), ALLOW(write),
                                         ALLOW(brk), ALLOW(exit_group), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS)};
    const struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    int listener, client = probe_connect(&listener), status;
    char text[8] = "hello";
    EXPECT(write(client, text, 5) == 5);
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

void cordon_start_sidecar(int files[2]);

/* A server does this at its first input after its sidecar and the standby have both died. */
LATE_CASE(a_filter_outlives_the_sidecar) {
    static struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(exit_group),
                                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS)};
    const struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    EXPECT(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter));
    int files[2];
    cordon_start_sidecar(files);
    _exit(files[0] >= 0);
}

static long data_kilobytes(void) {
    FILE *status = fopen("/proc/self/status", "r");
    long kilobytes = 0;
    for (char line[256]; !kilobytes && fgets(line, sizeof line, status);) (void)sscanf(line, "VmData: %ld", &kilobytes);
    return kilobytes;
}

static void *take_request(void *server) {
    EXPECT(read(*(int *)server, &(char){0}, 1) == 1);
    return (void *)data_kilobytes();
}

CASE(an_operators_limit_on_data_hardly_counts_a_threads_log) {
    cordon_contain_enable(true);
    int listener, client = probe_connect(&listener), server = accept(listener, NULL, NULL);
    EXPECT(write(client, "ab", 2) == 2);
    void *before = take_request(&server), *after = NULL;
    pthread_t thread;
    pthread_attr_t small;
    EXPECT(!pthread_attr_init(&small) && !pthread_attr_setstacksize(&small, 64 << 10));
    EXPECT(!pthread_create(&thread, &small, take_request, &server) && !pthread_join(thread, &after));
    EXPECT((long)after - (long)before < 12 << 10);
}

CASE(the_heap_is_measured) {
    const size_t before = mallinfo2().uordblks;
    opaque(malloc(100000));
    EXPECT(mallinfo2().uordblks >= before + 100000);
}
