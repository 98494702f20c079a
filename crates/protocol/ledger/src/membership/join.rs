//! The join token and the request to join, as entries of the log hold them.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{HostId, HostRecord, LinkKey, LogIndex, PublicKey, Rejection, Seal, Time};

/// The public half of a join token, with the limits on its use.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Token {
    pub key: PublicKey,
    /// If the fleet has no datacenter of this name, the first host to join adds it.
    pub datacenter: String,
    /// How many requests the token can grant.
    pub uses: u32,
    /// When the token expires, as the time since 1970.
    pub expires: Time,
    /// Whether the hosts that join with it may be drawn for the committee.
    pub eligible: bool,
}

/// The name, keys and address with which a host asks to be enrolled.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Applicant {
    pub token: PublicKey,
    /// The host's id, if it is enrolled already and asks only for a new address.
    pub host: Option<HostId>,
    pub name: String,
    pub identity: PublicKey,
    pub link: LinkKey,
    /// The key for a seat on the first committee, which only a founder can have.
    pub first_term: PublicKey,
    pub address: SocketAddr,
    /// For a move, an entry that the host knew the log to have. The request is void once the host's
    /// record has changed at a later entry, so nobody can undo that change by repeating it.
    /// For a new host it is [`Applicant::NEW_HOST`].
    pub seen: LogIndex,
    /// For a move, the latest `seen` of the host's abandoned requests for other addresses. The record
    /// must change at a later entry, which makes those void, even if the address stays as it is.
    pub supersedes: Option<LogIndex>,
}

impl Applicant {
    /// No rule of the log reads this. 0.2.0 gives 0 in its place.
    pub const NEW_HOST: LogIndex = LogIndex(1);

    /// For a fleet that 0.2.0 cannot follow. Its host would be enrolled, and could then never start.
    pub fn check_version(&self) -> Result<(), Rejection> {
        match self.host.is_none() && self.seen < Self::NEW_HOST {
            true => Err(Rejection::Inadmissible(
                "this fleet needs Cordon 0.3.0 or later; upgrade this host, and run this again",
            )),
            false => Ok(()),
        }
    }

    pub fn record(&self, datacenter: u8, eligible: bool) -> HostRecord {
        let Self { identity, link, first_term, address, .. } = *self;
        HostRecord::new(identity, link, first_term, address, datacenter, eligible)
    }
}

/// A sealed request to join the fleet.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Join {
    pub applicant: Applicant,
    /// The token's seal, and then the seal of the applicant's identity key.
    pub seals: [Seal; 2],
}
