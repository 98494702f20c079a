#include "descriptors.h"

#include <errno.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "../base/next.h"
#include "cordon_runtime.h"

enum { PAGE_ENTRIES = 1024, PAGES = 4096, LOCKED_FILES = 4096 };

/* Pages are never unmapped, so an entry can be read with no lock. */
static struct descriptor *pages[PAGES];

__thread struct serving cordon_serving;
bool cordon_contain_enabled;

/* A child of `vfork` has its own descriptors, but its parent's memory. So it is told of none, and changes no entry. */
static __thread pid_t vfork_parent;

WRAPPER pid_t vfork(void) {
    vfork_parent = getpid();
    __attribute__((musttail)) return NEXT(vfork)(); /* NOLINT: the program has asked for it. */
}

static void forget_vfork(void) { vfork_parent = 0; }
__attribute__((constructor(101))) static void start_descriptors(void) { pthread_atfork(NULL, NULL, forget_vfork); }

static bool is_child_of_vfork(void) {
    if (vfork_parent && vfork_parent == getpid()) forget_vfork();
    return vfork_parent;
}

struct descriptor *cordon_descriptor(int number) {
    if ((unsigned)number >= PAGES * PAGE_ENTRIES || is_child_of_vfork()) return NULL;
    struct descriptor *page = __atomic_load_n(&pages[number / PAGE_ENTRIES], __ATOMIC_ACQUIRE);
    return page ? &page[number % PAGE_ENTRIES] : NULL;
}

static void add_page(struct descriptor **slot) {
    int saved_errno = errno;
    size_t bytes = PAGE_ENTRIES * sizeof(struct descriptor);
    struct descriptor *page = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    struct descriptor *absent = NULL;
    if (page != MAP_FAILED &&
        !__atomic_compare_exchange_n(slot, &absent, page, false, __ATOMIC_RELEASE, __ATOMIC_RELAXED))
        munmap(page, bytes);
    errno = saved_errno;
}

uint32_t cordon_new_connection_number(void) {
    static uint32_t latest;
    uint32_t number = __atomic_add_fetch(&latest, 1, __ATOMIC_RELAXED);
    return number ? number : cordon_new_connection_number();
}

static void give_role(struct descriptor *entry, enum role role) {
    entry->role = role;
    if (is_connection(entry) || role == ROLE_DATAGRAM) entry->connection = cordon_new_connection_number();
}

struct descriptor *cordon_descriptor_added(int number) {
    if ((unsigned)number >= PAGES * PAGE_ENTRIES) return NULL;
    if (!cordon_descriptor(number)) add_page(&pages[number / PAGE_ENTRIES]);
    return cordon_descriptor(number);
}

struct descriptor *cordon_descriptor_reset(int number, enum role role) {
    struct descriptor *entry = cordon_descriptor_added(number);
    if (!entry) return NULL;
    *entry = (struct descriptor){0};
    give_role(entry, role);
    return entry;
}

static int highest_copy;

void cordon_note_copy(int number) {
    cordon_descriptor(number)->duplicated = true;
    int highest = __atomic_load_n(&highest_copy, __ATOMIC_RELAXED);
    while (highest < number &&
           !__atomic_compare_exchange_n(&highest_copy, &highest, number, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED)) {}
}

/* A count would go wrong for good at the first copy that is closed by a bare system call. */
bool cordon_has_other_copy(const struct descriptor *entry) {
    for (int number = __atomic_load_n(&highest_copy, __ATOMIC_RELAXED); number >= 0; number--) {
        const struct descriptor *other = cordon_descriptor(number);
        if (!other) number -= number % PAGE_ENTRIES;
        else if (other != entry && other->connection == entry->connection) return true;
    }
    return false;
}

