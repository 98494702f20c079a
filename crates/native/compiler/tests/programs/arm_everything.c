/* Arms every check in a program that has a `main` of its own. Each fault's record goes to the standard output. */
#include <stdio.h>
#include <stdlib.h>

#include "cordon_runtime.h"

__attribute__((weak)) void after_fault(void) { exit(1); }

void cordon_replay_fault(const struct cordon_fault *fault) {
    if (fwrite(fault, sizeof *fault, 1, stdout) != 1) abort();
    after_fault();
}

__attribute__((constructor)) static void arm(void) { cordon_arm(NULL, 0, true); }
