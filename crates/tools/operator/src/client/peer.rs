//! A subcommand's end of the encrypted link that hosts use among themselves.
//!
//! A peer can send two things. A *discovery query* goes to a bare address, and asks who is there. A
//! *message* is encrypted, and goes to a host whose key is known from the log or from a discovery
//! answer. A host that is known only from an answer is addressed by a *provisional id*.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use cordon_agent::{enlarge_buffers, wall_clock};
use cordon_fetch::Fetcher;
use cordon_host::{CHUNK_BYTES, Message};
use cordon_ledger::{Digest, Fleet, HostId, LinkKey, Time, encode};
use cordon_link::discovery::{Answer, EnrolmentState, Question, is_discovery};
use cordon_link::{
    Bootstrap, BootstrapPeer, DATAGRAM_BYTES_MAX, DerivedKeys, Dropped, Frame, Link, LinkSecret,
    Packet, SentMessages, WIRE_VERSION,
};
use rustix::event::{PollFd, PollFlags, poll};

use crate::client::attempts::Attempts;
use crate::client::away::Away;
use crate::limits;

/// A UDP socket whose reads take a deadline.
pub(crate) struct Socket(UdpSocket);

impl Socket {
    pub fn bind(address: SocketAddr) -> std::io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        enlarge_buffers(&socket, limits::SOCKET_BUFFER_BYTES)?;
        socket.set_nonblocking(true)?;
        Ok(Self(socket))
    }

    /// Binds any free port from which the address `theirs` can be reached.
    pub fn towards(theirs: SocketAddr) -> Result<Self> {
        Self::bind(Self::any_port_towards(theirs)).context("cannot open a UDP socket")
    }

    pub fn any_port_towards(theirs: SocketAddr) -> SocketAddr {
        match theirs {
            SocketAddr::V4(_) if theirs.ip().is_loopback() => (Ipv4Addr::LOCALHOST, 0).into(),
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        }
    }

    /// An error is ignored like any other loss of a datagram, since every caller asks again.
    pub fn send(&self, to: SocketAddr, datagram: &Packet) {
        self.0.send_to(datagram, to).ok();
    }

    /// Returns the next datagram and its source, or `None` at `until`.
    pub fn receive(&self, until: Instant) -> Option<(Vec<u8>, SocketAddr)> {
        let mut buffer = [0; DATAGRAM_BYTES_MAX + 1];
        loop {
            let wait = until.checked_duration_since(Instant::now())?.try_into().ok()?;
            if let Ok((length, source)) = self.0.recv_from(&mut buffer) {
                return Some((buffer[..length].to_vec(), source));
            }
            // This uses `poll`, because the socket's own timeout is rounded up to the kernel's
            // tick.
            poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&wait)).ok();
        }
    }
}

pub(crate) enum Received {
    /// The id is that of a host in the log, or else a provisional id.
    Message(HostId, Message),
    /// The answer to a discovery query.
    Answer(BootstrapPeer, Answer),
}

/// Methods take the fleet as an `Option`, because a joining host has no log yet.
pub(crate) struct Peer {
    socket: Socket,
    secret: LinkSecret,
    public: LinkKey,
    /// `None` until [`Peer::identify`] is called.
    me: Option<HostId>,
    /// The operator's number that each discovered host has given for this key, or `None` if it does
    /// not know the key. A number is used only with the host that gave it, so a liar cuts off only itself.
    reported_numbers: BTreeMap<HostId, Option<u8>>,
    /// A link for each id that this peer has used. There are at most 256 operators' ids.
    links: BTreeMap<HostId, Link>,
    sent: SentMessages,
    /// Repairs of long messages go by the time since this.
    began: Instant,
    /// The keys that each new link starts with.
    pub derived: Arc<DerivedKeys>,
    pub bootstrap: Bootstrap,
    pub away: Away,
    attempts: Attempts,
    /// The wire version at each address that has answered a query in another version than ours.
    pub other_versions: BTreeMap<SocketAddr, u8>,
}

