/* A *note* tells a replay something about a connection that its bytes do not.
 *
 * Notes follow an opening, a datagram or a close, as CORDON_RANDOM events. The build's replay library reads those of an
 * origin and a reset, and the supervisor the others. No client can write one. */
#ifndef CORDON_NOTES_H
#define CORDON_NOTES_H

#include <stdint.h>

#define CORDON_NOTE_MARK "cordon note 1"

enum cordon_note_kind {
    CORDON_NOTE_ORIGIN = 'o',      /* One byte, an `enum cordon_origin`. */
    CORDON_NOTE_SERVER_NAME = 'n', /* The host that the client asked TLS for. */
    CORDON_NOTE_PROTOCOL = 'p',    /* What ALPN agreed on. */
    CORDON_NOTE_CERTIFICATE = 'c', /* The client's or the back end's, in DER form. */
    CORDON_NOTE_UNVERIFIED = 'u',  /* The server admitted a client whose certificate did not verify. It has one zero byte. */
    CORDON_NOTE_VERSION = 'v',     /* TLS had a version below 1.3. It has one zero byte. */
    CORDON_NOTE_CUT_SHORT = 'e',   /* It follows a close of which TLS gave no notice, and has one zero byte. */
    CORDON_NOTE_RESET = 'r',       /* It follows a close that was a reset, and has one zero byte. */
    CORDON_NOTE_NUMBERS = 'd',     /* It may follow any event, and has results of `random` and its kin, of 8 bytes each. */
    CORDON_NOTE_PROGRAM = 'x',     /* It is the first event, and has the name of the worker's file. */
    CORDON_NOTE_LOGIN = 'l',       /* One byte, the number of one of the build's logins. Only the minimiser adds it. */
};

/* A transcript holds no address, so a replay makes up one of the same kind. */
enum cordon_origin { CORDON_FROM_LOCALHOST, CORDON_FROM_LOOPBACK, CORDON_FROM_PRIVATE, CORDON_FROM_PUBLIC, CORDON_FROM_IPV6 };

enum { CORDON_NOTE_BYTES_MAX = 4096 };

/* From this number on, a back end stands for a customer's file. It says the path, a newline and the contents. */
#define CORDON_FIRST_FILE UINT32_C(0xfffe0000)

/* `length` bytes follow. */
struct cordon_note {
    char mark[sizeof CORDON_NOTE_MARK - 1];
    uint8_t kind;
    uint16_t length;
};

#endif
