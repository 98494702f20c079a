//! Real TLS between the supervisor and a server's own library, which so needs no imitation.
//!
//! A transcript holds what the library decrypted. The supervisor encrypts that again, as a client or as a back end. The
//! server's key in a build is a throwaway one, so nothing here is secret, and every choice is the same on each host.

mod identity;
mod names;
mod provider;

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use cordon_native::Event;
use rustls::client::Resumption;
use rustls::server::NoServerSessionStorage;
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection, version};

pub use identity::AnyServer;
use identity::Identity;
use provider::Choices;

/// How a replay meets the connections that its transcript has in plain text.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Manner {
    /// With a handshake, on the terms that were recorded.
    #[default]
    AsRecorded,
    /// A client whose certificate is not in the transcript offers a stand-in.
    WithStandIns,
    /// Clients send the plain text as it is. Before 0.4.0, a recording left out the `STARTTLS` that led to it.
    Plain,
    /// The replay library of a build from before 0.4.0 skips the handshake, and takes the plain text itself.
    Skipped,
}

/// What came of a replay's handshakes.
#[derive(Clone, Copy, Default)]
pub struct Handshakes {
    pub manner: Manner,
    /// How many have begun, and how many of those have not succeeded.
    pub begun: usize,
    unfinished: usize,
    /// Whether a client has opened with one, and whether the server has answered any client in TLS.
    pub has_greeted: bool,
    pub has_answer: bool,
    has_lacked_certificate: bool,
    /// Whether a certificate was made up, or a renegotiation left out.
    pub has_stood_in: bool,
}

impl Handshakes {
    /// The manner in which another replay would get further, if there is one.
    pub fn better_manner(&self, has_fault: bool) -> Option<Manner> {
        if self.has_greeted && !self.has_answer {
            return Some(Manner::Plain);
        }
        (self.has_lacked_certificate && !has_fault).then_some(Manner::WithStandIns)
    }

    /// Whether the server has spoken TLS, and then refused a handshake or broken one off.
    pub fn has_failed(&self) -> bool {
        self.has_answer && self.unfinished > 0
    }

    /// Whether the server could read all the plain text, from the clients that really sent it.
    pub fn are_faithful(&self) -> bool {
        self.unfinished == 0 && !self.has_stood_in
    }
}

/// What the notes say that a handshake agreed on.
#[derive(Default)]
pub struct Terms {
    name: Option<Bytes>,
    protocol: Option<Bytes>,
    certificate: Option<Bytes>,
    is_unverified: bool,
    is_older_version: bool,
}

impl Terms {
    /// Reads the notes at the start of `events`.
    pub fn of(events: &[Event]) -> Self {
        let notes = || events.iter().take_while(|it| matches!(it, Event::Random { .. }));
        let note = |kind| notes().find_map(|it| it.note(kind));
        let is_short = |it: &Bytes| (1..=usize::from(u8::MAX)).contains(&it.len());
        Self {
            name: note(Event::NAME_NOTE).filter(is_short),
            protocol: note(Event::PROTOCOL_NOTE).filter(is_short),
            certificate: note(Event::CERTIFICATE_NOTE).filter(|it| !it.is_empty()),
            is_unverified: note(Event::UNVERIFIED_NOTE).is_some(),
            is_older_version: note(Event::VERSION_NOTE).is_some(),
        }
    }

    fn versions(&self) -> &'static [&'static rustls::SupportedProtocolVersion] {
        static OLDER: [&rustls::SupportedProtocolVersion; 1] = [&version::TLS12];
        if self.is_older_version { &OLDER } else { rustls::ALL_VERSIONS }
    }

    fn protocols(&self) -> Vec<Vec<u8>> {
        self.protocol.iter().map(|it| it.to_vec()).collect()
    }
}

/// Whether the supervisor reads this note, so that the replay library must not take it for random bytes.
pub fn is_own_note(event: &Event) -> bool {
    event.note_kind().is_some_and(|kind| ![Event::ORIGIN_NOTE, Event::RESET_NOTE].contains(&kind))
}

/// Whether these bytes begin with a handshake's message of this type.
fn is_hello(bytes: &[u8], kind: u8) -> bool {
    matches!(bytes, [0x16, 3, _, _, _, found, ..] if *found == kind)
}

/// What a server has said to a back end since it began a handshake.
pub fn from_hello(said: &[u8]) -> &[u8] {
    (0..said.len()).map(|at| &said[at..]).find(|it| is_hello(it, 1)).unwrap_or_default()
}

/// Whether these bytes begin with a server's hello, or with an alert.
fn is_answer(bytes: &[u8]) -> bool {
    is_hello(bytes, 2) || matches!(bytes, [0x15, 3, _, 0, 2, ..])
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Handshaking,
    Established,
    Closed,
    Failed,
}

/// The supervisor's end of one connection.
pub struct Session {
    connection: Connection,
    identity: Arc<Identity>,
    choices: Choices,
    stage: Stage,
    /// Each is encrypted when its turn comes, so that the server finds the sends apart.
    unsaid: VecDeque<Bytes>,
}

