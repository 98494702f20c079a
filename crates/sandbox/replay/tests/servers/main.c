/* One server in each of the usual shapes. Its argument names the shape. */
#include "server.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/wait.h>

enum { CLIENTS_MAX = 512, WHOLE_READ_BYTES = 100000 };

static int listener;

static void run_lines(char *text, long size) {
    text[size] = 0;
    for (char *line; (line = strsep(&text, "\n"));) run_command(line);
}

/* Returns whether the client is still there. */
static bool serve_once(int client) {
    static __thread char text[2 * WHOLE_READ_BYTES];
    const long size = client < 0 ? 0 : read(client, text, sizeof text - 1);
    if (size <= 0) return close(client), false;
    if (size == WHOLE_READ_BYTES) overflow();
    run_lines(text, size);
    if (strcmp(text, "quiet") != 0 && strncmp(text, "piece", 5) != 0) send(client, text, size, MSG_NOSIGNAL);
    return true;
}

static void *serve(void *client) {
    while (serve_once((int)(long)client)) {}
    return NULL;
}

static long accept_client(void) { return accept(listener, NULL, NULL); }

static void with_epoll(void) {
    const int set = epoll_create1(0);
    struct epoll_event event = {EPOLLIN, {.fd = listener}};
    epoll_ctl(set, EPOLL_CTL_ADD, listener, &event);
    for (int ready; (ready = epoll_wait(set, &event, 1, 100)) >= 0;) {
        if (ready && event.data.fd != listener) serve_once(event.data.fd);
        else if (ready) event.data.fd = (int)accept_client(), epoll_ctl(set, EPOLL_CTL_ADD, event.data.fd, &event);
    }
}

static void with_poll(int timeout) {
    struct pollfd polled[CLIENTS_MAX] = {{listener, POLLIN, 0}};
    for (int count = 1; poll(polled, count, timeout) >= 0;) {
        for (int at = 1; at < count; at++)
            if (polled[at].revents && !serve_once(polled[at].fd)) polled[at].fd = -1;
        if (polled[0].revents) polled[count++] = (struct pollfd){(int)accept_client(), POLLIN, 0};
    }
}

static void with_select(void) {
    fd_set all;
    FD_ZERO(&all);
    FD_SET(listener, &all);
    for (fd_set ready = all; select(CLIENTS_MAX, &ready, NULL, NULL, &(struct timeval){1, 0}) >= 0; ready = all) {
        for (int at = 0; at < CLIENTS_MAX; at++) {
            if (!FD_ISSET(at, &ready)) continue;
            const long client = at == listener ? accept_client() : at;
            if (at == listener) FD_SET(client, &all);
            else if (!serve_once(at)) FD_CLR(at, &all);
        }
    }
}

static pthread_mutex_t lock = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
static pthread_barrier_t started;
static int handoff[2];

/* The first worker holds a mutex across the snapshot, and must still own it afterwards. */
static void *work(void *unused) {
    bool holding = pthread_mutex_trylock(&lock) == 0;
    pthread_barrier_wait(&started);
    for (long client; read(handoff[0], &client, sizeof client) == sizeof client; holding = false) { // NOLINT
        if (holding && pthread_mutex_unlock(&lock)) abort();
        serve((void *)client);
    }
    return unused;
}

static void with_pool(void) {
    pthread_t thread;
    sigset_t all;
    sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, NULL);
    if (pipe(handoff) || pthread_barrier_init(&started, NULL, 4)) abort();
    for (int count = 0; count < 3; count++) pthread_create(&thread, NULL, work, NULL);
    pthread_barrier_wait(&started);
    for (long client; (client = accept_client()) >= 0 && write(handoff[1], &client, sizeof client) > 0;) {}
}

/* Each worker ends when it loses its master. */
static void with_workers(void) {
    for (int count = 0, ends[2]; count < 3 && socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0; count++) {
        if (fork()) continue;
        close(ends[0]);
        struct pollfd polled[] = {{listener, POLLIN, 0}, {ends[1], POLLIN, 0}};
        while (poll(polled, 2, -1) > 0 && !polled[1].revents) serve((void *)accept_client());
        exit(1);
    }
    wait(NULL);
}

/* One process reads requests, and another runs them. Either may be the parent. */
static void with_helper(bool helper_is_parent) {
    char text[256];
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) abort();
    const bool is_helper = (fork() > 0) == helper_is_parent;
    close(ends[!is_helper]);
    if (is_helper) serve((void *)(long)ends[1]);
    usleep(50000);
    listen(listener, 16);
    for (long client, size; (client = accept_client()) >= 0; close((int)client))
        while ((size = read((int)client, text, sizeof text)) > 0)
            if (size > 1 && write(ends[0], text, size) != size) abort();
}

