//! The agent's UDP sockets, with the link's encryption on top.
//!
//! A member also opens a connected socket, on the same port, for each fellow member. The kernel
//! then queues each one's packets apart, so no flood of reports can crowd out a vote (Aardvark).

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, Result};
use cordon_host::{Host, Message};
use cordon_ledger::{Budget, Chain, Fleet, HostId, Time, encode};
use cordon_link::{DATAGRAM_BYTES_MAX, Dropped, Frame, Link};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use socket2::{Domain, SockRef, Socket, Type};

use crate::metrics::Traffic;
use crate::predecessor::outwait;
use crate::visitors::Visitors;
use crate::warming::Warming;
use crate::{Datagram, Wire};

/// As far as the system allows. It costs nothing until it fills.
const BUFFER_BYTES: usize = 4 << 20;
const PEERS_CACHED: usize = 384;
/// Any host may report to a member.
const PEERS_CACHED_BY_MEMBER: usize = 1 << 16;
/// A message of more frames than this takes turns with the engine's other work.
const PROMPT_FRAMES_MAX: usize = 8;
const BULK_FRAMES_PER_TURN: usize = 24;
const BULK_FRAMES_MAX: usize = 1 << 16;
const BLOCKED_MAX: usize = 4096;
/// Half a parcel is kept for at least this long. No timer is set for it: a host polls every second.
const SWEEP_EVERY: Time = Time::from_secs(5);

/// A peer whose key is not derived yet costs 50 µs before anything is known of its packet, and a
/// flood of them would keep the next block waiting. So an ordinary host gives them a tenth of a
/// core, after a burst that lets a marshal hear a whole datacenter's detectors.
const STRANGER_COST: Time = Time::from_micros(500);
const STRANGERS_BURST: Time = Time::from_millis(250);

struct Inlet {
    socket: UdpSocket,
    peer: Option<SocketAddr>,
    readable: bool,
}

pub(crate) struct Net {
    /// The first takes packets from anyone, and sends them all.
    inlets: Vec<Inlet>,
    link: Link,
    sweep_at: Time,
    wire: Option<Box<dyn Wire>>,
    bulk: VecDeque<(HostId, Rc<[Frame]>, usize)>,
    bulk_frames: usize,
    /// What the socket had no room for.
    blocked: VecDeque<Datagram>,
    warming: Warming,
    operators: Visitors,
    strangers: Budget,
    traffic: Arc<Traffic>,
}

impl Net {
    pub fn bind(
        address: SocketAddr,
        link: Link,
        wire: Option<Box<dyn Wire>>,
        traffic: Arc<Traffic>,
        registry: &Registry,
    ) -> Result<Self> {
        let held = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
        let mut socket = outwait(|| open(address, None), held).with_context(|| {
            format!("cannot listen on {address}; free that UDP port, or set `listen`")
        })?;
        // Only now, so that a second agent on this address fails above and does not share it.
        SockRef::from(&socket).set_reuse_address(true)?;
        registry.register(&mut socket, Token(0), Interest::READABLE)?;
        Ok(Self {
            inlets: vec![Inlet { socket, peer: None, readable: true }],
            link,
            sweep_at: SWEEP_EVERY,
            wire,
            bulk: VecDeque::new(),
            bulk_frames: 0,
            blocked: VecDeque::new(),
            warming: Warming::default(),
            operators: Visitors::new(),
            strangers: Budget::new(STRANGERS_BURST),
            traffic,
        })
    }

