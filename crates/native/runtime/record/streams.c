/* The C library's streams read with an inner call that no wrapper sees. So a stream on a connection is made
 * as a custom stream, which calls the ordinary functions. */
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

#include "../base/next.h"
#include "descriptors.h"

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

/* The library reads an ordinary stream straight into the caller's memory, but a custom one only through its buffer, which
 * may be a single byte. */
static bool would_read_bytewise(const FILE *stream, size_t size, size_t count) {
    enum { UNBUFFERED = 2 };
    return stream->_flags & UNBUFFERED && stream->_old_offset == seal_of(stream) && stream->_mode <= 0 && size * count > 1 &&
           is_connection(cordon_descriptor(stream->_fileno));
}

/* The library itself gives the first byte, and any that were put back, and so keeps the stream's state right. */
static size_t read_unbuffered(char *buffer, size_t bytes, FILE *stream) {
    size_t done = 0;
    do {
        const int byte = getc_unlocked(stream);
        if (byte == EOF) return done;
        buffer[done++] = (char)byte;
    } while (done < bytes && (stream->_IO_read_ptr < stream->_IO_read_end || stream->_IO_save_base));
    while (done < bytes) {
        const ssize_t length = read(stream->_fileno, buffer + done, bytes - done);
        if (length <= 0) return stream->_flags |= length ? _IO_ERR_SEEN : _IO_EOF_SEEN, done;
        done += length;
    }
    return done;
}

static void unlock_stream(void *stream) { funlockfile(stream); }

static __attribute__((noinline)) size_t read_locked(char *buffer, size_t bytes, FILE *stream) {
    size_t done = 0;
    flockfile(stream);
    pthread_cleanup_push(unlock_stream, stream);
    done = read_unbuffered(buffer, bytes, stream);
    pthread_cleanup_pop(true);
    return done;
}

#undef fread_unlocked
#define WRAP_READING(name, reader)                                                                             \
    WRAPPER size_t name(void *buffer, size_t size, size_t count, FILE *stream) {                               \
        if (!would_read_bytewise(stream, size, count)) return NEXT(name)(buffer, size, count, stream);         \
        return reader(buffer, size * count, stream) / size;                                                    \
    }                                                                                                          \
    WRAPPER size_t __##name##_chk(void *buffer, size_t capacity, size_t size, size_t count, FILE *stream) {    \
        if (!would_read_bytewise(stream, size, count) || count > capacity / size)                              \
            return NEXT(__##name##_chk)(buffer, capacity, size, count, stream);                                \
        return reader(buffer, size * count, stream) / size;                                                    \
    }
WRAP_READING(fread, read_locked)
WRAP_READING(fread_unlocked, read_unbuffered)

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