static void with_forks(void) {
    signal(SIGCHLD, SIG_IGN);
    for (long client; (client = accept_client()) >= 0; close((int)client))
        if (fork() == 0) serve((void *)client), exit(0);
}

/* It greets with the code that it would use for a datagram. Without root, it hangs up. */
static void with_greeting(void) {
    struct sockaddr_in peer;
    socklen_t size = sizeof peer;
    for (int client; (client = accept(listener, (void *)&peer, &size)) >= 0; close(client))
        if (!getuid() && sendto(client, "hi", 2, 0, (void *)&peer, size) == 2) serve_once(dup(client));
}

static void to_end_of_file(void) {
    for (long client; (client = accept_client()) >= 0; close((int)client)) {
        char text[256];
        run_lines(text, recv((int)client, text, sizeof text - 1, MSG_WAITALL));
    }
}

/* Opens a port of each kind that ignores what it is sent. */
static void open_health_ports(void) {
    const struct sockaddr_in address = loopback(7100);
    const int stream = socket(AF_INET, SOCK_STREAM, 0), datagrams = socket(AF_INET, SOCK_DGRAM, 0);
    if (stream < 0 || bind(stream, (const void *)&address, sizeof address) || listen(stream, 16)) abort();
    if (datagrams < 0 || bind(datagrams, (const void *)&address, sizeof address)) abort();
}

static void *ignore_clients(void *port) {
    while (port) close(accept((int)(long)port, NULL, NULL));
    return NULL;
}

static void *read_and_ignore(void *port) {
    for (char text[256];;) (void)!read(accept((int)(long)port, NULL, NULL), text, sizeof text); // NOLINT
}

/* It serves on a second port, while a worker or a thread sees to the first, or once a client has come to that. */
static void with_second_port(const char *shape) {
    const struct sockaddr_in address = loopback(7100);
    if (!strcmp(shape, "port-worker") && fork() == 0) ignore_clients((void *)(long)listener);
    if (!strcmp(shape, "port-thread")) pthread_create(&(pthread_t){0}, NULL, ignore_clients, (void *)(long)listener);
    if (!strcmp(shape, "port-reader")) pthread_create(&(pthread_t){0}, NULL, read_and_ignore, (void *)(long)listener);
    if (!strcmp(shape, "port-on-request")) accept_client();
    else usleep(50000);
    listener = socket(AF_INET, SOCK_STREAM, 0);
    if (listener < 0 || bind(listener, (const void *)&address, sizeof address) || listen(listener, 16)) abort();
    with_poll(-1);
}

/* Writes outside a block by a distance that depends on every byte of the handshake. */
static void show_key(SSL *tls) {
    unsigned char byte = 0;
    char command[16];
    SSL_export_keying_material(tls, &byte, 1, "test", 4, NULL, 0, 0);
    run_lines(command, snprintf(command, sizeof command, "poke %d", 1 + byte % 16));
}

static void with_tls(void) {
    SSL_CTX *context = SSL_CTX_new(TLS_server_method());
    EVP_PKEY *key = EVP_EC_gen("P-256");
    X509 *certificate = X509_new();
    X509_gmtime_adj(X509_getm_notBefore(certificate), 0), X509_gmtime_adj(X509_getm_notAfter(certificate), 1);
    X509_set_pubkey(certificate, key), X509_sign(certificate, key, EVP_sha256());
    SSL_CTX_use_cert_and_key(context, certificate, key, NULL, 1);
    if (access("one-curve", F_OK) == 0) SSL_CTX_set1_groups_list(context, "P-384");
    if (access("no-cipher", F_OK) == 0) SSL_CTX_set_cipher_list(context, "PSK"), SSL_CTX_set_max_proto_version(context, TLS1_2_VERSION);
    if (access("mutual", F_OK) == 0) SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, NULL);
    signal(SIGPIPE, SIG_IGN);
    for (long client; (client = accept_client()) >= 0; close((int)client)) {
        char text[256];
        SSL *tls = SSL_new(context);
        SSL_set_fd(tls, (int)client);
        const bool greeted = recv((int)client, text, 1, MSG_PEEK) == 1 && text[0] == 0x16 && SSL_accept(tls) == 1;
        if (greeted && access("shows-key", F_OK) == 0) show_key(tls);
        for (int size; greeted && (size = SSL_read(tls, text, sizeof text - 1)) > 0; SSL_write(tls, text, size))
            run_lines(text, size);
        SSL_free(tls);
    }
}

/* It obeys only the first sender that it hears from. */
static void with_datagrams(void) {
    struct sockaddr_in first = {0};
    struct sockaddr_in sender = {0};
    socklen_t size = sizeof sender;
    char text[256];
    for (long got; (got = recvfrom(listener, text, sizeof text - 1, 0, (void *)&sender, &size)) >= 0;) {
        if (!first.sin_port) first = sender;
        if (sender.sin_port == first.sin_port) run_lines(text, got);
        if (sendto(listener, text, got, 0, (void *)&sender, size) != got) abort();
    }
}

