//! [`Gossip`]'s handling of [vouchers](crate::vouchers).

use cordon_ledger::{Context, HostId, Voucher};

use super::Gossip;
use crate::config::NO_HOLD_FOR;
use crate::message::Message;
use crate::output::Output;

impl Gossip {
    pub(super) fn will_check_voucher(&self, cx: Context, from: HostId, voucher: &Voucher) -> bool {
        self.vouchers.is_wanted(cx, voucher)
            && self.is_source(cx, from)
            && !self.puller.shuns(cx, from)
    }

    pub(super) fn on_pushed_voucher(
        &mut self,
        cx: Context,
        from: HostId,
        voucher: Voucher,
        out: &mut Vec<Output>,
    ) {
        if self.will_check_voucher(cx, from, &voucher) {
            out.push(Output::CheckVoucher(from, voucher));
        } else {
            self.vouchers.note_peer_has(&self.overlay, from, voucher.signature);
        }
    }

    /// Passes on a voucher that the host has begun to enforce. `from` is its sender, or `None` if this member made it.
    pub fn on_voucher(
        &mut self,
        cx: Context,
        from: Option<HostId>,
        voucher: Voucher,
        out: &mut Vec<Output>,
    ) {
        self.vouchers.on_taken(cx.now, voucher.clone());
        // The other members make their own, or fetch it when they get this one's list.
        let mut to = self.push_targets(cx, from.or(Some(cx.me)));
        for &peer in to.iter().chain(&from) {
            self.vouchers.note_peer_has(&self.overlay, peer, voucher.signature);
        }
        to.sort_by_key(|&peer| cx.chain.committee().has(peer));
        out.push(Output::Send(to, Message::Voucher(voucher)));
        // A host that has missed a handover can check only the certificate.
        if !self.grafts.granted(cx.now).is_empty() {
            self.hurry_parent(cx, out);
        }
    }

    /// Whether this member may check a voucher that `from` has handed back. If that is false, the caller must say so.
    pub fn admits_hand_back(&mut self, cx: Context, from: HostId) -> bool {
        self.vouchers.admits_hand_back(cx, from)
    }

    pub fn on_false_hand_back(&mut self, from: HostId) {
        self.vouchers.on_false_hand_back(from);
    }

    /// A detector, or a host that has missed a handover, needs the certificate that follows a voucher. So the host's parent is not to hold that back.
    pub fn hurry_parent(&mut self, cx: Context, out: &mut Vec<Output>) {
        if self.hurried_until <= cx.now && self.overlay.leaves.is_empty() {
            self.hurried_until = cx.now + NO_HOLD_FOR / 2;
            out.extend(self.overlay.parent.map(|it| Output::Send(vec![it], Message::DoNotHold)));
        }
    }
}
