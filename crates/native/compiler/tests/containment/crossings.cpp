// Every library call that a rewind may cross. crossing.rs checks that this file calls each one in `pass/undo_effects.cpp`.
#include "crossings.h"

#include <arpa/inet.h>
#include <ctype.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <inttypes.h>
#include <locale.h>
#include <malloc.h>
#include <math.h>
#include <netdb.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <regex.h>
#include <stdarg.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <syslog.h>
#include <unistd.h>

#include <chrono>
#include <list>
#include <map>
#include <sstream>
#include <unordered_map>

// NOLINTBEGIN: a call that fails shows in the result.
extern "C" {
int pcre2_match_8(void *pattern, const char *text, size_t length, size_t start, unsigned options, void *match, void *context);
unsigned pcre2_get_ovector_count_8(void *match);
int __sprintf_chk(char *to, int level, size_t size, const char *format, ...) noexcept;
int __snprintf_chk(char *to, size_t capacity, int level, size_t size, const char *format, ...) noexcept;
int __asprintf_chk(char **made, int level, const char *format, ...) noexcept;
void __syslog_chk(int priority, int level, const char *format, ...);
void *cordon_pool_block(char *block, size_t bytes, uint32_t origin);
size_t *pcre2_get_ovector_pointer_8(void *match);
int __xpg_strerror_r(int error, char *to, size_t capacity) noexcept;
}

namespace {
// The compiler can assume nothing about these.
template <class Type> Type hide(Type value) {
    asm volatile("" : "+m"(value));
    return value;
}
template <class... Types> void use(Types... values) { (hide(values), ...); }
template <class... Types> void add(Types... values) { ((state.sum = state.sum * 31 + (long)values), ...); }
template <class... Types> void addReal(Types... values) { ((state.real += values), ...); }
void addText(const char *text) {
    while (*text) add(*text++);
}
void addAndFree(void *text) { addText((char *)text), free(text); }

#define TEXT state.text
#define OUT state.out.bytes
#define VARYING(Type) ((Type *)state.varying.bytes)
#define X hide(0.3)
#define SESSION ((SSL *)around.session)
#define WORK(...) {#__VA_ARGS__, [] { __VA_ARGS__; }}
#define WITH_LIST(call) [](const char *format, ...) { va_list list; va_start(list, format); call; va_end(list); }("%s %d\n", TEXT, 7)
#define OPENED(...) FILE *page = fopen("page", "r"); __VA_ARGS__; fclose(page)

char *pool = (char *)calloc(1, 4096);
time_t moment = 1000000000;
timespec never = {1L << 40, 0};
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
pthread_rwlock_t table = PTHREAD_RWLOCK_INITIALIZER, unusedLock = PTHREAD_RWLOCK_INITIALIZER;
void doNothing() {}
pthread_once_t once = PTHREAD_ONCE_INIT;
const int firstOnce = pthread_once(&once, doNothing);
#define UNDER_MUTEX(call) WORK(add(call), add(1), add(pthread_mutex_unlock(&mutex)))
#define UNDER_TABLE(call) WORK(add(call), add(1), add(pthread_rwlock_unlock(&table)))

// Each expression builds its automaton as it matches.
regex_t *expression(int flags) {
    regex_t *made = new regex_t;
    return regcomp(made, "([a-z]+),(7|8) (p.*)", REG_EXTENDED | flags), made;
}
regex_t *withGroups = expression(0), *withoutGroups = expression(REG_NOSUB);
template <class Type> Type *newBlock() { return hide((Type *)malloc(sizeof(Type))); }

std::map<int, int> tree = {{1, 1}, {2, 2}, {3, 3}, {5, 5}, {8, 8}, {13, 13}};
std::list<int> queue = {1, 2, 3}, spare = {4, 5};
std::unordered_map<std::string, int> hashed = {{"one", 1}};
std::string line = "a line that is too long for a small string";
struct Base {
    virtual ~Base() {}
};
struct Derived : Base {} derived;
struct Allocator : std::allocator<char> {};
struct alignas(64) Aligned {
    char bytes[64];
};

template <class Number> void streamThrough(Number number) {
    std::stringstream stream;
    stream << number;
    stream >> *(Number *)OUT;
}
} // namespace

