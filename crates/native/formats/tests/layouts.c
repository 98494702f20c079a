/* Writes the limits, a fault of each class and a transcript, for formats.rs to compare. */
#include <stdio.h>
#include <stdlib.h>

#include "cordon_formats.h"

static void put(const void *bytes, size_t length) {
    if (fwrite(bytes, 1, length, stdout) != length) abort();
}

static void put_event(struct cordon_event event, const void *payload) {
    put(&event, sizeof event);
    put(payload, event.length);
}

int main(void) {
    const uint64_t limits[] = {CORDON_SITE_KEY_BITS, CORDON_SHORT_READ_BYTES,
                               CORDON_TRANSCRIPT_BYTES_MAX, CORDON_TRANSCRIPT_EVENTS_MAX};
    const uint8_t classes[] = {CORDON_BOUNDS, CORDON_FREED, CORDON_BAD_FREE, CORDON_OVERLAP,
                               CORDON_STALE,  CORDON_WILD,  CORDON_DIVISION, CORDON_STACK_OVERFLOW, CORDON_ABORT,
                               CORDON_UNWRITTEN};
    const uint64_t pause = 5;
    put(limits, sizeof limits);
    for (size_t i = 0; i < sizeof classes; i++) {
        struct cordon_fault fault = {.site = 1, .object = 2, .extent = 3, .kind = classes[i], .write = 1};
        fault.sides = CORDON_BEFORE;
        put(&fault, sizeof fault);
    }
    put(CORDON_TRANSCRIPT_FORMAT, sizeof CORDON_TRANSCRIPT_FORMAT - 1);
    put(&(struct cordon_clock){.date_ns = 3, .uptime_ns = 4}, sizeof(struct cordon_clock));
    put_event((struct cordon_event){.kind = CORDON_OPEN, .tls = 1, .listener = 2, .connection = 7}, "");
    put_event((struct cordon_event){.kind = CORDON_DATA, .connection = 7, .length = 2}, "hi");
    put_event((struct cordon_event){.kind = CORDON_CLOSE, .connection = 7}, "");
    put_event((struct cordon_event){.kind = CORDON_DATAGRAM, .listener = 1, .connection = 9, .length = 2}, "hi");
    put_event((struct cordon_event){.kind = CORDON_PAUSE, .length = sizeof pause}, &pause);
    put_event((struct cordon_event){.kind = CORDON_RANDOM, .length = 2}, "hi");
    put_event((struct cordon_event){.kind = CORDON_DIAL, .connection = 8}, "");
    return 0;
}
