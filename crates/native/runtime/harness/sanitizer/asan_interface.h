/* The part of AddressSanitizer's interface with which a library marks the unused parts of its own pools. */
#ifndef CORDON_ASAN_INTERFACE_H
#define CORDON_ASAN_INTERFACE_H

#include <stddef.h>

#ifdef __cplusplus
extern "C" {
#endif
void __asan_poison_memory_region(const volatile void *start, size_t bytes);
void __asan_unpoison_memory_region(const volatile void *start, size_t bytes);
#ifdef __cplusplus
}
#endif

#define ASAN_POISON_MEMORY_REGION(start, bytes) __asan_poison_memory_region((start), (bytes))
#define ASAN_UNPOISON_MEMORY_REGION(start, bytes) __asan_unpoison_memory_region((start), (bytes))

#endif
