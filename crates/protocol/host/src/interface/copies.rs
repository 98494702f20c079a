//! Weighs copies of evidence that no host can replay, because its build belongs to a retired engine.
//!
//! Any f+1 liars can seal reports on a harmless input, so only the word of the evidence's *keepers* counts. They are
//! the committee that ordered it, the present and the last one, and its replicas. The first of those, the *certifiers*,
//! once replayed their copies, which may differ.
//!
//! Where they do, a host cannot tell which are true, so it keeps one for each certifier. A later host takes a certifier's
//! copy from that certifier, or from f+1 of one committee. Liars can thus neither replace a correct certifier's copy, nor
//! add to the number of copies. A host says that a single input is the evidence only if it surely is.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cordon_ledger::{Candidate, Chain, Digest, HostId, INPUT_BYTES_MAX, Signature};
use serde::{Deserialize, Serialize};

/// What one host has for a signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Copies {
    /// A candidate for which it vouches.
    One(Candidate),
    Rivals(Rivals<Candidate>),
}

/// Copies of which any one may be false.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rivals<T> {
    /// Each has a bitmap of the certifiers that had it. The best supported is first.
    pub all: Vec<(T, u128)>,
    /// Whether one of them is surely true.
    pub is_sure: bool,
}

impl Copies {
    pub fn iter(&self) -> impl Iterator<Item = (&Candidate, u128)> {
        let (one, rivals) = match self {
            Self::One(candidate) => (Some((candidate, 0)), &[][..]),
            Self::Rivals(rivals) => (None, &rivals.all[..]),
        };
        one.into_iter().chain(rivals.iter().map(|(candidate, had_by)| (candidate, *had_by)))
    }

    pub fn first(&self) -> Option<&Candidate> {
        self.iter().next().map(|it| it.0)
    }

    /// The signature of every candidate. It is `None` unless a correct host may have sent these copies.
    pub fn signature(&self, chain: &Chain) -> Option<Signature> {
        let first = self.first()?;
        let is_alike = |(it, _): (&Candidate, _)| {
            (it.signature, it.reports.len()) == (first.signature, first.reports.len())
        };
        (self.iter().count() <= copies_max(chain) && self.iter().all(is_alike))
            .then_some(first.signature)
    }
}

/// Room for each certifier's copy, and as many of other keepers.
fn copies_max(chain: &Chain) -> usize {
    2 * chain.committee().size()
}

/// At least the size of its encoding.
fn bytes_of(candidate: &Candidate) -> usize {
    candidate.input.len() + 70 * (candidate.reports.len() + 1)
}

/// Stands for a copy, so that no input is held while the keepers are heard. Smaller copies sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CopyId(usize, Digest);

impl CopyId {
    pub fn of(candidate: &Candidate) -> Self {
        Self(bytes_of(candidate), Digest::of_bytes(&candidate.input))
    }
}

/// [`Copies`] without their contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Kept {
    One(CopyId),
    Rivals(Rivals<CopyId>),
}

impl Kept {
    pub fn is_sure(&self) -> bool {
        !matches!(self, Self::Rivals(Rivals { is_sure: false, .. }))
    }

    pub fn ids(&self) -> Vec<CopyId> {
        match self {
            Self::One(id) => vec![*id],
            Self::Rivals(rivals) => rivals.all.iter().map(|it| it.0).collect(),
        }
    }
}

/// What the keepers have sent for one signature.
pub struct Testimony {
    signature: Signature,
    /// Whether a later committee may vouch for a single input. Early builds of 0.2.0 did so for a guess.
    trusts_heirs: bool,
    pub(crate) heard: BTreeMap<HostId, Kept>,
}

impl Testimony {
    pub fn new(signature: Signature, trusts_heirs: bool) -> Self {
        Self { signature, trusts_heirs, heard: BTreeMap::new() }
    }

    /// The groups of keepers, the best informed first. All but the last are committees.
    pub(crate) fn keepers(&self, chain: &Chain) -> [Vec<HostId>; 4] {
        let entry = chain.services().ordered_at(self.signature);
        [
            entry.map_or(&[][..], |it| chain.certifiers(it)).to_vec(),
            chain.committee().hosts().collect(),
            chain.outgoing().hosts().collect(),
            chain.evidence_replicas(self.signature),
        ]
    }