const work works[] = {
    WORK(add(errno = 0, (*__ctype_b_loc())['a'], (*__ctype_tolower_loc())['A'], (*__ctype_toupper_loc())['a'], h_errno)),
    WORK(use(getpid(), getppid(), gettid(), pthread_self(), pthread_getspecific(hide(100)), sched_yield())),
    WORK(add(getuid(), geteuid(), getgid(), getegid(), getpagesize())),
    WORK(use(sysconf(_SC_NPROCESSORS_ONLN), sysconf(_SC_NPROCESSORS_CONF), sysconf(_SC_PHYS_PAGES), sysconf(_SC_NGROUPS_MAX))),
    WORK(OPENED(add(feof(page), ferror(page), ftell(page), ftello(page), isatty(fileno(page)), posix_fadvise(fileno(page), 0, 0, 0)))),
    WORK(add(atoi(TEXT), atol(TEXT), atoll(TEXT), atof(TEXT), strlen(TEXT), strnlen(TEXT, 5))),
    WORK(add(strcmp(TEXT, "1"), strncmp(TEXT, "1", 1), strcasecmp(TEXT, "1"), strncasecmp(TEXT, "1", 1), strcoll(TEXT, "1"))),
    WORK(add(strchr(TEXT, 'p'), strrchr(TEXT, 'p'), strchrnul(TEXT, 'p'), strstr(TEXT, "pe"), strcasestr(TEXT, "PE"), strpbrk(TEXT, "lp"))),
    WORK(add(strspn(TEXT, "12"), strcspn(TEXT, "lp"), memchr(TEXT, 'p', 9), memrchr(TEXT, 'p', 9), memmem(TEXT, 9, "pl", 2))),
    WORK(add(memcmp(TEXT, "13", 2) < 0, !bcmp(TEXT, "13", 2), tolower(*TEXT), toupper(*TEXT))),
    WORK(addText(localeconv()->decimal_point), addText(getenv("TZ"))),
    WORK(FD_SET(around.own, VARYING(fd_set))),
    WORK(add(inet_addr("1.2.3.4"), (htons)(1), (htonl)(1), (ntohs)(1), (ntohl)(1), difftime(moment, 1))),
    WORK(addReal(pow(X, X), powl(X, X), exp(X), exp2(X), log(X), log2(X), log10(X), sqrt(X), fmod(X, X), ldexp(X, 2))),
    WORK(addReal(sin(X), cos(X), tan(X), asin(X), acos(X), atan(X), atan2(X, X), sinh(X), cosh(X), tanh(X))),
    WORK(addReal(floor(X), ceil(X), round(X), floorl(X), ceill(X), lround(X), llround(X), llroundl(X), lrint(X), llrint(X), llrintl(X))),
    WORK(addReal(frexp(X, &state.out.number))),
    WORK(addReal(modf(X, &state.out.fraction))),
    WORK(add(pcre2_match_8(around.pattern, TEXT, -1, 0, 0, around.match, nullptr), pcre2_get_ovector_count_8(around.match)),
         add(*pcre2_get_ovector_pointer_8(around.match))),
    WORK(add(SSL_get_fd(SESSION), SSL_pending(SESSION), SSL_in_init(SESSION), SSL_get_shutdown(SESSION), SSL_get_verify_result(SESSION))),
    WORK(add(SSL_is_init_finished(SESSION), SSL_get_ex_data(SESSION, 0), SSL_get_error(SESSION, 1), ERR_peek_error()), ERR_clear_error()),
    WORK(add(BIO_get_ktls_send(SSL_get_wbio(SESSION)), BIO_get_ktls_recv(SSL_get_rbio(SESSION)))),
    WORK(add(SSL_get_rfd(SESSION), SSL_get_wfd(SESSION), SSL_get_SSL_CTX(SESSION))),
    WORK(add(CRYPTO_memcmp(TEXT, "13", 2) != 0), memset(OUT, 1, 9), OPENSSL_cleanse(OUT + 4, 30)),
    WORK(add(SSL_version(SESSION), SSL_session_reused(SESSION), SSL_get_servername(SESSION, 0)), addText(SSL_get_version(SESSION))),
    WORK(addText(SSL_CIPHER_get_name(SSL_get_current_cipher(SESSION)))),
    WORK(addText(strerror(EPIPE)), addText(strerror(9999)), addText(strerrordesc_np(EPIPE)), addText(gai_strerror(EAI_NONAME))),
    WORK(syslog(LOG_DEBUG, "%s", TEXT), WITH_LIST(vsyslog(LOG_DEBUG, format, list))),
    WORK(add(fnmatch("?[[:alpha:]]", "\xc3\xa9x", 0))),
    WORK(add(localtime(&moment)->tm_hour, gmtime(&moment)->tm_hour), addText(ctime(&moment)), addText(asctime(&state.date))),
    WORK(addText(inet_ntoa({1}))),
    WORK(addText(strerror_r(EPIPE, OUT, 100)), addText(strerror_r(9999, OUT, 100)), addText(strerror_r(9999, OUT + 100, 4))),
    WORK(add(__xpg_strerror_r(EPIPE, OUT, 50), __xpg_strerror_r(9999, OUT + 50, 50), __xpg_strerror_r(EPIPE, OUT + 100, 4))),
    WORK(add(regexec(withGroups, TEXT, 6, (regmatch_t *)OUT, 0), regexec(withGroups, "\xc3\xa9", 0, nullptr, 0))),
    WORK(add(regexec(withoutGroups, TEXT, 6, (regmatch_t *)8, 0))),
    WORK(cmsghdr parts[2] = {{sizeof *parts}}; msghdr message = {.msg_control = parts, .msg_controllen = sizeof parts};
         add(CMSG_NXTHDR(&message, parts) - parts)),

    WORK(addAndFree(strcpy((char *)malloc(8), "a")), addAndFree(calloc(1, 8)), addAndFree(strdup(TEXT)), addAndFree(strndup(TEXT, 3))),
    WORK(addAndFree(reallocarray(realloc(strdup(TEXT), 5000), 3, 5000))),
    WORK(void *block = memalign(64, 64); use(malloc_usable_size(block)), free(block), free(hide(aligned_alloc(64, 64)))),
    WORK(add(posix_memalign(&state.varying.block, 64, 64))),
    WORK(addText(strcpy((char *)cordon_pool_block(pool + 64, 16, 0), "a"))),
    WORK(delete hide(new int), delete[] hide(new int[3]), delete hide(new Aligned)),
    WORK(operator delete(hide(operator new(8, std::nothrow))), operator delete[](hide(operator new[](8, std::nothrow)), 8)),
    WORK(operator delete(hide(operator new(64, std::align_val_t(64))), std::align_val_t(64))),

    WORK(int file = open("page", O_RDONLY); add(pread(file, OUT, 8, 1), fstat(file, VARYING(struct stat)), close(file))),
    WORK(add(openat(AT_FDCWD, "page", O_RDONLY) > 0, fopen("page", "r") != nullptr)),
    WORK(add(access("page", R_OK), stat("page", VARYING(struct stat)))),
    WORK(add(lstat("page", VARYING(struct stat)))),
    WORK(int file = open("page", O_RDONLY); add(lseek(file, 3, SEEK_SET), read(file, OUT, 8), lseek(file, 0, SEEK_END), close(file))),
    WORK(OPENED(add(fgets(OUT, 20, page), fseek(page, 2, SEEK_SET), fread(OUT + 30, 1, 5, page), getc(page), fgetc(page)))),
    WORK(epoll_event event = {EPOLLIN}; add(epoll_ctl(around.watcher, EPOLL_CTL_ADD, around.own, &event)),
         epoll_ctl(around.watcher, EPOLL_CTL_DEL, around.own, nullptr)),
    WORK(add(setsockopt(around.own, SOL_SOCKET, SO_KEEPALIVE, OUT, 4))),
    WORK(state.out.count = 4, add(getsockopt(around.own, SOL_SOCKET, SO_TYPE, OUT + 8, &state.out.count))),
    WORK(state.out.count = 64, add(getsockname(around.own, (sockaddr *)(OUT + 8), &state.out.count))),
    WORK(socklen_t bytes = 64; use(getpeername(around.own, VARYING(sockaddr), &bytes))),
    UNDER_MUTEX(pthread_mutex_lock(&mutex)),
    UNDER_MUTEX(pthread_mutex_trylock(&mutex)),
    UNDER_MUTEX(pthread_mutex_timedlock(&mutex, &never)),
    UNDER_MUTEX(pthread_mutex_clocklock(&mutex, CLOCK_MONOTONIC, &never)),
    WORK(add(pthread_once(&once, doNothing), pthread_rwlock_destroy(&unusedLock))),
    UNDER_TABLE(pthread_rwlock_rdlock(&table)),
    UNDER_TABLE(pthread_rwlock_wrlock(&table)),
    UNDER_TABLE(pthread_rwlock_tryrdlock(&table)),
    UNDER_TABLE(pthread_rwlock_trywrlock(&table)),
    UNDER_TABLE(pthread_rwlock_timedrdlock(&table, &never)),
    UNDER_TABLE(pthread_rwlock_timedwrlock(&table, &never)),
    UNDER_TABLE(pthread_rwlock_clockrdlock(&table, CLOCK_MONOTONIC, &never)),
    UNDER_TABLE(pthread_rwlock_clockwrlock(&table, CLOCK_MONOTONIC, &never)),
    WORK(auto *made = newBlock<pthread_mutex_t>(); add(pthread_mutex_init(made, nullptr), pthread_mutex_lock(made)), add(pthread_mutex_unlock(made))),
    WORK(auto *made = newBlock<pthread_mutex_t>(); auto *kind = (pthread_mutexattr_t *)OUT; add(pthread_mutexattr_init(kind)),
         add(pthread_mutex_init(made, kind), pthread_mutexattr_destroy(kind), pthread_mutex_lock(made))),
    WORK(add(pthread_mutexattr_settype((pthread_mutexattr_t *)OUT, PTHREAD_MUTEX_RECURSIVE))),
    WORK(auto *made = newBlock<pthread_rwlock_t>(); add(pthread_rwlock_init(made, nullptr), pthread_rwlock_wrlock(made)), add(pthread_rwlock_unlock(made))),
    WORK(add(pthread_cond_init(newBlock<pthread_cond_t>(), nullptr))),
    WORK(if (!_setjmp(state.varying.target)) _longjmp(state.varying.target, 1)),
    WORK(if (!setjmp(state.varying.target)) longjmp(state.varying.target, 1)),
    WORK(if (!sigsetjmp(state.varying.target, 1)) siglongjmp(state.varying.target, 1)),

    WORK(use(random(), rand(), drand48(), lrand48(), clock(), std::chrono::steady_clock::now(), std::chrono::system_clock::now())),
    WORK(time(VARYING(time_t))),
    WORK(gettimeofday(VARYING(timeval), nullptr)),
    WORK(gettimeofday(VARYING(timeval), OUT)),
    WORK(clock_gettime(CLOCK_REALTIME, VARYING(timespec))),
    WORK(getrusage(RUSAGE_SELF, VARYING(rusage))),
    WORK(add(rand_r(&state.out.count))),
    WORK(add(localtime_r(&moment, &state.date))),
    WORK(add(gmtime_r(&moment, &state.date))),
    WORK(add(mktime(&state.date))),
    WORK(add(timegm(&state.date))),
    WORK(add(strptime("2001-02-03 +0100", "%F %z", &state.date))),
    WORK(add(ctime_r(&moment, OUT), asctime_r(&state.date, OUT + 100))),
    WORK(add(strftime(OUT, 200, "%c %Z %Ec %Od", &state.date))),

    WORK(add(strtol(TEXT, &state.place, 10))),
    WORK(add(strtoll(TEXT, &state.place, 10))),
    WORK(add(strtoul(TEXT, &state.place, 10))),
    WORK(add(strtoull(TEXT, &state.place, 10))),
    WORK(add(strtoimax(TEXT, &state.place, 10))),
    WORK(add(strtoumax(TEXT, &state.place, 10))),
    WORK(add(strtod(TEXT, &state.place))),
    WORK(add(strtof(TEXT, &state.place))),
    WORK(add(strtold(TEXT, &state.place))),
    WORK(add(inet_aton("1.2.3.4", (in_addr *)OUT), inet_pton(AF_INET, "1.2.3.4", OUT + 10), inet_pton(AF_INET6, "::1", OUT + 20))),
    WORK(add(inet_ntop(AF_INET6, TEXT, OUT, 100))),
    WORK(add(strtok_r(TEXT, " ", &state.place), strtok_r(nullptr, ",", &state.place))),
    WORK(add(strtok(TEXT, " "), strtok(nullptr, ","))),
    WORK(state.place = TEXT, add(strsep(&state.place, " "), strsep(&state.place, "!"))),
    WORK(size_t n = hide(9); memcpy(OUT, TEXT, n), memmove(OUT + 10, TEXT, n), add(mempcpy(OUT + 20, TEXT, n)), memset(OUT + 30, 1, n)),
    WORK(size_t n = hide(30); strncpy(OUT, TEXT, n), add(stpncpy(OUT + 40, TEXT, n)), bzero(OUT + 80, n), explicit_bzero(OUT + 120, n)),
    WORK(add(memccpy(OUT, TEXT, ',', hide(100)), memccpy(OUT + 100, TEXT, '!', hide(5)))),
    WORK(addText(basename(TEXT))),
    WORK(strcpy(OUT, TEXT), add(stpcpy(OUT + 40, TEXT))),
    WORK(strcat(TEXT, hide("!"))),
    WORK(strncat(TEXT, hide("!?!"), hide(2))),
    WORK(add(sprintf(OUT, "%s %f", TEXT, X), snprintf(OUT + 100, 9, "%s %d", TEXT, 1))),
    WORK(add(asprintf((char **)&state.varying.block, "%s %ls", TEXT, L"\xe9"))),
    WORK(add(__sprintf_chk(OUT, 1, 50, "%s %d", TEXT, 1), __snprintf_chk(OUT + 100, 9, 1, 50, "%s %d", TEXT, 1))),
    WORK(add(__asprintf_chk((char **)&state.varying.block, 1, "%s", TEXT)), __syslog_chk(LOG_DEBUG, 1, "%s", TEXT)),
    WORK(WITH_LIST(add(vsprintf(OUT, format, list))), WITH_LIST(add(vsnprintf(OUT + 100, 9, format, list)))),
    WORK(WITH_LIST(add(vasprintf((char **)&state.varying.block, format, list)))),
    WORK(add(sscanf(TEXT, "%d %[a-z],%c%n", &state.out.number, OUT + 10, OUT + 30, (int *)(OUT + 40)))),
    WORK(qsort(TEXT, 17, 1, [](const void *one, const void *other) { return *(char *)one - *(char *)other; })),
    WORK(printf("%s %d\n", TEXT, 1), WITH_LIST(vprintf(format, list)), puts(TEXT), putchar('x'), fflush(stdout)),
    WORK(fprintf(stdout, "%s %d\n", TEXT, 1), WITH_LIST(vfprintf(stdout, format, list)), fputs(TEXT, stdout)),
    WORK(fputc('x', stdout), putc('x', stdout), fwrite(TEXT, 2, 2, stdout), perror("a line"), write(STDOUT_FILENO, TEXT, 2)),
    WORK(dprintf(STDOUT_FILENO, "%d\n", 1), WITH_LIST(vdprintf(STDOUT_FILENO, format, list))),

    WORK(add(dynamic_cast<Derived *>(hide<Base *>(&derived)))),
    WORK(std::allocator<char> one, two(one); Allocator three, four(three); use(&two, &four)),
    WORK(tree[4] = 4, tree[6] = 6, tree[7] = 7, add(tree.erase(2), tree.erase(5)); for (auto &it : tree) add(it.first)),
    WORK(queue.push_back(9), queue.pop_front(), queue.splice(queue.begin(), spare); for (int it : queue) add(it)),
    WORK(for (char key = 'a'; key < 'z'; key++) add(++hashed[std::string(1, key)]); hashed.reserve(500), add(hashed.size())),
#ifdef __OPTIMIZE__ // Unoptimised code calls other functions of the streams, which commit.
    WORK(std::ostringstream text; text << TEXT << true << short(1) << std::endl; text.put('x').write(TEXT, 2).flush(); addText(text.str().c_str())),
    WORK(std::ostringstream text(line); text << 1.5L; addText(text.str().c_str())),
    WORK(std::istringstream text(line); add(text.get(), text.peek()), text.ignore(), text >> std::ws >> line, addText(line.c_str())),
    WORK(std::stringstream text(line + "\n"); std::getline(text, line, 'l'), text.clear(), addText(line.c_str())),
    WORK(streamThrough(1)),
    WORK(streamThrough(1U)),
    WORK(streamThrough(1L)),
    WORK(streamThrough(1UL)),
    WORK(streamThrough(1LL)),
    WORK(streamThrough(1ULL)),
    WORK(streamThrough(1.5F)),
    WORK(streamThrough(1.5)),
#endif
    {},
};
// NOLINTEND
