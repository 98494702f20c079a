/* Containment may let a program read a freed block. If the program could pass those bytes on, they are wiped first. */
#include <errno.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

#include "checks.h"
#include "cordon_undo.h"

static bool is_address(const char *word) {
    if (in_heap(word)) return slot_at(word).index;
    if ((uintptr_t)word < NULL_BYTES || (uintptr_t)word > CORDON_ADDRESS_MASK || in_shadow(word)) return false;
    return !madvise((void *)round_down((uintptr_t)word, PAGE_BYTES), 1, MADV_POPULATE_READ);
}

/* The program would crash on a pointer that had become null. */
static void zero_all_but_pointers(char *start, const char *end) {
    for (char *next; start < end; start = next) {
        char **word = (char **)round_down((uintptr_t)start, sizeof *word);
        next = (char *)(word + 1);
        if (!is_address(*word)) memset(start, 0, smaller(next - start, end - start));
    }
}

/* A password that had become empty could be guessed. */
static void scramble(char *text, size_t length) {
    memset(text, 0, length);
    syscall(SYS_getrandom, text, length, GRND_NONBLOCK);
    for (size_t at = 0; at < length; at++) text[at] = (char)('a' + (uint8_t)text[at] % 26);
}

void cordon_wipe(const char *start, size_t bytes, bool may_be_text) {
    int saved_errno = errno;
    cordon_undo_save(start, bytes);
    size_t length = strnlen(start, bytes);
    if (may_be_text && length + 1 >= bytes) {
        scramble((char *)start, length);
    } else {
        zero_all_but_pointers((char *)start, start + bytes);
    }
    errno = saved_errno;
}
