/* What the replay library and its supervisor say to each other. `sandbox/wire.rs` in the crate
 * `cordon-replay` has the same layouts. A bundle carries its own copy of the library, so a change here
 * needs a new version of the bundle's format. */
#ifndef CORDON_REPLAY_WIRE_H
#define CORDON_REPLAY_WIRE_H

#include <linux/filter.h>
#include <stdbool.h>
#include <stdint.h>

#include "cordon_formats.h"

/* The supervisor sends this signal to ask for a snapshot, and whenever it changes the world. */
enum { WAKE_SIGNAL = 64 };

enum message_kind {
    /* From the library. */
    MESSAGE_FAULT = 1,     /* `number` is zero if the access goes ahead. Otherwise this is an answer too.
                            * `id` says whether a harness has read outside an object before. */
    MESSAGE_SOCKET = 2,    /* Carries the far end of the new socket `id`. `number` is its family. */
    MESSAGE_LISTENER = 3,  /* The socket `id` is the next listener. `number` stands for its address. */
    MESSAGE_DATAGRAMS = 4, /* The same, for a bound datagram socket. */
    MESSAGE_DIALLED = 5,   /* The socket `id` took one of `world.dials`, or dialled the build's back end `number`, from 1. */
    MESSAGE_WAITING = 6,   /* The process `number` waits for a client, at the address that `id` stands for. */
    MESSAGE_FROZEN = 7,    /* The snapshot, which is the process `number`, can fork. */
    MESSAGE_READY = 8,     /* The replay `number` is confined. Carries its filter's listener. */
    MESSAGE_PLAINTEXT = 9, /* The library of a build from before 0.4.0 has skipped a TLS handshake. */
    MESSAGE_EXITED = 10,   /* The program has ended, with the wait status `number`. */
    MESSAGE_FORKED = 11,   /* The process `number` came from fork `id` of start-up. */
    MESSAGE_LOOSE_END = 12, /* Carries the end of a pipe or a pair that only another process had. */
    MESSAGE_EXEC = 13,      /* The server tried to run another program. */
    /* From the supervisor. */
    MESSAGE_START = 14, /* Carries the settings, the world, and the Landlock rules for replays. */
    MESSAGE_FORK = 15,  /* Carries a new replay's channel and world. `id` names the replay. */
    MESSAGE_END = 16,   /* The replay `id` is over. */
    MESSAGE_ARM = 17,   /* Carries a world with the names that later replays are to arm. */
    /* For a harness. The supervisor sends the first two. */
    MESSAGE_FORK_REUSABLE = 18, /* Like MESSAGE_FORK, for a replay that undoes each request and takes another. */
    MESSAGE_REQUEST = 19,       /* `world.request` has a request of `id` bytes. */
    MESSAGE_ANSWER = 20,        /* `number` is a `struct answer`. */
    MESSAGE_MISSING = 21,       /* The program found nothing at the path, or for the `$` and variable, that follows
                                 * the message. `number` is 1 if it tried to open it, 2 if it asked for its status,
                                 * and 3 if it needs the name to be free. */
    /* From the supervisor. The new process takes MESSAGE_FORK in its turn, for one trial at a time. */
    MESSAGE_FORK_REWINDER = 22,
    /* The same, for a fork that gets only trusted input and is not confined. One of its processes becomes a snapshot. */
    MESSAGE_FORK_SESSION = 23,
    /* From the library. */
    MESSAGE_CRASHING = 30,  /* The server's own handler has been given this fault. */
    MESSAGE_RECOVERED = 31, /* It has made the server go on, so that was no fault. */
    MESSAGE_REFUSED = 32,   /* The system call `number` has failed, where a real machine might have made it. */
    MESSAGE_NO_HANDSHAKE = 40, /* A renegotiation has been left out. */
    MESSAGE_OUTPUT = 41,       /* Carries the pipe that takes what a replay prints, for a build's messages. */
    MESSAGE_RESUMED = 42,      /* The socket `id` is a session's client, or leads to the build's back end `number`. */
    MESSAGE_CALL = 43,         /* The next fault's stack has the address `id`, in the file whose path follows the message. */
};

/* The `id` of MESSAGE_REFUSED, if this host has no room just now. */
enum { REFUSED_BY_HOST = 1 };

