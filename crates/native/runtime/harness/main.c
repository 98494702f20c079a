/* Makes a program of a libFuzzer harness. It runs only in the sandbox, whose library gives it its requests. */
#include <stdint.h>
#include <stdio.h>

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size);
__attribute__((weak)) int LLVMFuzzerInitialize(int *argument_count, char ***arguments);
/* This is in replay/requests.c. */
__attribute__((weak)) _Noreturn void cordon_replay_serve(void (*initialize)(void),
                                                         void (*handle)(const uint8_t *, size_t));
/* The sources may include the server's own `main`, which the harness may call. */
__attribute__((weak)) int own_main(int count, char **words, char **environment) __asm__("__real_main");
int first_main(int count, char **words, char **environment) __asm__("__wrap_main");

static int argument_count;
static char **arguments;

static void initialize(void) {
    static char buffers[2][1 << 16];
    if (LLVMFuzzerInitialize) LLVMFuzzerInitialize(&argument_count, &arguments);
    /* Output goes nowhere from here on, and a request that makes no system call is much cheaper. */
    (void)setvbuf(stdout, buffers[0], _IOFBF, sizeof buffers[0]);
    (void)setvbuf(stderr, buffers[1], _IOFBF, sizeof buffers[1]);
}

static void handle(const uint8_t *bytes, size_t size) { LLVMFuzzerTestOneInput(bytes, size); }

int first_main(int count, char **words, char **environment) {
    if (arguments) return own_main(count, words, environment);
    argument_count = count;
    arguments = words;
    cordon_replay_serve(initialize, handle);
}
