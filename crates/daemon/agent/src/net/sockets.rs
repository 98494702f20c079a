//! The agent's UDP sockets, which normally share one address.
//!
//! Every host has a main socket. A member also opens a connected socket, on the same port, for each
//! other member. The kernel then queues each member's datagrams separately, so a flood of reports
//! cannot crowd out a vote. This is the resource isolation of Aardvark (Clement et al., NSDI 2009).

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;

use anyhow::{Context, Result};
use cordon_host::QueueMeter;
use cordon_ledger::{Fleet, HostId, HostRecord};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg, setsockopt, sockopt};
use rustix::net::sockopt::set_socket_reuseport;
use socket2::{Domain, Socket, Type};

use crate::files::previous_agent::retry_while_held;
use crate::net::buffers;

pub(crate) struct PolledSocket {
    pub socket: UdpSocket,
    /// The member to which the socket is connected, or `None` for the main and the spare socket.
    peer: Option<SocketAddr>,
    /// Whether the socket may have a datagram. It stays set until a read would block.
    pub readable: bool,
    pub meter: QueueMeter,
}

pub(crate) struct Sockets {
    /// The first is the main socket, which receives from anyone and does all the sending.
    pub all: Vec<PolledSocket>,
    registry: Registry,
    /// See [`crate::Hooks::listen`].
    fixed: Option<SocketAddr>,
    /// `listen` in the configuration.
    configured: Option<SocketAddr>,
    /// The address that a longer log gave this host, until its present log has caught up with that.
    remembered: Option<SocketAddr>,
    pub bound: SocketAddr,
    /// The address to listen on. It differs from `bound` while a move has not succeeded.
    wanted: SocketAddr,
    /// The port of the spare socket, if there is one. See [`Self::arrange_spare`].
    spare_port: Option<u16>,
    other_members: Vec<SocketAddr>,
    /// The address by which peers know this host.
    known_as: Option<IpAddr>,
    /// That address, if the main socket listens on all of the machine's, and that is one of them. The kernel
    /// might choose another to send from, and a peer's firewall would then not take the datagram for a reply.
    source: Option<IpAddr>,
    /// The last `known_as` that was the machine's own. Behind NAT there is none.
    owned: Option<IpAddr>,
}

impl Sockets {
    pub fn bind(
        fixed: Option<SocketAddr>,
        configured: Option<SocketAddr>,
        joined_at: Option<SocketAddr>,
        remembered: Option<SocketAddr>,
        fleet: &Fleet,
        me: HostId,
        registry: &Registry,
    ) -> Result<Self> {
        let family = fleet.hosts().find_map(|host| Some(fleet.get(host)?.address()));
        let [fixed, configured] = [fixed, configured].map(|it| Some(in_family_of(family?, it?)));
        let wanted = fixed
            .or(listen_address(configured, remembered, fleet, me))
            .or(joined_at)
            .context("this host is not in the roster; set `joined_at` to its UDP address")?;
        let held = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
        let socket = retry_while_held(|| open(wanted, false), held).or_else(|error| {
            // `cordon join` may have moved this host while the agent was down.
            let moved = joined_at.filter(|&it| configured.is_none() && it != wanted);
            moved.and_then(|address| open(address, false).ok()).ok_or(error)
        });
        let socket = socket.or_else(|error| {
            if error.kind() != io::ErrorKind::AddrNotAvailable {
                return Err(error);
            }
            // The machine's address may have changed while the agent was down, by a log entry that
            // this host does not have yet.
            tracing::warn!(%wanted, "this machine does not have the address; listening on all addresses");
            open(on_all_addresses(wanted), false)
        });
        let socket = socket.with_context(|| {
            format!("cannot listen on {wanted}; free that UDP port, or set `listen`")
        })?;
        let (registry, bound) = (registry.try_clone()?, socket.local_addr()?);
        let mut sockets = Self {
            all: Vec::new(),
            registry,
            fixed,
            configured,
            remembered,
            bound,
            wanted,
            spare_port: None,
            other_members: Vec::new(),
            known_as: remembered
                .or(fleet.get(me).map(|it| it.address()))
                .or(joined_at)
                .map(|it| it.ip()),
            source: None,
            owned: Some(wanted.ip()),
        };
        sockets.add(socket, None)?;
        sockets.choose_source();
        Ok(sockets)
    }

