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
    let calls = [libc::SYS_inotify_init1, libc::SYS_shmget, libc::SYS_timer_create];
    assert!(verdicts_behind(calls).iter().all(|it| *it == Verdict::Unchecked));
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "sandbox-43: the exploit is allowed")]
    fn no_exploit_is_allowed_behind_a_rarer_call() {
        let [control, verdict] = verdicts_behind([libc::SYS_getpid, libc::SYS_getpriority]);
        assert_eq!(control, Verdict::Block);
        assert_ne!(verdict, Verdict::Allow, "sandbox-43: the exploit is allowed");
    }
}
