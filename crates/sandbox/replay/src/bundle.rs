//! A server with all that it needs to run, as one file.
//!
//! The file is [`BUNDLE_FORMAT`], three parts that each follow their length, and then the contents of the
//! packed files, end to end. The parts are a manifest, the table of sites, and a harness's benign requests.
//! The manifest and the contents are compressed separately, so that a host which only enforces signatures
//! never unpacks the program. A build that has [`Additions`] has those after its manifest, where older hosts do not look.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Component, Path};
use std::time::Duration;

use bytes::{Buf, Bytes};
use cordon_native::customers::CustomerFiles;
use cordon_native::{Event, Fault, Tolerated, Transcript};
use serde::{Deserialize, Serialize};

use crate::rehearsal::BackEnd;
use crate::{Error, Harness, SiteTable};

/// The first bytes of a bundle.
pub const BUNDLE_FORMAT: &[u8] = b"cordon build 1\n";
/// The largest bundle. The log takes no larger program.
pub const BUNDLE_BYTES_MAX: usize = 256 << 20;
/// The most that a bundle's files may hold once they are unpacked.
pub(crate) const UNPACKED_BYTES_MAX: u64 = 1 << 30;
pub(crate) const FILES_MAX: usize = 50_000;
pub(crate) const PROGRAMS_MAX: usize = 16;
const MANIFEST_BYTES_MAX: u64 = 256 << 20;
const COMPRESSION_LEVEL: i32 = 9;
/// The processor time that a witness gives any transcript, and what it adds for each byte up to `max_request_bytes`.
const WITNESS_BUDGET: Duration = Duration::from_millis(100);
const WITNESS_BUDGET_PER_BYTE: Duration = Duration::from_micros(1);

/// Where a bundle keeps the loader, the libraries and the replay library.
pub(crate) const LOADER: &str = "/.cordon/ld.so";
/// Every build has these folders, with nothing that a real machine keeps in them. The replay library needs the first.
pub(crate) const SYSTEM_FOLDERS: [&str; 7] =
    ["/.cordon/empty", "/dev", "/run", "/tmp", "/var/log", "/var/run", "/var/tmp"];
pub(crate) const LIBRARIES: &str = "/.cordon/lib";
pub(crate) const REPLAY_LIBRARY: &str = "/.cordon/replay.so";
/// A server believes that it starts as root if its bundle has this folder.
pub(crate) const AS_ROOT: &str = "/.cordon/as-root";
/// What a worker is handed, if the server is one.
pub(crate) const WORKER: &str = "/.cordon/worker";

/// The first byte of a TLS handshake.
pub(crate) const TLS_HANDSHAKE: u8 = 0x16;

/// How the sandbox starts a server. Every path is absolute, as the server sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Launch {
    pub command: Vec<String>,
    pub program: String,
    pub folder: String,
    pub entries: Vec<Entry>,
    /// The BLAKE3 hash of the compressed contents of `entries`.
    pub contents: [u8; 32],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub path: String,
    /// A folder has no size.
    pub size: Option<u64>,
    pub mode: u32,
}

/// What a server's first listener takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Transport {
    Stream,
    Tls,
    Datagrams,
}

/// A snapshot holds one process. If a server needs several, it is taken before the server forks them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct EarlySnapshot {
    /// Which fork of start-up it comes before, counting from 1. With 0, it comes at the first wait for a client.
    pub fork: u16,
    /// The virtual time by which the server waits for clients.
    pub listening_ns: u64,
}

impl EarlySnapshot {
    /// One that meets the needs of both.
    pub fn and(self, other: Self) -> Self {
        let fork = [self.fork, other.fork].into_iter().filter(|it| *it > 0).min().unwrap_or(0);
        Self { fork, listening_ns: self.listening_ns.max(other.listening_ns) }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub name: String,
    pub max_request_bytes: u32,
    pub program: [u8; 32],
    pub transport: Transport,
    pub early_snapshot: Option<EarlySnapshot>,
    pub launch: Launch,
    pub tolerated: Vec<Tolerated>,
    pub harness: Option<Harness>,
    #[serde(skip)]
    pub additions: Additions,
    /// Which of the `additions.programs` a sandbox is to start.
    #[serde(skip)]
    pub chosen: usize,
}

/// What only some services have.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Additions {
    /// If there are any, the first is that of the [`Launch`].
    pub programs: Vec<Program>,
    pub customer_files: Vec<CustomerFiles>,
}

