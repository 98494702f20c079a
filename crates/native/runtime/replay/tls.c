/* Skips OpenSSL on connections whose transcript holds plaintext. Any other connection gets the real
 * library, so that a bug in a handshake can be replayed too. */
#include "tls.h"

#include <dlfcn.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

/* These are OpenSSL's values, so that the library can be built without its headers. */
enum { ERROR_NONE = 0, ERROR_WANT_READ = 2, ERROR_WANT_WRITE = 3, ERROR_SYSCALL = 5, ERROR_ZERO_RETURN = 6 };
enum { EARLY_DATA_FINISH = 2, RECORD_BYTES_MAX = 16384 };
enum { FILTER_TYPE = 0x207, FILTER_HANDSHAKE = 101, FILTER_SET_SESSION = 109, FILTER_GET_SESSION = 110 };
enum { RETRY_FLAGS = 0xf, RETRY_READ = 0x9, RETRY_WRITE = 0xa };

int SSL_get_fd(const void *tls);

static THREAD_LOCAL int last_error;

/* A plug-in that was loaded with RTLD_LOCAL keeps its OpenSSL out of the loader's order. */
void *find_openssl(const char *name) {
    void *found = dlsym(RTLD_NEXT, name);
    void *library = found ? NULL : dlopen("libssl.so.3", RTLD_LAZY | RTLD_NOLOAD);
    if (library) found = dlsym(library, name);
    if (!found) give_up("find OpenSSL");
    return found;
}

struct virtual_socket *skipped(const void *tls) {
    struct virtual_socket *socket = socket_of(REAL(SSL_get_fd)(tls));
    return socket && socket->plaintext ? socket : NULL;
}

static bool skip_handshake(void *tls) {
    struct virtual_socket *socket = skipped(tls);
    if (!socket || socket->handshaken) return socket;
    tell(MESSAGE_PLAINTEXT, 0, 0, -1);
    socket->handshaken = true;
    imitate_handshake(tls, socket);
    return true;
}

static long outcome(long result, int would_block) {
    if (result >= 0) return last_error = result ? ERROR_NONE : ERROR_ZERO_RETURN, result;
    errno = (int)-result;
    last_error = result == -EAGAIN ? would_block : ERROR_SYSCALL;
    return -1;
}

static long receive(void *tls, void *bytes, size_t size, int flags) {
    const long result = await_input(REAL(SSL_get_fd)(tls), flags) ?: RAW(recvfrom, REAL(SSL_get_fd)(tls), bytes, size, flags);
    struct virtual_socket *socket = skipped(tls);
    if (socket) socket->tls.record_left = result == (long)size && size < RECORD_BYTES_MAX ? RECORD_BYTES_MAX - size : 0;
    return outcome(result, ERROR_WANT_READ);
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

/* What a full read leaves of a send is taken for the rest of its record. */
EXPORTED int SSL_pending(const void *tls) {
    const struct virtual_socket *socket = skipped(tls);
    if (!socket) return REAL(SSL_pending)(tls);
    int queued = 0;
    RAW(ioctl, REAL(SSL_get_fd)(tls), FIONREAD, &queued);
    return queued < socket->tls.record_left ? queued : socket->tls.record_left;
}

/* OpenSSL's filter for a chain of BIOs bypasses the functions above, so the server gets a copy that uses them. */
void *BIO_new(const void *method), *BIO_meth_new(int type, const char *name), *SSL_new(void *context);
long BIO_ctrl(void *filter, int command, long number, void *argument);
void BIO_set_flags(void *filter, int flags), BIO_clear_flags(void *filter, int flags);
void SSL_set_accept_state(void *tls), SSL_set_connect_state(void *tls);
typedef int transfer(void *tls, void *bytes, size_t size, size_t *count);

static int through_filter(transfer *function, void *filter, void *bytes, size_t size, size_t *count) {
    void *tls = NULL;
    REAL(BIO_ctrl)(filter, FILTER_GET_SESSION, 0, (void *)&tls);
    const int error = SSL_get_error(tls, function(tls, bytes, size, count));
    REAL(BIO_clear_flags)(filter, RETRY_FLAGS);
    if (error == ERROR_WANT_READ) REAL(BIO_set_flags)(filter, RETRY_READ);
    if (error == ERROR_WANT_WRITE) REAL(BIO_set_flags)(filter, RETRY_WRITE);
    return error == ERROR_NONE ? 1 : -(error != ERROR_ZERO_RETURN);
}

static int read_filter(void *filter, void *bytes, size_t size, size_t *count) {
    return through_filter(SSL_read_ex, filter, bytes, size, count);
}

static int write_filter(void *filter, void *bytes, size_t size, size_t *count) {
    return through_filter((transfer *)SSL_write_ex, filter, bytes, size, count);
}

static int put_to_filter(void *filter, char *text) {
    size_t count = 0;
    const int result = write_filter(filter, text, strlen(text), &count);
    return result > 0 ? (int)count : result;
}

static __typeof__(&BIO_ctrl) control_original;

static long control_filter(void *filter, int command, long number, void *argument) {
    void *tls = NULL;
    if (command == FILTER_HANDSHAKE) control_original(filter, FILTER_GET_SESSION, 0, (void *)&tls);
    return tls && skip_handshake(tls) ? 1 : control_original(filter, command, number, argument);
}

#define PART(method, part) ((void *(*)(const void *))find_openssl("BIO_meth_get_" #part))(method)
#define SET_PART(method, part, value) ((int (*)(void *, void *))find_openssl("BIO_meth_set_" #part))(method, value)

EXPORTED const void *BIO_f_ssl(void) {
    static void *made;
    if (made) return made;
    const void *original = REAL(BIO_f_ssl)();
    control_original = PART(original, ctrl);
    void *copy = REAL(BIO_meth_new)(FILTER_TYPE, "ssl");
    SET_PART(copy, create, PART(original, create)), SET_PART(copy, destroy, PART(original, destroy));
    SET_PART(copy, ctrl, control_filter), SET_PART(copy, callback_ctrl, PART(original, callback_ctrl));
    SET_PART(copy, read_ex, read_filter), SET_PART(copy, write_ex, write_filter), SET_PART(copy, puts, put_to_filter);
    return made = copy;
}

EXPORTED void *BIO_new_ssl(void *context, int is_client) {
    void *filter = REAL(BIO_new)(BIO_f_ssl());
    void *tls = REAL(SSL_new)(context);
    if (!filter || !tls) return NULL;
    (is_client ? REAL(SSL_set_connect_state) : REAL(SSL_set_accept_state))(tls);
    REAL(BIO_ctrl)(filter, FILTER_SET_SESSION, 1, tls);
    return filter;
}
