/* Gives a worker what its master would: descriptors and variables. The build's `worker.rs` lists them. */
#include "replay.h"

#include <dlfcn.h>
#include <poll.h>
#include <stdlib.h>
#include <unistd.h>

/* The master's ends stay open, from this number on. */
enum { LIST_BYTES_MAX = 32 << 10, FAR = 768, BACKLOG = 511, LISTENERS_MAX = 256 };

enum kind { VARIABLE = 'e', BACK_END = 'b', LISTENER = 'l', CLIENT = 'c', DATAGRAMS = 'd', SOCKET = 's', PIPE_IN = 'i', PIPE_OUT = 'o' };

/* An address or a variable follows it, and is padded to the same alignment. */
struct item {
    uint8_t kind, is_nonblocking;
    uint16_t descriptor;
    uint32_t bytes;
};

static _Alignas(struct item) char list[LIST_BYTES_MAX];
static long list_bytes, client_listener = -1;
static struct pollfd listeners[LISTENERS_MAX];
static unsigned listener_count;

#define FOR_EACH_ITEM \
    for (struct item *item = (void *)list; (char *)item < list + list_bytes; item += 1 + (item->bytes + sizeof *item - 1) / sizeof *item)

/* Unlike RAW, this is diverted as the server's own call would be. */
static long as_server(long number, long a, long b, long c, long d, long e) {
    register long fourth __asm__("r10") = d, fifth __asm__("r8") = e;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(fourth), "r"(fifth) : "rcx", "r11", "memory");
    return must(number, "give the worker its descriptors");
}
#define AS_SERVER_(name, a, b, c, d, e, ...) as_server(SYS_##name, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e))
#define AS_SERVER(...) AS_SERVER_(__VA_ARGS__, 0, 0, 0, 0, 0)

static long moved_away(long descriptor) {
    const long copy = AS_SERVER(fcntl, descriptor, F_DUPFD, FAR);
    AS_SERVER(close, descriptor);
    return copy;
}

static long bound_socket(const struct item *item, int type) {
    const struct sockaddr *address = (const void *)(item + 1);
    const long made = AS_SERVER(socket, item->bytes ? address->sa_family : AF_UNIX, type);
    if (item->bytes && address->sa_family == AF_INET6) AS_SERVER(setsockopt, made, IPPROTO_IPV6, IPV6_V6ONLY, &(int){1}, sizeof(int));
    if (item->bytes) AS_SERVER(bind, made, address, item->bytes);
    if (item->kind != DATAGRAMS) AS_SERVER(listen, made, BACKLOG);
    return moved_away(made);
}

static long one_end(const struct item *item) {
    int ends[2] = {-1, -1};
    item->kind == SOCKET ? AS_SERVER(socketpair, AF_UNIX, SOCK_STREAM, 0, ends) : AS_SERVER(pipe, ends);
    moved_away(ends[item->kind != PIPE_OUT]);
    return moved_away(ends[item->kind == PIPE_OUT]);
}

static void place(const struct item *item, long made) {
    AS_SERVER(dup2, made, item->descriptor);
    if (item->is_nonblocking) AS_SERVER(fcntl, made, F_SETFL, O_NONBLOCK);
}

static void give(struct item *item) {
    long made = -1;
    switch (item->kind) {
    case VARIABLE: putenv((char *)(item + 1)); return;
    case BACK_END: return;
    case CLIENT: client_listener = client_listener < 0 ? bound_socket(item, SOCK_STREAM) : client_listener; return;
    case LISTENER: made = bound_socket(item, SOCK_STREAM); break;
    case DATAGRAMS: made = bound_socket(item, SOCK_DGRAM); break;
    default: made = one_end(item);
    }
    place(item, made), AS_SERVER(close, made);
    if ((item->kind == LISTENER || item->kind == DATAGRAMS) && listener_count < LISTENERS_MAX)
        listeners[listener_count++] = (struct pollfd){.fd = item->descriptor, .events = POLLIN};
}

static void await_back_ends(void) {
    uint64_t mask = 0;
    RAW(rt_sigprocmask, SIG_BLOCK, &(uint64_t){SIGNAL_BIT(WAKE_SIGNAL)}, &mask, sizeof mask);
    tell(MESSAGE_WAITING, RAW(getpid), 0, -1);
    /* A client that comes first would never be read, and must not pass for a harmless one. */
    while (!replaying || !__atomic_load_n(&world->has_back_ends, __ATOMIC_RELAXED))
        if (RAW(ppoll, listeners, listener_count, NULL, &mask, sizeof mask) > 0) give_up("start without the worker's back ends");
    set_signal_mask(mask);
}

unsigned rehearsed_back_end(const struct sockaddr *address, socklen_t bytes) {
    struct sockaddr_storage copy = {0};
    memcpy(&copy, address, bytes < sizeof(struct sockaddr_un) ? bytes : sizeof(struct sockaddr_un));
    char port[64];
    const char *path = ((struct sockaddr_un *)&copy)->sun_path, *slash = strrchr(path, '/');
    const char *name = copy.ss_family != AF_UNIX ? numbered(port, "", ntohs(((struct sockaddr_in *)&copy)->sin_port)) : slash ? slash + 1 : path;
    FOR_EACH_ITEM {
        if (item->kind != BACK_END || strcmp(name, (char *)(item + 1)) != 0) continue;
        if (!replaying) await_back_ends();
        return item->descriptor + 1;
    }
    return 0;
}

static const char WORKER[] = "/.cordon/worker";

/* Every program but a service's first has its name after these paths. */
const char *own_path(const char *path) {
    static char named[PATH_BYTES];
    const char *name = strrchr(settings.program, '/') + 1;
    stpcpy(stpcpy(stpcpy(named, WORKER), "-"), name);
    if (stat_path(named, &(struct stat){0}) < 0) return path;
    stpcpy(stpcpy(stpcpy(named, path), "-"), name);
    return named;
}

typedef int main_function(int count, char **words, char **variables);
static main_function *own_main;

/* The snapshot is taken in here, so each replay runs the whole of `main`. */
static int main_with_client(int count, char **words, char **variables) {
    const long client = moved_away(AS_SERVER(accept, client_listener));
    FOR_EACH_ITEM if (item->kind == CLIENT) place(item, client);
    AS_SERVER(close, client);
    __attribute__((musttail)) return own_main(count, words, variables);
}

/* The C library has started by now, and the program's constructors have yet to run. */
EXPORTED int __libc_start_main(main_function *main, int count, char **words, void *first, void *last, void *loader, void *stack) {
    start();
    prepare_tracing();
    const long file = open_path(own_path(WORKER), O_RDONLY, 0);
    if (file >= 0) list_bytes = RAW(read, file, list, sizeof list), RAW(close, file);
    FOR_EACH_ITEM give(item);
    own_main = main;
    __typeof__(__libc_start_main) *next = dlsym(RTLD_NEXT, "__libc_start_main");
    __attribute__((musttail)) return next(client_listener < 0 ? main : main_with_client, count, words, first, last, loader, stack);
}
