//! What an agent and a server's sidecar say to each other, on a Unix socket beside the API's.
//!
//! A frame is four bytes of length, little-endian, and then a message. The sidecar begins with a
//! [`Hello`]. A sidecar outlives upgrades of its agent, so add variants only at the end.

use std::fmt;
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSymbol, ReadCache};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::arming::Table;
use crate::fault::Fault;
use crate::identity::Identity;
use crate::name::{BugName, SiteKey};
use crate::transcript::TRANSCRIPT_BYTES_MAX;

/// The longest frame. Only a table or a transcript comes near it.
pub const FRAME_BYTES_MAX: usize = TRANSCRIPT_BYTES_MAX + 1024;
/// The most counts in one message.
pub const COUNTS_MAX: usize = 256;
/// The most calls in a crash's stack, and the longest name of each one's function or file.
pub const CRASH_FRAMES_MAX: usize = 24;
const CRASH_TEXT_BYTES_MAX: usize = 160;
/// How often a sidecar says that its server is not paused.
pub const SIGN_OF_LIFE_EVERY: std::time::Duration = std::time::Duration::from_secs(2);

/// The socket on which the agent whose API is at `api` meets sidecars.
pub fn socket_path(api: &Path) -> PathBuf {
    api.with_added_extension("link")
}

/// The folder in which that agent keeps a [`Table`] for each service, under the service's name.
pub fn tables_path(api: &Path) -> PathBuf {
    api.with_added_extension("tables")
}

/// The folder for a table that lifts or blocks more than the saved one, until that has been replaced.
pub fn unsaved_path(api: &Path) -> PathBuf {
    api.with_added_extension("unsaved")
}

/// Whether a server runs fully armed, to find bugs that have no signature yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detect {
    /// The fleet chooses.
    IfChosen,
    Always,
    Never,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hello {
    V1 {
        service: String,
        /// The BLAKE3 hash of the executable.
        program: [u8; 32],
        detect: Detect,
    },
}

impl Hello {
    /// A sidecar's first frame. The hash of the libraries follows the message, where an agent of 0.2.0 ignores it.
    pub fn frame(
        service: String,
        Identity { program, libraries }: Identity,
        detect: Detect,
    ) -> Vec<u8> {
        frame(&(Self::V1 { service, program, detect }, libraries))
    }

    pub fn parse(body: &[u8]) -> std::io::Result<(String, Identity, Detect)> {
        let (Self::V1 { service, program, detect }, libraries) =
            parse(body).or_else(|_| parse(body).map(|it| (it, None)))?;
        Ok((service, Identity { program, libraries }, detect))
    }
}

/// What became of a fault. The numbers are those of `enum cordon_outcome`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::FromRepr,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Outcome {
    /// A signature stopped the access. One of the next four says how it was then contained.
    Blocked,
    Rewound,
    Recovered,
    /// The request went on, and may have been carried out. A server counts this just before the stop.
    RanOn,
    WorkerEnded,
    /// It had no signature, and a detector stopped it by itself.
    StoppedByDetector,
    /// A signature covers it, but the service is only observed.
    Observed,
    /// It was a read of a few bytes outside, with no signature.
    ShortRead,
    /// It went ahead, because it had no signature in time.
    Undecided,
}

impl Outcome {
    pub fn is_stop(self) -> bool {
        matches!(self, Self::Blocked | Self::StoppedByDetector)
    }
}

/// How many more times a fault has had this outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub fault: Fault,
    pub outcome: Outcome,
    pub times: u32,
    /// The last client whose request was stopped for this fault.
    pub client: Option<SocketAddr>,
}

/// A signal has ended one of a server's processes, for something that the process did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crash {
    pub signal: String,
    /// The innermost call comes first.
    pub stack: Vec<Frame>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// Absent if the file has no symbol for it.
    pub function: Option<String>,
    /// The base name of the program or library.
    pub file: String,
    /// The address in that file, as `addr2line` takes it.
    pub address: u64,
}

fn cut(text: &str) -> String {
    text[..text.floor_char_boundary(CRASH_TEXT_BYTES_MAX)].to_owned()
}

