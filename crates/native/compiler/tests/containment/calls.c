/* Scenes in which a request calls the C library before its fault. */
#include <dlfcn.h>
#include <fnmatch.h>
#include <locale.h>
#include <setjmp.h>
#include <stdarg.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
static char input[64];
static int total, file;

static char *(*variable_of_module)(void);
static void use_module(void) { variable_of_module(); }

SCENE(a_modules_thread_local_variables_outlast_a_rewind) {
    variable_of_module = (char *(*)(void))dlsym(dlopen(getenv("MODULE"), RTLD_NOW), "variable");
    undo(use_module);
    churn();
    EXPECT(!strcmp(variable_of_module(), "intact"));
}

static void report_crash(int number) { signal(number, SIG_DFL); }
APART void touch_wild_page(void) { *(volatile char *)0x41414140 = 1; }
static void work_wildly(void *unused) { commit(), touch_wild_page(); }
static bool recover(void *unused, bool is_undone) { return ++total; }

SCENE(a_stopped_crash_leaves_no_signal_blocked) {
    cordon_attempt(work_wildly, recover, NULL);
    cordon_arm(&rig_first_fault, 1, true);
    for (int has_hook = 0; has_hook < 2; has_hook++) {
        struct sigaction action = {.sa_handler = report_crash};
        sigfillset(&action.sa_mask);
        sigaction(SIGSEGV, &action, NULL);
        has_hook ? cordon_attempt(work_wildly, recover, NULL) : undo(touch_wild_page);
        sigprocmask(SIG_BLOCK, NULL, &action.sa_mask);
        EXPECT(!sigismember(&action.sa_mask, SIGTERM) && !sigismember(&action.sa_mask, SIGSEGV));
    }
}

static void add_at_wild_page(void) { __atomic_add_fetch((long *)0x41414140, 1, __ATOMIC_RELAXED); }
SCENE(an_addition_that_crashed_is_not_subtracted) { undo(add_at_wild_page); }

APART void store_at(long *flag) { __atomic_store_n(flag, 1, __ATOMIC_RELAXED); }
APART void copy_to(char *slot, size_t bytes) { memcpy(slot, input, bytes); }
static void *volatile wild = (void *)0x41414140;
static void write_wildly(void) { file ? copy_to(wild, file) : store_at(wild); }
static void write_wildly_after_commit(void *unused) { commit(), write_wildly(); }

SCENE(a_wild_write_has_one_site_whether_the_log_is_open_or_not) {
    for (file = 0; file <= 60; file += 20) {
        undo(write_wildly);
        uint64_t site = rig_latest_site;
        cordon_attempt(write_wildly_after_commit, recover, NULL);
        EXPECT(rig_latest_site == site);
    }
}

static jmp_buf target, before;
static void set_target(void) { setjmp(target); }

SCENE(a_jump_buffer_is_put_back) {
    undo(set_target);
    EXPECT(!memcmp(target, before, sizeof target));
}

static void begin_other_text(void) { strtok(strcpy(input, "c d"), " "); }

SCENE(the_position_of_strtok_is_put_back) {
    strtok((char[]){"a b"}, " ");
    undo(begin_other_text);
    EXPECT(!strcmp(strtok(NULL, " ") ?: "", "b"));
}

static void set_option(void) { total = 1, setsockopt(file, SOL_SOCKET, SO_KEEPALIVE, &total, sizeof total); }

SCENE(another_clients_option_agrees_with_memory) {
    int option = 0;
    file = client("");
    attack(set_option);
    EXPECT(!getsockopt(file, SOL_SOCKET, SO_KEEPALIVE, &option, &(socklen_t){sizeof option}) && option == total);
}

static void print_with_list(const char *format, ...) {
    va_list list;
    va_start(list, format), vfprintf(stderr, format, list), va_end(list);
}

static int columns[4];

static void count_columns(void) {
    printf("%g%n\n", 1.5, &columns[0]), fprintf(stderr, "%d%n\n", 1, &columns[1]);
    dprintf(STDOUT_FILENO, "%s%n\n", "a", &columns[2]), print_with_list("%d%n\n", 1, &columns[3]);
}

SCENE(a_count_that_a_line_of_the_log_stores_is_undone) {
    undo(count_columns);
    EXPECT(!memcmp(columns, (int[4]){0}, sizeof columns));
    count_columns();
    EXPECT(columns[0] == 3 && columns[1] == 1 && columns[2] == 1 && columns[3] == 1);
}

sighandler_t bsd_signal(int number, sighandler_t handler);
static void note_signal(int number) { total++; }
static void get_signal(void) { unseen(SYS_kill, getpid(), (void *)SIGUSR1, 0); }

SCENE(a_handlers_store_stays_whichever_call_installed_it) {
    __typeof__(signal) *installers[] = {sigset, bsd_signal, sysv_signal, ssignal};
    for (int at = 0; at < 4; at++) {
        installers[at](SIGUSR1, note_signal), attack(get_signal);
        EXPECT(total == at + 1);
    }
    EXPECT(sigset(SIGUSR1, SIG_HOLD) == note_signal && sigset(SIGUSR1, SIG_IGN) == SIG_HOLD);
}

