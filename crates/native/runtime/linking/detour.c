/* Takes the place of the stand-in for the function WRAPPED, if a program or a library is linked with `--wrap` for that.
 * It passes on any arguments. The wrapper is absent if nothing calls the function, and so is a library's runtime. */
#include "cordon_undo.h"

#define PASTE(prefix, name) prefix##name
#define PREFIXED(prefix, name) PASTE(prefix, name)

#pragma weak cordon_undo_call
__attribute__((weak)) void PREFIXED(__wrap_, WRAPPED)(void);

__attribute__((used)) static const void *find_wrapper(void) {
    const void *wrapper = (const void *)PREFIXED(__wrap_, WRAPPED);
    if (cordon_undo_call) cordon_undo_call(wrapper);
    return wrapper;
}

__attribute__((naked, visibility("hidden"))) void PREFIXED(__wrap_cordon_logged_, WRAPPED)(void) {
    __asm__(".irp each, rax, rdi, rsi, rdx, rcx, r8, r9\n"
            "push %\\each\n"
            ".endr\n"
            "sub $128, %rsp\n"
            ".cfi_adjust_cfa_offset 184\n"
            ".irp at, 0, 1, 2, 3, 4, 5, 6, 7\n"
            "movups %xmm\\at, 16 * \\at(%rsp)\n"
            ".endr\n"
            "call find_wrapper\n"
            "mov %rax, %r11\n"
            ".irp at, 0, 1, 2, 3, 4, 5, 6, 7\n"
            "movups 16 * \\at(%rsp), %xmm\\at\n"
            ".endr\n"
            "add $128, %rsp\n"
            ".irp each, r9, r8, rcx, rdx, rsi, rdi, rax\n"
            "pop %\\each\n"
            ".endr\n"
            ".cfi_adjust_cfa_offset -184\n"
            "jmp *%r11");
}
