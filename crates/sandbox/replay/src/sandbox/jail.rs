//! The namespaces of a sandbox, where the machine allows them.
//!
//! The kernel makes and destroys namespaces under locks that the whole machine queues for. So each sandbox makes its
//! own once, and keeps them while it is stopped.

use std::ffi::{CStr, CString};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use rustix::fs::{Mode, OFlags};
use rustix::mount::mount_bind_recursive;
use rustix::thread::{UnshareFlags, move_into_link_name_space};

use super::cache::Unpacked;
use super::child::Child;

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
pub struct Jail(Mutex<Option<(Root, Arc<Namespaces>)>>);

impl Jail {
    /// Makes as many of the namespaces as it can. A failure may pass, so only a whole set is kept.
    pub(super) fn namespaces(&self, unpacked: &Unpacked) -> io::Result<Arc<Namespaces>> {
        let root = Root::plan(unpacked)?;
        let mut kept = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, namespaces)) = kept.as_ref().filter(|(its_root, _)| *its_root == root) {
            return Ok(namespaces.clone());
        }
        let mut namespaces = Namespaces::default();
        let mut is_whole = false;
        let make = || namespaces.make().and_then(|()| root.mount()).map(|()| is_whole = true);
        // SAFETY: `make` only makes system calls.
        #[expect(unsafe_code)]
        drop(unsafe { Child::start(libc::CLONE_FILES, make) });
        let namespaces = Arc::new(namespaces);
        *kept = is_whole.then(|| (root, namespaces.clone()));
        Ok(namespaces)
    }
}

#[derive(Default)]
pub struct Namespaces([Option<OwnedFd>; KINDS.len()]);

impl Namespaces {
    fn make(&mut self) -> io::Result<()> {
        // SAFETY: No flag for a namespace affects the table of descriptors.
        #[expect(unsafe_code)]
        unsafe {
            rustix::thread::unshare_unsafe(KINDS.iter().map(|(flag, _)| *flag).collect())?
        };
        for (namespace, (_, path)) in self.0.iter_mut().zip(KINDS) {
            *namespace =
                Some(rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?);
        }
        Ok(())
    }

    pub fn enter(&self) -> io::Result<()> {
        Ok(self
            .0
            .iter()
            .flatten()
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
    inodes: [u64; 2],
    target_changed: [i64; 2],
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
                inodes: [source.metadata()?.ino(), status.ino()],
                target_changed: [status.ctime(), status.ctime_nsec()],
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
