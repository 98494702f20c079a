//! What a host does with new blocks.

use cordon_ledger::{Block, HostId, Installed, Order};

use crate::Action;
use crate::host::{AfterSync, Host, SYNCS_MAX, cx};

impl Host {
    /// Checks `blocks` and installs them. `from` is `None` for this member's own decision.
    pub(crate) fn extend(&mut self, from: Option<HostId>, blocks: &[Block]) {
        let before = self.chain.committee().clone();
        let (mut done, mut reporters_changed) = (0, false);
        while done < blocks.len() && self.transfer.allows_next_block(&self.chain) {
            // The first goes alone, so that a forged page costs one certificate and not hundreds.
            let end = if done == 0 { 1 } else { blocks.len() };
            let Ok(run) = self.chain.certify(&blocks[done..end]) else {
                let from = from.expect("a member checks each seal of its own certificate");
                self.forged_blocks += 1;
                self.gossip.on_forged(cx!(self), from, &mut self.out.gossip);
                break;
            };
            for certified in run {
                if !self.transfer.allows_next_block(&self.chain) {
                    break;
                }
                let installed = self.install(certified);
                self.term_clock.follow_log(cx!(self));
                reporters_changed |= self.on_installed(installed);
                done += 1;
            }
        }
        if done == 0 {
            return;
        }
        self.waiting_since = None;
        for (signature, input) in self.intake.on_installed(cx!(self)) {
            self.carry_over(signature, input);
        }
        let cx = cx!(self);
        self.gossip.on_installed(cx, from, blocks[..done].to_vec(), &mut self.out.gossip);
        self.roll.on_installed(cx, self.keys.succession(cx, &before));
        if reporters_changed {
            self.intake.on_handover(cx, &mut self.out.intake);
        }
        if blocks.iter().any(|block| block.batch.order().is_some()) {
            self.modules.follow_log(cx, &mut self.out.actions);
        }
        self.answer_detectors();
        // The block goes out before the member's disk is troubled with it.
        self.route_gossip();
        if before.has(self.me) && self.syncs.len() < SYNCS_MAX {
            self.route_committee();
            self.sync(AfterSync::HighWater(self.chain.height()));
        }
    }

    /// Returns whether the block changed who may report.
    fn on_installed(&mut self, installed: Installed) -> bool {
        self.confirmed.on_installed(&self.chain);
        let cx = cx!(self);
        if installed.height > self.voted_through && installed.signers().any(|s| s == self.me) {
            self.roll.on_forgotten_seal();
        }
        let handover = installed.committee.epoch() != self.chain.committee().epoch();
        let changes_hosts =
            matches!(installed.block.batch.order(), Some(Order::Leave(_) | Order::Update { .. }));
        let reporters_changed = handover || changes_hosts;
        self.out.actions.push(Action::Install(installed.clone()));
        self.notes.remove(&installed.height);
        let mut cases = Vec::new();
        if let Some(member) = &mut self.member {
            cases =
                member.give_up_cases(cx, &installed, reporters_changed, &mut self.out.committee);
            if handover {
                self.convicts = member.convicts(&installed.committee);
                self.member = None;
            } else {
                let notes = self.notes.remove(&installed.height.next()).unwrap_or_default();
                member.on_installed(cx, &installed, notes, &mut self.out.committee);
            }
        }
        self.archive.on_installed(cx, &installed, self.member.is_some());
        cases.into_iter().for_each(|case| self.resubmit(case));
        reporters_changed
    }
}
