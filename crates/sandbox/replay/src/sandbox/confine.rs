//! Starts a bundle's program with no privileges, under Landlock and seccomp, and in namespaces of its own
//! where the machine allows them. Landlock and seccomp are enough by themselves. Namespaces also hide
//! which files exist outside.

use std::ffi::{CString, OsString};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};

use landlock::{
    ABI, Access, AccessFs, AccessNet, BitFlags, CompatLevel, Compatible, PathBeneath, PathFd,
    Ruleset, RulesetAttr, RulesetCreatedAttr, Scope,
};
use rustix::process::{Resource, Rlimit, setrlimit};
use rustix::thread::{CapabilitySet, CapabilitySets, UnshareFlags};

use super::cache::{Unpacked, inside};
use super::filters;
use crate::Error;
use crate::bundle::{LIBRARIES, LOADER, Launch, REPLAY_LIBRARY};

const DEVICES: [&str; 2] = ["/dev/null", "/dev/zero"];
const LIMITS: [(Resource, u64); 6] = [
    (Resource::Core, 0),
    (Resource::Memlock, 0),
    (Resource::Stack, 8 << 20),
    // The server has 1,024, and the replay library keeps its own above those.
    (Resource::Nofile, 2048),
    // Every file that the server writes is in memory.
    (Resource::Fsize, 256 << 20),
    // Pending signals count against the user, whom the sandbox shares with the agent.
    (Resource::Sigpending, 4096),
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

/// Starts the program, with `channel` as its input. `output` takes what it prints.
pub fn spawn(
    launch: &Launch,
    unpacked: &Unpacked,
    channel: OwnedFd,
    output: OwnedFd,
) -> Result<Child, Error> {
    if !cfg!(target_arch = "x86_64") {
        return Err(Error::Unconfined("only x86-64 is supported".into()));
    }
    if !Path::new("/proc/thread-self/children").exists() {
        let needs = "it needs /proc, and a kernel with CONFIG_CHECKPOINT_RESTORE";
        return Err(Error::Unconfined(needs.into()));
    }
    let path = |path: &str| OsString::from(inside(&unpacked.root, path));
    let mut command = Command::new(path(LOADER));
    command.args(["--inhibit-cache", "--library-path"]).arg(path(LIBRARIES));
    // The loader splits this option at spaces, so the library is named from the working folder.
    command.current_dir(&unpacked.root).arg("--preload").arg(format!(".{REPLAY_LIBRARY}"));
    command.arg("--argv0").arg(&launch.command[0]).arg(path(&launch.program));
    command.args(&launch.command[1..]).env_clear().env("PATH", "/usr/bin:/bin").env("HOME", "/");
    command.stdin(channel).stdout(output.try_clone()?).stderr(output).process_group(0);

    let jail = Jail::prepare(unpacked)?;
    let rules = landlock_rules(&unpacked.root, true)?;
    let filter = filters::start_up().map_err(io::Error::other)?;
    let is_root = rustix::process::getuid().is_root() || rustix::process::geteuid().is_root();
    let confine = move || {
        _ = jail.enter();
        rustix::process::chdir(&jail.root)?;
        drop_privileges(is_root)?;
        // SAFETY: Neither call takes a pointer. The first keeps the agent's descriptors from the program.
        #[expect(unsafe_code)]
        let failed = unsafe {
            libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) != 0
                || libc::syscall(libc::SYS_landlock_restrict_self, rules.as_raw_fd(), 0) != 0
        };
        if failed || seccompiler::apply_filter(&filter).is_err() {
            return Err(io::Error::last_os_error());
        }
        Ok(())
    };
    // SAFETY: `confine` only makes system calls. It neither allocates nor takes a lock.
    #[expect(unsafe_code)]
    unsafe {
        command.pre_exec(confine)
    };
    let child = command.spawn().map_err(|cause| {
        Error::Unconfined(format!(
            "cannot start {} under seccomp and Landlock, with 2,048 descriptors: {cause}",
            inside(&unpacked.root, LOADER).display()
        ))
    })?;
    // When memory runs out, the kernel should end the sandbox before the agent or a live server.
    _ = fs::write(format!("/proc/{}/oom_score_adj", child.id()), "1000");
    Ok(child)
}

fn drop_privileges(is_root: bool) -> io::Result<()> {
    for (resource, limit) in LIMITS {
        setrlimit(resource, Rlimit { current: Some(limit), maximum: Some(limit) })?;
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

/// A root that holds only the bundle, `/proc` and two devices, each at its usual path.
struct Jail {
    folder: CString,
    root: CString,
    mounts: Vec<(CString, CString)>,
}

impl Jail {
    fn prepare(unpacked: &Unpacked) -> io::Result<Self> {
        let text = |path: &Path| CString::new(path.as_os_str().as_encoded_bytes());
        let mut mounts = Vec::new();
        for source in [&unpacked.root, Path::new("/proc")].into_iter().chain(DEVICES.map(Path::new))
        {
            let target = unpacked.jail.join(source.strip_prefix("/").unwrap_or(source));
            if source.is_dir() {
                fs::create_dir_all(&target)?;
            } else {
                fs::create_dir_all(target.parent().unwrap_or(&target))?;
                File::create(&target)?;
            }
            mounts.push((text(source)?, text(&target)?));
        }
        Ok(Self { folder: text(&unpacked.jail)?, root: text(&unpacked.root)?, mounts })
    }

    fn enter(&self) -> io::Result<()> {
        let namespaces = UnshareFlags::NEWUSER
            | UnshareFlags::NEWNS
            | UnshareFlags::NEWNET
            | UnshareFlags::NEWIPC
            | UnshareFlags::NEWUTS;
        // SAFETY: The flags leave the table of descriptors alone, and the process has one thread.
        #[expect(unsafe_code)]
        unsafe {
            rustix::thread::unshare_unsafe(namespaces)?
        };
        for (source, target) in &self.mounts {
            rustix::mount::mount_bind_recursive(source, target)?;
        }
        Ok(rustix::process::chroot(&self.folder)?)
    }
}
