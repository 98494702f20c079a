//! What traitors can do with their parts of vouchers.

use cordon_host::{Input, Message, committee};
use cordon_ledger::{Entry, HostId, Signature, Time, Voucher};

use crate::{World, sandbox};

impl World {
    fn show_parts(
        &mut self,
        signers: &[HostId],
        member: HostId,
        after: Time,
        signature: Signature,
    ) {
        for &from in signers {
            let (chain, key) = (self.chain(), self.term_key(from, self.chain().height().next()));
            let seal = key.seal(chain.fleet().id(), &Voucher::statement(chain, signature));
            let parts = vec![(signature, chain.ordered_in(signature), seal, 0)];
            let message =
                Message::Committee(committee::Message::Replayed(chain.committee().epoch(), parts));
            self.post(self.home(member), after, Input::Message { from, message });
        }
    }

    /// The traitors show `member` their parts of a voucher, `after` this long.
    pub fn vouch(&mut self, member: HostId, after: Time, signature: Signature) {
        self.show_parts(&self.traitors(self.chain().height().next()), member, after, signature);
    }

    /// The voucher for `signature`, if the traitors can complete one from the parts that they have overheard.
    pub(super) fn secret_voucher(&self, signature: Signature) -> Option<Voucher> {
        let (chain, committee) = (self.chain(), self.chain().committee());
        let name = (committee.epoch(), signature, chain.ordered_in(signature));
        let (overheard, statement) =
            (self.checker.confirmations.parts.get(&name)?, Voucher::statement(chain, signature));
        let part = |host| match self.checker.lies(host) {
            true => Some(
                self.term_key(host, chain.height().next()).seal(chain.fleet().id(), &statement),
            ),
            false => overheard.get(&host).copied(),
        };
        let parts = committee
            .seats()
            .zip(committee.hosts())
            .filter_map(|(seat, host)| Some((seat, part(host)?)));
        Voucher::aggregate(chain, signature, &committee.gather(parts)?)
    }

    /// A traitor shows `member` such a voucher, and no candidate. Returns whether it could.
    pub fn reveal_voucher(&mut self, member: HostId, signature: Signature) -> bool {
        self.secret_voucher(signature).map(|voucher| self.show_voucher(member, voucher)).is_some()
    }

    pub(super) fn show_voucher(&mut self, member: HostId, voucher: Voucher) {
        let signature = voucher.signature;
        let (height, from) =
            (self.chain().height(), self.traitors(self.chain().height().next())[0]);
        let holds = committee::Holds { height, signatures: vec![signature], wants_answer: false };
        let proof = committee::Proof::Vouched(voucher, None);
        for message in [
            committee::Message::Holds(holds),
            committee::Message::Proof(Entry::Signature(signature), proof),
        ] {
            self.post(
                self.home(member),
                Time::ZERO,
                Input::Message { from, message: Message::Committee(message) },
            );
        }
    }

    /// Gives `member` the voucher for a true bug, as if every member had replayed it earlier, and their parts had
    /// been delayed until now. Scripts about the later steps start from that.
    pub fn lend_voucher(&mut self, member: HostId, bug: u32) {
        let (members, signature) = (self.members(), sandbox::signature(bug));
        members
            .iter()
            .for_each(|&it| self.checker.on_replayed(it, signature.build, &[signature.bug]));
        self.show_parts(&members, member, Time::ZERO, signature);
    }
}