impl Peer {
    pub fn new(socket: Socket, secret: LinkSecret, bootstrap: Bootstrap) -> Self {
        Self {
            socket,
            public: secret.public(),
            secret,
            me: None,
            reported_numbers: BTreeMap::new(),
            links: BTreeMap::new(),
            sent: SentMessages::default(),
            began: Instant::now(),
            derived: Arc::default(),
            bootstrap,
            away: Away::default(),
            attempts: Attempts::default(),
            other_versions: BTreeMap::new(),
        }
    }

    /// A peer on a new socket, from which the hosts of `fleet` can be reached.
    pub fn towards(fleet: &Fleet, secret: LinkSecret, seeds: Vec<SocketAddr>) -> Result<Self> {
        let socket = Socket::towards(fleet.roster().hosts()[0].address())?;
        Ok(Self::new(socket, secret, Bootstrap::new(fleet.id(), seeds)))
    }

    /// Gives the peer its id. Before this, it can send messages only to hosts that have reported one.
    pub fn identify(&mut self, me: HostId) {
        self.me = Some(me);
    }

    pub fn reported_numbers(&self) -> &BTreeMap<HostId, Option<u8>> {
        &self.reported_numbers
    }

    pub fn forget_reported_numbers(&mut self) {
        self.reported_numbers.clear();
    }

    /// The link for the id by which `host` knows this peer.
    fn link_with(&mut self, host: HostId) -> Option<&mut Link> {
        let reported = self.reported_numbers.get(&host).copied().flatten();
        let me = reported.map(HostId::of_operator).or(self.me)?;
        // `Time::ZERO` accepts datagrams from before this run. Replayed ones are harmless, as each
        // reply has a nonce or a certificate, and refusing them would make every subcommand depend
        // on this machine's clock.
        let new = || {
            let mut link = Link::new(me, self.secret.clone(), usize::MAX, Time::ZERO);
            link.use_derived(self.derived.clone());
            link
        };
        Some(self.links.entry(me).or_insert_with(new))
    }

    pub fn ask(&mut self, address: SocketAddr, question: &Question) {
        if let Some(query) = self.bootstrap.query(address, question) {
            self.attempts.on_sent(address, self.socket.0.send_to(&query, address).err());
        }
    }

    /// Says where this peer has looked for hosts, for an error that none answers.
    pub fn tried(&self, seeds: &[String]) -> String {
        self.attempts.describe(self.socket.0.local_addr().ok(), seeds)
    }

    /// Fails if a host has answered in another wire version. A caller that got too few answers calls this
    /// first, since such hosts would otherwise seem to be down.
    pub fn check_versions(&self) -> Result<()> {
        let Some((address, version)) = self.other_versions.first_key_value() else { return Ok(()) };
        bail!(
            "the host at {address} speaks wire version {version}, and this program speaks {WIRE_VERSION}; \
             use the same version of Cordon as the fleet"
        )
    }

    /// Asks `count` seeds who they are, and as many of the addresses that earlier answers gave.
    pub fn discover(&mut self, count: usize) {
        for address in self.bootstrap.next_addresses(count) {
            self.greet(address);
        }
    }

    /// Asks who is at `address`.
    pub fn greet(&mut self, address: SocketAddr) {
        self.ask(address, &Question::Hello(self.public));
    }

    /// Asks these hosts where they have found others that are not at the log's addresses.
    pub fn ask_who_is_away(&mut self, fleet: &Fleet, hosts: impl IntoIterator<Item = HostId>) {
        for host in hosts {
            if let Some((_, _, address)) = self.route(Some(fleet), host)
                && let Some(query) = self.bootstrap.query(address, &Question::WhoIsAway)
            {
                self.socket.send(address, &query);
            }
        }
    }

    /// The id, the key and the address of a host or a provisional id.
    fn route(&self, fleet: Option<&Fleet>, to: HostId) -> Option<(HostId, LinkKey, SocketAddr)> {
        let logged = || fleet?.get(to).map(|host| (to, host.link(), host.address()));
        self.bootstrap
            .by_provisional_id(to)
            .map(|peer| (peer.id, peer.link, peer.address))
            .or_else(logged)
    }

