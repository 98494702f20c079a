/* Answers the system calls that name files, from the overlay. */
#include "replay.h"

#include <linux/magic.h>
#include <linux/sockios.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

static mode_t creation_mask = S_IWGRP | S_IWOTH;

static bool opens_through_link(long flags) { return !(flags & O_NOFOLLOW) && !(flags & O_CREAT && flags & O_EXCL); }

/* Whether the call follows a symbolic link at the end of its first path. */
static bool follows_link(const struct call *call) {
    const long *args = call->args;
    switch (call->number) {
    case SYS_open: return opens_through_link(args[1]);
    case SYS_openat: return opens_through_link(args[2]);
    case SYS_faccessat2:
    case SYS_newfstatat:
    case SYS_utimensat: return !(args[3] & AT_SYMLINK_NOFOLLOW);
    case SYS_fchownat: return !(args[4] & AT_SYMLINK_NOFOLLOW);
    case SYS_linkat: return args[4] & AT_SYMLINK_FOLLOW;
    case SYS_access:
    case SYS_chmod:
    case SYS_chown:
    case SYS_creat:
    case SYS_faccessat:
    case SYS_fchmodat:
    case SYS_getxattr:
    case SYS_listxattr:
    case SYS_stat: return true;
    default: return false;
    }
}

/* Most calls have an older form, which lacks the folder's descriptor. This resolves the first
 * path of either, and points `rest` at the arguments after it. */
static long first_path(const struct call *call, bool newer, char path[PATH_BYTES], const long **rest) {
    *rest = call->args + 1 + newer;
    return resolve_name(newer ? call->args[0] : AT_FDCWD, (const char *)call->args[newer], follows_link(call), path);
}

static long look_up(const char *path, enum interest interest, struct stat *status) {
    const long found = stat_path(imagine(path, interest), status);
    if (found == -ENOENT && !change_of(path)) note_missing(path, interest);
    return found;
}

static bool ends_in_slash(long path) {
    const char *slash = strrchr((const char *)path, '/');
    return slash && !slash[1];
}

static long answer_open(const struct call *call) {
    char path[PATH_BYTES];
    const long *rest;
    const long resolved = first_path(call, call->number == SYS_openat, path, &rest);
    if (resolved < 0) return resolved;
    const int flags = call->number == SYS_creat ? O_CREAT | O_WRONLY | O_TRUNC : (int)rest[0];
    const mode_t mode = rest[call->number != SYS_creat] & ALLPERMS & ~creation_mask;
    /* The program may read what a real machine has there. No server needs the old log that it appends to. */
    const bool is_log = flags & O_APPEND && !serves_requests && strncmp(path, "/var/log/", strlen("/var/log/")) == 0;
    if ((flags & (O_ACCMODE | O_CREAT | O_TRUNC | O_EXCL)) == (O_RDWR | O_CREAT) && !replaying && !is_log)
        look_up(path, IN_EXISTENCE, &(struct stat){0});
    const bool wants_folder = flags & O_DIRECTORY || ends_in_slash(rest[-1]);
    if (flags & O_CREAT && ends_in_slash(rest[-1])) return -EISDIR;
    if (flags & O_CREAT && flags & O_EXCL) imagine_taken(path, false);
    const char *used = flags & O_CREAT ? path : imagine(path, wants_folder ? IN_FOLDER : IN_FILE);
    const long opened = open_path(used, flags | (wants_folder ? O_DIRECTORY : 0), mode);
    /* Only start-up may read the kernel's own list. */
    if (opened == -EACCES && strcmp(path, "/proc/self/maps") == 0) doubt_crashes();
    /* A start-up that is given a guess finds every file that it asks for. */
    if (opened == -ENOENT && !replaying && world->has_guess && !change_of(path))
        return open_path(flags & O_DIRECTORY ? "/.cordon/empty" : "/dev/null", flags, mode);
    if (opened == -ENOENT && !(flags & O_CREAT) && !change_of(path)) note_missing(path, IN_FILE);
    return opened;
}

