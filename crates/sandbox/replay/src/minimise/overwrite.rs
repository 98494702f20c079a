//! Overwrites whatever a fault does not need inside the reads that it does need.
//!
//! A fault may need another client's request only because the server counts it, or because it shares a read with the
//! attack. Nothing changes its length or its place, so every frame and offset stays valid.
//!
//! A part may be needed only while another is there, as a password is while its user's name stays. So the last step
//! tries again each part that stayed, until all have been tried against the evidence as it leaves.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bytes::Bytes;
use cordon_native::Event;

use super::bulk::TRIED_PARTS_MAX;
use super::draft::{Draft, Kept};
use super::pieces::{Piece, Place};
use super::replays::Trial;
use super::rounds::{Group, Parts, Version, each_alone, even_groups, split};
use super::tagged::{self, PROBE_EVERY_BYTES};
use super::{GaveUp, Search};
use crate::sandbox::Ending;

/// The last step's rounds have this many trials, or so great a share of them.
const RETRIES_AT_ONCE: usize = 8;
/// Once a probe has been spare, many bytes may be. More than this are first tried in groups.
const OPENED_BYTES_DEFERRED_MAX: usize = 64;

/// The same bytes are to be written at each place.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Patch {
    pub places: Vec<Place>,
    pub bytes: Vec<u8>,
}

/// A patch that lost the fault.
#[derive(Clone)]
pub(super) struct Refused {
    pub patch: Patch,
    /// What it would have replaced.
    original: Bytes,
    /// How many times the draft had changed by then, if the trial was one on whose word a part may stay.
    changes: Option<u64>,
    /// Whether it has yet to be tried, or was spare once and stays only because of another patch.
    is_likely: bool,
}

impl Patch {
    pub fn target(&self, draft: &Draft) -> Bytes {
        let (at, offset) = self.places[0];
        draft.contents(at).slice(offset..offset + self.bytes.len())
    }
}

fn apply(draft: &Draft, patches: &[Patch], version: &mut Version, parts: &[usize]) {
    let mut reads = BTreeMap::new();
    for Patch { places, bytes } in parts.iter().map(|nth| &patches[*nth]) {
        for &(at, offset) in places {
            let copy = || version.reads.get(&at).unwrap_or(&draft.contents(at)).to_vec();
            reads.entry(at).or_insert_with(copy)[offset..][..bytes.len()].copy_from_slice(bytes);
        }
    }
    version.reads.extend(reads.into_iter().map(|(at, read)| (at, read.into())));
}