    pub fn send(
        &mut self,
        fleet: Option<&Fleet>,
        to: impl IntoIterator<Item = HostId>,
        message: &Message,
    ) {
        let (bytes, now) = (encode(message), self.began.elapsed());
        let frames = Arc::from(Frame::split(&bytes));
        for to in to {
            if !self.sent.is_being_fetched(now, to, &bytes) {
                self.sent.keep(now, to, &frames);
                self.send_frames(fleet, to, &frames);
            }
        }
    }

    fn send_frames(&mut self, fleet: Option<&Fleet>, to: HostId, frames: &[Frame]) {
        let Some((id, key, address)) = self.route(fleet, to) else { return };
        for frame in frames {
            let Some(link) = self.link_with(to) else { break };
            let datagram = link.encrypt(wall_clock(), id, key, frame);
            self.transmit(to, address, &datagram, frames.len() == 1);
        }
    }

    fn transmit(&self, to: HostId, address: SocketAddr, datagram: &Packet, is_whole: bool) {
        for address in self.away.addresses(to, is_whole).chain([address]) {
            self.socket.send(address, datagram);
        }
    }

    /// Returns when to call this again, if no datagram comes first.
    fn ask_for_lost_shards(&mut self, fleet: Option<&Fleet>) -> Option<Instant> {
        let (now, round_trip) = (self.began.elapsed(), fleet?.genesis().round_trip);
        let requests = self.links.values_mut().flat_map(|link| link.repair(now, round_trip, false));
        for (to, frame) in Vec::from_iter(requests) {
            self.send_frames(fleet, to, &[frame]);
        }
        self.links.values().find_map(|link| Some(self.began + link.next_repair(now)?))
    }

    /// The hosts from which a long message is on its way.
    pub fn long_senders(&self) -> impl Iterator<Item = HostId> {
        let now = self.began.elapsed();
        self.links.values().flat_map(move |link| link.long_senders(now, limits::LONG_REPLY_GAP))
    }

    /// Returns the next message or discovery answer, or `None` at `until`. It also answers the
    /// challenge with which a host checks this peer's address before it sends a large reply.
    pub fn receive(&mut self, fleet: Option<&Fleet>, until: Instant) -> Option<Received> {
        loop {
            let wake = self.ask_for_lost_shards(fleet).map_or(until, |due| due.min(until));
            let Some((mut datagram, source)) = self.socket.receive(wake) else {
                if wake == until {
                    return None;
                }
                continue;
            };
            if is_discovery(&datagram) {
                if let Some(version) = self.bootstrap.other_version(source, &datagram)
                    && self.other_versions.len() < limits::OTHER_VERSIONS_MAX
                {
                    self.other_versions.insert(source, version);
                }
                if let Some((fleet, hints)) = fleet.zip(self.bootstrap.on_hints(&datagram)) {
                    hints.into_iter().for_each(|(host, at)| self.away.on_hint(fleet, host, at));
                } else if let Some((peer, answer)) =
                    self.bootstrap.on_answer(fleet, source, &datagram)
                {
                    self.attempts.on_answer(peer.address);
                    if let (Some(_), Some(EnrolmentState::Operator(number))) =
                        (fleet, &answer.state)
                    {
                        self.reported_numbers.insert(peer.provisional_id, *number);
                    }
                    return Some(Received::Answer(peer, answer));
                }
                continue;
            }
            match self.open(fleet, source, &mut datagram) {
                Some((from, Message::Challenge(cookie))) => {
                    self.send(fleet, [from], &Message::Echo(cookie))
                }
                Some((from, message)) => return Some(Received::Message(from, message)),
                None => {}
            }
        }
    }

