/* Starts nginx through its own main(), and gives it one connection for each request. */
#include <ngx_config.h>
#include <ngx_core.h>
#include <ngx_event.h>
#include <ngx_event_connect.h>

/* What a worker does before it enters its event loop. */
static void start_worker(ngx_cycle_t *cycle) {
    for (ngx_module_t **module = cycle->modules; *module; module++)
        if ((*module)->init_process && (*module)->init_process(cycle) == NGX_ERROR) exit(2);
}

#define main nginx_main
#define ngx_single_process_cycle start_worker
#include <nginx.c>
#undef main

static const uint8_t *unread;
static size_t unread_bytes;
static int client;

/* The client's socket is /dev/null, to which nginx writes its reply. */
int accept4(int listener, struct sockaddr *address, socklen_t *length, int flags) {
    struct sockaddr_in peer = {.sin_family = AF_INET, .sin_port = htons(40000), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    memcpy(address, &peer, *length = sizeof peer);
    return client = open("/dev/null", O_RDWR);
}

/* After the request, the client closes its side of the connection. */
ssize_t recv(int socket, void *to, size_t size, int flags) {
    size = ngx_min(size, unread_bytes);
    memcpy(to, unread, size);
    if (!(flags & MSG_PEEK)) unread += size, unread_bytes -= size;
    return size;
}

/* Every back end is down. */
ngx_int_t ngx_event_connect_peer(ngx_peer_connection_t *peer) {
    ngx_int_t chosen = peer->get(peer, peer->data);
    return chosen == NGX_OK ? NGX_DECLINED : chosen;
}

int LLVMFuzzerInitialize(int *count, char ***words) {
    static char *command[] = {"nginx", "-p", "/srv/", "-c", "nginx.conf", "-e", "/dev/null", NULL};
    if (nginx_main(7, command)) exit(1);
    return 0;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    ngx_cycle_t *cycle = (ngx_cycle_t *)ngx_cycle;
    ngx_connection_t *connection = cycle->free_connections;
    ngx_event_t *listening = ((ngx_listening_t *)cycle->listening.elts)->connection->read;
    unread = data, unread_bytes = size;
    listening->handler(listening);

    /* The socket is readable until nginx closes it, or stops reading. */
    for (int idle_turns = 0; connection->fd == client && idle_turns < 2;) {
        size_t before = unread_bytes;
        connection->read->ready = 1;
        connection->read->available = ngx_max(unread_bytes, 1);
        connection->read->handler(connection->read);
        ngx_event_process_posted(cycle, &ngx_posted_events);
        idle_turns = unread_bytes == before ? idle_turns + 1 : 0;
    }
    return 0;
}