static long answer_umask(const struct call *call) {
    return __atomic_exchange_n(&creation_mask, call->args[0] & ACCESSPERMS, __ATOMIC_RELAXED);
}

/* A file of fixed bytes stands in for the device. */
static void disguise_random_device(struct stat *status) {
    enum { STAND_IN_BYTES = 1 << 20, MEMORY_DEVICES = 1, URANDOM = 9 };
    struct stat device = {0};
    if (status->st_size != STAND_IN_BYTES || stat_path("/dev/urandom", &device) < 0) return;
    if (device.st_ino != status->st_ino || device.st_dev != status->st_dev) return;
    status->st_mode = S_IFCHR | DEFFILEMODE, status->st_rdev = makedev(MEMORY_DEVICES, URANDOM);
    status->st_size = status->st_blocks = 0;
}

static long answer_stat(const struct call *call) {
    char path[PATH_BYTES];
    const long *rest = call->args + 1;
    const bool newer = call->number == SYS_newfstatat;
    long result;
    if (call->number == SYS_fstat || (newer && call->args[3] & AT_EMPTY_PATH && !(rest[0] && *(char *)rest[0]))) {
        rest += newer;
        result = newer && (int)call->args[0] == AT_FDCWD ? resolve(AT_FDCWD, ".", path) ?: stat_path(path, (struct stat *)rest[0])
                                                         : stat_descriptor((int)call->args[0], (struct stat *)rest[0]);
    } else {
        result = first_path(call, newer, path, &rest) ?: look_up(path, IN_STATUS, (struct stat *)rest[0]);
        if (result == 0 && ends_in_slash(rest[-1]) && !S_ISDIR(((struct stat *)rest[0])->st_mode)) return -ENOTDIR;
    }
    if (result < 0) return result;
    struct stat *status = (struct stat *)rest[0];
    const bool is_in_memory = (S_ISREG(status->st_mode) || S_ISLNK(status->st_mode) || S_ISSOCK(status->st_mode)) && status->st_nlink == 0;
    if (is_in_memory) describe_memory_file(status);
    disguise_random_device(status);
    if (is_in_memory) show_first_identity(status);
    status->st_uid = status->st_gid = S_ISCHR(status->st_mode) ? 0 : first_user;
    status->st_atim = status->st_ctim = status->st_mtim;
    return 0;
}

static long answer_statx(const struct call *call) {
    struct stat it = {0};
    const long *args = call->args;
    const long result = answer_stat(&(struct call){SYS_newfstatat, {args[0], args[1], (long)&it, args[2]}, NULL});
    if (result < 0) return result;
    const struct statx_timestamp time = {.tv_sec = it.st_mtim.tv_sec, .tv_nsec = it.st_mtim.tv_nsec};
    *(struct statx *)args[4] = (struct statx){
        .stx_mask = STATX_BASIC_STATS, .stx_blksize = it.st_blksize, .stx_nlink = it.st_nlink, .stx_uid = it.st_uid,
        .stx_gid = it.st_gid, .stx_mode = it.st_mode, .stx_ino = it.st_ino, .stx_size = it.st_size,
        .stx_blocks = it.st_blocks, .stx_atime = time, .stx_ctime = time, .stx_mtime = time,
        .stx_dev_major = major(it.st_dev), .stx_dev_minor = minor(it.st_dev),
        .stx_rdev_major = major(it.st_rdev), .stx_rdev_minor = minor(it.st_rdev)};
    return 0;
}

static long answer_access(const struct call *call) {
    char path[PATH_BYTES];
    const long *rest;
    struct stat status;
    const bool newer = call->number == SYS_faccessat || call->number == SYS_faccessat2;
    const long found = first_path(call, newer, path, &rest) ?: look_up(path, IN_EXISTENCE, &status);
    if (found < 0) return found;
    /* A build does not say who owns a folder. But a session that asks this is making sure that its jail is root's. */
    if (rest[0] & W_OK && strcmp((char *)rest[-1], "/") == 0 && !change_of(path) && has_given_up_root()) return -EACCES;
    return check_access(&status, (int)rest[0]);
}

