/* Variadic arguments. On x86-64 integers, floating-point numbers and structs travel separately, so a
 * function can read them in another order than they were passed, or read a struct as a number. Here
 * they are in one sequence, so that ends the replay. instrument/variadic.rs passes their kinds. */
#include <cordon.h>

#undef __builtin_va_arg

/* The results of __builtin_classify_type. */
enum { LAST_INTEGER_CLASS = 5, REAL_CLASS = 8 };

struct __cordon_arguments *__cordon_first_argument(struct __cordon_arguments *list) { return list->__kinds = MORE_KINDS, list; }

/* Returns the kinds as which the next argument may be read, or 0 if there are no more arguments. */
static unsigned next_kinds(struct __cordon_arguments *list) {
    unsigned long kinds = list->__kinds == MORE_KINDS ? __builtin_va_arg(list->__next, unsigned long) : list->__kinds;
    return list->__kinds = kinds >> KIND_BITS, kinds & MORE_KINDS;
}

struct __cordon_arguments *__cordon_next_argument(struct __cordon_arguments *list, int class, unsigned long size) {
    unsigned wanted = class <= LAST_INTEGER_CLASS ? INTEGER_KIND : class != REAL_CLASS ? STRUCT_KIND : size > 8 ? LONG_REAL_KIND : REAL_KIND;
    unsigned passed = next_kinds(list);
    if (passed && !(passed & wanted)) cordon_diverge("reading a variadic argument as another kind of value than was passed");
    return list;
}

void __cordon_skip_argument(struct __cordon_arguments *list) {
    if (next_kinds(list) & LONG_REAL_KIND) cordon_diverge("printf with numbered arguments and a long double");
    __builtin_va_arg(list->__next, unsigned long);
}
