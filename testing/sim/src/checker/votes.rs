//! Checks the votes that correct members seal. Traitors are taken to have sealed everything, so a fork
//! is found as soon as it is possible, whether or not anybody assembles both certificates.

use std::collections::{BTreeMap, BTreeSet};

use cordon_host::committee::{self, Ballot, WalRecord};
use cordon_host::{Message, Record};
use cordon_ledger::{
    Batch, Candidate, Committee, Digest, Entry, Epoch, Height, HostId, Phase, Round, Seal,
    Signature, Statement, encode,
};

use super::{Checker, Promise, Verdict};
use crate::{Broken, FakeDisk, sandbox, trace};

type Step = (Round, Phase, Option<Batch>);

/// The votes of correct members at one height.
#[derive(Default)]
pub(crate) struct Tally {
    pub seals: BTreeMap<Step, BTreeMap<HostId, Seal>>,
    /// Who has also sealed a cumulative precommit.
    pub cumulative: BTreeSet<(Step, HostId)>,
    /// The batch for which a certificate can be put together.
    chosen: Option<Batch>,
}

#[derive(Default)]
pub(super) struct Voter {
    /// Every vote that the member has sealed, and must remember.
    sealed: BTreeMap<(Height, Round, Phase), Option<Batch>>,
    /// The record in which it wrote each vote.
    written: BTreeMap<(Height, Step), Vec<u8>>,
    pub backed: BTreeSet<(Height, Signature)>,
    /// The candidates with f+1 reports that it has written, for a vote or as a copy, on any of its disks.
    candidates: BTreeMap<(Height, Signature), BTreeSet<Vec<u8>>>,
    pub reconfiguration_votes: BTreeSet<Entry>,
}

impl Voter {
    /// Forgets the votes that are not binding, which are the prevotes of round 0. Returns the last
    /// height with a binding one.
    pub fn forget_first_prevotes(&mut self) -> Height {
        self.sealed.retain(|&(_, round, phase), _| (round, phase) != (Round(0), Phase::Prevote));
        self.sealed.last_key_value().map(|((height, ..), _)| *height).unwrap_or_default()
    }

    pub fn forget_all(&mut self) {
        self.sealed.clear();
    }
}

impl Checker {
    pub fn on_save(&mut self, host: HostId, record: &Record) {
        if let Record::Detection(height, detection) = record {
            let written = (encode(record), *height, detection.signatures().collect());
            self.decisions.unsynced.entry(host).or_default().push(written);
        }
        if let Some((height, candidate)) = record.candidate()
            && self.is_backed(height, candidate)
        {
            let (host_state, key) = (self.host_state(host), (height, candidate.signature));
            host_state.voter.candidates.entry(key).or_default().insert(encode(candidate));
        }
        if let Record::Staged(epoch, candidate) = record
            && let Some(height) = self.first_height_of(*epoch)
            && self.is_backed(height, candidate)
            && !candidate.reporters().any(|it| self.committee(height).has(it))
        {
            let staged = self.host_state(host).evidence.staged.entry((*epoch, candidate.signature));
            staged.or_default().insert(encode(record));
        }
        let Record::WalRecord(height, wal_record) = record else { return };
        let step = match wal_record {
            WalRecord::Vote(vote) => (vote.round, vote.phase, vote.batch.clone()),
            WalRecord::Lock(polka) => (polka.round, Phase::Precommit, Some(polka.batch.clone())),
            WalRecord::Proof(_, proof) => {
                proof.voucher().into_iter().for_each(|it| self.on_save_voucher(host, it));
                if let Some(candidate) = proof.candidate().filter(|it| self.is_backed(*height, it))
                {
                    self.host_state(host).voter.backed.insert((*height, candidate.signature));
                    self.on_save_candidate(host, record);
                }
                return;
            }
        };
        self.host_state(host).voter.written.insert((*height, step), encode(record));
    }

    fn first_height_of(&self, epoch: Epoch) -> Option<Height> {
        let mut heights = (1..=self.chain.height().next().0).map(Height);
        heights.find(|&height| self.committee(height).epoch() == epoch)
    }

