/* Starts Redis through its own main(), and gives it one client that has sent the input. */
#include <fmacros.h>
#include <server.h>

#define main redis_main
#define aeMain(loop) return 0
#include <server.c>
#undef main

static const uint8_t *unread;
static size_t unread_bytes;

/* At the end of the input, the client has sent nothing more yet. */
static int receive(connection *from, void *to, size_t size) {
    if (!unread_bytes) return errno = EAGAIN, -1;
    if (size > unread_bytes) size = unread_bytes;
    memcpy(to, unread, size);
    unread += size, unread_bytes -= size;
    return size;
}

/* Time does not pass in the sandbox, so a client that waits would never have the rest of its input
 * run. This ends each wait as its timeout would. A wait of any other kind keeps the loop going until
 * the budget is used up, which leaves the session unchecked. */
static void end_waits(void) {
    while (listLength(server.clients)) {
        client *only = listNodeValue(listFirst(server.clients));
        if (!(only->flags & CLIENT_BLOCKED)) return;
        if (only->btype == BLOCKED_POSTPONE) unpauseClients(PAUSE_BY_CLIENT_COMMAND);
        else if (only->btype != BLOCKED_SHUTDOWN) replyToBlockedClientTimedOut(only), unblockClient(only);
        beforeSleep(server.el);
    }
}

int LLVMFuzzerInitialize(int *count, char ***words) {
    static char program[] = "redis-server", config[] = "/srv/redis.conf", *command[] = {program, config, NULL};
    return redis_main(2, command);
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    /* The client's socket is /dev/null, to which Redis writes its replies. */
    connection *socket = connCreateAcceptedSocket(open("/dev/null", O_RDWR));
    static ConnectionType type;
    type = *socket->type, type.read = receive;
    socket->type = &type, socket->state = CONN_STATE_CONNECTED;
    createClient(socket);

    unread = data, unread_bytes = size;
    for (size_t before = 0; unread_bytes && unread_bytes != before && listLength(server.clients);) {
        before = unread_bytes;
        readQueryFromClient(socket);
        beforeSleep(server.el);
        end_waits();
    }

    /* The connection can close after any message, so a fault in closing it belongs to that message. */
    while (listLength(server.clients)) freeClient(listNodeValue(listFirst(server.clients)));
    return 0;
}