impl Crash {
    /// Cuts what a sidecar has sent down to what an honest one sends.
    pub fn bounded(self) -> Self {
        let frames = self.stack.iter().take(CRASH_FRAMES_MAX);
        let stack = frames.map(|it| Frame::new(it.function.as_deref(), &it.file, it.address));
        Self { signal: cut(&self.signal), stack: stack.collect() }
    }

    /// Leaves out the C library, which has the calls that raise a signal, and those that start a thread.
    pub fn own_frames(&self) -> impl Iterator<Item = &Frame> {
        self.stack.iter().filter(|it| !it.file.starts_with("libc.so"))
    }
}

impl Frame {
    pub fn new(function: Option<&str>, file: &str, address: u64) -> Self {
        Self { function: function.map(cut), file: cut(file), address }
    }

    /// Takes the function's name from the symbols of the `file` at `path`, if that is given.
    pub fn in_file(file: Option<File>, path: &Path, address: u64) -> Self {
        let function = || {
            let cache = ReadCache::new(file?);
            let elf = ElfFile64::<Endianness, _>::parse(&cache).ok()?;
            let mut symbols = elf.symbols().chain(elf.dynamic_symbols());
            let symbol = symbols.find(|it| address.wrapping_sub(it.address()) < it.size())?;
            // A checked copy has its original's name, with a suffix.
            symbol.name().ok()?.split('.').next().map(String::from)
        };
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        Self::new(function().as_deref(), &name, address)
    }

    pub fn short(&self) -> String {
        self.function.clone().unwrap_or_else(|| self.to_string())
    }
}

impl fmt::Display for Frame {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { function, file, address } = self;
        match function {
            Some(function) => write!(f, "{function} ({file}+{address:#x})"),
            None => write!(f, "{file}+{address:#x}"),
        }
    }
}

/// What a server enforces now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Armed {
    pub pid: u32,
    pub signatures: u32,
    pub detector: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToAgent {
    Armed(Armed),
    /// An empty list is a sign of life. The sidecar of 0.2.0 sends none.
    Counts(Vec<Count>),
    /// A fault with no signature. The sidecar sends no other report until it has [`ToSidecar::Answer`]
    /// or [`ToSidecar::Searching`].
    Report(Fault),
    /// The server's recent input, in answer to [`ToSidecar::WantTranscript`].
    Transcript(Bytes),
    /// The server has ended. If the socket closes without this, the sidecar was killed.
    Ended,
    Crash(Crash),
    /// A named site or object keeps the server checking everywhere, or none does any longer.
    Slowed(Option<SiteKey>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToSidecar {
    /// The whole table, and whether the fleet has chosen this server as a detector.
    Table { table: Table, chosen: bool },
    /// The report's turn has come. Its transcript waits for this, so that it holds up no other message.
    WantTranscript,
    /// The agent has dealt with the report, and says whether a signature may follow.
    Answer { submitted: bool },
    /// This takes the place of `Answer` if the report needs a long search, or a confirmation. Others may be sent meanwhile.
    Searching,
    /// The answer to such a report.
    Searched { name: BugName, submitted: bool },
}

impl ToSidecar {
    /// A table's [serial number](crate::Edition) follows the message, where a sidecar of 0.3.0 ignores it.
    pub fn frame(&self, serial: u64) -> Vec<u8> {
        frame(&(self, serial.to_le_bytes()))
    }

    /// Waits for one message, and returns it with its serial number.
    pub fn read(stream: impl std::io::Read) -> std::io::Result<(Self, u64)> {
        let body = read_body(stream)?;
        let (message, rest) = postcard::take_from_bytes(&body).map_err(std::io::Error::other)?;
        Ok((message, crate::arming::serial_in(rest)))
    }
}

pub fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).expect("messages are plain data");
    let length = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&length.to_le_bytes());
    frame
}

/// Waits for one message.
pub fn read<T: DeserializeOwned>(stream: impl std::io::Read) -> std::io::Result<T> {
    parse(&read_body(stream)?)
}

fn read_body(mut stream: impl std::io::Read) -> std::io::Result<Vec<u8>> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut body = vec![0; (u32::from_le_bytes(length) as usize).min(FRAME_BYTES_MAX)];
    stream.read_exact(&mut body).map(|()| body)
}

/// Decodes a frame without its length.
pub fn parse<T: DeserializeOwned>(body: &[u8]) -> std::io::Result<T> {
    postcard::from_bytes(body).map_err(std::io::Error::other)
}