static long copy_out(const char *text, size_t length, long out, size_t room) {
    memcpy((void *)out, text, length < room ? length : room);
    return (long)(length < room ? length : room);
}

static long answer_readlink(const struct call *call) {
    char path[PATH_BYTES] = "";
    const long *rest;
    struct stat status;
    const long found = first_path(call, call->number == SYS_readlinkat, path, &rest) ?: look_up(path, IN_STATUS, &status);
    if (found == 0 && link_at(path)) return RAW(pread64, link_at(path)->descriptor, rest[0], rest[1], 0);
    if (found == 0 && strcmp(path, "/proc/self/exe") == 0) return copy_out(settings.program, strlen(settings.program), rest[0], rest[1]);
    /* The kernel has many more links there, and no file that is imagined can stand in for one. */
    if (strncmp(path, "/proc/", strlen("/proc/")) == 0 || strncmp(path, "/dev/fd/", strlen("/dev/fd/")) == 0) doubt_crashes();
    return found ?: -EINVAL;
}

static long answer_symlink(const struct call *call) {
    char path[PATH_BYTES];
    const char *target = (char *)call->args[0];
    const bool newer = call->number == SYS_symlinkat;
    if (!target || !*target) return target ? -ENOENT : -EFAULT;
    const long resolved = resolve_name(newer ? call->args[1] : AT_FDCWD, (char *)call->args[1 + newer], false, path);
    if (resolved < 0) return resolved;
    imagine_taken(path, false);
    return make_special_file(path, S_IFLNK | ACCESSPERMS, target);
}

long make_socket_file(const char *path) { return make_special_file(path, S_IFSOCK | (ACCESSPERMS & ~creation_mask), ""); }

static long answer_getcwd(const struct call *call) {
    const size_t size = strlen(current_folder()) + 1;
    return size > (size_t)call->args[1] ? -ERANGE : copy_out(current_folder(), size, call->args[0], size);
}

static long answer_chdir(const struct call *call) {
    char path[PATH_BYTES];
    const bool opened = call->number == SYS_fchdir;
    const long resolved = resolve(opened ? call->args[0] : AT_FDCWD, opened ? "." : (char *)call->args[0], path);
    if (resolved < 0) return resolved;
    imagine(path, IN_FOLDER);
    const long result = call->number == SYS_chroot ? change_root(path) : change_folder(path);
    if (result == -ENOENT && !change_of(path)) note_missing(path, IN_FOLDER);
    return result;
}

static long answer_mkdir(const struct call *call) {
    char path[PATH_BYTES];
    const long *rest;
    const long resolved = first_path(call, call->number == SYS_mkdirat, path, &rest);
    if (resolved < 0) return resolved;
    imagine_taken(path, true);
    return make_folder(path, rest[0] & ALLPERMS & ~creation_mask);
}

/* A real machine may have the file that a request changes. No start-up needs the old files that it clears away. */
static long look_up_to_change(const char *path, enum interest interest) {
    return serves_requests || !world->dozing ? 0 : look_up(path, interest, &(struct stat){0});
}

/* Whether that has found the one file that stands in for all those that have no room of their own. */
static bool has_stand_in(const char *path) { return !serves_requests && world->dozing && stat_path(path, &(struct stat){0}) < 0; }

static long look_up_to_keep(const char *path) {
    const long found = look_up_to_change(path, IN_EXISTENCE);
    if (!found && has_stand_in(path)) give_up("imagine so many files");
    return found;
}

static long answer_unlink(const struct call *call) {
    char path[PATH_BYTES];
    const long *rest;
    const bool newer = call->number == SYS_unlinkat;
    const bool wants_folder = newer ? call->args[2] & AT_REMOVEDIR : call->number == SYS_rmdir;
    const long found = first_path(call, newer, path, &rest) ?: look_up_to_change(path, wants_folder ? IN_REMOVING_FOLDER : IN_EXISTENCE);
    return found || has_stand_in(path) ? found : remove_path(path, wants_folder);
}

