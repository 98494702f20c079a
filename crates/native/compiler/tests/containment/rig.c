/* Stands in for judge/, so that a test needs no agent. Every fault is stopped, and the way in which it was
 * contained is printed. */
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "cordon_runtime.h"
#include "cordon_undo.h"

struct cordon_fault rig_first_fault;
/* No rewind undoes this. */
uint64_t rig_latest_site;
/* How many attacks would be counted. */
volatile int rig_attacks;
/* The client that a record would name. */
struct sockaddr_storage rig_named;
/* It runs just before the worker would end. */
void (*rig_at_end)(void);

/* While this is set, faults go ahead as if no signature had come in time. */
volatile bool rig_is_late;

static int faults_file = -1;

/* Arms every check, and adds each fault to the file that RIG_FAULTS names. With RIG_LEVEL, it arms only for the faults in that
 * file, and is then `quiet` if it can be, or `alert` for good. */
void rig_arm(void) {
    enum { NAMES_MAX = 256, WAITS = 200 };
    static struct cordon_fault names[NAMES_MAX];
    const char *path = getenv("RIG_FAULTS"), *level = getenv("RIG_LEVEL");
    if (path) faults_file = open(path, level ? O_RDONLY : O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (!level) return cordon_arm(NULL, 0, true);
    cordon_arm(names, read(faults_file, names, sizeof names) / sizeof *names, false);
    if (*level == 'a') cordon_level = CORDON_LEVEL_FIXED;
    for (int count = 0; count < WAITS; count++) cordon_levels_wait();
}

enum cordon_decision rig_judge(const struct cordon_fault *fault) {
    if (rig_is_late) return cordon_is_undecided = true, CORDON_PROCEED;
    cordon_undo_pause(); /* The real judge logs nothing. */
    if (!rig_first_fault.site) rig_first_fault = *fault;
    if (!cordon_continues_attack(fault)) rig_attacks++;
    cordon_undo_unpause();
    if (!cordon_continues_attack(fault)) cordon_current_client(&rig_named);
    __asm__ volatile("mov %0, (%1)" : : "r"(fault->site), "r"(&rig_latest_site));
    long result = SYS_write;
    __asm__ volatile("syscall" : "+a"(result) : "D"(faults_file), "S"(fault), "d"(sizeof *fault) : "rcx", "r11");
    return CORDON_STOP;
}

/* This file is compiled like the server, so a call of the C library here would close the undo log. */
void rig_contained(const struct cordon_fault *fault, enum cordon_containment how) {
    (void)fault;
    if (how == CORDON_WORKER_ENDED && rig_at_end) rig_at_end();
    cordon_current_client(&rig_named);
    long result = SYS_write;
    __asm__ volatile("syscall" : "+a"(result) : "D"(STDOUT_FILENO), "S"(&"0\n1\n2\n3\n4\n"[2 * how]), "d"(2) : "rcx", "r11");
}

/* A test that fails must not wait for ever. */
__attribute__((constructor)) static void limit_life(void) { alarm(120); }
