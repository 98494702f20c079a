/* Preloaded into an agent, so that the audit can fill its disk. While the file $AUDIT_FULL exists, no write
 * to a file on a disk goes beyond that file's size. RLIMIT_FSIZE would limit the sandbox's files in memory too. */
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static ssize_t write_what_fits(long call, int file, const void *bytes, size_t size, off_t at) {
    struct stat limit, status;
    const char *flag = getenv("AUDIT_FULL");
    if (flag && file > 2 && !stat(flag, &limit) && !fstat(file, &status) && status.st_dev == limit.st_dev) {
        if (call == SYS_write) at = fcntl(file, F_GETFL) & O_APPEND ? status.st_size : lseek(file, 0, SEEK_CUR);
        if (at >= limit.st_size) return errno = ENOSPC, -1;
        if (size > (size_t)(limit.st_size - at)) size = limit.st_size - at;
    }
    return syscall(call, file, bytes, size, at);
}

ssize_t write(int file, const void *bytes, size_t size) { return write_what_fits(SYS_write, file, bytes, size, 0); }

ssize_t pwrite64(int file, const void *bytes, size_t size, off_t at) {
    return write_what_fits(SYS_pwrite64, file, bytes, size, at);
}