int cordon_only_client(bool *has_listener) {
    int client = -1;
    *has_listener = false;
    for (int page = 0; page < PAGES; page++) {
        for (const struct descriptor *it = pages[page]; it && it < pages[page] + PAGE_ENTRIES; it++) {
            *has_listener |= it->role == ROLE_LISTENER || it->has_position;
            if (it->role == ROLE_DATAGRAM && it->listener != CORDON_UNBOUND) return -1;
            if (it->role != ROLE_CLIENT) continue;
            if (client >= 0 && cordon_descriptor(client)->connection != it->connection) return -1;
            client = page * PAGE_ENTRIES + (int)(it - pages[page]);
        }
    }
    return client;
}

/* A network socket that the process did not make was inherited, or handed over by another process. */
static enum role ask_kernel(int number, bool *is_pipe) {
    struct stat status;
    if (fstat(number, &status)) return ROLE_UNKNOWN;
    if (S_ISCHR(status.st_mode) && (status.st_rdev == makedev(1, 8) || status.st_rdev == makedev(1, 9)))
        return ROLE_RANDOM;
    int protocol = 0;
    int family = 0;
    socklen_t bytes = sizeof(int);
    if (!S_ISSOCK(status.st_mode) || getsockopt(number, SOL_SOCKET, SO_DOMAIN, &family, &bytes) ||
        getsockopt(number, SOL_SOCKET, SO_PROTOCOL, &protocol, &bytes) ||
        (family != AF_INET && family != AF_INET6)) {
        *is_pipe = S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode) || !(status.st_mode & S_IFMT);
        return ROLE_OTHER;
    }
    return protocol == IPPROTO_TCP ? ROLE_CLIENT : protocol == IPPROTO_UDP ? ROLE_DATAGRAM : ROLE_OTHER;
}

struct descriptor *cordon_descriptor_classified(int number) {
    struct descriptor *entry = cordon_descriptor_added(number);
    if (entry && entry->role == ROLE_UNKNOWN) {
        int saved_errno = errno;
        give_role(entry, ask_kernel(number, &entry->is_pipe));
        errno = saved_errno;
    }
    return entry;
}

int cordon_socket_option(int number, int option) {
    int saved_errno = errno;
    int value = 0;
    getsockopt(number, SOL_SOCKET, option, &value, &(socklen_t){sizeof value});
    errno = saved_errno;
    return value;
}

bool cordon_is_stream(int number) {
    struct descriptor *entry = cordon_descriptor(number);
    if (!entry->type) entry->type = cordon_socket_option(number, SO_TYPE);
    return entry->type == SOCK_STREAM;
}

uint32_t cordon_inode_of(int number, mode_t type) {
    struct stat status;
    int saved_errno = errno;
    bool has_type = !fstat(number, &status) && (status.st_mode & S_IFMT) == type;
    errno = saved_errno;
    return has_type ? status.st_ino : 0;
}

/* A program may close a descriptor with a bare system call, and then reuse its number. */
bool cordon_is_dropped(int number) {
    const struct descriptor *entry = cordon_descriptor(number);
    if (!entry || !entry->dropped) return false;
    if (cordon_inode_of(number, S_IFSOCK) == entry->inode) return true;
    cordon_descriptor_reset(number, ROLE_UNKNOWN);
    return false;
}

/* A daemon may close these, and then any file may get their numbers. */
static bool is_given_up[STDERR_FILENO + 1];

void cordon_note_standard(int descriptor, bool is_meant) {
    if ((unsigned)descriptor <= STDERR_FILENO && cordon_descriptor_added(descriptor)) is_given_up[descriptor] = !is_meant;
}

bool cordon_is_given_up(int descriptor) { return is_given_up[descriptor]; }

/* A Bloom filter of the files that the program has locked. Closing any descriptor of one would release its locks. */
static bool is_locked[LOCKED_FILES];

void cordon_note_file_lock(int descriptor) { is_locked[cordon_inode_of(descriptor, S_IFREG) % LOCKED_FILES] = true; }

bool cordon_may_be_locked(uint32_t inode) { return is_locked[inode % LOCKED_FILES]; }
