/* The calls between the floors of the code that runs inside a server. From the top down, those are:
 *
 *   live/     starts the runtime, follows the agent's signatures, and hands them on to workers.
 *   contain/  undoes a stopped request, and drops its client.
 *   checks/   finds a fault before it takes effect.
 *   judge/    decides whether a fault is stopped, reported or let through.
 *   log/      keeps the undo log.
 *   record/   follows descriptors, and records input.
 *   base/     reaches the C library and the kernel.
 *
 * A floor uses only those below it, except for the few calls in `cordon_upcalls.h`. `scripts/dependencies` checks that.
 * The sandbox's library, in replay/, is loaded only in a replay, and then takes the place of judge/. */
#ifndef CORDON_RUNTIME_H
#define CORDON_RUNTIME_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "cordon_formats.h"
#include "cordon_upcalls.h"

/* ---- checks/ */

/* Arms the checks that can find any fault which one of `names` covers. It reads only the name of each,
 * ignores keys that this program lacks, and replaces the earlier call's names. With `everything`, every
 * check is armed. With neither, the program is dormant. It is safe while other threads run. */
void cordon_arm(const struct cordon_fault *names, size_t count, bool everything);
bool cordon_is_armed(void);

/* A process that is dormant, or can never be quiet under its signatures, is FIXED. Only tests and trials read this elsewhere. */
extern volatile enum cordon_level { CORDON_LEVEL_FIXED, CORDON_LEVEL_ALERT, CORDON_LEVEL_CALMING, CORDON_LEVEL_QUIET } cordon_level;
/* Comes with each wait for events and each input. An armed process may then become quiet, as checks/levels.c says. */
void cordon_levels_wait(void);
/* The thread is about to wait for its next job, or to end, and so no longer keeps the process alert. */
void cordon_levels_leave(void);
/* Makes the process alert, because a named block may appear anywhere in the heap. A rewind can bring one back. */
void cordon_levels_rise_and_search(void);

/* Drops this thread's records of stack variables. Call it before any jump that abandons frames by other means
 * than `longjmp` or an exception. It can make a check miss a fault, but never invent one. */
void cordon_stack_forget(void);

/* While a fault is being raised, the start of the freed block that it uses, or of the object that it overruns by at
 * most CORDON_ROOM_BYTES. Otherwise it is null. */
extern __thread const char *cordon_misused;
/* The field of that object which is being read, if its site has CORDON_SITE_EMPTIES. */
extern __thread const char *cordon_emptied;
/* The freed block whose second release is being raised. contain/ clears it. */
extern __thread const char *cordon_released;
/* Whether that release is a function of the program's, which will be skipped if the fault is let pass. contain/ clears it. */
extern __thread bool cordon_skips_function;
/* Whether the fault that is being raised is an access through a null pointer that the processor has yet to meet.
 * contain/ clears it. */
extern __thread bool cordon_is_null_access;
/* Whether the fault that is being raised is a write that unchecked code has made already, and where that has ended. */
extern __thread enum cordon_write_state { CORDON_NOT_WRITTEN, CORDON_WRITTEN_IN_PADDING, CORDON_WRITTEN_BEYOND } cordon_write_state;
/* Enlarges the stack array of the fault that is being raised, if its room holds the whole access. */
bool cordon_stack_enlarge(void);
/* The first room in a running function's frame, from `low` on, that no array has grown into, or null. It has CORDON_ROOM_BYTES.
 * `frame` is the address of the function's return address. */
const char *cordon_stack_unused_room(const char *low, const void *frame);
/* Whether the address is in the runtime's heap, and not another allocator's. */
bool cordon_is_on_heap(const void *address);
/* Gives their own bounds back to the arrays and blocks that this thread has enlarged. */
void cordon_end_loans(void);
/* Whether the access that is being raised can go ahead, in the padding of the object that it overruns.
 * A read, or a write on the heap, can only as the last resort. */
bool cordon_padding_absorbs(const struct cordon_fault *fault, bool is_last_resort);
/* Makes harmless the dangling pointers in the freed block of the fault that is being raised, or returns false. */
bool cordon_cut_dangling(const struct cordon_fault *fault);

/* Looks for bytes that nobody has written in a reply, of which `sent` bytes have just gone to a client. */
void cordon_check_reply(const struct iovec *parts, size_t count, ssize_t sent);

/* The lowest address of the thread's own stack, or the highest of all addresses if that is unknown. It neither
 * allocates nor waits, so any caller may use it. */
const char *cordon_stack_bottom(void);
bool cordon_is_in_own_stack(const void *address);

/* Drops only the records of variables that lie below `stack_pointer`. */
void cordon_stack_restore(const char *stack_pointer);

