/* The library that is preloaded into a server in the sandbox.
 *
 * It answers the server's system calls for files, sockets, time and identity, so that every host shows
 * the server the same machine. It takes a snapshot when the server first waits for a client, and forks
 * that for each replay. It protects nothing: an input may take it over, and the supervisor's seccomp
 * filters and Landlock rules hold regardless. `journal/decisions/native-replay.md` gives the reasons.
 *
 * Most of it runs in signal handlers, so it never allocates, and it returns errors as the kernel does. */
#ifndef CORDON_REPLAY_H
#define CORDON_REPLAY_H

#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <time.h>
#include <ucontext.h>

#include "cordon_notes.h"
#include "wire.h"

#define EXPORTED __attribute__((visibility("default")))
#define THREAD_LOCAL __thread __attribute__((tls_model("initial-exec")))
#define COUNT(array) (sizeof(array) / sizeof *(array))

enum { PAGE_BYTES = 4096 };

#pragma GCC visibility push(hidden)

/* ---- calls.c: diverts system calls to this library. */

/* Makes a system call that is not diverted. No signal makes it fail while it waits for the supervisor's consent. */
long raw_call(long number, long a, long b, long c, long d, long e, long f);
#define RAW_(name, a, b, c, d, e, f, ...) \
    raw_call(SYS_##name, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f))
#define RAW(...) RAW_(__VA_ARGS__, 0, 0, 0, 0, 0, 0, 0)

/* The address by which a filter knows such a call. */
extern const char after_raw_call[];

#define LOAD(offset) (struct sock_filter) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)
#define JUMP(test, value, yes, no) (struct sock_filter) BPF_JUMP(BPF_JMP | (test) | BPF_K, value, yes, no)
#define RETURN(action) (struct sock_filter) BPF_STMT(BPF_RET | BPF_K, action)

struct call {
    long number;
    long args[6];
    ucontext_t *context;
};

struct diversion {
    long number;
    long (*answer)(const struct call *call);
    /* If `mask` is not zero, the call is diverted only if this argument has one of those bits. */
    unsigned argument;
    uint32_t mask;
    /* Such a call is not diverted if that argument also has one of these. */
    uint32_t unless;
};

/* Each list ends with an entry that has no answer. */
extern const struct diversion file_calls[], id_calls[], identity_calls[], limit_calls[], memory_calls[], number_calls[],
    process_calls[], request_calls[], segment_calls[], socket_calls[], timer_calls[], user_calls[], wait_calls[], watch_calls[];

void divert_calls(void);
/* Makes the call as the server gave it. */
long pass_on(const struct call *call);
/* An answer for calls that may as well have no effect. */
long succeed(const struct call *call);

/* ---- channel.c: talks to the supervisor. */

/* The server believes that it has this many descriptors. The library keeps its own above them. */
enum { SERVER_DESCRIPTORS = 1024 };

extern int channel;
extern struct settings settings;
extern struct world *world;
/* Whether this process descends from the snapshot. */
extern bool replaying;

/* Sends `size` bytes, and `descriptor` unless it is negative. */
long send_with(int socket, const void *bytes, size_t size, int descriptor);
/* Receives `size` bytes, and up to three descriptors. */
long receive_with(int socket, void *bytes, size_t size, int descriptors[3]);
void tell(enum message_kind kind, uint32_t number, uint64_t id, int descriptor);
/* The same, with the start of a name after the message. */
void tell_name(enum message_kind kind, uint32_t number, uint64_t id, const char *name);
/* Moves a descriptor out of the server's range. */
int hide(long descriptor);
/* Maps the world in `descriptor`, and closes that. */
void enter_world(int descriptor);
/* Returns `result`, or ends the process with a message if it is an error. */
long must(long result, const char *action);
/* Ends the replay, which then abstains, because the library can no longer imitate a real machine. */
_Noreturn void give_up(const char *action);
/* Says whether to fail a call that a real machine might or might not refuse. A fault must come either way. */
bool may_refuse(void);
/* Returns zero in the first replay. A fault must come again with each result from 1 to `ways`. */
unsigned doubt(unsigned ways);
/* Says that the server lacks something which it may take for granted, so that no later crash counts. */
void doubt_crashes(void);

/* ---- start.c */

/* Starts the library, if it has not started yet. */
void start(void);

/* ---- faults.c */

/* Has each later fault list its calls, if the supervisor has asked for that. */
void prepare_tracing(void);

/* ---- inherited.c */

/* Returns which of the build's back ends has this address, from 1, or else zero. A worker that dials one as it starts becomes
 * the snapshot here, so the rest of its start-up runs in each replay. */
unsigned rehearsed_back_end(const struct sockaddr *address, socklen_t bytes);
/* Returns this program's own path for a file of the build, such as "/.cordon/worker". The next call reuses it. */
const char *own_path(const char *path);

/* ---- customers.c */

/* Comes before a path is looked up. If the transcript has a file there or below, this makes the file or the folder. */
void find_customers_file(const char *path);

/* ---- proc.c: reads /proc/self, which only start-up may do. */

/* Writes a number as a string, and returns its end. */
char *write_number(char *end, uint64_t number, unsigned base);
/* Writes `prefix` and `number` to `path`, and returns it. */
char *numbered(char path[64], const char *prefix, long number);
/* Reads a whole file into a buffer that the next call reuses. */
const char *read_text(const char *path);
/* The same for an open file, which it closes. */
const char *read_opened(long file);
/* Finds `label` in `*text`, moves past the number that follows it, and returns whether it could. */
bool next_field(const char **text, const char *label, int base, uint64_t *value);
/* Lists the entries of a folder whose names are numbers, and returns how many there are. */
size_t list_numbers(const char *folder, int *numbers, size_t most);

/* ---- waits.c and timers.c: virtual time. */

#define NEVER UINT64_MAX
#define SECOND_NS UINT64_C(1000000000)

/* How many times this thread has handled WAKE_SIGNAL. */
extern THREAD_LOCAL volatile unsigned wakes;

uint64_t uptime_ns(void);
uint64_t started_ns(void);
/* Whether this replay has called `started_ns`. */
extern bool has_used_date;
/* Whether the kernel would take it, as it does null. */
bool is_time(const struct timespec *time);
/* Returns the uptime at which a time on `clock`, or a time from now, comes. Null never comes. */
uint64_t deadline_of(const struct timespec *time, clockid_t clock, bool absolute);
struct timespec timespec_of(uint64_t ns);
/* Asks the supervisor for WAKE_SIGNAL at that uptime. */
void wake_at(uint64_t deadline_ns);
/* The same, for each thread that has its bit in `threads`. */
void wake_threads_at(uint64_t deadline_ns, uint64_t threads);
long sleep_until(uint64_t deadline_ns);
/* Makes the timer descriptors that are due readable, and sends the other timers' signals. This thread was interrupted
 * with the signals in `blocked`. */
void fire_timers(uint64_t blocked);
/* A child inherits only the timers that have descriptors. */
void cancel_timers(void);
/* Gives a signal that a timer has sent the details that the kernel would. */
void describe_if_timers(siginfo_t *about);

/* ---- sockets.c */

struct bytes {
    const uint8_t *start;
    size_t length;
};

struct address {
    union {
        struct sockaddr_in four;
        struct sockaddr_in6 six;
        struct sockaddr_un local;
    };
    socklen_t bytes; /* It is zero if the server has given none. */
};

struct virtual_socket {
    uint64_t inode;
    uint64_t twin; /* The other end's inode, if the server made this with `socketpair`. */
    uint32_t address_hash;
    int awaited_by; /* The process that has told the supervisor that it waits for a client here. */
    uint16_t family, port, peer_port;
    uint16_t position; /* Among the sockets that take clients, from 1. Otherwise it is 0. */
    bool datagrams, is_accepted;
    uint16_t back_end; /* Which of the build's back ends it has dialled, from 1. Otherwise it is 0. */
    struct address bound, peer;
    struct bytes notes;
    uint32_t noted_peer; /* For a datagram socket, the sender whom the notes describe. */
    bool mapped; /* Whether its peer has an IPv4 address, which an IPv6 socket must show as such. */
    struct socket_option {
        int16_t level, name, size;
        int value[4];
    } options[20];
};

struct virtual_socket *socket_of(long descriptor);
/* Returns null after the last record. Its socket may have been closed. */
struct virtual_socket *socket_at(size_t position);
/* The port that the kernel would choose. No two sockets have the same. */
uint16_t free_port(const struct virtual_socket *socket);
static inline bool is_of_internet(const struct virtual_socket *socket) { return socket->family == AF_INET || socket->family == AF_INET6; }
/* Gives a connection that has just been accepted the notes that came with it. */
void take_notes(struct virtual_socket *connection);
/* Returns the result of a read, or an error if it found the end of a stream that the transcript says was reset. */
long fail_if_reset(long descriptor, long received);
/* The result is empty if there is no such note. */
struct bytes note_of(const struct virtual_socket *connection, enum cordon_note_kind kind);
/* Gives `socket` a new pair of kernel sockets, and returns the server's end. */
long open_socket(struct virtual_socket *socket, int flags);
/* Whether this process has a client's connection open. */
bool holds_client(void);
/* Tells the supervisor of the listeners, in the order of their making. */
void announce_listeners(void);
/* Tells the supervisor, if `descriptor` takes clients and start-up is about to wait for it. */
void note_wait_for(long descriptor);

/* ---- addresses.c: each address is given by its start and its size. */

long bind_address(struct virtual_socket *socket, long start, long bytes);
void connect_address(struct virtual_socket *socket, long start, long bytes);
/* Whether another open socket keeps this one from its address. */
bool is_port_taken(struct virtual_socket *socket);
/* Comes before a connection or a datagram to this address, which would not arrive if the server itself has that. */
void doubt_if_own(const struct virtual_socket *sender, long start, long bytes);
long write_own_address(const struct virtual_socket *socket, long out, long size);
long write_peer_address(const struct virtual_socket *socket, long out, long size);

/* ---- options.c */

long get_option(struct virtual_socket *socket, const struct call *call);
long set_option(struct virtual_socket *socket, const struct call *call);
/* Comes before a read with these flags. It returns an error if the socket's SO_RCVTIMEO runs out first. */
long await_input(long descriptor, long flags);
void doubt_low_water_mark(struct virtual_socket *socket);
/* Whether the server has turned this option on. */
bool has_option(struct virtual_socket *socket, int level, int name);

/* ---- interfaces.c */

struct ifreq;
struct msghdr;
/* Answers an `ioctl` that the kernel is not allowed to. */
long describe_interface(unsigned request, struct ifreq *about);
/* Adds the control messages that the server has asked for with each datagram, as far as there is room. */
void describe_datagram(struct virtual_socket *socket, struct msghdr *message, size_t room);

/* ---- files.c */

long make_socket_file(const char *path);

/* ---- overlay.c: the bundle's files, under what this process has written. */

/* Makes `path` absolute, with no dots and no links. */
long resolve(long folder, const char *path, char resolved[PATH_BYTES]);
/* The same, but its last part may be a link unless it `follows`. */
long resolve_name(long folder, const char *path, bool follows, char resolved[PATH_BYTES]);
/* Makes a symbolic link or a socket's file, as `mode` says. */
long make_special_file(const char *path, mode_t mode, const char *contents);
long open_path(const char *path, int flags, mode_t mode);
long stat_path(const char *path, struct stat *status);
long stat_descriptor(int descriptor, struct stat *status);
/* Returns the path of an open folder or of a written file, or null. */
const char *path_of(int descriptor, const struct stat *status);
/* A file in memory would otherwise have the real date, and no name. */
void describe_memory_file(struct stat *status);
/* Only a written file keeps it. */
void set_date(const struct stat *status, struct timespec time);
/* Returns 0, or the error for using such a file in these ways, as `access` names them. */
long check_access(const struct stat *status, int ways);
long set_mode(const char *path, mode_t mode);
long make_folder(const char *path, mode_t mode);
long remove_path(const char *path, bool wants_folder);
long rename_path(const char *from, const char *to, bool keep);
long list_folder(int descriptor, char *entries, size_t size);
long change_folder(const char *path);
long change_root(const char *path);
/* As the server sees it, from its root. */
const char *current_folder(void);
void copy_open_folder(int original, int copy);

/* ---- changes.c */

struct change {
    enum change_kind { UNUSED, WRITTEN, FOLDER, REMOVED } kind;
    int descriptor; /* For a written file, one from `store_file`. */
    mode_t mode;    /* It has S_IFSOCK for a socket's file, and S_IFLNK for a file that holds a link's target. */
    bool is_imagined;
    /* The library sees no write, so a date that the server has set lasts while the size does. */
    struct date {
        bool is_set;
        off_t size;
        struct timespec time;
    } date;
    char path[PATH_BYTES];
};

/* Both return null if there is no such change. */
struct change *change_at(unsigned position);
struct change *change_of(const char *path);
/* Returns null unless the server has made a symbolic link there. */
const struct change *link_at(const char *path);
long record_change(const char *path, enum change_kind kind, int descriptor, mode_t mode);
/* Opens the file behind `descriptor` again, with an offset of its own. */
long reopen(long descriptor, int flags);
/* Returns a file in memory with the contents of `descriptor`, or an empty one if that is negative. */
long copy_file(long descriptor);
/* The same, for a file that is to be recorded as a change. */
int store_file(long descriptor);
/* Says that a file in memory takes the place of another, and so must show its device and inode. */
void note_copy(long original, long copy);
/* Gives a file in memory that device and inode, or if it is new the bundle's device and an inode of its own. */
void show_first_identity(struct stat *status);
/* Whether one more file would leave the program plenty of room for its own. */
bool can_spare_file(void);
/* Lets the processes that this replay is about to fork see each other's changes. */
void share_changes(void);
/* Undoes that, for a process that is about to be left alone. */
void keep_changes(void);

/* ---- watches.c */

/* Comes before a change to this path, whose event the library could not deliver. */
void note_if_watched(const char *path);

/* ---- locks.c */

long answer_flock(const struct call *call);
/* Answers the commands of `fcntl` that are about locks. */
long lock_range(int descriptor, int command, struct flock *range);
/* Releases this process's locks on the files that it has closed, or all of them. */
void drop_locks(bool all);
/* The server has been given this number, so whatever had it before was closed. */
void note_new_descriptor(int descriptor);
/* This follows `renew_descriptors`. */
void renew_locks(void);
bool others_hold_locks(void);
/* A file has a new inode. */
void move_locks(uint64_t from, uint64_t to);
/* This comes before the fork that makes `child`. */
void share_locks(int child);

/* ---- numbers.c */

/* For each of the server's descriptors, a number that only its copies have, in any process. */
extern uint64_t openings[SERVER_DESCRIPTORS];
/* The number of a signalfd has this bit. */
#define GIVES_SIGNALS (UINT64_C(1) << 31)
/* Returns `error` for a number beyond the server's limit, and a refusal for one that only the sandbox lacks. */
long check_number(long descriptor, long error);
/* Gives a new descriptor its number in `openings`, and returns it or an error. */
long admit(long descriptor);
/* Takes the result of any call, and returns the one that the server is to get. */
long admit_descriptors(const struct call *call, long result);
/* Returns one of this process's descriptors for that opening, or a negative number. */
int descriptor_of(uint64_t opening);

/* ---- missing.c */

/* What the program wants to know. MESSAGE_MISSING has the numbers of the first four. */
enum interest { IN_EXISTENCE, IN_FILE, IN_STATUS, IN_NEW_NAME, IN_FOLDER, IN_REMOVING_FOLDER };
void note_missing(const char *name, enum interest interest);
/* Returns the `result` of looking for a file. If it was not found, a real machine may yet have it. */
long note_if_missing(const char *path, long result);
/* Says whether a server is to find something that is no file: more "memory", or another "program". */
bool finds(const char *thing);
/* Returns the path to use for this one. If the supervisor has asked for that, an empty file or folder is there. */
const char *imagine(const char *path, enum interest interest);
/* The same, before a call that fails unless this name is free. */
void imagine_taken(const char *path, bool is_folder);

/* ---- descriptors.c, memory.c and threads.c: what a plain fork would share with the snapshot, or lose. */

/* The inode of the pipe that takes what start-up prints. */
extern uint64_t output_inode;

/* Runs in each snapshot. It leaves out the library's `rules` and `channel`. */
void survey_descriptors(int rules);
void renew_descriptors(void);
/* Returns a new descriptor of the library's for an open file in memory, or a negative number. */
int keep_memory_file(uint64_t inode);
/* These make this process's descriptors and mappings of a packed file show `file` instead. */
void move_descriptors(const struct stat *packed, int file);
void move_mappings(uint64_t inode, int file);
/* Whether the same memory is mapped at two addresses. */
extern bool has_mirrored_memory;
void *shared_copy(const void *bytes, size_t size);
void make_shared_memory_private(void);
void renew_shared_memory(void);
void share_memory_again(void);
void freeze_other_threads(void);
/* Stops this thread for good, and returns whenever a replay revives it. */
void freeze_this_thread(void);
void revive_threads(void);
#define THREAD_FLAGS \
    (CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM | CLONE_SETTLS | CLONE_CHILD_CLEARTID)
bool has_other_threads(void);
/* Maps the id that a thread had in start-up, which the C library remembers, to its id now. */
long current_thread_id(long thread);

/* ---- snapshot.c */

void prepare_snapshot(int landlock_rules);
/* Whether this process belongs to a replay that is not confined, because it may become a session's snapshot. */
extern bool opens_session;

/* ---- rewinding.c */

/* Comes before the process is confined. */
void prepare_rewinding(void);
/* Says whether the snapshot's next fork inherits the copies of its pages, which are made when the first is to. */
void offer_copies(bool is_offered);
/* For a fork that was not offered them, and may need its own. */
void forget_copies(void);
/* Returns in a new process for each trial, with its channel and its world. The memory is then as it was at this call. */
const int *await_trial(void);

/* ---- requests.c and undoing.c: a harness, which is called with each request. */

extern bool serves_requests;
/* Returns a `struct answer` as a message carries it. */
uint32_t answer_number(enum request_end end);
/* Whether a harness has used or kept bytes from outside its objects, and whether it or its start-up has used any. */
bool has_unknown(void);
bool has_used_unknown(void);
/* This process's `/proc/self/maps`, if it was forked to run many requests. Otherwise it is negative. */
extern int own_maps;

void run_below_gap(void (*work)(void));
/* Remembers the present state of memory, except for the stack near its caller. So that must run below a gap, far from
 * the arguments and the environment, and must itself call the next two. */
void prepare_undoing(void);
/* Returns false if `work` was abandoned. */
bool run_undoably(void (*work)(void));
void undo_request(void);
/* Makes a page of constants writable until the request is undone. */
void unprotect_undoably(char *page);
bool is_undoable(void);
_Noreturn void abandon_request(void);

/* ---- identity.c */

/* Gives bytes that look random, and are the same on every host. */
void fill_fixed(uint8_t *bytes, size_t size);
/* Gives the transcript's random bytes, and then fixed ones. */
void fill_random(uint8_t *bytes, size_t size);

/* ---- ids.c */

extern int virtual_process;
/* It is zero until the thread asks for it. */
extern THREAD_LOCAL int virtual_thread;
long real_id(int id);
int virtual_id(int real);
void translate_sender(siginfo_t *about);
/* The same for what a read has just returned, if that came from a signalfd. It returns `size`. */
long translate_signals(unsigned descriptor, void *bytes, long size);
/* Whether this replay has made that process. */
bool is_of_replay(int id);
/* A replay lacks the other processes of start-up. */
void forget_other_ids(void);
/* Returns the child's id, or zero if that is to be its real one. */
int begin_fork(void);
/* Takes the real fork's result, and returns the server's. */
long finish_fork(int child, long result);
/* Makes this child the first process of a new namespace, in which its id is 1. */
void become_init(void);
void note_exit(void);

/* ---- users.c and limits.c */

/* The user that starts the server, and owns every file. */
extern uid_t first_user;
void choose_user(void);
uid_t real_user(void);
bool is_privileged(int capability);
/* Whether the real user is now one who neither owns the files, nor may ignore their modes. */
bool has_given_up_root(void);
bool keeps_capabilities(void);
uint64_t descriptor_limit(void);
/* Whether the server has asked for a larger stack than it has here. */
extern bool stack_is_short;

/* ---- processes.c */

#define SIGNAL_BIT(signal) (UINT64_C(1) << ((signal) - 1))
/* The server can neither block nor handle these. */
#define RESERVED_SIGNALS (SIGNAL_BIT(SIGSYS) | SIGNAL_BIT(WAKE_SIGNAL))

struct kernel_action {
    uint64_t handler, flags, restorer, mask;
};

long signal_thread(long process, int thread, long signal);
/* Whether a handler's details of this signal go through `translate_sender`. */
bool has_sender(int signal);
void set_signal_mask(uint64_t mask);
/* Handles any signal, even a reserved one, on the alternate stack. */
void set_handler(int signal, void *handler);

#pragma GCC visibility pop

#endif
