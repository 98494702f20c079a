/* Every file is compiled with this header first. On x86-64 a va_list is an array, so a function that
 * is passed one advances its caller's. WebAssembly's is a pointer, which would be copied. */
typedef struct { __builtin_va_list __next; char __cordon_padding[16]; } __cordon_va_list[1];
#define __builtin_va_list __cordon_va_list
#define __builtin_va_start(list, last) __builtin_va_start((list)->__next, last)
#define __builtin_va_arg(list, ...) __builtin_va_arg((list)->__next, __VA_ARGS__)
#define __builtin_va_copy(to, from) __builtin_va_copy((to)->__next, (from)->__next)
#define __builtin_va_end(list) ((void)(list))