/* This is zero unless the program is a harness in the sandbox. It may only grow. */
enum cordon_harness_mode {
    CORDON_FILLS_BLOCKS = 1,  /* New blocks are not zero, as under AddressSanitizer. */
    CORDON_SPACES_BLOCKS = 2, /* New blocks lie far apart, so that an access which leaves one seldom lands in another. */
    CORDON_SPACES_NAMED = 4,  /* The same, for the first few blocks whose origins a signature names. */
    CORDON_MET_NAMED = 8,     /* There has been such a block. */
};
extern uint8_t cordon_harness;
/* The second copies a harness's request into an object of its own. The first must have been called. */
void cordon_request_prepare(void);
const uint8_t *cordon_request_place(const uint8_t *bytes, size_t count);
/* Whether the write that a harness is about to raise would change no other object. Whoever judges it clears this. */
extern bool cordon_write_is_harmless;
/* Says whether a harness runs the copies of its functions that follow what it reads outside its objects. */
void cordon_follow_unknowns(bool follows);
/* What a harness's reads outside its objects are to return, and whether it has used any bit that they did. */
extern struct cordon_guess {
    bool is_set, is_needed;
    char value;
    size_t bytes;  /* This is 1 only if the 256 values are all that those reads could have returned. */
    size_t stored; /* How many bytes of memory hold such bits. */
    void (*unprotect)(char *page); /* If set, this must be used to make a global's page writable. */
} cordon_guess;

/* Maps what a small request is likely to need, so that it makes no system call. No other thread may be running.
 * The process then ends if a freed block has to leave quarantine. */
void cordon_map_ahead(void);

/* Comes first in the handlers of SIGSEGV and SIGFPE. `context` is null if the signal was sent, and not caused.
 * `is_fatal` says that the program has no handler for it. */
void cordon_check_crash(int number, const void *context, bool is_fatal);
/* Comes when the program's own handler returns, or with null when the thread jumps or throws. */
void cordon_check_recovery(const void *context);
/* The thread has read input, or is about to wait for work. */
void cordon_check_new_work(bool has_input);
/* Comes before a signal's handler, which uses the stack below any call that was waiting. */
void cordon_stack_wake(void);

/* Around an `exec` of a program that has no runtime. The first gives it the soft limits on memory that this program asked
 * for, and returns the wider ones. The second is for an `exec` that has failed. */
struct cordon_limits {
    uint64_t soft[2];
};
struct cordon_limits cordon_limits_hand_over(void);
void cordon_limits_take_back(struct cordon_limits wide);

/* The number of the allocating call that is in progress, shifted as in a tag. Compiled code sets it. */
extern __thread uint32_t cordon_origin;

/* ---- live/ */

/* The first word of this page is the generation of the agent's signatures, and table.c maps the agent's
 * file over it. When that word differs from the one last seen, `cordon_poll` calls `cordon_live_refresh` before
 * the program handles any more input. So arming needs no thread or signal in the server. */
extern volatile uint64_t cordon_generation_page[512];
/* Runs once, before the program's constructors. */
void cordon_live_start(void);
/* Reads the agent's signatures, calls `cordon_arm`, and returns the generation that it read. */
uint64_t cordon_live_refresh(void);
/* Is `close_range` for all but the table's and the mailbox's descriptors. */
int cordon_live_close_range(unsigned first, unsigned last, int flags);

/* ---- judge/ */

/* With the last, a detector stops a write that has no signature yet. */
enum cordon_decision { CORDON_PROCEED, CORDON_STOP, CORDON_STOP_UNSIGNED };

/* Decides whether the faulting access goes ahead. It may wait briefly for the committee. */
enum cordon_decision cordon_judge(const struct cordon_fault *fault);
/* Whether the fault that is being judged is a crash that would reach the program's own handler. */
extern __thread bool cordon_may_recover;
/* Set if the fault that has just been judged goes ahead only for want of a signature. Whoever asks must first clear it. */
extern __thread bool cordon_is_undecided;
/* Whether this fault would go ahead unreported. Asking has no effect. */
bool cordon_tolerates(const struct cordon_fault *fault);
/* Tells the agent of a crash, from its signal's handler. Unless `is_fatal`, the program's own handler comes next. The second
 * call follows if that jumps, and the third if it returns and is still installed. */
void cordon_report_crash(int number, const void *context, bool is_fatal);
void cordon_withdraw_crash(void);
void cordon_note_handler_return(int number);

/* ---- contain/ */

