/* The changes that the server has made to its files.
 *
 * A file that is written lives in memory, and a fork of the snapshot copies it. So nothing reaches the
 * disk, no replay sees another's writes, and no mount namespace is needed. */
#include "replay.h"

#include <sys/mman.h>

enum { CHANGES_MAX = 1024, SHARED_FILES_MAX = 32 };
/* Each packed file is copied once, and each of the snapshot's descriptors once more. */
enum { COPIES_MAX = CHANGES_MAX + 2 * SERVER_DESCRIPTORS };

/* The inodes of new files start here, above those of any but the largest disks, and below those of new folders. */
enum { MADE_INODES = 1 << 30 };

static struct table {
    unsigned count;
    bool has_links;
    /* A descriptor is valid in every process of a replay only if it was made before they parted. */
    unsigned spare_files_taken;
    int spare_files[SHARED_FILES_MAX];
    unsigned copy_count;
    struct copy {
        ino_t inode, first_inode;
        dev_t first_device;
    } copies[COPIES_MAX];
    struct change changes[CHANGES_MAX];
} own_table, *table = &own_table;

static bool is_shared(void) { return table != &own_table; }

struct change *change_at(unsigned position) {
    return position < table->count && position < CHANGES_MAX ? &table->changes[position] : NULL;
}

struct change *change_of(const char *path) {
    struct change *change;
    for (unsigned at = 0; (change = change_at(at)); at++)
        if (change->kind != UNUSED && strcmp(change->path, path) == 0) break;
    return change;
}

const struct change *link_at(const char *path) {
    const struct change *change = table->has_links ? change_of(path) : NULL;
    return change && S_ISLNK(change->mode) ? change : NULL;
}

static void release(int descriptor) {
    const struct change *change;
    for (unsigned at = 0; (change = change_at(at)); at++)
        if (change->kind == WRITTEN && change->descriptor == descriptor) return;
    if (!is_shared()) RAW(close, descriptor);
}

long record_change(const char *path, enum change_kind kind, int descriptor, mode_t mode) {
    note_if_watched(path);
    struct change *change = change_of(path);
    if (!change) {
        change = change_at(__atomic_fetch_add(&table->count, 1, __ATOMIC_RELAXED));
        if (!change) give_up("change so many files");
        memcpy(change->path, path, strlen(path) + 1);
    }
    const int replaced = change->kind == WRITTEN ? change->descriptor : -1;
    change->date.is_set &= replaced == descriptor;
    change->descriptor = descriptor;
    change->mode = S_ISLNK(mode) || S_ISSOCK(mode) ? mode : mode & ALLPERMS;
    table->has_links |= S_ISLNK(mode);
    change->kind = kind;
    change->is_imagined &= kind != REMOVED;
    if (replaced >= 0) release(replaced);
    return 0;
}

long reopen(long descriptor, int flags) {
    char path[64];
    const int kept = O_ACCMODE | O_APPEND | O_NONBLOCK | O_CLOEXEC;
    return RAW(openat, AT_FDCWD, numbered(path, "/proc/thread-self/fd/", descriptor), flags & kept);
}

static void copy_contents(long from, long to) {
    if (from < 0) return;
    const long source = reopen(from, O_RDONLY);
    off_t start = 0;
    /* Holes are skipped, because servers make large empty files for their logs and databases. */
    while ((start = RAW(lseek, source, start, SEEK_DATA)) >= 0) {
        RAW(lseek, to, start, SEEK_SET);
        if (RAW(sendfile, to, source, &start, RAW(lseek, source, start, SEEK_HOLE) - start) <= 0) break;
    }
    RAW(ftruncate, to, RAW(lseek, source, 0, SEEK_END));
    RAW(close, source);
}

long copy_file(long descriptor) {
    const long copy = RAW(memfd_create, "file", MFD_CLOEXEC);
    copy_contents(descriptor, must(copy, "make so many files"));
    return copy;
}

int store_file(long descriptor) {
    if (!is_shared()) return (int)must(hide(copy_file(descriptor)), "keep so many files");
    const unsigned spare = __atomic_fetch_add(&table->spare_files_taken, 1, __ATOMIC_RELAXED);
    if (spare >= SHARED_FILES_MAX) give_up("share so many files");
    copy_contents(descriptor, table->spare_files[spare]);
    return table->spare_files[spare];
}

void show_first_identity(struct stat *status) {
    for (unsigned at = 0; at < table->copy_count && at < COPIES_MAX; at++) {
        const struct copy *copy = &table->copies[at];
        if (copy->inode != status->st_ino) continue;
        status->st_ino = copy->first_inode, status->st_dev = copy->first_device;
        return;
    }
    static dev_t bundle_device;
    struct stat root = {0};
    if (!bundle_device && RAW(newfstatat, AT_FDCWD, settings.root, &root, 0) == 0) bundle_device = root.st_dev;
    status->st_ino = MADE_INODES + status->st_ino % (MADE_INODES / 2), status->st_dev = bundle_device;
}

void note_copy(long original, long copy) {
    struct stat from = {0}, to = {0};
    if (RAW(fstat, original, &from) < 0 || RAW(fstat, copy, &to) < 0) return;
    if (!from.st_nlink) show_first_identity(&from);
    const unsigned at = __atomic_fetch_add(&table->copy_count, 1, __ATOMIC_RELAXED);
    if (at >= COPIES_MAX) give_up("copy so many files");
    table->copies[at] = (struct copy){to.st_ino, from.st_ino, from.st_dev};
}

bool can_spare_file(void) { return table->count < CHANGES_MAX / 8 && table->spare_files_taken < SHARED_FILES_MAX / 2; }

static void copy_table(struct table *to) {
    to->count = 0;
    for (const struct change *change; (change = change_at(to->count));) to->changes[to->count++] = *change;
    memcpy(to->copies, table->copies, (to->copy_count = table->copy_count) * sizeof *table->copies);
    to->has_links = table->has_links;
    table = to;
}

void share_changes(void) {
    if (is_shared()) return;
    const long address = RAW(mmap, NULL, sizeof *table, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    struct table *shared = (struct table *)must(address, "share its files");
    for (size_t at = 0; at < SHARED_FILES_MAX; at++) shared->spare_files[at] = store_file(-1);
    copy_table(shared);
}

void keep_changes(void) {
    struct table *shared = table;
    if (!is_shared()) return;
    copy_table(&own_table);
    for (size_t at = 0; at < SHARED_FILES_MAX; at++) release(shared->spare_files[at]);
    RAW(munmap, shared, sizeof *shared);
}
