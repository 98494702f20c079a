/* Stand-ins for other calls whose effects can be undone, and helpers that log what a library is about to write. */
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <regex.h>
#include <setjmp.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/single_threaded.h>
#include <time.h>
#include <unistd.h>

#include "../base/kernel.h"
#include "../base/next.h"
#include "../record/descriptors.h"
#include "logged_io.h"

static void close_descriptor(void *number) { close((int)(intptr_t)number); }

static int opened(int descriptor) {
    if (descriptor >= 0) cordon_undo_at_rewind(close_descriptor, (void *)(intptr_t)descriptor);
    return descriptor;
}

static struct action *opening_of(int descriptor) { return cordon_undo_find(close_descriptor, (void *)(intptr_t)descriptor); }

bool cordon_opened_since_checkpoint(int descriptor) { return opening_of(descriptor) != NULL; }

static int open_logged(int folder, const char *path, int flags, va_list rest) {
    if (takes_mode(flags) || flags & O_TRUNC) cordon_undo_commit();
    mode_t mode = takes_mode(flags) ? va_arg(rest, mode_t) : 0;
    int descriptor = opened(folder == AT_FDCWD ? open(path, flags, mode) : openat(folder, path, flags, mode));
    cordon_undo.has_looked_outside |= descriptor < 0;
    if (descriptor >= 0) cordon_note_opening(descriptor, (flags & O_ACCMODE) != O_WRONLY);
    return descriptor;
}

int cordon_logged_open(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int descriptor = open_logged(AT_FDCWD, path, flags, rest);
    va_end(rest);
    return descriptor;
}

int cordon_logged_openat(int folder, const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int descriptor = open_logged(folder, path, flags, rest);
    va_end(rest);
    return descriptor;
}

/* A request may evict another client before its fault. That descriptor is closed at once, so that every later call finds what
 * it would have. But a copy keeps the connection until the commit, which comes before the thread can wait or accept. */
union eviction {
    void *packed;
    struct {
        int descriptor : 31;
        bool closes_on_exec : 1;
        int copy;
    };
};

enum { COPY_DISTANCE = 256 };

/* It is apart from `close_descriptor`, by which an opening is found. */
static void close_copy(void *number) { close((int)(intptr_t)number); }

/* The log has put both entries back. */
static void undo_eviction(void *packed) {
    const union eviction it = {packed};
    kernel(SYS_dup3, it.copy, it.descriptor, it.closes_on_exec ? O_CLOEXEC : 0, 0);
    kernel(SYS_close, it.copy, 0, 0, 0);
}

static bool evict(int descriptor) {
    /* Another thread could take the number meanwhile, and a filter may forbid the copy. */
    if (!cordon_undo_open() || !__libc_single_threaded || cordon_has_own_filter || !is_at_client()) return false;
    struct descriptor *entry = cordon_descriptor(descriptor);
    if (!is_live_client(descriptor) || owner()->descriptor == descriptor || descriptor <= STDERR_FILENO || entry->unread) return false;
    const bool closes_on_exec = kernel(SYS_fcntl, descriptor, F_GETFD, 0, 0) & FD_CLOEXEC;
    /* The program's next descriptors get the numbers that they would have. */
    const int copy = (int)kernel(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, descriptor + COPY_DISTANCE, 0);
    struct descriptor *kept = copy < 0 ? NULL : cordon_descriptor_added(copy);
    /* It counts as much freed memory, so that no blocking read keeps the log open. */
    if (!kept || !cordon_undo_at_commit(close_copy, (void *)(intptr_t)copy, PINNED_BYTES_MAX + 1)) return kernel(SYS_close, copy, 0, 0, 0), false;
    cordon_undo_at_rewind(undo_eviction, (union eviction){.descriptor = descriptor, .closes_on_exec = closes_on_exec, .copy = copy}.packed);
    cordon_undo_save(entry, sizeof *entry);
    cordon_undo_save(kept, sizeof *kept);
    *kept = *entry;
    *entry = (struct descriptor){0};
    kernel(SYS_close, descriptor, 0, 0, 0);
    return true;
}

