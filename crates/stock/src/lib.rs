//! The services in `services/`, embedded with their built modules, and as many requests for them
//! as the lab wants. The same seed always gives the same request.

pub mod fresh;
mod jsonstore;
mod keystore;
mod mailgate;
mod namecache;
mod webfront;
mod words;

use std::io;
use std::path::{Path, PathBuf};

use fastrand::Rng;

pub use fresh::{costly, legit, variant};
pub use jsonstore::parser;

static FOLDERS: include_dir::Dir = include_dir::include_dir!("$CARGO_MANIFEST_DIR/../../services");

/// Every stock service's `max_request_bytes`.
pub const REQUEST_BYTES_MAX: usize = 65_536;

pub const SERVICES: &[Service] = &[
    mailgate::SERVICE,
    namecache::SERVICE,
    keystore::SERVICE,
    webfront::SERVICE,
    jsonstore::SERVICE,
    fresh::SERVICE,
];

pub struct Service {
    pub name: &'static str,
    /// The bugs that have a folder in `attack/`.
    pub bugs: &'static [&'static str],
    /// Makes a request of about this many bytes: an attack on the bug, or else a legitimate one.
    generate: fn(&mut Rng, Option<&str>, usize) -> Vec<u8>,
}

pub fn service(name: &str) -> Option<&'static Service> {
    SERVICES.iter().find(|service| service.name == name)
}

/// Writes each service's folder into `dir`, ready to use without a compiler, and returns them.
pub fn unpack(dir: &Path) -> io::Result<Vec<PathBuf>> {
    std::fs::create_dir_all(dir)?;
    FOLDERS.extract(dir)?;
    let unpack = |service: &Service| {
        let folder = dir.join(service.name);
        service.write_samples(&folder, 64).map(|()| folder)
    };
    SERVICES.iter().map(unpack).collect()
}

impl Service {
    /// A legitimate request of about 1 KB. Many come within a byte of tripping a bug.
    pub fn legit(&self, seed: u64) -> Vec<u8> {
        self.request(None, seed, 1000)
    }

    /// A variant that trips one of `self.bugs`. One in 100 is padded nearly to the size limit.
    pub fn attack(&self, bug: &str, seed: u64) -> Vec<u8> {
        self.request(Some(bug), seed, if seed % 100 == 99 { REQUEST_BYTES_MAX - 4096 } else { 600 })
    }

    /// A request of about `bytes` bytes, which may go over by up to 4 KB.
    pub fn request(&self, bug: Option<&str>, seed: u64, bytes: usize) -> Vec<u8> {
        assert!(bug.is_none_or(|bug| self.bugs.contains(&bug)), "{} has no bug {bug:?}", self.name);
        (self.generate)(&mut Rng::with_seed(seed), bug, bytes)
    }

    /// Fills `legit/` and `attack/` with the first `count` requests of each kind.
    pub fn write_samples(&self, folder: &Path, count: u64) -> io::Result<()> {
        let write = |kind: &Path, seed: u64, request: Vec<u8>| {
            std::fs::create_dir_all(folder.join(kind))?;
            std::fs::write(folder.join(kind).join(format!("{seed:02}")), request)
        };
        for seed in 0..count {
            write(Path::new("legit"), seed, self.legit(seed))?;
            for bug in self.bugs {
                write(&Path::new("attack").join(bug), seed, self.attack(bug, seed))?;
            }
        }
        Ok(())
    }
}
