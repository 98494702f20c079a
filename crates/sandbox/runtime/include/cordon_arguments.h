/* Every file is compiled with this header first. On x86-64 a va_list is an array, so a function that
 * is passed one advances its caller's. WebAssembly's is a pointer, which would be copied.
 *
 * Each argument is also checked to be of the kind that was passed. See libc/arguments.c. */
typedef struct __cordon_arguments { __builtin_va_list __next; unsigned long __kinds, __padding; } __cordon_va_list[1];
struct __cordon_arguments *__cordon_first_argument(struct __cordon_arguments *);
struct __cordon_arguments *__cordon_next_argument(struct __cordon_arguments *, int, unsigned long);
#define __builtin_va_list __cordon_va_list
#define __builtin_va_start(list, last) __builtin_va_start(__cordon_first_argument(list)->__next, last)
#define __builtin_va_arg(list, ...) __builtin_va_arg( \
    __cordon_next_argument(list, __builtin_classify_type(*(__typeof__(__VA_ARGS__) *)0), sizeof(__VA_ARGS__))->__next, __VA_ARGS__)
#define __builtin_va_copy(to, from) ((void)(*(to) = *(from)))
#define __builtin_va_end(list) ((void)(list))
