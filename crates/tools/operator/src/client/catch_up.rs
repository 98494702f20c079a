//! Brings a session's log up to date, as a restarted host does with its recovery query.
//!
//! Each round asks hosts how long their logs are, and downloads from those that are ahead. The log
//! is known to be current once 2f+1 members of its last committee have no more than it has,
//! and all that it had before. They must seal that with their term keys.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cordon_agent::wall_clock;
use cordon_host::{Message, Presence};
use cordon_ledger::{Chain, Height, HostId, Time};

use crate::client::history::History;
use crate::client::session::{NOBODY_ANSWERS, Session};
use crate::limits;

/// Which hosts replied while the log was fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reached {
    Nobody,
    /// Some hosts, but no quorum, so the log may be out of date.
    SomeHosts,
    /// 2f+1 members, none of which has a longer log, and the certificate that they claim has arrived.
    Quorum,
}

/// The time since 1970 that each host gave, and when its answer came.
type Clocks = BTreeMap<HostId, (Time, Instant)>;

impl Session {
    /// Catches up, and tries for up to `patience` to reach a quorum. Fails if no host replies or the
    /// operator's key is not accepted. See [`Self::ensure_current`] for a quorum.
    pub(crate) fn catch_up_or_fail(&mut self, patience: Duration) -> Result<()> {
        let started = Instant::now();
        loop {
            let patience = match self.catch_up() {
                Reached::Quorum => break,
                Reached::SomeHosts => patience,
                Reached::Nobody => {
                    self.check_key()?;
                    self.peer.check_versions()?;
                    // Hosts that are starting or overloaded can be silent for all of one catch-up.
                    patience.min(limits::READ_TIMEOUT)
                }
            };
            if started.elapsed() >= patience {
                break;
            }
        }
        self.check_key()?;
        ensure!(self.reached != Reached::Nobody, "{NOBODY_ANSWERS}. {}", self.tried());
        Ok(())
    }

    /// Says where this session has looked for hosts.
    pub(crate) fn tried(&self) -> String {
        self.peer.tried(&self.config().seeds)
    }

    /// Fails unless the last catch-up showed that this session has the current log.
    pub(crate) fn ensure_current(&self) -> Result<()> {
        if self.reached != Reached::Quorum {
            self.peer.check_versions().context("the current log could not be read")?;
        }
        ensure!(
            self.reached == Reached::Quorum,
            "the current log could not be read: fewer than 2f+1 members say that it ends at entry {}, \
             as the copy here does, or their newest certificate did not arrive. `cordon status` says which hosts are down. If the fleet has \
             given up entries that were seen here, delete {}",
            self.chain().last().0,
            self.config().cache.display()
        );
        Ok(())
    }

    /// Fetches the rest of the log and the newest certificate of confirmation. A host that claims a
    /// longer log counts towards the quorum only once those blocks have arrived and been verified.
    pub(crate) fn catch_up(&mut self) -> Reached {
        let (mut reached, mut rounds) = (Reached::Nobody, 0);
        let (nonce, mut answers, mut failed) = (rand::random(), BTreeMap::new(), BTreeSet::new());
        let (known, mut clocks) = (self.chain().height(), BTreeMap::new());
        self.peer.forget_reported_numbers();
        while rounds < limits::QUERY_ROUNDS_MAX && reached != Reached::Quorum {
            // The members that this history knows of may all be gone.
            let others = self.random_hosts(limits::RANDOM_HOSTS_PER_ROUND);
            self.peer.discover(limits::DISCOVERIES_PER_ROUND);
            let provisional_ids =
                self.peer.bootstrap.peers().iter().map(|peer| peer.provisional_id);
            let discovered = provisional_ids.chain(self.peer.reported_numbers().keys().copied());
            let archivists = self.chain().archivists().iter().copied();
            let to: BTreeSet<_> = self
                .members()
                .into_iter()
                .chain(archivists)
                .chain(others)
                .chain(discovered)
                .collect();
            if rounds > 0 {
                self.ask_who_is_away(to.iter().copied());
            }
            self.send(to, Message::WantSealedPresence { nonce, padding: [0; 32] });
            let (height, until) = (self.chain().height(), Instant::now() + self.reply_timeout());
            let committee = self.chain().committee().clone();
            // Listen until a quorum attests to our log, or f+1 members, and so a correct one, are
            // ahead of it.
            while !self.has_quorum(&answers, known)
                && self.members_whose(&answers, |a| a.height > height) < committee.weak_quorum()
                && let Some((host, answer)) = self.next_presence(nonce, until)
            {
                answers.insert(host, answer);
                clocks.insert(host, (Time::from_secs(answer.date_seconds), Instant::now()));
            }
            if self.has_quorum(&answers, known) {
                // A host that claimed more before, and did not deliver, is not waited for again.
                answers.retain(|host, answer| answer.height <= height || !failed.contains(host));
            }
            let ahead = answers.iter().filter(|(_, answer)| answer.height > height);
            failed.extend(self.download(ahead.map(|(&host, a)| (host, a.height)).collect()));
            self.find_own_number();
            // A round that reached a newer committee is progress, so it does not count towards the
            // limit.
            if self.chain().committee().epoch() == committee.epoch() {
                rounds += 1;
            } else {
                answers.values_mut().for_each(|answer| answer.seal = None);
            }
            if !answers.is_empty() {
                reached = if self.has_quorum(&answers, known) {
                    Reached::Quorum
                } else {
                    Reached::SomeHosts
                };
            }
            answers.retain(|_, answer| answer.height <= self.chain().height());
            if reached == Reached::Quorum && !self.fetch_certificate(&answers) {
                reached = Reached::SomeHosts;
                answers.clear();
            }
        }
        if reached != Reached::Quorum {
            self.fetch_certificate(&answers);
        }
        self.save_cache();
        if reached == Reached::Quorum {
            self.save_peers();
            self.await_other_clocks(nonce, &mut clocks);
            self.read_clocks(&clocks);
            self.peer.forget_reported_numbers();
        }
        self.reached = reached;
        reached
    }

