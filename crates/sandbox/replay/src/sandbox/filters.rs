//! The seccomp filters. The first holds from before the program starts, and each replay adds the second.
//!
//! Nothing here lets a process make a network socket, change a file's metadata, take a lock, or reach
//! another process. The replay library imitates those calls for the server.

use std::collections::BTreeMap;

use libc::*;
use seccompiler::SeccompCmpArgLen::{Dword, Qword};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule, TargetArch,
};

use super::ranges::answering;

#[rustfmt::skip]
const ALLOWED: &[c_long] = &[
    // Descriptors that the process already has.
    SYS_read, SYS_write, SYS_readv, SYS_writev, SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev,
    SYS_preadv2, SYS_pwritev2, SYS_sendfile, SYS_splice, SYS_tee, SYS_lseek, SYS_ftruncate, SYS_fallocate,
    SYS_fstat, SYS_getdents64, SYS_close, SYS_close_range, SYS_dup, SYS_dup2, SYS_dup3, SYS_sendto,
    SYS_sendmsg, SYS_sendmmsg, SYS_recvfrom, SYS_recvmsg, SYS_shutdown, SYS_copy_file_range,
    // Paths. Landlock decides which can be opened.
    SYS_newfstatat, SYS_readlinkat, SYS_access, SYS_getcwd, SYS_umask,
    // Waiting.
    SYS_epoll_create, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait, SYS_ppoll, SYS_pselect6, SYS_pipe,
    SYS_pipe2, SYS_eventfd, SYS_eventfd2, SYS_signalfd4, SYS_futex, SYS_sched_yield, SYS_wait4, SYS_waitid,
    // Memory.
    SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_msync, SYS_brk,
    // The process itself.
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending, SYS_rt_sigtimedwait,
    SYS_sigaltstack, SYS_restart_syscall, SYS_arch_prctl, SYS_set_tid_address, SYS_set_robust_list, SYS_rseq,
    SYS_getpid, SYS_gettid, SYS_getrandom, SYS_clock_getres, SYS_sched_getaffinity, SYS_exit, SYS_exit_group,
    SYS_sched_get_priority_min, SYS_sched_get_priority_max,
];

/// Start-up may make these calls freely. In a replay, each waits for the supervisor's consent.
#[rustfmt::skip]
const SUPERVISED: &[c_long] = &[
    SYS_clone, SYS_kill, SYS_tgkill, SYS_memfd_create, SYS_execve, SYS_prctl, SYS_setpgid, SYS_setrlimit,
    SYS_seccomp, SYS_landlock_restrict_self, SYS_get_robust_list,
];

/// Flags with which a child would leave its namespaces or its place in the tree of processes, or hold its
/// parent in a wait that does not look like sleep.
const ESCAPING_CLONE: c_int = CLONE_NEWUSER
    | CLONE_NEWNS
    | CLONE_NEWPID
    | CLONE_NEWNET
    | CLONE_NEWIPC
    | CLONE_NEWUTS
    | CLONE_NEWCGROUP
    | CLONE_PARENT
    | CLONE_VFORK
    | CLONE_PIDFD;

/// Allows a call if the bits of `mask` in one argument have one of these values.
fn one_of(argument: u8, mask: c_int, values: &[c_int]) -> Result<Vec<SeccompRule>, BackendError> {
    let rule = |value: &c_int| {
        let test = SeccompCmpOp::MaskedEq((mask as u32).into());
        SeccompRule::new(vec![SeccompCondition::new(
            argument,
            Dword,
            test,
            (*value as u32).into(),
        )?])
    };
    values.iter().map(rule).collect()
}

/// Whether this call can fail for a replay, if only with some arguments, because of the sandbox.
pub fn may_refuse(call: c_long) -> bool {
    !ALLOWED.contains(&call) && call != SYS_memfd_create
}

/// Any other call fails with `ENOSYS`.
pub fn start_up() -> Result<BpfProgram, BackendError> {
    let is_zero = |argument| SeccompCondition::new(argument, Qword, SeccompCmpOp::Eq, 0);
    let is_unix = SeccompCondition::new(0, Dword, SeccompCmpOp::Eq, AF_UNIX as u64)?;
    let pair_of = |kind: c_int| {
        let kind = SeccompCondition::new(1, Dword, SeccompCmpOp::MaskedEq(0xf), kind as u64)?;
        SeccompRule::new(vec![is_unix.clone(), kind])
    };
    let rules = BTreeMap::from([
        (SYS_clone, one_of(0, ESCAPING_CLONE, &[0])?),
        // Before Linux 6.2, Landlock does not stop an open from truncating.
        (SYS_openat, one_of(2, O_TRUNC | O_CREAT | O_PATH, &[0])?),
        (
            SYS_fcntl,
            one_of(1, !0, &[F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL])?,
        ),
        (SYS_ioctl, one_of(1, !0, &[FIONBIO as c_int, FIONREAD as c_int, FIOCLEX as c_int])?),
        // A pair of datagram sockets could send to any path.
        (SYS_socketpair, vec![pair_of(SOCK_STREAM)?, pair_of(SOCK_SEQPACKET)?]),
        (SYS_prlimit64, vec![SeccompRule::new(vec![is_zero(0)?, is_zero(2)?])?]),
    ]);
    let calls = ALLOWED.iter().chain(SUPERVISED).copied();
    let free = answering(calls.filter(|call| !rules.contains_key(call)), SECCOMP_RET_ALLOW);
    let refused = SeccompAction::Errno(ENOSYS as u32);
    let rest = SeccompFilter::new(rules, refused, SeccompAction::Allow, TargetArch::x86_64)?;
    Ok([free, rest.try_into()?].concat())
}

pub fn replay() -> Result<BpfProgram, BackendError> {
    let supervised = answering(SUPERVISED.iter().copied(), SECCOMP_RET_USER_NOTIF);
    let (allowed, unused) = (SeccompAction::Allow, SeccompAction::Trap);
    let rest = SeccompFilter::new(BTreeMap::new(), allowed, unused, TargetArch::x86_64)?;
    Ok([supervised, rest.try_into()?].concat())
}
