/* What the recorder must ask of a TLS library, besides wrapping its reads. Their headers need not be installed. */
#ifndef CORDON_TLS_LIBRARIES_H
#define CORDON_TLS_LIBRARIES_H

#include <stdbool.h>
#include <stdint.h>
#include <sys/types.h>
#include <sys/uio.h>

#include "cordon_notes.h"

/* The first random bytes of the client's hello, and of the server's. */
struct tls_randoms {
    uint64_t of[2];
};

/* What a handshake agreed on. Each part may be empty. */
struct tls_terms {
    struct iovec name, protocol, certificate;
    bool is_unverified, is_older_version;
    /* For the parts that the library does not keep in one piece. */
    char name_room[256];
    unsigned char certificate_room[CORDON_NOTE_BYTES_MAX];
};

struct tls_library {
    /* It is negative if the library does not know. */
    int (*descriptor)(void *session);
    struct tls_randoms (*randoms)(void *session);
    void (*describe)(void *session, struct tls_terms *terms);
};

extern const struct tls_library cordon_openssl, cordon_gnutls;

/* Records that the connection's handshake is over, with the notes that a replay needs to repeat it. */
void cordon_record_terms(int descriptor, const struct tls_library *library, void *session);

int SSL_read(void *session, void *buffer, int capacity), SSL_peek(void *session, void *buffer, int capacity);
int SSL_read_ex(void *session, void *buffer, size_t capacity, size_t *length);
int SSL_peek_ex(void *session, void *buffer, size_t capacity, size_t *length);
int SSL_do_handshake(void *session), SSL_is_init_finished(const void *session);

int gnutls_handshake(void *session);
ssize_t gnutls_record_recv(void *session, void *buffer, size_t capacity);

#endif
