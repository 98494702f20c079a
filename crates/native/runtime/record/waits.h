/* The last step of each wrapper that waits for input, or takes it. */
#ifndef CORDON_WAITS_H
#define CORDON_WAITS_H

#include "cordon_runtime.h"

#define THEN_POLL(call)                   \
    ({                                    \
        __typeof__(call) polled = (call); \
        cordon_poll();                    \
        polled;                           \
    })

#endif
