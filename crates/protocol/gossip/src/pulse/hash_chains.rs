//! Hash chains, by which a host checks a beat with one hash instead of a seal (Lamport, 1981).
//!
//! A member seals the last values of some chains once, as [`ChainEnds`]. In each slot it then reveals the preimage of
//! the value before. A preimage says exactly what a sealed beat would: at the start of that slot the member had no more
//! than some height and certificate, and neither had 2f+1 members [`PREIMAGE_LAG`] slots before. A member that cannot
//! say so reveals nothing. Anyone can hash a preimage into those of earlier slots, and these only say less.
//!
//! Each chain stands for one amount of progress, its *level*. The levels foresee the usual course of lone signatures,
//! which is a certificate and then a block, so those need no new seal. For any other course the member falls back on
//! sealed beats, until its progress comes to rest.

use std::collections::BTreeMap;

use cordon_ledger::{Context, Digest, Epoch, Height, Seal, SecretKey, Sequence, Statement};
use serde::{Deserialize, Serialize};

use super::format::{Beat, Preimage, Proof, Pulse, claim};
use crate::config::{CHAIN_LEVELS, CHAIN_SLOTS, PREIMAGE_LAG, SLOT_MS};

/// The sealed ends of one member's hash chains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainEnds {
    /// The slot for which the preimages of the ends stand.
    pub first_slot: u64,
    /// The height of levels 0 and 1. Each further pair of levels has one more block.
    pub height: Height,
    /// The last certificate that this height has overtaken. An even level names no certificate, and each odd level one more.
    pub number: u64,
    pub ends: [Preimage; CHAIN_LEVELS],
    pub seal: Seal,
}

impl ChainEnds {
    pub fn statement(&self, epoch: Epoch) -> Statement<'_> {
        let Self { first_slot, height, number, ref ends, .. } = *self;
        Statement::ChainEnds { first_slot, height, sequence: Sequence { epoch, number }, ends }
    }

    /// The level whose chain has a preimage for all that `beat` says.
    fn level_of<P>(&self, beat: &Beat<P>) -> Option<usize> {
        let blocks = beat.height.0.checked_sub(self.height.0)?;
        let is_unordered = beat.number > 0;
        let fits = (!is_unordered || self.number.checked_add(blocks) == Some(beat.number - 1))
            && blocks < CHAIN_LEVELS as u64 / 2
            && beat.slot().checked_sub(self.first_slot)? < CHAIN_SLOTS
            && beat.clock.is_multiple_of(SLOT_MS)
            && beat.lag == PREIMAGE_LAG;
        fits.then(|| 2 * blocks as usize + usize::from(is_unordered))
    }

    /// Whether the preimage in `beat` hashes to the end of its chain.
    fn leads_to_end(&self, beat: &Beat<Preimage>) -> bool {
        let end = || hash_back(beat.seal, self.first_slot, beat.slot());
        self.level_of(beat).is_some_and(|level| end() == self.ends[level])
    }
}

/// Hashes the preimage of the slot `last` into the value that comes before the slot `first`.
fn hash_back(preimage: Preimage, first: u64, last: u64) -> Preimage {
    let hash = |value, slot| shorten(Digest::of("cordon hash chain", &(slot, value)));
    (first..=last).rev().fold(preimage, hash)
}

fn shorten(digest: Digest) -> Preimage {
    digest.0.as_chunks().0[0]
}

/// A member's own chains.
pub(crate) struct OwnChains {
    /// It is never saved, so a restart ends every chain.
    secret: Digest,
    sealed: Option<(Epoch, ChainEnds)>,
    /// The progress in the last beat.
    progress: Option<(Height, Sequence)>,
}

impl OwnChains {
    pub fn new(secret: Digest) -> Self {
        Self { secret, sealed: None, progress: None }
    }

    /// A preimage that says no more than this member's `sealed` beat, if there is one.
    pub fn reveal(
        &mut self,
        cx: Context,
        key: &SecretKey,
        sealed: &Beat,
    ) -> Option<(Beat<Preimage>, ChainEnds)> {
        let (epoch, progress) = (cx.sequence().epoch, (sealed.height, cx.sequence()));
        let is_at_rest = self.progress.replace(progress) == Some(progress);
        if sealed.lag > PREIMAGE_LAG {
            return None;
        }
        let (clock, lag) = (sealed.slot() * SLOT_MS, PREIMAGE_LAG);
        let beat = Beat { clock, lag, ..*sealed };
        self.sealed.take_if(|(of, _)| *of != epoch);
        let level = self.sealed.as_ref().and_then(|(_, ends)| ends.level_of(&beat));
        if is_at_rest && level.is_none_or(|level| level + 2 >= CHAIN_LEVELS) {
            self.sealed = Some((epoch, self.seal(cx, key, &beat)));
        }
        let (_, ends) = self.sealed.as_ref()?;
        let preimage = self.value(epoch, ends, ends.level_of(&beat)?, beat.slot() + 1);
        Some((beat.with(preimage), ends.clone()))
    }

