//! Starts a bundle's program with no privileges, under Landlock and seccomp, and in namespaces of its own
//! where the machine allows them. Landlock and seccomp are enough by themselves. Namespaces also hide
//! which files exist outside.

use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use landlock::{
    ABI, Access, AccessFs, AccessNet, BitFlags, CompatLevel, Compatible, PathBeneath, PathFd,
    Ruleset, RulesetAttr, RulesetCreatedAttr, Scope,
};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CapabilitySet, CapabilitySets};

use super::cache::{Unpacked, inside};
use super::child::{Child, CommandLine};
use super::filters;
use super::jail::{DEVICES, Namespaces};
use crate::Error;
use crate::bundle::{LIBRARIES, LOADER, Manifest, REPLAY_LIBRARY};

/// A table of this many descriptors takes 8 KB.
const RESERVED_DESCRIPTORS: u64 = 1024;
/// Start-up may raise its own limit on the stack this far.
pub const STACK_BYTES_MAX: u64 = 1 << 30;
pub const STACK_BYTES: u64 = 8 << 20;
/// Each limit, and how far start-up may raise it where the agent's own allows.
const LIMITS: [(Resource, u64, u64); 6] = [
    (Resource::Core, 0, 0),
    (Resource::Memlock, 0, 0),
    (Resource::Stack, STACK_BYTES, STACK_BYTES_MAX),
    // The server has 1,024, and the replay library keeps its own above those. It raises the limit, because it can
    // send no descriptor while its user has more than that in flight, anywhere on the machine.
    (Resource::Nofile, 2048, 1 << 16),
    // Every file that the server writes is in memory.
    (Resource::Fsize, 256 << 20, 256 << 20),
    // Pending signals count against the user, whom the sandbox shares with the agent.
    (Resource::Sigpending, 4096, 4096),
];

/// Makes Landlock rules that allow only reading the bundle, and with `start_up` also running it and
/// reading `/proc`. A replay must not read `/proc`, which describes the agent too.
pub fn landlock_rules(root: &Path, start_up: bool) -> Result<OwnedFd, Error> {
    let read = AccessFs::ReadFile | AccessFs::ReadDir;
    let mut allowed: Vec<(&Path, BitFlags<AccessFs>)> = vec![(root, read)];
    allowed.extend(DEVICES.map(|it| (Path::new(it), AccessFs::ReadFile | AccessFs::WriteFile)));
    if start_up {
        allowed.extend([(root, AccessFs::Execute.into()), (Path::new("/proc"), read)]);
    }
    let create = || -> Result<Option<OwnedFd>, Box<dyn std::error::Error>> {
        let mut rules = Ruleset::default()
            .set_compatibility(CompatLevel::HardRequirement)
            .handle_access(AccessFs::from_all(ABI::V1))?
            // Seccomp already refuses all that later versions of Landlock add.
            .set_compatibility(CompatLevel::BestEffort)
            .handle_access(AccessFs::from_all(ABI::V6))?
            .handle_access(AccessNet::from_all(ABI::V6))?
            .scope(Scope::from_all(ABI::V6))?
            .create()?;
        for (path, access) in allowed {
            rules = rules.add_rule(PathBeneath::new(PathFd::new(path)?, access))?;
        }
        Ok(rules.into())
    };
    let needs =
        "it needs Landlock, which is in Linux 5.13 and later, and may be off or filtered out";
    match create() {
        Ok(rules) => rules.ok_or_else(|| Error::Unconfined(needs.into())),
        Err(cause) => Err(Error::Unconfined(format!("{needs} ({cause})"))),
    }
}

/// Moves the calling thread into the lowest real-time class, or out of it. It keeps its niceness.
#[expect(unsafe_code)]
pub fn set_real_time(is_on: bool) -> io::Result<()> {
    let policy = if is_on { libc::SCHED_RR } else { libc::SCHED_OTHER };
    // SAFETY: The kernel's `sched_param` is one integer, and it outlives the call.
    let outcome =
        unsafe { libc::syscall(libc::SYS_sched_setscheduler, 0, policy, &i32::from(is_on)) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Enlarges the process's table of descriptors to what a search needs. Call it before there is a second thread.
///
/// Each time that a shared table doubles, no thread can open anything until every core has passed through the scheduler.
/// That takes tens of milliseconds, and a first search would do it three times.
pub fn reserve_descriptors() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    let last = limit.unwrap_or(u64::MAX).clamp(1, RESERVED_DESCRIPTORS) - 1;
    _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last as i32);
}

fn check_platform() -> Result<(), Error> {
    if !cfg!(target_arch = "x86_64") {
        return Err(Error::Unconfined("only x86-64 is supported".into()));
    }
    if !Path::new("/proc/thread-self/children").exists() {
        let needs = "it needs /proc, and a kernel with CONFIG_CHECKPOINT_RESTORE";
        return Err(Error::Unconfined(needs.into()));
    }
    Ok(())
}