    /// The time by each member's clock that has been read, latest first.
    fn dates(&self, clocks: &Clocks) -> Vec<(Time, HostId)> {
        let date =
            |host| clocks.get(&host).map(|(date, at)| (date.saturating_add(at.elapsed()), host));
        let mut dates: Vec<_> = self.members().into_iter().filter_map(date).collect();
        dates.sort_by(|a, b| b.cmp(a));
        dates
    }

    /// If the first 2f+1 clocks disagree, waits for the rest. Otherwise f traitors and one wrong clock
    /// would be the majority. They are asked again, since a download drops any answers that come during it.
    fn await_other_clocks(&mut self, nonce: u64, clocks: &mut Clocks) {
        let (dates, until) = (self.dates(clocks), Instant::now() + self.reply_timeout());
        if dates.iter().all(|it| dates[0].0 - it.0 <= limits::CLOCK_ERROR_IGNORED) {
            return;
        }
        let mut missing = self.members();
        missing.retain(|member| !clocks.contains_key(member));
        self.send(missing.clone(), Message::WantSealedPresence { nonce, padding: [0; 32] });
        while missing.iter().any(|member| !clocks.contains_key(member))
            && let Some((host, answer)) = self.next_presence(nonce, until)
        {
            clocks.insert(host, (Time::from_secs(answer.date_seconds), Instant::now()));
        }
    }

    /// Takes the time from the median clock. Of 2f+1 answers or more, that lies between two correct
    /// members' clocks. Members that differ from it get expiries of their own. It holds for all other
    /// hosts, which may be members by the time of the vote.
    ///
    /// Of two medians it takes the earlier, unless this machine's clock agrees with the later.
    fn read_clocks(&mut self, clocks: &Clocks) {
        let mut dates = self.dates(clocks);
        let Some(&(earlier, _)) = dates.get(dates.len() / 2) else { return };
        let later = dates[(dates.len() - 1) / 2].0;
        let agrees = later.abs_diff(wall_clock()) <= limits::OWN_CLOCK_AGREES_WITHIN;
        let date = if agrees { later } else { earlier };
        self.members_date = Some((date, Instant::now()));
        dates.retain(|(theirs, _)| theirs.abs_diff(date) > limits::CLOCK_ERROR_IGNORED);
        self.other_dates = dates.into_iter().map(|(theirs, host)| (host, theirs)).collect();
    }

    /// Whether 2f+1 members attest that this session's log is current.
    fn has_quorum(&self, answers: &BTreeMap<HostId, Presence>, known: Height) -> bool {
        self.members_whose(answers, |it| {
            it.seal.is_some() && attests_to_log(self.history(), known, it)
        }) >= self.chain().committee().quorum()
    }

    fn members_whose(
        &self,
        answers: &BTreeMap<HostId, Presence>,
        test: impl Fn(&Presence) -> bool,
    ) -> usize {
        self.chain().committee().hosts().filter(|m| answers.get(m).is_some_and(&test)).count()
    }