/// One of a service's programs. Each is replayed alone.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Program {
    pub command: Vec<String>,
    pub path: String,
    pub early_snapshot: Option<EarlySnapshot>,
    pub back_ends: Vec<BackEnd>,
    /// What a client may send to log in to an account that exists only in the sandbox.
    pub logins: Vec<Vec<u8>>,
}

impl Program {
    pub fn name(&self) -> &str {
        self.path.rsplit('/').next().unwrap_or_default()
    }

    /// Where it has its own [`WORKER`] or [`AS_ROOT`], if it is the `nth` program.
    pub fn own_path(&self, nth: usize, path: &str) -> String {
        if nth == 0 { path.into() } else { format!("{path}-{}", self.name()) }
    }
}

impl Manifest {
    fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (manifest, rest) = postcard::take_from_bytes(bytes)?;
        let additions = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
        Ok(Self { additions: additions.unwrap_or_default(), ..manifest })
    }

    fn encode(&self) -> postcard::Result<Vec<u8>> {
        match self.additions.programs.is_empty() {
            true => postcard::to_stdvec(self),
            false => postcard::to_stdvec(&(self, &self.additions)),
        }
    }

    pub fn chosen(&self) -> Option<&Program> {
        self.additions.programs.get(self.chosen)
    }

    /// The command and the path of the program that a sandbox is to start.
    pub fn entry_point(&self) -> (&[String], &str) {
        let first = (&self.launch.command[..], &*self.launch.program);
        self.chosen().map_or(first, |it| (&it.command, &it.path))
    }

    pub fn own_path(&self, path: &str) -> String {
        self.chosen().map_or(path.into(), |it| it.own_path(self.chosen, path))
    }

    fn is_sound(&self) -> bool {
        let can_start = |it: &Program| is_plain(&it.path) && !it.command.is_empty();
        let programs = &self.additions.programs;
        self.launch.is_sound() && programs.len() <= PROGRAMS_MAX && programs.iter().all(can_start)
    }
}

pub struct Bundle {
    pub(crate) manifest: Manifest,
    pub(crate) sites: SiteTable,
    /// An encoded list of byte strings. A server has none, since its samples may be recordings of real clients.
    pub(crate) benign: Bytes,
    pub(crate) contents: Contents,
}

/// The packed files, compressed.
pub(crate) enum Contents {
    InMemory(Bytes),
    /// They are the rest of a file, from this offset.
    OnDisk(File, u64),
}

impl Contents {
    pub fn read(&self) -> io::Result<Bytes> {
        match self {
            Self::InMemory(bytes) => Ok(bytes.clone()),
            Self::OnDisk(file, offset) => {
                let end = file.metadata()?.len().min(BUNDLE_BYTES_MAX as u64);
                let mut bytes = vec![0; end.saturating_sub(*offset) as usize];
                file.read_exact_at(&mut bytes, *offset).map(|()| bytes.into())
            }
        }
    }
}

/// Contents are read in blocks of this size, so that a large build takes little memory.
const BLOCK_BYTES: u64 = 1 << 20;

impl Contents {
    /// Reads them, if they have this `hash`. A file could change between the check and the reading, so each block is
    /// compared with what was checked.
    pub fn checked(&self, hash: [u8; 32]) -> io::Result<Option<impl Read>> {
        let (mut hasher, mut blocks) = (blake3::Hasher::new(), Vec::new());
        while let Some(block) = Some(self.block(hasher.count())?).filter(|it| !it.is_empty()) {
            blocks.push((hasher.count(), blake3::hash(&block)));
            hasher.update(&block);
        }
        let blocks = blocks.into_iter().map(|(at, hash)| {
            let block = Some(self.block(at)?).filter(|it| blake3::hash(it) == hash);
            block.ok_or_else(|| io::Error::other("the build changed while it was read"))
        });
        Ok((hasher.finalize() == hash).then_some(Joined(Bytes::new(), blocks)))
    }

