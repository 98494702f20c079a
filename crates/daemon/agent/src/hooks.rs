//! The points at which the lab can wrap an agent: its sockets, its protocol, its syncs and its
//! guard.

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

use cordon_host::{Host, Protocol, Setup};
use cordon_ledger::{HostId, LogIndex, Time};
use cordon_link::Packet;
pub use cordon_stream::Conditions;

/// An outgoing UDP datagram, already encrypted.
pub struct Datagram {
    pub to: HostId,
    pub address: SocketAddr,
    pub bytes: Packet,
}

/// A wrapper around the agent's sockets, with which the lab delays and drops datagrams.
pub trait Wire {
    /// Returns the datagram if it is to be sent now. Otherwise the wrapper delays or drops it.
    fn outgoing(&mut self, now: Time, datagram: Datagram) -> Option<Datagram>;
    /// Returns a delayed datagram that is now due.
    fn release(&mut self, now: Time) -> Option<Datagram>;
    /// When the next delayed datagram is due.
    fn next_release(&self) -> Option<Time>;
    /// Reads a datagram from one of the agent's sockets, as `recv_from` does.
    fn receive(&mut self, socket: BorrowedFd, buffer: &mut [u8])
    -> io::Result<(usize, SocketAddr)>;
    /// Whether a datagram that claims to come from `from` is delivered.
    fn admits(&mut self, from: HostId) -> bool;
    /// What becomes of the datagrams of a stream with `peer`, which has a socket of its own.
    fn conditions(&self, _peer: HostId) -> Option<Conditions> {
        None
    }
}

type WrapHost = Box<dyn FnOnce(Host, &Setup) -> Box<dyn Protocol>>;

/// The wrappers to install. A production agent uses `Hooks::default()`, which has none.
#[derive(Default)]
pub struct Hooks {
    pub wire: Option<Box<dyn Wire>>,
    /// Listens here, whatever the log and the configuration say. `cordon join` checks a move so.
    pub listen: Option<SocketAddr>,
    /// Wraps the host's state machine, for example to make it lie.
    pub protocol: Option<WrapHost>,
    /// Called with the length of the store's file after each sync, before anything relies on the
    /// sync.
    pub synced: Option<Box<dyn Fn(u64) + Send + Sync>>,
    /// Called with the index of each new block's last entry, once the guard enforces the block.
    pub on_logged: Option<Box<dyn Fn(LogIndex)>>,
}
