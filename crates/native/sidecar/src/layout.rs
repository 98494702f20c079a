//! The two files in memory that a server shares with its sidecar, as `cordon_shared.h` declares them.
//!
//! Every field is atomic, because the other process may use it at any time.

use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::ops::Deref;
use std::os::fd::RawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU8, AtomicU32, AtomicU64};

use cordon_native::{FAULT_BYTES, TRANSCRIPT_BYTES_MAX};
use memmap2::MmapRaw;

/// The version of these layouts. It is in the table, and in the program's [`FORMAT_SECTION`].
pub const FORMAT: &[u8; 16] = b"cordon shared 2\0";
pub const FORMAT_SECTION: &str = ".cordon.shared";
/// The server finds its files by their numbers, because nginx, for one, clears the environment.
pub const TABLE_DESCRIPTOR: RawFd = 220;
pub const MAILBOX_DESCRIPTOR: RawFd = TABLE_DESCRIPTOR + 1;
/// The runtime keeps a copy of the table here, which every program that it starts inherits.
pub const SPARE_DESCRIPTOR: RawFd = TABLE_DESCRIPTOR + 2;

pub const TABLE_ENTRIES_MAX: usize = 1 << 17;
pub const COMMAND_BYTES: usize = 4068;
pub const PIDS: usize = 64;
pub const TALLIES: usize = 2048;
/// A slot takes only as much memory as the transcript that it holds.
pub const REPORTS: usize = 32;
pub const STOPS: usize = 48;
pub const OUTCOMES: usize = 9;

pub const DETECTOR: u32 = 1;
pub const OBSERVE: u32 = 2;
pub const RECORDED: u32 = 4;

pub const FREE: u32 = 0;
pub const READY: u32 = 2;
pub const TAKEN: u32 = 3;
/// The slot has a crash in place of a transcript, and its process's id in `tally`. With the first, the program's own
/// handler may yet recover.
pub const CRASHING: u32 = 4;
pub const CRASHED: u32 = 5;
/// The sizes of `struct cordon_crash_frame` and `struct cordon_crash`.
pub const CRASH_FRAME_BYTES: usize = 512;
pub const CRASH_BYTES: usize = 16 + cordon_native::link::CRASH_FRAMES_MAX * CRASH_FRAME_BYTES;

#[repr(C)]
pub struct SharedBytes<const N: usize>(pub [AtomicU8; N]);

impl<const N: usize> SharedBytes<N> {
    pub fn get(&self) -> [u8; N] {
        self.0.each_ref().map(|byte| byte.load(Relaxed))
    }

    pub fn set(&self, bytes: &[u8; N]) {
        self.0.iter().zip(bytes).for_each(|(to, &byte)| to.store(byte, Relaxed));
    }
}

#[repr(C)]
pub struct Rules {
    pub flags: AtomicU32,
    /// How many of `entries` are tolerated faults, and then lifted, observed and enforced names.
    pub counts: [AtomicU32; 4],
    /// The length of the encoded `Table` that ends `entries`, for the sidecar's successor. It is 0
    /// if that did not fit.
    pub encoded_bytes: AtomicU32,
    pub entries: [SharedBytes<FAULT_BYTES>; TABLE_ENTRIES_MAX],
}

#[repr(C)]
pub struct TableFile {
    /// The rules in force are `halves[generation % 2]`. The upper 32 bits are the sidecar's process
    /// id, which the kernel replaces with `FUTEX_OWNER_DIED` at its death.
    pub generation: AtomicU64,
    pub format: SharedBytes<16>,
    /// The same for the standby.
    pub standby: AtomicU32,
    /// The words that start another sidecar. A zero ends each, and an empty one ends the list.
    pub command: SharedBytes<COMMAND_BYTES>,
    pub halves: [Rules; 2],
}

