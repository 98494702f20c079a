//! The namespaces of a sandbox, where the machine allows them.
//!
//! The kernel makes and destroys namespaces under locks that the whole machine queues for. So each sandbox makes its
//! own once, and keeps them while it is stopped, unless its owner has no room for that.

use std::ffi::{CStr, CString, OsStr};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use rustix::fs::{Mode, OFlags};
use rustix::mount::mount_bind_recursive;
use rustix::thread::{UnshareFlags, move_into_link_name_space};

use super::cache::{Stamp, Unpacked, stamp};
use super::child::Child;
use super::wire::{Channel, Kind};

pub const DEVICES: [&str; 2] = ["/dev/null", "/dev/zero"];
/// The first gives the right to enter the others.
const KINDS: [(UnshareFlags, &CStr); 5] = [
    (UnshareFlags::NEWUSER, c"/proc/self/ns/user"),
    (UnshareFlags::NEWNET, c"/proc/self/ns/net"),
    (UnshareFlags::NEWIPC, c"/proc/self/ns/ipc"),
    (UnshareFlags::NEWUTS, c"/proc/self/ns/uts"),
    (UnshareFlags::NEWNS, c"/proc/self/ns/mnt"),
];

#[derive(Default)]
pub struct Jail(Mutex<Option<Arc<Namespaces>>>);

impl Jail {
    /// A failure may pass, so only a whole set is used again.
    pub(super) fn namespaces(&self, unpacked: &Unpacked) -> io::Result<Arc<Namespaces>> {
        let root = Root::plan(unpacked)?;
        let mut kept = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        match kept.as_ref().filter(|it| it.root.as_ref() == Some(&root)) {
            Some(namespaces) => Ok(namespaces.clone()),
            None => Ok(kept.insert(Arc::new(Namespaces::new(root)?)).clone()),
        }
    }

    /// Gives the namespaces up. A snapshot that runs in them has its own reference.
    pub(super) fn release(&self) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take();
    }
}

pub struct Namespaces {
    descriptors: Vec<OwnedFd>,
    /// It is `None` if the machine refused the namespaces or the mounts.
    root: Option<Root>,
}

impl Namespaces {
    #[expect(unsafe_code)]
    fn new(root: Root) -> io::Result<Self> {
        let (near, far) = Channel::new()?;
        let (spared, far, mut is_mounted) = (far.as_raw_fd(), Channel(far), false);
        let make = || {
            // SAFETY: No call takes a pointer, and the child has a table of descriptors of its own. It may wait long
            // in `unshare`, and must not keep the locks and sockets of an agent that is killed meanwhile.
            unsafe {
                libc::syscall(libc::SYS_close_range, 0, spared - 1, 0);
                libc::syscall(libc::SYS_close_range, spared + 1, u32::MAX, 0);
                rustix::thread::unshare_unsafe(KINDS.iter().map(|(flag, _)| *flag).collect())?;
            }
            for (_, path) in KINDS {
                let namespace = rustix::fs::open(path, OFlags::RDONLY, Mode::empty())?;
                far.send(Kind::Start, 0, &[namespace.as_fd()])?;
            }
            root.mount().map(|()| is_mounted = true)
        };
        // SAFETY: `make` only makes system calls.
        drop(unsafe { Child::start(make) });
        let descriptors = Vec::from_iter(std::iter::from_fn(|| near.receive().ok()??.descriptor));
        Ok(Self {
            root: (is_mounted && descriptors.len() == KINDS.len()).then_some(root),
            descriptors,
        })
    }

    /// Whether each mount point is still there.
    pub fn are_intact(&self) -> bool {
        let mut mounts = self.root.iter().flat_map(|root| &root.mounts);
        mounts.all(|it| {
            stamp(OsStr::from_bytes(it.target.as_bytes()).as_ref()) == Some(it.target_stamp)
        })
    }

    pub fn enter(&self) -> io::Result<()> {
        Ok(self
            .descriptors
            .iter()
            .try_for_each(|it| move_into_link_name_space(it.as_fd(), None))?)
    }
}

/// A root that holds only the bundle, `/proc` and two devices, each at its usual path.
#[derive(PartialEq)]
struct Root {
    folder: CString,
    mounts: Vec<Mount>,
}

#[derive(PartialEq)]
struct Mount {
    source: CString,
    target: CString,
    /// A mount is lost if either end is deleted. These tell when one has been made again.
    source_inode: u64,
    target_stamp: Stamp,
}

impl Root {
    fn plan(unpacked: &Unpacked) -> io::Result<Self> {
        let text = |path: &Path| CString::new(path.as_os_str().as_encoded_bytes());
        let mount = |source: &Path| {
            let target = unpacked.jail.join(source.strip_prefix("/").unwrap_or(source));
            let status = target.metadata().or_else(|_| make_mount_point(source, &target))?;
            Ok(Mount {
                source: text(source)?,
                target: text(&target)?,
                source_inode: source.metadata()?.ino(),
                target_stamp: (status.ino(), status.ctime(), status.ctime_nsec()),
            })
        };
        let sources =
            [&unpacked.root, Path::new("/proc")].into_iter().chain(DEVICES.map(Path::new));
        Ok(Self {
            folder: text(&unpacked.jail)?,
            mounts: sources.map(mount).collect::<io::Result<_>>()?,
        })
    }

    fn mount(&self) -> io::Result<()> {
        for Mount { source, target, .. } in &self.mounts {
            mount_bind_recursive(source, target)?;
        }
        // Whoever enters the namespace gets the topmost root. `pivot_root` would hold up every fork on the machine
        // while it visited each thread.
        Ok(mount_bind_recursive(&self.folder, c"/")?)
    }
}

fn make_mount_point(source: &Path, target: &Path) -> io::Result<fs::Metadata> {
    if source.is_dir() {
        return fs::create_dir_all(target).and_then(|()| target.metadata());
    }
    fs::create_dir_all(target.parent().unwrap_or(target))?;
    File::options().append(true).create(true).open(target)?.metadata()
}