    /// Moves to the address that the log gives this host, and keeps a connected socket for each of
    /// `other_members`.
    pub fn follow(&mut self, fleet: &Fleet, me: HostId, other_members: Vec<SocketAddr>) {
        let logged = fleet.get(me).map(|it| it.address());
        self.remembered = self.remembered.filter(|&it| Some(it) != logged);
        self.wanted = self
            .fixed
            .or(listen_address(self.configured, self.remembered, fleet, me))
            .unwrap_or(self.wanted);
        self.known_as = self.remembered.or(logged).map(|it| it.ip()).or(self.known_as);
        self.other_members = other_members;
        self.arrange();
        self.choose_source();
    }

    /// The host's log is current, so no address that it remembers is newer.
    pub fn on_caught_up(&mut self, fleet: &Fleet, me: HostId) {
        if self.remembered.take().is_some() {
            self.follow(fleet, me, self.other_members.clone());
        }
    }

    /// Follows the addresses that the machine has gained or lost. Call this periodically.
    pub fn follow_machine(&mut self) {
        if self.must_move() {
            self.arrange();
        }
        let address = self.bound;
        if machine_lacks(address.ip()) {
            match self.add_on_same_port(on_all_addresses(address), None) {
                Ok(()) => {
                    self.all.drain(..self.all.len() - 1);
                    (self.bound, self.spare_port) = (on_all_addresses(address), None);
                    self.arrange();
                    tracing::warn!(%address, "this machine has lost its address; listening on all addresses. Give the new one with `cordon host update`");
                }
                Err(error) => {
                    tracing::error!(%address, %error, "this machine has lost its address, and cannot listen on its others")
                }
            }
        }
        self.choose_source();
    }

    fn choose_source(&mut self) {
        let present = self.known_as.filter(|&it| !machine_lacks(it));
        self.source = present.filter(|_| self.bound.ip().is_unspecified());
        self.owned = present.or(self.owned);
    }

    /// Whether the machine has lost the address by which peers know this host.
    pub fn is_away(&self) -> bool {
        self.bound.ip().is_unspecified() && self.source.is_none() && self.owned == self.known_as
    }

    /// Sends one datagram, or several of one size.
    pub fn send(&self, datagrams: &[IoSlice], to: SocketAddr) -> io::Result<()> {
        let send = |source| send_from(&self.all[0].socket, source, datagrams, to);
        // The machine may have just lost that address.
        send(self.source)
            .or_else(|error| if self.source.is_some() { send(None) } else { Err(error) })
    }

    fn must_move(&self) -> bool {
        let covers = self.bound.ip().is_unspecified() || self.bound.ip() == self.wanted.ip();
        !covers || self.bound.port() != self.wanted.port()
    }

    /// Opens and closes sockets to match `wanted` and `other_members`, and gives each socket its
    /// index as its poll token.
    fn arrange(&mut self) {
        let address = self.wanted;
        self.arrange_spare();
        if self.must_move() && self.spare_port.is_none() {
            match open(address, false).and_then(|socket| self.add(socket, None)) {
                Ok(()) => {
                    self.all.drain(..self.all.len() - 1);
                    self.bound = address;
                    tracing::info!(%address, "moved to this host's new address");
                }
                Err(error) => {
                    tracing::error!(%address, %error, "cannot move to this host's new address")
                }
            }
        }
        self.all.retain(|polled| polled.peer.is_none_or(|peer| self.other_members.contains(&peer)));
        for peer in self.other_members.clone() {
            if self.all.iter().all(|polled| polled.peer != Some(peer))
                && let Err(error) = self.add_on_same_port(self.bound, Some(peer))
            {
                tracing::warn!(%peer, %error, "a member's votes will share the main socket");
            }
        }
        for (token, polled) in self.all.iter_mut().enumerate() {
            self.registry.reregister(&mut polled.socket, Token(token), Interest::READABLE).ok();
            polled.readable = true;
        }
    }

    /// Keeps a spare socket on the wanted port, for as long as this machine lacks the wanted address.
    ///
    /// NAT may forward that address here. The main socket stays where it is, because the address may
    /// also be a mistake, or one from an old log.
    fn arrange_spare(&mut self) {
        let address = self.wanted;
        let port = Some(address.port())
            .filter(|&port| port != self.bound.port() && machine_lacks(address.ip()));
        if port == self.spare_port {
            return;
        }
        self.all.extract_if(1.., |polled| polled.peer.is_none()).for_each(drop);
        self.spare_port = port.filter(|_| {
            open(on_all_addresses(address), false).and_then(|socket| self.add(socket, None)).is_ok()
        });
        if self.spare_port.is_some() {
            tracing::warn!(%address, "this machine does not have the address; listening on its port too");
        }
    }

