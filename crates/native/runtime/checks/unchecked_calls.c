/* Faults inside a library that has no checks. They are named after the call that led there, and are found only once they have
 * happened: a crash by its signal, and an overrun by the padding of the blocks that the call was given. */
#include <string.h>

#include "checks.h"
#include "cordon_undo.h"

enum { BUFFERS_MAX = 4, COMPARED_BYTES_MAX = 256 };

__thread enum cordon_write_state cordon_write_state;

/* The innermost such call. One that leads back into checked code, and from there to another, is forgotten. */
static __thread struct {
    const struct cordon_site *site;
    unsigned buffer_count;
    struct buffer {
        struct object block;
        size_t compared_bytes;
        char padding[COMPARED_BYTES_MAX];
    } buffers[BUFFERS_MAX];
} call;

COLD_ENTRY void cordon_check_calling(const struct cordon_site *site, const char *callee) {
    call.site = cordon_is_compiled(callee) ? NULL : site;
    call.buffer_count = 0;
}

/* The padding is not filled with a pattern, since a short read must find zeros. */
COLD_ENTRY void cordon_check_buffer(const char *pointer) {
    if (!call.site || call.buffer_count == BUFFERS_MAX) return;
    struct buffer *buffer = &call.buffers[call.buffer_count];
    if (!cordon_find_block(pointer, &buffer->block) || buffer->block.state != BLOCK_LIVE || !contains(&buffer->block, pointer, 0)) return;
    const char *end = buffer->block.start + buffer->block.bytes;
    const struct slot slot = slot_at(buffer->block.start);
    buffer->compared_bytes = is_annex(slot) ? PIECE_PADDING : smaller(slot_start(slot) + slot.region->slot_bytes - end, COMPARED_BYTES_MAX);
    memcpy(buffer->padding, end, buffer->compared_bytes);
    call.buffer_count++;
}

/* How far past the block's end the last change lies. That is 0 if the library has freed or resized the block. */
static size_t overrun_of(const struct buffer *buffer) {
    const struct object *block = &buffer->block;
    struct object now;
    if (!cordon_find_block(block->start, &now) || now.state != BLOCK_LIVE || now.bytes != block->bytes || now.key != block->key) return 0;
    if (!memcmp(block->start + block->bytes, buffer->padding, buffer->compared_bytes)) return 0;
    size_t extent = buffer->compared_bytes;
    while (extent && block->start[block->bytes + extent - 1] == buffer->padding[extent - 1]) extent--;
    return extent;
}

static void raise_overrun(const struct cordon_site *site, const struct buffer *buffer, size_t extent) {
    const struct object *block = &buffer->block;
    const struct cordon_fault fault = {
        .kind = CORDON_BOUNDS, .site = named_site(site)->key, .object = block->key, .extent = extent, .write = true, .sides = CORDON_AFTER};
    const bool is_in_padding = extent < buffer->compared_bytes;
    /* The program will go on to read what the library has stored. */
    if (is_in_padding && !is_annex(slot_at(block->start))) cordon_keep_block_spill(block, extent + 1);
    cordon_undo_commit();
    cordon_write_state = is_in_padding ? CORDON_WRITTEN_IN_PADDING : CORDON_WRITTEN_BEYOND;
    cordon_raise(fault, false);
    cordon_write_state = CORDON_NOT_WRITTEN;
}

COLD_ENTRY void cordon_check_called(const struct cordon_site *site) {
    const unsigned count = call.site == site ? call.buffer_count : 0;
    call.site = NULL;
    for (const struct buffer *buffer = call.buffers; buffer < call.buffers + count; buffer++) {
        const size_t extent = overrun_of(buffer);
        if (extent) raise_overrun(site, buffer, extent);
    }
}

uint64_t cordon_site_of_library_call(const char *code) {
    return call.site && !cordon_is_compiled(code) && !is_runtimes(code) ? named_site(call.site)->key : 0;
}

void cordon_forget_library_call(void) { call.site = NULL; }
