//! What the supervisor and the replay library exchange. `runtime/replay/wire.h` describes each field.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use cordon_native::{BugName, FAULT_BYTES, Fault, Sides, Tolerated};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use seccompiler::BpfProgramRef;

pub const WAKE_SIGNAL: i32 = 64;
pub const TOLERATED_MAX: usize = 4096;
const PATH_BYTES: usize = 4096;
const CALLS_MAX: libc::c_long = 512;
const FILTER_MAX: usize = 256;
const RANDOM_MAX: usize = 1 << 16;
const NAMES_MAX: usize = 1 << 22;
const MESSAGE_BYTES: usize = 16 + FAULT_BYTES;
const TEXT_BYTES_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u32)]
pub enum Kind {
    Fault = 1,
    Socket,
    Listener,
    Datagrams,
    Dialled,
    Waiting,
    Frozen,
    Ready,
    Plaintext,
    Exited,
    Forked,
    LooseEnd,
    Exec,
    Start,
    Fork,
    End,
    Arm,
    ForkReusable,
    Request,
    Answer,
    Missing,
    ForkRewinder,
    ForkSession,
    Crashing = 30,
    Recovered,
    Refused,
    NoHandshake = 40,
    Output,
    Resumed,
    Call,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum RequestEnd {
    Returned,
    Exited,
    Faulted,
}

/// How a harness ended a request.
#[derive(Clone, Copy)]
pub struct Answer {
    pub end: RequestEnd,
    pub read_clock: bool,
    pub unknown: Unknown,
    pub ran_plainly: bool,
}

/// An `id` of [`Kind::Refused`].
pub const REFUSED_BY_HOST: u64 = 1;
/// A `number` of [`Kind::Missing`].
pub const NEEDS_FREE_NAME: u32 = 3;

/// Bits of the `id` of [`Kind::Frozen`].
pub const HAS_UNKNOWN: u8 = 1;
pub const FOLLOWS_UNKNOWNS: u8 = 2;
pub const HAS_FULL_MACHINE: u8 = 4;
pub const HAS_SESSIONS: u8 = 32;
pub const CAN_REWIND: u8 = 64;
pub const HAS_REAL_TLS: u8 = 128;

/// What a request depends on, of the bytes that it has read outside its objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Unknown {
    Unused,
    Several,
    /// The 256 guesses are all that it could have found.
    OneByte,
}

impl Answer {
    pub fn decode(number: u32) -> Option<Self> {
        let [end, read_clock, unknown, ran_plainly] = number.to_le_bytes();
        let end = RequestEnd::from_repr(end)?;
        Some(Self {
            end,
            read_clock: read_clock != 0,
            unknown: Unknown::from_repr(unknown)?,
            ran_plainly: ran_plainly != 0,
        })
    }
}

pub struct Message {
    pub kind: Kind,
    pub number: u32,
    pub id: u64,
    pub fault: [u8; FAULT_BYTES],
    pub descriptor: Option<OwnedFd>,
    pub text: String,
}

/// The supervisor's end of a channel. It never blocks.
pub struct Channel(pub OwnedFd);

impl Channel {
    /// Also returns the library's end.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let (near, far) = pair(SocketType::SEQPACKET)?;
        Ok((Self(near), far))
    }

    pub fn send(&self, kind: Kind, id: u64, descriptors: &[BorrowedFd]) -> io::Result<()> {
        let mut message = [0; MESSAGE_BYTES];
        message[..4].copy_from_slice(&(kind as u32).to_le_bytes());
        message[8..16].copy_from_slice(&id.to_le_bytes());
        send_with(self.0.as_fd(), &message, descriptors)
    }

    /// Returns `None` if nothing has come, and an error if the channel is closed or carries nonsense.
    pub fn receive(&self) -> io::Result<Option<Message>> {
        let mut bytes = [0; MESSAGE_BYTES + TEXT_BYTES_MAX];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let size = match recvmsg(&self.0, &mut [IoSliceMut::new(&mut bytes)], &mut control, flags) {
            Err(rustix::io::Errno::AGAIN) => return Ok(None),
            received => received?.bytes,
        };
        let descriptor = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        let mut rest = &bytes[..];
        let kind = Kind::from_repr(rest.get_u32_le()).filter(|_| size >= MESSAGE_BYTES);
        let kind = kind.ok_or(io::ErrorKind::UnexpectedEof)?;
        let (number, id) = (rest.get_u32_le(), rest.get_u64_le());
        let mut fault = [0; FAULT_BYTES];
        rest.copy_to_slice(&mut fault);
        let text = String::from_utf8_lossy(&bytes[MESSAGE_BYTES..size]).into_owned();
        Ok(Some(Message { kind, number, id, fault, descriptor, text }))
    }
}

