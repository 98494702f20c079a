//! Gives the members a module that is being enrolled, as a stream or in chunks.
//!
//! The operator's link would take long to carry a copy for each member. So only a few get a stream at first, and the
//! others turn to those. More are served as time passes, in case the first are liars.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Instant;

use bytes::Bytes;
use cordon_agent::enlarge_buffers;
use cordon_host::{CHUNK_BYTES, Message, transfer};
use cordon_ledger::{Digest, HostId, chunk_hashes};
use cordon_stream::{Path, Ticket};

use crate::client::peer::Socket;
use crate::client::session::Session;
use crate::limits::{FIRST_STREAMS, FURTHER_STREAM_EVERY, PROGRESS_EVERY};

pub(crate) struct ModuleServer {
    module: Bytes,
    hashes: OnceCell<Vec<Digest>>,
    began: Instant,
    shown_at: Instant,
    /// How many bytes have been streamed, to all members together.
    sent: Arc<AtomicUsize>,
    streams: BTreeMap<HostId, JoinHandle<io::Result<()>>>,
    /// The members that have been refused a stream. They get no chunks either, until there is room for them.
    waiting: BTreeSet<HostId>,
}

impl ModuleServer {
    pub fn new(module: Bytes) -> Self {
        let ((hashes, sent, streams, waiting), began) = (Default::default(), Instant::now());
        Self { module, hashes, began, shown_at: began, sent, streams, waiting }
    }

    pub fn show_progress(&mut self) {
        if !self.module.is_empty() && self.shown_at.elapsed() >= PROGRESS_EVERY {
            self.shown_at = Instant::now();
            let [size, sent] =
                [self.module.len(), self.sent.load(Relaxed)].map(|it| it as f64 / 1e6);
            eprintln!(
                "the members are fetching and checking the build of {size:.1} MB; streamed so far: {sent:.1} MB"
            );
        }
    }

    pub fn on_message(&mut self, session: &mut Session, from: HostId, message: &Message) {
        self.streams.retain(|_, it| !it.is_finished());
        let further = self.began.elapsed().div_duration_f32(FURTHER_STREAM_EVERY) as usize;
        let has_room = self.streams.len() < FIRST_STREAMS + further;
        match *message {
            Message::Transfer(transfer::Message::WantModuleHashes(digest)) => {
                let hashes = self.hashes.get_or_init(|| chunk_hashes(&self.module)).clone();
                session.send([from], transfer::Message::ModuleHashes(digest, hashes).into());
            }
            Message::WantModule { digest, offset }
                if (offset as usize) < self.module.len()
                    && (has_room || !self.waiting.contains(&from)) =>
            {
                let start = offset as usize;
                let bytes = self.module.slice(start..self.module.len().min(start + CHUNK_BYTES));
                session.send([from], Message::Module { digest, offset, bytes });
            }
            Message::Transfer(transfer::Message::WantStream { .. }) if !has_room => {
                self.waiting.insert(from);
            }
            Message::Transfer(transfer::Message::WantStream { ticket, .. })
                if session.members().contains(&from) && !self.streams.contains_key(&from) =>
            {
                self.waiting.remove(&from);
                let address = session.chain().fleet().get(from).map(|it| it.address());
                let stream = address.and_then(|it| self.dial(it, Ticket(ticket)).ok());
                self.streams.extend(stream.map(|it| (from, it)));
            }
            _ => {}
        }
    }

    fn dial(&self, member: SocketAddr, ticket: Ticket) -> io::Result<JoinHandle<io::Result<()>>> {
        let socket = std::net::UdpSocket::bind(Socket::any_port_towards(member))?;
        socket.connect(member)?;
        enlarge_buffers(&socket, cordon_stream::SOCKET_BUFFER_BYTES)?;
        let (path, module) = (Path::new(socket, None)?, self.module.clone());
        let sent = self.sent.clone();
        let on_sent = move |bytes| _ = sent.fetch_add(bytes, Relaxed);
        std::thread::Builder::new()
            .spawn(move || cordon_stream::send(path, ticket, &module, on_sent))
    }
}
