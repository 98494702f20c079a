//! Spreads the newest certificate of confirmation, along the same overlay as blocks.
//!
//! Each certificate repeats those signatures of the earlier ones that the log lacks, so only the
//! newest matters. A host that has fallen behind skips to it, and there is never a gap to fill.

use std::collections::VecDeque;

use cordon_ledger::{Certificate, Context, HostId, Sequence, Time};

use crate::config::{ASK_CERTIFICATE_AGAIN, CERTIFICATE_CLAIMS_MAX, WAITING_CERTIFICATES_MAX};
use crate::message::Message;
use crate::output::Output;
use crate::overlay::Overlay;
use crate::progress::{NeighbourProgress, Peers};

/// A peer's claim, which may be false, that it has the certificate with this number.
struct CertificateClaim {
    peer: HostId,
    sequence: Sequence,
    asked_at: Option<Time>,
}

/// Floods the host's newest certificate, and fetches any newer one that a peer claims to have.
#[derive(Default)]
pub(crate) struct Certificates {
    /// The newest certificate that each neighbour has claimed or been sent.
    pub progress: NeighbourProgress<Sequence>,
    /// Whether the newest certificate has yet to be flooded. It is flooded as soon as the host has
    /// read every message that is waiting.
    is_unsent: bool,
    claims: VecDeque<CertificateClaim>,
    /// Whether some of those wait for the check of the certificates in `waiting`.
    is_pull_due: bool,
    /// The newest certificate that the host has checked by looking ahead.
    looked_ahead: Sequence,
    /// The certificates that have arrived and are not checked yet, each with its sender.
    waiting: Vec<(HostId, Certificate)>,
}

impl Certificates {
    /// Records that `peer` has claimed, or has been sent, the certificate with the number `theirs`.
    pub fn note_peer_has(
        &mut self,
        cx: Context,
        overlay: &Overlay,
        peer: HostId,
        theirs: Sequence,
    ) {
        self.progress.record(overlay, peer, theirs, cx.sequence());
    }

    /// Asks at once every peer that claims a newer certificate, so that no liar's claim makes the
    /// host wait. The answers cost little, because only the first is checked.
    pub fn ask_if_newer(
        &mut self,
        cx: Context,
        (peer, theirs): (HostId, Sequence),
        is_reading: bool,
        out: &mut Vec<Output>,
    ) {
        if theirs <= cx.sequence() || theirs.number == 0 {
            return;
        }
        let earlier = self.claims.iter().position(|claim| claim.peer == peer);
        let asked_at = earlier.and_then(|at| self.claims.remove(at)?.asked_at);
        let asked_at = asked_at.filter(|&at| cx.now < at + ASK_CERTIFICATE_AGAIN);
        self.claims.truncate(CERTIFICATE_CLAIMS_MAX - 1);
        self.claims.push_front(CertificateClaim { peer, sequence: theirs, asked_at });
        // The host may have the answer already, and not have come to read it or to check it.
        self.is_pull_due = is_reading || self.waiting.iter().any(|(_, it)| it.sequence() >= theirs);
        if !self.is_pull_due {
            self.pull(cx, out);
        }
    }

    /// The host keeps this certificate of a later committee until the handover, and so need not fetch it.
    pub fn on_looked_ahead(&mut self, cx: Context, sequence: Sequence, out: &mut Vec<Output>) {
        self.looked_ahead = sequence;
        self.pull(cx, out);
    }

    /// Asks the queued peers that have not been asked. A certificate of a later committee cannot be
    /// checked yet, so a claim to one waits for the handover.
    pub fn pull(&mut self, cx: Context, out: &mut Vec<Output>) {
        let mine = cx.sequence();
        let is_kept = |theirs: Sequence| {
            theirs.epoch > mine.epoch
                && theirs.epoch == self.looked_ahead.epoch
                && theirs <= self.looked_ahead
        };
        self.claims.retain(|claim| claim.sequence > mine && !is_kept(claim.sequence));
        for claim in self.claims.iter_mut().filter(|claim| claim.sequence.epoch == mine.epoch) {
            if claim.asked_at.is_none() {
                claim.asked_at = Some(cx.now);
                out.push(Output::Send(vec![claim.peer], Message::PullCertificate));
            }
        }
    }

    pub fn has_unchecked(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn has_asked(&self, peer: HostId) -> bool {
        self.claims.iter().any(|claim| claim.peer == peer && claim.asked_at.is_some())
    }

    /// Schedules the flood of a newer certificate that the host has accepted, and drops any copies
    /// that were waiting.
    pub fn schedule_flood(&mut self, cx: Context, overlay: &Overlay) {
        self.is_unsent = true;
        self.drop_copies(cx, overlay);
    }

    pub fn drop_copies(&mut self, cx: Context, overlay: &Overlay) {
        let copies =
            self.waiting.extract_if(.., |(_, waiting)| waiting.sequence() <= cx.sequence());
        for (peer, copy) in copies.collect::<Vec<_>>() {
            self.note_peer_has(cx, overlay, peer, copy.sequence());
        }
    }

    /// Queues a certificate for its check. A host that has waited long for a core may find several
    /// certificates in its socket, and needs to check only the newest.
    pub fn queue_for_check(
        &mut self,
        from: HostId,
        certificate: Certificate,
        out: &mut Vec<Output>,
    ) {
        self.waiting.push((from, certificate));
        if self.waiting.len() > WAITING_CERTIFICATES_MAX {
            self.check_newest(|_| true, out);
        }
    }

    /// Drops the waiting certificates that fail `is_wanted`, and has the host check the newest of
    /// the rest.
    pub fn check_newest(
        &mut self,
        is_wanted: impl Fn(&(HostId, Certificate)) -> bool,
        out: &mut Vec<Output>,
    ) {
        self.waiting.retain(is_wanted);
        let newest = (0..self.waiting.len()).max_by_key(|&at| self.waiting[at].1.sequence());
        out.extend(
            newest
                .map(|at| self.waiting.swap_remove(at))
                .map(|(from, it)| Output::CheckCertificate(from, it)),
        );
    }

    pub fn on_tick(&mut self, cx: Context, peers: Peers, out: &mut Vec<Output>) {
        if self.waiting.is_empty() && std::mem::take(&mut self.is_pull_due) {
            self.pull(cx, out);
        }
        if std::mem::take(&mut self.is_unsent)
            && let Some(newest) = cx.confirmed.newest(cx.chain)
        {
            let news = (newest.sequence(), Message::Certificate(newest.clone()));
            self.progress.flood(cx.now, peers, news, out);
        }
    }

    /// `Time::ZERO` is always past, so it asks for a tick as soon as the host has read its socket.
    pub fn next_tick(&self) -> Option<Time> {
        let is_due = self.is_unsent || self.is_pull_due || !self.waiting.is_empty();
        is_due.then_some(Time::ZERO)
    }
}