    /// Whether f+1 hosts reported the candidate that are ordinary at `height`, or f+1 that were before the last
    /// handover. A reporter may have changed its key or left since, so any key that it ever had is accepted.
    fn is_backed(&self, height: Height, candidate: &Candidate) -> bool {
        let input = Digest::of_bytes(&candidate.input);
        let signature = candidate.signature;
        let statements = [Statement::Report { signature, input }, Statement::detection(signature)];
        let fleet = self.chain.fleet();
        let sound = candidate.reports.iter().filter(|report| {
            let current = fleet.get(report.host).map(|record| record.identity());
            let host_state = self.hosts.get(report.host.0 as usize);
            let earlier = host_state.into_iter().flat_map(|it| it.identities.iter().copied());
            let sealed =
                |key| statements.iter().any(|it| self.chain.verify_seal(key, it, report.seal));
            current.into_iter().chain(earlier).any(sealed)
        });
        let sound = BTreeSet::from_iter(sound.map(|report| report.host));
        let is_backed_outside = |committee: &Committee| {
            sound.iter().filter(|&&it| !committee.has(it)).count() > self.f()
        };
        let sitting = self.committee(height);
        let mut past = self.log.iter().map(|logged| &logged.installed.committee);
        is_backed_outside(sitting)
            || past
                .rfind(|it| it.epoch().next() == sitting.epoch())
                .is_some_and(|it| is_backed_outside(it))
    }

    /// Whether the host had a voucher for the signature, and no candidate for the block at `height`.
    pub fn needed_no_candidate(&self, host: HostId, height: Height, signature: Signature) -> bool {
        let host_state = &self.hosts[host.0 as usize];
        host_state.evidence.has_voucher(signature)
            && !host_state.voter.backed.contains(&(height, signature))
    }

    /// Returns whether the message holds a vote or a confirmation that had not been seen before.
    pub fn on_send(
        &mut self,
        host: HostId,
        message: &Message,
        disk: &FakeDisk,
    ) -> Result<bool, Broken> {
        match message {
            _ if self.lies(host) => Ok(false),
            Message::Committee(committee::Message::Ballot(ballot)) => {
                self.on_ballot(host, ballot, disk)
            }
            Message::Committee(committee::Message::Heartbeat { reconfiguration_votes, .. }) => {
                let entries = reconfiguration_votes
                    .iter()
                    .map(|reconfiguration_vote| reconfiguration_vote.0.clone());
                self.host_state(host).voter.reconfiguration_votes.extend(entries);
                Ok(false)
            }
            _ => self.on_confirmation(host, message, disk),
        }
    }

    fn on_ballot(
        &mut self,
        host: HostId,
        ballot: &Ballot,
        disk: &FakeDisk,
    ) -> Result<bool, Broken> {
        let (height, mut news) = (ballot.height, false);
        for vote in &ballot.votes {
            let batch = vote.batch.map(|at| &ballot.batches[usize::from(at)]);
            if vote.cumulative.is_some() {
                self.on_cumulative(host, height, (vote.round, vote.phase, batch.cloned()), disk)?;
            }
            let place = (height, vote.round, vote.phase);
            if self.host_state(host).voter.sealed.get(&place).map(Option::as_ref) == Some(batch) {
                continue;
            }
            let step = (vote.round, vote.phase, batch.cloned());
            self.check_vote(host, height, (&step, &vote.unreplayed), disk).map_err(
                |Broken { promise, how }| {
                    let vote = trace::vote(vote.round, vote.phase, batch);
                    promise.broken(format!("h{host} sealed #{height} {vote} {how}"))
                },
            )?;
            self.host_state(host).voter.sealed.insert(place, batch.cloned());
            self.count(host, height, step, vote.seal)?;
            news = true;
        }
        Ok(news)
    }

    /// A cumulative precommit may go only with a precommit for signatures alone. The member must have
    /// replayed every earlier signature of the log, and have synced a candidate with f+1 reports for it.
    fn on_cumulative(
        &mut self,
        host: HostId,
        height: Height,
        step: Step,
        disk: &FakeDisk,
    ) -> Verdict {
        let how = |lack| format!("h{host} sealed a cumulative precommit for #{height} {lack}");
        for signature in step.2.iter().flat_map(Batch::signatures) {
            let replayed = self.host_state(host).replayed.contains(&signature);
            Promise::Verified.holds(replayed, || how("on a voucher alone".into()))?;
        }
        let is_allowed =
            matches!(&step, (_, Phase::Precommit, Some(it)) if it.has_only_signatures());
        Promise::Consistent.holds(is_allowed, || how("beside another kind of vote".into()))?;
        let earlier = height.0 as usize - 1;
        if !self.tallies[earlier].cumulative.insert((step, host)) {
            return Ok(());
        }
        let host_state = &mut self.hosts[host.0 as usize];
        for block in self.log[self.history..earlier].iter().map(|logged| &logged.installed) {
            // A signature that was ordered again needs only its later candidate.
            let is_latest = |&it: &Signature| {
                self.decisions.orderings(it).all(|at| at <= block.height || at >= height)
            };
            for signature in block.block.batch.signatures().filter(is_latest) {
                let (bug, key) = (sandbox::number(signature), (block.height, signature));
                let replayed = host_state.replayed.contains(&signature);
                Promise::Verified
                    .holds(replayed, || how(format!("without a replay of bug {bug}")))?;
                let written = host_state.voter.candidates.get(&key);
                Promise::Verified.holds(written.is_some(), || {
                    how(format!("without f+1 reports of bug {bug}"))
                })?;
                let is_synced = !host_state.found_on_disk.insert(key)
                    || written.into_iter().flatten().any(|candidate| disk.holds(candidate));
                Promise::Durable.holds(is_synced, || {
                    how(format!("before the candidate of bug {bug} was on its disk"))
                })?;
            }
        }
        Ok(())
    }

