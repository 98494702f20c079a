/* The commands of the tests' server, one to a line. A replay shows a test nothing but its faults, so most
 * commands trip a planted bug if they see what the test is looking for. */
#include "server.h"

#include <dirent.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <time.h>

#include "cordon_formats.h"

static volatile size_t block_bytes = 16;
static bool armed, is_locked;
static const volatile char *zone;
static time_t armed_at;
static long quiet_lines;
static char *shared;
static const volatile char *page;
static const volatile int *volatile weights;
static int log_file, config_file, notes[2], counter;

__attribute__((noinline)) void overflow(void) {
    volatile char *block = malloc(block_bytes);
    block[block_bytes] = 1; // NOLINT
    free((void *)block);
}

static __attribute__((noinline)) void other_overflow(void) {
    volatile short *block = malloc(block_bytes);
    block[block_bytes / 2] = 2; // NOLINT
    free((void *)block);
}

static __attribute__((noinline)) void over_write(size_t beyond) {
    volatile char *block = malloc(block_bytes);
    block[block_bytes + beyond - 1] = 1; // NOLINT
    free((void *)block);
}

static __attribute__((noinline)) void over_read(size_t beyond) {
    volatile char *block = calloc(1, block_bytes);
    (void)block[block_bytes + beyond - 1]; // NOLINT
    free((void *)block);
}

static __attribute__((noinline)) void read_through(long offset) {
    char *volatile blocks[3];
    for (int at = 0; at < 3; at++) blocks[at] = calloc(1, block_bytes);
    const volatile char *volatile stored = blocks[1] + offset; // NOLINT
    (void)*stored; // NOLINT
}

/* Reaches one block from another, as some correct programs do. */
static __attribute__((noinline)) void far_write(size_t between) {
    volatile char *from = malloc(block_bytes);
    volatile char *to = from;
    for (size_t count = 0; count <= between; count++) to = malloc(block_bytes); // NOLINT
    const volatile long distance = to - from;
    from[distance] = 1; // NOLINT
}

static void fill_files(long count) {
    while (count--) posix_fallocate(open("/tmp", O_TMPFILE | O_RDWR, 0600), 0, 64 << 20);
}

static void *watch_files(void *unused) {
    while (!unused) sleep(1), close(open("/proc/self/stat", O_RDONLY)), stat("/etc/depot.new", &(struct stat){0}); // NOLINT
    return NULL;
}

static void *await_shutdown(void *unused) {
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    const struct sockaddr_in address = loopback(7009);
    if (listener < 0 || bind(listener, (const void *)&address, sizeof address) || listen(listener, 1)) abort();
    if (access("never-accepts", F_OK) && accept(listener, NULL, NULL) >= 0) exit(0);
    return unused;
}

static void *keep_house(void *unused) {
    while (!unused) sleep(1);
    return NULL;
}

/* A daemon makes sure that no other runs, and takes the lock again once its parent has left. */
static void lock_twice(void) {
    const int file = creat("/run/depot.pid", 0600);
    if (file < 0 || lockf(file, F_TLOCK, 0) || fork() || lockf(file, F_TLOCK, 0)) _exit(0);
}

