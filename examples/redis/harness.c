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
    }

    /* The connection can close after any message, so a fault in closing it belongs to that message. */
    while (listLength(server.clients)) freeClient(listNodeValue(listFirst(server.clients)));
    return 0;
}
