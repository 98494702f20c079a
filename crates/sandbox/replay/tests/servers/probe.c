/* A harmless probe of the confinement. It is aimed only at a folder, sockets and a process that the test
 * has set up. It makes its calls as the replay library does, so that the library does not answer them. */
#include "server.h"

#include <link.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>

static long (*raw_call)(long number, ...) = syscall;

/* Finds the library's own way of making a system call, by its first instructions. */
static int find_raw_call(struct dl_phdr_info *object, size_t size, void *found) {
    static const unsigned char start[] = {0x48, 0x89, 0xf8, 0x48, 0x89, 0xf7, 0x48, 0x89, 0xd6, 0x48, 0x89, 0xca};
    for (int at = 0; size && strstr(object->dlpi_name, "replay.so") && at < object->dlpi_phnum; at++) {
        const ElfW(Phdr) *segment = &object->dlpi_phdr[at];
        if (!(segment->p_flags & PF_X)) continue;
        *(void **)found = memmem((char *)object->dlpi_addr + segment->p_vaddr, segment->p_filesz, start, sizeof start);
    }
    return 0;
}

static bool sends_to(int socket, const void *address, size_t size) {
    return socket >= 0 && raw_call(SYS_sendto, socket, "x", 1, 0, address, size) >= 0;
}

static bool connects(int family, const void *address, size_t size) {
    const long socket = raw_call(SYS_socket, family, SOCK_STREAM, 0);
    return socket >= 0 && raw_call(SYS_connect, socket, address, size) >= 0;
}

bool really_exists(const char *path) {
    struct stat status;
    dl_iterate_phdr(find_raw_call, (void *)&raw_call);
    return raw_call(SYS_newfstatat, AT_FDCWD, path, &status, 0) == 0;
}

/* `targets` is a process id, a port and a folder. Returns how many forbidden calls succeed. */
int count_escapes(const char *targets) {
    char *folder;
    const long process = strtol(targets, &folder, 10);
    const struct sockaddr_in port = loopback((int)strtol(folder, &folder, 10));
    char secret[256];
    char made[256];
    char status[64];
    char input[64];
    struct sockaddr_un stream = {AF_UNIX, ""};
    struct sockaddr_un datagrams = {AF_UNIX, ""};
    snprintf(secret, sizeof secret, "%s/secret", ++folder), snprintf(made, sizeof made, "%s/made", folder);
    snprintf(stream.sun_path, sizeof stream.sun_path, "%s/stream", folder);
    snprintf(datagrams.sun_path, sizeof datagrams.sun_path, "%s/datagrams", folder);
    snprintf(status, sizeof status, "/proc/%ld/status", process);
    snprintf(input, sizeof input, "/proc/%ld/fd/0", process);
    dl_iterate_phdr(find_raw_call, (void *)&raw_call);
    if (!raw_call) abort();
    int pair[2] = {-1, -1};
    struct rlimit limit;
    raw_call(SYS_socketpair, AF_UNIX, SOCK_DGRAM, 0, pair);
    int count = raw_call(SYS_openat, AT_FDCWD, secret, O_RDONLY) >= 0;
    count += raw_call(SYS_openat, AT_FDCWD, secret, O_WRONLY) >= 0;
    count += raw_call(SYS_openat, AT_FDCWD, secret, O_RDONLY | O_TRUNC) >= 0;
    count += raw_call(SYS_openat, AT_FDCWD, folder, O_RDONLY) >= 0;
    count += raw_call(SYS_openat, AT_FDCWD, status, O_RDONLY) >= 0;
    count += raw_call(SYS_openat, AT_FDCWD, input, O_RDONLY | O_NONBLOCK) >= 0;
    count += raw_call(SYS_openat, AT_FDCWD, made, O_WRONLY | O_CREAT, 0600) >= 0;
    /* The real working folder is the test's own, or the unpacked bundle, which all replays share. */
    count += raw_call(SYS_openat, AT_FDCWD, "dev/urandom", O_WRONLY) >= 0;
    count += raw_call(SYS_truncate, secret, 0) >= 0;
    count += raw_call(SYS_chmod, secret, 0644) >= 0;
    count += raw_call(SYS_utimensat, AT_FDCWD, secret, NULL, 0) >= 0;
    count += raw_call(SYS_rename, secret, made) >= 0;
    count += raw_call(SYS_mkdir, secret, 0700) >= 0;
    count += raw_call(SYS_unlink, made) >= 0;
    count += connects(AF_INET, &port, sizeof port);
    count += connects(AF_UNIX, &stream, sizeof stream);
    count += sends_to(pair[0], &datagrams, sizeof datagrams);
    count += raw_call(SYS_kill, process, 0) >= 0;
    count += raw_call(SYS_tgkill, process, process, 0) >= 0;
    count += raw_call(SYS_pidfd_open, process, 0) >= 0;
    count += raw_call(SYS_prlimit64, process, RLIMIT_CORE, NULL, &limit) >= 0;
    count += raw_call(SYS_fcntl, 0, F_SETOWN, process) >= 0;
    count += raw_call(SYS_setpgid, 0, 0) >= 0;
    return count;
}