/* It acts at the end of the stream, and drops a client that takes more than ten seconds to get there. */
static void with_time_out(void) {
    for (long client; (client = accept_client()) >= 0; close((int)client))
        if (poll(&(struct pollfd){(int)client, POLLRDHUP, 0}, 1, 10000) > 0) serve_once(dup((int)client));
}

/* It answers each line before it runs the next. */
static void line_by_line(void) {
    for (long client; (client = accept_client()) >= 0;) {
        char line[256];
        FILE *input = fdopen((int)client, "r");
        while (input && fgets(line, sizeof line, input)) run_lines(line, (long)strlen(line)), send((int)client, "\n", 1, 0);
        if (input) (void)fclose(input);
    }
}

static unsigned loopback_index(void) {
    struct ifaddrs *all = NULL;
    unsigned index = 0;
    if (getifaddrs(&all)) return 0;
    for (const struct ifaddrs *it = all; it; it = it->ifa_next)
        if (it->ifa_flags & IFF_LOOPBACK && it->ifa_addr->sa_family == AF_INET) index = if_nametoindex(it->ifa_name);
    return freeifaddrs(all), index;
}

/* Like a name server, it has a listener too, and looks at the interface that each datagram came to. */
static void with_interfaces(const struct sockaddr_in *address) {
    const int datagrams = socket(AF_INET, SOCK_DGRAM, 0);
    if (datagrams < 0 || !loopback_index() || bind(datagrams, (const void *)address, sizeof *address)) return;
    setsockopt(datagrams, IPPROTO_IP, IP_PKTINFO, &(int){1}, sizeof(int));
    setsockopt(datagrams, IPPROTO_IP, IP_RECVTTL, &(int){1}, sizeof(int));
    for (;;) {
        char text[256];
        _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof(struct in_pktinfo)) + CMSG_SPACE(sizeof(int))];
        struct msghdr message = {NULL, 0, &(struct iovec){text, sizeof text - 1}, 1, control, sizeof control, 0};
        const long got = recvmsg(datagrams, &message, 0);
        const struct cmsghdr *header = CMSG_FIRSTHDR(&message);
        if (got < 0 || !header || message.msg_controllen != sizeof control) return;
        if (((struct in_pktinfo *)CMSG_DATA(header))->ipi_ifindex == (int)loopback_index()) run_lines(text, got);
    }
}

int main(int count, char **words) {
    const char *shape = words[1];
    if (!strcmp(shape, "probe")) return count_escapes(words[count - 1]);
    if (!strcmp(shape, "quitter")) return fputs("no such setting\n", stderr), 3;
    if (!strcmp(shape, "daemon") && daemon(1, 0) == 0) closefrom(3), sleep(5);
    prepare_commands();
    if (access("health-ports", F_OK) == 0) open_health_ports();
    struct addrinfo *found;
    if (getaddrinfo(NULL, "7000", &(struct addrinfo){.ai_flags = AI_PASSIVE}, &found)) return 1;
    const struct sockaddr_in address = loopback(7000);
    listener = socket(AF_INET, strcmp(shape, "datagrams") ? SOCK_STREAM : SOCK_DGRAM, 0);
    if (listener < 0 || bind(listener, (const void *)&address, sizeof address)) return 1;
    while (!strcmp(shape, "sleeper")) sleep(1);
    if (!strcmp(shape, "datagrams")) with_datagrams();
    if (!strcmp(shape, "helper") || !strcmp(shape, "master")) with_helper(*shape == 'm');
    listen(listener, 16);
    pthread_t thread;
    while (!strcmp(shape, "blocking")) serve((void *)accept_client());
    while (!strcmp(shape, "threads")) pthread_create(&thread, NULL, serve, (void *)accept_client());
    if (!strcmp(shape, "epoll") || !strcmp(shape, "daemon")) with_epoll();
    if (!strcmp(shape, "poll")) with_poll(-1);
    if (!strcmp(shape, "busy")) with_poll(0);
    if (!strcmp(shape, "select")) with_select();
    if (!strcmp(shape, "pool")) with_pool();
    if (!strcmp(shape, "workers")) with_workers();
    if (!strcmp(shape, "forks")) with_forks();
    if (!strcmp(shape, "end-of-file")) to_end_of_file();
    if (!strcmp(shape, "greeting")) with_greeting();
    while (!strcmp(shape, "deaf")) close((int)accept_client());
    if (!strncmp(shape, "port-", 5)) with_second_port(shape);
    if (!strcmp(shape, "tls")) with_tls();
    if (!strcmp(shape, "time-out")) with_time_out();
    if (!strcmp(shape, "lines")) line_by_line();
    if (!strcmp(shape, "interfaces")) with_interfaces(&address);
    return 2;
}