    fn seal(&self, cx: Context, key: &SecretKey, first: &Beat) -> ChainEnds {
        let (epoch, first_slot) = (cx.sequence().epoch, first.slot());
        let number = cx.sequence().number - u64::from(first.number > 0);
        let (height, ends, seal) = (first.height, <_>::default(), first.seal);
        let mut chains = ChainEnds { first_slot, height, number, ends, seal };
        chains.ends = std::array::from_fn(|level| self.value(epoch, &chains, level, first_slot));
        chains.seal = key.seal(cx.chain.fleet().id(), &chains.statement(epoch));
        chains
    }

    /// The value of a chain that comes before `slot`. It depends on all that the chain stands for, so even a machine
    /// whose memory is restored cannot give one value two meanings.
    fn value(&self, epoch: Epoch, chains: &ChainEnds, level: usize, slot: u64) -> Preimage {
        let meaning = (epoch, chains.first_slot, chains.height, chains.number, level);
        let start = shorten(Digest::of("cordon chain start", &(self.secret, meaning)));
        hash_back(start, slot, chains.first_slot + CHAIN_SLOTS - 1)
    }
}

/// The result of checking a pulse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Checked {
    Genuine,
    /// A preimage leads to no end that the host has. Its sender may be correct, and have other ends from that member.
    LacksEnds,
    Forged,
}

struct Known {
    ends: ChainEnds,
    /// The last beat that was checked against them, which is usually one hash from the next.
    latest: Beat<Preimage>,
    is_passed_on: bool,
}

impl Known {
    fn advance_to(&mut self, beat: Beat<Preimage>) -> bool {
        let (level, latest) = (self.ends.level_of(&beat), &self.latest);
        let follows = level == self.ends.level_of(latest) && latest.slot() <= beat.slot();
        let is_genuine = match follows {
            true => hash_back(beat.seal, latest.slot() + 1, beat.slot()) == latest.seal,
            false => self.ends.leads_to_end(&beat),
        };
        if is_genuine {
            self.latest = beat;
        }
        is_genuine
    }
}

/// The ends whose seals this host has checked, for each seat of the sitting committee.
#[derive(Default)]
pub(crate) struct KnownChains {
    epoch: Epoch,
    seats: BTreeMap<u8, Known>,
}

impl KnownChains {
    /// Checks some beats of the sitting committee, and keeps those of the `offered` ends that they need. It checks no
    /// seal unless all the preimages hold, so a liar that wastes such a check is always exposed.
    pub fn check(
        &mut self,
        cx: Context,
        beats: &[(u8, Beat<Proof>)],
        offered: &[(u8, ChainEnds)],
    ) -> Checked {
        let epoch = cx.chain.committee().epoch();
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.seats.clear();
        }
        let (mut claims, mut new) = (Vec::new(), Vec::new());
        for &(seat, beat) in beats {
            let latest = match beat.seal {
                Proof::Preimage(preimage) => beat.with(preimage),
                Proof::Seal(seal) => {
                    claims.push(claim(cx, seat, &beat.statement(epoch), seal));
                    continue;
                }
            };
            if self.seats.get_mut(&seat).is_some_and(|known| known.advance_to(latest)) {
                continue;
            }
            let ends = offered.iter().find(|it| it.0 == seat).map(|it| &it.1);
            let Some(ends) = ends.filter(|it| it.leads_to_end(&latest)) else {
                return Checked::LacksEnds;
            };
            claims.push(claim(cx, seat, &ends.statement(epoch), ends.seal));
            new.push((seat, Known { ends: ends.clone(), latest, is_passed_on: false }));
        }
        match Option::<Vec<_>>::from_iter(claims) {
            Some(claims) if claims.is_empty() || cx.chain.verify(&claims) => {
                self.seats.extend(new);
                Checked::Genuine
            }
            _ => Checked::Forged,
        }
    }

    /// All the ends that a host needs to check `pulse`, which this one has checked.
    pub fn ends_for(&self, pulse: &Pulse<Proof>) -> Vec<(u8, ChainEnds)> {
        let ends = |seat| Some((seat, self.seats.get(&seat)?.ends.clone()));
        pulse.hashed_seats().filter_map(ends).collect()
    }

    /// Those of them that have not gone down the tree with an earlier pulse.
    pub fn pass_on(&mut self, pulse: &Pulse<Proof>) -> Vec<(u8, ChainEnds)> {
        let new = |seat| {
            let known = self.seats.get_mut(&seat)?;
            (!std::mem::replace(&mut known.is_passed_on, true)).then(|| (seat, known.ends.clone()))
        };
        pulse.hashed_seats().filter_map(new).collect()
    }
}