    fn block(&self, at: u64) -> io::Result<Bytes> {
        let length = |end: u64| end.saturating_sub(at).min(BLOCK_BYTES) as usize;
        match self {
            Self::InMemory(bytes) => {
                Ok(bytes.slice(at as usize..).slice(..length(bytes.len() as u64)))
            }
            Self::OnDisk(file, offset) => {
                let end = file.metadata()?.len().min(BUNDLE_BYTES_MAX as u64);
                let mut bytes = vec![0; length(end.saturating_sub(*offset))];
                file.read_exact_at(&mut bytes, offset + at).map(|()| bytes.into())
            }
        }
    }
}

/// What is left of one block, and the further ones.
struct Joined<B>(Bytes, B);

impl<B: Iterator<Item = io::Result<Bytes>>> Read for Joined<B> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.0.is_empty() {
            self.0 = self.1.next().transpose()?.unwrap_or_default();
        }
        (&mut self.0).reader().read(into)
    }
}

impl Bundle {
    /// Reads only the manifest. The files are checked when a sandbox first unpacks them.
    pub fn open(mut bytes: Bytes) -> Result<Self, Error> {
        let damaged = |problem: &str| Error::Bundle(problem.into());
        if !bytes.starts_with(BUNDLE_FORMAT) {
            return Err(damaged("it does not begin with `cordon build 1`"));
        }
        bytes.advance(BUNDLE_FORMAT.len());
        let mut part = || match bytes.try_get_u32_le() {
            Ok(length) if length as usize <= bytes.len() => Ok(bytes.split_to(length as usize)),
            _ => Err(damaged("it is cut short")),
        };
        let (packed, sites, benign) = (part()?, SiteTable(part()?), part()?);
        let mut encoded = Vec::new();
        zstd::Decoder::with_buffer(&packed[..])
            .and_then(|it| it.take(MANIFEST_BYTES_MAX).read_to_end(&mut encoded))
            .map_err(|_| damaged("its manifest is damaged"))?;
        let manifest =
            Manifest::decode(&encoded).map_err(|_| damaged("its manifest is damaged"))?;
        if !manifest.is_sound() {
            return Err(damaged("its list of files is too large, or names a path outside it"));
        }
        Ok(Self { manifest, sites, benign, contents: Contents::InMemory(bytes) })
    }

    /// Returns a bundle's *head*, which is all of it but the packed files.
    pub fn head(whole: Bytes) -> Result<Bytes, Error> {
        let contents = Self::open(whole.clone())?.contents.read()?;
        Ok(whole.slice(..whole.len() - contents.len()))
    }

    /// Reads as far as the end of the head, or of the file if that comes first.
    pub fn read_head(mut file: impl Read) -> io::Result<Vec<u8>> {
        let mut head = Vec::new();
        let mut extend = |head: &mut _, bytes| file.by_ref().take(bytes).read_to_end(head);
        extend(&mut head, BUNDLE_FORMAT.len() as u64)?;
        for _ in 0..3 {
            extend(&mut head, 4)?;
            let length = head.last_chunk().map_or(0, |it| u32::from_le_bytes(*it));
            extend(&mut head, length.into())?;
        }
        Ok(head)
    }

    /// Like [`Bundle::open`], but the packed files stay in the file `whole`, and take no memory.
    pub fn open_on_disk(head: Bytes, whole: File) -> Result<Self, Error> {
        let contents = Contents::OnDisk(whole, head.len() as u64);
        Ok(Self { contents, ..Self::open(head)? })
    }

    pub(crate) fn encode(&self) -> io::Result<Vec<u8>> {
        let manifest = compress(&self.manifest.encode().map_err(io::Error::other)?[..])?;
        let mut encoded = BUNDLE_FORMAT.to_vec();
        for part in [&manifest[..], &self.sites.0, &self.benign] {
            encoded.extend((part.len() as u32).to_le_bytes());
            encoded.extend(part);
        }
        encoded.extend(&self.contents.read()?[..]);
        Ok(encoded)
    }