    fn check_vote(
        &self,
        host: HostId,
        height: Height,
        (step, unreplayed): (&Step, &[Signature]),
        disk: &FakeDisk,
    ) -> Verdict {
        let host_state = &self.hosts[host.0 as usize];
        let (voter, &(round, phase, ref batch)) = (&host_state.voter, step);
        let caught_up = height > host_state.must_reach || self.must_finish(host, height);
        Promise::CaughtUp.holds(caught_up, || "before it caught up".into())?;
        let record = voter.written.get(&(height, step.clone()));
        let durable = record.is_some_and(|record| disk.holds(record));
        Promise::Durable.holds(durable, || "before that was on its disk".into())?;
        let again = voter.sealed.contains_key(&(height, round, phase));
        Promise::Consistent.holds(!again, || "and also another vote for that step".into())?;
        let Some(batch) = batch else { return Ok(()) };
        // A member seals its lock again after a start, even if damage has taken a voucher.
        let has_had =
            |it| host_state.vouched.range((it, Epoch(0))..).next().is_some_and(|had| had.0 == it);
        let is_lock = || {
            voter.written.keys().any(|(at, (_, phase, locked))| {
                (*at, *phase, locked.as_ref()) == (height, Phase::Precommit, Some(batch))
            })
        };
        let has_vouchers = batch
            .signatures()
            .all(|it| host_state.evidence.has_voucher(it) || (is_lock() && has_had(it)));
        Promise::Verified.holds(has_vouchers, || "without a voucher".into())?;
        let is_excused = |it| {
            host_state.evidence.has_voucher(it)
                && (phase == Phase::Prevote || unreplayed.contains(&it))
        };
        for signature in batch.signatures().filter(|&it| !is_excused(it)) {
            let bug = sandbox::number(signature);
            let replayed = host_state.replayed.contains(&signature);
            Promise::Verified.holds(replayed, || format!("without a replay of bug {bug}"))?;
            let backed = voter.backed.contains(&(height, signature));
            Promise::Verified.holds(backed, || format!("without f+1 reports of bug {bug}"))?;
        }
        let mut earlier = voter
            .sealed
            .range((height, Round(0), Phase::Prevote)..(height.next(), Round(0), Phase::Prevote));
        if phase == Phase::Precommit {
            let late = earlier.any(|(place, _)| place.1 > round);
            Promise::Consistent.holds(!late, || "after voting in a later round".into())?;
            let polka = self.has_polka(height, round, batch);
            return Promise::Consistent.holds(polka, || "without a polka".into());
        }
        let lock = earlier
            .rfind(|(place, b)| place.1 < round && place.2 == Phase::Precommit && b.is_some());
        let free = lock.is_none_or(|(&(_, since, _), locked)| {
            locked.as_ref() == Some(batch)
                || (since.0 + 1..=round.0).any(|later| self.has_polka(height, Round(later), batch))
        });
        Promise::Consistent.holds(free, || "against its lock".into())
    }

    fn has_polka(&self, height: Height, round: Round, batch: &Batch) -> bool {
        self.can_gather(height, &(round, Phase::Prevote, Some(batch.clone())))
    }

    /// Whether traitors who saw every message could show 2f+1 seals for `step`.
    pub fn can_gather(&self, height: Height, step: &Step) -> bool {
        let sealed = self.tallies[height.0 as usize - 1].seals.get(step);
        self.could_be_quorum(height, |member| sealed.is_some_and(|s| s.contains_key(&member)))
    }

    fn count(&mut self, host: HostId, height: Height, step: Step, seal: Seal) -> Verdict {
        let tally = height.0 as usize - 1;
        self.tallies[tally].seals.entry(step.clone()).or_default().insert(host, seal);
        let (_, Phase::Precommit, Some(batch)) = &step else { return Ok(()) };
        if !self.can_gather(height, &step) {
            return Ok(());
        }
        let chosen = self.tallies[tally].chosen.get_or_insert_with(|| batch.clone());
        Promise::OneLog.holds(chosen == batch, || {
            let (one, other) = (trace::batch(chosen), trace::batch(batch));
            format!("#{height} has a certificate for {one} and another for {other}")
        })
    }
}
