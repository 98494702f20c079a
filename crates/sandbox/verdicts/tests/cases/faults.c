/* One case for each way to misuse memory. A request is the case's number and `n`. Each case is
 * clean for some values of `n` from 0 to 24 and faulty for others, and the test compares where that
 * boundary falls. */
#include <alloca.h>
#include <arpa/inet.h>
#include <iconv.h>
#include <regex.h>
#include <sanitizer/asan_interface.h>
#include <setjmp.h>
#include <stdarg.h>
#include <strings.h>
#include <time.h>
#include <wchar.h>

struct pair { long first, second; };
struct packet { int size; char data[]; };
struct tail { int size; char data[12]; };

static volatile long sink;
static void *volatile escaped;
static char before[13], global[13], after[13];
static _Alignas(16) char pool[64];
static const int constants[13] = {1, 2, 3};
static _Thread_local char *cursor;
static jmp_buf jump;

#define OPAQUE __attribute__((noinline, optnone))
static OPAQUE void *hide(const void *pointer) { return escaped = (void *)pointer; }
static OPAQUE char *block(size_t size) { return memset(malloc(size), 'a', size); }
static OPAQUE char *text(size_t length) { char *s = block(length + 1); return s[length] = 0, s; }
/* 13 bytes, with a NUL only if `n` falls among them. */
static OPAQUE char *field(size_t n, int c) { char *s = memset(malloc(13), c, 13); if (n < 13) s[n] = 0; return s; }
static OPAQUE char *returned(void) { char frame[13] = ""; return hide(frame); }
static OPAQUE long by_value(struct tail tail, int n) { return ((char *)hide(tail.data))[n]; }
static OPAQUE void thrower(int n) { char frame[8]; hide(frame); longjmp(jump, n + 1); }
static OPAQUE long recurse(long depth) { char frame[200]; hide(frame); return depth ? recurse(depth - 1) + frame[0] : 0; }
/* A piece of `size` bytes, at byte 16 of an arena that is otherwise poisoned. */
static OPAQUE char *piece(char *arena, size_t size) {
    ASAN_UNPOISON_MEMORY_REGION(arena, 64);
    memset(arena, 'a', 63), arena[63] = 0;
    ASAN_POISON_MEMORY_REGION(arena, 64);
    ASAN_UNPOISON_MEMORY_REGION(arena + 16, size);
    return arena + 16;
}
static int compare(const void *a, const void *b) { return *(char *)a - *(char *)b; }
static OPAQUE int format(char *to, size_t size, const char *format, ...) {
    va_list list, copy;
    va_start(list, format);
    va_copy(copy, list);
    return vsnprintf(to, size, format, copy);
}
static OPAQUE long last_of(int count, ...) {
    va_list list;
    va_start(list, count);
    struct pair pair = va_arg(list, struct pair);
    return va_arg(list, char *)[pair.second];
}