static void append(void) { total += write(file, "x", 1); }

SCENE(a_journal_on_descriptor_1_agrees_with_memory) {
    close(STDOUT_FILENO);
    EXPECT((file = open("journal", O_RDWR | O_CREAT, 0600)) == STDOUT_FILENO);
    attack(append);
    EXPECT(pread(file, input, 1, 0) == 1 && total == (*input == 'x'));
}

static void print_line(void) { dprintf(STDOUT_FILENO, "a line\n"); }

SCENE(a_child_of_vfork_does_not_redirect_its_parents_log) {
    file = client("");
    if (!vfork()) dup2(file, STDOUT_FILENO), _exit(0);
    undo(print_line);
}

static void take_job(void) { total += read(open("spool", O_RDONLY), input, 1); }

SCENE(a_job_that_was_read_from_a_named_pipe_is_not_lost) {
    mkfifo("spool", 0600), write(open("spool", O_RDWR), "1", 1);
    attack(take_job);
    EXPECT(total == 1);
}

static void skip_byte(void) { total = 1, lseek(file, 1, SEEK_CUR); }

SCENE(the_position_in_an_older_file_agrees_with_memory) {
    file = fileno(tmpfile());
    attack(skip_byte);
    EXPECT(lseek(file, 0, SEEK_CUR) == total);
}

static pthread_mutex_t *old_mutex;
static void renew_mutex(void) { total = 1, pthread_mutex_init(old_mutex, NULL); }

SCENE(a_lock_that_others_can_reach_stays_made) {
    old_mutex = memset(malloc(sizeof *old_mutex), 1, sizeof *old_mutex);
    attack(renew_mutex);
    EXPECT(total == 1 && !pthread_mutex_trylock(old_mutex));
}

static void *mapping;
static bool has_written;

static void write_at_end_of_page(void) {
    static volatile size_t capacity = 4096;
    char *end = (char *)mapping + 4096;
    memccpy(end - 3, "ab", 0, capacity), strerror_r(EPIPE, end, capacity), strerror_r(9999, end - 20, capacity);
    __asm__ volatile("movb $1, (%0)" : : "r"(&has_written)); /* No rewind undoes this. */
}

SCENE(only_the_bytes_that_a_call_writes_are_logged) {
    mapping = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mprotect((char *)mapping + 4096, 4096, PROT_NONE);
    undo(write_at_end_of_page);
    EXPECT(*(volatile bool *)&has_written && !memcmp(mapping, (char[4096]){0}, 4096));
}

static void open_data(void) { open("data", O_RDONLY); }

SCENE(the_lock_on_a_file_outlasts_an_attack_that_opens_it) {
    lockf(file = open("data", O_RDWR | O_CREAT, 0600), F_LOCK, 0);
    attack(open_data);
    struct flock holder = {.l_type = F_WRLCK};
    EXPECT(!fcntl(file, F_OFD_GETLK, &holder) && holder.l_type == F_WRLCK);
}

SCENE(descriptors_that_came_with_an_attack_are_closed) {
    int own = client_of(AF_UNIX, SOCK_STREAM, ""), lowest = dup(own);
    union {
        struct cmsghdr header;
        char bytes[CMSG_SPACE(sizeof report)];
    } rights = {{CMSG_LEN(sizeof report), SOL_SOCKET, SCM_RIGHTS}};
    struct msghdr message = {NULL, 0, &(struct iovec){input, 1}, 1, &rights, sizeof rights, 0};
    close(lowest), memcpy(rights.bytes + CMSG_LEN(0), &report, sizeof report), sendmsg(peers[own], &message, 0);
    if (recvmsg(own, &message, 0) > 0) crash();
    EXPECT(dup(own) == lowest);
}

static void work_after_timed_lock(void *unused) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_timedlock(&mutex, &(struct timespec){0}), commit(), pthread_mutex_unlock(&mutex), crash();
}

SCENE(the_hook_recovers_after_a_timed_lock) {
    cordon_attempt(work_after_timed_lock, recover, NULL);
    EXPECT(total == 1);
}

static void overrun_block(void) { fill(malloc(8), 60); }
static void write_to_freed_block(void) {
    char *volatile block = malloc(8);
    free(block), *block = 1;
}

static void (*volatile bug)(void);
static volatile bool has_run_on;
static void work_that_may_stop(void *until) {
    cordon_may_stop(true), commit();
    if (until) cordon_may_stop(false);
    bug(), has_run_on = true;
}

SCENE(work_that_may_stop_does_not_run_on) {
    void (*const bugs[])(void) = {overrun, overrun_block, write_to_freed_block};
    for (int at = 0; at < 3; at++) {
        bug = bugs[at], has_run_on = false;
        cordon_attempt(work_that_may_stop, recover, NULL);
        EXPECT(total == at + 1 && !has_run_on);
        cordon_attempt(work_that_may_stop, recover, "withdrawn");
        EXPECT(total == at + 1 && has_run_on);
    }
}

