//! Answers the system calls that a replay may make only with the supervisor's consent.
//!
//! The kernel's own limit on processes counts the whole user, and exempts root, so the supervisor counts
//! instead. Each answer depends only on the call's registers, which the replay cannot change meanwhile.

use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, OwnedFd};

use super::tasks::Tasks;
use super::watch::Stop;

/// The most threads and processes that a replay may have at once, and may make in all.
const THREADS_MAX: usize = 256;
const CLONES_MAX: u32 = 4096;
/// To count the threads costs more than to make one, so a replay may make this many in any case.
const UNCOUNTED_CLONES: u32 = 16;
/// The most files that a replay may make.
const FILES_MAX: u32 = 1024;

pub struct Consent {
    pub listener: OwnedFd,
    /// The processes to which the replay has sent a signal that may end them, other than by `abort`.
    pub signalled: BTreeSet<i32>,
    pub clones: u32,
    files: u32,
    /// How many more processes a rewinder's trial may have, itself included. It has no way to take back what others do.
    processes_left: Option<u32>,
}

impl Consent {
    pub fn new(listener: OwnedFd) -> Self {
        Self { listener, signalled: BTreeSet::new(), clones: 0, files: 0, processes_left: None }
    }

    /// Starts to count afresh, for a rewinder's next trial.
    pub fn for_one_trial(self) -> Self {
        Self { processes_left: Some(1), ..Self::new(self.listener) }
    }

    /// Answers one call. The listener must be readable.
    #[expect(unsafe_code)]
    pub fn answer(&mut self, tasks: &mut Tasks) -> Result<(), Stop> {
        let listener = self.listener.as_raw_fd();
        // SAFETY: The structure holds only integers, and the kernel requires it to be zeroed.
        let mut call: libc::seccomp_notif = unsafe { std::mem::zeroed() };
        // SAFETY: This request writes one such structure.
        if unsafe { libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call) } != 0 {
            return Ok(());
        }
        let (flags, error) = match self.allows(&call, tasks)? {
            true => (libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32, 0),
            false => (0, -libc::EPERM),
        };
        let answer = libc::seccomp_notif_resp { id: call.id, val: 0, error, flags };
        // SAFETY: This request reads one such structure.
        unsafe { libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
        Ok(())
    }

    /// A limit ends the replay, since an error would lead it where no server goes.
    fn allows(&mut self, notice: &libc::seccomp_notif, tasks: &mut Tasks) -> Result<bool, Stop> {
        let (call, arguments) = (libc::c_long::from(notice.data.nr), notice.data.args);
        let is_over = match call {
            libc::SYS_clone => {
                if let Some(left) = &mut self.processes_left
                    && arguments[0] & libc::CLONE_THREAD as u64 == 0
                {
                    *left = left.checked_sub(1).ok_or(std::io::Error::other("it forks"))?;
                }
                tasks.expect_more();
                self.clones += 1;
                let is_crowded =
                    self.clones > UNCOUNTED_CLONES && tasks.thread_count() >= THREADS_MAX;
                self.clones > CLONES_MAX || is_crowded
            }
            libc::SYS_memfd_create => {
                self.files += 1;
                self.files > FILES_MAX
            }
            libc::SYS_kill | libc::SYS_tgkill => {
                tasks.expect_more();
                let target = arguments[0] as i32;
                let signal = arguments[if call == libc::SYS_kill { 1 } else { 2 }] as i32;
                let is_own = tasks.processes().contains(&target);
                if is_own {
                    tasks.note_signal(notice.pid as i32, target, signal);
                }
                self.signalled.extend(
                    (is_own && ![0, libc::SIGSTOP, libc::SIGCONT, libc::SIGABRT].contains(&signal))
                        .then_some(target),
                );
                return Ok(is_own);
            }
            _ => return Ok(false),
        };
        if is_over { Err(Stop::OverBudget) } else { Ok(true) }
    }
}
