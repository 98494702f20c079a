//! Starts processes that borrow the agent's memory until they run a program, as `vfork`'s do.
//!
//! A fork would copy the agent's page tables, and the agent would then fault on each page that it next wrote.

use std::ffi::{CString, c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::{io, ptr};

use rustix::process::{Pid, WaitOptions, waitpid};

const STACK_BYTES: usize = 64 << 10;

/// Dropping this waits for the process to end.
pub struct Child(Pid);

impl Child {
    /// Runs `work` in a new process, with every signal blocked. Returns once that has run a program, or
    /// with the outcome of `work`.
    ///
    /// # Safety
    ///
    /// The process may be killed at any moment, so `work` must not allocate, take a lock or panic.
    #[expect(unsafe_code)]
    pub unsafe fn start(mut work: impl FnMut() -> io::Result<()>) -> io::Result<Self> {
        extern "C" fn enter(work: *mut c_void) -> c_int {
            // SAFETY: This is the pointer that `clone` was given, and its owner is suspended.
            unsafe { (*work.cast::<&mut dyn FnMut()>())() };
            0
        }
        let mut outcome = Ok(());
        let mut work: &mut dyn FnMut() = &mut || outcome = work();
        let mut stack = [MaybeUninit::<u128>::uninit(); STACK_BYTES / size_of::<u128>()];
        let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::SIGCHLD;
        let mask = replace_signal_mask(u64::MAX);
        // SAFETY: This thread is suspended for as long as the child uses the stack and the closure, and no
        // handler of the agent's can run in the child.
        let id = unsafe {
            libc::clone(enter, stack.as_mut_ptr_range().end.cast(), flags, (&raw mut work).cast())
        };
        let child = Pid::from_raw(id.max(0)).map(Self).ok_or_else(io::Error::last_os_error);
        replace_signal_mask(mask);
        outcome.and(child)
    }

    pub fn id(&self) -> i32 {
        self.0.as_raw_pid()
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        _ = rustix::io::retry_on_intr(|| waitpid(Some(self.0), WaitOptions::empty()));
    }
}

/// The C library's function would leave its own signals unblocked.
fn replace_signal_mask(mask: u64) -> u64 {
    let mut before = 0u64;
    // SAFETY: Each pointer is to a mask of the size that is given.
    #[expect(unsafe_code)]
    unsafe {
        libc::syscall(
            libc::SYS_rt_sigprocmask,
            libc::SIG_SETMASK,
            &mask,
            &mut before,
            size_of::<u64>(),
        )
    };
    before
}

/// A command line that can be run without allocating.
pub struct CommandLine {
    _words: Vec<CString>,
    pointers: Vec<*const c_char>,
}

impl CommandLine {
    /// The first word is the program's path.
    pub fn new<'a>(words: impl Iterator<Item = &'a [u8]>) -> io::Result<Self> {
        let words = words.map(CString::new).collect::<Result<Vec<_>, _>>()?;
        let pointers = words.iter().map(|word| word.as_ptr()).chain([ptr::null()]).collect();
        Ok(Self { _words: words, pointers })
    }

    /// Replaces the calling process, and returns only if that fails.
    pub fn run(&self) -> io::Error {
        let environment = [c"HOME=/".as_ptr(), c"PATH=/usr/bin:/bin".as_ptr(), ptr::null()];
        // SAFETY: Both lists hold C strings, and end with a null pointer.
        #[expect(unsafe_code)]
        unsafe {
            // Rust's runtime ignores this signal, and the program would inherit that.
            libc::signal(libc::SIGPIPE, libc::SIG_DFL);
            libc::execve(self.pointers[0], self.pointers.as_ptr(), environment.as_ptr())
        };
        io::Error::last_os_error()
    }
}
