//! The agent's UDP sockets, which normally share one address.
//!
//! Every host has a main socket. A member also opens a connected socket, on the same port, for each
//! other member. The kernel then queues each member's datagrams separately, so a flood of reports
//! cannot crowd out a vote. This is the resource isolation of Aardvark (Clement et al., NSDI 2009).

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, Result};
use cordon_ledger::{Fleet, HostId, HostRecord};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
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
}

pub(crate) struct Sockets {
    /// The first is the main socket, which receives from anyone and does all the sending.
    pub all: Vec<PolledSocket>,
    registry: Registry,
    /// See [`crate::Hooks::listen`].
    fixed: Option<SocketAddr>,
    /// `listen` in the configuration.
    configured: Option<SocketAddr>,
    pub bound: SocketAddr,
    /// The address to listen on. It differs from `bound` while a move has not succeeded.
    wanted: SocketAddr,
    /// The port of the spare socket, if there is one. See [`Self::arrange_spare`].
    spare_port: Option<u16>,
    other_members: Vec<SocketAddr>,
}

impl Sockets {
    pub fn bind(
        fixed: Option<SocketAddr>,
        configured: Option<SocketAddr>,
        joined_at: Option<SocketAddr>,
        fleet: &Fleet,
        me: HostId,
        registry: &Registry,
    ) -> Result<Self> {
        let wanted = fixed
            .or(listen_address(configured, fleet, me))
            .or(joined_at)
            .context("this host is not in the roster; set `joined_at` to its UDP address")?;
        let held = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
        let socket = retry_while_held(|| open(wanted, None), held).or_else(|error| {
            // `cordon join` may have moved this host while the agent was down.
            let moved = joined_at.filter(|&it| configured.is_none() && it != wanted);
            moved.and_then(|address| open(address, None).ok()).ok_or(error)
        });
        let socket = socket.or_else(|error| {
            if error.kind() != io::ErrorKind::AddrNotAvailable {
                return Err(error);
            }
            // The machine's address may have changed while the agent was down, by a log entry that
            // this host does not have yet.
            tracing::warn!(%wanted, "this machine does not have the address; listening on all addresses");
            open(on_all_addresses(wanted), None)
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
            bound,
            wanted,
            spare_port: None,
            other_members: Vec::new(),
        };
        sockets.add(socket, None)?;
        Ok(sockets)
    }

    /// Moves to the address that the log gives this host, and keeps a connected socket for each of
    /// `other_members`.
    pub fn follow(&mut self, fleet: &Fleet, me: HostId, other_members: Vec<SocketAddr>) {
        self.wanted =
            self.fixed.or(listen_address(self.configured, fleet, me)).unwrap_or(self.wanted);
        self.other_members = other_members;
        self.arrange();
    }

    /// Tries again to move to the new address, if binding to it failed. Call this periodically.
    pub fn retry(&mut self) {
        if self.must_move() {
            self.arrange();
        }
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
            match open(address, None).and_then(|socket| self.add(socket, None)) {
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
                && let Err(error) = self.connect(peer)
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
        let lacks = |error: io::Error| error.kind() == io::ErrorKind::AddrNotAvailable;
        let port = Some(address.port()).filter(|&port| {
            port != self.bound.port() && open((address.ip(), 0).into(), None).is_err_and(lacks)
        });
        if port == self.spare_port {
            return;
        }
        self.all.extract_if(1.., |polled| polled.peer.is_none()).for_each(drop);
        self.spare_port = port.filter(|_| {
            open(on_all_addresses(address), None).and_then(|socket| self.add(socket, None)).is_ok()
        });
        if self.spare_port.is_some() {
            tracing::warn!(%address, "this machine does not have the address; listening on its port too");
        }
    }

    /// Opens a socket that is connected to `peer`, on the main socket's port.
    ///
    /// The port is shared with `SO_REUSEPORT`, which the kernel allows only among one user's
    /// sockets (`SO_REUSEADDR` would admit any user). The option is set only during this call, so
    /// that even another program of the agent's user cannot bind to the port later.
    fn connect(&mut self, peer: SocketAddr) -> io::Result<()> {
        let share = |all: &[PolledSocket], shared| {
            all.iter().try_for_each(|polled| set_socket_reuseport(&polled.socket, shared))
        };
        share(&self.all, true)?;
        let outcome = open(self.bound, Some(peer)).and_then(|socket| self.add(socket, Some(peer)));
        share(&self.all, false)?;
        outcome
    }

    fn add(&mut self, mut socket: UdpSocket, peer: Option<SocketAddr>) -> io::Result<()> {
        self.registry.register(&mut socket, Token(0), Interest::READABLE)?;
        self.all.push(PolledSocket { socket, peer, readable: true });
        Ok(())
    }
}

/// The address to listen on: the configured one if there is one, and otherwise the log's. If the
/// configured address or port is one that the log has since replaced, the log's new one is used.
fn listen_address(configured: Option<SocketAddr>, fleet: &Fleet, me: HostId) -> Option<SocketAddr> {
    let logged = fleet.get(me).or(fleet.former(me).last()).map(HostRecord::address);
    let (Some(configured), Some(logged)) = (configured, logged) else {
        return configured.or(logged);
    };
    let mut former = fleet.former(me).map(HostRecord::address);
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

fn open(address: SocketAddr, peer: Option<SocketAddr>) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    set_socket_reuseport(&socket, peer.is_some())?;
    buffers::enlarge_or_warn(&socket)?;
    socket.bind(&address.into())?;
    if let Some(peer) = peer {
        socket.connect(&peer.into())?;
    }
    Ok(UdpSocket::from_std(socket.into()))
}
