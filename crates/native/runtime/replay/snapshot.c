/* Turns the waiting server into a snapshot, and forks that for each replay. The snapshot never sees an
 * input, so the supervisor can trust it, and each fork until that says that it is ready. */
#include "replay.h"

#include "cordon_runtime.h"

#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

enum { REPLAYS_MAX = 1024 };
/* The kernel ends a replay after this much processor time, even if its supervisor is paused. */
enum { UNWATCHED_SECONDS = 30 };

THREAD_LOCAL volatile unsigned wakes;

bool opens_session;
static int rules;
static bool freezing;
static struct {
    uint64_t id;
    long process; /* It is zero in a free slot, and negative once the replay has been killed. */
} replays[REPLAYS_MAX];

/* A replay is reaped only after it was killed, so that its number cannot pass to a stranger first. */
static void end_replay(uint64_t id) {
    for (size_t at = 0; at < REPLAYS_MAX; at++) {
        long *process = &replays[at].process;
        if (*process < 0 && RAW(wait4, -*process, NULL, WNOHANG)) *process = 0;
        if (*process > 0 && replays[at].id == id) {
            RAW(kill, *process, SIGKILL);
            RAW(kill, -*process, SIGKILL);
            *process = -*process;
        }
    }
}

/* Returns whether this is the new process. If the fork fails, the supervisor sees its channel close. */
static bool fork_replay(uint64_t id, bool rewinds) {
    offer_copies(rewinds);
    for (size_t at = 0; at < REPLAYS_MAX; at++) {
        if (replays[at].process) continue;
        /* The C library's fork would run the server's handlers, and forget the frozen threads. */
        const long process = RAW(clone, SIGCHLD);
        if (process > 0) replays[at].id = id, replays[at].process = process;
        return process == 0;
    }
    return false;
}

static void leave_snapshot(void) {
    replaying = true, opens_session = false;
    must(RAW(setpgid, 0, 0), "start a process group");
    must(RAW(prctl, PR_SET_PDEATHSIG, SIGKILL), "follow the snapshot");
    must(RAW(prctl, PR_SET_CHILD_SUBREAPER, 1), "adopt orphans");
    must(RAW(setrlimit, RLIMIT_CPU, &((struct rlimit){UNWATCHED_SECONDS, UNWATCHED_SECONDS})), "limit its time");
}

/* `received` has the channel and the world. */
static void take_own_objects(const int *received) {
    must(RAW(dup3, received[0], channel, 0), "replace its channel");
    RAW(close, received[0]);
    enter_world(received[1]);
    renew_descriptors();
    renew_locks();
    forget_other_ids();
}

static void restrict_files(void) {
    must(RAW(landlock_restrict_self, rules, 0), "apply Landlock");
    RAW(close, rules);
}

static void restrict_calls(void) {
    const struct sock_fprog filter = {settings.filter_length, settings.filter};
    const int flags =
        SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
    const int listener = must(RAW(seccomp, SECCOMP_SET_MODE_FILTER, flags, &filter), "apply seccomp");
    tell(MESSAGE_READY, RAW(getpid), 0, listener);
    /* No input is read before this: the supervisor waits for this thread to sleep, unless it is the only one. */
    RAW(close, listener);
}

static void become_replay(const int *received, bool reusable) {
    if (reusable && (has_other_threads() || has_mirrored_memory)) RAW(exit_group, 0);
    leave_snapshot();
    take_own_objects(received);
    /* Such a replay makes no system call, so nothing but a mapping can change its file. */
    if (!reusable) renew_shared_memory();
    announce_listeners();
    if (reusable) own_maps = must(hide(RAW(openat, AT_FDCWD, "/proc/self/maps", O_RDONLY)), "read its mappings");
    restrict_files();
    /* Such a replay applies a far stricter filter, and then says that it is ready. */
    if (reusable) return;
    revive_threads();
    restrict_calls();
}

/* It is given only what the server's owner has written, so it is trusted as start-up is. */
static void become_session(const int *received) {
    leave_snapshot();
    take_own_objects(received);
    renew_shared_memory();
    announce_listeners();
    revive_threads();
    forget_copies();
    memset(replays, 0, sizeof replays);
    opens_session = true;
    tell(MESSAGE_READY, RAW(getpid), 0, -1);
}

static bool is_whole_session(void) {
    int threads[2];
    return opens_session && holds_client() && !others_hold_locks() && list_numbers("/proc/self/task", threads, COUNT(threads)) == 1;
}

/* Returns in each trial. A trial can take its rewinder over, so that is confined as any replay is, and holds nothing
 * of the snapshot's. */
static void become_rewinder(const int *received) {
    leave_snapshot();
    take_own_objects(received);
    prepare_rewinding();
    restrict_files();
    restrict_calls();
    take_own_objects(await_trial());
    renew_shared_memory();
    announce_listeners();
    revive_threads();
}

/* Returns only in a replay. */
static void become_snapshot(void) {
    freezing = true;
    freeze_other_threads();
    keep_changes();
    make_shared_memory_private();
    survey_descriptors(rules);
    /* A server that ignores SIGCHLD would have the kernel reap the replays. */
    uint64_t server_action[4];
    const uint64_t default_action[4] = {0};
    RAW(rt_sigaction, SIGCHLD, default_action, server_action, sizeof(uint64_t));
    tell(MESSAGE_FROZEN, RAW(getpid), FOLLOWS_UNKNOWNS | HAS_FULL_MACHINE | HAS_SESSIONS | CAN_REWIND | HAS_REAL_TLS | has_unknown(), -1);
    struct message request;
    int received[3];
    while (receive_with(channel, &request, sizeof request, received) > 0) {
        if (request.kind == MESSAGE_END) {
            end_replay(request.id);
        } else if (request.kind == MESSAGE_ARM) {
            enter_world(received[0]);
            cordon_replay_arm();
        } else if (fork_replay(request.id, request.kind == MESSAGE_FORK_REWINDER)) {
            const bool rewinds = request.kind == MESSAGE_FORK_REWINDER;
            if (rewinds) become_rewinder(received);
            RAW(rt_sigaction, SIGCHLD, server_action, NULL, sizeof(uint64_t));
            if (rewinds) tell(MESSAGE_READY, RAW(getpid), 0, -1);
            else if (request.kind == MESSAGE_FORK_SESSION) become_session(received);
            else become_replay(received, request.kind == MESSAGE_FORK_REUSABLE);
            return;
        }
        RAW(close, received[0]);
        RAW(close, received[1]);
    }
    RAW(exit_group, 0);
}

/* Every signal is blocked in here, so none of the server's handlers runs in the snapshot. */
static void on_wake(int signal, siginfo_t *info, void *context) {
    (void)signal;
    wakes++;
    if (!replaying && freezing) freeze_this_thread();
    /* The supervisor asks for a snapshot with `kill`, and wakes threads with `tgkill`. */
    if (info->si_code == SI_USER && (!replaying || is_whole_session())) become_snapshot();
    const uint64_t wake = SIGNAL_BIT(WAKE_SIGNAL);
    while (__atomic_load_n(&world->held, __ATOMIC_ACQUIRE)) RAW(rt_sigtimedwait, &wake, NULL, NULL, sizeof wake);
    drop_locks(false);
    fire_timers(*(uint64_t *)&((ucontext_t *)context)->uc_sigmask);
}

void prepare_snapshot(int landlock_rules) {
    rules = landlock_rules;
    struct sigaction action = {.sa_sigaction = on_wake, .sa_flags = SA_SIGINFO | SA_RESTART};
    sigfillset(&action.sa_mask);
    sigaction(WAKE_SIGNAL, &action, NULL);
}
