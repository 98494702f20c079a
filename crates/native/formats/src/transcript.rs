//! What a server was sent, in a form that can be played to a fresh copy of it.
//!
//! A transcript holds no address, and numbers its connections itself. Any sequence of events is valid:
//! a replay skips those of a connection that is not open, so a minimiser can drop whichever it likes.

use bytes::{Buf, BufMut, Bytes};

/// The first bytes of an encoded transcript. Evidence is stored in this format.
pub const TRANSCRIPT_FORMAT: &[u8] = b"cordon transcript 1\n";
/// The largest encoded transcript. Evidence has a lower limit, which the protocol sets.
pub const TRANSCRIPT_BYTES_MAX: usize = 32 << 20;
/// The most events in a transcript.
pub const TRANSCRIPT_EVENTS_MAX: usize = 1 << 18;

const NOTE_MARK: &[u8] = b"cordon note 1";

const OPEN: u8 = 1;
const DATA: u8 = 2;
const CLOSE: u8 = 3;
const DATAGRAM: u8 = 4;
const PAUSE: u8 = 5;
const RANDOM: u8 = 6;
const DIAL: u8 = 7;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transcript {
    pub clock: Clock,
    pub events: Vec<Event>,
}

/// The server's clocks at the first event, in nanoseconds. Zero leaves the choice to the build, so that
/// every host makes the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Clock {
    /// The time since 1970.
    pub date_ns: u64,
    /// How long the server had been running.
    pub uptime_ns: u64,
}

/// A replay hands the server each event once it has nothing left to do.
///
/// A `listener` is a position among the server's listening sockets, or for a datagram among its bound
/// datagram sockets, in the order in which it made them. It wraps around, because ports and
/// configurations differ between hosts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A client connects. With `tls`, the connection's data is what the TLS library decrypted. If the connection is open
    /// already, that says where a client or a back end began TLS, as after `STARTTLS`.
    Open { connection: u32, listener: u16, tls: bool },
    /// The server's next outgoing connection succeeds, and has this number. Any other is refused.
    Dial { connection: u32, tls: bool },
    /// The client or the back end sends these bytes.
    Data { connection: u32, bytes: Bytes },
    /// The client or the back end has finished sending.
    Close { connection: u32 },
    /// Datagrams with the same `peer` come from the same address.
    Datagram { peer: u32, listener: u16, bytes: Bytes },
    /// This much time passes.
    Pause { ns: u64 },
    /// The next random bytes that the server asks the system for, or [a note](Self::note_kind).
    Random { bytes: Bytes },
}

impl Event {
    /// As a datagram's `listener`, this means each datagram socket that the server has not bound.
    pub const UNBOUND: u16 = u16::MAX;
    /// The kind of the note which says that a client is not on the server's own host.
    pub const ORIGIN_NOTE: u8 = b'o';
    /// The kind of the note which has the host that a client asked TLS for.
    pub const NAME_NOTE: u8 = b'n';
    /// The kind of the note which has the protocol that ALPN agreed on.
    pub const PROTOCOL_NOTE: u8 = b'p';
    /// The kind of the note which says that the version of TLS was below 1.3.
    pub const VERSION_NOTE: u8 = b'v';
    /// The kind of the note which says that a close was a reset.
    pub const RESET_NOTE: u8 = b'r';
    /// The kind of the note which says that TLS gave no notice of a close.
    pub const CUT_SHORT_NOTE: u8 = b'e';
    /// The kind of the note which has a peer's certificate.
    pub const CERTIFICATE_NOTE: u8 = b'c';
    /// The kind of note that says that a client's certificate did not verify.
    pub const UNVERIFIED_NOTE: u8 = b'u';
    /// The kind of the note which has results of `random` and its kin.
    pub const NUMBERS_NOTE: u8 = b'd';
    /// The kind of the note which names the program that was recorded. It counts only as the first event.
    pub const PROGRAM_NOTE: u8 = b'x';
    /// The kind of the note which has a client begin with the build's own login of this number.
    pub const LOGIN_NOTE: u8 = b'l';
    /// From this number on, a back end stands for a customer's file. It says the path, a newline and the contents.
    pub const FIRST_FILE: u32 = 0xfffe_0000;
    /// From this number on, back ends are the build's own, in the order in which a worker dials them.
    pub const FIRST_OF_START_UP: u32 = 0xffff_0000;

    /// Makes a note. Its contents must be under 64 KiB.
    pub fn new_note(kind: u8, contents: &[u8]) -> Self {
        let length = (contents.len() as u16).to_le_bytes();
        Self::Random { bytes: [NOTE_MARK, &[kind], &length, contents].concat().into() }
    }

    /// The number of the connection that this event is of.
    pub fn connection_mut(&mut self) -> Option<&mut u32> {
        match self {
            Self::Open { connection, .. }
            | Self::Dial { connection, .. }
            | Self::Data { connection, .. }
            | Self::Close { connection } => Some(connection),
            Self::Datagram { .. } | Self::Pause { .. } | Self::Random { .. } => None,
        }
    }

