/* The ids of processes and threads. The real ones differ between hosts, and change when the snapshot forks, so each
 * has a made-up one, which every call that gives or takes an id translates. */
#include "replay.h"

#include <sys/signalfd.h>
#include <sys/wait.h>

enum { FIRST_ID = 4242, IDS_MAX = 8192, LAUNCHER = FIRST_ID - 1, INIT = 1, LEFT_OUT = INT32_MAX };

static struct table {
    unsigned newest;
    struct task {
        int real;
        int group; /* It is zero until some process sets it. */
        bool has_exited;
    } tasks[IDS_MAX];
} own_table, *table = &own_table;

int virtual_process = FIRST_ID;
static int parent = LAUNCHER, group = LAUNCHER, session = LAUNCHER;
THREAD_LOCAL int virtual_thread;
/* Only `read` translates what comes from a signalfd, so a server that hears of children there gets real ids for later ones. */
static bool needs_real_ids;

/* The first process of this one's namespace, if the server made that. */
static int init;

void become_init(void) { init = virtual_process; }

static int as_seen(int id) { return id == init ? INIT : id; }

static struct task *task_of(int id) {
    const unsigned at = (unsigned)id - FIRST_ID;
    return at < IDS_MAX && at <= table->newest ? &table->tasks[at] : NULL;
}

static int group_of(int id) { return task_of(id) && task_of(id)->group ? task_of(id)->group : group; }

static int new_id(void) {
    const unsigned at = __atomic_add_fetch(&table->newest, 1, __ATOMIC_RELAXED) % IDS_MAX;
    table->tasks[at] = (struct task){0};
    return FIRST_ID + (int)at;
}

long real_id(int id) {
    if (id == INIT && init) id = init;
    if (id == virtual_process) return RAW(getpid);
    return task_of(id) ? task_of(id)->real ?: LEFT_OUT : id;
}

int virtual_id(int real) {
    if (real == RAW(getpid)) return virtual_process;
    for (unsigned age = 0; real > 0 && age < IDS_MAX && age <= table->newest; age++) {
        const unsigned at = (table->newest - age) % IDS_MAX;
        if (table->tasks[at].real == real) return FIRST_ID + (int)at;
    }
    return real;
}

bool is_of_replay(int id) { return task_of(id) && task_of(id)->real; }

void forget_other_ids(void) {
    for (unsigned at = 0; at < IDS_MAX && at <= table->newest; at++)
        if (table->tasks[at].real) table->tasks[at].real = 0;
}

int begin_fork(void) {
    group = group_of(virtual_process);
    if (table == &own_table) table = shared_copy(&own_table, sizeof own_table);
    if (task_of(virtual_process)) task_of(virtual_process)->real = (int)RAW(getpid);
    return needs_real_ids ? 0 : new_id();
}

long finish_fork(int child, long result) {
    if (result < 0) return result;
    const int real = (int)(result ?: RAW(getpid));
    if (child) task_of(child)->real = real;
    if (result) return child ?: real;
    parent = virtual_process;
    virtual_process = virtual_thread = child ?: real;
    return 0;
}

void note_exit(void) {
    if (task_of(virtual_process)) task_of(virtual_process)->has_exited = true;
}

static long answer_getpid(const struct call *call) {
    if (call->number == SYS_getpid) return as_seen(virtual_process);
    if (virtual_process == init) return 0;
    return task_of(parent) && task_of(parent)->has_exited ? INIT : as_seen(parent);
}

static long answer_gettid(const struct call *call) {
    if (!virtual_thread) virtual_thread = new_id();
    if (virtual_thread != virtual_process) task_of(virtual_thread)->real = (int)pass_on(call);
    return as_seen(virtual_thread);
}

static long answer_getpgid(const struct call *call) {
    if (call->number == SYS_getsid) return session;
    return group_of((call->number == SYS_getpgid ? (int)call->args[0] : 0) ?: virtual_process);
}

static int set_group(int process, int chosen) {
    if (task_of(process)) task_of(process)->group = chosen;
    if (process == virtual_process) group = chosen;
    return chosen;
}

static long answer_setsid(const struct call *call) {
    (void)call;
    if (group_of(virtual_process) == virtual_process) return -EPERM;
    return session = set_group(virtual_process, virtual_process);
}

static long answer_setpgid(const struct call *call) {
    const int process = (int)call->args[0] ?: virtual_process;
    set_group(process, (int)call->args[1] ?: process);
    return 0;
}

/* All of a replay's processes are really in one group. */
static long answer_wait4(const struct call *call) {
    const int wanted = (int)call->args[0];
    return virtual_id((int)RAW(wait4, wanted > 0 ? real_id(wanted) : -1, call->args[1], call->args[2], call->args[3]));
}

static long answer_waitid(const struct call *call) {
    const long *args = call->args;
    siginfo_t *about = (siginfo_t *)args[2];
    const long result = RAW(waitid, args[0] == P_PGID ? P_ALL : args[0], real_id((int)args[1]), about, args[3], args[4]);
    if (result == 0 && about) translate_sender(about);
    return result;
}

static long answer_signalfd(const struct call *call) {
    const long result = pass_on(call);
    needs_real_ids |= result >= 0 && *(uint64_t *)call->args[1] & SIGNAL_BIT(SIGCHLD);
    return result;
}

void translate_sender(siginfo_t *about) {
    describe_if_timers(about);
    if (about->si_signo == SIGCHLD || about->si_code == SI_USER || about->si_code == SI_TKILL)
        about->si_pid = virtual_id(about->si_pid), about->si_uid = real_user();
}

long translate_signals(unsigned descriptor, void *bytes, long size) {
    if (size <= 0 || descriptor >= SERVER_DESCRIPTORS || !(openings[descriptor] & GIVES_SIGNALS)) return size;
    for (size_t at = 0; at + sizeof(struct signalfd_siginfo) <= (size_t)size; at += sizeof(struct signalfd_siginfo)) {
        struct signalfd_siginfo given;
        memcpy(&given, (char *)bytes + at, sizeof given);
        siginfo_t about = {.si_signo = (int)given.ssi_signo, .si_code = given.ssi_code, .si_pid = (int)given.ssi_pid, .si_uid = given.ssi_uid};
        translate_sender(&about);
        given.ssi_pid = about.si_pid, given.ssi_uid = about.si_uid, given.ssi_code = about.si_code;
        if (about.si_code == SI_TIMER) {
            given.ssi_pid = given.ssi_uid = 0, given.ssi_tid = about.si_timerid, given.ssi_overrun = about.si_overrun;
            given.ssi_ptr = (uintptr_t)about.si_ptr, given.ssi_int = about.si_int;
        }
        memcpy((char *)bytes + at, &given, sizeof given);
    }
    return size;
}

const struct diversion id_calls[] = {
    {.number = SYS_getpid, answer_getpid},
    {.number = SYS_getppid, answer_getpid},
    {.number = SYS_gettid, answer_gettid},
    {.number = SYS_getpgrp, answer_getpgid},
    {.number = SYS_getpgid, answer_getpgid},
    {.number = SYS_getsid, answer_getpgid},
    {.number = SYS_setsid, answer_setsid},
    {.number = SYS_setpgid, answer_setpgid},
    {.number = SYS_wait4, answer_wait4},
    {.number = SYS_waitid, answer_waitid},
    {.number = SYS_signalfd4, answer_signalfd},
    {0},
};