int cordon_logged_close(int descriptor) {
    struct action *opening = opening_of(descriptor);
    if (opening)
        opening->run = NULL;
    else if (cordon_redo_is_unseen() || evict(descriptor))
        return 0;
    else
        cordon_undo_commit();
    cordon_note_closing(descriptor);
    return close(descriptor);
}

int cordon_logged_shutdown(int descriptor, int directions) {
    if (cordon_redo_is_unseen()) return 0;
    cordon_undo_commit();
    return shutdown(descriptor, directions);
}

/* A rewind drops the owner, and its options with it. But a search may clear that client. */
int cordon_logged_setsockopt(int descriptor, int level, int name, const void *value, socklen_t bytes) {
    if (cordon_redo_is_unseen()) return 0;
    if (!is_owner(descriptor) || !has_role(descriptor, ROLE_CLIENT)) cordon_undo_commit();
    return setsockopt(descriptor, level, name, value, bytes);
}

ssize_t cordon_logged_pread(int descriptor, void *buffer, size_t capacity, off_t offset) {
    char *staged = cordon_has_foreign_reads ? NULL : cordon_staging(capacity);
    if (!staged) cordon_undo_commit();
    cordon_undo.has_looked_outside = true;
    ssize_t length = pread(descriptor, staged ? staged : buffer, capacity, offset);
    if (staged) cordon_unstage(buffer, staged, length);
    return length;
}

/* The log puts this back just before the action that needs it runs. */
static __thread struct {
    int watcher, descriptor;
    uint32_t connection;
    bool watched;
    struct epoll_event watch;
    const void *changer;
} earlier;

static const void *changer_of(int descriptor, int watcher) {
    const struct changer *changer = cordon_changer_in(cordon_descriptor(descriptor), watcher);
    return changer ? __atomic_load_n(&changer->thread, __ATOMIC_SEQ_CST) : NULL;
}

/* Another thread's later registration in the same set replaces this thread's wholly, so it stays. It may also have closed
 * the connection. */
static void restore_watch(void *unused) {
    (void)unused;
    const void *latest = changer_of(earlier.descriptor, earlier.watcher);
    if ((latest && latest != THIS_THREAD) || cordon_descriptor(earlier.descriptor)->connection != earlier.connection) return;
    epoll_ctl(earlier.watcher, EPOLL_CTL_DEL, earlier.descriptor, NULL);
    if (earlier.watched) epoll_ctl(earlier.watcher, EPOLL_CTL_ADD, earlier.descriptor, &earlier.watch);
    struct changer *changer = cordon_changer_in(cordon_descriptor(earlier.descriptor), earlier.watcher);
    if (changer) changer->thread = earlier.changer;
}

/* Whether another thread may get an event that the present registration could not give it. */
static bool may_hand_over(int watcher, int descriptor, const struct epoll_event *event) {
    const struct descriptor *set = cordon_descriptor(watcher), *entry = cordon_descriptor(descriptor);
    if (!event || (set && !set->has_several_waiters && !__atomic_load_n(&set->waiting, __ATOMIC_RELAXED))) return false;
    if (!entry->watched || event->events & ~entry->watch.events) return true;
    /* A program that gives the descriptor as its data may leave the other bytes unset. */
    return entry->watch.data.fd == descriptor ? event->data.fd != descriptor : event->data.u64 != entry->watch.data.u64;
}

/* A registration is seen only at the next wait, unless it hands the descriptor to another thread. */
int cordon_logged_epoll_ctl(int watcher, int operation, int descriptor, struct epoll_event *event) {
    struct descriptor *entry = cordon_descriptor(descriptor);
    const struct epoll_event *wanted = operation == EPOLL_CTL_DEL ? NULL : event;
    bool adds = operation == EPOLL_CTL_ADD;
    bool known = is_connection(entry) && (adds ? !entry->watched : entry->watched && entry->watcher == watcher);
    bool one_shot = known && (entry->watch.events | (wanted ? wanted->events : 0)) & EPOLLONESHOT;
    struct action *restoring = NULL;
    if (!known || one_shot || watcher != owner()->watcher || !owner()->loop_frame_count || may_hand_over(watcher, descriptor, wanted)) {
        cordon_undo_commit();
    } else if ((restoring = cordon_undo_note(restore_watch, NULL, false))) {
        earlier = (__typeof__(earlier)){watcher, descriptor, entry->connection, entry->watched, entry->watch, changer_of(descriptor, watcher)};
        cordon_undo_save(&earlier, sizeof earlier);
    }
    const int result = epoll_ctl(watcher, operation, descriptor, event);
    if (result && restoring && cordon_undo_open()) restoring->run = NULL;
    return result;
}