static long answer_rename(const struct call *call) {
    char from[PATH_BYTES];
    char to[PATH_BYTES];
    const long *rest;
    const bool newer = call->number != SYS_rename && call->number != SYS_link;
    const long resolved = first_path(call, newer, from, &rest) ?: resolve_name(newer ? rest[0] : AT_FDCWD, (char *)rest[newer], false, to);
    const unsigned flags = call->number == SYS_renameat2 ? call->args[4] : 0;
    if (flags & ~RENAME_NOREPLACE) return -ENOSYS;
    const bool links = call->number == SYS_link || call->number == SYS_linkat;
    if (resolved == 0 && (flags || links)) imagine_taken(to, false);
    if (resolved == 0 && flags && stat_path(to, &(struct stat){0}) == 0) return -EEXIST;
    return resolved ?: look_up_to_keep(from) ?: rename_path(from, to, links);
}

static long answer_truncate(const struct call *call) {
    char path[PATH_BYTES];
    const long file = resolve(AT_FDCWD, (char *)call->args[0], path) ?: look_up_to_keep(path) ?: open_path(path, O_WRONLY, 0);
    if (file < 0) return file;
    const long result = RAW(ftruncate, file, call->args[1]);
    RAW(close, file);
    return result;
}

static long answer_getdents(const struct call *call) {
    return list_folder((int)call->args[0], (char *)call->args[1], (unsigned)call->args[2]);
}

static long answer_chmod(const struct call *call) {
    char path[PATH_BYTES];
    const long *rest;
    const long found = first_path(call, call->number == SYS_fchmodat, path, &rest) ?: look_up_to_change(path, IN_EXISTENCE);
    if (found || has_stand_in(path)) return replaying ? found : 0;
    const long result = set_mode(path, rest[0]);
    /* Start-up sets the modes of its sockets and its logs' folders, which have no files here. */
    return replaying ? note_if_missing(path, result) : 0;
}

static long answer_fchmod(const struct call *call) {
    struct stat status;
    const long found = RAW(fstat, call->args[0], &status);
    const char *path = found < 0 ? NULL : path_of((int)call->args[0], &status);
    return path ? set_mode(path, call->args[1]) : found;
}

/* These calls change nothing here, but a program may rely on their errors. */
static long pretend_on_descriptor(const struct call *call) {
    return RAW(fcntl, call->args[0], F_GETFD) < 0 ? -EBADF : 0;
}

static long pretend_on_path(const struct call *call) {
    char path[PATH_BYTES];
    const long *rest;
    struct stat status;
    if (call->number == SYS_fchownat && call->args[4] & AT_EMPTY_PATH && !*(char *)call->args[1]) return pretend_on_descriptor(call);
    /* Start-up sets the owners of its sockets and its logs' folders, which have no files here. */
    if (!replaying) return 0;
    const bool newer = call->number == SYS_fchownat || call->number == SYS_utimensat;
    return first_path(call, newer, path, &rest) ?: look_up(path, IN_EXISTENCE, &status);
}

static long answer_utimensat(const struct call *call) {
    char path[PATH_BYTES];
    const long *rest;
    struct stat status = {0};
    const struct timespec *times = (struct timespec *)call->args[2];
    const long found = call->args[1] ? first_path(call, true, path, &rest) ?: stat_path(path, &status) : RAW(fstat, call->args[0], &status);
    if (found < 0) return call->args[1] ? pretend_on_path(call) : found;
    set_date(&status, times ? times[1] : (struct timespec){.tv_nsec = UTIME_NOW});
    return call->args[1] ? pretend_on_path(call) : 0;
}

