//! One epoch's members, and the only place where quorums are counted.
//!
//! A committee has 3f+1 seats and tolerates f faulty members, as in PBFT (Castro and Liskov,
//! "Practical Byzantine Fault Tolerance", 1999).

use serde::{Deserialize, Serialize};

use crate::limits::SEATS_MAX;
use crate::{Digest, Epoch, HostId, PublicKey, Quorum, Rejection, Seal, SealClaim, Seat};

/// A member, and the key that it votes with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatHolder {
    pub host: HostId,
    /// The key is made for this term and erased after it, so that an attacker who later breaks into
    /// the host cannot seal a different history.
    pub key: PublicKey,
}

/// The members of one epoch, in the order of their seats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committee {
    epoch: Epoch,
    members: Vec<SeatHolder>,
}

impl Committee {
    pub(crate) fn new(epoch: Epoch, members: Vec<SeatHolder>) -> Self {
        Self { epoch, members }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// A hash that commits to the epoch, and to each seat's host and key.
    pub fn digest(&self) -> Digest {
        Digest::of("cordon committee", self)
    }

    pub fn members(&self) -> &[SeatHolder] {
        &self.members
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.members.iter().map(|member| member.host)
    }

    pub fn others(&self, me: HostId) -> impl Iterator<Item = HostId> {
        self.hosts().filter(move |&host| host != me)
    }

    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        (0..self.members.len() as u8).map(Seat)
    }

    pub fn size(&self) -> usize {
        self.members.len()
    }

    pub fn seat_of(&self, host: HostId) -> Option<Seat> {
        self.hosts().position(|member| member == host).map(|seat| Seat(seat as u8))
    }

    pub fn host_of(&self, seat: Seat) -> HostId {
        self.members[seat.index()].host
    }

    pub fn key_of(&self, seat: Seat) -> PublicKey {
        self.members[seat.index()].key
    }

    pub fn has(&self, host: HostId) -> bool {
        self.seat_of(host).is_some()
    }

    /// f+1: any set of this many members includes a correct member. A candidate also needs this
    /// many reports.
    pub fn weak_quorum(&self) -> usize {
        self.size() / 3 + 1
    }

    /// 2f+1: any two sets of this many members share a correct member.
    pub fn quorum(&self) -> usize {
        2 * (self.size() / 3) + 1
    }

    /// Whether the bitmap `signers` names exactly 2f+1 of the seats.
    pub fn is_quorum(&self, signers: u128) -> bool {
        signers >> self.size().min(SEATS_MAX) == 0 && signers.count_ones() as usize == self.quorum()
    }

    /// Checks that `quorum` names exactly 2f+1 members, and returns the seals that the caller must
    /// verify to know that those members sealed `digest`.
    pub fn claims(&self, quorum: &Quorum, digest: Digest) -> Result<Vec<SealClaim>, Rejection> {
        if !self.is_quorum(quorum.signers)
            || quorum.seals.len() != self.quorum()
            || quorum.abstentions.is_some()
        {
            return Err(Rejection::NoQuorum);
        }
        let claim = |(seat, seal): (Seat, Seal)| SealClaim {
            key: self.members[seat.index()].key,
            digest,
            seal,
        };
        Ok(quorum.iter().map(claim).collect())
    }

    /// Makes a quorum of the 2f+1 seals that have the lowest seats, if there are that many seals.
    pub fn gather(&self, seals: impl IntoIterator<Item = (Seat, Seal)>) -> Option<Quorum> {
        let by_seat: std::collections::BTreeMap<_, _> = seals.into_iter().collect();
        let mut quorum = Quorum::default();
        for (seat, seal) in by_seat.into_iter().take(self.quorum()) {
            quorum.signers |= 1 << seat.0;
            quorum.seals.push(seal);
        }
        (quorum.seals.len() == self.quorum()).then_some(quorum)
    }
}