/* ---- The pass calls these just before the operation that they describe. */

/* Another allocator gives a block away at once. */
void cordon_undo_freeing(const void *block, const void *callee) {
    if (block && cordon_undo_open() && !cordon_is_on_heap(block)) cordon_undo_call(callee);
}

void cordon_undo_looking(void) { cordon_undo.has_looked_outside = true; }

/* A rewind closes a file that the request has opened, and so forgets its position. */
void cordon_undo_seek(int descriptor) {
    cordon_opened_since_checkpoint(descriptor) ? cordon_undo_looking() : cordon_undo_commit();
}

void cordon_undo_save_copy(char *to, const char *from) {
    if (cordon_undo_open()) cordon_undo_save(to, strlen(from) + 1);
}

void cordon_undo_save_append(char *to, const char *from, size_t length_max) {
    if (cordon_undo_open()) cordon_undo_save(to + strlen(to), strnlen(from, length_max) + 1);
}

void cordon_undo_copy_through(char *to, const char *from, int last, size_t capacity) {
    if (!cordon_undo_open()) return;
    const char *found = memchr(from, last, capacity);
    cordon_undo_save(to, found ? (size_t)(found + 1 - from) : capacity);
}

/* If the program has its own allocator, a rewind would put that back, and so free what a paused call has kept. */
static void before_keeping_memory(void) {
    if (cordon_undo_open() && cordon_is_compiled((const char *)malloc)) cordon_undo_commit();
}

/* The two forms of `strerror_r` differ in whether they copy the text of a known error. */
static void save_error_text(int error, char *to, size_t capacity, bool copies_known) {
    char trial[256];
    before_keeping_memory();
    if (!cordon_undo_open()) return;
    const int saved_errno = errno;
    cordon_undo_pause();
    const char *text = NEXT(strerror_r)(error, trial, sizeof trial);
    cordon_undo_unpause();
    errno = saved_errno;
    const size_t length = strlen(text);
    if (text == trial || copies_known) cordon_undo_save(to, length < capacity ? length + 1 : capacity);
}

void cordon_undo_name_error(int error, char *to, size_t capacity) { save_error_text(error, to, capacity, false); }
void cordon_undo_copy_error(int error, char *to, size_t capacity) { save_error_text(error, to, capacity, true); }

/* The expression is older than the checkpoint, since `regcomp` commits. It keeps the states that a match adds to it. */
void cordon_undo_match(const regex_t *expression, const char *text, size_t count, regmatch_t *groups) {
    (void)text;
    before_keeping_memory();
    if (!cordon_undo_open() || !expression || expression->no_sub) return;
    count > LOG_BYTES ? cordon_undo_commit() : cordon_undo_save(groups, count * sizeof *groups);
}

/* The C library allocates its tables for wide characters and for messages at their first use, and keeps them. */
static bool may_keep_memory(const char *format) {
    while (format && (format = strchr(format, '%'))) {
        do format++;
        while (*format && *format < 'A' && *format != '%');
        if (*format == 'm' || *format == 'S' || *format == 'C') return true;
        if (*format == 'l' && (format[1] == 's' || format[1] == 'c')) return true;
        format += *format == '%';
    }
    return false;
}

void cordon_undo_save_line_counts(const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    cordon_undo_save_counts(format, arguments);
    va_end(arguments);
}

