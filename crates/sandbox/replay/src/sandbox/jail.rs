//! The namespaces of a sandbox, where the machine allows them.

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::thread::{UnshareFlags, move_into_link_name_space};

use super::cache::Unpacked;
use super::child::Child;

pub const DEVICES: [&str; 2] = ["/dev/null", "/dev/zero"];

/// A user namespace, and an empty network namespace inside it. Each sandbox has its own, and keeps them while
/// it is stopped: the kernel makes and destroys a network under locks that the whole machine queues for.
pub struct Network([OwnedFd; 2]);

impl Network {
    pub fn new() -> Option<Self> {
        let mut network = None;
        let make = || {
            unshare(UnshareFlags::NEWUSER | UnshareFlags::NEWNET)?;
            let open =
                |path| rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
            network = Some(Self([open(c"/proc/self/ns/user")?, open(c"/proc/self/ns/net")?]));
            Ok(())
        };
        // SAFETY: `make` only makes system calls.
        #[expect(unsafe_code)]
        drop(unsafe { Child::start(libc::CLONE_FILES, make) });
        network
    }
}

/// A root that holds only the bundle, `/proc` and two devices, each at its usual path.
pub struct Jail<'a> {
    network: &'a Network,
    folder: CString,
    mounts: Vec<(CString, CString)>,
}

impl<'a> Jail<'a> {
    pub fn prepare(unpacked: &Unpacked, network: &'a Network) -> io::Result<Self> {
        let text = |path: &Path| CString::new(path.as_os_str().as_encoded_bytes());
        let mut mounts = Vec::new();
        for source in [&unpacked.root, Path::new("/proc")].into_iter().chain(DEVICES.map(Path::new))
        {
            let target = unpacked.jail.join(source.strip_prefix("/").unwrap_or(source));
            if !target.exists() {
                make_mount_point(source, &target)?;
            }
            mounts.push((text(source)?, text(&target)?));
        }
        Ok(Self { network, folder: text(&unpacked.jail)?, mounts })
    }

    pub fn enter(&self) -> io::Result<()> {
        for namespace in &self.network.0 {
            move_into_link_name_space(namespace.as_fd(), None)?;
        }
        unshare(UnshareFlags::NEWNS | UnshareFlags::NEWIPC | UnshareFlags::NEWUTS)?;
        for (source, target) in &self.mounts {
            rustix::mount::mount_bind_recursive(source, target)?;
        }
        Ok(rustix::process::chroot(&self.folder)?)
    }
}

fn make_mount_point(source: &Path, target: &Path) -> io::Result<()> {
    if source.is_dir() {
        return fs::create_dir_all(target);
    }
    fs::create_dir_all(target.parent().unwrap_or(target))?;
    File::create(target).map(drop)
}

fn unshare(namespaces: UnshareFlags) -> io::Result<()> {
    // SAFETY: No flag for a namespace affects the table of descriptors.
    #[expect(unsafe_code)]
    Ok(unsafe { rustix::thread::unshare_unsafe(namespaces) }?)
}
