/* Gives a harness its requests. The snapshot is taken just before the first. */
#include "replay.h"

#include "cordon_runtime.h"

#include <sys/single_threaded.h>

#pragma weak cordon_check_crash
#pragma weak cordon_follow_unknowns
#pragma weak cordon_guess
#pragma weak cordon_harness
#pragma weak cordon_request_place
#pragma weak cordon_request_prepare

bool serves_requests;

static void (*handle_request)(const uint8_t *bytes, size_t size);
static bool start_up_used_unknown;
static long serving_process;
static uint64_t request_bytes, first_uptime_ns;

static bool is_alone(void) { return __libc_single_threaded && !world->forks; }

static bool ran_plainly(void) {
    if (!is_alone() || is_undoable() || has_used_date) return false;
    return world->mode == MODE_PLAIN || (world->mode == MODE_NAMED_SPACED && !(cordon_harness & CORDON_MET_NAMED));
}

bool has_unknown(void) { return serves_requests && (cordon_guess.is_needed || cordon_guess.stored); }

bool has_used_unknown(void) { return serves_requests && (cordon_guess.is_needed || start_up_used_unknown); }

uint32_t answer_number(enum request_end end) {
    const uint8_t unknown = cordon_guess.is_needed << (cordon_guess.bytes == 1);
    const union {
        struct answer fields;
        uint32_t number;
    } it = {{end, uptime_ns() != first_uptime_ns, unknown, ran_plainly()}};
    return it.number;
}

static void answer(enum request_end end) { tell(MESSAGE_ANSWER, answer_number(end), 0, -1); }

/* A server would end here too, so the request has done all that it can. */
static _Noreturn void end_program(long status) {
    if (RAW(getpid) == serving_process) answer(REQUEST_EXITED);
    drop_locks(true);
    note_exit();
    __atomic_sub_fetch(&world->children, 1, __ATOMIC_RELAXED);
    RAW(exit_group, status);
    __builtin_unreachable();
}

static long answer_exit(const struct call *call) { end_program(call->args[0]); }

static void on_abort(int signal) { end_program(128 + signal); }

/* Most of the world's mapping lies beyond its file, so a wild pointer that happens to land there gets this signal. */
static void on_bus_error(int signal, siginfo_t *info, void *context) {
    if ((uintptr_t)info->si_addr - (uintptr_t)world < sizeof *world) cordon_check_crash(SIGSEGV, context, true);
    RAW(exit_group, 128 + signal);
}

static void receive_request(void) {
    struct message message;
    int unused[3];
    if (receive_with(channel, &message, sizeof message, unused) <= 0) RAW(exit_group, 0);
    request_bytes = message.id;
}

static void take_guess(void) {
    start_up_used_unknown = cordon_guess.is_needed;
    /* No guess of the request's changes what start-up read. */
    const size_t bytes = has_unknown() ? 2 : 0;
    cordon_guess = (struct cordon_guess){world->has_guess, false, (char)world->guess, bytes, cordon_guess.stored};
    if (is_undoable()) cordon_guess.unprotect = unprotect_undoably;
}

static void run_request(void) {
    if (world->mode == MODE_SPACED) cordon_harness |= CORDON_SPACES_BLOCKS;
    if (world->mode == MODE_NAMED_SPACED || world->mode == MODE_EVERY_GUESS) cordon_harness |= CORDON_SPACES_NAMED;
    take_guess();
    cordon_follow_unknowns(world->follows || world->has_guess);
    handle_request(cordon_request_place(world->request, request_bytes), request_bytes);
}

static bool run_once(void) {
    world->uptime_ns = first_uptime_ns;
    return run_undoably(run_request);
}

static bool run_with_every_guess(void) {
    const uint64_t bytes = request_bytes;
    world->has_guess = true;
    for (unsigned guess = 0; guess <= UINT8_MAX; guess++) {
        if (guess) undo_request();
        request_bytes = bytes;
        world->guess = guess;
        if (!run_once()) return false;
        if (cordon_guess.bytes != 1) break;
    }
    return true;
}

static _Noreturn void serve_many(void) {
    prepare_undoing();
    tell(MESSAGE_READY, serving_process, 0, -1);
    for (;;) {
        receive_request();
        if (world->mode == MODE_EVERY_GUESS ? run_with_every_guess() : run_once()) answer(REQUEST_RETURNED);
        undo_request();
    }
}

EXPORTED _Noreturn void cordon_replay_serve(void (*initialize)(void), void (*handle)(const uint8_t *, size_t)) {
    /* A start-up that polls a listener of its own must not be taken for a server that is ready. */
    serves_requests = true;
    handle_request = handle;
    cordon_harness |= CORDON_FILLS_BLOCKS;
    sigaction(SIGABRT, &(struct sigaction){.sa_handler = on_abort}, NULL);
    sigaction(SIGBUS, &(struct sigaction){.sa_sigaction = on_bus_error, .sa_flags = SA_SIGINFO}, NULL);
    cordon_request_prepare();
    take_guess();
    initialize();
    /* Only other threads and processes need the supervisor to see that they are at rest. */
    if (is_alone()) RAW(kill, RAW(getpid), WAKE_SIGNAL);
    else tell(MESSAGE_WAITING, RAW(getpid), 0, -1);
    while (!replaying) RAW(ppoll, NULL, 0, NULL);

    serving_process = RAW(getpid);
    first_uptime_ns = uptime_ns();
    if (own_maps >= 0) run_below_gap(serve_many);
    receive_request();
    run_request();
    if (RAW(getpid) == serving_process) answer(REQUEST_RETURNED);
    /* Other threads and processes may still be at work on the request. */
    while (RAW(getpid) == serving_process && !is_alone()) RAW(ppoll, NULL, 0, NULL);
    RAW(exit_group, 0);
    __builtin_unreachable();
}

const struct diversion request_calls[] = {
    {.number = SYS_exit_group, answer_exit},
    {0},
};