/* `to` is null if the text needs no entry. The trial run also makes those tables, so that no rewind frees them. */
void cordon_undo_save_vformat(char *to, size_t capacity, const char *format, va_list arguments) {
    cordon_undo_save_counts(format, arguments);
    if (!capacity || (to > (char *)THIS_FRAME && to < cordon_undo.fresh_stack_end)) to = NULL;
    if (!cordon_undo_open() || (!to && !may_keep_memory(format))) return;
    va_list copy;
    va_copy(copy, arguments);
    int saved_errno = errno;
    cordon_undo_pause();
    size_t length = (size_t)vsnprintf(NULL, 0, format, copy);
    cordon_undo_unpause();
    errno = saved_errno;
    va_end(copy);
    cordon_undo_save(to, length < capacity ? length + 1 : capacity);
}

void cordon_undo_save_format(char *to, size_t capacity, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    cordon_undo_save_vformat(to, capacity, format, arguments);
    va_end(arguments);
}

/* A stated capacity may be larger than the buffer, so these two find the text's length by a trial. */
void cordon_undo_format_date(char *to, size_t capacity, const char *format, const struct tm *date) {
    enum { TRIAL_BYTES = 4096 };
    char *trial = cordon_staging(TRIAL_BYTES);
    if (!trial) return cordon_undo_commit();
    *trial = 1;
    cordon_undo_pause();
    size_t length = NEXT(strftime)(trial, TRIAL_BYTES, format, date);
    cordon_undo_unpause();
    if (!length && *trial) return cordon_undo_commit();
    cordon_undo_save(to, length < capacity ? length + 1 : capacity);
}

void cordon_undo_format_address(int family, const void *address, char *to, socklen_t capacity) {
    char trial[INET6_ADDRSTRLEN];
    if (cordon_undo_open() && NEXT(inet_ntop)(family, address, trial, sizeof trial) && strlen(trial) < capacity) cordon_undo_save_copy(to, trial);
}

void cordon_undo_address(int descriptor, struct sockaddr *address, socklen_t *bytes) {
    (void)descriptor;
    if (!bytes || *bytes > sizeof(struct sockaddr_storage)) return cordon_undo_commit();
    cordon_undo_save(address, *bytes);
    cordon_undo_save(bytes, sizeof *bytes);
}

void cordon_undo_option(int descriptor, int level, int name, void *value, socklen_t *bytes) {
    if (level == SOL_SOCKET && name == SO_ERROR) cordon_undo_commit(); /* Reading it clears it. */
    cordon_undo_address(descriptor, value, bytes);
}

void cordon_undo_parse_address(int family, const char *text, void *address) {
    (void)text;
    cordon_undo_save(address, family == AF_INET6 ? 16 : 4);
}

void cordon_undo_split(char *text, const char *delimiters, char **rest) {
    if (!cordon_undo_open()) return;
    cordon_undo_save(rest, sizeof *rest);
    if (!text && !(text = *rest)) return;
    text += strspn(text, delimiters);
    text += strcspn(text, delimiters);
    if (*text) cordon_undo_save(text, 1);
}

/* The C library's own position is hidden, so no rewind could put it back. */
static char *token_position;
WRAPPER char *strtok(char *text, const char *delimiters) { return strtok_r(text, delimiters, &token_position); }
void cordon_undo_split_plain(char *text, const char *delimiters) { cordon_undo_split(text, delimiters, &token_position); }

void cordon_undo_separate(char **rest, const char *delimiters) {
    if (!cordon_undo_open() || !*rest) return;
    cordon_undo_save(rest, sizeof *rest);
    cordon_undo_save(*rest + strcspn(*rest, delimiters), 1);
}

/* A jump may skip the return that would have saved its target's frame. */
void cordon_undo_jump(const struct __jmp_buf_tag *target) {
    enum { STACK_POINTER = 6, ROTATION = 17 };
    uintptr_t key;
    /* glibc hides a saved pointer by XOR with a key in the thread's control block, and a rotation. */
    __asm__("mov %%fs:0x30, %0" : "=r"(key));
    uintptr_t stack = __builtin_rotateright64(target->__jmpbuf[STACK_POINTER], ROTATION) ^ key;
    bool leaves_signal_handler = cordon_log.pauses != 0;
    cordon_log.pauses = 0;
    if (leaves_signal_handler || stack > ~cordon_undo_log.inverted_top || stack < (uintptr_t)THIS_FRAME) cordon_undo_commit();
}
