/* Gives each replay kernel objects of its own. A fork would share pipes, sockets, epoll sets, files in
 * memory and file offsets with the snapshot, and so with every other replay. */
#include "replay.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

enum { DESCRIPTORS_MAX = 2048, WATCHES_MAX = 4096, UNREAD_BYTES_MAX = 4096 };

enum kind { READ_ONLY_FILE, MEMORY_FILE, PIPE, SOCKET_PAIR, VIRTUAL_SOCKET, EVENTS, SIGNALS, EPOLL, OUTPUT };

uint64_t output_inode;

static struct descriptor {
    int number, flags;
    enum kind kind;
    uint64_t object; /* Descriptors of one kind with the same object are renewed together. */
    int end;         /* Which end of a pipe or a pair it is. */
    uint64_t value;  /* An offset, a count, a mask of signals, or a socket's type. */
    bool semaphore, renewed;
} descriptors[DESCRIPTORS_MAX];
static size_t descriptor_count;
/* Whether processes that replays lack may hold both ends of a pipe too, as a session's relatives do. */
static bool has_relatives;

static struct watch {
    int set, target;
    struct epoll_event event;
} watches[WATCHES_MAX];
static size_t watch_count;

static uint64_t field(const char *text, const char *label, int base) {
    uint64_t value = 0;
    next_field(&text, label, base, &value);
    return value;
}

static void survey_watches(int set, const char *info) {
    uint64_t target;
    while (next_field(&info, "tfd:", 10, &target)) {
        must(watch_count == WATCHES_MAX ? -E2BIG : 0, "save so large an epoll set");
        const struct epoll_event event = {field(info, "events:", 16), {.u64 = field(info, "data:", 16)}};
        watches[watch_count++] = (struct watch){set, (int)target, event};
    }
}

static void survey_socket(struct descriptor *it) {
    const struct virtual_socket *socket = socket_of(it->number);
    it->kind = socket && !socket->twin ? VIRTUAL_SOCKET : SOCKET_PAIR;
    it->value = socket && socket->datagrams ? SOCK_SEQPACKET : SOCK_STREAM;
    if (socket && socket->twin && socket->twin < it->object) it->object = socket->twin, it->end = 1;
}

static void survey(int number) {
    char path[64];
    char target[32] = {0};
    struct stat status;
    if (RAW(fstat, number, &status) < 0) return;
    RAW(readlinkat, AT_FDCWD, numbered(path, "/proc/thread-self/fd/", number), target, sizeof target - 1);
    const char *info = read_text(numbered(path, "/proc/thread-self/fdinfo/", number));
    struct descriptor *it = &descriptors[descriptor_count++];
    *it = (struct descriptor){.number = number, .flags = (int)field(info, "flags:", 8), .object = status.st_ino};
    if (S_ISSOCK(status.st_mode)) {
        survey_socket(it);
    } else if (S_ISFIFO(status.st_mode) && status.st_ino == output_inode) {
        it->kind = OUTPUT;
    } else if (S_ISFIFO(status.st_mode)) {
        it->kind = PIPE, it->end = (it->flags & O_ACCMODE) != O_RDONLY;
    } else if (strstr(target, "[eventfd]")) {
        it->kind = EVENTS, it->object = field(info, "eventfd-id:", 10);
        it->value = field(info, "eventfd-count:", 16), it->semaphore = field(info, "eventfd-semaphore:", 10);
    } else if (strstr(target, "[signalfd]")) {
        it->kind = SIGNALS, it->object = number, it->value = field(info, "sigmask:", 16);
    } else if (strstr(target, "[eventpoll]")) {
        it->kind = EPOLL, it->object = number;
        survey_watches(number, info);
    } else {
        it->kind = strncmp(target, "/memfd:", strlen("/memfd:")) ? READ_ONLY_FILE : MEMORY_FILE;
        it->value = field(info, "pos:", 10);
        if (it->kind == READ_ONLY_FILE) it->object = number;
    }
}

static int numbers[DESCRIPTORS_MAX];

int keep_memory_file(uint64_t inode) {
    struct stat status = {0};
    for (size_t at = list_numbers("/proc/thread-self/fd", numbers, DESCRIPTORS_MAX); at--;)
        if (RAW(fstat, numbers[at], &status) == 0 && S_ISREG(status.st_mode) && !status.st_nlink && status.st_ino == inode)
            return hide(reopen(numbers[at], O_RDWR));
    return -1;
}

/* Returns a lower descriptor of which this one is a copy, and so must share its offset, or a negative number. */
static int original_of(int descriptor) {
    const int first = descriptor < SERVER_DESCRIPTORS && openings[descriptor] ? descriptor_of(openings[descriptor]) : -1;
    return first < descriptor ? first : -1;
}

void move_descriptors(const struct stat *packed, int file) {
    struct stat status = {0};
    for (int it = 0; it < SERVER_DESCRIPTORS; it++) {
        /* Another process may share this one's offset, and could not follow. */
        if (replaying && world->forks && (int)(openings[it] >> 32) != virtual_process) continue;
        if (!openings[it] || RAW(fstat, it, &status) < 0 || status.st_ino != packed->st_ino || status.st_dev != packed->st_dev) continue;
        const long moved = original_of(it) < 0 ? reopen(file, (int)RAW(fcntl, it, F_GETFL)) : RAW(dup, original_of(it));
        RAW(lseek, must(moved, "reopen a file"), RAW(lseek, it, 0, SEEK_CUR), SEEK_SET);
        RAW(dup3, moved, it, RAW(fcntl, it, F_GETFD) ? O_CLOEXEC : 0);
        RAW(close, moved);
    }
}