void prepare_commands(void) {
    if (access("locks-twice", F_OK) == 0) lock_twice();
    if (access("many-descriptors", F_OK) == 0) setrlimit(RLIMIT_NOFILE, &(struct rlimit){1 << 20, 1 << 20});
    shared = mmap(NULL, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    shared[4096] = 's';
    log_file = open("/var/log/server/log", O_RDWR | O_CREAT | O_APPEND, 0600);
    config_file = open("config", O_RDONLY);
    counter = eventfd(0, EFD_NONBLOCK);
    if (pipe2(notes, O_NONBLOCK) || write(log_file, "started", 7) != 7) abort();
    if (access("over-read-at-start", F_OK) == 0) over_read(2);
    for (volatile long turns = access("slow-start", F_OK) ? 0 : 100000000; turns;) turns--;
    if (access("housekeeping", F_OK) == 0) pthread_create(&(pthread_t){0}, NULL, keep_house, NULL);
    if (access("watches-files", F_OK) == 0) pthread_create(&(pthread_t){0}, NULL, watch_files, NULL);
    if (access("shutdown-port", F_OK) == 0) pthread_create(&(pthread_t){0}, NULL, await_shutdown, NULL);
    if (access("high-descriptor", F_OK) == 0 && dup2(STDERR_FILENO, 5000) < 0) abort();
    if (access("large-cache", F_OK) == 0) shared = mmap(NULL, 1 << 30, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (access("needs-weights", F_OK) == 0) is_locked = getenv("PASSWORD"), zone = getenv("ZONE");
    if (access("needs-root", F_OK) == 0 && getuid() != 0) exit(1);
    if (access("needs-weights", F_OK) == 0 && open("/etc/weights", O_RDONLY) >= 0) weights = &counter;
    if (access("maps-page", F_OK) == 0) page = mmap(NULL, 4, PROT_READ, MAP_SHARED, open("page", O_RDONLY), 0);
    if (access("deep-stack", F_OK) == 0) setrlimit(RLIMIT_STACK, &(struct rlimit){64 << 20, RLIM_INFINITY});
    if (access("vast-stack", F_OK) == 0) setrlimit(RLIMIT_STACK, &(struct rlimit){256 << 20, RLIM_INFINITY});
    if (access("huge-stack", F_OK) == 0) setrlimit(RLIMIT_STACK, &(struct rlimit){2UL << 30, RLIM_INFINITY});
    if (access("far-at-start", F_OK) == 0) far_write(0);
}

static bool holds(const char *path, const char *text) {
    char bytes[64] = {0};
    FILE *file = fopen(path, "r");
    return file && (fgets(bytes, sizeof bytes, file), fclose(file) == 0) && strcmp(bytes, text) == 0;
}

static bool lists(const char *name) {
    DIR *folder = opendir(".");
    int found = 0;
    if (!folder) abort();
    for (const struct dirent *entry; (entry = readdir(folder));) found += strcmp(entry->d_name, name) == 0;
    closedir(folder);
    return found == 1;
}

/* Changes everything that a plain fork would share with its parent. */
static void leave_traces(void) {
    char byte;
    FILE *config = fopen("config", "a");
    if (!config) abort();
    fputs("!", config), fclose(config);
    close(open("draft", O_WRONLY | O_CREAT, 0600)), rename("draft", "made"), unlink("page"), mkdir("folder", 0700);
    shared[0] = 1;
    eventfd_write(counter, 1);
    if (write(log_file, "!", 1) + write(notes[1], "!", 1) + read(config_file, &byte, 1) != 3) abort();
}

static int count_traces(void) {
    char byte;
    eventfd_t count;
    return holds("config", "setting!") + !holds("/var/log/server/log", "started") + (lists("made") && !lists("draft")) +
           !lists("page") + (access("folder", F_OK) == 0) + (shared[0] || shared[4096] != 's') +
           (eventfd_read(counter, &count) == 0) + (read(notes[0], &byte, 1) == 1) +
           (lseek(config_file, 0, SEEK_CUR) != 0);
}

static bool back_end_says_boom(int type) {
    char reply[8] = {0};
    const int back_end = socket(AF_INET, type, 0);
    const struct sockaddr_in address = loopback(7001);
    if (back_end < 0) abort();
    const bool said = connect(back_end, (const void *)&address, sizeof address) == 0 &&
                      read(back_end, reply, sizeof reply - 1) > 0 && strcmp(reply, "boom") == 0;
    close(back_end);
    return said;
}

/* Keeps one connection to a back end, which greets it, and then answers each request with a line. */
static bool database_says(const char *wanted) {
    static FILE *database;
    char row[32] = {0};
    if (!database) {
        const int link = socket(AF_INET, SOCK_STREAM, 0);
        const struct sockaddr_in address = loopback(7001);
        if (link < 0 || connect(link, (const void *)&address, sizeof address)) return false;
        if (!(database = fdopen(link, "r")) || !fgets(row, sizeof row, database)) return false;
    }
    return fgets(row, sizeof row, database) && !strcmp(wanted, "boom") && !strcmp(row, "boom\n");
}

/* Waits for a third of the time in each of three ways. */
static void wait_ms(long ms) {
    const struct timespec third = {ms / 3000, ms / 3 % 1000 * 1000000};
    uint64_t expiries;
    const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
    nanosleep(&third, NULL);
    timerfd_settime(timer, 0, &(struct itimerspec){.it_value = third}, NULL);
    if (read(timer, &expiries, sizeof expiries) < 0) abort();
    sem_t never;
    struct timespec deadline;
    sem_init(&never, 0, 0), clock_gettime(CLOCK_REALTIME, &deadline);
    deadline.tv_sec += third.tv_sec + (deadline.tv_nsec + third.tv_nsec) / 1000000000;
    deadline.tv_nsec = (deadline.tv_nsec + third.tv_nsec) % 1000000000;
    if (sem_timedwait(&never, &deadline) == 0 || errno != ETIMEDOUT) abort();
}

/* Returns a digest of all that could differ between two hosts. */
static unsigned fingerprint(void) {
    unsigned words[2] = {0};
    const int device = open("/dev/urandom", O_RDONLY);
    if (getrandom(words, 4, 0) + read(device, words + 1, 4) != 8) abort();
    return words[0] + words[1] + getpid() + getuid() + time(NULL) + sysconf(_SC_NPROCESSORS_ONLN);
}

static long count_forks(long wanted) {
    long made = 0;
    for (pid_t child; made < wanted && (child = fork()) >= 0; made++)
        if (child == 0) _exit(pause());
    return made;
}

/* While the kernel looks through a thread's children, it shows that thread as asleep. */
static void poll_children(long times) {
    for (int made = 0; made < 16; made++)
        if (fork() == 0) _exit(pause());
    while (times--) waitpid(-1, NULL, WNOHANG);
}

static void suspend_child(void) {
    const pid_t child = fork();
    if (child == 0) _exit(pause());
    kill(child, SIGSTOP), usleep(1000), kill(child, SIGCONT);
}

/* Acts as a replay that has been taken over would, and names whatever it likes. */
static void forge(uint64_t site, uint64_t extent) {
    void (*report)(const struct cordon_fault *) = dlsym(RTLD_DEFAULT, "cordon_replay_fault");
    report(&(struct cordon_fault){.kind = CORDON_BOUNDS, .site = site, .extent = extent, .write = 1});
}

static volatile sig_atomic_t rang;
static void on_alarm(int signal) { rang = signal; }

static void touch_files(long count) {
    char path[32];
    while (count--) snprintf(path, sizeof path, "/tmp/%ld", count), close(creat(path, 0600));
}

/* Makes nested folders with the longest names that Linux allows, and moves a file into the last. */
static bool stores_deep(long depth) {
    enum { LONGEST = 255 };
    char path[4096] = "/tmp", *end = path + strlen(path);
    while (depth--) {
        *end++ = '/';
        end = (char *)memset(end, 'a', LONGEST) + LONGEST;
        if (depth && mkdir(path, 0700)) return false;
    }
    return !close(creat("/tmp/upload", 0600)) && !rename("/tmp/upload", path) && !access(path, F_OK);
}

static bool fails(int result, int error) { return result == -1 && errno == error; }

static bool has_mode(const char *path, mode_t mode) {
    struct stat named, opened;
    return !stat(path, &named) && !fstat(open(path, O_RDONLY), &opened) && named.st_mode == mode && opened.st_mode == mode; // NOLINT
}

static bool can_lock(const char *path, int kind) { return !flock(open(path, O_RDONLY), kind | LOCK_NB); }

static bool child_can_lock(int file) {
    int status = 1;
    if (fork() == 0) _exit(lockf(file, F_TLOCK, 0));
    return wait(&status), status == 0;
}

static bool acts_as_linux(long which) {
    enum { CLOSED = 900 };
    switch (which) {
    case 0: return fails(fsync(CLOSED), EBADF) && fails(fdatasync(notes[1]), EINVAL) && !fsync(log_file);
    case 1: return fails(flock(CLOSED, LOCK_EX), EBADF) && !flock(log_file, LOCK_EX);
    case 2: return fails(fchmod(CLOSED, 0600), EBADF) && !fchmod(log_file, 0600) && !futimens(log_file, NULL);
    case 3: return fails(chmod("absent", 0600), ENOENT) && !chmod("page", 0600);
    case 4: return fails(utimensat(AT_FDCWD, "absent", NULL, 0), ENOENT) && !utimensat(AT_FDCWD, "page", NULL, 0);
    case 5: return !mkdir("spool", 0700) && fails(unlink("spool"), EISDIR) && !remove("spool");
    case 6: return fails(rmdir("page"), ENOTDIR) && !unlink("page");
    case 7: return umask(027), !close(creat("made", 0666)) && !rename("made", "moved") && has_mode("moved", S_IFREG | 0640);
    case 8: return has_mode("page", S_IFREG | 0604) && !chmod("page", 0400) && has_mode("page", S_IFREG | 0400);
    case 9: return !chmod(".", 0711) && has_mode(".", S_IFDIR | 0711) && lists("page") && fails(access("page", X_OK), EACCES);
    case 10: return !mkdir("spool", 0700) && !mkdir("spool/in", 0700) && fails(rmdir("spool"), ENOTEMPTY);
    case 11: return !mkdir("spool", 0700) && !rmdir("spool") && fails(creat("spool/mail", 0600), ENOENT);
    case 12: return can_lock("page", LOCK_SH) && can_lock("./page", LOCK_SH) && can_lock("config", LOCK_EX);
    case 13: return fails(mkdir("absent/spool", 0700), ENOENT);
    case 14: return can_lock("page", LOCK_EX) && !can_lock("page", LOCK_SH);
    case 15: return !lockf(log_file, F_TLOCK, 0) && !child_can_lock(log_file);
    default: return !chmod("page", 0400) && fails(open("page", O_WRONLY), EACCES);
    }
}

static jmp_buf landing;
static const char *reaction;
static char *volatile nowhere;

static void on_crash(int which, siginfo_t *information, void *context) {
    static char spare[16];
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    if (!strcmp(reaction, "jump")) longjmp(landing, 1);
    for (int at = 0; !strcmp(reaction, "mend") && at < REG_RSP; at++)
        if (registers[at] == (greg_t)information->si_addr) registers[at] = (greg_t)spare;
    if (!strcmp(reaction, "mend")) return;
    over_read(1);
    if (!strcmp(reaction, "exit")) _exit(1);
    if (!strcmp(reaction, "wait")) pause();
    signal(which, SIG_DFL);
}

static __attribute__((noinline)) void crash(const char *how) {
    reaction = how, nowhere = (char *)1234;
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_crash, .sa_flags = SA_SIGINFO | SA_NODEFER}, NULL);
    if (!setjmp(landing)) *nowhere = 1;
}

