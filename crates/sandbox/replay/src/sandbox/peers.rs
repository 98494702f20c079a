//! The far ends of a server's sockets: its listeners, its clients and its back ends.
//!
//! The server may pass any descriptor as a socket, so every call here is one that cannot block, and a
//! peer that gives an error is simply dropped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use bytes::{Buf, Bytes};
use cordon_native::Event;
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, Shutdown, SocketType, recv, send, shutdown};

use super::routing;
use super::tls::{Handshakes, Manner, Session, Terms, from_hello};
use super::understudies::Understudies;
use super::wire::{pair, send_with};

/// The most connections that are open at once. Beyond it, the one that has been quiet longest is closed.
const CONNECTIONS_MAX: usize = 256;
/// The most other sockets that a server may have. It finds any further one closed.
const SOCKETS_MAX: usize = 256;
/// The kernel may lower this, to about 400 KB by default.
const SEND_BUFFER_BYTES: usize = 4 << 20;
/// A back end remembers this much of what it has not answered, which is enough for a hello.
const UNANSWERED_BYTES_MAX: usize = 16 << 10;
/// The longest datagrams that UDP carries over IPv4 and over IPv6.
const DATAGRAM_BYTES_MAX: [usize; 2] = [65_507, 65_527];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// A socket that the server made, by its inode.
    Socket(u64),
    /// A connection, by its number in the transcript.
    Connection(u32),
}

struct Peer {
    socket: OwnedFd,
    unsent: VecDeque<Bytes>,
    /// Whether the transcript has closed it, and whether the server has been told.
    closing: bool,
    closed: bool,
    /// Whether its stream ends with no notice from TLS.
    is_cut_short: bool,
    /// Whether the server has finished sending.
    drained: bool,
    /// Whether the server takes it for a netlink socket.
    is_routing: bool,
    /// Whether the server takes it for a UDP socket.
    is_udp: bool,
    is_ipv6: bool,
    /// Whether an input has made the server take clients here, as for an FTP transfer.
    listens_late: bool,
    last_used: u64,
    tls: Option<Box<Session>>,
    /// Only a socket that the server made has this. It is what the server has sent since the peer last did, since a
    /// transcript says that TLS begins only after the server's hello.
    unanswered: Option<Vec<u8>>,
}

impl Peer {
    fn start_tls(&mut self, number: u32, terms: &Terms, all: &mut Handshakes) -> io::Result<()> {
        let said = self.unanswered.take();
        let start = if said.is_some() { Session::back_end } else { Session::client };
        let session = self.tls.insert(Box::new(start(number, terms, all)?));
        session.hear(from_hello(&said.unwrap_or_default()), all);
        Ok(())
    }

    /// Takes what the server has sent, and returns whether that had any plain text.
    fn hear(&mut self, bytes: &[u8], all: &mut Handshakes) -> bool {
        if let Some(said) = self.unanswered.as_mut().filter(|it| it.len() < UNANSWERED_BYTES_MAX) {
            said.extend(bytes);
        }
        self.tls.as_mut().map_or(!bytes.is_empty(), |it| it.hear(bytes, all))
    }

    fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(|it| it.is_handshaking())
    }

    /// Whether it has shown, by a handshake, that the server reads it.
    fn is_established(&self) -> bool {
        self.tls.is_some() && !self.is_handshaking()
    }
}

/// A listener's inode, and a number that stands for its address.
pub type Listener = (u64, u32);

#[derive(Default)]
pub struct Peers {
    peers: BTreeMap<Key, Peer>,
    pub listeners: Vec<Listener>,
    pub datagram_sockets: Vec<Listener>,
    /// The numbers that the server's next outgoing connections get, and the terms of those that begin with TLS.
    pub dials: VecDeque<(u32, Option<Terms>)>,
    pub handshakes: Handshakes,
    pub understudies: Understudies,
    /// The client of a session's snapshot, until the transcript opens it.
    accepted: Option<OwnedFd>,
    /// The clients that the transcript has opened, and has not closed.
    opened: BTreeSet<u32>,
    /// Whether the server has sent anything since this was last cleared.
    pub has_answered: bool,
    /// Whether the server has closed a connection with input that it had not read.
    has_discarded_input: bool,
    uses: u64,
}