/// Tries what a replay needs of this machine, with no build. Builds are unpacked into `cache`.
pub fn check_machine(cache: &Path) -> Result<(), Error> {
    let lacks = |what: &str| Err(Error::Unconfined(format!("it needs {what}")));
    check_platform()?;
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    if release.split(['.', '-']).map_while(|it| it.parse::<u32>().ok()).lt([5, 14]) {
        return lacks("Linux 5.14 or later");
    }
    let mount = cache.ancestors().find_map(|it| rustix::fs::statvfs(it).ok());
    if mount.is_some_and(|it| it.f_flag.contains(rustix::fs::StatVfsMountFlags::NOEXEC)) {
        return lacks(&format!("to run programs in {}, which is mounted noexec", cache.display()));
    }
    let rules = landlock_rules(Path::new("/"), true)?;
    let code = (libc::BPF_RET | libc::BPF_K) as u16;
    let mut allow = libc::sock_filter { code, jt: 0, jf: 0, k: libc::SECCOMP_RET_ALLOW };
    let filter = libc::sock_fprog { len: 1, filter: &raw mut allow };
    let mut need = "to start a process";
    #[expect(unsafe_code)]
    let confine = || {
        need = "hard limits of 2,048 descriptors, 8 MiB of stack, 256 MiB for a file and 4,096 signals";
        drop_privileges(false)?;
        need = "Landlock, and seccomp's user notification, which a container may filter out or use itself";
        let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
        // SAFETY: The only pointer is to a filter that outlives the call.
        let failed = unsafe {
            libc::syscall(libc::SYS_landlock_restrict_self, rules.as_raw_fd(), 0) != 0
                || libc::syscall(libc::SYS_seccomp, mode, flags, &filter) < 0
        };
        if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
    };
    // SAFETY: `confine` only makes system calls.
    #[expect(unsafe_code)]
    unsafe { Child::start(confine) }.map(drop).or_else(|cause| lacks(&format!("{need} ({cause})")))
}

/// Starts the program, with `channel` as its input. `output` takes what it prints.
pub fn spawn(
    manifest: &Manifest,
    unpacked: &Unpacked,
    namespaces: &Namespaces,
    channel: OwnedFd,
    output: OwnedFd,
) -> Result<Child, Error> {
    check_platform()?;
    let command = command_line(manifest.entry_point(), &unpacked.root)?;
    let root =
        CString::new(unpacked.root.as_os_str().as_encoded_bytes()).map_err(io::Error::from)?;
    let rules = landlock_rules(&unpacked.root, true)?;
    let filter = filters::start_up().map_err(io::Error::other)?;
    let is_root = rustix::process::getuid().is_root() || rustix::process::geteuid().is_root();
    let confine = || {
        rustix::process::setpgid(None, None)?;
        // When memory runs out, the kernel should end the sandbox before the agent or a live server.
        _ = rustix::fs::open(c"/proc/self/oom_score_adj", OFlags::WRONLY, Mode::empty())
            .and_then(|score| rustix::io::write(score, b"1000"));
        _ = namespaces.enter();
        rustix::process::chdir(&root)?;
        drop_privileges(is_root)?;
        // SAFETY: No call takes a pointer. `close_range` keeps the agent's descriptors from the program.
        #[expect(unsafe_code)]
        let failed = unsafe {
            (0..)
                .zip([&channel, &output, &output])
                .any(|(at, it)| libc::dup2(it.as_raw_fd(), at) < 0)
                || libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) != 0
                || libc::syscall(libc::SYS_landlock_restrict_self, rules.as_raw_fd(), 0) != 0
        };
        if failed || seccompiler::apply_filter(&filter).is_err() {
            return Err(io::Error::last_os_error());
        }
        Err(command.run())
    };
    // SAFETY: `confine` only makes system calls.
    #[expect(unsafe_code)]
    unsafe { Child::start(confine) }.map_err(|cause| {
        Error::Unconfined(format!(
            "cannot start {} under seccomp and Landlock, with 2,048 descriptors: {cause}",
            inside(&unpacked.root, LOADER).display()
        ))
    })
}

fn command_line((command, program): (&[String], &str), root: &Path) -> io::Result<CommandLine> {
    let paths = [LOADER, LIBRARIES, program].map(|path| inside(root, path));
    let [loader, libraries, program] = paths.each_ref().map(|it| it.as_os_str().as_encoded_bytes());
    // The loader splits this option at spaces, so the library is named from the working folder.
    let library = format!(".{REPLAY_LIBRARY}");
    let loading = [
        loader,
        b"--inhibit-cache",
        b"--library-path",
        libraries,
        b"--preload",
        library.as_bytes(),
    ];
    let naming = [b"--argv0", command[0].as_bytes(), program];
    let arguments = command[1..].iter().map(String::as_bytes);
    CommandLine::new(loading.into_iter().chain(naming).chain(arguments))
}

fn drop_privileges(is_root: bool) -> io::Result<()> {
    _ = set_real_time(false);
    for (resource, limit, raised) in LIMITS {
        let maximum = getrlimit(resource).maximum.unwrap_or(u64::MAX).clamp(limit, raised);
        setrlimit(resource, Rlimit { current: Some(limit), maximum: Some(maximum) })?;
    }
    // Any other user keeps only its ambient capabilities across `exec`, and the unit forbids `capset`.
    if is_root {
        let none = CapabilitySet::empty();
        let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
        rustix::thread::set_capabilities(None, sets)?;
    }
    rustix::thread::clear_ambient_capability_set()?;
    Ok(rustix::thread::set_no_new_privs(true)?)
}
