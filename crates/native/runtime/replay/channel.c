/* Messages to and from the supervisor, and the memory that it shares. */
#include "replay.h"

#include <sys/mman.h>
#include <sys/socket.h>

int channel;
struct settings settings;
struct world *world;
bool replaying;
static bool has_said_ready;

/* The descriptors that all of a user's processes have in flight count against this one's limit. Until a replay
 * is ready, the supervisor does not take its sleep for idleness, so it can wait for the others to be received. */
static bool awaited_room_for_descriptor(void) {
    enum { PAUSES_MAX = 500, PAUSE_NS = 10 * 1000 * 1000 };
    static int pauses;
    if (!replaying || has_said_ready || pauses++ >= PAUSES_MAX) return false;
    RAW(ppoll, NULL, 0, &((struct timespec){.tv_nsec = PAUSE_NS}));
    return true;
}

union control {
    struct cmsghdr header;
    char space[CMSG_SPACE(3 * sizeof(int))];
};

long send_with(int socket, const void *bytes, size_t size, int descriptor) {
    union control control = {.header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
    memcpy(CMSG_DATA(&control.header), &descriptor, sizeof descriptor);
    struct iovec part = {(void *)bytes, size};
    const struct msghdr message = {.msg_iov = &part,
                                   .msg_iovlen = 1,
                                   .msg_control = &control,
                                   .msg_controllen = descriptor < 0 ? 0 : CMSG_SPACE(sizeof(int))};
    long result;
    do result = RAW(sendmsg, socket, &message, MSG_NOSIGNAL);
    while (result == -EINTR || (result == -ETOOMANYREFS && awaited_room_for_descriptor()));
    return result;
}

long receive_with(int socket, void *bytes, size_t size, int descriptors[3]) {
    union control control = {0};
    struct iovec part = {bytes, size};
    struct msghdr message = {
        .msg_iov = &part, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    const long result = RAW(recvmsg, socket, &message, 0);
    descriptors[0] = descriptors[1] = descriptors[2] = -1;
    if (result > 0 && message.msg_controllen) {
        const size_t received = control.header.cmsg_len - CMSG_LEN(0);
        memcpy(descriptors, CMSG_DATA(&control.header), received < 3 * sizeof(int) ? received : 3 * sizeof(int));
    }
    return result;
}

void tell(enum message_kind kind, uint32_t number, uint64_t id, int descriptor) {
    const struct message message = {.kind = kind, .number = number, .id = id};
    must(send_with(channel, &message, sizeof message, descriptor), "reach the supervisor");
    if (kind == MESSAGE_READY) has_said_ready = true;
}

void tell_name(enum message_kind kind, uint32_t number, uint64_t id, const char *name) {
    enum { NAME_BYTES = 256 };
    struct {
        struct message message;
        char name[NAME_BYTES];
    } note = {.message = {.kind = kind, .number = number, .id = id}};
    const size_t length = strnlen(name, NAME_BYTES);
    memcpy(note.name, name, length);
    must(send_with(channel, &note, sizeof note.message + length, -1), "reach the supervisor");
}

int hide(long descriptor) {
    if (descriptor < 0) return descriptor;
    const long hidden = RAW(fcntl, descriptor, F_DUPFD_CLOEXEC, SERVER_DESCRIPTORS);
    RAW(close, descriptor);
    /* The real limit differs between hosts. */
    return hidden < 2L * SERVER_DESCRIPTORS ? hidden : (RAW(close, hidden), -EMFILE);
}

void enter_world(int descriptor) {
    const int flags = MAP_SHARED | (world ? MAP_FIXED : 0);
    const long address = RAW(mmap, world, sizeof *world, PROT_READ | PROT_WRITE, flags, descriptor, 0);
    world = (struct world *)must(address, "map the clock");
    RAW(close, descriptor);
}

unsigned doubt(unsigned ways) {
    if (world->doubted < ways) world->doubted = ways;
    return world->refuses;
}

bool may_refuse(void) { return doubt(1); }

void give_up(const char *action) {
    must(-ENOSPC, action);
    __builtin_unreachable();
}

long must(long result, const char *action) {
    if (result >= 0) return result;
    char number[64];
    const char *const parts[] = {"the replay library cannot ", action, numbered(number, ": error ", -result), "\n"};
    for (size_t at = 0; at < COUNT(parts); at++) RAW(write, 2, parts[at], strlen(parts[at]));
    /* The end of a process that the replay has forked would otherwise go unnoticed. */
    const struct message exited = {.kind = MESSAGE_EXITED};
    if (replaying) send_with(channel, &exited, sizeof exited, -1);
    RAW(exit_group, 70);
    __builtin_unreachable();
}
