/* The descriptors of the table and the mailbox, which stay open whatever the program asks. */
#include "kept.h"

#include <fcntl.h>

#include "cordon_runtime.h"
#include "kernel.h"

bool cordon_has_own_filter;

static struct stat files[LAST - FIRST + 1];

bool cordon_is_kept_file(int descriptor, const struct stat *file) {
    return file->st_dev == files[descriptor - FIRST].st_dev && file->st_ino == files[descriptor - FIRST].st_ino;
}

/* The program may still have replaced it, with `dup2` or a bare system call. */
bool cordon_live_keeps(int descriptor) {
    struct stat file = {0};
    if (descriptor < FIRST || descriptor > LAST || !files[descriptor - FIRST].st_ino) return false;
    return kernel(SYS_fstat, descriptor, (long)&file, 0, 0) == 0 && cordon_is_kept_file(descriptor, &file);
}

void cordon_set_inherited(int descriptor, bool is_inherited) {
    if (cordon_live_keeps(descriptor)) kernel(SYS_fcntl, descriptor, F_SETFD, is_inherited ? 0 : FD_CLOEXEC, 0);
}

void cordon_keep(int descriptor) {
    kernel(SYS_fstat, descriptor, (long)&files[descriptor - FIRST], 0, 0);
    cordon_set_inherited(descriptor, descriptor == LAST);
}

bool cordon_copy_if_free(long file, int descriptor) {
    long copy = kernel(SYS_fcntl, file, F_DUPFD_CLOEXEC, descriptor, 0);
    if (copy != descriptor) kernel(SYS_close, copy, 0, 0, 0);
    return copy == descriptor;
}

void cordon_keep_instead(int descriptor, int file) {
    if (cordon_live_keeps(descriptor)) kernel(SYS_dup3, file, descriptor, O_CLOEXEC, 0);
    else if (!cordon_copy_if_free(file, descriptor)) return;
    cordon_keep(descriptor);
}

void cordon_keep_table(int descriptor) {
    int other = descriptor == FIRST ? LAST : FIRST;
    cordon_keep(descriptor);
    files[other - FIRST] = files[descriptor - FIRST];
    cordon_keep_instead(other, descriptor);
}
