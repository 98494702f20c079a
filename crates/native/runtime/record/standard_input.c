/* A server may make a connection its standard input. The program may have kept the pointer `stdin`, or have set its
 * buffering, so that stream cannot be replaced by a custom one. This replaces the C library's inner call for reading. */
#include <link.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

#include "descriptors.h"

typedef ssize_t reader(FILE *stream, void *buffer, ssize_t capacity);
__attribute__((weak, visibility("default"))) reader inner_read __asm__("_IO_file_read");

/* A pointer to a stream's table of functions follows it. Both layouts are a part of the library's binary interface. */
enum { READ_SLOT = 14 };

static ssize_t read_file(FILE *stream, void *buffer, ssize_t capacity) {
    if (stream->_fileno == STDIN_FILENO && is_connection(cordon_descriptor(STDIN_FILENO))) return read(STDIN_FILENO, buffer, capacity);
    __attribute__((musttail)) return inner_read(stream, buffer, capacity);
}

/* Stops at the object in which the loader has made this page read-only. */
static int protects(struct dl_phdr_info *object, size_t size, void *page) {
    (void)size;
    const uintptr_t end = (uintptr_t)page + getpagesize();
    for (const ElfW(Phdr) *part = object->dlpi_phdr; part < object->dlpi_phdr + object->dlpi_phnum; part++)
        if (part->p_type == PT_GNU_RELRO && end - 1 - (object->dlpi_addr + part->p_vaddr) < part->p_memsz) return true;
    return false;
}

__attribute__((constructor(101))) static void watch_standard_input(void) {
    reader **slot = *(reader ***)(stdin + 1) + READ_SLOT;
    void *page = (char *)slot - (uintptr_t)slot % getpagesize();
    if (*slot != inner_read || mprotect(page, 1, PROT_READ | PROT_WRITE)) return;
    *slot = read_file;
    if (dl_iterate_phdr(protects, page)) mprotect(page, 1, PROT_READ);
}