    pub fn add(&mut self, chain: &Chain, from: HostId, copies: &Copies) {
        if self.keepers(chain).concat().contains(&from) {
            let kept = match copies {
                Copies::One(candidate) => Kept::One(CopyId::of(candidate)),
                &Copies::Rivals(Rivals { is_sure, .. }) => {
                    let all = copies.iter().map(|it| (CopyId::of(it.0), it.1)).collect();
                    Kept::Rivals(Rivals { all, is_sure })
                }
            };
            self.heard.insert(from, kept);
        }
    }

    /// An input for which `needed` hosts of one committee vouch.
    pub(crate) fn vouched_by(&self, chain: &Chain, needed: usize) -> Option<CopyId> {
        let vouched = |kept: &Kept| if let Kept::One(id) = kept { Some(*id) } else { None };
        self.agreed(&self.keepers(chain)[..if self.trusts_heirs { 3 } else { 1 }], needed, vouched)
    }

    fn agreed(
        &self,
        committees: &[Vec<HostId>],
        needed: usize,
        says: impl Fn(&Kept) -> Option<CopyId>,
    ) -> Option<CopyId> {
        committees.iter().find_map(|hosts| {
            let mut said = Vec::from_iter(hosts.iter().filter_map(|it| says(self.heard.get(it)?)));
            said.sort();
            said.chunk_by(CopyId::eq).find(|same| same.len() >= needed).map(|same| same[0])
        })
    }

    /// Whether some copy that was sent is surely true.
    pub fn has_true_copy(&self, chain: &Chain) -> bool {
        self.is_assured(chain, |_| true) || self.weigh(chain).is_sure()
    }

    /// Whether f+1 hosts of one committee say that they have a true copy, and have only such as `is_kept` picks.
    fn is_assured(&self, chain: &Chain, is_kept: impl Fn(CopyId) -> bool) -> bool {
        let keepers = self.keepers(chain);
        let assures = |host: &&HostId| match self.heard.get(host) {
            Some(&Kept::One(id)) => keepers[0].contains(host) && is_kept(id),
            Some(Kept::Rivals(it)) => it.is_sure && it.all.iter().all(|it| is_kept(it.0)),
            None => false,
        };
        keepers[..3]
            .iter()
            .any(|it| it.iter().filter(assures).count() >= chain.committee().weak_quorum())
    }

    /// What a host should keep.
    pub(crate) fn weigh(&self, chain: &Chain) -> Kept {
        let (keepers, needed) = (self.keepers(chain), chain.committee().weak_quorum());
        let mut had_by = BTreeMap::<CopyId, u128>::new();
        had_by.extend(self.heard.values().flat_map(Kept::ids).map(|id| (id, 0)));
        for (place, certifier) in keepers[0].iter().enumerate() {
            let ascribed = |kept: &Kept| match kept {
                Kept::One(_) => None,
                Kept::Rivals(it) => it.all.iter().find(|it| it.1 >> place & 1 == 1).map(|it| it.0),
            };
            let copy =
                match (self.agreed(&keepers[..3], needed, ascribed), self.heard.get(certifier)) {
                    (Some(id), _) | (None, Some(&Kept::One(id))) => id,
                    _ => continue,
                };
            *had_by.entry(copy).or_default() |= 1 << place;
        }
        // All must fit in one message. The smallest go first, so that liars gain nothing by padding theirs.
        let mut rivals = Vec::from_iter(had_by);
        rivals.sort_by_key(|it| ((it.1.count_ones() as usize) < needed, it.1 == 0));
        let mut bytes = 0;
        rivals.retain(|&(CopyId(size, _), _)| {
            let fits = bytes == 0 || bytes + size <= INPUT_BYTES_MAX;
            bytes += if fits { size } else { 0 };
            fits
        });
        rivals.truncate(copies_max(chain));
        rivals.sort_by_key(|it| Reverse(it.1.count_ones()));
        if rivals.iter().map(|it| it.1.count_ones() as usize).sum::<usize>() < needed {
            let is_sure = self.is_assured(chain, |id| rivals.iter().any(|it| it.0 == id));
            let rivals = Kept::Rivals(Rivals { all: rivals, is_sure });
            return self.vouched_by(chain, needed).map_or(rivals, Kept::One);
        }
        rivals.retain(|it| it.1 != 0);
        match rivals[..] {
            [(id, _)] => Kept::One(id),
            _ => Kept::Rivals(Rivals { all: rivals, is_sure: true }),
        }
    }
}