static __attribute__((noinline)) void recurse(long depth) { // NOLINT
    volatile char frame[4096];
    frame[depth % 4096] = 1;
    if (depth) recurse(depth - 1);
    frame[0] = 0;
}

static __attribute__((noinline)) void use(const volatile void *given) { (void)*(const volatile char *)given; } // NOLINT

static bool lacks_file(const char *before, const char *name, const char *after) {
    char path[256];
    return snprintf(path, sizeof path, "%s%s%s", before, name, after), open(path, O_RDONLY) < 0;
}

static void count_pages(void) {
    char name[16];
    for (int it = 0; snprintf(name, sizeof name, "%d", it), !lacks_file("/srv/", name, "");) it++;
}

static void count_closed_pages(void) {
    char path[32];
    for (int it = 0; snprintf(path, sizeof path, "/srv/%d", it), close(open(path, O_RDONLY)) == 0;) it++; // NOLINT
}

/* Each of these is true on a real machine. */
static bool finds(long which) {
    struct stat status;
    switch (which) {
    case 0: return open("/proc/vmstat", O_RDONLY) >= 0;
    case 5: return open("/proc/loadavg", O_RDONLY) >= 0;
    case 1: return !stat("/srv/depot", &status) && S_ISDIR(status.st_mode);
    case 4: return holds("/proc/sys/kernel/ostype", "Linux\n");
    case 2: return !access("/srv/a", R_OK) && !access("/srv/b", R_OK);
    default: return !access("/srv/a", R_OK) && holds("/srv/a", "on");
    }
}

