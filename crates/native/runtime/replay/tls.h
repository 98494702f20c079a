/* What the stand-ins for OpenSSL share. The library is built without OpenSSL's headers. */
#ifndef CORDON_REPLAY_TLS_H
#define CORDON_REPLAY_TLS_H

#include "replay.h"

#define REAL(name)                                  \
    ({                                              \
        static __typeof__(&(name)) real;            \
        real ? real : (real = find_openssl(#name)); \
    })

void *find_openssl(const char *name);
/* Returns the session's connection, if the transcript has its plaintext. */
struct virtual_socket *skipped(const void *tls);
/* Calls the server back as a handshake would, with the name and the protocol in the connection's notes. */
void imitate_handshake(void *tls, struct virtual_socket *connection);

#endif
