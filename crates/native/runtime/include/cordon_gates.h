/* What the pass emits for a translation unit that is compiled with `-fcordon-quiet`, and checks/levels.c reads. */
#ifndef CORDON_GATES_H
#define CORDON_GATES_H

#include <stdint.h>

/* Each function has a byte with these bits, its gate. It runs its checked copy unless the gate is zero. */
enum {
    /* The whole server checks and logs. */
    CORDON_GATE_ALERT = 1,
    /* The function is near a signed bug, so its checked copy calls `cordon_check_near`. */
    CORDON_GATE_NEAR = 2,
    /* It has a named site or origin, so it runs checked, and calls `cordon_check_origin` before it allocates. */
    CORDON_GATE_CHECKED = 4,
    /* Only while the runtime works out which functions are near. */
    CORDON_GATE_FOUND = 8,
};

/* Each function's sites and links follow those of the function before it. */
struct cordon_function {
    uint32_t name; /* A hash of its symbol. */
    uint32_t sites_end, links_end;
};

/* A link is the name of a function that is called directly, or with this bit, the number of an origin in the unit. */
#define CORDON_LINK_TO_ORIGIN (1U << 31)
/* The function may allocate for any of the unit's origins. */
#define CORDON_LINK_TO_ANY_ORIGIN UINT32_MAX

struct cordon_gates {
    struct cordon_gates *next;
    const struct cordon_unit *unit;
    uint32_t count;
    /* With `-fcordon-quiet=sites` this is 0. Only a function with a named variable is then near, and no link is a call. */
    uint32_t follows_callers;
    uint8_t *gates;
    const struct cordon_function *functions;
    const uint32_t *links;
};

#endif
