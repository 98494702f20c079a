/* Shows a server's callback the hello of an ordinary client of TLS 1.2 and 1.3, with the name and the protocol in the
 * connection's notes. */
#include "tls.h"

/* These are the numbers of RFC 8446. */
enum { LEGACY_VERSION = 0x303, RANDOM_BYTES = 32 };
enum { SERVER_NAME = 0, GROUPS = 10, POINT_FORMATS = 11, SIGNATURES = 13, PROTOCOLS = 16, VERSIONS = 43, KEY_SHARE = 51 };

void *CRYPTO_malloc(size_t size, const char *file, int line);

#define LITERAL(text) ((struct bytes){(const uint8_t *)(text), sizeof(text) - 1})
#define ARBITRARY "0123456789abcdefghijklmnopqrstuv"
_Static_assert(sizeof ARBITRARY - 1 == RANDOM_BYTES, "it stands for the random bytes, a session's id and a key");

static const uint16_t extension_types[] = {SERVER_NAME, POINT_FORMATS, GROUPS, PROTOCOLS, SIGNATURES, VERSIONS, KEY_SHARE};

/* Returns a list of one name. The list's length has two bytes, and the name's own length ends the header. */
static struct bytes list_of(struct bytes name, uint8_t *list, size_t header_bytes) {
    if (!name.length) return name;
    const size_t length = header_bytes + name.length;
    list[0] = (length - 2) >> 8, list[1] = length - 2, list[header_bytes - 1] = name.length;
    memcpy(list + header_bytes, name.start, name.length);
    return (struct bytes){list, length};
}

/* The result is empty if the hello lacks this extension. */
static struct bytes extension_of(const struct virtual_socket *connection, unsigned type) {
    enum { NAME_HEADER_BYTES = 5, PROTOCOL_HEADER_BYTES = 3 };
    static THREAD_LOCAL uint8_t names[NAME_HEADER_BYTES + NAME_BYTES_MAX];
    static THREAD_LOCAL uint8_t protocols[PROTOCOL_HEADER_BYTES + NAME_BYTES_MAX];
    switch (type) {
    case SERVER_NAME: return list_of(note_of(connection, CORDON_NOTE_SERVER_NAME), names, NAME_HEADER_BYTES);
    case PROTOCOLS: return list_of(note_of(connection, CORDON_NOTE_PROTOCOL), protocols, PROTOCOL_HEADER_BYTES);
    case GROUPS: return LITERAL("\x00\x06\x00\x1d\x00\x17\x00\x18");
    case POINT_FORMATS: return LITERAL("\x01\x00");
    case SIGNATURES: return LITERAL("\x00\x0e\x04\x03\x05\x03\x08\x07\x08\x04\x08\x05\x04\x01\x05\x01");
    case VERSIONS: return LITERAL("\x04\x03\x04\x03\x03");
    case KEY_SHARE: return LITERAL("\x00\x24\x00\x1d\x00\x20" ARBITRARY);
    default: return (struct bytes){0};
    }
}

static size_t show(struct bytes field, const uint8_t **start) {
    if (start) *start = field.start;
    return field.length;
}

#define FIELD(name, text)                                                          \
    EXPORTED size_t name(void *tls, const uint8_t **start) {                       \
        return skipped(tls) ? show(LITERAL(text), start) : REAL(name)(tls, start); \
    }
FIELD(SSL_client_hello_get0_random, ARBITRARY)
FIELD(SSL_client_hello_get0_session_id, ARBITRARY)
FIELD(SSL_client_hello_get0_ciphers, "\x13\x02\x13\x03\x13\x01\xc0\x2c\xc0\x30\xcc\xa9\xcc\xa8\xc0\x2b\xc0\x2f\x00\xff")
FIELD(SSL_client_hello_get0_compression_methods, "\x00")

EXPORTED unsigned SSL_client_hello_get0_legacy_version(void *tls) {
    return skipped(tls) ? LEGACY_VERSION : REAL(SSL_client_hello_get0_legacy_version)(tls);
}

EXPORTED int SSL_client_hello_get0_ext(void *tls, unsigned type, const uint8_t **start, size_t *length) {
    const struct virtual_socket *connection = skipped(tls);
    if (!connection) return REAL(SSL_client_hello_get0_ext)(tls, type, start, length);
    const struct bytes extension = extension_of(connection, type);
    if (!extension.length) return 0;
    show(extension, start);
    if (length) *length = extension.length;
    return 1;
}

/* OpenSSL has had this since version 3.2. With no `types`, it only counts them. */
EXPORTED int SSL_client_hello_get_extension_order(void *tls, uint16_t *types, size_t *count) {
    const struct virtual_socket *connection = skipped(tls);
    if (!connection) return REAL(SSL_client_hello_get_extension_order)(tls, types, count);
    size_t found = 0;
    for (size_t at = 0; at < COUNT(extension_types); at++) {
        if (!extension_of(connection, extension_types[at]).length) continue;
        if (types && found == *count) return 0;
        if (types) types[found] = extension_types[at];
        found++;
    }
    *count = found;
    return 1;
}

EXPORTED int SSL_client_hello_get1_extensions_present(void *tls, int **types, size_t *count) {
    const struct virtual_socket *connection = skipped(tls);
    if (!connection) return REAL(SSL_client_hello_get1_extensions_present)(tls, types, count);
    *types = REAL(CRYPTO_malloc)(COUNT(extension_types) * sizeof **types, "", 0);
    *count = 0;
    for (size_t at = 0; *types && at < COUNT(extension_types); at++)
        if (extension_of(connection, extension_types[at]).length) (*types)[(*count)++] = extension_types[at];
    return *types != NULL;
}
