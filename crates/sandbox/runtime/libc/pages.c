/* Mappings. Each is a heap block of whole pages. */
#include <cordon_files.h>
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>

static size_t whole_pages(size_t size) { return size > SIZE_MAX - 4095 ? SIZE_MAX : (size + 4095) & -4096; }

/* Returns 0 if a range starts on a page and is all in one object. The sandbox cannot know what a server
 * has mapped beyond that. */
static int check_pages(const void *start, size_t size) {
    if ((uintptr_t)start % 4096) return errno = EINVAL, -1;
    if (size > whole_pages(cordon_usable(start))) cordon_diverge("a call on pages that may not be mapped");
    return 0;
}

/* Zeroes pages of an earlier mapping. */
static void *zero_pages(void *start, size_t size) {
    if (whole_pages(size) > cordon_room(start)) cordon_diverge("replacing pages that have no memory here");
    return memset(start, 0, whole_pages(size));
}

static int protect(void *start, size_t size, int protection) {
    if (protection & ~(PROT_READ | PROT_WRITE)) cordon_diverge("executable memory");
    if (size && !cordon_protect(start, whole_pages(size), protection, protection & PROT_WRITE)) cordon_diverge("protecting these pages");
    return 0;
}

int mprotect(void *start, size_t size, int protection) {
    if (!(protection & PROT_WRITE) && !cordon_is_starting()) cordon_diverge("protecting pages");
    return check_pages(start, size) ? -1 : protect(start, size, protection);
}

/* Whether MADV_DONTNEED would leave any mapping with other bytes than zeros. */
static int has_backed_mapping;

void *mmap(void *hint, size_t size, int protection, int flags, int file, off_t offset) {
    struct description *mapped = flags & MAP_ANONYMOUS ? 0 : __cordon_described(file);
    if (!mapped && !(flags & MAP_ANONYMOUS)) return MAP_FAILED;
    if (!size || offset % 4096 || !(flags & MAP_TYPE) || (flags & MAP_FIXED && (uintptr_t)hint % 4096)) return errno = EINVAL, MAP_FAILED;
    if (mapped && !mapped->bytes && !mapped->is_zero) cordon_diverge("mmap of a file that is not in `files`");
    if (mapped && flags & MAP_SHARED && protection & PROT_WRITE && (mapped->flags & O_ACCMODE) != O_RDWR) return errno = EACCES, MAP_FAILED;
    if (!protection && !cordon_is_starting()) cordon_diverge("protecting pages");
    if (flags & (MAP_FIXED_NOREPLACE | MAP_GROWSDOWN)) cordon_diverge("MAP_FIXED_NOREPLACE or MAP_GROWSDOWN");
    if (flags & MAP_FIXED) protect(hint, size, PROT_READ | PROT_WRITE);
    void *block = flags & MAP_FIXED ? zero_pages(hint, size) : cordon_allocate(whole_pages(size), 4096);
    if (!block) return errno = ENOMEM, MAP_FAILED;
    if (!(flags & MAP_FIXED)) memset(block, 0, cordon_room(block));
    if (mapped && mapped->bytes) __cordon_copy(mapped, block, whole_pages(size), offset);
    has_backed_mapping |= flags & MAP_SHARED || (mapped && mapped->bytes);
    return protect(block, size, protection), block;
}

int munmap(void *start, size_t size) {
    if (!size || (uintptr_t)start % 4096) return errno = EINVAL, -1;
    if (start && !cordon_unmap(start, whole_pages(size)) && !cordon_is_starting()) cordon_diverge("munmap of this part of a mapping");
    return 0;
}

int madvise(void *start, size_t size, int advice) {
    if (check_pages(start, size)) return -1;
    switch (advice) {
    case MADV_DONTNEED:
        if (has_backed_mapping) cordon_diverge("MADV_DONTNEED in a program that has mapped a file or shared memory");
        return zero_pages(start, size), 0;
    case MADV_NORMAL: case MADV_RANDOM: case MADV_SEQUENTIAL: case MADV_WILLNEED: case MADV_FREE: case MADV_DONTFORK: case MADV_DOFORK:
    case MADV_HUGEPAGE: case MADV_NOHUGEPAGE: case MADV_DONTDUMP: case MADV_DODUMP: case MADV_WIPEONFORK:
        return 0;
    default: cordon_unsupported();
    }
}

int msync(void *start, size_t size, int flags) {
    if (flags & ~(MS_ASYNC | MS_SYNC | MS_INVALIDATE) || (flags & MS_ASYNC && flags & MS_SYNC)) return errno = EINVAL, -1;
    return check_pages(start, size);
}

static int lock(const void *start, size_t size) {
    if (size > cordon_usable(start)) cordon_diverge("a call on pages that may not be mapped");
    return 0;
}
int mlock(const void *start, size_t size) { return lock(start, size); }
int munlock(const void *start, size_t size) { return lock(start, size); }
