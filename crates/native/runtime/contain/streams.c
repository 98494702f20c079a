/* The C library's streams read with an inner call that no wrapper sees. So a stream on a connection is made
 * as a custom stream, which calls the ordinary functions. */
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <unistd.h>

#include "descriptors.h"
#include "next.h"

static int descriptor_of(void *cookie) { return (int)(intptr_t)cookie; }

static ssize_t read_stream(void *cookie, char *buffer, size_t capacity) {
    return read(descriptor_of(cookie), buffer, capacity);
}

/* The library takes a short count from a custom stream for an error. */
static ssize_t write_stream(void *cookie, const char *bytes, size_t length) {
    size_t done = 0;
    while (done < length) {
        ssize_t written = write(descriptor_of(cookie), bytes + done, length - done);
        if (written < 0) break;
        done += written;
    }
    return (ssize_t)done;
}

/* The library expects ESPIPE from a socket, and ignores it. */
static int seek_stream(void *cookie, off64_t *offset, int whence) {
    *offset = lseek64(descriptor_of(cookie), *offset, whence);
    return *offset < 0 ? -1 : 0;
}

static int close_stream(void *cookie) { return close(descriptor_of(cookie)); }

WRAPPER FILE *fdopen(int descriptor, const char *mode) {
    if (!is_connection(cordon_descriptor(descriptor)) || dlsym(RTLD_DEFAULT, "cordon_replay_fault"))
        return NEXT(fdopen)(descriptor, mode);
    cookie_io_functions_t functions = {read_stream, write_stream, seek_stream, close_stream};
    FILE *stream = fopencookie((void *)(intptr_t)descriptor, mode, functions);
    if (stream) stream->_fileno = descriptor; /* For `fileno`. */
    return stream;
}

/* An ordinary stream closes its descriptor with an inner call too. */
WRAPPER int fclose(FILE *stream) {
    const struct descriptor *entry = cordon_descriptor(stream->_fileno);
    if (entry && entry->role != ROLE_UNKNOWN && !is_connection(entry)) cordon_descriptor_reset(stream->_fileno, ROLE_UNKNOWN);
    return NEXT(fclose)(stream);
}
