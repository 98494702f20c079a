//! How members watch each other: heartbeats show who is alive, and accusations show who has lied.
//!
//! To *convict* a member is to record that it has provably lied, by voting twice in one step.
//! Rounds stop waiting for that member, and the others vote to replace it.

use cordon_ledger::{Committee, Context, Entry, HostId, Seal, Seat};

use super::Member;
use crate::config::{
    DISK_STUCK_AFTER, HEARTBEAT_EVERY, STAGED_FOR, reconfiguration_votes_max, update_delay,
};
use crate::message::{Equivocation, Message, Proof};
use crate::output::Output;

impl Member {
    pub(super) fn send_heartbeat(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.heartbeat_at = cx.now + HEARTBEAT_EVERY + update_delay(self.lag);
        self.vouching.expire(cx.now, self.sees_quorum(cx));
        self.pool.forget_senders(|signature| self.vouching.replayed(signature).is_some());
        self.pool.candidates.forget(|_, since| since + STAGED_FOR <= cx.now);
        if self.syncs.front().is_some_and(|&(asked, _)| cx.now > asked + DISK_STUCK_AFTER) {
            return;
        }
        // The member counts as present before it reviews the seats, or it might vote itself out.
        self.peers.on_heartbeat(cx.now, self.seat, Vec::new());
        self.reconfiguration_votes.has_stranded_command =
            self.agreement.has_stranded_command(cx, &self.pool);
        let reconfiguration_votes =
            self.reconfiguration_votes.review(cx, &self.peers, &self.pool, &self.key).to_vec();
        self.on_heartbeat(cx, self.seat, reconfiguration_votes.clone());
        let (height, sequence, unlisted) = (cx.chain.height(), cx.sequence(), self.unlisted());
        let heartbeat = Message::Heartbeat { height, sequence, reconfiguration_votes, unlisted };
        out.push(Output::to_others(cx, heartbeat));
    }

    /// Records the seat's reconfiguration votes, and adds any entry that now has 2f+1 to the pool.
    pub(super) fn on_heartbeat(&mut self, cx: Context, seat: Seat, votes: Vec<(Entry, Seal)>) {
        let entries: Vec<Entry> = votes
            .iter()
            .filter(|(entry, _)| entry.reconfiguration_vote_epoch().is_some())
            .take(reconfiguration_votes_max(cx.chain.committee().size()))
            .map(|(entry, _)| entry.clone())
            .collect();
        let sender = cx.chain.committee().host_of(seat);
        let resigns =
            entries.iter().any(|it| matches!(*it, Entry::Replace { host, .. } if host == sender));
        self.peers.set_resigns(cx.now, seat, resigns);
        self.peers.on_heartbeat(cx.now, seat, votes);
        for entry in entries {
            if !self.pool.has(&entry)
                && let Some(quorum) = self.peers.quorum_for(cx, &entry)
            {
                self.pool.admit_non_signature(cx, entry, Proof::ReconfigurationVote(quorum));
            }
        }
    }

    /// Whether an accusation would tell this member anything. A proof from a past height counts only
    /// once, or traitors could repeat it to have a repaired member ignored at every height.
    pub(super) fn is_news(&self, cx: Context, proof: &Equivocation) -> bool {
        proof.seat.index() < cx.chain.committee().size()
            && proof.seat != self.seat
            && !self.peers.lies(proof.seat)
            && (proof.height > cx.chain.height() || self.peers.first_lied(proof.seat).is_none())
    }

    /// Convicts a member that has voted twice, and passes the proof on. The caller has checked the proof.
    pub(super) fn accuse(&mut self, cx: Context, proof: Equivocation, out: &mut Vec<Output>) {
        if self.is_news(cx, &proof) {
            self.peers.convict(cx.now, proof.seat);
            out.push(Output::to_others(cx, Message::Accuse(proof)));
        }
    }

    /// Takes over the convictions of the last term. This member will vote to replace those hosts, but
    /// goes on waiting for their votes until they lie again.
    pub fn inherit_convicts(&mut self, cx: Context, hosts: Vec<HostId>) {
        hosts.into_iter().for_each(|host| self.convict(cx, host));
        self.peers.on_new_height();
    }

    fn convict(&mut self, cx: Context, host: HostId) {
        if let Some(seat) = cx.chain.committee().seat_of(host).filter(|&seat| seat != self.seat) {
            self.peers.convict(cx.now, seat);
        }
    }

    /// The members that this member has convicted.
    pub fn convicts(&self, committee: &Committee) -> Vec<HostId> {
        let seats = committee.seats().filter(|&seat| self.peers.first_lied(seat).is_some());
        seats.map(|seat| committee.host_of(seat)).collect()
    }
}