/// What has happened under one name.
#[repr(C)]
pub struct Tally {
    /// A hash of the name, or 0 while the tally is unused.
    key: AtomicU64,
    /// When the name's one hold ends, on the monotonic clock. It is 0 until that begins.
    pub hold_until_ns: AtomicU64,
    /// The earliest time for the name's next report.
    pub report_after_ns: AtomicU64,
    pub fault: SharedBytes<FAULT_BYTES>,
    /// The latest stop's client, from a server that was compiled by 0.2.0 or earlier, and so has no [`Stop`]s. A later
    /// server fills this in only while all its stops have one address.
    pub client: SharedBytes<32>,
    /// One count for each `Outcome`. They wrap around.
    pub counts: [AtomicU32; OUTCOMES],
    pub has_fault: AtomicU32,
}

/// A run of stopped attacks from one address.
#[repr(C)]
pub struct Stop {
    /// The tally's index plus 1, above four bits of outcome. It is 1 while the server writes the rest.
    pub stamp: AtomicU32,
    /// That outcome's count after the run's first stop, and after its last.
    pub first: AtomicU32,
    pub last: AtomicU32,
    /// The start of a `struct sockaddr`.
    pub client: SharedBytes<24>,
}

#[repr(C)]
pub struct Report {
    /// It is [`FREE`], [`READY`], [`TAKEN`], [`CRASHING`] or [`CRASHED`], or else the server is writing the report.
    pub state: AtomicU32,
    /// The index of the fault's tally.
    pub tally: AtomicU32,
    /// The length of the transcript.
    pub length: AtomicU64,
    pub fault: SharedBytes<FAULT_BYTES>,
}

#[repr(C)]
pub struct MailboxFile {
    /// A futex that changes when the sidecar has something to do.
    pub doorbell: AtomicU32,
    /// A futex that changes when a held thread should look again.
    pub answers: AtomicU32,
    /// Whether the sidecar is connected to an agent. Nothing is held otherwise.
    pub linked: AtomicU32,
    /// How many ids have been written to `pids`, which is a ring of the server's newest processes.
    pub forks: AtomicU32,
    pub pids: [AtomicI32; PIDS],
    pub reports: [Report; REPORTS],
    /// When the server will again have a whole second to spend on holds.
    holds_paid_at_ns: AtomicU64,
    /// The id of `cordon run`, which becomes the server.
    pub starter: AtomicU32,
    /// The lower half of the inode number of the program that it executes.
    pub program_inode: AtomicU32,
    /// A named site or object for which a busy process checks everywhere. The sidecar clears it, and the process sets it again.
    pub slowing_key: AtomicU64,
    unused: SharedBytes<532>,
    /// How many have been written to `stops`, which is a ring.
    stop_count: AtomicU32,
    pub stops: [Stop; STOPS],
    pub tallies: [Tally; TALLIES],
    pub transcripts: [SharedBytes<TRANSCRIPT_BYTES_MAX>; REPORTS],
}

/// The counts that the agent has been told already. Only the sidecar and its standby share this.
#[repr(C)]
pub struct ToldFile(pub [[AtomicU32; OUTCOMES]; TALLIES]);

/// Marks the layouts, which hold nothing but atomic integers.
pub trait Layout {}
impl Layout for TableFile {}
impl Layout for MailboxFile {}
impl Layout for ToldFile {}

pub struct Mapped<T>(MmapRaw, PhantomData<T>);

impl<T: Layout> Mapped<T> {
    /// Gives `file` the layout's size for good, and maps it.
    pub fn new(file: &File) -> io::Result<Self> {
        use rustix::fs::{SealFlags, fcntl_add_seals};
        file.set_len(size_of::<T>() as u64)?;
        fcntl_add_seals(file, SealFlags::SHRINK | SealFlags::GROW)?;
        Ok(Self(MmapRaw::map_raw(file)?, PhantomData))
    }
}

impl<T: Layout> Deref for Mapped<T> {
    type Target = T;

    #[expect(unsafe_code)]
    fn deref(&self) -> &T {
        // SAFETY: The mapping is aligned to a page, and has the size of `T`. The file cannot shrink.
        // Any bytes are a valid `T`, whose atomics allow other processes to write them.
        unsafe { &*self.0.as_ptr().cast() }
    }
}

#[cfg(test)]
mod tests {
    use std::mem::offset_of;
    use std::process::Command;

    use cordon_native::link::Outcome;

    use super::*;

