//! Lets the two threads that arm a server run as soon as they wake, on a machine that is busy.

use rustix::process::getpriority_process;

const NICENESS_DECREASE: i32 = 10;
/// Since Linux 6.12, a thread that asks for a short slice is run sooner. That needs no privilege.
const SLICE_NS: u64 = 100_000;

/// Raises the calling thread's priority as far as the system permits. Threads and processes that it
/// starts do not inherit that, so a replay gains nothing.
#[expect(unsafe_code)]
pub fn wake_promptly() {
    let usual = getpriority_process(None).unwrap_or(0);
    for niceness in [usual, usual - NICENESS_DECREASE] {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
            sched_nice: niceness,
            sched_priority: 0,
            sched_runtime: SLICE_NS,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: The kernel only reads the structure, whose size it is told.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

/// Whether seccomp restricts the calling thread.
#[expect(unsafe_code)]
pub fn has_call_filter() -> bool {
    // SAFETY: This request takes no argument, and changes nothing.
    unsafe { libc::prctl(libc::PR_GET_SECCOMP) != 0 }
}