    pub fn name(&self) -> &str {
        &self.manifest.name
    }

    pub fn max_request_bytes(&self) -> usize {
        self.manifest.max_request_bytes as usize
    }

    /// The processor time that a witness gives a server's input of this size.
    pub fn witness_budget(&self, bytes: usize) -> Duration {
        WITNESS_BUDGET + WITNESS_BUDGET_PER_BYTE * bytes.min(self.max_request_bytes()) as u32
    }

    pub fn tolerated(&self) -> &[Tolerated] {
        &self.manifest.tolerated
    }

    pub(crate) fn tolerates(&self, fault: &Fault) -> bool {
        self.tolerated().iter().any(|tolerated| tolerated.excuses(fault))
    }

    /// Whether a real server has other accounts or customers' files, or passes requests on to other programs.
    pub fn has_more_than_a_replay(&self) -> bool {
        self.manifest.chosen().is_some()
    }

    pub(crate) fn is_worker(&self) -> bool {
        self.has_own(WORKER)
    }

    pub(crate) fn has_own(&self, path: &str) -> bool {
        let path = self.manifest.own_path(path);
        self.manifest.launch.entries.iter().any(|it| it.path == path)
    }

    /// The same files, with another manifest.
    pub(crate) fn with(&self, manifest: Manifest) -> io::Result<Self> {
        let contents = match &self.contents {
            Contents::InMemory(bytes) => Contents::InMemory(bytes.clone()),
            Contents::OnDisk(file, offset) => Contents::OnDisk(file.try_clone()?, *offset),
        };
        let (sites, benign) = (SiteTable(self.sites.0.clone()), self.benign.clone());
        Ok(Self { manifest, sites, benign, contents })
    }

    pub fn harness(&self) -> Option<&Harness> {
        self.manifest.harness.as_ref()
    }

    /// The requests from which a harness's tolerated faults were learnt.
    pub fn benign(&self) -> Vec<&[u8]> {
        postcard::from_bytes(&self.benign).unwrap_or_default()
    }

    /// The sites of the program and of its libraries.
    pub fn sites(&self) -> &SiteTable {
        &self.sites
    }

    /// The BLAKE3 hash of the executable.
    pub fn program(&self) -> [u8; 32] {
        self.manifest.program
    }

    /// Makes a transcript of one connection, or of one datagram if the server has only those. For a TLS
    /// server the request is plaintext, unless it begins with a handshake.
    pub fn transcript_of(&self, request: Bytes) -> Transcript {
        if self.manifest.transport == Transport::Datagrams {
            return Transcript::of_datagram(request);
        }
        let handshake = request.first() == Some(&TLS_HANDSHAKE);
        let mut transcript = Transcript::of_connection(request);
        if let Event::Open { tls, .. } = &mut transcript.events[0] {
            *tls = self.manifest.transport == Transport::Tls && !handshake;
        }
        transcript
    }
}

impl Launch {
    fn is_sound(&self) -> bool {
        let sizes = self.entries.iter().filter_map(|entry| entry.size);
        self.entries.len() <= FILES_MAX
            && sizes.fold(0, u64::saturating_add) <= UNPACKED_BYTES_MAX
            && self.entries.iter().all(|entry| is_plain(&entry.path))
            && is_plain(&self.program)
            && !self.command.is_empty()
    }
}

fn is_plain(path: &str) -> bool {
    let mut parts = Path::new(path).components();
    parts.next() == Some(Component::RootDir) && parts.all(|it| matches!(it, Component::Normal(_)))
}

pub(crate) fn compress(plain: impl Read) -> io::Result<Vec<u8>> {
    let mut encoder = zstd::stream::read::Encoder::new(plain, COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    let mut compressed = Vec::new();
    encoder.read_to_end(&mut compressed)?;
    Ok(compressed)
}
