/* Crashes that the sandbox once missed, and differences from a server that it does not notice. */
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static FILE *status;
static volatile char *protected_page;
int LLVMFuzzerInitialize(int *count, char ***words) {
    protected_page = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mprotect((void *)protected_page, 4096, PROT_NONE);
    return status = fopen("/proc/self/status", "r"), 0;
}

KEEP void take(int count, ...) {
    va_list arguments;
    va_start(arguments, count);
    CHECK(va_arg(arguments, double) == 2);
}

struct pair { int low, high; };
KEEP long take_integer(long value) { return value; }
static long (*volatile take_pair)(struct pair) = (long (*)(struct pair))take_integer;

static jmp_buf unused;
KEEP void set_and_return(void) { setjmp(unused); }
static void report_crash(int number) { _exit(77); }

#define PAGES(count, protection) (char *)mmap(0, 4096 * count, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)

static void run(int line, char *text) {
    volatile int __attribute__((vector_size(16))) ones = {1, 1, 1, 1}, zeros = {0};
    volatile char *page = PAGES(2, PROT_READ | PROT_WRITE);
    switch (line) {
    /* munmap */ CASE(munmap((void *)page, 8192), sink = *page)
    /* first page */ CASE(munmap((void *)page, 4096), sink = *page)
    /* last page */ CASE(munmap((void *)page + 4096, 4096), page[4096] = 1)
    /* vector */ CASE(ones /= zeros)
    /* crash handler */ CASE(signal(SIGSEGV, report_crash), set_and_return(), *(volatile char *)0 = 1)
    /* read-only */ CASE(*(volatile char *)PAGES(1, PROT_READ) = 1)
    /* start-up */ CASE(sink = getc(status))
    /* order */ CASE(take(2, 1, 2.0))
    /* create */ CASE(CHECK(open("/no/such/folder/log", O_WRONLY | O_CREAT, 0600) < 0))
    /* chmod */ CASE(CHECK(chmod("/no/such/folder/log", 0600) < 0))
    /* close */ CASE(CHECK(close(900) < 0))
    /* struct */ CASE(CHECK(take_pair((struct pair){7, 0}) == 7))
    /* NaN */ CASE(volatile double zero = 0, result = zero / zero; CHECK(__builtin_signbit(result)))
    /* system type */ CASE(CHECK(sizeof(struct stat) == 144))
    /* top bits */ CASE(for (int i = 0; i < 100; i++) text = malloc(4); volatile uintptr_t top = (uintptr_t)text >> 47; CHECK(!top))
    /* msync */ CASE(munmap((void *)page, 8192), CHECK(msync((void *)page, 4096, MS_ASYNC) < 0))
    /* protected */ CASE(sink = *protected_page)
    }
}