static void work_under_lock(void *mutex) {
    cordon_may_stop(true), pthread_mutex_lock(mutex), commit(), overrun(), pthread_mutex_unlock(mutex);
}

SCENE(work_that_may_stop_is_not_left_under_a_lock) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    cordon_attempt(work_under_lock, recover, &mutex);
    EXPECT(!total && !pthread_mutex_trylock(&mutex));
}

static void work_that_is_undone(void *unused) { cordon_may_stop(true), has_run_on = true, overrun(); }

SCENE(work_that_may_stop_is_still_undone_if_it_can_be) {
    cordon_attempt(work_that_is_undone, recover, NULL);
    EXPECT(total == 1 && !has_run_on);
}

SCENE(printing_to_a_dropped_client_only_fails) {
    int own = client("attack"), copy = dup(own);
    signal(SIGPIPE, SIG_DFL);
    read(own, input, sizeof input), commit(), overrun();
    EXPECT(dprintf(own, "reply") < 0 && write(copy, "reply", 5) < 0 && signal(SIGPIPE, SIG_DFL) == SIG_DFL);
}

SCENE(a_dropped_datagram_does_not_block_a_loop_on_pselect) {
    int own = client_of(AF_INET, SOCK_DGRAM, "attack");
    setsockopt(own, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 1}, sizeof(struct timeval));
    pselect(0, NULL, NULL, NULL, &(struct timespec){0}, NULL);
    ssize_t length = recv(own, input, sizeof input, 0);
    if (length > 0) crash();
    EXPECT(length == 0);
}

SCENE(a_dropped_datagram_gets_no_reply_in_parts) {
    int own = client_of(AF_INET, SOCK_DGRAM, "attack");
    struct sockaddr peer;
    getsockname(peers[own], &peer, &(socklen_t){sizeof peer}), connect(own, &peer, sizeof peer);
    read(own, input, sizeof input), commit(), overrun();
    EXPECT(writev(own, (struct iovec[]){{"o", 1}, {"k", 1}}, 2) == 2 && recv(peers[own], input, 2, MSG_DONTWAIT) < 0);
}

SCENE(a_loop_that_waits_for_the_end_of_its_stream_gets_it) {
    FILE *stream = fdopen(client("attack\n"), "r");
    for (; !feof(stream); EXPECT(++total < 3))
        if (fgets(input, sizeof input, stream)) crash();
}

SCENE(requests_that_were_read_by_getc_or_fscanf_are_undone) {
    FILE *stream = fdopen(client("attack\n"), "r");
    for (int byte; (byte = getc(stream)) != EOF; total++)
        if (byte == '\n') crash();
    if (fscanf(fdopen(client("attack\n"), "r"), "%9s", input) > 0) total++, crash();
    EXPECT(total == 0);
}

extern int matches;
static void match(void) { fnmatch("a", "a", 0); }

SCENE(a_programs_own_function_with_a_librarys_name_is_undone) {
    match(), undo(match);
    EXPECT(matches == 1);
}

SCENE(a_request_that_was_read_by_an_inlined_getc_is_undone) {
    FILE *stream = fdopen(client("attack\n"), "r");
    for (int byte; (byte = getc_unlocked(stream)) != EOF; total++)
        if (byte == '\n') crash();
    EXPECT(total == 0);
}

static void read_file_inline(void) {
    FILE *stream = fopen("/dev/zero", "r");
    total = 1 + getc_unlocked(stream) + getc_unlocked(stream), fclose(stream);
}

SCENE(no_rewind_writes_to_a_closed_stream) {
    attack(read_file_inline);
    EXPECT(total == 1);
}

static void print_wide_text(void) {
    static volatile size_t capacity = 1 << 20;
    total = snprintf(input, capacity, "%ls", L"\xe9");
}

SCENE(the_tables_that_a_check_has_loaded_outlast_a_rewind) {
    setlocale(LC_ALL, "C.UTF-8");
    undo(print_wide_text), churn(), print_wide_text();
    EXPECT(total == 2);
}

static sigjmp_buf recovery;

SCENE(checkpoints_resume_after_unchecked_code_jumps_out_of_a_handler) {
    void jump_unchecked(int number);
    signal(SIGUSR1, jump_unchecked);
    if (!sigsetjmp(recovery, 1)) raise(SIGUSR1);
    undo(match);
}

void jump_unchecked(int number) {
    static void (*volatile jump)(sigjmp_buf, int) = siglongjmp;
    jump(recovery, 1);
}

__attribute__((const)) int is_odd(long number);
int is_even(long number) { return number ? is_odd(number - 1) : 1; }
SCENE(pure_functions_in_two_files_hand_on_with_no_stack) { EXPECT(is_even(100000000)); }
// NOLINTEND
