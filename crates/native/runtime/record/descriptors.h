/* What each of the process's descriptors is, and which one each thread is serving. */
#ifndef CORDON_DESCRIPTORS_H
#define CORDON_DESCRIPTORS_H

#include <stdbool.h>
#include <stdint.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "cordon_runtime.h"

enum role {
    ROLE_UNKNOWN, /* No wrapper saw it being made. */
    ROLE_OTHER,
    ROLE_LISTENER,
    ROLE_CLIENT,
    ROLE_BACK_END,
    ROLE_DATAGRAM,
    ROLE_RANDOM,
    ROLE_LOG,
};

/* The client on whose behalf a back end was asked, as it was then. */
struct asker {
    int descriptor;
    uint32_t connection, replies;
};

/* The thread that last changed a descriptor's registration in one epoll set. */
struct changer {
    int set;
    const void *thread;
};

/* The message with which a peer has begun TLS. */
struct hello {
    uint64_t time_ns; /* That of its first record, or zero if there has been none. */
    uint64_t random;  /* Its first random bytes. */
    bool is_certain;  /* A TLS library has read it. */
    /* What may be the start of another. */
    uint8_t taken, start[19];
    uint64_t candidate_ns;
};

struct descriptor {
    uint8_t role; /* An `enum role`. */
    bool tls;     /* Its handshake is over, so only its plain text is recorded. */
    bool duplicated;
    bool has_position; /* It is a listener that the process inherited, and `listener` has been worked out. */
    bool is_pipe; /* Or an eventfd or a local socket, by which threads may hand each other work. */
    uint8_t type; /* A socket's, once it has been asked for. */
    bool has_edges; /* It has been registered with EPOLLET. */
    bool is_examined; /* The program looks at a datagram, or asks for its size, before it reads it. */
    bool is_polled; /* The program has waited for it by `poll` or `select`. */
    bool finished; /* The peer has sent all that it will. */
    bool dropped;  /* Containment has cut the connection. */
    bool has_failed; /* A read has since failed for that reason. */
    uint32_t inode; /* Of a log, or of a connection that has been cut. */
    uint32_t unread; /* The bytes that the program has had from a batch, and the kernel still holds. */
    /* The listener's position, for a listener, a datagram socket and a client. */
    uint16_t listener;
    bool is_late; /* That listener was made after the first client came, as for an FTP transfer. */
    /* Tells apart the connections that have had this descriptor. */
    uint32_t connection;
    /* The recorder's account of this connection's older input. */
    bool forgotten;
    uint32_t kept_weight;
    /* What kind of input it has, and the room that this has taken. See spared.c. */
    uint32_t first_word, input_bytes, input_room;
    /* See tls.c. */
    struct hello hello;
    const void *session;
    /* See back_ends.c. The first two are a back end's, and the others a client's. */
    struct asker asker;
    bool owes_answer;
    bool has_lost_answer;
    uint32_t replies;
    /* The number of a back end's last question, or of the first that may follow a client's unanswered request. */
    uint64_t question;
    /* Of an epoll descriptor: the thread that last waited on it, how many are waiting, and whether they take turns. */
    const void *waiter;
    int waiting;
    bool has_several_waiters;
    /* The latest registration with epoll, so that a rewind can put it back. */
    bool watched;
    int watcher;
    struct epoll_event watch;
    struct changer changers[2];
};

/* The source of the input that this thread read last. */
struct serving {
    int descriptor;
    uint32_t connection; /* Zero if the thread has read nothing. */
    uint64_t recorded_ns;
    bool has_read_client; /* Any client, since the fork that made this process. */
    bool has_peeked; /* That input is still queued. */
    bool is_dropped; /* It has tripped a fault, but its handler runs on. */
    bool is_redone;  /* It has tripped a fault, and has been run again. */
    bool runs_on;    /* The present work has tripped a fault, whether or not its client is known. */
    socklen_t sender_bytes;
    struct sockaddr_storage sender; /* Only for a datagram. */
};
extern __thread struct serving cordon_serving;
/* It tells threads apart, and is only compared. */
#define THIS_THREAD ((const void *)&cordon_serving)
/* Whether any descriptor has been registered with EPOLLET. */
extern bool cordon_any_has_edges;

static inline bool is_connection(const struct descriptor *entry) {
    return entry && (entry->role == ROLE_CLIENT || entry->role == ROLE_BACK_END);
}

/* Returns null if nothing is known. It makes no system call. */
struct descriptor *cordon_descriptor(int number);
static inline bool has_role(int number, enum role role) {
    const struct descriptor *entry = cordon_descriptor(number);
    return entry && entry->role == role;
}
static inline bool is_live_client(int number) {
    const struct descriptor *entry = cordon_descriptor(number);
    return entry && entry->role == ROLE_CLIENT && !entry->dropped;
}
/* Like `cordon_descriptor`, but returns null only if the number is out of range, or memory is short. */
struct descriptor *cordon_descriptor_added(int number);
/* Starts a new entry. It returns null if the number is out of range, or memory is short. */
struct descriptor *cordon_descriptor_reset(int number, enum role role);
/* Like `cordon_descriptor`, but asks the kernel about a descriptor whose role is unknown. */
struct descriptor *cordon_descriptor_classified(int number);
/* Notes that this descriptor shares its file with another. */
void cordon_note_copy(int number);
/* Null unless this epoll descriptor is one of the last two in which the registration has changed. */
struct changer *cordon_changer_in(struct descriptor *entry, int watcher);
/* Whether the process has this connection under another number too. */
bool cordon_has_other_copy(const struct descriptor *entry);
/* Returns the descriptor of the process's one client, or -1 if it has none or may have more. */
int cordon_only_client(bool *has_listener);
/* Zero unless it is a socket. */
int cordon_socket_option(int number, int option);
/* Whether a read from this connection may return any part of what was sent. */
bool cordon_is_stream(int number);
/* Zero unless the file is of this type, such as S_IFSOCK. */
uint32_t cordon_inode_of(int number, mode_t type);
/* Notes that a standard descriptor has been closed, or has been pointed at a file on purpose. */
void cordon_note_standard(int number, bool is_meant);
bool cordon_is_given_up(int standard_number);
void cordon_note_file_lock(int number);
bool cordon_may_be_locked(uint32_t inode);
uint32_t cordon_new_connection_number(void);
/* Whether the descriptor is still the connection that was cut. */
bool cordon_is_dropped(int number);

/* Follows the opening of a file, which is recorded if it is a customer's. */
void cordon_note_file(int descriptor, const char *path);
/* Has transcripts name this program, since a master has started it. */
void cordon_note_worker(void);

/* ---- back_ends.c */

/* The thread's next work comes from this descriptor, or from none if it is -1. */
void cordon_note_request(int descriptor);
/* Comes before a write to any descriptor. */
void cordon_note_message(int descriptor);
/* The program connects or writes to a back end. */
void cordon_note_question(struct descriptor *back_end);
/* The program answers or closes a client. */
void cordon_note_request_over(struct descriptor *client);
/* The thread answers its last input. If it has no clients, that may have been a job from a back end. */
void cordon_note_job_done(void);
/* Counts a failed read from a back end, and returns false if the program may be asking it again and again. */
bool cordon_may_fail_back_end(void);
/* Whether not even a search may fail one. */
bool cordon_is_out_of_failures(void);
/* Whether the program met the thread's last such failure by answering or closing the client that it had asked for, and did
 * nothing else: it neither asked again, nor answered or closed another. */
bool cordon_failure_cost_only_asker(void);
/* Follows each such failure. */
void cordon_note_lost_answer(const struct descriptor *back_end);

#endif
