/* Differences from a server that the sandbox does not notice. Only the last case faults natively. */
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>

static sigjmp_buf recovery;
static void recover(int number) { siglongjmp(recovery, 1); }

KEEP int one(void) { return 1; }
KEEP int two(void) { return 2; }
KEEP int call_tagged(int (*function)(void)) {
    volatile uintptr_t tagged = (uintptr_t)function | 1;
    return ((int (*)(void))(tagged & -2))();
}

static void run(int line, char *text) {
    volatile long double exact = 9007199254740993L;
    volatile int zero = 0;
    char *page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    switch (line) {
    /* long double */ CASE(CHECK((long)exact % 2))
    /* file */ CASE(sink = getc(fopen("/proc/self/status", "r")))
    /* signal */ CASE(signal(SIGFPE, recover); if (!sigsetjmp(recovery, 1)) sink /= zero)
    /* function */ CASE(CHECK(call_tagged(one) + 2 * call_tagged(two) == 5))
    /* munmap */ CASE(munmap(page, 4096), sink = *(volatile char *)page)
    }
}