void survey_descriptors(int rules) {
    descriptor_count = watch_count = 0;
    has_relatives = opens_session && world->forks;
    const size_t count = list_numbers("/proc/thread-self/fd", numbers, DESCRIPTORS_MAX);
    for (size_t at = 0; at < count; at++)
        if (numbers[at] != rules && numbers[at] != channel) survey(numbers[at]);
}

static bool same_object(const struct descriptor *one, const struct descriptor *other) {
    return one->kind == other->kind && one->object == other->object;
}

/* Only a build shows what a replay prints. */
static long open_output(void) {
    int ends[2] = {-1, -1};
    if (!settings.learning || serves_requests || RAW(pipe2, ends, 0) < 0) return RAW(openat, AT_FDCWD, "/dev/null", O_WRONLY);
    tell(MESSAGE_OUTPUT, 0, 0, ends[0]), RAW(close, ends[0]);
    return ends[1];
}

/* Makes the object that takes the place of `it`. Only pipes and pairs have a second end. */
static long create(const struct descriptor *it, int ends[2]) {
    switch (it->kind) {
    case PIPE: return RAW(pipe2, ends, 0);
    case SOCKET_PAIR: return RAW(socketpair, AF_UNIX, it->value, 0, ends);
    case VIRTUAL_SOCKET: return ends[0] = open_socket(socket_of(it->number), 0);
    case EVENTS: return ends[0] = RAW(eventfd2, it->value, it->semaphore ? EFD_SEMAPHORE : 0);
    case SIGNALS: return ends[0] = RAW(signalfd4, -1, &it->value, sizeof it->value, 0);
    case EPOLL: return ends[0] = RAW(epoll_create1, 0);
    case MEMORY_FILE: return ends[0] = copy_file(it->number);
    case READ_ONLY_FILE: return ends[0] = reopen(it->number, it->flags);
    case OUTPUT: return ends[0] = open_output();
    }
    return -EINVAL;
}

/* Copies what `it` has yet to read into the new pipe or pair, and leaves the original for other replays. */
static void copy_unread(const struct descriptor *it, int far_end) {
    char bytes[UNREAD_BYTES_MAX];
    if (it->kind == PIPE && it->end == 0) RAW(tee, it->number, far_end, INT32_MAX, SPLICE_F_NONBLOCK);
    if (it->kind != SOCKET_PAIR) return;
    const long size = RAW(recvfrom, it->number, bytes, sizeof bytes, MSG_PEEK | MSG_DONTWAIT);
    if (size > 0) RAW(write, far_end, bytes, size);
}

static void replace(struct descriptor *it, int object) {
    long source = object;
    if (it->kind <= MEMORY_FILE && original_of(it->number) >= 0) source = RAW(dup, original_of(it->number));
    else if (it->kind == MEMORY_FILE) source = must(reopen(object, it->flags), "reopen a file");
    must(RAW(dup3, source, it->number, it->flags & O_CLOEXEC), "renew a descriptor");
    RAW(fcntl, it->number, F_SETFL, it->flags);
    if (it->kind <= MEMORY_FILE && it->value) RAW(lseek, it->number, it->value, SEEK_SET);
    if (source != object) RAW(close, source);
    it->renewed = true;
}

static void renew_object(struct descriptor *first) {
    struct descriptor *const after_last = descriptors + descriptor_count;
    int ends[2] = {-1, -1};
    bool used[2] = {false, false};
    must(create(first, ends), "renew a descriptor");
    if (first->kind == MEMORY_FILE) note_copy(first->number, ends[0]);
    for (struct descriptor *it = first; it < after_last; it++) {
        if (!same_object(it, first) || used[it->end]) continue;
        used[it->end] = true;
        copy_unread(it, ends[!it->end]);
    }
    for (struct descriptor *it = first; it < after_last; it++)
        if (same_object(it, first)) replace(it, ends[it->end]);
    /* An end that another process held stays open, or the server would think that its master had died. */
    for (int end = 0; end < 2; end++) {
        const bool may_be_read = has_relatives && (first->kind == SOCKET_PAIR || (!end && (first->kind == PIPE || first->kind == EVENTS)));
        if ((!used[end] || may_be_read) && ends[end] >= 0) tell(MESSAGE_LOOSE_END, 0, 0, ends[end]);
        RAW(close, ends[end]);
    }
}

void renew_descriptors(void) {
    for (size_t at = 0; at < descriptor_count; at++) descriptors[at].renewed = false;
    for (size_t at = 0; at < descriptor_count; at++)
        if (!descriptors[at].renewed) renew_object(&descriptors[at]);
    for (const struct watch *it = watches; it < watches + watch_count; it++)
        RAW(epoll_ctl, it->set, EPOLL_CTL_ADD, it->target, &it->event);
}
