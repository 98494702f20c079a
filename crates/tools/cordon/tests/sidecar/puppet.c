/* A program with only those parts of the runtime that use the table and the mailbox. It answers each line on its input. */
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "cordon_runtime.h"
#include "cordon_shared.h"

extern struct cordon_mailbox *cordon_mailbox;
_Alignas(4096) volatile uint64_t cordon_generation_page[512];
bool cordon_has_served;
void cordon_note_worker(void) {}

static size_t armed;
static bool armed_everything, has_named_site, recording, torn;
/* The program has every site but this one. */
enum { ABSENT_SITE = 1 << 30 };

/* In the test of torn tables, every name's object is the length of its table. */
void cordon_arm(const struct cordon_fault *names, size_t count, bool everything) {
    armed = count;
    has_named_site = false;
    for (size_t i = 0; i < count; i++) has_named_site |= names[i].site != ABSENT_SITE;
    armed_everything = everything;
    for (size_t i = 0; i < count; i++) torn |= names[i].object != count;
}

void cordon_poll(void) { cordon_live_refresh(); }
struct cordon_limits cordon_limits_hand_over(void) { return (struct cordon_limits){0}; }
void cordon_limits_take_back(struct cordon_limits wide) { (void)wide; }
void cordon_contain_enable(bool enabled) { recording = enabled; }
bool cordon_is_armed(void) { return armed_everything || has_named_site; }
void cordon_contain_rest(void) { recording = false; }
bool cordon_contain_wind_down(void) { return true; }
void cordon_undo_bare_fork(void) {}

size_t cordon_record_copy(void *buffer, size_t capacity) { return snprintf(buffer, capacity, "recent input"); }

bool cordon_continues_attack(const struct cordon_fault *fault) {
    (void)fault;
    return false;
}

static uint8_t client[] = {AF_INET, 0, 0, 80, 192, 0, 2, 1};

bool cordon_current_client(struct sockaddr_storage *address) {
    memcpy(address, client, sizeof client);
    return true;
}

typedef void counter(const struct cordon_fault *fault, enum cordon_outcome outcome, const struct sockaddr_storage *from);
counter count_outcome __asm__("__real_cordon_count"), count_verdict __asm__("__wrap_cordon_count");

/* Nothing is really rewound, so each fault has one count. */
void count_verdict(const struct cordon_fault *fault, enum cordon_outcome outcome, const struct sockaddr_storage *from) {
    if ((int)outcome != CORDON_REWOUND) count_outcome(fault, outcome, from);
}

static const char *judge(const char *line) {
    struct cordon_fault fault = {0};
    if (sscanf(line, "judge %hhu %lu %lu %hhu %lu %hhu", &fault.kind, &fault.site, &fault.object, &fault.write,
               &fault.extent, &fault.far) != 6) {
        abort();
    }
    const enum cordon_decision decision = cordon_judge(&fault);
    if (decision == CORDON_PROCEED) return "proceed";
    cordon_note_stop(&fault, decision);
    cordon_note_containment(&fault, CORDON_REWOUND);
    return "stop";
}

/* Goes on in a worker that has no descriptors, environment or files, and no privileges. */
static void become_worker(bool parent_waits) {
    if (fork() != 0) {
        if (parent_waits) wait(NULL);
        _exit(0);
    }
    syscall(SYS_close_range, 3, ~0U, 0);
    clearenv();
    if (getuid() == 0 && (chroot("empty") != 0 || setuid(65534) != 0)) abort();
}

/* Returns once another program reads this one's errors. */
static void start_logger(void) {
    int errors[2], executed[2];
    if (pipe2(errors, O_CLOEXEC) != 0 || pipe2(executed, O_CLOEXEC) != 0) abort();
    if (fork() == 0 && dup2(errors[0], STDIN_FILENO) == 0) execlp("cat", "cat", NULL);
    close(executed[1]);
    if (read(executed[0], executed, 1) != 0 || dup2(errors[1], STDERR_FILENO) < 0) abort();
}

static bool die_at_any(unsigned call) {
    struct sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
                                  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
                                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    return !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) &&
           !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps});
}

static bool can_change_table(void) {
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", CORDON_TABLE_DESCRIPTOR);
    int file = open(path, O_RDWR);
    if (file < 0) abort();
    return write(file, "x", 1) == 1 || ftruncate(file, 0) == 0 ||
           fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096) == 0 ||
           mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, file, 0) != MAP_FAILED ||
           mprotect((void *)cordon_generation_page, 4096, PROT_READ | PROT_WRITE) == 0 ||
           ftruncate(CORDON_TABLE_DESCRIPTOR + 1, 0) == 0;
}