impl Session {
    pub fn client(number: u32, terms: &Terms, all: &mut Handshakes) -> io::Result<Self> {
        let identity = Arc::new(Identity::new(terms, all.manner == Manner::WithStandIns));
        let (name, odd_name) = names::split(terms.name.as_ref());
        Self::new(Choices::new(number, identity.standing, odd_name), identity.clone(), all, || {
            let config = ClientConfig::builder_with_provider(provider::get());
            let config = config.with_protocol_versions(terms.versions())?.dangerous();
            let config = config.with_custom_certificate_verifier(Arc::new(AnyServer));
            let mut config = config.with_client_cert_resolver(identity);
            (config.alpn_protocols, config.resumption) =
                (terms.protocols(), Resumption::disabled());
            Ok(ClientConnection::new(Arc::new(config), name)?.into())
        })
    }

    pub fn back_end(number: u32, terms: &Terms, all: &mut Handshakes) -> io::Result<Self> {
        let identity = Arc::new(Identity::new(terms, true));
        Self::new(Choices::new(number, identity.standing, None), identity.clone(), all, || {
            let config = ServerConfig::builder_with_provider(provider::get());
            let config = config.with_protocol_versions(terms.versions())?.with_no_client_auth();
            let mut config = config.with_cert_resolver(identity);
            (config.alpn_protocols, config.send_tls13_tickets) = (terms.protocols(), 0);
            config.session_storage = Arc::new(NoServerSessionStorage {});
            Ok(ServerConnection::new(Arc::new(config))?.into())
        })
    }

    fn new(
        choices: Choices,
        identity: Arc<Identity>,
        all: &mut Handshakes,
        connect: impl FnOnce() -> Result<Connection, rustls::Error>,
    ) -> io::Result<Self> {
        let mut connection = choices.apply(connect).map_err(io::Error::other)?;
        connection.set_buffer_limit(None);
        (all.begun, all.unfinished) = (all.begun + 1, all.unfinished + 1);
        Ok(Self {
            connection,
            identity,
            choices,
            stage: Stage::Handshaking,
            unsaid: VecDeque::new(),
        })
    }

    pub fn is_handshaking(&self) -> bool {
        self.stage == Stage::Handshaking
    }

    /// Takes what the server has sent, and returns whether that had any plain text.
    pub fn hear(&mut self, bytes: &[u8], all: &mut Handshakes) -> bool {
        let is_client = matches!(self.connection, Connection::Client(_));
        all.has_answer |= is_client && self.is_handshaking() && is_answer(bytes);
        let heard = self.choices.apply(|| decrypt(&mut self.connection, bytes));
        all.has_stood_in |= is_client && self.identity.has_stood_in();
        let before = self.stage;
        self.stage = match (before, &heard) {
            (Stage::Handshaking | Stage::Established, Err(_)) => Stage::Failed,
            (Stage::Handshaking, _) if !self.connection.is_handshaking() => Stage::Established,
            _ => before,
        };
        // With TLS 1.3, a server refuses a client only after that has finished its part.
        match (before, self.stage) {
            (Stage::Handshaking, Stage::Established) => all.unfinished -= 1,
            (Stage::Established, Stage::Failed) => all.unfinished += 1,
            _ => {}
        }
        all.has_lacked_certificate |= self.stage == Stage::Failed && self.identity.was_lacking();
        heard.unwrap_or(false)
    }

    pub fn queue(&mut self, plain: Bytes) {
        self.unsaid.push_back(plain);
    }

    /// The size of the plain text that is next to be sent.
    pub fn next_size(&self) -> usize {
        self.unsaid.front().filter(|_| self.stage == Stage::Established).map_or(0, Bytes::len)
    }

    /// What must go to the server next. A session that `ends` says so once it has sent all its plain text.
    pub fn output(&mut self, ends: bool) -> Option<Bytes> {
        if self.stage == Stage::Established && !self.connection.wants_write() {
            match self.unsaid.pop_front() {
                // With no limit on the buffer, this cannot fail.
                Some(plain) => _ = self.connection.writer().write_all(&plain),
                None if ends => {
                    self.stage = Stage::Closed;
                    self.connection.send_close_notify();
                }
                None => {}
            }
        }
        let mut bytes = Vec::new();
        while self.connection.wants_write() && self.connection.write_tls(&mut bytes).is_ok() {}
        (!bytes.is_empty()).then(|| self.choices.apply(|| names::in_records(bytes)).into())
    }

    /// Says that the stream is about to end. An alert that the server sends for that is no refusal.
    pub fn note_end(&mut self) {
        if self.stage == Stage::Established {
            self.stage = Stage::Closed;
        }
    }
}

fn decrypt(connection: &mut Connection, mut bytes: &[u8]) -> io::Result<bool> {
    let mut has_text = false;
    while !bytes.is_empty() && connection.read_tls(&mut bytes)? > 0 {
        let state = connection.process_new_packets().map_err(io::Error::other)?;
        has_text |= state.plaintext_bytes_to_read() > 0;
        // This ends with an error once the reader would have to wait.
        _ = io::copy(&mut connection.reader(), &mut io::sink());
    }
    Ok(has_text)
}