/* In the `id` of MESSAGE_FROZEN, whose lowest bit says whether start-up has unknown bytes. */
enum { FOLLOWS_UNKNOWNS = 2, HAS_FULL_MACHINE = 4, HAS_SESSIONS = 32, CAN_REWIND = 64, HAS_REAL_TLS = 128 };

enum request_end { REQUEST_RETURNED, REQUEST_EXITED, REQUEST_FAULTED };

struct answer {
    uint8_t end, read_clock;
    uint8_t read_outside; /* This is 2 if all that it read there was one guessed byte, once. */
    uint8_t ran_plainly;  /* It had a fresh fork with one thread, and its mode and date made no difference. */
};

enum request_mode { MODE_PLAIN, MODE_PAST_WRITES, MODE_SPACED, MODE_NAMED_SPACED, MODE_EVERY_GUESS };

struct message {
    uint32_t kind;
    uint32_t number;
    uint64_t id;
    struct cordon_fault fault;
};

enum { PATH_BYTES = 4096, FILTER_MAX = 256, TOLERATED_MAX = 4096, RANDOM_MAX = 1 << 16, NAMES_MAX = 1 << 22 };
enum { CALL_NUMBERS = PATH_BYTES / 2 };

struct settings {
    char root[PATH_BYTES];    /* Where the bundle is unpacked. */
    char folder[PATH_BYTES];  /* The service's folder, as the program sees it. */
    char program[PATH_BYTES / 2];  /* The executable, as the program sees it. */
    bool may_be_refused[CALL_NUMBERS]; /* By the supervisor or its filters. */
    uint16_t learning;        /* Whether every fault that can go ahead does. */
    uint16_t snapshot_fork;   /* If it is not zero, the snapshot comes just before this fork of start-up. */
    uint16_t filter_length;
    uint16_t tolerated_count;
    struct sock_filter filter[FILTER_MAX]; /* The seccomp filter that each replay adds. */
    struct cordon_fault tolerated[TOLERATED_MAX];
};

/* Memory that the supervisor shares with start-up, or with one replay. The supervisor changes it only
 * while every thread sleeps. */
struct world {
    uint64_t uptime_ns;
    uint64_t started_ns;  /* The date at which `uptime_ns` was zero. */
    uint64_t earliest_ns; /* The first uptime at which a thread wants to wake. */
    uint64_t timed;       /* A bit for each thread that does, by its id modulo 64. */
    uint32_t forks;       /* How many times start-up, or the replay, has forked. */
    int32_t children;     /* How many of those processes have not exited. */
    uint64_t held;        /* While this is set, a thread that gets WAKE_SIGNAL stays in its handler. */
    uint64_t dials;       /* How many more outgoing connections succeed. */
    uint64_t peer;        /* The sender of the latest datagram. */
    uint64_t dozing;      /* Zero until input begins. Then 1, plus the threads that it has put to sleep. */
    uint64_t doubted;     /* In how many other ways a real machine might have answered the server. */
    uint64_t refuses;     /* Which of those this replay takes. In each, a call that might be refused fails. */
    uint64_t random_length;
    uint64_t random_taken;
    uint64_t name_count;
    uint8_t mode, has_guess, guess, follows; /* See `Request` in the crate. */
    uint8_t has_read_timed_out, traces, has_back_ends, has_files;
    uint8_t random[RANDOM_MAX]; /* If that leaves room, its end is a `struct numbers` of draws.c. */
    union {
        struct cordon_fault names[NAMES_MAX]; /* The file ends after `name_count` of these. */
        /* For a server with no names: rules for what it is to find although it is missing, as strings, up to an empty
         * one. It finds a path, or a `$` and a variable, that is a rule. With `!` before it, that is a wild pointer.
         * `*` grants all that it opens, `?` all that it asks about, `+` the first names that it needs to be free, and
         * `$` every variable. But an earlier `-` keeps a name and all under it missing, and an earlier `~` does so for
         * each name that has the letters after it. */
        struct {
            char imagined[NAMES_MAX];
            /* Customers' files, up to an empty path. Each is a path as a string, a length of 4 bytes, and the contents. */
            char files[2 * NAMES_MAX];
        };
        uint8_t request[NAMES_MAX * sizeof(struct cordon_fault)];
    };
};

#endif