/* A build keeps no extended attributes, and none can be set. */
static long answer_listxattr(const struct call *call) {
    char path[PATH_BYTES];
    const long *rest;
    if (call->number == SYS_flistxattr || call->number == SYS_fgetxattr) return pretend_on_descriptor(call);
    return first_path(call, false, path, &rest) ?: look_up(path, IN_EXISTENCE, &(struct stat){0});
}

static long answer_getxattr(const struct call *call) { return answer_listxattr(call) ?: -ENODATA; }

static long pretend_to_sync(const struct call *call) {
    struct stat status = {0};
    return RAW(fstat, call->args[0], &status) ?: S_ISREG(status.st_mode) || S_ISDIR(status.st_mode) ? 0 : -EINVAL;
}

/* Every pipe keeps the usual size, but a server that enlarges one carries on as if it had. */
static long answer_pipe_size(const struct call *call) {
    enum { PIPE_BYTES = 1 << 16 };
    struct stat status = {0};
    if (RAW(fstat, call->args[0], &status) < 0 || !S_ISFIFO(status.st_mode)) return -EBADF;
    return (int)call->args[1] == F_SETPIPE_SZ && (unsigned)call->args[2] > PIPE_BYTES ? (unsigned)call->args[2] : PIPE_BYTES;
}

static long answer_fcntl(const struct call *call) {
    enum { COMMAND_MAX = 1100 };
    if ((unsigned)call->args[1] > COMMAND_MAX) return pretend_on_descriptor(call) ?: -EINVAL;
    switch ((int)call->args[1]) {
    case F_GETLK:
    case F_SETLK:
    case F_SETLKW:
    case F_OFD_GETLK:
    case F_OFD_SETLK:
    case F_OFD_SETLKW:
        return pretend_on_descriptor(call) ?: lock_range((int)call->args[0], (int)call->args[1], (void *)call->args[2]);
    case F_DUPFD:
    case F_DUPFD_CLOEXEC: return pretend_on_descriptor(call) ?: check_number((unsigned)call->args[2], -EINVAL) ?: pass_on(call);
    case F_GETFD:
    case F_SETFD:
    case F_GETFL:
    case F_SETFL: return pass_on(call);
    case F_GETPIPE_SZ:
    case F_SETPIPE_SZ: return answer_pipe_size(call);
    /* What the server has set is not kept, so a fault must come with either answer. */
    case F_GETSIG:
    case F_GETLEASE:
    case F_GET_SEALS: return pretend_on_descriptor(call) ?: may_refuse();
    default: return pretend_on_descriptor(call);
    }
}

/* A daemon closes every descriptor, but must spare the library's. */
static long answer_close(const struct call *call) {
    if (call->number == SYS_close) return -EBADF;
    const unsigned last = (unsigned)call->args[1] < SERVER_DESCRIPTORS ? call->args[1] : SERVER_DESCRIPTORS - 1;
    return (unsigned)call->args[0] > last ? 0 : RAW(close_range, call->args[0], last, call->args[2]);
}

static long answer_statfs(const struct call *call) {
    const long blocks = 1 << 20;
    char path[PATH_BYTES];
    const long resolved = call->number == SYS_fstatfs ? pretend_on_descriptor(call) : resolve(AT_FDCWD, (char *)call->args[0], path);
    if (resolved < 0) return resolved;
    /* A real machine may have any path that the server has not deleted. */
    if (call->number == SYS_statfs && change_of(path) && change_of(path)->kind == REMOVED) return -ENOENT;
    *(struct statfs *)call->args[1] = (struct statfs){
        .f_bsize = 4096, .f_frsize = 4096, .f_blocks = blocks, .f_bfree = blocks / 2, .f_bavail = blocks / 2,
        .f_type = EXT4_SUPER_MAGIC, .f_files = blocks, .f_ffree = blocks / 2, .f_namelen = 255};
    return 0;
}

