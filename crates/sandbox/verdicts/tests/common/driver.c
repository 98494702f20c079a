/* Runs a harness natively over a file of requests, each after its 32-bit length.
 * It prints a character for each request: 1 if it tripped a fault, else 0. */
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { FAULT = 77 };

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size);
__attribute__((weak)) int LLVMFuzzerInitialize(int *count, char ***arguments) { return 0; }

const char *__asan_default_options(void) {
    return "detect_leaks=0:symbolize=0:allocator_may_return_null=1:exitcode=77";
}
/* Exits before the sanitizer writes its report, which is most of the cost of a fault. */
void __asan_on_error(void) { _exit(FAULT); }

static void run(const uint8_t *record) {
    uint32_t size;
    memcpy(&size, record, 4);
    uint8_t *request = memcpy(malloc(size), record + 4, size);
    LLVMFuzzerTestOneInput(request, size);
    free(request);
}

int main(int count, char **arguments) {
    int file = open(arguments[1], O_RDONLY), out = dup(1);
    size_t size = lseek(file, 0, SEEK_END);
    const uint8_t *requests = mmap(0, size, PROT_READ, MAP_PRIVATE, file, 0);
    /* One child process runs requests until it dies, and the next child continues from there. */
    size_t *next = mmap(0, sizeof *next, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    dup2(2, 1);
    LLVMFuzzerInitialize(&count, &arguments);
    while (*next < size) {
        int status;
        if (fork()) {
            wait(&status);
            if (status != 99 << 8) dprintf(out, "%d", status == FAULT << 8);
            continue;
        }
        while (*next < size) {
            const uint8_t *record = requests + *next;
            uint32_t length;
            memcpy(&length, record, 4);
            *next += 4 + length;
            run(record), dprintf(out, "0");
        }
        _exit(99);
    }
}