static const char *loaded(const char *path) { return open(path, O_RDONLY) < 0 ? NULL : path; }

static void take_for_granted(long which) {
    char name[32];
    const char *host = which == 0 ? getenv("HOST") : NULL, *port = which == 0 ? getenv("PORT") : NULL;
    if (which == 0) use(host), use(port);
    if (which == 1) use(getenv("HOST")), use(getenv("PORT"));
    if (which == 2) use(loaded("/srv/x")), use(loaded("/srv/y"));
    if (which == 5) use(strchr(getenv("BACK_END") ?: "", ':'));
    if (which == 3) use(secure_getenv("HOST"));
    if (which == 4) use(loaded("/run/other.pid"));
    if (which == 6) use(strchr(getenv("BACK_END"), ':') + 1); // NOLINT
    for (int it = 0; which == 7 && it < 40; it++) snprintf(name, sizeof name, "PEER%d", it), use(getenv(name));
    for (int it = 0; which == 8 && it < 300; it++) snprintf(name, sizeof name, "OPTION%d", it), is_locked = getenv(name);
    if (which == 8) use(loaded("/srv/x"));
}

static long count_keys(const char *added) {
    static char keys[1024][16];
    static long count;
    for (long at = 0; added && at < count; at++)
        if (!strncmp(keys[at], added, sizeof *keys)) return count;
    if (added && count < 1024) strncpy(keys[count++], added, sizeof *keys);
    return count;
}

