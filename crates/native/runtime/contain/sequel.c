/* Keeps the *sequel* of a checkpoint's input: the results of the further reads from that client.
 *
 * The kernel no longer has those bytes, so a search that clears the client hands them out again in its last run. If that
 * run does not ask for them as the first did, the client is dropped, as if its connection had been reset before them. */
#include <errno.h>
#include <string.h>

#include "../record/descriptors.h"
#include "logged_io.h"

struct later_read {
    ssize_t result;
    int error;
    char bytes[];
};

/* They follow the bytes that the checkpoint's input has displaced. */
static size_t first_offset(void) { return __builtin_align_up(cordon_redo.input_bytes, 8); }
static struct later_read *read_at(size_t at) { return (struct later_read *)(cordon_log.memory + DISPLACED_OFFSET + first_offset() + at); }
static size_t size_for(ssize_t result) { return sizeof(struct later_read) + __builtin_align_up(result > 0 ? result : 0, 8); }

void cordon_sequel_keep(const char *staged, ssize_t result, int flags) {
    struct sequel *sequel = &cordon_redo.sequel;
    sequel->is_whole &= !(flags & ~(MSG_DONTWAIT | MSG_WAITALL)) && first_offset() + sequel->bytes + size_for(result) <= STAGED_BYTES_MAX;
    if (!sequel->is_whole) return;
    struct later_read *kept = read_at(sequel->bytes);
    kept->result = result;
    kept->error = errno;
    if (result > 0) memcpy(kept->bytes, staged, result);
    sequel->bytes += size_for(result);
}

bool cordon_sequel_read(int descriptor, void *buffer, size_t capacity, int flags, ssize_t *result) {
    struct sequel *sequel = &cordon_redo.sequel;
    if (!sequel->is_due || descriptor != cordon_redo.source) return false;
    const struct later_read *kept = read_at(sequel->used);
    if (flags & ~(MSG_DONTWAIT | MSG_WAITALL) || (kept->result > 0 && (size_t)kept->result > capacity)) return cordon_undo_commit(), false;
    cordon_unstage(buffer, kept->bytes, *result = kept->result);
    if (*result < 0) errno = kept->error;
    sequel->used += size_for(*result);
    if (sequel->used == sequel->bytes) cordon_sequel_end();
    return true;
}

void cordon_sequel_end(void) {
    struct redo *redo = &cordon_redo;
    if (!redo->sequel.is_due) return;
    if (redo->sequel.used < redo->sequel.bytes) cordon_drop(redo->source, owner()->input_ns);
    redo->sequel = (struct sequel){0};
    cordon_redo_leave();
}
