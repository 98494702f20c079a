//! Members' seals over one statement, and how they are encoded.

use std::fmt;
use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::SEATS_MAX;
use crate::{Abstentions, Aggregate, Seal, Seat};

/// No seat has this bit of the encoded bitmap, which says that abstentions follow the seals. A quorum
/// without any is thus encoded as version 0.1.0 stored it.
const HAS_ABSTENTIONS: u128 = 1 << SEATS_MAX;

/// Members' seals over one statement. The signers are a bitmap of seats, so no member can count
/// twice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Quorum {
    pub signers: u128,
    pub seals: Vec<Seal>,
    /// What some signers have not replayed. Only a confirmation or an ordinary block may have this.
    pub abstentions: Option<Arc<Abstentions>>,
}

impl Quorum {
    pub fn new(signers: u128, seals: Vec<Seal>) -> Self {
        Self { signers, seals, abstentions: None }
    }

    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        seats_in(self.signers)
    }

    /// Each signer with its seal. The quorum must not be aggregated, as only a [`crate::Certificate`]'s may be.
    pub fn iter(&self) -> impl Iterator<Item = (Seat, Seal)> {
        self.seats().zip(self.seals.iter().copied())
    }

    /// The approximate size of the encoded quorum.
    pub fn bytes(&self) -> usize {
        64 * self.seals.len() + self.abstentions.as_ref().map_or(0, |it| it.bytes())
    }

    /// Stores the aggregate of 2f+1 seals in the room of f+1, as the signers' Rs followed by the sum. A
    /// certificate thus has one encoding, whether or not it is aggregated, and old stores need no migration.
    pub(crate) fn aggregated(self, Aggregate { mut commitments, sum }: Aggregate) -> Self {
        commitments.push(sum);
        Self { seals: commitments.as_chunks().0.iter().copied().map(Seal).collect(), ..self }
    }

    /// Undoes [`Quorum::aggregated`]. It is `None` unless the quorum has that form. A lone seal is never aggregated.
    pub(crate) fn aggregate(&self) -> Option<Aggregate> {
        let signers = self.signers.count_ones() as usize;
        (signers > 1 && 2 * self.seals.len() == signers + 1).then(|| {
            let mut commitments = Vec::from_iter(self.seals.iter().flat_map(|seal| seal.0));
            let sum = commitments.pop().expect("there are several");
            Aggregate { commitments, sum }
        })
    }
}

pub(crate) fn seats_in(bitmap: u128) -> impl Iterator<Item = Seat> {
    (0..128).filter(move |seat| bitmap >> seat & 1 == 1).map(Seat)
}

impl Serialize for Quorum {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.abstentions {
            None => (self.signers & !HAS_ABSTENTIONS, &self.seals).serialize(serializer),
            Some(it) => (self.signers | HAS_ABSTENTIONS, &self.seals, it).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Quorum {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Quorum;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a quorum")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Quorum, A::Error> {
        let ends_after = |count| A::Error::invalid_length(count, &self);
        let bitmap: u128 = fields.next_element()?.ok_or_else(|| ends_after(0))?;
        let seals = fields.next_element()?.ok_or_else(|| ends_after(1))?;
        let mut quorum = Quorum::new(bitmap & !HAS_ABSTENTIONS, seals);
        if bitmap & HAS_ABSTENTIONS != 0 {
            quorum.abstentions = Some(fields.next_element()?.ok_or_else(|| ends_after(2))?);
        }
        Ok(quorum)
    }
}
