//! A pulse, and the members' beats of which it is made.

use cordon_ledger::{
    Certificate, Context, Epoch, Height, Seal, SealClaim, SecretKey, Sequence, Statement, Time,
};
use serde::{Deserialize, Serialize};

use crate::config::{FIRM_SLOTS, SLOT_MS};

pub(super) const IN_DOUBT: u8 = 254;

/// A value of one of a member's hash chains. It is of use for half a minute, so 128 bits are ample.
pub type Preimage = [u8; 16];

/// What shows that a beat is its member's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    Seal(Seal),
    /// It must hash to one of the member's [`crate::ChainEnds`].
    Preimage(Preimage),
}

/// A member's sealed statement of how far it had come at some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat<P = Seal> {
    /// The member's reading of the fleet's clock, in milliseconds.
    pub clock: u64,
    pub height: Height,
    /// The number of its newest certificate of confirmation, or 0 if its log has all that its certificates do.
    pub number: u64,
    /// The member has all that 2f+1 members had this many slots before. It grows while the member is cut off.
    /// The value 254 says that the member is *in doubt*: it has sealed a list that may have become a certificate
    /// elsewhere. Such a beat shows that the member runs, and counts towards no quorum.
    pub lag: u8,
    /// The seal, or what stands for it.
    pub seal: P,
}

impl Beat {
    /// Seals this host's progress with its term key.
    pub fn new(cx: Context, key: &SecretKey, clock: u64, lag: u8) -> Self {
        let (height, number) = (cx.chain.height(), cx.unordered_number());
        let unsealed = Self { clock, height, number, lag, seal: Seal::default() };
        let statement = unsealed.statement(cx.chain.committee().epoch());
        Self { seal: key.seal(cx.chain.fleet().id(), &statement), ..unsealed }
    }
}

impl<P> Beat<P> {
    pub fn with<Q>(&self, seal: Q) -> Beat<Q> {
        let Self { clock, height, number, lag, .. } = *self;
        Beat { clock, height, number, lag, seal }
    }

    pub fn statement(&self, epoch: Epoch) -> Statement<'static> {
        let Self { clock, height, number, lag, .. } = *self;
        Statement::Beat { clock, height, sequence: Sequence { epoch, number }, lag }
    }

    pub(crate) fn slot(&self) -> u64 {
        self.clock / SLOT_MS
    }

    pub(crate) fn is_firm(&self) -> bool {
        self.lag <= FIRM_SLOTS
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.lag == IN_DOUBT
    }

    /// Whether this host has all that the member had. The beat must be of the sitting committee.
    ///
    /// A certificate omits what the log had ordered by its height, so it stands for earlier ones only beside those blocks.
    pub(crate) fn is_reached(&self, cx: Context) -> bool {
        let stands_in = |newest: &Certificate| {
            self.number <= newest.sequence().number
                && newest.confirmation.height <= cx.chain.height()
        };
        self.height <= cx.chain.height()
            && (self.number == 0 || cx.confirmed.newest(cx.chain).is_some_and(stands_in))
    }
}

/// The claim that the sitting member in this seat made `seal`, if there is such a seat.
pub(super) fn claim(cx: Context, seat: u8, statement: &Statement, seal: Seal) -> Option<SealClaim> {
    let key = cx.chain.committee().members().get(usize::from(seat))?.key;
    Some(SealClaim { key, digest: statement.digest(cx.chain.fleet().id()), seal })
}

/// The beats of f+1 members, or of 2f+1 if too few are firm. They need not agree, so a pulse waits for no replay
/// and no consensus.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse<P = Seal> {
    pub epoch: Epoch,
    /// Whether it has 2f+1 beats.
    pub is_full: bool,
    /// Each beat with its member's seat, in ascending order of the seats.
    pub beats: Vec<(u8, Beat<P>)>,
}

impl From<Pulse> for Pulse<Proof> {
    fn from(Pulse { epoch, is_full, beats }: Pulse) -> Self {
        let beats = beats.into_iter().map(|(seat, it)| (seat, it.with(Proof::Seal(it.seal))));
        Self { epoch, is_full, beats: beats.collect() }
    }
}

impl Pulse<Proof> {
    /// The same pulse in the form that every version reads, unless it has a preimage.
    pub(crate) fn sealed(&self) -> Option<Pulse> {
        let sealed = |&(seat, beat): &(u8, Beat<Proof>)| match beat.seal {
            Proof::Seal(seal) => Some((seat, beat.with(seal))),
            Proof::Preimage(_) => None,
        };
        let beats = self.beats.iter().map(sealed).collect::<Option<_>>()?;
        Some(Pulse { epoch: self.epoch, is_full: self.is_full, beats })
    }

    /// The seats whose beats have preimages.
    pub(crate) fn hashed_seats(&self) -> impl Iterator<Item = u8> {
        self.beats.iter().filter(|it| matches!(it.1.seal, Proof::Preimage(_))).map(|it| it.0)
    }

    pub(crate) fn is_hashed(&self) -> bool {
        self.hashed_seats().next().is_some()
    }
}

impl<P> Pulse<P> {
    /// The earliest of its clocks. A correct member had no more than this pulse shows at that time.
    pub fn clock(&self) -> u64 {
        self.beats.iter().map(|(_, beat)| beat.clock).min().unwrap_or(0)
    }

    pub(crate) fn slot(&self) -> u64 {
        self.clock() / SLOT_MS
    }

    /// Whether it speaks for a quorum. Any other pulse may be the word of f traitors and a member that is cut off.
    pub(crate) fn is_firm(&self) -> bool {
        self.is_full || self.beats.iter().all(|(_, beat)| beat.is_firm())
    }

    /// A time at which f+1 correct members had no more than this pulse shows, if it is firm.
    pub(crate) fn quorum_clock(&self) -> Option<u64> {
        let slots = self.beats.iter().map(|(_, it)| it.slot().saturating_sub(it.lag.into()));
        let clock = if self.is_full { self.clock() } else { slots.min()? * SLOT_MS };
        self.is_firm().then_some(clock)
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

    /// Whether it has the beats of as many distinct seats as it should. No seal is checked.
    pub(crate) fn is_well_formed(&self, cx: Context) -> bool {
        let committee = cx.chain.committee();
        self.beats.len() == beats_needed(cx, self.is_full)
            && !(self.is_full && self.beats.iter().any(|(_, beat)| beat.is_in_doubt()))
            && self.beats.is_sorted_by(|(one, _), (next, _)| one < next)
            && self.beats.iter().all(|&(seat, _)| usize::from(seat) < committee.size())
    }
}

pub(super) fn beats_needed(cx: Context, is_full: bool) -> usize {
    if is_full { cx.chain.committee().quorum() } else { cx.chain.committee().weak_quorum() }
}

pub(crate) fn rank(slot: u64, is_firm: bool) -> u64 {
    2 * slot + u64::from(is_firm)
}

/// A duration in the unit of the fleet's clock. It is wide and signed, so that no claim can overflow.
pub(crate) fn millis(time: Time) -> i128 {
    time.as_millis() as i128
}