    fn open(
        &mut self,
        fleet: Option<&Fleet>,
        source: SocketAddr,
        datagram: &mut [u8],
    ) -> Option<(HostId, Message)> {
        let peer = self.bootstrap.sender_of(source, datagram);
        let (from, bytes) = match self.open_as(fleet, peer, datagram) {
            Err(Dropped::Stranger | Dropped::Forged) if peer.is_none() => {
                self.open_as(fleet, Some(self.bootstrap.guess_sender(datagram)?), datagram).ok()?
            }
            opened => opened.ok()?,
        };
        self.away.on_datagram(from, source);
        if let Some(want) = self.links.values_mut().find_map(Link::take_wanted) {
            let frames = self.sent.answer(self.began.elapsed(), from, want);
            self.send_frames(fleet, from, &frames);
        }
        Some((from, Message::decode(&bytes?)?))
    }

    /// Opens a datagram with the key of `peer`, or else with the one that the log gives its sender.
    fn open_as(
        &mut self,
        fleet: Option<&Fleet>,
        peer: Option<BootstrapPeer>,
        datagram: &mut [u8],
    ) -> Result<(HostId, Option<Vec<u8>>), Dropped> {
        let is_known = |peer: &BootstrapPeer, fleet| {
            let is_away = self.me.is_some() && self.away.has(peer.id, peer.address);
            peer.is_enrolled(fleet) || (is_away && peer.has_enrolled_key(fleet))
        };
        let stranger = peer.filter(|peer| !fleet.is_some_and(|fleet| is_known(peer, fleet)));
        let sender =
            stranger.map(|it| it.provisional_id).or_else(|| Link::claimed_sender(datagram));
        let link = sender.and_then(|it| self.link_with(it)).ok_or(Dropped::Stranger)?;
        let opened = match stranger {
            Some(peer) => link.open_from(peer, datagram),
            None => link.open(datagram, |host| Some(fleet?.get(host)?.link())),
        };
        if let Some((to, notice)) = link.take_notice()
            && let Some((_, _, address)) =
                self.route(fleet, peer.map_or(to, |peer| peer.provisional_id))
        {
            self.transmit(to, address, &notice, true);
        }
        opened
    }

    /// Fetches the file that `digest` names from one host. The caller must check
    /// the contents. Returns `None` if the host falls silent, or sends more than `bytes_max`.
    pub fn fetch(
        &mut self,
        fleet: Option<&Fleet>,
        source: HostId,
        (digest, bytes_max): (Digest, usize),
        timeout: Time,
    ) -> Option<Vec<u8>> {
        let (began, mut fetcher) = (Instant::now(), Fetcher::new(limits::JOIN_FETCH, timeout));
        let (mut whole, mut early) = (Vec::new(), BTreeMap::<usize, bytes::Bytes>::new());
        let mut grew = began;
        while whole.len() <= bytes_max
            && grew.elapsed() < timeout * limits::REQUESTS_PER_CHUNK as u32
        {
            let now = began.elapsed();
            fetcher.expire(now);
            for at in
                (whole.len()..=bytes_max).step_by(CHUNK_BYTES).filter(|at| !early.contains_key(at))
            {
                if !fetcher.is_asking_for(&at) {
                    if !fetcher.ask(now, source, at) {
                        break;
                    }
                    self.send(fleet, [source], &Message::WantModule { digest, offset: at as u32 });
                }
            }
            let until = began + fetcher.next_expiry().unwrap_or(fetcher.next_probe());
            if let Some(Received::Message(from, Message::Module { digest: of, offset, bytes })) =
                self.receive(fleet, until)
                && of == digest
                && bytes.len() <= CHUNK_BYTES
                && let Some(at) =
                    fetcher.on_answer(began.elapsed(), from, |&at| at == offset as usize)
                && at >= whole.len()
                && early.insert(at, bytes).is_none()
            {
                grew = Instant::now();
            }
            while let Some(chunk) = early.remove(&whole.len()) {
                whole.extend_from_slice(&chunk);
                if chunk.len() != CHUNK_BYTES {
                    return Some(whole);
                }
            }
        }
        None
    }
}
