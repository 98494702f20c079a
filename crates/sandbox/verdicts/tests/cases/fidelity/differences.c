/* Crashes that the sandbox once missed, and differences from a server that it does not notice. */
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>

static FILE *status;
static volatile char *protected_page;
int LLVMFuzzerInitialize(int *count, char ***words) {
    protected_page = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mprotect((void *)protected_page, 4096, PROT_NONE);
    return status = fopen("/proc/self/status", "r"), 0;
}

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
    /* top bits */ CASE(for (int i = 0; i < 100; i++) text = malloc(4); CHECK(!((volatile uint16_t *)&text)[3]))
    /* top bits in a library call */ CASE(for (int i = 0; i < 100; i++) text = malloc(4); CHECK(!memcmp((char *)&text + 6, "\0", 2)))
    /* top bits in arithmetic */ CASE(for (int i = 0; i < 100; i++) text = malloc(4); sink = 48, CHECK(!((uintptr_t)text >> sink)))
    /* top bits overwritten */ CASE(for (int i = 0; i < 100; i++) text = malloc(4); ((volatile uint16_t *)&text)[3] = 0, *text = 1)
    /* top bits in a wide copy */ CASE(char *pair[2]; for (int i = 0; i < 100; i++) *pair = pair[1] = malloc(4); volatile __int128 wide = *(__int128 *)pair; CHECK(!((volatile uint16_t *)&wide)[3]))
    /* protected */ CASE(sink = *protected_page)
    }
}
