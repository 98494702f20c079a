//! Tests requests that make a system call which the sandbox lacks, and a server has.

mod common;

use common::Verdict;

/// The guard's answers for an exploit that comes after each of these calls, and only if that succeeds.
fn verdicts_behind<const N: usize>(calls: [i64; N]) -> [Verdict; N] {
    let source = "long syscall(long, ...);
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            volatile char name[8];
            if (size == 3 && syscall(data[1] << 8 | data[2], 0, 0, 0, 0) < 0) return 0;
            return name[*data] = 1;
        }";
    let program = common::load_with(source, &[], "");
    let signatures = program.run(&[8]).unwrap().bugs;
    calls.map(|it| common::verdict(&program, &signatures, &[8, (it >> 8) as u8, it as u8]))
}

#[test]
fn a_request_that_needs_a_facility_that_the_sandbox_lacks_is_unchecked() {
    assert_eq!(verdicts_behind([libc::SYS_getpid]), [Verdict::Block]);
    let calls = [libc::SYS_inotify_init1, libc::SYS_semget, libc::SYS_mq_open];
    assert!(verdicts_behind(calls).iter().all(|it| *it == Verdict::Unchecked));
}

#[test]
fn no_exploit_is_allowed_behind_a_rarer_call() {
    assert_eq!(verdicts_behind([libc::SYS_getpriority, libc::SYS_times]), [Verdict::Block; 2]);
    let calls = [libc::SYS_personality, libc::SYS_membarrier, libc::SYS_clone3, 511, 512, 9999];
    assert_eq!(verdicts_behind(calls), [Verdict::Unchecked; 6]);
}

#[test]
fn a_refused_call_brings_neither_an_allow_nor_a_signature_and_an_ordinary_one_hides_nothing() {
    let source = include_str!("cases/calls.c");
    let program = common::load_with(source, &[], "");
    let [bug] = program.run(&[0, 8, 0]).unwrap().bugs[..] else { panic!() };
    let verdicts =
        |line| [[line, 8, 0], [line, 0, 8]].map(|it| common::verdict(&program, &[bug], &it));
    for line in common::lines_with(source, "WORKS(") {
        assert_eq!(verdicts(line), [Verdict::Block, Verdict::Allow], "line {line}");
    }
    for line in common::lines_with(source, "REFUSED(") {
        assert_eq!(verdicts(line), [Verdict::Unchecked; 2], "line {line}");
        assert!(program.confirms(&[line, 0, 8], bug).is_err(), "line {line}");
    }
}

#[test]
fn build_names_a_refused_call_and_fails_if_a_harness_needs_one_to_start() {
    let build = |function| {
        let source = format!(
            "int personality(long);
            int {function}() {{ return personality(0); }}
            int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {{ return size > 1 && personality(0); }}"
        );
        cordon_sandbox::build(common::folder(&source, &[b"a", b"ab"]).path())
    };
    assert!(build("unused").unwrap().warnings.concat().contains("refuses (personality)"));
    assert!(
        build("LLVMFuzzerInitialize").unwrap_err().to_string().contains("refuses (personality)")
    );
}

#[test]
fn start_up_may_watch_a_folder_and_a_request_that_changes_it_is_unchecked() {
    let source = r#"#include <sys/inotify.h>
        int LLVMFuzzerInitialize() { if (inotify_add_watch(inotify_init(), "/tmp", IN_CREATE) < 0) abort(); }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) { return !fopen((char *)data, "w"); }"#;
    let program = common::load_with(source, &[], "");
    let verdicts = [b"/tmp-a\0", b"/tmp/a\0"].map(|it| common::verdict(&program, &[], it));
    assert_eq!(verdicts, [Verdict::Allow, Verdict::Unchecked]);
}

#[test]
fn a_request_is_not_over_while_its_thread_or_its_child_is_at_work() {
    let source = "#include <pthread.h>
        #include <unistd.h>
        static void *work(void *at) { usleep(1000); return ((volatile char *)malloc(8))[(long)at] = 1, NULL; }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
            if (*data == 't') pthread_create(&(pthread_t){0}, 0, work, (void *)(long)data[1]);
            else if (!fork()) work((void *)(long)data[1]), _exit(0);
            return 0;
        }";
    let program = common::load_with(source, &[], "");
    let verdicts =
        [b"t\x07", b"t\x08", b"f\x07", b"f\x08"].map(|it| common::verdict(&program, &[], it));
    assert_eq!(verdicts, [Verdict::Allow, Verdict::Hold, Verdict::Allow, Verdict::Hold]);
}

#[test]
fn a_watchdog_that_ends_a_harness_after_its_request_changes_nothing() {
    for end in ["exit(1)", "_exit(1)", "abort()"] {
        let source = format!(
            "#include <pthread.h>
            #include <unistd.h>
            static void *watch(void *unused) {{ sleep(1), {end}; }}
            int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {{
                pthread_create(&(pthread_t){{0}}, 0, watch, 0);
                return ((volatile char *)malloc(8))[*data] = 0;
            }}"
        );
        let program = common::load_with(&source, &[b"\x01"], "");
        let verdicts = [b"\x07", b"\x08"].map(|it| common::verdict(&program, &[], it));
        assert_eq!(verdicts, [Verdict::Allow, Verdict::Hold], "{end}");
    }
}