    pub fn follow_committee(&mut self, chain: &Chain, me: HostId, registry: &Registry) {
        let seated = chain.committee().has(me);
        self.link.set_peers_max(if seated { PEERS_CACHED_BY_MEMBER } else { PEERS_CACHED });
        let cached = chain.fleet().ids().min(PEERS_CACHED_BY_MEMBER as u32);
        self.warming.set_roster(if seated { cached } else { 0 });
        let others = chain.committee().hosts().filter(|&host| seated && host != me);
        let mut peers: Vec<_> =
            others.filter_map(|host| Some(chain.fleet().get(host)?.address())).collect();
        self.inlets.retain(|inlet| inlet.peer.is_none_or(|peer| peers.contains(&peer)));
        peers.retain(|&peer| self.inlets.iter().all(|inlet| inlet.peer != Some(peer)));
        for peer in peers {
            match self.inlets[0].socket.local_addr().and_then(|local| open(local, Some(peer))) {
                Ok(mut socket) => {
                    registry.register(&mut socket, Token(0), Interest::READABLE).ok();
                    self.inlets.push(Inlet { socket, peer: Some(peer), readable: true });
                }
                Err(error) => {
                    tracing::warn!(%peer, %error, "a member's votes will share the main socket")
                }
            }
        }
        for (token, inlet) in self.inlets.iter_mut().enumerate() {
            registry.reregister(&mut inlet.socket, Token(token), Interest::READABLE).ok();
            inlet.readable = true;
        }
    }

    pub fn warm(&mut self, now: Time, mut peers: Vec<HostId>) {
        peers.retain(|&peer| !self.link.is_warm(peer));
        self.warming.name(now, peers);
    }

    pub fn on_readable(&mut self, Token(inlet): Token) {
        self.inlets.get_mut(inlet).into_iter().for_each(|inlet| inlet.readable = true);
    }

    pub fn inlets(&self) -> usize {
        self.inlets.len()
    }

    /// Reads one datagram. `None` if there is none; `Some(None)` if it completed no message.
    pub fn receive(
        &mut self,
        now: Time,
        inlet: usize,
        host: &Host,
    ) -> Option<Option<(HostId, Message)>> {
        let inlet = self.inlets.get_mut(inlet).filter(|inlet| inlet.readable)?;
        let mut buffer = [0; DATAGRAM_BYTES_MAX + 1];
        let (length, source) = match inlet.socket.recv_from(&mut buffer) {
            Ok(received) => received,
            Err(error) => {
                // Any other error is the echo of a packet to a dead peer.
                inlet.readable = error.kind() != io::ErrorKind::WouldBlock;
                return inlet.readable.then_some(None);
            }
        };
        let datagram = &mut buffer[..length];
        if let (Some(wire), Some(from)) = (&mut self.wire, Link::claimed_sender(datagram))
            && !wire.admits(from)
        {
            return Some(None);
        }
        self.traffic.on_received(length);
        let (fleet, committee) = (host.chain().fleet(), host.chain().committee());
        // A member must hear everyone, and has room for all their keys.
        let is_stranger = |&from: &HostId| {
            !self.link.is_warm(from)
                && !committee.has(host.id())
                && !committee.has(from)
                && host.overlay().peers().all(|peer| peer != from)
                && fleet.get(from).is_some()
        };
        if Link::claimed_sender(datagram).filter(is_stranger).is_some()
            && !self.strangers.admit(now, STRANGER_COST)
        {
            self.traffic.on_dropped("overload");
            return Some(None);
        }
        let opened =
            self.link.open(datagram, |peer| fleet.link_key(peer)).and_then(|(from, message)| {
                if from.as_operator().is_some() {
                    self.operators.on_datagram(from, source, length);
                }
                message
                    .map(|bytes| Ok((from, Message::decode(&bytes).ok_or(Dropped::Malformed)?)))
                    .transpose()
            });
        if let Ok(Some((from, Message::Echo(cookie)))) = opened {
            for frame in self.operators.on_echo(from, cookie) {
                self.bulk_frames += 1;
                self.bulk.push_back((from, Rc::new([frame]), 0));
            }
        }
        Some(opened.inspect_err(|&why| self.traffic.on_dropped(why)).ok().flatten())
    }

