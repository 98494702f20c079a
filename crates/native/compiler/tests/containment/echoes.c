/* Talks to itself in each way that the recorder must follow, and prints the transcript. */
#include <assert.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <openssl/ssl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "cordon_runtime.h"

static char buffer[64], transcript[1 << 16];
static volatile size_t capacity = sizeof buffer;

#ifdef OWN_NAMES
int dup(int descriptor) { return -descriptor; }
#endif

static int bound(int type, struct sockaddr_in *address) {
    int made = socket(AF_INET, type, 0);
    *address = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    assert(!bind(made, address, sizeof *address) && !getsockname(made, address, &(socklen_t){sizeof *address}));
    assert(type == SOCK_DGRAM || !listen(made, 1));
    return made;
}

static void exchange_datagrams(void) {
    struct sockaddr_in address;
    int first = bound(SOCK_DGRAM, &address), server = bound(SOCK_DGRAM, &address), second = socket(AF_INET, SOCK_DGRAM, 0);
    const char *texts[] = {"one", "two", "three"};
    for (int i = 0; i < 3; i++) {
        struct sockaddr_in sender;
        sendto(i == 1 ? second : first, texts[i], strlen(texts[i]), 0, &address, sizeof address);
        assert(recv(server, buffer, capacity, MSG_PEEK) > 0);
        struct mmsghdr message = {{&sender, sizeof sender, &(struct iovec){buffer, capacity}, 1}};
        if (i == 0) assert(syscall(SYS_recvmmsg, server, &message, 1, 0, NULL) == 1);
        if (i == 1) assert(recvfrom(server, buffer, capacity, 0, &sender, &(socklen_t){sizeof sender}) > 0);
        if (i == 2) assert(syscall(SYS_recvmsg, server, &message, 0) > 0);
        if (i == 1) assert(sendto(server, "reply", 5, 0, &sender, sizeof sender) == 5 && read(second, buffer, capacity) == 5);
        usleep(2000);
    }
    assert(sendto(first, "four", 4, 0, &address, sizeof address) == 4 && recv(server, buffer, capacity, MSG_PEEK) == 4);
    syscall(SYS_close, second);
    assert(open("/dev/zero", O_RDONLY) == second && read(second, buffer, capacity) > 0);
}

static void call_back_end(int listener, const struct sockaddr_in *address) {
    int dialled = socket(AF_INET, SOCK_STREAM, 0);
    assert(!connect(dialled, address, sizeof *address));
    int accepted = accept(listener, NULL, NULL);
    assert(write(dialled, "request", 7) == 7 && write(accepted, "answer", 6) == 6);
    assert(readv(accepted, (struct iovec[]){{buffer, 2}, {buffer + 9, 9}}, 2) == 7);
    assert(syscall(SYS_recvfrom, dialled, buffer, capacity, 0, NULL, NULL) == 6);
    /* The runtime does not see this close, and must not take the file that gets the number for a client. */
    syscall(SYS_close, accepted);
    assert(open("/dev/zero", O_RDONLY) == accepted && read(accepted, buffer, capacity) > 0);
    assert(read(dialled, buffer, capacity) == 0);
}

static SSL *session(const SSL_METHOD *method, int descriptor) {
    SSL_CTX *context = SSL_CTX_new(method);
    SSL_CTX_set_max_proto_version(context, TLS1_2_VERSION);
    SSL_CTX_set_cipher_list(context, "aNULL:@SECLEVEL=0");
    SSL *made = SSL_new(context);
    SSL_set_fd(made, descriptor);
    return made;
}

static void receive_secret(int listener, const struct sockaddr_in *address) {
    if (!fork()) {
        int client = socket(AF_INET, SOCK_STREAM, 0);
        assert(!connect(client, address, sizeof *address));
        SSL *tls = session(TLS_client_method(), client);
        _exit(SSL_connect(tls) != 1 || SSL_write(tls, "secret", 6) != 6 || SSL_write(tls, "more", 4) != 4);
    }
    SSL *tls = session(TLS_server_method(), accept(listener, NULL, NULL));
    assert(SSL_accept(tls) == 1 && SSL_peek_ex(tls, buffer, 3, &(size_t){0}) && SSL_read(tls, buffer, sizeof buffer) == 6);
    assert(SSL_peek(tls, buffer, sizeof buffer) == 4 && SSL_read(tls, buffer, 1) == 1);
}

int main(void) {
#ifdef OWN_NAMES
    int (*volatile own)(int) = dup;
    assert(own(1) == -1);
#endif
    cordon_contain_enable(true);
    cordon_arm(NULL, 0, true);
    struct sockaddr_in addresses[2];
    int listeners[] = {bound(SOCK_STREAM, &addresses[0]), bound(SOCK_STREAM, &addresses[1])};
    exchange_datagrams();
    call_back_end(listeners[1], &addresses[1]);
    receive_secret(listeners[0], &addresses[0]);
    return write(STDOUT_FILENO, transcript, cordon_record_copy(transcript, sizeof transcript)) <= 0;
}