/* Fills the mailbox with nonsense, but for one well-formed fault in each tally and in one report. */
static void scribble(void) {
    const struct cordon_fault fault = {.kind = CORDON_BOUNDS, .site = 1};
    memset((void *)cordon_mailbox, 0xfe, offsetof(struct cordon_mailbox, transcripts));
    for (size_t i = 0; i < CORDON_TALLIES; i++) cordon_mailbox->tallies[i].fault = fault;
    cordon_mailbox->reports[0].fault = fault;
    for (size_t i = 0; i < CORDON_REPORTS; i++) cordon_mailbox->reports[i].state = CORDON_READY;
}

/* Has another process held for ever, and returns once that has spent most of the server's second. */
static void outwait_endless_hold(const char *line) {
    for (size_t i = 0; i < CORDON_TALLIES; i++) cordon_mailbox->tallies[i].hold_until_ns = UINT64_MAX;
    const pid_t held = fork();
    if (held == 0) prctl(PR_SET_PDEATHSIG, SIGKILL), judge(line), _exit(1);
    alarm(120);
    struct timespec now;
    do clock_gettime(CLOCK_MONOTONIC, &now);
    while (cordon_mailbox->holds_paid_at_ns / 1000000000 < (uint64_t)now.tv_sec + 8 && !sched_yield());
    alarm(0);
    kill(held, SIGKILL);
}

int main(int count, char **arguments) {
    /* With arguments, it stands for a unit whose filter forbids changes of priority. */
    if (count > 1) return die_at_any(SYS_sched_setattr) && execv(arguments[1], arguments + 1);
    cordon_live_start();
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("%d\n", getpid());
    for (char line[128]; fgets(line, sizeof line, stdin);) {
        cordon_live_refresh();
        if (strncmp(line, "judge", 5) == 0) {
            puts(judge(line));
        } else if (strncmp(line, "outwait ", 8) == 0) {
            outwait_endless_hold(line + 8);
            puts("spent");
        } else if (strcmp(line, "next client\n") == 0) {
            client[7]++;
        } else if (strcmp(line, "old clients\n") == 0) {
            for (const struct cordon_tally *each = cordon_mailbox->tallies; each < cordon_mailbox->tallies + CORDON_TALLIES; each++)
                if (each->client[0] == AF_INET) printf("%d ", each->client[7]);
            puts("");
        } else if (strcmp(line, "armed\n") == 0) {
            printf("%zu%s%s\n", armed, armed_everything ? " everything" : "", recording ? " recording" : "");
        } else if (strcmp(line, "worker\n") == 0 || strcmp(line, "daemon\n") == 0) {
            become_worker(line[0] == 'w');
            printf("%d\n", getpid());
        } else if (strcmp(line, "detach\n") == 0) {
            if (fork() != 0) _exit(0);
            printf("%d\n", getpid());
        } else if (strcmp(line, "exec\n") == 0) {
            execve("/proc/self/exe", arguments, (char *[]){NULL});
        } else if (strcmp(line, "shell\n") == 0) {
            execl("/bin/sh", "sh", "-c", "read line; exec \"$0\"", arguments[0], NULL);
        } else if (strcmp(line, "job\n") == 0) {
            if (fork() == 0) execl("/bin/sh", "sh", "-c", "exec \"$0\"", arguments[0], NULL);
            pause();
        } else if (strcmp(line, "helper\n") == 0) {
            start_logger();
        } else if (strcmp(line, "handler\n") == 0) {
            cordon_may_recover = true;
            puts("done");
        } else if (strcmp(line, "confine\n") == 0) {
            puts(die_at_any(SYS_clone) ? "done" : "failed");
        } else if (strcmp(line, "children\n") == 0) {
            puts(waitpid(-1, NULL, WNOHANG) < 0 ? "none" : "some");
        } else if (strcmp(line, "tamper\n") == 0) {
            puts(can_change_table() ? "changed" : "refused");
        } else if (strcmp(line, "scribble\n") == 0) {
            scribble();
            puts("done");
        } else if (strcmp(line, "follow\n") == 0) {
            for (torn = false; armed != 1 && !torn;) cordon_live_refresh();
            puts(torn ? "torn" : "whole");
        }
    }
    return 42;
}