enum cordon_containment {
    CORDON_REWOUND = 1,     /* The request was undone, and its connection or datagram dropped. */
    CORDON_RECOVERED = 2,   /* The server's own hook cleaned up. */
    CORDON_RAN_ON = 3,      /* The fault was made harmless, and the request may have been carried out. */
    CORDON_WORKER_ENDED = 4,
};

/* These tell the agent that a fault has been stopped, and how it is about to be contained. They never wait. */
void cordon_note_stop(const struct cordon_fault *fault, enum cordon_decision decision);
void cordon_note_containment(const struct cordon_fault *fault, enum cordon_containment how);
/* Starts or stops recording input, and preparing to contain faults. live/ keeps both on while armed. */
void cordon_contain_enable(bool enabled);
/* The first stops both, because the program has nothing that a signature names. The second starts them again if they have
 * been stopped so, and comes when a new library or file's constructor arms the program. */
void cordon_contain_rest(void);
void cordon_contain_wake(void);
/* Comes before the program gives up. If the cause may be an allocation that containment made fail, it takes that back, or
 * else ends the process and reports that. */
void cordon_undo_failing(void);
/* Comes before disarming. It returns false if that must be put off, because a thread needs its log to finish
 * doing answered requests again. */
bool cordon_contain_wind_down(void);
/* Gives the address of the client whose request this thread is running, or returns false unless that is certain.
 * Containment may find it out, and then says so just before `cordon_note_containment`. */
bool cordon_current_client(struct sockaddr_storage *address);
/* Whether the fault that is being raised belongs to an attack that has been stopped already, and runs on. */
bool cordon_continues_attack(const struct cordon_fault *fault);
/* The optional hook, which a program calls. It calls `work(argument)`. If a fault inside is stopped, and
 * rewinding to a read cannot contain it, `work` is abandoned and `recover(argument, undone)` is called.
 *
 * With `undone`, memory is as it was before `work` began. Without, `work` stopped just before the bad access,
 * and no destructor has run. `recover` drops the request's client and returns true, or returns false to end
 * the process. Attempts may be nested. No exception or `longjmp` may leave `work`. */
void cordon_attempt(void (*work)(void *), bool (*recover)(void *, bool undone), void *argument);
/* Says whether the innermost attempt's work may stop at any point from here on, with nothing undone. If so, a fault that cannot
 * be undone goes to `recover`, and its request does not run on. Each attempt starts with false. */
void cordon_may_stop(bool may_stop);

/* ---- record/ */

/* The hook for a server's own cipher. It says that `sealed`, from the connection that this thread read last, is as many
 * bytes of `plain`. Calls must follow the order of the input. In a replay the server is sent `plain` instead. */
void cordon_opened(int descriptor, const void *sealed, const void *plain, size_t length);
bool cordon_is_replay(void);

/* ---- log/ */

/* Whether this is in a function that `cordon cc` has compiled. */
bool cordon_is_compiled(const char *code);

/* ---- record/ */

extern bool cordon_contain_enabled;
/* Whether the program has bound a datagram socket to a port of its choice, or tried to accept a client. */
extern bool cordon_has_served;
/* Writes the recent input as a transcript, and returns its length, or 0 if it does not fit. */
size_t cordon_record_copy(void *buffer, size_t capacity);

/* ---- base/ */

/* Once the program has installed a seccomp filter, the runtime may make only the calls in live/confinement.c. */
extern bool cordon_has_own_filter;
/* Finds the functions that the runtime wraps. A later search would wait for the loader's lock, which a plug-in's
 * constructor may hold, and would clear the program's `dlerror`. */
void cordon_wrappers_start(void);
/* Whether this is the table's or the mailbox's descriptor, which must not be closed. */
bool cordon_live_keeps(int descriptor);
/* Like `mmap`, for the runtime's own shared memory, which must not count as the program's. */
static inline void *cordon_map_unnoted(void *address, size_t bytes, long protection, long flags, long descriptor, long offset) {
    return (void *)syscall(SYS_mmap, address, bytes, protection, flags, descriptor, offset);
}

/* ---- replay/ */

/* If a loaded library defines these, the process is a replay, and live/ leaves contain/ off. It calls the
 * first at start-up, which arms everything. It passes every fault to the second, which returns only if
 * the access is to go ahead. */
void cordon_replay_arm(void);
void cordon_replay_fault(const struct cordon_fault *fault);
/* Returns the transcript's next number, or else `own`. */
uint64_t cordon_replay_number(uint64_t own);
bool cordon_replay_tolerates(const struct cordon_fault *fault);
/* Tells of a crash that has reached the program's own handler, and again if that recovers. */
void cordon_replay_crash(const struct cordon_fault *fault, bool has_recovered);

#endif