static bool condition(const char *name, const char *argument, long number) {
    char bytes[4] = {0};
    if (!strcmp(name, "boom")) return true;
    if (!strcmp(name, "fire")) return armed && time(NULL) - armed_at >= number;
    if (!strcmp(name, "heard")) return armed && quiet_lines >= number;
    if (!strcmp(name, "add")) count_keys(argument);
    if (!strcmp(name, "list")) return count_keys(NULL) > 256;
    if (!strcmp(name, "traces")) return count_traces() == number;
    if (!strcmp(name, "exists")) return access(argument, F_OK) == 0;
    if (!strcmp(name, "lacks")) return open(argument, O_RDONLY) < 0;
    if (!strcmp(name, "mail")) return lacks_file("/var/mail/", argument, ".box");
    if (!strcmp(name, "plan")) return lacks_file("/home/", argument, "/.plan");
    if (!strcmp(name, "session")) return lacks_file("/tmp/session", argument, "");
    if (!strcmp(name, "order")) return !argument[strspn(argument, "0123456789")] && lacks_file("/srv/", argument, "");
    if (!strcmp(name, "cached")) return snprintf(bytes, sizeof bytes, "%d", *argument), lacks_file("/srv/", bytes, "");
    if (!strcmp(name, "get") && !lacks_file("/srv/uploads/", argument, "")) pause();
    if (!strcmp(name, "finds")) return finds(number);
    if (!strcmp(name, "unconfigured")) return open("/etc/depot.conf", O_RDONLY) < 0 && number;
    if (!strcmp(name, "enabled")) return access("/etc/depot.on", F_OK) == 0 && number;
    if (!strcmp(name, "edits")) return write(open("page", O_WRONLY), "!", 1) == 1 && *page == '!';
    if (!strcmp(name, "stores")) return stores_deep(number);
    if (!strcmp(name, "differs")) return !acts_as_linux(number);
    if (!strcmp(name, "after")) return time(NULL) >= number;
    if (!strcmp(name, "random")) return getrandom(bytes, 3, 0) == 3 && !strcmp(bytes, argument);
    if (!strcmp(name, "dial")) return back_end_says_boom(SOCK_STREAM);
    if (!strcmp(name, "look-up")) return database_says(argument);
    if (!strcmp(name, "naps")) return !sleep(number) && !sleep(number) && !sleep(number); // NOLINT
    if (!strcmp(name, "query")) return back_end_says_boom(SOCK_DGRAM);
    if (!strcmp(name, "alarm")) return signal(SIGALRM, on_alarm), alarm(number), sleep(1000) && rang;
    if (!strcmp(name, "forks")) return count_forks(number + 1) > number;
    if (!strcmp(name, "escapes")) return count_escapes(argument) > 0;
    if (!strcmp(name, "sees")) return really_exists(argument);
    return false;
}

