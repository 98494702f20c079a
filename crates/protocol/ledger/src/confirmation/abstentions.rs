//! How a member seals a list or a block that has signatures which it has not replayed.
//!
//! A plain seal says that its signer has replayed every signature in the list or the batch. A member that has not
//! *abstains* on those signatures: its seal names them, and counts only in a quorum that carries their vouchers.
//! Either way, whoever checks the quorum has 2f+1 seals for each signature whose correct signers replayed it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::committees::quorum::seats_in;
use crate::limits::BATCH_ENTRIES_MAX;
use crate::{
    Chain, Committee, Digest, Epoch, HostId, PublicKey, Quorum, Rejection, Seal, SealClaim, Seat,
    Signature, Statement, Voucher,
};

/// The vouchers on which some signers of a [`Quorum`] relied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abstentions {
    /// The committee before the signers', whose vouchers count too. The reader need not know it: each abstainer has
    /// sealed its digest, so it is false only if all of them lie, and then every correct signer has replayed everything.
    pub outgoing: Committee,
    /// Each voucher, after the bitmap of the seats that relied on it, in ascending order of signatures.
    pub vouchers: Vec<(u128, Voucher)>,
}

impl Abstentions {
    pub(crate) fn bytes(&self) -> usize {
        36 * self.outgoing.size() + self.vouchers.iter().map(|it| 8 + it.1.bytes()).sum::<usize>()
    }

    /// The signatures that `seat` has not replayed.
    pub fn of(&self, seat: Seat) -> Vec<Signature> {
        let relied_on = self.vouchers.iter().filter(|(seats, _)| seats >> seat.0 & 1 == 1);
        relied_on.map(|(_, voucher)| voucher.signature).collect()
    }

    fn author_of<'a>(&'a self, voucher: &Voucher, sitting: &'a Committee) -> &'a Committee {
        if voucher.epoch == sitting.epoch() { sitting } else { &self.outgoing }
    }

    fn check(&self, chain: &Chain, sitting: &Committee, signers: u128) -> Result<(), Rejection> {
        let is_well_formed = (1..=BATCH_ENTRIES_MAX).contains(&self.vouchers.len())
            && self.vouchers.is_sorted_by(|a, b| a.1.signature < b.1.signature)
            && self.vouchers.iter().all(|&(seats, _)| seats != 0 && seats & !signers == 0)
            && self.outgoing.size() == sitting.size();
        let is_sealed = |(_, voucher): &(u128, Voucher)| {
            let sealed = voucher.sealed(chain.fleet().id(), self.author_of(voucher, sitting));
            sealed.is_ok_and(|sealed| chain.verify_aggregate(&voucher.seals, &sealed))
        };
        if !is_well_formed {
            return Err(Rejection::NoQuorum);
        }
        if self.vouchers.iter().all(is_sealed) { Ok(()) } else { Err(Rejection::BadSeal) }
    }
}

impl<'a> Statement<'a> {
    /// What a member seals in place of this statement, if it has not replayed the signatures `unreplayed`.
    pub fn except(self, chain: &Chain, unreplayed: &'a [Signature]) -> Self {
        if unreplayed.is_empty() {
            return self;
        }
        let (statement, outgoing) = (self.digest(chain.fleet().id()), chain.outgoing().digest());
        Self::OnVouchers { statement, outgoing, unreplayed }
    }
}

impl Quorum {
    /// Makes a quorum of the 2f+1 seals that name the fewest unreplayed signatures. A seal is passed over if
    /// `voucher_of` lacks one of those. No seat may occur twice.
    pub fn on_vouchers<'a>(
        chain: &Chain,
        seals: impl Iterator<Item = (Seat, Seal, &'a [Signature])>,
        voucher_of: impl Fn(Signature) -> Option<&'a Voucher>,
    ) -> Option<Self> {
        let mut seals = Vec::from_iter(seals);
        seals.retain(|(.., unreplayed)| unreplayed.iter().all(|&it| voucher_of(it).is_some()));
        seals.sort_by_key(|&(seat, _, unreplayed)| (unreplayed.len(), seat));
        seals.truncate(chain.committee().quorum());
        let mut quorum = chain.committee().gather(seals.iter().map(|it| (it.0, it.1)))?;
        let mut relying = BTreeMap::<Signature, u128>::new();
        for (seat, _, unreplayed) in seals {
            unreplayed.iter().for_each(|&it| *relying.entry(it).or_default() |= 1 << seat.0);
        }
        if relying.len() > BATCH_ENTRIES_MAX {
            return None;
        }
        if !relying.is_empty() {
            let with_voucher = |(signature, seats)| Some((seats, voucher_of(signature)?.clone()));
            let vouchers = relying.into_iter().map(with_voucher).collect::<Option<_>>()?;
            let outgoing = chain.outgoing().clone();
            quorum.abstentions = Some(Arc::new(Abstentions { outgoing, vouchers }));
        }
        Some(quorum)
    }

    /// The signatures that some signer has not replayed.
    pub fn unreplayed(&self) -> impl Iterator<Item = Signature> {
        self.abstentions.iter().flat_map(|it| &it.vouchers).map(|it| it.1.signature)
    }

    /// The epoch and the signers of the voucher for `signature`, if this checked quorum of `sitting` carries one.
    pub fn vouchers_signers(
        &self,
        sitting: &Committee,
        signature: Signature,
    ) -> Option<(Epoch, Vec<HostId>)> {
        let abstentions = self.abstentions.as_ref()?;
        let place = abstentions.vouchers.binary_search_by_key(&signature, |it| it.1.signature);
        let (_, voucher) = &abstentions.vouchers[place.ok()?];
        let members = abstentions.author_of(voucher, sitting).members();
        let signers = seats_in(voucher.signers).filter_map(|seat| members.get(seat.index()));
        Some((voucher.epoch, signers.map(|member| member.host).collect()))
    }

    /// Checks that the signers are 2f+1 of `committee`, and checks the vouchers. Returns each signer's key with
    /// the digest that it must have sealed, for the statement with this `digest`.
    pub(crate) fn sealed(
        &self,
        chain: &Chain,
        committee: &Committee,
        digest: Digest,
    ) -> Result<Vec<(PublicKey, Digest)>, Rejection> {
        if !committee.is_quorum(self.signers) {
            return Err(Rejection::NoQuorum);
        }
        let mut sealed = Vec::from_iter(self.seats().map(|seat| (committee.key_of(seat), digest)));
        if let Some(abstentions) = &self.abstentions {
            abstentions.check(chain, committee, self.signers)?;
            let outgoing = abstentions.outgoing.digest();
            for (seat, (_, sealed)) in self.seats().zip(&mut sealed) {
                if let unreplayed @ [_, ..] = &abstentions.of(seat)[..] {
                    *sealed = Statement::OnVouchers { statement: digest, outgoing, unreplayed }
                        .digest(chain.fleet().id());
                }
            }
        }
        Ok(sealed)
    }

    /// As [`Committee::claims`], for a statement on which signers may abstain.
    pub(crate) fn claims_on_vouchers(
        &self,
        chain: &Chain,
        committee: &Committee,
        digest: Digest,
    ) -> Result<Vec<SealClaim>, Rejection> {
        if self.seals.len() != committee.quorum() {
            return Err(Rejection::NoQuorum);
        }
        let sealed = self.sealed(chain, committee, digest)?.into_iter().zip(&self.seals);
        Ok(sealed.map(|((key, digest), &seal)| SealClaim { key, digest, seal }).collect())
    }
}