pub fn pair(kind: SocketType) -> io::Result<(OwnedFd, OwnedFd)> {
    Ok(socketpair(AddressFamily::UNIX, kind, SocketFlags::CLOEXEC, None)?)
}

pub fn send_with(socket: BorrowedFd, bytes: &[u8], descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() {
        control.push(SendAncillaryMessage::ScmRights(descriptors));
    }
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    let mut send = || sendmsg(socket, &[IoSlice::new(bytes)], &mut control, flags);
    match send() {
        // All of this user's descriptors in flight count against this process's soft limit, which is often 1,024.
        Err(rustix::io::Errno::TOOMANYREFS) => {
            let maximum = getrlimit(Resource::Nofile).maximum;
            setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
                .and_then(|()| send())?
        }
        sent => sent?,
    };
    Ok(())
}

/// Writes a `struct settings` to a file in memory. The paths are the root, the folder and the program.
pub fn settings(
    paths: [&[u8]; 3],
    learning: bool,
    snapshot_fork: u16,
    filter: BpfProgramRef,
    tolerated: &[Tolerated],
) -> io::Result<File> {
    let too_long = paths.iter().any(|path| path.len() >= PATH_BYTES / 2);
    if too_long || filter.len() > FILTER_MAX || tolerated.len() > TOLERATED_MAX {
        return Err(io::Error::other("a path or a list is too long for the replay library"));
    }
    let mut bytes = Vec::new();
    for path in paths {
        bytes.put_slice(path);
        bytes.put_bytes(0, PATH_BYTES - path.len());
    }
    // Older libraries take these for the end of the last path, which no path reaches.
    for (call, byte) in (0..CALLS_MAX).zip(&mut bytes[3 * PATH_BYTES - PATH_BYTES / 2..]) {
        *byte = super::filters::may_refuse(call).into();
    }
    bytes.put_u16_le(learning.into());
    bytes.put_u16_le(snapshot_fork);
    bytes.put_u16_le(filter.len() as u16);
    bytes.put_u16_le(tolerated.len() as u16);
    for instruction in filter {
        bytes.put_u16_le(instruction.code);
        bytes.put_slice(&[instruction.jt, instruction.jf]);
        bytes.put_u32_le(instruction.k);
    }
    bytes.put_bytes(0, 8 * (FILTER_MAX - filter.len()));
    tolerated.iter().for_each(|it| bytes.put_slice(&it.0.encode()));
    let mut file = File::from(memfd_create("settings", MemfdFlags::CLOEXEC)?);
    file.write_all(&bytes)?;
    Ok(file)
}

/// The words of a `struct world`, in order.
#[derive(Clone, Copy)]
pub enum Word {
    UptimeNs,
    StartedNs,
    EarliestNs,
    Timed,
    ForksAndChildren,
    Held,
    Dials,
    Peer,
    Dozing,
    Doubted,
    Refuses,
    RandomLength,
    RandomTaken,
    NameCount,
    ModeAndGuess,
    FirstRandom,
}

/// The memory that a server reads its clock from. The server can write anything to it. The supervisor
/// uses it as a file and never maps it, so that no such write can harm the agent.
pub struct World(pub File);

impl World {
    /// The date at which every server starts: the first moment of 2026.
    const STARTED_NS: u64 = 1_767_225_600 * 1_000_000_000;

    pub fn new(uptime_ns: u64) -> io::Result<Self> {
        let world = Self(memfd_create("world", MemfdFlags::CLOEXEC)?.into());
        world.0.set_len(Word::FirstRandom as u64 * 8 + RANDOM_MAX as u64)?;
        world.set(Word::UptimeNs, uptime_ns)?;
        world.set(Word::StartedNs, Self::STARTED_NS)?;
        world.set(Word::EarliestNs, u64::MAX)?;
        Ok(world)
    }