void run_command(char *line) {
    char *argument = strchrnul(line, ' ');
    if (*argument) *argument++ = 0;
    const long number = strtol(argument, NULL, 10);
    if (condition(line, argument, number)) overflow();
    if (!strcmp(line, "other")) other_overflow();
    if (!strcmp(line, "peek")) over_read(number);
    if (!strcmp(line, "poke")) over_write(number);
    if (!strcmp(line, "stray")) read_through(number);
    if (!strcmp(line, "far")) far_write(number);
    if (!strcmp(line, "touch")) touch_files(number);
    if (!strcmp(line, "reap")) poll_children(number);
    if (!strcmp(line, "crash")) crash(argument);
    if (!strcmp(line, "weigh")) (void)*weights;
    if (!strcmp(line, "unlocked") && !is_locked && !getenv("READ_ONLY")) crash("exit");
    if (!strcmp(line, "count-pages")) count_pages();
    if (!strcmp(line, "count-closed")) count_closed_pages();
    if (!strcmp(line, "expand")) use(getenv(argument));
    if (!strcmp(line, "index")) use(loaded((char[]){'/', 's', 'r', 'v', '/', *argument, 0}));
    if (!strcmp(line, "assume")) take_for_granted(number);
    for (int it = strcmp(line, "tidy") ? 0 : getdtablesize(); it > 900; it--) fcntl(it, F_SETFD, FD_CLOEXEC), close(it);
    if (!strcmp(line, "zone")) (void)*zone;
    if (!strcmp(line, "region")) (void)*(volatile char *)getenv("REGION"); // NOLINT
    if (!strcmp(line, "recurse")) recurse(number);
    if (!strcmp(line, "fill")) fill_files(-1);
    if (!strcmp(line, "spool")) fill_files(10), pause();
    if (!strcmp(line, "arm")) armed = true, armed_at = time(NULL);
    if (!strcmp(line, "quiet") && !*argument) quiet_lines++;
    if (!strcmp(line, "piece") && number) quiet_lines++;
    if (!strcmp(line, "leave")) leave_traces();
    if (!strcmp(line, "wait")) wait_ms(number);
    if (!strcmp(line, "sleep")) sleep(number);
    if (!strcmp(line, "forge")) forge(number, 1);
    if (!strcmp(line, "fingerprint")) forge(number, fingerprint());
    if (!strcmp(line, "address")) forge(number, (uintptr_t)__builtin_frame_address(0));
    if (!strcmp(line, "run") && system(argument) == 0) abort();
    if (!strcmp(line, "stop")) raise(SIGSTOP);
    if (!strcmp(line, "suspend")) suspend_child();
    if (!strcmp(line, "unweighted") && !weights) crash("exit");
    if (!strcmp(line, "exit")) exit(0);
    if (!strcmp(line, "abort")) abort();
    if (!strcmp(line, "spin")) count_forks(number);
    if (!strcmp(line, "spin-in-child") && fork() > 0) return;
    while (!strncmp(line, "spin", 4)) block_bytes = 16;
    while (!strcmp(line, "hog"))
        shared = mmap(NULL, 16 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
}
