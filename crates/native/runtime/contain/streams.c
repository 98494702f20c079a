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

/* A custom stream has no state for wide characters, which `freopen` needs too. So it borrows that of an ordinary
 * *twin*, which lies this far before its state. Either use turns it into an ordinary stream. */
static ptrdiff_t twin_offset;

/* The library no longer uses `_old_offset`, so that is where a custom stream has this. */
static off_t seal_of(const FILE *stream) { return (off_t)stream->_wide_data ^ 0x5ea1c04d0f4a3e51; }

WRAPPER FILE *fdopen(int descriptor, const char *mode) {
    FILE *twin = NEXT(fdopen)(descriptor, mode);
    if (!twin || !is_connection(cordon_descriptor(descriptor)) || dlsym(RTLD_DEFAULT, "cordon_replay_fault")) return twin;
    cookie_io_functions_t functions = {read_stream, write_stream, seek_stream, close_stream};
    FILE *stream = fopencookie((void *)(intptr_t)descriptor, mode, functions);
    if (!stream) return twin;
    stream->_flags = twin->_flags;
    stream->_fileno = descriptor;
    stream->_mode = 0;
    stream->_wide_data = twin->_wide_data;
    stream->_old_offset = seal_of(stream);
    twin->_fileno = -1;
    __atomic_store_n(&twin_offset, (char *)twin->_wide_data - (char *)twin, __ATOMIC_RELAXED);
    return stream;
}

/* An ordinary stream closes its descriptor with an inner call too. */
static void forget_descriptor(const FILE *stream) {
    const struct descriptor *entry = cordon_descriptor(stream->_fileno);
    if (entry && entry->role != ROLE_UNKNOWN) cordon_descriptor_reset(stream->_fileno, ROLE_UNKNOWN);
}

WRAPPER int fclose(FILE *stream) {
    bool has_twin = stream->_old_offset == seal_of(stream);
    char *wide_state = (char *)stream->_wide_data;
    if (!has_twin || stream->_mode > 0 || !is_connection(cordon_descriptor(stream->_fileno))) forget_descriptor(stream);
    if (has_twin) stream->_old_offset = 0;
    cordon_note_standard(stream->_fileno, false);
    int result = NEXT(fclose)(stream), saved_errno = errno;
    if (has_twin) (void)NEXT(fclose)((FILE *)(wide_state - __atomic_load_n(&twin_offset, __ATOMIC_RELAXED)));
    errno = saved_errno;
    return result;
}

#define WRAP_REOPENING(name)                                               \
    WRAPPER FILE *name(const char *path, const char *mode, FILE *stream) { \
        forget_descriptor(stream);                                         \
        return NEXT(name)(path, mode, stream);                             \
    }
WRAP_REOPENING(freopen)
WRAP_REOPENING(freopen64)