impl Peers {
    pub fn add_socket(&mut self, inode: u64, family: u32, socket: OwnedFd) {
        if self.peers.range(..Key::Connection(0)).count() < SOCKETS_MAX {
            let is_udp = [libc::AF_INET, libc::AF_INET6].contains(&(family as i32))
                && rustix::net::sockopt::socket_type(&socket) == Ok(SocketType::SEQPACKET);
            self.insert(Key::Socket(inode), socket);
            let peer = self.peers.entry(Key::Socket(inode));
            peer.and_modify(|peer| {
                peer.is_ipv6 = family == libc::AF_INET6 as u32;
                (peer.is_routing, peer.is_udp) = (family == libc::AF_NETLINK as u32, is_udp)
            });
        }
    }

    fn insert(&mut self, key: Key, socket: OwnedFd) {
        _ = rustix::net::sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES);
        self.uses += 1;
        let (unsent, last_used) = (VecDeque::new(), self.uses);
        let peer = Peer {
            socket,
            unsent,
            closing: false,
            closed: false,
            is_cut_short: false,
            drained: false,
            is_routing: false,
            is_udp: false,
            is_ipv6: false,
            listens_late: false,
            last_used,
            tls: None,
            unanswered: matches!(key, Key::Socket(_)).then(Vec::new),
        };
        self.peers.insert(key, peer);
        let connections = self.peers.range(Key::Connection(0)..);
        if connections.clone().count() > CONNECTIONS_MAX {
            let quietest = connections.min_by_key(|(_, peer)| peer.last_used).map(|(key, _)| *key);
            // Closing would not do while a child that another thread is starting has a copy of the socket.
            let closed = quietest.and_then(|key| self.peers.remove(&key));
            closed.map(|peer| shutdown(peer.socket, Shutdown::Both));
        }
    }

    /// `rehearsed` counts the build's own back ends from 1, and is zero for a dial that the transcript has promised.
    pub fn dialled(&mut self, inode: u64, rehearsed: u32) -> io::Result<()> {
        let dial = match rehearsed.checked_sub(1) {
            Some(nth) => Some((self.understudies.dialled(nth as usize, false), None)),
            None => self.dials.pop_front(),
        };
        let Some((number, terms)) = dial else {
            self.peers.remove(&Key::Socket(inode));
            return Ok(());
        };
        self.lead_to_back_end(inode, number);
        terms.map_or(Ok(()), |terms| self.start_tls(number, &terms))
    }

    fn lead_to_back_end(&mut self, inode: u64, number: u32) {
        if let Some(Peer { socket, unanswered, .. }) = self.peers.remove(&Key::Socket(inode)) {
            self.insert(Key::Connection(number), socket);
            self.peers.entry(Key::Connection(number)).and_modify(|it| it.unanswered = unanswered);
        }
    }

    /// Takes up a connection that a session's snapshot had. `rehearsed` is zero for its client.
    pub fn resumed(&mut self, inode: u64, rehearsed: u32) {
        match rehearsed.checked_sub(1) {
            Some(nth) => {
                let number = self.understudies.dialled(nth as usize, true);
                self.lead_to_back_end(inode, number);
            }
            None => self.accepted = self.peers.remove(&Key::Socket(inode)).map(|it| it.socket),
        }
    }

    /// The connection's later bytes are encrypted. Nothing happens if it is gone, or has TLS already.
    pub fn start_tls(&mut self, number: u32, terms: &Terms) -> io::Result<()> {
        let peer = self.peers.get_mut(&Key::Connection(number));
        let peer = peer.filter(|it| it.tls.is_none() && !it.closing);
        peer.map_or(Ok(()), |it| it.start_tls(number, terms, &mut self.handshakes))
    }

    pub fn listen_late(&mut self, inode: u64) {
        self.peers.entry(Key::Socket(inode)).and_modify(|peer| peer.listens_late = true);
    }

    /// A recorder has counted every port that earlier clients had the server open. So a position beyond those of
    /// start-up means the newest such port, if the replay has one.
    fn destination(&self, is_udp: bool, position: u16) -> Option<&Peer> {
        let among = if is_udp { &self.datagram_sockets } else { &self.listeners };
        let late = self.peers.values().filter(|it| it.listens_late && it.is_udp == is_udp);
        let newest =
            late.max_by_key(|it| it.last_used).filter(|_| usize::from(position) >= among.len());
        newest.or_else(|| self.listener(among, position))
    }

    /// Gives the first that is still open from `position` on. Of those that share an address, only the
    /// first is served by the worker in the snapshot.
    fn listener(&self, among: &[Listener], position: u16) -> Option<&Peer> {
        let open = |(inode, _): &Listener| self.peers.get(&Key::Socket(*inode));
        let first = usize::from(position).checked_rem(among.len())?;
        let mut onwards = among[first..].iter().chain(&among[..first]);
        onwards.find_map(|(_, address)| {
            among.iter().filter(|(_, other)| other == address).find_map(open)
        })
    }

    pub fn has_listener(&self) -> bool {
        self.listener(&self.listeners, 0).is_some()
    }

    /// Returns one position for each of these sockets' addresses that is still open.
    pub fn positions(&self, among: &[Listener]) -> Vec<u16> {
        let mut seen = BTreeSet::new();
        let open = (0..).zip(among).filter(|(_, it)| self.peers.contains_key(&Key::Socket(it.0)));
        open.filter(|(_, it)| seen.insert(it.1)).map(|(position, _)| position).collect()
    }

    pub fn open(&mut self, number: u32, position: u16, tls: bool) -> io::Result<()> {
        self.opened.insert(number);
        if let Some(socket) = self.accepted.take() {
            self.insert(Key::Connection(number), socket);
            return Ok(());
        }
        let Some(listener) = self.destination(false, position) else { return Ok(()) };
        let (near, far) = pair(SocketType::STREAM)?;
        let is_skipped = tls && self.handshakes.manner == Manner::Skipped;
        match send_with(listener.socket.as_fd(), &[is_skipped.into()], &[far.as_fd()]) {
            Ok(()) => self.insert(Key::Connection(number), near),
            // The server has closed the listener, or its backlog is full.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::BrokenPipe | io::ErrorKind::WouldBlock
                ) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub fn send_datagram(&self, position: u16, bytes: &[u8]) {
        // As on a network, a datagram is lost if it is too large or the server's queue is full.
        let send = |peer: &Peer| {
            if bytes.len() <= DATAGRAM_BYTES_MAX[usize::from(peer.is_ipv6)] {
                _ = send_with(peer.socket.as_fd(), bytes, &[]);
            }
        };
        if position != Event::UNBOUND {
            return self.destination(true, position).into_iter().for_each(send);
        }
        let is_bound = |key| self.datagram_sockets.iter().any(|it| Key::Socket(it.0) == key);
        let unbound = self.peers.iter().filter(|(key, peer)| peer.is_udp && !is_bound(**key));
        unbound.for_each(|(_, peer)| send(peer));
    }

    pub fn queue(&mut self, number: u32, bytes: &Bytes) {
        self.uses += 1;
        if let Some(peer) = self.peers.get_mut(&Key::Connection(number)).filter(|it| !it.closing) {
            match &mut peer.tls {
                _ if bytes.is_empty() => {}
                Some(tls) => tls.queue(bytes.clone()),
                None => peer.unsent.push_back(bytes.clone()),
            }
            peer.unanswered.iter_mut().for_each(Vec::clear);
            peer.last_used = self.uses;
        }
    }

    /// Closes one connection, or with `None` all of them, once their bytes are sent.
    pub fn close(&mut self, number: Option<u32>) {
        let (first, last) = (number.unwrap_or(0), number.unwrap_or(u32::MAX));
        let peers = self.peers.range_mut(Key::Connection(first)..=Key::Connection(last));
        peers.for_each(|(_, peer)| peer.closing = true);
        number.map(|it| self.opened.remove(&it));
    }

    pub fn has_opened(&self, number: u32) -> bool {
        self.opened.contains(&number)
    }

    pub fn cut_short(&mut self, number: u32) {
        self.peers.entry(Key::Connection(number)).and_modify(|peer| peer.is_cut_short = true);
    }

    pub fn is_connected(&self, number: u32) -> bool {
        self.peers.contains_key(&Key::Connection(number))
    }

    pub fn has_hung_up(&self, number: u32) -> bool {
        self.peers.get(&Key::Connection(number)).is_none_or(|it| it.drained)
    }

    pub fn has_open_connection(&self) -> bool {
        self.peers.range(Key::Connection(0)..).any(|(_, peer)| !peer.closed)
    }

    pub fn server_holds_connection(&self) -> bool {
        self.peers.range(Key::Connection(0)..).any(|(_, peer)| !peer.drained)
    }

    /// Whether the server has been sent anything that none of its processes has read.
    pub fn has_unread_input(&self) -> bool {
        let is_unread = |peer: &Peer| !peer.is_established() && is_queued(peer.socket.as_fd());
        self.has_discarded_input || self.peers.values().any(is_unread)
    }

    /// Whether the server has had the last word with a back end, on a connection or in a datagram.
    pub fn has_open_question(&self) -> bool {
        let leads_to_back_end = |key: Key, peer: &Peer| match key {
            Key::Socket(inode) => {
                peer.is_udp && self.datagram_sockets.iter().all(|it| it.0 != inode)
            }
            Key::Connection(_) => true,
        };
        let has_asked = |peer: &Peer| peer.unanswered.as_ref().is_some_and(|it| !it.is_empty());
        self.peers.iter().any(|(key, peer)| has_asked(peer) && leads_to_back_end(*key, peer))
    }

    /// The size of the largest piece that is next to be sent.
    pub fn largest_unsent(&self) -> usize {
        let plain = |peer: &Peer| peer.tls.as_ref().map(|it| it.next_size());
        let next = |peer: &Peer| peer.unsent.front().map(Bytes::len).or_else(|| plain(peer));
        self.peers.values().filter_map(next).max().unwrap_or(0)
    }

    /// Sends the next piece on each connection that has room, and returns whether anything was sent.
    pub fn flush(&mut self) -> bool {
        let mut progress = false;
        for (key, peer) in &mut self.peers {
            if let (Key::Connection(number), Some(question)) = (key, &mut peer.unanswered) {
                peer.unsent.extend(self.understudies.next(*number, question));
            }
            if let Some(tls) = peer.tls.as_mut().filter(|_| peer.unsent.is_empty()) {
                peer.unsent.extend(tls.output(peer.closing && !peer.is_cut_short));
            }
            if let Some(piece) = peer.unsent.front_mut() {
                match send(&peer.socket, piece, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
                    Err(Errno::AGAIN) => continue,
                    Ok(sent) if sent < piece.len() => piece.advance(sent),
                    _ => _ = peer.unsent.pop_front(),
                }
                progress = true;
            } else if peer.closing && !peer.closed && !peer.is_handshaking() {
                peer.tls.iter_mut().for_each(|it| it.note_end());
                _ = shutdown(&peer.socket, Shutdown::Write);
                (peer.closed, progress) = (true, true);
            }
        }
        progress
    }

    /// Lists each peer with the events that it waits for.
    pub fn watched(&self) -> impl Iterator<Item = (Key, BorrowedFd<'_>, PollFlags)> {
        self.peers.iter().map(|(key, peer)| {
            (
                *key,
                peer.socket.as_fd(),
                if peer.drained { PollFlags::empty() } else { PollFlags::IN },
            )
        })
    }

    /// Throws away what the server has sent, so that it never waits for a slow client.
    pub fn drain(&mut self, key: Key, events: PollFlags, buffer: &mut [u8]) {
        let is_client = match key {
            Key::Socket(inode) => self.datagram_sockets.iter().any(|it| it.0 == inode),
            Key::Connection(_) => true,
        };
        let Some(peer) = self.peers.get_mut(&key) else { return };
        let received = recv(&peer.socket, &mut *buffer, RecvFlags::DONTWAIT);
        // It is a matter of timing whether the server has also hung up by now.
        let heard = &buffer[..received.map_or(0, |it| it.0)];
        self.has_answered |= peer.hear(heard, &mut self.handshakes) && is_client;
        self.has_discarded_input |= received == Err(Errno::CONNRESET) && !peer.is_established();
        match received {
            // A server's last words may be the reason for which it refuses a handshake.
            Ok((1.., _)) if peer.tls.is_some() => {}
            _ if events.intersects(PollFlags::HUP | PollFlags::ERR) => _ = self.peers.remove(&key),
            Ok((0, _)) => peer.drained = true,
            Ok((size, _)) if peer.is_routing => {
                _ = send_with(peer.socket.as_fd(), &routing::answer(&buffer[..size]), &[]);
            }
            Ok(_) | Err(Errno::AGAIN) => {}
            Err(_) => _ = self.peers.remove(&key),
        }
    }
}

/// Whether the far end has yet to read something that was sent on this socket.
#[expect(unsafe_code)]
fn is_queued(socket: BorrowedFd) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: This request writes one integer.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) == 0 && bytes > 0 }
}
