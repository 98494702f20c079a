//! A pulse, and the members' beats of which it is made.

use cordon_ledger::{
    Context, Epoch, Height, Seal, SealClaim, Seat, SecretKey, Sequence, Statement, Time,
};
use serde::{Deserialize, Serialize};

use crate::config::SLOT_MS;

/// A member's sealed statement of how far it had come at some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    /// The member's reading of the fleet's clock, in milliseconds.
    pub clock: u64,
    pub height: Height,
    /// The number of its newest certificate of confirmation.
    pub number: u64,
    /// Whether the member has all that 2f+1 members had in the last two slots. One that is cut off does not.
    pub is_firm: bool,
    pub seal: Seal,
}

impl Beat {
    /// Seals this host's progress with its term key.
    pub fn new(cx: Context, key: &SecretKey, clock: u64, is_firm: bool) -> Self {
        let (height, number) = (cx.chain.height(), cx.sequence().number);
        let unsealed = Self { clock, height, number, is_firm, seal: Seal::default() };
        let statement = unsealed.statement(cx.chain.committee().epoch());
        Self { seal: key.seal(cx.chain.fleet().id(), &statement), ..unsealed }
    }

    pub fn statement(&self, epoch: Epoch) -> Statement<'static> {
        let Self { clock, height, number, is_firm, .. } = *self;
        Statement::Beat { clock, height, sequence: Sequence { epoch, number }, is_firm }
    }

    pub(crate) fn slot(&self) -> u64 {
        self.clock / SLOT_MS
    }

    /// Whether this host has all that the member had. The beat must be of the sitting committee.
    pub(crate) fn is_reached(&self, cx: Context) -> bool {
        self.height <= cx.chain.height() && self.number <= cx.sequence().number
    }

    pub(crate) fn claim(&self, cx: Context, seat: Seat) -> SealClaim {
        let committee = cx.chain.committee();
        let digest = self.statement(committee.epoch()).digest(cx.chain.fleet().id());
        SealClaim { key: committee.key_of(seat), digest, seal: self.seal }
    }
}

/// The beats of f+1 members. One of those is correct, and one is in every quorum. They need not agree,
/// so a pulse waits for no replay and no consensus.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    pub epoch: Epoch,
    /// Each beat with its member's seat, in ascending order of the seats.
    pub beats: Vec<(u8, Beat)>,
}

impl Pulse {
    /// The earliest of its clocks. A correct member had no more than this pulse shows at that time.
    pub fn clock(&self) -> u64 {
        self.beats.iter().map(|(_, beat)| beat.clock).min().unwrap_or(0)
    }

    pub(crate) fn slot(&self) -> u64 {
        self.clock() / SLOT_MS
    }

    /// Whether all its beats are firm. Any other pulse may be the word of f traitors and a member that is cut off.
    pub(crate) fn is_firm(&self) -> bool {
        self.beats.iter().all(|(_, beat)| beat.is_firm)
    }

    /// A pulse replaces any of a lower rank. A firm one outranks the others of its slot, so they cannot hide it.
    pub fn rank(&self) -> u64 {
        rank(self.slot(), self.is_firm())
    }

    /// The greatest height and certificate that it shows.
    pub(crate) fn highest(&self) -> (Height, Sequence) {
        let beats = || self.beats.iter().map(|(_, beat)| beat);
        let number = beats().map(|beat| beat.number).max().unwrap_or(0);
        let height = beats().map(|beat| beat.height).max().unwrap_or_default();
        (height, Sequence { epoch: self.epoch, number })
    }

    pub(crate) fn is_reached(&self, cx: Context) -> bool {
        self.beats.iter().all(|(_, beat)| beat.is_reached(cx))
    }

    /// Whether it has the beats of exactly f+1 distinct seats. No seal is checked.
    pub(crate) fn is_well_formed(&self, cx: Context) -> bool {
        let committee = cx.chain.committee();
        self.beats.len() == committee.weak_quorum()
            && self.beats.is_sorted_by(|(one, _), (next, _)| one < next)
            && self.beats.iter().all(|&(seat, _)| usize::from(seat) < committee.size())
    }

    /// Whether f+1 sitting members sealed it.
    pub(crate) fn verify(&self, cx: Context) -> bool {
        let committee = cx.chain.committee();
        let seat = |number: u8| committee.seats().nth(number.into());
        let claims = self.beats.iter().filter_map(|(at, beat)| Some(beat.claim(cx, seat(*at)?)));
        self.epoch == committee.epoch()
            && self.is_well_formed(cx)
            && cx.chain.verify(&Vec::from_iter(claims))
    }
}

pub(crate) fn rank(slot: u64, is_firm: bool) -> u64 {
    2 * slot + u64::from(is_firm)
}

/// A duration in the unit of the fleet's clock. It is wide and signed, so that no claim can overflow.
pub(crate) fn millis(time: Time) -> i128 {
    time.as_millis() as i128
}