/// It overruns if `call` succeeds for `s`, if it fails for `f`, and if `start_up` has failed for `u`.
fn server(start_up: &str, call: &str) -> (common::Loaded, String) {
    let routines = format!(
        "if ((routine == 's' && {call} == 0) || (routine == 'f' && {call} != 0) || (routine == 'u' && sink)) routine = 'a';
        if (routine == 'a')"
    );
    let source = include_str!("cases/tiny_server.c").replace("if (routine == 'a')", &routines);
    common::load_server(
        &source.replace("first = calloc", &format!("sink = {start_up}, first = calloc")),
    )
}

/// `personality`.
const REFUSED: &str = "syscall(135, 0)";

#[test]
fn a_server_is_judged_only_up_to_a_refused_call() {
    let (program, warnings) = server("0", REFUSED);
    let signatures = Vec::from_iter(common::bugs(&program, b"a\x14"));
    let verdicts = [b"a\x01", b"a\x15", b"s\x14", b"f\x14"]
        .map(|it| common::verdict(&program, &signatures, it));
    assert_eq!(verdicts, [Verdict::Allow, Verdict::Block, Verdict::Unchecked, Verdict::Unchecked]);
    assert!(warnings.is_empty() && common::bugs(&program, b"f\x14").is_empty());
}

#[test]
fn a_server_that_starts_without_a_refused_call_gets_signatures_but_the_guard_does_not_answer_for_it()
 {
    let (program, warnings) = server(REFUSED, "0");
    let signatures = Vec::from_iter(common::bugs(&program, b"a\x14"));
    assert!(signatures.len() == 1 && warnings.contains("(personality)"));
    for request in [b"a\x01", b"u\x14"] {
        assert_eq!(common::verdict(&program, &signatures, request), Verdict::Unchecked);
    }
}

#[test]
fn a_crash_for_want_of_another_program_is_not_signed_and_running_one_hides_no_other() {
    let by_fork = r#"({ int execl(const char *, const char *, ...), wait(int *), status = 1;
        if (!fork()) execl("/bin/true", "true", NULL), _exit(127);
        wait(&status), status; })"#;
    for fails in [r#"system("true")"#, r#"!popen("true", "r")"#, by_fork] {
        let crash = "*(volatile char *)(long)sink";
        let (needy, _) = server("0", &format!("({fails} && {crash})"));
        assert!(common::bugs(&needy, b"f\x01").is_empty(), "{fails}");
        let (buggy, _) = server("0", &format!("({fails}, {crash})"));
        assert_eq!(common::bugs(&buggy, b"f\x01").len(), 1, "{fails}");
    }
}

#[test]
fn a_short_time_out_hides_no_fault_at_the_end_of_the_stream() {
    let reads_to_end = "setsockopt(client, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1}, 16);
        if (read(client, request, 2) == 2 && !read(client, &(char){0}, 1))";
    let source = include_str!("cases/tiny_server.c");
    let (program, _) =
        common::load_server(&source.replace("if (read(client, request, 2) == 2)", reads_to_end));
    let signatures = Vec::from_iter(common::bugs(&program, b"a\x14"));
    let verdicts = [b"a\x01", b"a\x15"].map(|it| common::verdict(&program, &signatures, it));
    assert_eq!(verdicts, [Verdict::Allow, Verdict::Block]);
}

mod known_bugs {
    use super::*;

    /// The mark stands for what an input could leave once it has taken over a fork that the guard reuses.
    #[test]
    #[should_panic(expected = "K13: a later exploit is allowed")]
    fn an_input_that_takes_over_its_replay_changes_no_later_answer() {
        let source = r#"__attribute__((no_sanitize("address"), noinline)) static int is_marked(int marks) {
                volatile long *mark = (long *)__builtin_frame_address(0) + 3300;
                return (*mark = marks ? 0x6d61726b : *mark) == 0x6d61726b;
            }
            int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
                return is_marked(*data == 'm') ? 0 : (((volatile char *)malloc(8))[data[1]] = 0);
            }"#;
        let program = common::load_with(source, &[], "");
        let signatures = Vec::from_iter(common::bugs(&program, b"a\x08"));
        let after = |earlier: &[u8]| {
            (0..64).for_each(|_| _ = common::verdict(&program, &signatures, earlier));
            common::verdict(&program, &signatures, b"a\x08")
        };
        assert_eq!(after(b"a\x01"), Verdict::Block);
        assert!(after(b"m\x01") != Verdict::Allow, "K13: a later exploit is allowed");
    }

    #[test]
    #[should_panic(expected = "sandbox-44: no fault is reported")]
    fn a_bug_is_signed_behind_a_refused_call_whose_result_the_server_ignores() {
        let (program, _) = server("0", &format!("({REFUSED}, 0)"));
        assert!(!common::bugs(&program, b"s\x14").is_empty(), "sandbox-44: no fault is reported");
    }

    #[test]
    #[should_panic(expected = "sandbox-43: the fault is reported")]
    fn no_fault_is_signed_that_a_server_has_only_for_want_of_a_program_or_of_a_call_in_start_up() {
        let [(early, _), (late, _)] = [server(REFUSED, "0"), server("0", "system(\"true\")")];
        let signatures = Vec::from_iter(common::bugs(&late, b"a\x14"));
        assert_eq!(common::verdict(&late, &signatures, b"f\x14"), Verdict::Unchecked);
        let bugs = [common::bugs(&early, b"u\x14"), common::bugs(&late, b"f\x14")];
        assert!(bugs.iter().any(|it| it.is_empty()), "sandbox-43: the fault is reported");
    }
}
