/* Drops a client, and finds out its address. */
#include <errno.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include "../record/recorder.h"
#include "undo.h"

enum { CUTS_MAX = 256 };

static uint32_t cut_inodes[CUTS_MAX], cut_count;

bool cordon_was_cut(int number) {
    uint32_t inode = cordon_inode_of(number, S_IFSOCK);
    for (unsigned index = 0; inode && index < CUTS_MAX; index++)
        if (cut_inodes[index] == inode) return true;
    return cordon_is_dropped(number);
}

void cordon_drop(int number, uint64_t input_ns) {
    cordon_record_withdraw(number, input_ns);
    struct descriptor *entry = cordon_descriptor(number);
    if (!is_connection(entry)) return;
    entry->inode = cordon_inode_of(number, S_IFSOCK);
    entry->dropped = true;
    cut_inodes[__atomic_fetch_add(&cut_count, 1, __ATOMIC_RELAXED) % CUTS_MAX] = entry->inode;
    cordon_guard_broken_pipes();
    syscall(SYS_shutdown, number, SHUT_RDWR);
}

bool cordon_is_sender(const void *address, socklen_t bytes) {
    const struct sockaddr_in *four = address, *sender_four = (const void *)&cordon_serving.sender;
    const struct sockaddr_in6 *six = address, *sender_six = (const void *)&cordon_serving.sender;
    if (bytes < sizeof *four || !cordon_serving.sender_bytes) return false;
    if (four->sin_family != sender_four->sin_family || four->sin_port != sender_four->sin_port) return false;
    if (four->sin_family == AF_INET) return four->sin_addr.s_addr == sender_four->sin_addr.s_addr;
    return bytes >= sizeof *six && IN6_ARE_ADDR_EQUAL(&six->sin6_addr, &sender_six->sin6_addr);
}

/* Returns null if the source of this thread's last input has been closed. */
static const struct descriptor *served_entry(void) {
    const struct descriptor *entry = cordon_descriptor(cordon_serving.descriptor);
    return entry && cordon_serving.connection && entry->connection == cordon_serving.connection ? entry : NULL;
}

/* Unlike `getpeername`, this works after the client has reset its connection. It fails if `bytes` is too many. */
static bool get_peer(int number, struct sockaddr_storage *address, socklen_t bytes) {
    int saved_errno = errno;
    bool has_peer = getsockopt(number, SOL_SOCKET, SO_PEERNAME, address, &bytes) == 0;
    errno = saved_errno;
    return has_peer;
}

static __thread const int *accused;

void cordon_accuse(const struct cordon_fault *fault, int number) {
    accused = &number;
    cordon_note_containment(fault, CORDON_REWOUND);
    accused = NULL;
}

/* An address in a record can get a ban. */
bool cordon_current_client(struct sockaddr_storage *address) {
    int number = accused ? *accused : owner()->descriptor;
    bool is_certain = cordon_is_owner_certain() && !owner()->has_heard_back_end && !owner()->is_awaited &&
                      !cordon_batch_count() && cordon_serving.descriptor == number && served_entry();
    if (!accused && !is_certain) return false;
    if (has_role(number, ROLE_DATAGRAM)) {
        *address = cordon_serving.sender;
        return cordon_serving.sender_bytes != 0;
    }
    return has_role(number, ROLE_CLIENT) &&
           (get_peer(number, address, sizeof(struct sockaddr_in6)) || get_peer(number, address, sizeof(struct sockaddr_in)));
}

bool cordon_is_serving_dropped(void) {
    const struct descriptor *entry = served_entry();
    return cordon_serving.is_dropped || (entry && entry->dropped);
}
