/* A server that uses a header after its pool has been freed, and after a write that cannot be undone. */
#include <string.h>
#include <sys/syscall.h>

#include "../saving.h"

struct header {
    long uses, length;
    char *value;
};

extern struct cordon_fault rig_first_fault;
extern volatile uint64_t rig_latest_site;

__attribute__((noinline)) void *carve(char **next, size_t bytes) { return (*next += bytes) - bytes; }

// NOLINTBEGIN: this is the planted bug.
/* The reply has a letter for each use after the first. It is `s` if that was judged at the same site, `o` if at another, and `-`
 * if it went unnoticed. */
__attribute__((noinline)) static void use_late(char *reply) {
    char *pool = malloc(1000), *next = pool + 64;
    struct header *volatile header = carve(&next, sizeof *header);
    *header = (struct header){.value = carve(&next, 16)};
    char *volatile value = header->value;
    free(pool);
    save();
    header->uses++;
    const uint64_t first_site = rig_latest_site;
    for (int use = 0; use < 2; use++) {
        rig_latest_site = 0;
        if (use) *(volatile char *)value = 0;
        else *(volatile long *)&header->length = 0;
        reply[use] = !rig_latest_site ? '-' : rig_latest_site == first_site ? 's' : 'o';
    }
}
// NOLINTEND

int main(void) {
    const int listener = start();
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        char request[32], reply[] = "ok\n";
        /* A client that the runtime has not seen is not dropped. */
        if (syscall(SYS_read, client, request, sizeof request) <= 0) continue;
        const struct cordon_fault site = {.kind = CORDON_FREED, .site = rig_first_fault.site};
        *request == 'l' ? use_late(reply) : cordon_arm(&site, 1, *request == 'd');
        send(client, reply, strlen(reply), MSG_NOSIGNAL);
    }
}
