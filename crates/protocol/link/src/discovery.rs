//! The query and the answer with which a host is reached when only its address is known.
//!
//! A new host has no key in the log yet, and a host that is far behind may know no key that is
//! still in use. These two datagrams are therefore not encrypted. A host tells its id, its link key
//! and some other hosts' addresses to anyone who knows the fleet's hash. The asker trusts none of
//! this. It uses the answer only to fetch the log, and then verifies the log's certificates.
//!
//! The query `Hello` and the start of an answer stay the same in every version of the wire format. An
//! asker can therefore always find out which version a host speaks.

use std::net::SocketAddr;

use cordon_ledger::{Digest, HostId, Join, LinkKey, decode, encode};
use serde::{Deserialize, Serialize};

pub use crate::limits::ADDRESSES_MAX;
use crate::limits::QUERY_BYTES;
use crate::{Packet, WIRE_VERSION};

// A query or an answer begins with one of these, where an encrypted datagram has its version.
const QUERY: u8 = 0x80;
const ANSWER: u8 = 0x82;
/// Version 2 began its answers with this, and did not name itself.
const ANSWER_OF_VERSION_2: u8 = 0x81;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Asks who the receiver is. The key is the link key of the asker.
    Hello(LinkKey),
    /// Asks whether a request to join has been granted. With `submit`, the receiver also passes the
    /// request to the committee.
    Join { join: Box<Join>, submit: bool },
    /// Asks which hosts the receiver has found at other addresses than the log's.
    WhoIsAway,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub id: HostId,
    pub link: LinkKey,
    pub addresses: Vec<SocketAddr>,
    /// This is `None` if the answering host has not caught up with the log.
    pub state: Option<EnrolmentState>,
}

/// What the answering host's log says about the asker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EnrolmentState {
    /// The answer to a `Hello`: the number of the operator who has that link key, if any does.
    Operator(Option<u8>),
    /// The request to join is not in the log yet.
    Pending,
    Enrolled {
        host: HostId,
        fleet: Digest,
    },
    Refused(String),
    /// The answer to `WhoIsAway`. The addresses are only hints, and count once the host's key has answered there.
    Away(Vec<(HostId, SocketAddr)>),
}

/// Whether this is a query or an answer, and not an encrypted datagram.
pub fn is_discovery(datagram: &[u8]) -> bool {
    matches!(datagram, [QUERY | ANSWER | ANSWER_OF_VERSION_2, ..])
}

/// Shows that the sender knows the fleet's hash, without revealing the hash.
fn proof(fleet: Digest, nonce: u64) -> Digest {
    Digest::of("cordon discovery", &(fleet, nonce))
}

impl Question {
    /// Returns `None` if the question does not fit a datagram, which takes a name that no host may have.
    pub fn to_datagram(&self, fleet: Digest, nonce: u64) -> Option<Packet> {
        let mut datagram = encode(&(QUERY, nonce, proof(fleet, nonce), self));
        datagram.resize(datagram.len().max(QUERY_BYTES), 0);
        Packet::new(datagram)
    }

    /// The nonce and the question, if this is a query for this fleet.
    pub fn from_datagram(fleet: Digest, datagram: &[u8]) -> Option<(u64, Self)> {
        let body = datagram.strip_prefix(&[QUERY]).filter(|_| datagram.len() >= QUERY_BYTES)?;
        let ((nonce, given_proof, question), _padding) = postcard::take_from_bytes(body).ok()?;
        (proof(fleet, nonce) == given_proof).then_some((nonce, question))
    }
}

/// The nonce and the sender's wire version, if this is an answer of any version.
pub(crate) fn answer_heading(datagram: &[u8]) -> Option<(u64, u8)> {
    match datagram {
        [ANSWER, rest @ ..] => postcard::from_bytes(rest).ok(),
        [ANSWER_OF_VERSION_2, rest @ ..] => Some((postcard::from_bytes(rest).ok()?, 2)),
        _ => None,
    }
}

impl Answer {
    /// Returns `None` if the answer would be larger than a query.
    pub fn to_datagram(&self, nonce: u64) -> Option<Packet> {
        let datagram = Packet::new(encode(&(ANSWER, nonce, WIRE_VERSION, self)));
        datagram.filter(|datagram| datagram.len() <= QUERY_BYTES)
    }

    /// The nonce of the query that this datagram answers, and the answer, if it is of this version.
    pub fn from_datagram(datagram: &[u8]) -> Option<(u64, Self)> {
        let body = datagram.strip_prefix(&[ANSWER]).filter(|_| datagram.len() <= QUERY_BYTES)?;
        let (nonce, version, answer): (_, u8, _) = decode(body)?;
        (version == WIRE_VERSION).then_some((nonce, answer))
    }
}
