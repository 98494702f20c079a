/* Takes up a new table after each wait for input, whoever made the call.
 *
 * The pass adds the same step to the code that it compiles, but an event loop may lie in a library such as libevent.
 * The wrappers in record/input.c do this for a library's reads. */
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>

#include "../base/next.h"
#include "../record/waits.h"
#include "undo.h"

#define WAIT(call) (cordon_levels_wait(), cordon_note_any_wait(), THEN_POLL(call))

WRAPPER int poll(struct pollfd *watched, nfds_t count, int timeout) {
    return WAIT(NEXT(poll)(watched, count, timeout));
}

WRAPPER int ppoll(struct pollfd *watched, nfds_t count, const struct timespec *timeout, const sigset_t *mask) {
    return WAIT(NEXT(ppoll)(watched, count, timeout, mask));
}

WRAPPER int select(int count, fd_set *readable, fd_set *writable, fd_set *urgent, struct timeval *timeout) {
    return WAIT(NEXT(select)(count, readable, writable, urgent, timeout));
}

WRAPPER int pselect(int count, fd_set *readable, fd_set *writable, fd_set *urgent, const struct timespec *timeout,
                    const sigset_t *mask) {
    return WAIT(NEXT(pselect)(count, readable, writable, urgent, timeout, mask));
}

WRAPPER int epoll_wait(int watcher, struct epoll_event *events, int capacity, int timeout) {
    return WAIT(NEXT(epoll_wait)(watcher, events, capacity, timeout));
}

WRAPPER int epoll_pwait(int watcher, struct epoll_event *events, int capacity, int timeout, const sigset_t *mask) {
    return WAIT(NEXT(epoll_pwait)(watcher, events, capacity, timeout, mask));
}
