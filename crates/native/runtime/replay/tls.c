/* Skips OpenSSL on connections whose transcript holds plaintext. Any other connection gets the real
 * library, so that a bug in a handshake can be replayed too. */
#include "replay.h"

#include <dlfcn.h>
#include <sys/socket.h>

/* These are OpenSSL's values, so that the library can be built without its headers. */
enum { ERROR_NONE = 0, ERROR_WANT_READ = 2, ERROR_WANT_WRITE = 3, ERROR_SYSCALL = 5, ERROR_ZERO_RETURN = 6 };
enum { EARLY_DATA_FINISH = 2 };

#define REAL(name)                                      \
    ({                                                  \
        static __typeof__(&(name)) real;                \
        real ? real : (real = dlsym(RTLD_NEXT, #name)); \
    })

int SSL_get_fd(const void *tls);

static THREAD_LOCAL int last_error;

static struct virtual_socket *skipped(const void *tls) {
    struct virtual_socket *socket = socket_of(REAL(SSL_get_fd)(tls));
    return socket && socket->plaintext ? socket : NULL;
}

static bool skip_handshake(const void *tls) {
    struct virtual_socket *socket = skipped(tls);
    if (socket && !socket->handshaken) tell(MESSAGE_PLAINTEXT, 0, 0, -1);
    if (socket) socket->handshaken = true;
    return socket;
}

static long outcome(long result, int would_block) {
    if (result >= 0) return last_error = result ? ERROR_NONE : ERROR_ZERO_RETURN, result;
    errno = (int)-result;
    last_error = result == -EAGAIN ? would_block : ERROR_SYSCALL;
    return -1;
}

static long receive(void *tls, void *bytes, size_t size, int flags) {
    return outcome(RAW(recvfrom, REAL(SSL_get_fd)(tls), bytes, size, flags), ERROR_WANT_READ);
}

static long transmit(void *tls, const void *bytes, size_t size) {
    return outcome(RAW(sendto, REAL(SSL_get_fd)(tls), bytes, size, MSG_NOSIGNAL), ERROR_WANT_WRITE);
}

static int counted(long result, size_t *count) {
    *count = result > 0 ? result : 0;
    return result > 0;
}

EXPORTED int SSL_accept(void *tls) { return skip_handshake(tls) ? 1 : REAL(SSL_accept)(tls); }
EXPORTED int SSL_connect(void *tls) { return skip_handshake(tls) ? 1 : REAL(SSL_connect)(tls); }
EXPORTED int SSL_do_handshake(void *tls) { return skip_handshake(tls) ? 1 : REAL(SSL_do_handshake)(tls); }
EXPORTED int SSL_shutdown(void *tls) { return skipped(tls) ? 1 : REAL(SSL_shutdown)(tls); }

EXPORTED int SSL_is_init_finished(const void *tls) {
    const struct virtual_socket *socket = skipped(tls);
    return socket ? socket->handshaken : REAL(SSL_is_init_finished)(tls);
}

EXPORTED int SSL_in_init(const void *tls) {
    const struct virtual_socket *socket = skipped(tls);
    return socket ? !socket->handshaken : REAL(SSL_in_init)(tls);
}

EXPORTED int SSL_get_error(const void *tls, int result) {
    if (!skipped(tls)) return REAL(SSL_get_error)(tls, result);
    return result > 0 ? ERROR_NONE : last_error;
}

EXPORTED int SSL_read(void *tls, void *bytes, int size) {
    return skip_handshake(tls) ? (int)receive(tls, bytes, size, 0) : REAL(SSL_read)(tls, bytes, size);
}

EXPORTED int SSL_read_ex(void *tls, void *bytes, size_t size, size_t *count) {
    return skip_handshake(tls) ? counted(receive(tls, bytes, size, 0), count) : REAL(SSL_read_ex)(tls, bytes, size, count);
}

EXPORTED int SSL_read_early_data(void *tls, void *bytes, size_t size, size_t *count) {
    return skip_handshake(tls) ? (*count = 0, EARLY_DATA_FINISH) : REAL(SSL_read_early_data)(tls, bytes, size, count);
}

EXPORTED int SSL_peek(void *tls, void *bytes, int size) {
    return skip_handshake(tls) ? (int)receive(tls, bytes, size, MSG_PEEK) : REAL(SSL_peek)(tls, bytes, size);
}

EXPORTED int SSL_peek_ex(void *tls, void *bytes, size_t size, size_t *count) {
    if (!skip_handshake(tls)) return REAL(SSL_peek_ex)(tls, bytes, size, count);
    return counted(receive(tls, bytes, size, MSG_PEEK), count);
}

EXPORTED int SSL_write(void *tls, const void *bytes, int size) {
    return skip_handshake(tls) ? (int)transmit(tls, bytes, size) : REAL(SSL_write)(tls, bytes, size);
}

EXPORTED int SSL_write_ex(void *tls, const void *bytes, size_t size, size_t *count) {
    return skip_handshake(tls) ? counted(transmit(tls, bytes, size), count) : REAL(SSL_write_ex)(tls, bytes, size, count);
}
