/* Lets a harness go on after it has accessed bytes that belong to nothing. It may write to those, and they can be set
 * before it reads them. */
#include "checks.h"

enum { GUESSED_BYTES_MAX = 4096 };

struct cordon_guess cordon_guess;
bool cordon_write_is_harmless;

void cordon_weigh_write(const struct object *meant, const char *address, size_t bytes) {
    struct object first, last;
    cordon_write_is_harmless = bytes - 1 < GUESSED_BYTES_MAX && cordon_find_object(address, &first) &&
                               cordon_find_object(address + bytes - 1, &last) && first.start == last.start &&
                               (first.start == meant->start || address >= first.start + first.bytes);
}

void cordon_guess_bytes(const char *address, size_t bytes) {
    cordon_guess.is_needed = true;
    if (!cordon_guess.is_set) return;
    for (const char *at = address; at < address + bytes && cordon_guess.bytes < GUESSED_BYTES_MAX; at++) {
        struct object near;
        bool is_known = cordon_find_object(at, &near);
        if (is_known && near.state == BLOCK_LIVE && (size_t)(at - near.start) < near.bytes) {
            at = near.start + near.bytes - 1;
            continue;
        }
        cordon_guess.bytes++;
        cordon_guess.is_one_byte = false;
        /* The slot before a region's first block is mapped, although it is never used. */
        if (!is_known && !(in_heap(at) && cordon_find_block(at + slot_at(at).region->slot_bytes, &near))) continue;
        if (!in_heap(at) && cordon_find_global(at, &near)) {
            char *page = (char *)round_down((uintptr_t)at, PAGE_BYTES);
            if (cordon_guess.unprotect) cordon_guess.unprotect(page);
            else mprotect(page, PAGE_BYTES, PROT_READ | PROT_WRITE);
        }
        *(char *)at = cordon_guess.value;
        cordon_guess.is_one_byte = cordon_guess.bytes == 1 && bytes == 1;
    }
}
