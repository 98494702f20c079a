//! Brings a session's log up to date, as a restarted host does with its recovery query.
//!
//! Each round asks hosts how long their logs are, and downloads from those that are ahead. The log
//! is known to be current once 2f+1 members of its last committee have no more than it has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Result, ensure};
use cordon_host::{Message, Presence};
use cordon_ledger::{Chain, Height, HostId};
use rand::seq::IteratorRandom;

use crate::client::session::{NOBODY_ANSWERS, Session};
use crate::limits;

/// Which hosts replied while the log was fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reached {
    Nobody,
    /// Some hosts, but no quorum, so the log may be out of date.
    SomeHosts,
    /// 2f+1 members, and none has a longer log.
    Quorum,
}

impl Session {
    /// Catches up, and fails if no host replies or the operator's key is not accepted.
    pub(crate) fn catch_up_or_fail(&mut self) -> Result<()> {
        let reached = self.catch_up();
        self.check_key()?;
        ensure!(reached != Reached::Nobody, NOBODY_ANSWERS);
        Ok(())
    }

    /// Fetches the rest of the log and the newest certificate of confirmation. A host that claims a
    /// longer log counts towards the quorum only once those blocks have arrived and been verified.
    pub(crate) fn catch_up(&mut self) -> Reached {
        let (mut reached, mut rounds) = (Reached::Nobody, 0);
        let (nonce, mut answers, mut failed) = (rand::random(), BTreeMap::new(), BTreeSet::new());
        self.reported_numbers.clear();
        while rounds < limits::QUERY_ROUNDS_MAX && reached != Reached::Quorum {
            // The members that this history knows of may all be gone.
            let others = self
                .chain()
                .fleet()
                .hosts()
                .sample(&mut rand::rng(), limits::RANDOM_HOSTS_PER_ROUND);
            self.peer.discover(limits::DISCOVERIES_PER_ROUND);
            let provisional_ids =
                self.peer.bootstrap.peers().iter().map(|peer| peer.provisional_id);
            let discovered = provisional_ids.chain(self.reported_numbers.keys().copied());
            let archivists = self.chain().archivists().iter().copied();
            let to: BTreeSet<_> = self
                .members()
                .into_iter()
                .chain(archivists)
                .chain(others)
                .chain(discovered)
                .collect();
            self.send(to, Message::RecoveryQuery { nonce });
            let (height, until) = (self.chain().height(), Instant::now() + self.reply_timeout());
            let committee = self.chain().committee().clone();
            // Listen until a quorum attests to our log, or f+1 members, and so a correct one, are
            // ahead of it.
            while !self.has_quorum(&answers)
                && self.members_whose(&answers, |a| a.height > height) < committee.weak_quorum()
                && let Some(answer) = self.next_presence(nonce, until)
            {
                answers.extend([answer]);
            }
            if self.has_quorum(&answers) {
                // A host that claimed more before, and did not deliver, is not waited for again.
                answers.retain(|host, answer| answer.height <= height || !failed.contains(host));
            }
            let ahead = answers.iter().filter(|(_, answer)| answer.height > height);
            failed.extend(self.download(ahead.map(|(&host, a)| (host, a.height)).collect()));
            // A round that reached a newer committee is progress, so it does not count towards the
            // limit.
            rounds += u32::from(self.chain().committee().epoch() == committee.epoch());
            if !answers.is_empty() {
                reached =
                    if self.has_quorum(&answers) { Reached::Quorum } else { Reached::SomeHosts };
            }
            answers.retain(|_, answer| answer.height <= self.chain().height());
        }
        self.fetch_certificate(&answers);
        self.save_cache();
        if reached == Reached::Quorum {
            self.save_peers();
        }
        reached
    }

    /// Whether 2f+1 members attest that this session's log is current.
    fn has_quorum(&self, answers: &BTreeMap<HostId, Presence>) -> bool {
        self.members_whose(answers, |answer| attests_to_log(self.chain(), answer))
            >= self.chain().committee().quorum()
    }

