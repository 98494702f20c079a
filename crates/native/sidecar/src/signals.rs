//! Gives the server the dispositions of signals that `cordon run` was started with.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

static SIGPIPE_AT_START: AtomicUsize = AtomicUsize::new(libc::SIG_DFL);

/// Rust ignores SIGPIPE before it calls `main`, so only a constructor can see what the parent chose.
// SAFETY: The function needs nothing of Rust's runtime.
#[expect(unsafe_code)]
#[used]
#[unsafe(link_section = ".init_array")]
static NOTE_AT_START: extern "C" fn() = note_sigpipe;

extern "C" fn note_sigpipe() {
    SIGPIPE_AT_START.store(replace(libc::SIGPIPE, libc::SIG_IGN), Relaxed);
}

#[expect(unsafe_code)]
fn replace(signal: libc::c_int, disposition: libc::sighandler_t) -> libc::sighandler_t {
    // SAFETY: Each caller passes the default, `SIG_IGN`, or what the same signal had before.
    unsafe { libc::signal(signal, disposition) }
}

/// Call this last before the execution, because `Command` resets SIGPIPE.
pub fn restore_sigpipe() {
    replace(libc::SIGPIPE, SIGPIPE_AT_START.load(Relaxed));
}

/// Runs `work`, which waits for a child. The kernel keeps no exit status while SIGCHLD is ignored.
pub fn with_exit_statuses<T>(work: impl FnOnce() -> T) -> T {
    let inherited = replace(libc::SIGCHLD, libc::SIG_DFL);
    let outcome = work();
    replace(libc::SIGCHLD, inherited);
    outcome
}