    /// A *note* follows a connection's opening, and tells a replay something that the bytes do not,
    /// such as the protocol that TLS agreed on. `cordon_notes.h` lists the kinds.
    pub fn note_kind(&self) -> Option<u8> {
        let Self::Random { bytes } = self else { return None };
        bytes.strip_prefix(NOTE_MARK)?.first().copied()
    }

    /// The contents of a whole note of this kind.
    pub fn note(&self, kind: u8) -> Option<Bytes> {
        let Self::Random { bytes } = self else { return None };
        let mut rest = bytes.strip_prefix(NOTE_MARK)?.strip_prefix(&[kind])?;
        let length = rest.try_get_u16_le().ok()?;
        Some(bytes.slice_ref(rest.get(..length.into())?))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TranscriptError {
    #[error(
        "it does not begin with `cordon transcript 1`, the only version that this program reads"
    )]
    UnknownFormat,
    #[error("it has more than {TRANSCRIPT_BYTES_MAX} bytes or {TRANSCRIPT_EVENTS_MAX} events")]
    TooLarge,
    #[error("it is cut short or damaged after {0} events")]
    Damaged(usize),
}

impl Transcript {
    /// One client sends these bytes to the first listener, and stays connected.
    pub fn of_connection(bytes: Bytes) -> Self {
        let open = Event::Open { connection: 0, listener: 0, tls: false };
        Self { events: vec![open, Event::Data { connection: 0, bytes }], ..Self::default() }
    }

    /// One client sends these bytes to the first datagram socket.
    pub fn of_datagram(bytes: Bytes) -> Self {
        Self { events: vec![Event::Datagram { peer: 0, listener: 0, bytes }], ..Self::default() }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = TRANSCRIPT_FORMAT.to_vec();
        out.put_u64_le(self.clock.date_ns);
        out.put_u64_le(self.clock.uptime_ns);
        self.events.iter().for_each(|event| event.encode(&mut out));
        out
    }

    /// Accepts only what [`Self::encode`] writes, so equal transcripts have equal digests.
    pub fn decode(mut bytes: Bytes) -> Result<Self, TranscriptError> {
        if !bytes.starts_with(TRANSCRIPT_FORMAT) {
            return Err(TranscriptError::UnknownFormat);
        }
        if bytes.len() > TRANSCRIPT_BYTES_MAX {
            return Err(TranscriptError::TooLarge);
        }
        bytes.advance(TRANSCRIPT_FORMAT.len());
        let mut word = || bytes.try_get_u64_le().map_err(|_| TranscriptError::Damaged(0));
        let clock = Clock { date_ns: word()?, uptime_ns: word()? };
        let mut events = Vec::new();
        while !bytes.is_empty() {
            if events.len() == TRANSCRIPT_EVENTS_MAX {
                return Err(TranscriptError::TooLarge);
            }
            events.push(Event::decode(&mut bytes).ok_or(TranscriptError::Damaged(events.len()))?);
        }
        Ok(Self { clock, events })
    }
}

impl Event {
    /// Writes a `struct cordon_event`, and then the payload.
    fn encode(&self, out: &mut Vec<u8>) {
        let (kind, tls, listener, connection, payload): (_, _, _, _, &[u8]) = match self {
            Self::Open { connection, listener, tls } => (OPEN, *tls, *listener, *connection, &[]),
            Self::Dial { connection, tls } => (DIAL, *tls, 0, *connection, &[]),
            Self::Data { connection, bytes } => (DATA, false, 0, *connection, bytes),
            Self::Close { connection } => (CLOSE, false, 0, *connection, &[]),
            Self::Datagram { peer, listener, bytes } => (DATAGRAM, false, *listener, *peer, bytes),
            Self::Pause { ns } => (PAUSE, false, 0, 0, &ns.to_le_bytes()),
            Self::Random { bytes } => (RANDOM, false, 0, 0, bytes),
        };
        out.put_slice(&[kind, tls.into()]);
        out.put_u16_le(listener);
        out.put_u32_le(connection);
        out.put_u32_le(payload.len() as u32);
        out.put_slice(payload);
    }

    fn decode(rest: &mut Bytes) -> Option<Self> {
        let (kind, tls) = (rest.try_get_u8().ok()?, rest.try_get_u8().ok()?);
        let (listener, connection) = (rest.try_get_u16_le().ok()?, rest.try_get_u32_le().ok()?);
        let length = rest.try_get_u32_le().ok()? as usize;
        let mut bytes = (length <= rest.len()).then(|| rest.split_to(length))?;
        Some(match (kind, tls, listener, connection, length) {
            (OPEN, 0..=1, _, _, 0) => Self::Open { connection, listener, tls: tls == 1 },
            (DIAL, 0..=1, 0, _, 0) => Self::Dial { connection, tls: tls == 1 },
            (DATA, 0, 0, _, _) => Self::Data { connection, bytes },
            (CLOSE, 0, 0, _, 0) => Self::Close { connection },
            (DATAGRAM, 0, _, peer, _) => Self::Datagram { peer, listener, bytes },
            (PAUSE, 0, 0, 0, 8) => Self::Pause { ns: bytes.get_u64_le() },
            (RANDOM, 0, 0, 0, _) => Self::Random { bytes },
            _ => return None,
        })
    }
}