    /// The answer has a seal only if that is by the sender's key in this session's last committee.
    fn next_presence(&mut self, wanted: u64, until: Instant) -> Option<(HostId, Presence)> {
        loop {
            if let (from, Message::Present { nonce, mut presence, .. }) = self.receive(until)?
                && nonce == wanted
            {
                if !is_sealed_by_member(self.chain(), from, nonce, &presence) {
                    presence.seal = None;
                }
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
    ///
    /// Returns whether the session has that certificate or a later one, and also the blocks before it,
    /// whose signatures a certificate leaves out.
    fn fetch_certificate(&mut self, answers: &BTreeMap<HostId, Presence>) -> bool {
        let claim = |host| Some((answers.get(&host)?.sequence(), host));
        let mut claims: Vec<_> = self.members().into_iter().filter_map(claim).collect();
        claims.retain(|claim| claim.0 > self.sequence());
        claims.sort_by(|a, b| b.cmp(a));
        self.pull_certificate(claims.iter().map(|claim| claim.1));
        let sure = claims.get(self.chain().committee().weak_quorum() - 1).map(|claim| claim.0);
        let until = Instant::now() + self.reply_timeout();
        while Some(self.sequence()) < sure && self.receive(until).is_some() {}
        let newest = self.confirmed.newest(self.chain());
        Some(self.sequence()) >= sure
            && newest.is_none_or(|it| it.confirmation.height <= self.chain().height())
    }
}

fn is_sealed_by_member(chain: &Chain, from: HostId, nonce: u64, answer: &Presence) -> bool {
    let key = chain.committee().seat_of(from).map(|seat| chain.committee().key_of(seat));
    key.zip(answer.seal)
        .is_some_and(|(key, seal)| chain.verify_seal(key, &answer.statement(nonce), seal))
}

/// Whether a member's answer is evidence that `history` is current.
///
/// The member's log must be a start of it, and have the `known` blocks that the session had before it
/// asked. Those may come from a cache of entries that the fleet has given up.
///
/// If the member has voted on a block that may be a handover, the next committee may already have
/// added more blocks. So while there are nominees, a member that has voted must also say that it has
/// precommitted no handover.
fn attests_to_log(history: &History, known: Height, answer: &Presence) -> bool {
    let chain = &history.chain;
    let agrees = answer.height >= known && history.head_at(answer.height) == Some(answer.head);
    let may_have_handed_over = answer.voting
        && !answer.in_office
        && answer.height == chain.height()
        && !chain.nominees().is_empty();
    answer.ready && agrees && !may_have_handed_over
}

#[cfg(test)]
mod clock_tests;

#[cfg(test)]
mod tests {
    use cordon_ledger::{BuildId, Command, Entry, Epoch, Signature};

    use super::*;
    use crate::testing::{certified, roster, session_with, toy};

    fn presence(history: &History) -> Presence {
        let (height, head) = (history.chain.height(), history.chain.last().1);
        Presence { height, head, ready: true, ..Presence::default() }
    }

    #[test]
    fn a_traitor_and_one_fast_clock_do_not_prolong_a_command_for_the_other_members() {
        let mut session = session_with(&History::new(roster(toy(0))));
        let (today, traitor, fast) = (1_000_000, u64::MAX, 1_200_000);
        let dates = [today, today, traitor, fast].map(|it| (Time::from_secs(it), Instant::now()));
        session.read_clocks(&(0..4).map(HostId).zip(dates).collect());
        let mut signed = session.chain().draft(Command::Retire { service: "toy".into() });
        session.approve(&mut signed, &[], Duration::from_secs(30)).unwrap();
        // Host 7 may have a seat after a handover.
        for (host, date) in [(0, today), (1, today), (3, fast), (7, today)] {
            let left = signed.expires_for(HostId(host)).as_secs() - date;
            assert!((30..3600).contains(&left), "host {host} may vote for {left} s");
        }
        assert!(session.chain().admits(&Entry::Command(Box::new(signed))).is_ok());
    }

    #[test]
    fn a_voting_member_attests_to_the_log_unless_there_are_nominees() {
        let mut history = History::new(roster(toy(0)));
        let verdicts = |history: &History| {
            let idle = presence(history);
            [idle, Presence { voting: true, ..idle }]
                .map(|it| attests_to_log(history, Height(0), &it))
        };
        assert_eq!(verdicts(&history), [true, true]);
        let draw = certified(&history.chain, Entry::Draw { epoch: Epoch(0), draw: 0 });
        history.extend(&[draw]).unwrap();
        assert_eq!(verdicts(&history), [true, false]);
        let in_office = Presence { voting: true, in_office: true, ..presence(&history) };
        assert!(attests_to_log(&history, Height(0), &in_office), "the log is merely stalled");
    }

    #[test]
    fn a_member_does_not_attest_to_a_cached_log_that_it_lacks() {
        let roster = roster(toy(0));
        let log_of = |bugs: &[u8]| {
            let mut history = History::new(roster.clone());
            for &bug in bugs {
                let entry = Entry::Signature(Signature { build: BuildId(0), bug: [bug; 16] });
                history.extend(&[certified(&history.chain, entry)]).unwrap();
            }
            history
        };
        let attests =
            |known, bugs| attests_to_log(&log_of(&[1, 2]), Height(known), &presence(&log_of(bugs)));
        assert!(attests(2, &[1, 2]));
        assert!(attests(1, &[1]), "the second block came after the member had answered");
        assert!(!attests(2, &[1]), "the fleet gave the second block up");
        assert!(!attests(2, &[1, 3]) && !attests(0, &[3]), "the fleet has another history");
    }
}
