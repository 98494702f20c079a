/* `setjmp` and `longjmp`, without the C library's checks and the wrappers in checks/. */
#ifndef CORDON_REGISTERS_H
#define CORDON_REGISTERS_H

#include <stdbool.h>

struct registers {
    void *words[8];
};

/* Returns false, and then true each time that the registers are restored. */
__attribute__((returns_twice)) bool cordon_save_registers(struct registers *registers);
_Noreturn void cordon_restore_registers(const struct registers *registers);
/* Calls `function`, which must not return, on the stack that ends at `stack_end`. */
_Noreturn void cordon_run_on_stack(char *stack_end, void (*function)(void));
/* The same for one that returns. An unwinder finds the way back to the caller's stack. */
void cordon_call_on_stack(char *stack_end, void (*function)(void));

#endif