#define CASE(...) case __LINE__: { __VA_ARGS__; } break;
/* Marks a fault that AddressSanitizer misses, at some sizes. */
#define STRICTER CASE

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    int n = data[1];
    char stack[13] = "", *heap = block(13), *pointer = hide(stack);
    hide(before), hide(after);
    switch (data[0]) {
    CASE(stack[n] = 1)
    CASE(sink = stack[12 - n])
    CASE(cursor = pointer; cursor[n] = 1)
    CASE(sink = heap[n])
    CASE(heap[12 - n] = 1)
    CASE(global[n] = 1; hide(global))
    CASE(sink = global[12 - n])
    CASE(sink = constants[n / 2 + 4])
    CASE(sink = "a literal"[n])
    CASE(sink = data[n / 2])
    CASE(sink = data[1 - n / 2])
    CASE(sink = ((short *)heap)[n / 2])
    CASE(((int *)heap)[n / 4] = 1)
    CASE(sink = ((double *)heap)[n / 8])
    CASE(*(struct pair *)hide(&(struct pair){0}) = *(struct pair *)block(n))
    CASE(struct packet *packet = (void *)block(sizeof *packet + 9); packet->data[n] = 1)
    CASE(struct tail tail = {0}; tail.data[n] = 1; hide(&tail))
    CASE(struct { char name[8], spare[8]; } both; both.name[n] = 1; hide(&both))
    CASE(long scalar = 0; sink = ((char *)hide(&scalar))[n])
    CASE(sink = by_value((struct tail){0}, n))
    CASE(sink = last_of(2, (struct pair){0, n}, heap))
    CASE(char sized[size + 11]; ((char *)hide(sized))[n] = 1)
    CASE(for (int i = 1; i < 4; i++) { int sized[i]; ((char *)hide(sized))[n] = 1; })
    CASE(((char *)hide(alloca(size + 11)))[12 - n] = 1)
    CASE(sink = *(char *)hide(malloc(n / 4)) + block(1)[n / 8])
    CASE(sink = ((char *)hide(calloc(3, 5)))[n])
    CASE(((char *)hide(realloc(heap, 7)))[n] = 1)
    CASE(((char *)hide(realloc(heap, 19)))[n] = 1)
    CASE(void *aligned; posix_memalign(&aligned, 64, 13); ((char *)aligned)[n + (long)aligned % 64] = 1)
    CASE(sink = block(300000)[299990 + n])
    CASE(if (n > 9) free(hide(heap)); sink = heap[3])
    CASE(if (n > 9) free(hide(heap)); for (int i = 0; i < 9999; i++) free(block(13)); heap[3] = 1)
    CASE(if (n > 9) hide(realloc(hide(heap), 14)); sink = heap[3])
    CASE(if (n > 9) free(hide(heap)); free(heap))
    CASE(if (n > 9) free(hide(heap)); hide(realloc(heap, 20)))
    CASE(free(hide(heap + n)))
    CASE(free(hide(n > 9 ? stack : n > 5 ? global : 0)))
    CASE({ char inner[13]; if (n > 9) pointer = hide(inner); } *pointer = 1)
    CASE(sink = *(n > 9 ? returned() : pointer))
    CASE(sink = *(char *)hide(n > 9 ? 0 : heap))
    CASE(sink = heap[(long)(n > 9) << 44])
    CASE(heap[n > 9 ? UINT32_MAX - size : 0] = 1)
    CASE(*(char *)hide(n > 9 ? "a literal" : heap) = 1)
    CASE(((char *(*)(size_t))hide(n > 9 ? 0 : text))(1))
    CASE(sink = recurse(n > 19 ? 1000000 : n * 1000))
    CASE(memset(hide(alloca(n > 19 ? 20 << 20 : 1000)), 1, 1000))
    CASE(int value = setjmp(jump); if (!value) thrower(n); stack[value] = 1)
    CASE(uint32_t length = -n; if (n && 30 + (size_t)length <= 30) sink = 1; else heap[n] = 1)
    CASE(((char *)hide(malloc(sizeof(void *) + sizeof(long))))[n] = 1)
    CASE(__atomic_fetch_add((int *)heap + n / 4, 1, __ATOMIC_SEQ_CST))
    CASE(sink = (long)((unsigned __int128)n * (UINT64_MAX - sink % 1) / (size + UINT64_MAX / 2)); heap[sink / 2] = 1)
    CASE(memcpy(stack, block(40), n))
    CASE(memcpy(block(40), heap, n))
    CASE(memcpy(heap, heap + 6, n / 3))
    CASE(int word; memcpy(&word, heap + n, 4); sink = word)
    CASE(__builtin_memcpy(global, block(40), n); hide(global))
    CASE(memmove(heap + 2, heap, n))
    CASE(memmove(heap + 12 - n, heap, 1))
    CASE(memset(heap, 0, n))
    CASE(memset(heap, 0, 13 - n))
    CASE(bzero(stack, n))
    CASE(sink = memcmp(heap, memset(block(40), 'b', 40), n))
    CASE(hide(memchr(heap, 'z', n)))
    CASE(hide(memchr(field(n, 'a'), 0, 40)))
    CASE(hide(memrchr(heap, 'a', n)))
    CASE(hide(memmem(heap, n, "zz", 2)))
    CASE(sink = strlen(field(n, 'a')))
    CASE(sink = strnlen(heap, n))
    CASE(strcpy(stack, text(n)))
    CASE(strcpy(block(99), field(n, 'a')))
    CASE(strncpy(stack, "a", n))
    CASE(strncpy(block(40), heap, n))
    CASE(strcat(field(5, 'a'), text(n)))
    CASE(strncat(field(5, 'a'), text(30), n))
    CASE(hide(strdup(field(n, 'a'))))
    CASE(sink = strdup("twelve bytes")[n])
    CASE(hide(strndup(heap, n)))
    CASE(sink = strcmp(heap, text(n)))
    CASE(sink = strncmp(heap, text(30), n))
    CASE(sink = strcasecmp(heap, text(n)))
    CASE(sink = strncasecmp(heap, text(30), n))
    CASE(hide(strchr(field(n, 'a'), 'z')))
    CASE(hide(strrchr(field(n, 'a'), 'a')))
    CASE(hide(strstr(field(n, 'a'), "az")))
    CASE(hide(strcasestr(field(n, 'a'), "az")))
    CASE(sink = strspn(field(n, 'a'), "ab"))
    CASE(sink = strcspn(field(n, 'a'), "yz"))
    CASE(hide(strpbrk(field(n, 'a'), "yz")))
    CASE(hide(strtok(field(n, 'a'), "yz")))
    CASE(sink = strtol(field(n, '1'), 0, 10))
    CASE(sink = strtoll(field(n, ' '), 0, 10))
    CASE(sink = atoi(field(n, '1')))
    STRICTER(sink = strtod(field(n, '1'), 0) + heap[n / 2 + 4])
    CASE(sprintf(stack, "%s!", text(n)))
    CASE(sprintf(stack, "%*d", n, 7))
    CASE(snprintf(stack, n, "%s", text(30)))
    CASE(snprintf(stack, 40, "%.*f", n, 0.5))
    CASE(snprintf(block(99), 99, "%s", field(n, 'a')))
    STRICTER(snprintf(block(99), 99, "%.*s", n, heap); sink = heap[n / 2 + 4])
    CASE(format(stack, n, "%ld", INT64_MAX))
    CASE(printf("%d %s", 1, field(n, 'a')))
    CASE(fprintf(stderr, field(n, 'a'), 0))
    CASE(puts(field(n, 'a')))
    CASE(fwrite(heap, 1, n, stderr))
    CASE(sscanf(text(n), "%s", stack))
    CASE(sscanf(text(30), "%9[a]", heap + n / 2))
    CASE(sscanf("7", "%ld", (long *)block(n)))
    CASE(qsort(heap, n, 1, compare))
    CASE(hide(bsearch("z", heap, n, 1, compare)))
    CASE(inet_pton(AF_INET6, "::1", block(n)))
    CASE(sink = wcslen(wmemset(calloc(5, sizeof(wchar_t)), 'a', n / 4 > 5 ? 5 : n / 4)))
    CASE(time_t now = 0; hide(gmtime_r(&now, (struct tm *)block(40 + n))))
    CASE(sink = *(uint32_t *)(block(16) + n))
    CASE(sink = *(uint64_t *)(heap + n))
    CASE(piece(block(64), 13)[n] = 1)
    CASE(sink = piece(block(64), 13)[12 - n])
    CASE(piece(pool, 13); pool[16 + n] = 1)
    CASE(memset(piece(block(64), 13), 0, n))
    CASE(memcpy(block(40), piece(pool, n), 11))
    CASE(sink = strnlen(piece(block(64), 13), n))
    CASE(char *arena = block(64); ASAN_POISON_MEMORY_REGION(arena + 5, n); sink = arena[6] + arena[17])
    CASE(char *arena = block(64); piece(arena, 13); free(arena); memset(block(64), 0, 50 + n))
    CASE(sink = 100 / (n - 9))
    CASE(sink = (long)hide((void *)INT64_MIN) % (n - 9 | 1))
    CASE(((char *)hide(malloc(40 << 20)))[(40 << 20) - 9 + n] = 1)
    CASE(char *huge = hide(calloc(50, 1 << 20)); memcpy(huge + (40 << 20), "abcdefghijklmnopqrstuvwxyz", n); heap[huge[(40 << 20) + 9]] = 1)
    CASE(char a[12], b[12]; ASAN_POISON_MEMORY_REGION(hide(a), 12); memset(hide(b), 0, n); ASAN_UNPOISON_MEMORY_REGION(a, 12))
    CASE(char a[12], b[12]; ASAN_POISON_MEMORY_REGION(hide(b), 12); memset(hide(a), 0, n); ASAN_UNPOISON_MEMORY_REGION(b, 12))
    CASE(static char a[12], b[12]; ASAN_POISON_MEMORY_REGION(hide(a), 12); memset(hide(b), 0, n))
    CASE(char *huge = (char *)hide(calloc(50, 1 << 20)) + (40 << 20); memcpy(huge, "7", 2); heap[n + (int)strtod(huge, 0)] = 1)
    CASE(char *huge = (char *)hide(calloc(50, 1 << 20)) + (40 << 20); int v = 0; memcpy(huge, "7", 2); sscanf(huge, "%d", &v); heap[n + v] = 1)
    CASE(regex_t regex; regcomp(&regex, "a*b", 0); sink = regexec(&regex, field(n, 'a'), 0, 0, 0))
    CASE(char *in = text(n); size_t left = n, room = 99; iconv(iconv_open("UTF-8", "LATIN1"), &in, &left, &heap, &room))
    CASE(volatile double x = 0x1p31 - 12 + n; heap[(int)x < 0 ? 13 : 0] = 1)
    CASE(volatile double x = 12 - n; heap[(unsigned)x >> 28] = 1)
    CASE(volatile float x = n * 1e18f; heap[(unsigned long)x >> 60] = 1)
    CASE(volatile double x = n * 1e18; heap[(long)x < 0 ? 13 : 0] = 1)
    CASE(char *part = text(1000); part[999] = 'b'; heap[n + !strstr(text(30000), part)] = 1)
    CASE(char *part = block(1000); part[999] = 'b'; heap[n + !memmem(block(30000), 30000, part, 1000)] = 1)
    CASE(char *zeros = memset(text(600), '0', 600); int v = 0; zeros[599] = '7'; sscanf(zeros, "%d", &v); heap[n + v] = 1)
    default: abort();
    }
    return 0;
}