    /// Pairs each field's offset in C with its offset here.
    macro_rules! offsets {
        ($c:literal, $rust:ty: $($field:ident),*) => {
            [(format!("sizeof(struct {})", $c), size_of::<$rust>())].into_iter().chain([$((
                format!("offsetof(struct {}, {})", $c, stringify!($field)),
                offset_of!($rust, $field),
            )),*])
        };
    }

    #[test]
    fn the_c_header_declares_the_same_layouts() {
        let constants = [
            ("CORDON_TABLE_DESCRIPTOR", TABLE_DESCRIPTOR as usize),
            ("CORDON_SPARE_DESCRIPTOR", SPARE_DESCRIPTOR as usize),
            ("CORDON_DETECTOR", DETECTOR as usize),
            ("CORDON_OBSERVE", OBSERVE as usize),
            ("CORDON_RECORDED", RECORDED as usize),
            ("CORDON_FREE", FREE as usize),
            ("CORDON_READY", READY as usize),
            ("CORDON_TAKEN", TAKEN as usize),
            ("CORDON_CRASHING", CRASHING as usize),
            ("CORDON_CRASHED", CRASHED as usize),
            ("sizeof(struct cordon_crash_frame)", CRASH_FRAME_BYTES),
            ("sizeof(struct cordon_crash)", CRASH_BYTES),
            ("CORDON_BLOCKED", Outcome::Blocked as usize),
            ("CORDON_REWOUND", Outcome::Rewound as usize),
            ("CORDON_RECOVERED", Outcome::Recovered as usize),
            ("CORDON_RAN_ON", Outcome::RanOn as usize),
            ("CORDON_WORKER_ENDED", Outcome::WorkerEnded as usize),
            ("CORDON_STOPPED_BY_DETECTOR", Outcome::StoppedByDetector as usize),
            ("CORDON_OBSERVED", Outcome::Observed as usize),
            ("CORDON_SHORT_READ", Outcome::ShortRead as usize),
            ("CORDON_UNDECIDED", Outcome::Undecided as usize),
            ("CORDON_OUTCOMES", OUTCOMES),
            ("offsetof(struct cordon_rules, tolerated)", offset_of!(Rules, counts)),
            ("offsetof(struct cordon_rules, lifted)", offset_of!(Rules, counts) + 4),
            ("offsetof(struct cordon_rules, observed)", offset_of!(Rules, counts) + 8),
            ("offsetof(struct cordon_rules, enforced)", offset_of!(Rules, counts) + 12),
        ];
        let equalities = (constants.into_iter().map(|(c, rust)| (c.to_owned(), rust)))
            .chain(offsets!("cordon_rules", Rules: flags, encoded_bytes, entries))
            .chain(
                offsets!("cordon_table", TableFile: generation, format, standby, command, halves),
            )
            .chain(offsets!("cordon_tally", Tally: key, hold_until_ns, report_after_ns, fault))
            .chain(offsets!("cordon_tally", Tally: client, counts, has_fault))
            .chain(offsets!("cordon_stop", Stop: stamp, first, last, client))
            .chain(offsets!("cordon_report", Report: state, tally, length, fault))
            .chain(offsets!("cordon_mailbox", MailboxFile: doorbell, answers, linked, forks, pids))
            .chain(offsets!("cordon_mailbox", MailboxFile: reports, holds_paid_at_ns, starter, program_inode))
            .chain(
                offsets!("cordon_mailbox", MailboxFile: slowing_key, stop_count, stops, tallies, transcripts),
            );
        let mut source = "#include \"cordon_runtime.h\"\n#include \"cordon_shared.h\"\n".to_owned();
        source
            .extend(equalities.map(|(c, rust)| format!("_Static_assert({c} == {rust}, \"\");\n")));

        let file = tempfile::NamedTempFile::with_suffix(".c").unwrap();
        std::fs::write(&file, source).unwrap();
        let include = concat!("-I", env!("CARGO_MANIFEST_DIR"), "/../runtime/include");
        let compiled =
            Command::new("cc").args(["-fsyntax-only", include]).arg(file.path()).status();
        assert!(compiled.unwrap().success());
    }
}
