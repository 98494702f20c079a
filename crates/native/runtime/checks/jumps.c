/* Keeps a thread's list of variables right when frames end without returning: by a jump, an exception, a cancellation or
 * a switch of stacks. The list describes only the stack that is running, and any that a signal has interrupted. */
#include <setjmp.h>
#include <ucontext.h>
#include <unwind.h>

#include "../base/next.h"
#include "checks.h"
#include "cordon_undo.h"

__thread bool cordon_switches_stacks;

static bool is_own(const void *address) { return cordon_is_shallow(address, 1); }

/* A target between here and a recorded frame is on the running stack. A signal's own stack may lie anywhere. */
static bool outlasts_jump(const struct variable_frame *record, const char *target) {
    const char *here = __builtin_frame_address(0);
    if (record->storage < target || (const char *)record->frame < target) return false;
    return here < target || (!is_own(here) && is_own(target) && is_own(record->storage));
}

static void jump_to(const char *target) {
    cordon_undo_leave_handler(target);
    cordon_check_recovery(NULL);
    cordon_stack_yield(target);
    uint32_t kept = cordon_variables ? cordon_variables->count : 0;
    while (kept && !outlasts_jump(&cordon_variables->list[kept - 1], target)) kept--;
    cordon_stack_keep(kept);
}

/* The C library disguises the pointer with a word from the thread's descriptor. */
static const char *stack_pointer_in(const struct __jmp_buf_tag *buffer) {
    enum { STACK_POINTER = 6, ROTATION = 17 };
    uintptr_t guard;
    __asm__("mov %%fs:0x30, %0" : "=r"(guard));
    return (const char *)(__builtin_rotateright64(buffer->__jmpbuf[STACK_POINTER], ROTATION) ^ guard);
}

#define WRAP_JUMP(name)                             \
    WRAPPER void name(jmp_buf buffer, int value) {  \
        jump_to(stack_pointer_in(buffer));          \
        NEXT(name)(buffer, value);                  \
        __builtin_unreachable();                    \
    }
WRAP_JUMP(longjmp)
WRAP_JUMP(_longjmp)
WRAP_JUMP(siglongjmp)
WRAP_JUMP(__longjmp_chk)

WRAPPER int setcontext(const ucontext_t *context) {
    cordon_switches_stacks = true;
    jump_to((const char *)context->uc_mcontext.gregs[REG_RSP]);
    return NEXT(setcontext)(context);
}

/* It must leave no frame, because a program may resume a context twice, or may have copied its stack away already. */
WRAPPER int swapcontext(ucontext_t *restrict saved, const ucontext_t *restrict context) {
    cordon_switches_stacks = true;
    cordon_check_recovery(NULL);
    cordon_stack_switch(saved, context, (const char *const *)__builtin_frame_address(0) + 1);
    __attribute__((musttail)) return NEXT(swapcontext)(saved, context);
}

/* Compiled code calls this where it catches an exception, and where a call such as `setjmp` or `vfork` returns again. */
void cordon_stack_arrive(const char *stack_pointer) {
    cordon_check_recovery(NULL);
    cordon_stack_restore(stack_pointer);
}

/* The unwinder asks each frame's personality routine whether to go on, and pass/unwinding.cpp has that routine pass its
 * answer here. `keys` ends with zero, and has the first key of each layout that the function may have put on record. */
void cordon_stack_unwind(_Unwind_Action actions, _Unwind_Reason_Code answer, const uint64_t *keys) {
    struct variables *own = cordon_variables;
    if (!(actions & _UA_CLEANUP_PHASE) || answer != _URC_CONTINUE_UNWIND || !own || !own->count) return;
    const struct variable_frame *top = &own->list[own->count - 1];
    while (*keys && top->storage && *keys != top->layout->key) keys++;
    if (*keys && top->storage) cordon_stack_leave(top->frame);
    uint32_t kept = own->count;
    while (kept && (!own->list[kept - 1].storage || is_gap(&own->list[kept - 1]))) kept--;
    cordon_stack_keep(kept);
}

/* Checked code asks this before a tail call. Containment takes the end of the frame that it watches for the end of a
 * request's handler, so that frame stays, unless such frames have begun to fill the stack. */
COLD_ENTRY bool cordon_stack_needs_frame(const void *frame) {
    if (LIKELY((uintptr_t)frame < ~cordon_undo_log.inverted_top)) return false;
    return cordon_is_shallow(frame, NAMED_STACK_PARTS / 2) || !is_own(frame);
}
