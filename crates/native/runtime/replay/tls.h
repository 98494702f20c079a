/* What the stand-ins for OpenSSL share. The library is built without OpenSSL's headers. */
#ifndef CORDON_REPLAY_TLS_H
#define CORDON_REPLAY_TLS_H

#include "replay.h"

#define REAL(name)                                  \
    ({                                              \
        static __typeof__(&(name)) real;            \
        real ? real : (real = find_openssl(#name)); \
    })

enum { NAME_BYTES_MAX = 255 };

typedef int chain_callback(void *verification, void *argument);

void *SSL_get_SSL_CTX(const void *tls), *SSL_get0_peer_certificate(const void *tls);
void *OPENSSL_sk_value(const void *list, int index);
void SSL_set_verify_result(void *tls, long result);

void *find_openssl(const char *name);
/* Returns the session's connection, if the transcript has its plaintext. */
struct virtual_socket *skipped(const void *tls);
/* The same, but only once its handshake has begun. */
struct virtual_socket *established(const void *tls);
/* Gives the connection the certificate in its notes, and shows that to the server's callbacks. */
void imitate_verification(void *tls, struct virtual_socket *connection, chain_callback *on_chain, void *argument);
/* Calls the server back as a handshake would, with the name and the protocol in the connection's notes. */
void imitate_handshake(void *tls, struct virtual_socket *connection);

#endif
