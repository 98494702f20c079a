/* A copy's call of another file's function comes here from its link, unless that has been seen to lead to a copy.
 * pass/links.cpp writes the links. */
#include "checks.h"
#include "cordon_undo.h"

/* What follows a link's call of `cordon_link`. Each distance is from its own field. */
struct __attribute__((packed)) link {
    uint8_t jump_to_callee[5];
    int32_t to_quiet_copy, to_flag;
    uint8_t pointer_registers;
};

/* Sets the flag if the callee starts with a jump to the copy. pass/copies.cpp writes those bytes. */
COLD_ENTRY void cordon_check_link(const uint8_t *callee, const uint8_t *copy, volatile uint8_t *is_linked) {
    if (!copy || !callee) return;
    if (!__builtin_memcmp(callee, "\xf3\x0f\x1e\xfa", 4)) callee += 4;
    if (callee[0] != 0x80 || callee[1] != 0x3d || callee[7] != 0x0f || callee[8] != 0x85) return;
    int32_t distance;
    __builtin_memcpy(&distance, callee + 9, sizeof distance);
    if (callee + 9 + sizeof distance + distance == copy) *is_linked = true;
}

/* The same for a function that may write, and may keep no log. */
COLD_ENTRY void cordon_check_writing_link(const uint8_t *callee, const uint8_t *copy, volatile uint8_t *is_linked) {
    cordon_undo_call(callee);
    cordon_check_link(callee, copy, is_linked);
}

/* Returns whether `cordon_check_called` must follow the call. */
__attribute__((used)) static bool follow_link(uint8_t *place, const uint8_t *callee, const struct cordon_site *site, char *const *arguments) {
    const struct link *link = (const struct link *)place;
    cordon_check_writing_link(callee, place + offsetof(struct link, to_quiet_copy) + link->to_quiet_copy,
                              place + offsetof(struct link, to_flag) + link->to_flag);
    if (!site || !(cordon_mode & WATCHES_EVERYTHING || may_be_named(site))) return false;
    /* The runtime's own functions may look at their callers' frames. */
    if (cordon_is_compiled((const char *)callee) || is_runtimes((const char *)callee)) return false;
    cordon_check_calling(site, (const char *)callee);
    for (unsigned left = link->pointer_registers; left; left &= left - 1) cordon_check_buffer(arguments[__builtin_ctz(left)]);
    return true;
}

#define FOR_INTEGERS(step) step(rdi, 0) step(rsi, 8) step(rdx, 16) step(rcx, 24) step(r8, 32) step(r9, 40) step(rax, 48) step(r10, 56)
#define FOR_FLOATS(step) step(xmm0, 64) step(xmm1, 80) step(xmm2, 96) step(xmm3, 112) step(xmm4, 128) step(xmm5, 144) step(xmm6, 160) step(xmm7, 176)
#define SAVE(name, offset) "movq %" #name ", " #offset "(%rsp)\n"
#define RESTORE(name, offset) "movq " #offset "(%rsp), %" #name "\n"
#define SAVE_FLOAT(name, offset) "movaps %" #name ", " #offset "(%rsp)\n"
#define RESTORE_FLOAT(name, offset) "movaps " #offset "(%rsp), %" #name "\n"
#define GROW(bytes) "subq $" #bytes ", %rsp\n .cfi_adjust_cfa_offset " #bytes "\n"
#define SHRINK(bytes) "addq $" #bytes ", %rsp\n .cfi_adjust_cfa_offset -" #bytes "\n"

/* The callee's arguments are all in their registers, its address is in r11, and the call's site or null is in r10. This mostly
 * returns to the link, which then jumps to the callee. Otherwise it calls that jump, and returns to the link's caller. */
__attribute__((naked)) void cordon_link(void) {
    __asm__(GROW(192) FOR_INTEGERS(SAVE) FOR_FLOATS(SAVE_FLOAT)
            "movq 192(%rsp), %rdi\n"
            "movq %r11, %rsi\n"
            "movq %r10, %rdx\n"
            "movq %rsp, %rcx\n"
            "call follow_link\n"
            "movl %eax, %r11d\n"
            FOR_INTEGERS(RESTORE) FOR_FLOATS(RESTORE_FLOAT) SHRINK(192)
            "testb %r11b, %r11b\n"
            "jnz 1f\n"
            "ret\n"
            /* The site takes the place of the address in the link. */
            "1: movq (%rsp), %r11\n"
            ".cfi_adjust_cfa_offset 8\n"
            "movq %r10, (%rsp)\n"
            "call *%r11\n"
            GROW(48) SAVE_FLOAT(xmm0, 0) SAVE_FLOAT(xmm1, 16) SAVE(rax, 32) SAVE(rdx, 40)
            "movq 48(%rsp), %rdi\n"
            "call cordon_check_called\n"
            RESTORE_FLOAT(xmm0, 0) RESTORE_FLOAT(xmm1, 16) RESTORE(rax, 32) RESTORE(rdx, 40) SHRINK(56)
            "ret");
}
