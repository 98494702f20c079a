//! What traitors can do to confirmation, beyond keeping their seals to themselves.
//!
//! They hand each correct member a different fresh bug, so that no two lists are alike. They propose
//! the shortest list that members will seal, and race the correct members to the hosts with its
//! certificate. And they offer certificates that are old, or fall short.

use cordon_host::{Message, committee, gossip};
use cordon_ledger::{
    Certificate, Confirmation, Digest, HostId, Quorum, Seal, Sequence, Signature, Statement,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::{World, sandbox};

impl World {
    /// The correct `member` has just proposed `list`.
    pub(super) fn rival(&mut self, member: HostId, list: &Confirmation) {
        let traitors = self.traitors(list.height.next());
        let Some(&traitor) = traitors.choose(&mut self.rng) else { return };
        // The member takes this bug into its own list, and requires it in the next certificate.
        if self.adversary.fed.insert((list.sequence, member)) && self.adversary.fed.len() < BUGS_MAX
        {
            let fresh = sandbox::signature(self.release_bug(&[member, traitor]));
            self.propose(traitor, &[member], list, list.signatures.iter().copied().chain([fresh]));
        }
        // Scripts' own bugs have the lowest numbers, and the newest of them is the one to leave out.
        let victim =
            list.signatures.iter().rfind(|&&it| sandbox::number(it) < super::FIRST_OWN_BUG);
        let rest = list.signatures.iter().copied().filter(|it| Some(it) != victim);
        self.propose(traitor, &self.members(), list, rest);
    }

    fn propose(
        &mut self,
        traitor: HostId,
        to: &[HostId],
        like: &Confirmation,
        signatures: impl Iterator<Item = Signature>,
    ) {
        let mut signatures = Vec::from_iter(signatures);
        signatures.sort();
        let list = Confirmation { signatures: signatures.into(), ..like.clone() };
        let seal = self.seal_list(traitor, &list);
        self.say(
            traitor,
            to,
            &Message::Committee(committee::Message::Confirm { list, seal, unreplayed: Vec::new() }),
        );
    }

    fn seal_list(&self, traitor: HostId, list: &Confirmation) -> Seal {
        let key = self.term_key(traitor, list.height.next());
        key.seal(self.chain().fleet().id(), &Statement::Confirmation(list))
    }

    /// Shows some hosts the certificate for this list as soon as it can be made, but no member.
    pub(super) fn race(&mut self, digest: Digest) {
        let proposed = &self.checker.confirmations.proposed[&digest];
        if proposed.is_certifiable && self.adversary.raced < proposed.list.sequence {
            self.adversary.raced = proposed.list.sequence;
            let hosts = self.some_of(&self.ordinary());
            self.show_certificate(digest, &hosts, 0);
        }
    }

    /// Offers a certificate for an old list, one that lacks a seal, or one for a fake.
    pub(super) fn forge_certificate(&mut self) {
        let proposed = &self.checker.confirmations.proposed;
        let Some((&digest, known)) = proposed.iter().choose(&mut self.rng) else { return };
        let (hosts, list) = (self.hosts(), known.list.clone());
        if self.rng.random() {
            let short = self.rng.random_range(0..2);
            return self.show_certificate(digest, &hosts, short);
        }
        // The traitors propose a bug that nobody has replayed, and then certify it by themselves.
        let number = list.sequence.number + self.rng.random_range(0..3);
        let fake = Confirmation {
            sequence: Sequence { number, ..list.sequence },
            signatures: [sandbox::signature(sandbox::FIRST_FAKE)].into(),
            ..list
        };
        if let Some(&traitor) = self.traitors(fake.height.next()).first() {
            self.propose(traitor, &self.members(), &fake, fake.signatures.iter().copied());
            let digest = self.checker.on_proposed(&fake);
            self.show_certificate(digest, &hosts, 0);
        }
    }

    /// Sends a certificate with `short` fewer seals than 2f+1. Seals that cannot be had are made up.
    fn show_certificate(&mut self, digest: Digest, to: &[HostId], short: usize) {
        let proposed = &self.checker.confirmations.proposed[&digest];
        let confirmation = proposed.list.clone();
        if confirmation.height > self.chain().height() {
            return;
        }
        let committee = self.checker.committee(confirmation.height.next());
        let traitors = self.traitors(confirmation.height.next());
        let seal_of = |host: HostId| match traitors.contains(&host) {
            true => Some(self.seal_list(host, &confirmation)),
            false => proposed.seals.get(&host).copied(),
        };
        let mut seals: Vec<_> = committee.seats().zip(committee.hosts().map(seal_of)).collect();
        seals.sort_by_key(|(_, seal)| seal.is_none());
        seals.truncate(committee.quorum() - short);
        seals.sort();
        let quorum = Quorum {
            signers: seals.iter().map(|(seat, _)| 1 << seat.0).sum(),
            seals: seals.iter().map(|(_, seal)| seal.unwrap_or_default()).collect(),
            abstentions: None,
        };
        let message = gossip::Message::Certificate(Certificate { confirmation, quorum });
        if let Some(&traitor) = traitors.choose(&mut self.rng) {
            self.say(traitor, to, &Message::Gossip(message));
        }
    }
}

/// Each bug that the adversary spends leads to another certificate, and so to more bugs. This ends the
/// run.
const BUGS_MAX: usize = 400;
