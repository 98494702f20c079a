/* A web front end on picohttpparser. The planted bugs are all in the library: see bugs.patch. */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>

#include "picohttpparser.h"

static void read_chunks(const char *chunks, size_t size) {
    struct phr_chunked_decoder decoder = {0};
    char *body = malloc(size);
    phr_decode_chunked(&decoder, memcpy(body, chunks, size), &size);
    free(body);
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    const char *request = (const char *)data, *method, *path;
    struct phr_header headers[64];
    size_t method_size, path_size, count = 64;
    int version;
    int head = phr_parse_request(request, size, &method, &method_size, &path, &path_size, &version, headers, &count, 0);
    for (size_t i = 0; head > 0 && (size_t)head < size && i < count; i++) {
        if (headers[i].name_len == 17 && !strncasecmp(headers[i].name, "Transfer-Encoding", 17)) {
            read_chunks(request + head, size - head);
            break;
        }
    }
    return 0;
}
