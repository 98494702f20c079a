//! The public keys of hosts and operators, as the roster and the log record them.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::PublicKey;

/// An X25519 public key, which authenticates and encrypts a peer's packets.
pub type LinkKey = [u8; 32];

/// A host's public keys, its address and its datacenter, and whether it may be drawn for a seat.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(C)]
pub struct HostRecord {
    identity: [u8; 32],
    link: LinkKey,
    first_term: [u8; 32],
    ip: [u8; 16],
    port: [u8; 2],
    datacenter: u8,
    eligible: u8,
}

impl HostRecord {
    /// `first_term` is the key that the host votes with if it is drawn for the first committee.
    pub fn new(
        identity: PublicKey,
        link: LinkKey,
        first_term: PublicKey,
        address: SocketAddr,
        datacenter: u8,
        eligible: bool,
    ) -> Self {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        Self {
            identity: identity.0,
            link,
            first_term: first_term.0,
            ip: ip.octets(),
            port: address.port().to_be_bytes(),
            datacenter,
            eligible: eligible.into(),
        }
    }

    pub fn moved_to(&self, address: SocketAddr) -> Self {
        let (identity, first_term) = (self.identity(), self.first_term());
        Self::new(identity, self.link, first_term, address, self.datacenter, self.eligible())
    }

    pub fn identity(&self) -> PublicKey {
        PublicKey(self.identity)
    }

    pub fn link(&self) -> LinkKey {
        self.link
    }

    pub fn first_term(&self) -> PublicKey {
        PublicKey(self.first_term)
    }

    pub fn address(&self) -> SocketAddr {
        SocketAddr::new(Ipv6Addr::from(self.ip).to_canonical(), u16::from_be_bytes(self.port))
    }

    pub fn datacenter(&self) -> u8 {
        self.datacenter
    }

    pub fn eligible(&self) -> bool {
        self.eligible != 0
    }

    /// The host's datacenter, if the host is eligible.
    pub(crate) fn eligible_in(&self) -> Option<u8> {
        self.eligible().then_some(self.datacenter)
    }
}

/// One operator's public keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Operator {
    /// The key that seals commands. It is `None` for a viewer, who may query hosts but give no
    /// command.
    pub key: Option<PublicKey>,
    pub link: LinkKey,
}