static long answer_ioctl(const struct call *call) {
    const long result = pass_on(call);
    const unsigned request = call->args[1];
    if (result != -ENOSYS) return result;
    if (pretend_on_descriptor(call)) return -EBADF;
    switch (request) {
    case FIOASYNC: return 0;
    case FIONCLEX: return RAW(fcntl, call->args[0], F_SETFD, 0);
    case SIOCATMARK:
    case SIOCOUTQNSD:
    case TIOCOUTQ: return *(int *)call->args[2] = 0;
    /* A server has no terminal. */
    default: return _IOC_TYPE(request) == 'T' ? -ENOTTY : describe_interface(request, (struct ifreq *)call->args[2]);
    }
}

const struct diversion file_calls[] = {
    {.number = SYS_open, answer_open},
    {.number = SYS_openat, answer_open},
    {.number = SYS_creat, answer_open},
    {.number = SYS_stat, answer_stat},
    {.number = SYS_lstat, answer_stat},
    {.number = SYS_fstat, answer_stat},
    {.number = SYS_newfstatat, answer_stat},
    {.number = SYS_statx, answer_statx},
    {.number = SYS_access, answer_access},
    {.number = SYS_faccessat, answer_access},
    {.number = SYS_faccessat2, answer_access},
    {.number = SYS_readlink, answer_readlink},
    {.number = SYS_readlinkat, answer_readlink},
    {.number = SYS_symlink, answer_symlink},
    {.number = SYS_symlinkat, answer_symlink},
    {.number = SYS_getcwd, answer_getcwd},
    {.number = SYS_chdir, answer_chdir},
    {.number = SYS_fchdir, answer_chdir},
    {.number = SYS_chroot, answer_chdir},
    {.number = SYS_mkdir, answer_mkdir},
    {.number = SYS_mkdirat, answer_mkdir},
    {.number = SYS_unlink, answer_unlink},
    {.number = SYS_unlinkat, answer_unlink},
    {.number = SYS_rmdir, answer_unlink},
    {.number = SYS_rename, answer_rename},
    {.number = SYS_renameat, answer_rename},
    {.number = SYS_renameat2, answer_rename},
    {.number = SYS_link, answer_rename},
    {.number = SYS_linkat, answer_rename},
    {.number = SYS_truncate, answer_truncate},
    {.number = SYS_getdents64, answer_getdents},
    {.number = SYS_statfs, answer_statfs},
    {.number = SYS_fstatfs, answer_statfs},
    {.number = SYS_ioctl, answer_ioctl},
    {.number = SYS_fcntl, answer_fcntl},
    {.number = SYS_close, answer_close, .argument = 0, .mask = SERVER_DESCRIPTORS, .unless = -2U * SERVER_DESCRIPTORS},
    {.number = SYS_close_range, answer_close},
    {.number = SYS_flock, answer_flock},
    {.number = SYS_umask, answer_umask},
    {.number = SYS_fsync, pretend_to_sync},
    {.number = SYS_fdatasync, pretend_to_sync},
    {.number = SYS_sync_file_range, pretend_on_descriptor},
    {.number = SYS_sync, succeed},
    {.number = SYS_syncfs, pretend_on_descriptor},
    {.number = SYS_readahead, pretend_on_descriptor},
    {.number = SYS_fadvise64, pretend_on_descriptor},
    {.number = SYS_chmod, answer_chmod},
    {.number = SYS_fchmod, answer_fchmod},
    {.number = SYS_fchmodat, answer_chmod},
    {.number = SYS_chown, pretend_on_path},
    {.number = SYS_lchown, pretend_on_path},
    {.number = SYS_fchown, pretend_on_descriptor},
    {.number = SYS_fchownat, pretend_on_path},
    {.number = SYS_utimensat, answer_utimensat},
    {.number = SYS_getxattr, answer_getxattr},
    {.number = SYS_lgetxattr, answer_getxattr},
    {.number = SYS_fgetxattr, answer_getxattr},
    {.number = SYS_listxattr, answer_listxattr},
    {.number = SYS_llistxattr, answer_listxattr},
    {.number = SYS_flistxattr, answer_listxattr},
    {0},
};