    /// Opens another socket on the main socket's port, and connects it to `peer` if there is one.
    ///
    /// The port is shared with `SO_REUSEPORT`, which the kernel allows only among one user's
    /// sockets (`SO_REUSEADDR` would admit any user). The option is set only during this call, so
    /// that even another program of the agent's user cannot bind to the port later.
    fn add_on_same_port(
        &mut self,
        address: SocketAddr,
        peer: Option<SocketAddr>,
    ) -> io::Result<()> {
        let socket = self.open_on_same_port(address, peer)?;
        set_socket_reuseport(&socket, false)?;
        self.add(socket, peer)
    }

    /// The result keeps the option. That lets nobody in, since a new socket needs it on all that have the port.
    pub fn open_on_same_port(
        &self,
        address: SocketAddr,
        peer: Option<SocketAddr>,
    ) -> io::Result<UdpSocket> {
        let share =
            |shared| self.all.iter().try_for_each(|it| set_socket_reuseport(&it.socket, shared));
        share(true)?;
        let outcome = open(address, true)
            .and_then(|socket| peer.map_or(Ok(()), |it| socket.connect(it)).map(|()| socket));
        share(false)?;
        outcome
    }

    /// The address from which datagrams are sent.
    pub fn own_address(&self) -> SocketAddr {
        self.source.map_or(self.bound, |it| (it, self.bound.port()).into())
    }

    fn add(&mut self, mut socket: UdpSocket, peer: Option<SocketAddr>) -> io::Result<()> {
        self.registry.register(&mut socket, Token(0), Interest::READABLE)?;
        self.all.push(PolledSocket { socket, peer, readable: true, meter: QueueMeter::default() });
        Ok(())
    }
}

/// The address to listen on: the configured one if there is one, and otherwise the log's. If the
/// configured address or port is one that the log has since replaced, the log's new one is used.
fn listen_address(
    configured: Option<SocketAddr>,
    remembered: Option<SocketAddr>,
    fleet: &Fleet,
    me: HostId,
) -> Option<SocketAddr> {
    let in_log = fleet.get(me).or(fleet.former(me).last().copied()).map(|it| it.address());
    let logged = remembered.or(in_log);
    let (Some(configured), Some(logged)) = (configured, logged) else {
        return configured.or(logged);
    };
    let mut former = fleet.former(me).map(HostRecord::address).chain(remembered.and(in_log));
    Some(if configured.ip().is_unspecified() && former.any(|old| old.port() == configured.port()) {
        (configured.ip(), logged.port()).into()
    } else if former.any(|old| old == configured) {
        logged
    } else {
        configured
    })
}

fn on_all_addresses(address: SocketAddr) -> SocketAddr {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    (any, address.port()).into()
}

/// Either family's wildcard stands for all addresses of the family that the fleet uses.
pub fn in_family_of(fleets: SocketAddr, listen: SocketAddr) -> SocketAddr {
    if listen.ip().is_unspecified() {
        on_all_addresses((fleets.ip(), listen.port()).into())
    } else {
        listen
    }
}

fn machine_lacks(address: IpAddr) -> bool {
    !(address.is_unspecified() || address.is_loopback())
        && std::net::UdpSocket::bind((address, 0))
            .is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
}

fn send_from(
    socket: &UdpSocket,
    source: Option<IpAddr>,
    datagrams: &[IoSlice],
    to: SocketAddr,
) -> io::Result<()> {
    let (v4, v6);
    let source = match source {
        None => None,
        Some(IpAddr::V4(ip)) => {
            let ip = in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
            v4 = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: ip, ipi_addr: ip };
            Some(ControlMessage::Ipv4PacketInfo(&v4))
        }
        Some(IpAddr::V6(ip)) => {
            v6 = in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: in6_addr { s6_addr: ip.octets() } };
            Some(ControlMessage::Ipv6PacketInfo(&v6))
        }
    };
    let size = datagrams.get(1).map(|it| it.len() as u16);
    let control =
        Vec::from_iter(source.into_iter().chain(size.as_ref().map(ControlMessage::UdpGsoSegments)));
    let to = SockaddrStorage::from(to);
    sendmsg(socket.as_raw_fd(), datagrams, &control, MsgFlags::empty(), Some(&to))?;
    Ok(())
}

pub(super) fn open(address: SocketAddr, shares_port: bool) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    set_socket_reuseport(&socket, shares_port)?;
    // Without this, no datagram is dropped for its age.
    setsockopt(&socket, sockopt::ReceiveTimestamp, &true).ok();
    buffers::enlarge_or_warn(&socket)?;
    socket.bind(&address.into())?;
    Ok(UdpSocket::from_std(socket.into()))
}
