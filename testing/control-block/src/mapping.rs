//! Memory that the lab and its hosts share, and that hosts find by a name in the lab's folder.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::AtomicU64;

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

pub(crate) struct Mapping {
    map: MmapRaw,
    /// The name of a file in memory works only while its creator holds this.
    _file: Option<File>,
}

impl Mapping {
    /// Replaces whatever is at `path` with zeroed memory, which is on the disk only if it must `outlast` this value.
    ///
    /// A store to a page of a disk's file can wait for the file system's journal, and makes every other host that
    /// shares the page wait too. On a full machine that stops their engines for seconds.
    pub fn create(path: &Path, bytes: usize, outlast: bool) -> io::Result<Self> {
        _ = fs::remove_file(path);
        let file = if outlast {
            File::create_new(path)?
        } else {
            let file = File::from(memfd_create("cordon-lab", MemfdFlags::CLOEXEC)?);
            let name = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
            std::os::unix::fs::symlink(name, path)?;
            file
        };
        file.set_len(bytes as u64)?;
        Ok(Self { map: MmapRaw::map_raw(&file)?, _file: Some(file) })
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        let file = OpenOptions::new().read(true).write(true).open(path)?;
        Ok(Self { map: MmapRaw::map_raw(&file)?, _file: None })
    }

    pub fn bytes(&self) -> usize {
        self.map.len()
    }

    #[allow(unsafe_code)]
    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned and outlives the slice; any bytes are valid atomics;
        // every process touches the file only through these, and none truncates it while it is mapped.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.map.len() / 8) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    #[test]
    fn memory_is_shared_by_its_name_and_is_on_the_disk_only_if_it_must_last() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let path = dir.path().join("shared");
        for outlast in [false, true] {
            let lab = Mapping::create(&path, 8, outlast)?;
            Mapping::open(&path)?.words()[0].fetch_add(7, SeqCst);
            assert_eq!(lab.words()[0].load(SeqCst), 7);
            assert_eq!(fs::symlink_metadata(&path)?.is_file(), outlast);
        }
        Ok(())
    }
}
