//! The messages with which a host that has started gets a freshness certificate, and the check of
//! one. The `recovery` module says how they are used.

use cordon_ledger::{
    Certificate, Chain, Context, Digest, Epoch, Height, HostId, Quorum, Seal, Sequence, Signature,
    Statement,
};
use serde::{Deserialize, Serialize};

/// How far a member has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The height of its log.
    pub height: Height,
    /// The number of its newest certificate of confirmation.
    pub number: u64,
    /// The hash of the signatures in that certificate which its log lacks, if there are any. The number
    /// alone is not enough, because rival certificates with one number can have different signatures.
    pub unordered: Option<Digest>,
    /// Its reading of the fleet's clock, if it has caught up. That saves each caller f+1 polls.
    pub clock: Option<u64>,
}

impl Progress {
    /// This host's own progress.
    pub(crate) fn of(cx: Context) -> Self {
        let height = cx.chain.height();
        let listed = cx.confirmed.newest(cx.chain).map(|newest| &newest.confirmation.signatures);
        let has_unordered = listed.is_some_and(|all| all.iter().any(|&it| cx.is_confirmed(it)));
        let unordered = has_unordered.then(|| hash_unordered(cx, height));
        Self { height, number: cx.sequence().number, unordered, clock: None }
    }

    /// Whether this host has all that a member of the sitting committee had at this point. A later
    /// certificate includes every rival of an earlier one.
    ///
    /// Any certificate leaves out what the log had ordered by its height. The host needs those blocks
    /// too, even if the member had yet to install them.
    pub(crate) fn is_reached(&self, cx: Context) -> bool {
        let has_the_same = || self.unordered.is_none_or(|it| it == hash_unordered(cx, self.height));
        let stands_in = |newest: &Certificate| {
            newest.confirmation.height <= cx.chain.height()
                && (self.number < newest.sequence().number || has_the_same())
        };
        let needs_none = self.number == 0 && self.unordered.is_none();
        self.is_counted_up_to(cx)
            && (needs_none || cx.confirmed.newest(cx.chain).is_some_and(stands_in))
    }

    /// Whether this host has as many blocks and certificates, whatever its newest certificate holds.
    pub(crate) fn is_counted_up_to(&self, cx: Context) -> bool {
        self.height <= cx.chain.height() && self.number <= cx.sequence().number
    }
}

/// Hashes the signatures of the newest certificate, less those that the log had ordered by `height`.
fn hash_unordered(cx: Context, height: Height) -> Digest {
    let list = cx.confirmed.newest(cx.chain).map(|newest| &newest.confirmation);
    let unordered = list.into_iter().flat_map(|list| {
        let is_ordered = move |at| list.height < at && at <= height;
        list.signatures.iter().filter(move |&&it| !cx.chain.ordered_in(it).is_some_and(is_ordered))
    });
    Digest::of("cordon unordered", &Vec::<&Signature>::from_iter(unordered))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// A host that has started (a *caller*) asks a member for a freshness certificate.
    Ask {
        nonce: u64,
    },
    /// That member asks the others to attest their heights, with the hash of its callers' nonces.
    Call(Digest),
    /// A member whose own recovery query is over says how far it has come.
    HeightAttestation {
        callers: Digest,
        progress: Progress,
        seal: Seal,
    },
    FreshnessCertificate(FreshnessCertificate),
}

/// The height attestations of 2f+1 members, each made after all of `nonces` were drawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreshnessCertificate {
    pub epoch: Epoch,
    pub nonces: Vec<u64>,
    /// What each of the seals in `attestations` attests, in the same order.
    pub progress: Vec<Progress>,
    pub attestations: Quorum,
}

impl FreshnessCertificate {
    /// Whether 2f+1 members did attest this progress. A host that has reached all of it has all that was
    /// saved before the nonces were drawn.
    pub(crate) fn verify(&self, chain: &Chain) -> bool {
        let Ok(mut claims) = chain.committee().claims(&self.attestations, Digest::default()) else {
            return false;
        };
        let callers = callers(&self.nonces);
        for (claim, &progress) in claims.iter_mut().zip(&self.progress) {
            claim.digest = attestation(chain, progress, callers).digest(chain.fleet().id());
        }
        self.progress.len() == claims.len() && chain.verify(&claims)
    }

    /// The clocks that the members of the sitting committee have attested.
    pub(crate) fn clocks(&self, chain: &Chain) -> Vec<(HostId, u64)> {
        let (committee, seats) = (chain.committee(), self.attestations.iter().map(|it| it.0));
        let sitting = seats.zip(&self.progress).filter(|_| committee.epoch() == self.epoch);
        sitting.filter_map(|(seat, it)| Some((committee.host_of(seat), it.clock?))).collect()
    }

    /// The greatest height and the greatest number of a certificate of confirmation that are attested.
    pub(crate) fn highest(&self) -> (Height, Sequence) {
        let height = self.progress.iter().map(|it| it.height).max().unwrap_or_default();
        let number = self.progress.iter().map(|it| it.number).max().unwrap_or_default();
        (height, Sequence { epoch: self.epoch, number })
    }

    /// Whether this host has all that the attesting members had. Once they have handed over, only
    /// its log can show that.
    pub(crate) fn is_reached(&self, cx: Context) -> bool {
        match cx.chain.committee().epoch() == self.epoch {
            true => self.progress.iter().all(|it| it.is_reached(cx)),
            false => self
                .progress
                .iter()
                .all(|it| it.height <= cx.chain.height() && it.unordered.is_none()),
        }
    }
}

/// The hash of a round's nonces, which every attestation of that round covers.
pub fn callers(nonces: &[u64]) -> Digest {
    Digest::of("cordon callers", &nonces)
}

/// The statement that a member seals to attest its progress.
pub fn attestation(
    chain: &Chain,
    Progress { height, number, unordered, clock }: Progress,
    callers: Digest,
) -> Statement<'static> {
    let sequence = Sequence { epoch: chain.committee().epoch(), number };
    Statement::HeightAttestation { sequence, height, unordered, callers, clock }
}
