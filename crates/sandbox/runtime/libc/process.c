/* A process with one thread. The functions are
 * declared here without the system's headers, because only the sizes of their arguments matter. */
#include <cordon.h>
#include <errno.h>
#include <string.h>

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size);
int LLVMFuzzerInitialize(int *count, char ***arguments) { return 0; }

void cordon_initialize(void) {
    static char name[] = "service", *words[] = {name, 0}, **arguments = words;
    static int count = 1;
    LLVMFuzzerInitialize(&count, &arguments);
}

void cordon_main(const uint8_t *data, size_t size) { LLVMFuzzerTestOneInput(data, size); }

int *__errno_location(void) {
    static int error;
    return &error;
}

static void (*at_exit[64])(void);
static int at_exit_count;

int atexit(void (*function)(void)) {
    if (at_exit_count == 64) cordon_unsupported();
    return at_exit[at_exit_count++] = function, 0;
}
static void run_at_exit(void) {
    while (at_exit_count && !cordon_is_starting()) at_exit[--at_exit_count]();
}

/* These functions end the program, which is not a memory fault. */
#define ENDS(detail, last, name, ...) void name(__VA_ARGS__) { cordon_log_call(#name "() ", detail), last, cordon_exit(); }
ENDS("", run_at_exit(), exit, int status)
ENDS("", 0, _exit, int status)
ENDS("", 0, _Exit, int status)
ENDS(format, run_at_exit(), err, int status, char *format, ...)
ENDS(format, run_at_exit(), errx, int status, char *format, ...)

#define RETURNS(Type, value, name, ...) Type name(__VA_ARGS__) { return value; }
#define NOTHING(name, ...) void name(__VA_ARGS__) {}
#define SUCCEEDS(name, ...) RETURNS(int, 0, name, __VA_ARGS__)

RETURNS(int, (errno = ENOTTY, 0), isatty, int)
RETURNS(int, mode > 2 ? -1 : 0, setvbuf, void *stream, char *buffer, unsigned mode, size_t size)
NOTHING(setbuf, void *, char *)
NOTHING(setlinebuf, void *)
NOTHING(flockfile, void *)
NOTHING(funlockfile, void *)
NOTHING(openlog, char *, int, int)
NOTHING(closelog, void)

#define TELLS(name, ...) void name(__VA_ARGS__) { cordon_log_call(#name "() ", text); }
TELLS(perror, char *text)
TELLS(warn, char *text, ...)
TELLS(warnx, char *text, ...)
TELLS(syslog, int priority, char *text, ...)
TELLS(vsyslog, int priority, char *text, void *arguments)

RETURNS(int, PROCESS_ID, getpid, void)
RETURNS(int, 4096, getpagesize, void)
SUCCEEDS(sched_yield, void)
RETURNS(int, OWN_ID, getuid, void)
RETURNS(int, OWN_ID, geteuid, void)

RETURNS(long, 0x7f0000001000, pthread_self, void)
RETURNS(int, a == b, pthread_equal, long a, long b)
SUCCEEDS(pthread_key_delete, unsigned)
SUCCEEDS(pthread_mutexattr_destroy, void *)
SUCCEEDS(pthread_rwlock_destroy, void *)

int pthread_once(int *done, void (*function)(void)) {
    if (!*done) *done = 1, function();
    return 0;
}

static void *specifics[32];
int pthread_key_create(unsigned *key, void *destructor) {
    static unsigned keys;
    if (keys == 32) cordon_unsupported();
    return *key = keys++, 0;
}
void *pthread_getspecific(unsigned key) { return key < 32 ? specifics[key] : 0; }
int pthread_setspecific(unsigned key, void *value) { return key < 32 ? specifics[key] = value, 0 : EINVAL; }