    pub fn send(&mut self, now: Time, fleet: &Fleet, to: &[HostId], message: &Message) {
        // A host has many sources for the newest block.
        let split = if is_push(message) { Frame::split_without_spares } else { Frame::split };
        let frames: Rc<[Frame]> = split(&encode(message)).into();
        for &peer in to {
            if frames.len() <= PROMPT_FRAMES_MAX {
                frames.iter().for_each(|frame| self.send_frame(now, fleet, peer, frame));
            } else if self.bulk_frames + frames.len()
                <= BULK_FRAMES_MAX.max(frames.len() * to.len())
            {
                self.bulk_frames += frames.len();
                self.bulk.push_back((peer, frames.clone(), 0));
            } else {
                self.traffic.unsent.inc_by(frames.len() as u64);
            }
        }
    }

    fn send_frame(&mut self, now: Time, fleet: &Fleet, to: HostId, frame: &Frame) {
        let address =
            fleet.get(to).map(|host| host.address()).or_else(|| self.operators.address(to));
        let (Some(address), Some(key)) = (address, fleet.link_key(to)) else { return };
        let bytes = match to.as_operator().map(|_| self.operators.clear(to, frame)) {
            None => self.link.seal(to, key, frame),
            Some(Some(cleared)) => self.link.seal(to, key, &cleared),
            Some(None) => return,
        };
        let datagram = Datagram { to, address, bytes };
        self.traffic.on_sent(datagram.bytes.len());
        let datagram = match &mut self.wire {
            Some(wire) => wire.outgoing(now, datagram),
            None => Some(datagram),
        };
        datagram.into_iter().for_each(|datagram| self.transmit(datagram));
    }

    fn transmit(&mut self, datagram: Datagram) {
        match self.inlets[0].socket.send_to(&datagram.bytes, datagram.address) {
            Ok(_) => {}
            Err(error)
                if error.kind() == io::ErrorKind::WouldBlock
                    && self.blocked.len() < BLOCKED_MAX =>
            {
                self.blocked.push_back(datagram);
            }
            Err(_) => drop(self.traffic.unsent.inc()),
        }
    }

    /// Does a bounded share of the work that can wait.
    pub fn turn(&mut self, now: Time, fleet: &Fleet) {
        std::mem::take(&mut self.blocked).into_iter().for_each(|datagram| self.transmit(datagram));
        while let Some(datagram) = self.wire.as_mut().and_then(|wire| wire.release(now)) {
            self.transmit(datagram);
        }
        for _ in 0..if self.blocked.is_empty() { BULK_FRAMES_PER_TURN } else { 0 } {
            let Some((to, frames, next)) = self.bulk.pop_front() else { break };
            self.send_frame(now, fleet, to, &frames[next]);
            self.bulk_frames -= 1;
            if next + 1 < frames.len() {
                self.bulk.push_front((to, frames, next + 1));
            }
        }
        if self.sweep_at <= now {
            self.sweep_at = now + SWEEP_EVERY;
            self.link.sweep();
        }
        for peer in self.warming.take(now) {
            fleet.link_key(peer).into_iter().for_each(|key| self.link.warm(peer, key));
        }
    }

    pub fn next_tick(&self, now: Time) -> Option<Time> {
        let busy = self.inlets.iter().any(|inlet| inlet.readable)
            || (self.blocked.is_empty() && !self.bulk.is_empty());
        let times = [
            busy.then_some(now),
            (!self.blocked.is_empty()).then(|| now + Time::from_millis(1)),
            self.warming.next_tick(),
            self.wire.as_ref().and_then(|wire| wire.next_release()),
        ];
        times.into_iter().flatten().min()
    }
}

fn open(address: SocketAddr, peer: Option<SocketAddr>) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_reuse_address(peer.is_some())?;
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_send_buffer_size(BUFFER_BYTES)?;
    socket.bind(&address.into())?;
    if let Some(peer) = peer {
        socket.connect(&peer.into())?;
    }
    Ok(UdpSocket::from_std(socket.into()))
}

fn is_push(message: &Message) -> bool {
    matches!(message, Message::Gossip(gossip) if gossip.pushed().is_some())
}
