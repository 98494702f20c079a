#include "registers.h"

__attribute__((naked)) bool cordon_save_registers(struct registers *registers) {
    __asm__("mov %rbx, 0(%rdi)\n"
            "mov %rbp, 8(%rdi)\n"
            "mov %r12, 16(%rdi)\n"
            "mov %r13, 24(%rdi)\n"
            "mov %r14, 32(%rdi)\n"
            "mov %r15, 40(%rdi)\n"
            "lea 8(%rsp), %rax\n"
            "mov %rax, 48(%rdi)\n"
            "mov (%rsp), %rax\n"
            "mov %rax, 56(%rdi)\n"
            "xor %eax, %eax\n"
            "ret");
}

__attribute__((naked)) void cordon_restore_registers(const struct registers *registers) {
    __asm__("mov 0(%rdi), %rbx\n"
            "mov 8(%rdi), %rbp\n"
            "mov 16(%rdi), %r12\n"
            "mov 24(%rdi), %r13\n"
            "mov 32(%rdi), %r14\n"
            "mov 40(%rdi), %r15\n"
            "mov 56(%rdi), %rdx\n"
            "mov 48(%rdi), %rsp\n"
            "mov $1, %eax\n"
            "jmp *%rdx");
}

__attribute__((naked)) void cordon_run_on_stack(char *stack_end, void (*function)(void)) {
    __asm__("mov %rdi, %rsp\n"
            "call *%rsi");
}

__attribute__((naked)) void cordon_call_on_stack(char *stack_end, void (*function)(void)) {
    __asm__("push %rbp\n"
            ".cfi_def_cfa_offset 16\n"
            ".cfi_offset %rbp, -16\n"
            "mov %rsp, %rbp\n"
            ".cfi_def_cfa_register %rbp\n"
            "mov %rdi, %rsp\n"
            "call *%rsi\n"
            "leave\n"
            ".cfi_def_cfa %rsp, 8\n"
            "ret");
}
