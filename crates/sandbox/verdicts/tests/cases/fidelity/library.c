/* Calls of the C library whose effects a program can see. */
#include <arpa/inet.h>
#include <ctype.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <iconv.h>
#include <langinfo.h>
#include <locale.h>
#include <math.h>
#include <netdb.h>
#include <pthread.h>
#include <pwd.h>
#include <regex.h>
#include <signal.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
#include <wchar.h>

#define SAME(a, b) CHECK(!strcmp(a, b))
#define PAGES(hint, count, flags) (char *)mmap(hint, 4096 * count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0)
static void on_signal(int number) {}
static long microseconds(void) { struct timespec t; return clock_gettime(CLOCK_MONOTONIC, &t), t.tv_sec * 1000000 + t.tv_nsec / 1000; }

static void run(int line, char *text) {
    char out[64], *p, path[40];
    struct tm t = {0};
    struct stat status;
    struct addrinfo *found;
    size_t size;
    snprintf(path, sizeof path, "/tmp/cordon-spool-%d", getpid());
    switch (line) {
    FOLLOWS(strtok_r(text, " ", &p), SAME(p, ""))
    FOLLOWS(CHECK(sscanf("name=alice", "name=%ms", &p) == 1), SAME(p, "alice"), free(p))
    FOLLOWS(wchar_t wide[8]; sscanf(text, "%7ls", wide), CHECK(wcslen(wide) == 4))
    FOLLOWS(CHECK(!strptime("2024-03-01", "%a", &t) && strptime("2024-03-01", "%F", &t) && t.tm_wday == 5))
    FOLLOWS(strftime(out, 9, "%u", &t), SAME(out, "7"))
    FOLLOWS(inet_pton(AF_INET6, "::ffff:10.1.2.3", &t), SAME(inet_ntop(AF_INET6, &t, out, 46), "::ffff:10.1.2.3"))
    FOLLOWS(getaddrinfo("10.0.0.1", 0, &(struct addrinfo){AI_CANONNAME | AI_NUMERICHOST}, &found), SAME(found->ai_canonname, "10.0.0.1"))
    FOLLOWS(getaddrinfo("10.1", "80", 0, &found), CHECK(found->ai_next->ai_socktype == SOCK_DGRAM), freeaddrinfo(found))
    FOLLOWS(setenv("QUERY", text, 1), setenv("QUERY", "", 0), SAME(getenv("QUERY"), text), unsetenv("QUERY"), CHECK(!getenv("QUERY")))
    FOLLOWS(FILE *page = open_memstream(&p, &size); fputs(text, page), fprintf(page, "%3d", 7), fclose(page), SAME(p, "quit  7"), free(p))
    FOLLOWS(snprintf(out, 64, "%2$s=%1$d", 5, text), SAME(out, "quit=5"))
    FOLLOWS(wchar_t three[] = {'a', 'b', 'c'}; snprintf(out, 64, "%.3ls", three), SAME(out, "abc"))
    FOLLOWS(errno = ENOENT, snprintf(out, 64, "%m"), SAME(out, "No such file or directory"))
    FOLLOWS(errno = 0, sink = (long)malloc(1ull << 62), CHECK(errno == ENOMEM))
    FOLLOWS(errno = 0, sink = 0, sink = log(sink) < 0, CHECK(errno == ERANGE))
    FOLLOWS(p = calloc(1, 50 << 20), p[40 << 20] = 'x', CHECK(memchr(p + (40 << 20) - 99, 'x', 1 << 30) == p + (40 << 20)), free(p))
    FOLLOWS(long before = microseconds(); usleep(2000), sink = 1000 / ((microseconds() - before) / 1000))
    FOLLOWS(sink = 8192 / getauxval(AT_PAGESZ))
    FOLLOWS(p = PAGES(0, 2, 0), *p = 1, CHECK(PAGES(p, 1, MAP_FIXED) == p && !*p), p[5000] = 1)
    FOLLOWS(p = PAGES(0, 1, 0), *p = 1, madvise(p, 4096, MADV_DONTNEED), CHECK(!*p))
    FOLLOWS(CHECK(!fnmatch("[[:alpha:]]*", text, 0)))
    FOLLOWS(srand(7), CHECK(rand() == 1045618677))
    FOLLOWS(signal(SIGHUP, on_signal), CHECK(signal(SIGHUP, SIG_DFL) == on_signal))
    FOLLOWS(sigset_t set; sigemptyset(&set), sigaddset(&set, SIGHUP), CHECK(sigismember(&set, SIGHUP)))
    FOLLOWS(umask(077), CHECK(umask(022) == 077))
    FOLLOWS(CHECK(fread(out, 1, 16, fopen("/dev/urandom", "r")) == 16))
    FOLLOWS(int file = creat(path, 0600); write(file, text, 4), fstat(file, &status), CHECK(!unlink(path) && status.st_size == 4))
    FOLLOWS(SAME(localeconv()->currency_symbol, ""))
    STOPS(setlocale(LC_ALL, "C.UTF-8"), SAME(nl_langinfo(CODESET), "UTF-8"), setlocale(LC_ALL, "C"))
    FOLLOWS(p = getcwd(0, 4096), p[4095] = 0, free(p))
    FOLLOWS(FILE *in = fmemopen("12;", 3, "r"); CHECK(fscanf(in, "%zu;", &size) == 1 && !feof(in)), fscanf(in, " "), CHECK(feof(in)))
    FOLLOWS(FILE *in = fmemopen("12", 2, "r"); CHECK(fscanf(in, "%zu", &size) == 1 && feof(in)))
    FOLLOWS(FILE *in = fmemopen(text, 4, "r"); CHECK(fseek(in, 5, SEEK_SET) && getc(in) == EOF))
    FOLLOWS(FILE *in = fopen("/", "r"); CHECK(getc(in) == EOF && ferror(in)), clearerr(in), CHECK(!ferror(in)))
    STOPS(setenv("TZ", "GMT0", 1), tzset(), SAME(localtime(&(time_t){0})->tm_zone, "GMT"), unsetenv("TZ"))
    FOLLOWS(regex_t twice; CHECK(regcomp(&twice, "a\\{2\\}\\{2\\}", 0) == REG_BADRPT))
    FOLLOWS(CHECK(isfinite(strtold("1e400", 0))))
    FOLLOWS(CHECK(strtof("1.00000005960464478", 0) > 1))
    FOLLOWS(CHECK(getc(fopen("/dev/zero", "r")) == 0), *(char *)mmap(0, 1, PROT_WRITE, MAP_PRIVATE, open("/dev/zero", O_RDWR), 0) = 1)
    FOLLOWS(int file = open("/dev/null", O_RDWR); close(file), CHECK(write(file, text, 1) < 0 && close(file) && errno == EBADF))
    FOLLOWS(int file = open("/dev/null", O_RDWR | O_CLOEXEC); CHECK(fcntl(file, F_GETFD) == FD_CLOEXEC && !fcntl(dup(file), F_GETFD)))
    FOLLOWS(pthread_mutex_t lock = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP; CHECK(pthread_mutex_unlock(&lock) == EPERM))
    FOLLOWS(CHECK((isalpha)(*text) == 1024 && getpid() > 1 && strlen(getenv("PATH"))), **environ ^= 1, **environ ^= 1)
    FOLLOWS(p = PAGES(0, 3, 0), munmap(p, 4096), munmap(p + 8192, 4096), p[4096] = p[8191], munmap(p + 4096, 4096), munmap(p, 12288))
    FOLLOWS(CHECK(mkdir("/tmp", 0700) && errno == EEXIST && !lseek(open("/dev/null", O_RDWR), 5, SEEK_SET)))
    FOLLOWS(alarm(100), CHECK(alarm(0) == 100 && clock_gettime(999, &(struct timespec){0}) && send(-1, text, 1, 0) < 0))
    FOLLOWS(pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER; pthread_rwlock_wrlock(&lock), CHECK(pthread_rwlock_wrlock(&lock) == EDEADLK))
    FOLLOWS(sink = 0, CHECK(logb(sink) == -INFINITY && nextafterf(sink + 1, 2) > 1))
    FOLLOWS(char line[16]; sprintf(line, "%1$s: Login", text), SAME(line, "quit: Login"))
    FOLLOWS(sink = (long)malloc(400000), p = PAGES(0, 9, 0); char *next = strdup(text); munmap(p, 4096), munmap(p + 4096, 32768), memset(malloc(40000), 1, 40000), SAME(next, text))
    FOLLOWS(CHECK(fcntl(fileno(fopen("/dev/null", "we")), F_GETFD) == FD_CLOEXEC))
    FOLLOWS(char line[16]; sprintf(line, "%2$s %1$.1Lf", 1.5L, text), SAME(line, "quit 1.5"))
    FOLLOWS(char line[16]; sprintf(line, "%2$s %1$.1llf", 1.5L, text), CHECK(*line == 'q'))
    STOPS(CHECK(chdir("/no/such/folder")))
    STOPS(wchar_t wide[8]; setlocale(LC_ALL, "C.UTF-8"), CHECK(mbstowcs(wide, "caf\xc3\xa9", 8) == 4), setlocale(LC_ALL, "C"))
    FOLLOWS(FILE *spool = tmpfile(); fputs(text, spool), rewind(spool), CHECK(getc(spool) == 'q'))
    FOLLOWS(FILE *spool = fopen(path, "w+"); unlink(path), fputs(text, spool), rewind(spool), CHECK(getc(spool) == 'q'))
    FOLLOWS(close(creat(path, 0600)), CHECK(!stat(path, &status)), unlink(path))
    FOLLOWS(FILE *page = fmemopen(out, 64, "w"); fputs(text, page), fclose(page), SAME(out, text))
    STOPS(CHECK(!system("exit 0")))
    FOLLOWS(signal(SIGHUP, on_signal), raise(SIGHUP))
    FOLLOWS(p = mremap(PAGES(0, 1, 0), 4096, 8192, MREMAP_MAYMOVE), p[5000] = 1)
    FOLLOWS(CHECK(iconv_open("UTF-8", "KOI8-R") != (iconv_t)-1))
    FOLLOWS(CHECK(!getpwnam("no such user")))
    FOLLOWS(pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER; pthread_mutex_lock(&lock), CHECK(pthread_mutex_trylock(&lock)))
    STOPS(setenv("TZ", "EST5", 1), tzset(), CHECK(localtime(&(time_t){0})->tm_hour == 19), unsetenv("TZ"))
    STOPS(sink = getc(fopen("/proc/self/status", "r")))
    FOLLOWS(CHECK(!stat("/tmp", &status)))
    FOLLOWS(p = PAGES(0, 1, 0), CHECK(!mprotect(p, 4096, PROT_READ)))
    FOLLOWS(p = PAGES(0, 3, 0), CHECK(!munmap(p + 4096, 4096)))
    FOLLOWS(volatile long double two = 2; CHECK(sqrtl(two) != sqrt(two)))
    }
}
