//! The actions that gossip asks of its host.

use cordon_ledger::{Certificate, Height, HostId, Voucher};

use crate::message::Message;

/// What gossip asks its host to do.
#[derive(Debug)]
pub enum Output {
    /// Send this message to each of these peers.
    Send(Vec<HostId>, Message),
    /// Send this peer a page of the log from disk.
    Serve { to: HostId, first: Height },
    /// Send this peer the newest certificate.
    ServeCertificate(HostId),
    /// Check this peer's certificate, which is newer than any that the host has. Then call
    /// [`crate::Gossip::on_certificate`] or [`crate::Gossip::on_forged`].
    CheckCertificate(HostId, Certificate),
    /// Check the blocks of [`crate::Gossip::take_backlog`].
    CheckBacklog,
    /// This peer's certificate is by a committee that the log will not reach soon. If the host can
    /// check it nevertheless, call [`crate::Gossip::on_later_certificate`] or [`crate::Gossip::on_forged`].
    LookAhead(HostId, Certificate),
    /// Check this peer's voucher. Then call [`crate::Gossip::on_voucher`] or [`crate::Gossip::on_forged`].
    CheckVoucher(HostId, Voucher),
    /// This host has handed a voucher back. A member that lacks it asks [`crate::Gossip::admits_hand_back`].
    HandedBack(HostId, Voucher),
    /// This peer has sent a false pulse. Call [`crate::Gossip::on_forged`].
    Forged(HostId),
    /// Derive the link keys for these peers now, so that the next push does not wait for that.
    Warm(Vec<HostId>),
}