    fn members_whose(
        &self,
        answers: &BTreeMap<HostId, Presence>,
        test: impl Fn(&Presence) -> bool,
    ) -> usize {
        self.chain().committee().hosts().filter(|m| answers.get(m).is_some_and(&test)).count()
    }

    fn next_presence(&mut self, wanted: u64, until: Instant) -> Option<(HostId, Presence)> {
        loop {
            if let (from, Message::Present { nonce, presence }) = self.receive(until)?
                && nonce == wanted
            {
                return Some((from, presence));
            }
        }
    }

    /// Downloads blocks from `sources`, each of which comes with the height that it claims. They
    /// take turns, so that no liar can slow the download by sending one block at a time. Returns
    /// the sources that did not deliver.
    fn download(&mut self, mut sources: Vec<(HostId, Height)>) -> Vec<HostId> {
        let (mut width, mut failed) = (limits::PULL_SOURCES, Vec::new());
        // Hosts that keep the whole log go first. Others may have pruned the first blocks, and each
        // would cost a timeout.
        sources.sort_by_key(|&(host, _)| !self.chain().keeps_whole_log(host));
        while !sources.is_empty() {
            let (height, asked) = (self.chain().height(), width.min(sources.len()));
            self.pull(sources[..asked].iter().map(|&(host, _)| host));
            let until = Instant::now() + self.reply_timeout();
            while self.chain().height() == height && self.receive(until).is_some() {}
            if self.chain().height() == height {
                failed.extend(sources.drain(..asked).map(|(host, _)| host));
                width = limits::PULL_SOURCES_AFTER_FAILURE;
            } else {
                sources.rotate_left(asked);
                width = limits::PULL_SOURCES;
            }
            sources.retain(|&(_, claim)| claim > self.chain().height());
        }
        failed
    }

    /// Asks the members that claim a newer certificate of confirmation for it. This waits only for
    /// a certificate that f+1 of them claim, so that no liar can cause a wait.
    fn fetch_certificate(&mut self, answers: &BTreeMap<HostId, Presence>) {
        let claim = |host| Some((answers.get(&host)?.sequence(), host));
        let mut claims: Vec<_> = self.members().into_iter().filter_map(claim).collect();
        claims.retain(|claim| claim.0 > self.sequence());
        claims.sort_by(|a, b| b.cmp(a));
        self.pull_certificate(claims.iter().map(|claim| claim.1));
        let sure = claims.get(self.chain().committee().weak_quorum() - 1).map(|claim| claim.0);
        let until = Instant::now() + self.reply_timeout();
        while Some(self.sequence()) < sure && self.receive(until).is_some() {}
    }
}

/// Whether a member's answer is evidence that `chain` is current.
///
/// If the member has voted on a block that may be a handover, the next committee may already have
/// added more blocks. The answer does not say what the vote was for, so any vote counts as one on a
/// handover while there are nominees. That is stricter than the member's own rule.
fn attests_to_log(chain: &Chain, answer: &Presence) -> bool {
    let may_have_handed_over =
        answer.voting && answer.height == chain.height() && !chain.nominees().is_empty();
    answer.ready && answer.height <= chain.height() && !may_have_handed_over
}

#[cfg(test)]
mod tests {
    use cordon_ledger::{Digest, Entry, Epoch, Module};

    use super::*;
    use crate::client::history::History;
    use crate::testing::{certified, roster};

    #[test]
    fn a_voting_member_attests_to_the_log_unless_there_are_nominees() {
        let module = Module { name: "toy".into(), digest: Digest::default(), bytes: 1 };
        let mut history = History::new(roster(module));
        let verdicts = |chain: &Chain| {
            let idle = Presence { height: chain.height(), ready: true, ..Presence::default() };
            [idle, Presence { voting: true, ..idle }].map(|answer| attests_to_log(chain, &answer))
        };
        assert_eq!(verdicts(&history.chain), [true, true]);
        let draw = certified(&history.chain, Entry::Draw { epoch: Epoch(0), draw: 0 });
        history.extend(&[draw]).unwrap();
        assert_eq!(verdicts(&history.chain), [true, false]);
    }
}