impl Search<'_> {
    pub(super) fn overwrite(&mut self, kept: &mut Kept) -> Result<(), GaveUp> {
        self.draft.recut(kept, |read, _| vec![read.clone()]);
        (self.refused, self.untried, self.unlevelled) = Default::default();
        let originals = Vec::from_iter(kept.iter().map(|at| self.draft.contents(*at)));
        self.overwrite_certificates(kept)?;
        self.overwrite_text(kept)?;
        self.overwrite_binary(kept)?;
        if !self.is_scout() {
            self.replays.expect_end();
        }
        self.overwrite_short_words(kept)?;
        self.overwrite_checked_forms(kept)?;
        self.overwrite_random_bytes(kept)?;
        self.optionally(|search| search.level_numbers(kept));
        self.level_stand_ins(kept, &originals)?;
        let is_long_word = |it: &&Refused| {
            it.original.len() > PROBE_EVERY_BYTES
                && it.original.iter().all(u8::is_ascii_alphanumeric)
        };
        let words = self.refused.iter().filter(is_long_word);
        let words =
            BTreeSet::from_iter(words.map(|it| (it.patch.places.clone(), it.original.clone())));
        self.open_gaps();
        while self.look_inside(kept, &words)? || self.retry_refused(kept)? {
            self.level_stand_ins(kept, &originals)?;
            self.open_gaps();
        }
        self.check_doubts(kept, &originals)
    }

    /// Tries the insides of these words, and returns whether that changed anything.
    fn look_inside(
        &mut self,
        kept: &[usize],
        words: &BTreeSet<(Vec<Place>, Bytes)>,
    ) -> Result<bool, GaveUp> {
        let (mut patches, mut deferred_max) = (Vec::new(), TRIED_PARTS_MAX);
        for (places, original) in words {
            let word =
                self.draft.contents(places[0].0).slice(places[0].1..).slice(..original.len());
            if !self.stand_ins.contains(&word[..]) {
                patches.extend(tagged::patches(places, &word, original));
                deferred_max =
                    if word == original { deferred_max } else { OPENED_BYTES_DEFERRED_MAX };
            }
        }
        let known = HashSet::<_>::from_iter(self.patches_that_failed());
        patches.retain(|it| !known.contains(it));
        let before = self.changes;
        // Few probes are spare, so they may as well wait for the last step.
        if patches.len() <= deferred_max {
            self.defer(patches);
        } else {
            self.patch(kept, &patches)?;
        }
        Ok(self.changes != before)
    }

    /// The trial on whose word a patch has been refused.
    pub(super) fn trial_with(&self, kept: &[usize], patch: &Patch) -> Trial {
        let mut version = Version { kept: kept.into(), reads: BTreeMap::new() };
        apply(&self.draft, std::slice::from_ref(patch), &mut version, &[0]);
        self.trial_of(&version, Ending::Usual)
    }

    /// The patches for all that has had to stay.
    pub(super) fn patches_that_failed(&self) -> impl Iterator<Item = &Patch> {
        self.refused.iter().map(|it| &it.patch).chain(self.untried.iter().map(|it| &it.patch))
    }

    /// Leaves these to the last step, which would try them again in any case.
    pub(super) fn defer(&mut self, patches: impl IntoIterator<Item = Patch>) {
        for patch in patches {
            let original = patch.target(&self.draft);
            self.refused.push(Refused { patch, original, changes: None, is_likely: true });
        }
    }

    pub(super) fn reads<'a>(&'a self, kept: &'a [usize]) -> impl Iterator<Item = Piece<'a>> {
        kept.iter().filter_map(|at| Some(((*at, 0), &self.draft.input(*at)?[..])))
    }

    /// Each datagram counts as a sender.
    pub(super) fn has_several_senders(&self, kept: &[usize]) -> bool {
        let sender = |((at, _), _): Piece| match self.draft.events[at] {
            Event::Data { connection, .. } => Ok(connection),
            _ => Err(at),
        };
        HashSet::<_>::from_iter(self.reads(kept).map(sender)).len() > 1
    }

    /// A fault may need each client to have some certificate. The first will often do for all, and a victim comes later.
    fn overwrite_certificates(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let Draft { events, owners, .. } = &self.draft;
        let certificate = |at: &usize| match &events[*at] {
            event @ Event::Random { bytes } if owners[*at].is_client() => {
                (event.note_kind() == Some(Event::CERTIFICATE_NOTE)).then(|| (*at, bytes.clone()))
            }
            _ => None,
        };
        let notes = Vec::from_iter(kept.iter().filter_map(certificate));
        let others = notes.iter().filter(|it| it.1 != notes[0].1);
        self.replace_reads(kept, &Vec::from_iter(others.map(|it| (it.0, notes[0].1.clone()))))
    }

    /// Gives each of these events its new contents, if the fault comes all the same.
    pub(super) fn replace_reads(
        &mut self,
        kept: &[usize],
        reads: &[(usize, Bytes)],
    ) -> Result<(), GaveUp> {
        let spare = |_: &Draft, version: &mut Version, parts: &[usize]| {
            version.reads.extend(parts.iter().map(|nth| reads[*nth].clone()));
        };
        self.rounds(even_groups(reads.len()), &mut kept.into(), Parts::Contents, &spare).map(drop)
    }

    /// Applies each of `patches` that keeps the fault, and notes the others for the last step.
    pub(super) fn patch(&mut self, kept: &[usize], patches: &[Patch]) -> Result<(), GaveUp> {
        self.patch_from(even_groups(patches.len()), kept, patches)
    }

    /// The same, with these groups in the first round.
    pub(super) fn patch_from(
        &mut self,
        first: Vec<Group>,
        kept: &[usize],
        patches: &[Patch],
    ) -> Result<(), GaveUp> {
        let (refused, parked) = self.try_patches(first, kept, patches, Parts::FirstContents)?;
        self.refused.extend(refused);
        let parked = Vec::from_iter(parked.into_iter().map(|nth| patches[nth].clone()));
        if parked.len() > TRIED_PARTS_MAX {
            self.defer_probes(parked);
        } else {
            self.defer(parked);
        }
        Ok(())
    }

    /// Applies patches that only change stand-ins. Most faults come with them all, and none is tried again.
    pub(super) fn level(&mut self, kept: &[usize], patches: &[Patch]) -> Result<(), GaveUp> {
        let is_new =
            |it: &&Patch| !self.unlevelled.contains(&((*it).clone(), it.target(&self.draft)));
        let patches = Vec::from_iter(patches.iter().filter(is_new).cloned());
        let all = split(&(0..patches.len()), 1).map(Vec::from_iter).collect();
        let (refused, _) = self.try_patches(all, kept, &patches, Parts::StandIns)?;
        self.unlevelled.extend(refused.into_iter().map(|it| (it.patch, it.original)));
        Ok(())
    }

    /// Returns the patches that lost the fault, and the numbers of those that were parked.
    fn try_patches(
        &mut self,
        first: Vec<Group>,
        kept: &[usize],
        patches: &[Patch],
        parts: Parts,
    ) -> Result<(Vec<Refused>, Vec<usize>), GaveUp> {
        let spare = |draft: &Draft, version: &mut Version, parts: &[usize]| {
            apply(draft, patches, version, parts);
        };
        let is_final = self.optional_trials.is_none() && matches!(parts, Parts::Contents);
        let stayed = self.rounds(first, &mut kept.into(), parts, &spare)?;
        let words = patches.iter().filter(|it| it.bytes.iter().any(|byte| *byte != it.bytes[0]));
        let written = words.filter(|it| it.target(&self.draft) == it.bytes);
        self.stand_ins.extend(written.map(|it| it.bytes.clone()));
        let refused = stayed.refused.into_iter().map(|(nth, changes)| {
            let patch = patches[nth].clone();
            Refused {
                original: patch.target(&self.draft),
                patch,
                changes: is_final.then_some(changes),
                is_likely: stayed.rivals.contains(&nth),
            }
        });
        Ok((refused.collect(), stayed.parked))
    }

    /// Tries again each refusal that is older than the last change, and returns whether that changed anything. A change
    /// outdates the trials before it, so this takes a few at a time, begins with the likeliest, and stops at the first.
    ///
    /// A patch whose bytes have been overwritten in part is left out, since that was done by smaller patches, which
    /// cover the rest too.
    fn retry_refused(&mut self, kept: &[usize]) -> Result<bool, GaveUp> {
        let before = self.changes;
        self.refused.retain(|it| it.patch.target(&self.draft) == it.original);
        self.refused.sort_by_key(|it| !it.is_likely);
        loop {
            let at_once = RETRIES_AT_ONCE.max(self.refused.len() / RETRIES_AT_ONCE);
            let stale = self.refused.extract_if(.., |it| it.changes != Some(before)).take(at_once);
            let (patches, rivals): (Vec<_>, Vec<_>) =
                stale.map(|it| (it.patch, it.is_likely)).unzip();
            if patches.is_empty() {
                return Ok(false);
            }
            let (mut refused, _) =
                self.try_patches(each_alone(patches.len()), kept, &patches, Parts::Contents)?;
            for it in &mut refused {
                it.is_likely |= patches
                    .iter()
                    .zip(&rivals)
                    .any(|(patch, had)| *had && patch.places == it.patch.places);
            }
            let are_most_spare =
                patches.len() > OPENED_BYTES_DEFERRED_MAX && 4 * refused.len() < patches.len();
            self.refused.extend(refused);
            // A whole request has become spare, and groups will find the rest of it sooner.
            if are_most_spare {
                self.refused.retain(|it| it.patch.target(&self.draft) == it.original);
                let mut all = Vec::from_iter(self.patches_that_failed().cloned());
                all.sort_by_key(|it| it.places[0]);
                (self.refused, self.untried) = Default::default();
                self.patch(kept, &all)?;
            }
            if self.changes != before {
                return Ok(true);
            }
        }
    }
}