    pub fn with_names(names: &[BugName]) -> io::Result<Self> {
        let (world, names) = (Self::new(0)?, &names[..names.len().min(NAMES_MAX)]);
        let record = |name: &BugName| Fault {
            name: *name,
            write: false,
            extent: 0,
            far: false,
            sides: Sides::Unknown,
        };
        let records: Vec<_> = names.iter().map(|name| record(name).encode()).collect();
        world.0.write_all_at(records.as_flattened(), world.0.metadata()?.len())?;
        world.set(Word::NameCount, names.len() as u64)?;
        Ok(world)
    }

    pub fn set_request(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, Word::FirstRandom as u64 * 8 + RANDOM_MAX as u64)
    }

    /// Has a server find something at each of these paths, and for each of these variables.
    pub fn set_imagined(&self, names: &[&str]) -> io::Result<()> {
        self.set_request((names.join("\0") + "\0\0").as_bytes())
    }

    /// Gives a server these customers' files. They lie after any rules for what it is to find.
    pub fn set_files(&self, files: &[u8]) -> io::Result<()> {
        const RULES_BYTES: u64 = NAMES_MAX as u64;
        const HAS_FILES_BYTE: u64 = 7;
        let start = Word::FirstRandom as u64 * 8 + RANDOM_MAX as u64 + RULES_BYTES;
        self.0.write_all_at(&[files, &[0]].concat(), start)?;
        self.0.write_all_at(&[1], Word::ModeAndGuess as u64 * 8 + HAS_FILES_BYTE)
    }

    /// Tells a worker that the back ends of its build now answer.
    pub fn set_rehearsed(&self) -> io::Result<()> {
        const HAS_BACK_ENDS_BYTE: u64 = 6;
        self.0.write_all_at(&[1], Word::ModeAndGuess as u64 * 8 + HAS_BACK_ENDS_BYTE)
    }

    /// Has the replays of this start-up list their calls at each fault.
    pub fn set_tracing(&self) -> io::Result<()> {
        const TRACES_BYTE: u64 = 5;
        self.0.write_all_at(&[1], Word::ModeAndGuess as u64 * 8 + TRACES_BYTE)
    }

    /// Sets the date at which the program started, in seconds.
    pub fn set_date(&self, date: u64) -> io::Result<()> {
        self.set(Word::StartedNs, date.min(u32::MAX.into()) * 1_000_000_000)
    }

    pub fn get(&self, word: Word) -> io::Result<u64> {
        let mut bytes = [0; 8];
        self.0.read_exact_at(&mut bytes, word as u64 * 8)?;
        Ok(u64::from_le_bytes(bytes))
    }

    /// How many processes the replay has made that have not exited. The library of an older build says none.
    pub fn children(&self) -> io::Result<usize> {
        Ok(usize::try_from((self.get(Word::ForksAndChildren)? >> 32) as i32).unwrap_or(0))
    }

    /// Whether `SO_RCVTIMEO` has ended a read. The library of an older build never lets it.
    pub fn has_read_timed_out(&self) -> io::Result<bool> {
        Ok(self.get(Word::ModeAndGuess)?.to_le_bytes()[4] != 0)
    }

    pub fn set(&self, word: Word, value: u64) -> io::Result<()> {
        self.0.write_all_at(&value.to_le_bytes(), word as u64 * 8)
    }

    /// Replaces the random bytes that the server has yet to ask for.
    pub fn set_random(&self, bytes: &[u8]) -> io::Result<()> {
        let bytes = &bytes[..bytes.len().min(RANDOM_MAX)];
        self.0.write_all_at(bytes, Word::FirstRandom as u64 * 8)?;
        self.set(Word::RandomLength, bytes.len() as u64)?;
        self.set(Word::RandomTaken, 0)
    }

    /// Writes a `struct numbers`, unless the random bytes need its room.
    pub fn set_numbers(&self, numbers: &[u8]) -> io::Result<()> {
        const WORD_BYTES: usize = size_of::<u64>();
        const LIST_BYTES: usize = 32 * WORD_BYTES;
        let start = (RANDOM_MAX - LIST_BYTES - 2 * WORD_BYTES) as u64;
        if self.get(Word::RandomLength)? > start {
            return Ok(());
        }
        let list = &numbers[..numbers.len().min(LIST_BYTES)];
        let count = ((list.len() / WORD_BYTES) as u64).to_le_bytes();
        let bytes = [&count, &[0; WORD_BYTES], list].concat();
        self.0.write_all_at(&bytes, Word::FirstRandom as u64 * 8 + start)
    }
}
