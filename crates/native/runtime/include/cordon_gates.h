/* What the pass emits so that the runtime can choose each function's copy. checks/levels.c has the rules. */
#ifndef CORDON_GATES_H
#define CORDON_GATES_H

#include <stdint.h>

/* Each function has a byte with these bits, its gate. In an armed program it runs its quiet copy while the gate is zero, and
 * otherwise its checked copy. */
enum {
    /* The whole process is checked. */
    CORDON_GATE_ALERT = 1,
    /* A signature names one of the function's sites or variables. */
    CORDON_GATE_NAMED = 2,
};

struct cordon_gates {
    struct cordon_gates *next;
    const struct cordon_unit *unit;
    uint32_t count;
    uint8_t *gates;
    /* Each function's sites follow those of the function before it, and end here. */
    const uint32_t *sites_ends;
};

#endif
