//! Answers peers' queries for blocks, evidence and checkpoints.

use cordon_host::transfer::{self, PER_ANSWER_MAX};
use cordon_host::{Input, Message, Query, Record, gossip};
use cordon_ledger::{
    Block, CertificateKind, Entry, Epoch, Excerpt, Handover, Height, Signature, fill_page,
};

use crate::disk::Disk;
use crate::limits::ANSWER_BYTES;
use crate::reader::Reader;
use crate::store::Store;

impl<D: Disk> Reader<'_, D> {
    /// The answer to a peer's query, if the store has one. Queries about modules and monitoring are
    /// answered by the agent instead.
    pub fn serve(&self, query: Query) -> Option<Message> {
        let answer = match query {
            Query::Blocks { first, last } => {
                let first = first.max(Height(1));
                let blocks = self.page(first, last)?;
                let more = first.0 + (blocks.len() as u64) <= last.0;
                return Some(Message::Gossip(gossip::Message::Blocks { first, blocks, more }));
            }
            Query::Evidence(height, signature) => {
                return self.evidence(height, signature).map(Message::Evidence).or_else(|| {
                    let record =
                        self.read(|index| index.candidates.get(height, signature).copied()).ok()?;
                    match record {
                        Record::Rivals(_, rivals) => Some(Message::Rivals(rivals)),
                        Record::Unreproduced(_, candidate) => Some(Message::Evidence(candidate)),
                        _ => None,
                    }
                });
            }
            Query::FindOriginal(evidence) => {
                let (original, _) = self.with(|it| it.index.originals.get(&evidence).copied())?;
                return Some(Message::HasOriginal { evidence, original });
            }
            Query::Original(digest) => {
                let record = self.read(|index| Some(index.originals.get(&digest)?.1)).ok()?;
                let Record::Original(_, input) = record else { return None };
                return Some(Message::Original(input));
            }
            Query::History { first, last } => {
                transfer::Message::History(first, self.page(first, last)?)
            }
            Query::Offer => transfer::Message::Offer(self.with(|it| it.saved.clone())?.manifest),
            Query::Chunk(height, number) => {
                let (saved, disk) = self.with(|it| (it.saved.clone(), it.disk.clone()));
                let saved = saved.filter(|saved| saved.manifest.height() == height)?;
                transfer::Message::Chunk(height, number, saved.chunk(&*disk, number)?)
            }
            Query::Handovers(first) => transfer::Message::Handovers(self.handovers(first)),
            Query::Committee { first, unlogged, committee } => {
                let mut handovers = self.handovers(first);
                let next = Epoch(first.0 + handovers.len() as u64);
                handovers.extend(
                    unlogged.into_iter().skip_while(|it| it.seats.committee.epoch() != next),
                );
                return Some(Message::LaterCommittee(handovers, committee));
            }
            Query::Certificates(heights) => {
                transfer::Message::Certificates(self.excerpts(&heights))
            }
            Query::Module { .. }
            | Query::ModuleHashes(_)
            | Query::Timeline(_)
            | Query::Activity
            | Query::Census(..)
            | Query::Harms(_)
            | Query::Stops { .. }
            | Query::Tallies(_)
            | Query::Times(_) => {
                return None;
            }
        };
        Some(Message::Transfer(answer))
    }

    fn page(&self, first: Height, last: Height) -> Option<Vec<Block>> {
        let blocks = (first.0..=last.0).map_while(|height| Some(self.block(Height(height))?.block));
        Some(fill_page(blocks)).filter(|page| !page.is_empty())
    }

    /// Excerpts for as many of the ascending `heights` as fit one answer.
    fn excerpts(&self, heights: &[Height]) -> Vec<Excerpt> {
        let (mut excerpts, mut bytes, mut through) = (Vec::new(), 0, Height(0));
        for &height in heights {
            if height > through
                && bytes < ANSWER_BYTES
                && let Some(excerpt) = self.excerpt(height)
            {
                bytes += excerpt.bytes();
                through = Height(height.0 + excerpt.covered.len() as u64);
                excerpts.push(excerpt);
            }
        }
        excerpts
    }

    /// The block at `height` and, if it is covered, the rest of its run.
    fn excerpt(&self, height: Height) -> Option<Excerpt> {
        let (first, top) = (self.block(height)?, self.with(|it| it.index.certificate_for(height))?);
        if top == height {
            return first.into_excerpt();
        }
        let last = self.block(top)?.into_excerpt()?;
        let mut run = self.page(height, top)?;
        let covered = run.pop().filter(|block| *block == last.block).map(|_| run)?;
        let covered = covered.into_iter().map(|block| block.batch).collect();
        Some(Excerpt { height, previous: first.previous, covered, ..last })
    }

    /// The answer to [`cordon_host::Action::FindSigners`].
    pub fn find_signers(&self, signature: Signature, height: Height) -> Input {
        let block = self.block(height);
        let handover = |epoch: Epoch| self.handover(Epoch(epoch.0.checked_sub(1)?));
        let handover = block.as_ref().and_then(|block| handover(block.epoch));
        Input::Signers {
            signature,
            signers: block
                .map(|it| it.signers_of(&Entry::Signature(signature)).1)
                .unwrap_or_default(),
            outgoing: handover.map(|it| it.seats.committee.hosts().collect()),
        }
    }

    fn handover(&self, epoch: Epoch) -> Option<Handover> {
        let height = self.with(|it| it.index.last_where(|slot| slot.epoch <= epoch))?;
        self.block(height).filter(|logged| logged.epoch == epoch)?.into_excerpt()?.into_handover()
    }

    /// The consecutive handovers from the epoch `first` that fit one answer. A handover is the last
    /// block of its epoch.
    fn handovers(&self, first: Epoch) -> Vec<Handover> {
        let handover = |epoch| self.handover(epoch);
        let mut bytes = 0;
        let fits = |handover: &Handover| {
            bytes += cordon_ledger::encode(handover).len();
            bytes <= ANSWER_BYTES
        };
        let epochs = std::iter::successors(Some(first), |epoch| Some(epoch.next()));
        epochs.take(PER_ANSWER_MAX).map_while(handover).take_while(fits).collect()
    }
}

impl<D: Disk> Store<D> {
    /// The last block up to `height` that the store cannot serve, or 0 if it can serve them all.
    ///
    /// A covered block is of no use without its cover. A power cut can tear the cover off a run with
    /// which an archivist was filling a gap, and leave an older, ordinary copy of that block in its place.
    pub fn missing_through(&self, height: Height) -> Height {
        let gap = self.index.last_missing(height);
        let (mut missing, mut first_covered) = (gap, None);
        for (&at, slot) in self.index.blocks.range(gap.next()..=height.next()) {
            if slot.kind == CertificateKind::Covered {
                first_covered.get_or_insert(at);
            } else if let Some(first) = first_covered.take()
                && slot.kind == CertificateKind::Ordinary
                && self.reader().page(first, height).is_none()
            {
                missing = Height(at.0 - 1);
            }
        }
        missing
    }
}
