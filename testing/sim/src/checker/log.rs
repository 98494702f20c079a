//! Checks the blocks that hosts install, their certificates, and the committees that they seat.

use std::collections::BTreeSet;

use cordon_ledger::{
    Block, CertificateKind, Chain, Command, Entry, Fleet, HostId, Installed, Phase, SeatHolder,
    Time,
};

use super::{Checker, Logged, Promise, Tally, Verdict};
use crate::seals::{KeyName, key};
use crate::{sandbox, trace};

impl Checker {
    /// Takes a block from before the run.
    pub fn add_history(&mut self, block: Block) -> Installed {
        let certified = self.chain.certify(&[block]).expect("the members have sealed it").remove(0);
        let installed = self.chain.install(certified);
        self.log.push(Logged { at: Time::ZERO, installed: installed.clone() });
        self.tallies.push(Tally::default());
        self.history += 1;
        installed
    }

    pub fn on_start(&mut self, host: HostId, chain: &Chain) -> Verdict {
        let (height, saved, open) = (chain.height(), self.saved, self.open_handovers.clone());
        let after = self.log.get(height.0 as usize);
        let last = after.map_or(self.chain.last(), |after| after.installed.previous);
        // A power cut may have left the bytes of an unsynced detection on the disk, in a record that is torn.
        self.decisions.unsynced.remove(&host);
        self.host_state(host).must_have = self.saved_certificate;
        self.confirmations.saved.retain(|&signature, &mut listed_at| {
            self.chain.is_open(signature) && self.chain.ordered_in(signature) <= Some(listed_at)
        });
        self.host_state(host).must_enforce = self.confirmations.saved.clone();
        let host_state = self.host_state(host);
        host_state.enforcing.clear();
        (host_state.height, host_state.must_reach, host_state.may_finish) = (height, saved, open);
        host_state.answers.clear();
        host_state.found_on_disk.clear();
        Promise::OneLog.holds(chain.last() == last, || format!("h{host} read another log back"))
    }

    pub fn on_install(&mut self, now: Time, host: HostId, new: &Installed) -> Verdict {
        let (height, batch) = (new.height, &new.block.batch);
        let host_state = self.host_state(host);
        host_state.checked.insert(height);
        let before = std::mem::replace(&mut host_state.height, height);
        Promise::OneLog.holds(host_state.lies || height == before.next(), || {
            format!("h{host} installed #{height} after #{before}")
        })?;
        let known = self.log.get(height.0 as usize - 1).map(|logged| &logged.installed);
        let (previous, committee) = match known {
            Some(known) => (known.previous, &known.committee),
            None => (self.chain.last(), self.chain.committee()),
        };
        let same = known.is_none_or(|known| known.block.batch == *batch);
        Promise::OneLog.holds(
            same && new.previous == previous && new.committee == *committee,
            || {
                format!(
                    "h{host} installed {} at #{height}, and others did not",
                    trace::batch(batch)
                )
            },
        )?;
        let is_new = known.is_none();
        self.check_certificate(host, new, new.signers().collect())?;
        if !self.lies(host) {
            for signature in batch.entries().iter().filter_map(Entry::signature) {
                self.certified.entry(signature).or_insert(now);
                self.confirmations.on_enforced(now, host, signature);
            }
        }
        if is_new { self.extend(now, new) } else { Ok(()) }
    }

    /// A host must take a whole run in one step, since it enforces each block as it installs it.
    pub fn on_step_end(&mut self, host: HostId) -> Verdict {
        Promise::Certified.holds(self.host_state(host).awaits_cover.take().is_none(), || {
            format!("h{host} took a covered block without the block that covers it")
        })
    }

    /// Checks that 2f+1 members vouched for the block. `named` is whom the host takes to be its
    /// signers.
    pub(super) fn check_certificate(
        &mut self,
        host: HostId,
        new: &Installed,
        named: Vec<HostId>,
    ) -> Verdict {
        let (height, block) = (new.height, &new.block);
        let batch = || trace::batch(&block.batch);
        let awaited = self.host_state(host).awaits_cover.take();
        let covers = |signers| block.kind != CertificateKind::Ordinary && signers == named;
        Promise::Certified.holds(awaited.is_none_or(covers), || {
            format!(
                "h{host} installed a block before #{height} that no cumulative certificate covers"
            )
        })?;
        let tally = &self.tallies[height.0 as usize - 1];
        let step = (block.round, Phase::Precommit, Some(block.batch.clone()));
        let did_seal = |signer: &HostId| match block.kind {
            CertificateKind::Ordinary => {
                tally.seals.get(&step).is_some_and(|it| it.contains_key(signer))
            }
            CertificateKind::Cumulative => tally.cumulative.contains(&(step.clone(), *signer)),
            CertificateKind::Covered => {
                let replayed = &self.hosts[signer.0 as usize].replayed;
                block.batch.has_only_signatures()
                    && block.batch.signatures().all(|it| replayed.contains(&it))
            }
        };
        let members =
            block.certificate.iter().filter_map(|s| new.committee.members().get(s.0.index()));
        let mut signers = BTreeSet::from_iter(members.map(|member| member.host));
        if block.is_covered() {
            signers.extend(named.iter().filter(|&&signer| new.committee.has(signer)));
        }
        signers.retain(|signer| self.lies(*signer) || did_seal(signer));
        Promise::Certified.holds(signers.len() > 2 * self.f(), || {
            format!(
                "h{host} installed {} at #{height}, which only {signers:?} vouched for",
                batch()
            )
        })?;
        for entry in block.batch.entries().iter().filter(|_| !block.is_covered()) {
            let Some(signature) = entry.signature() else { continue };
            let mut signers = BTreeSet::from_iter(new.signers_of(entry));
            signers.retain(|&it| {
                self.lies(it) || self.hosts[it.0 as usize].replayed.contains(&signature)
            });
            Promise::Verified.holds(signers.len() > 2 * self.f(), || {
                let bug = sandbox::number(signature);
                format!(
                    "h{host} installed bug {bug}, which of its signers only {signers:?} replayed"
                )
            })?;
        }
        self.covered += u32::from(block.is_covered() && !self.lies(host));
        self.host_state(host).awaits_cover = block.is_covered().then_some(named);
        Ok(())
    }

    fn extend(&mut self, now: Time, new: &Installed) -> Verdict {
        for entry in new.block.batch.entries() {
            let genuine = match entry {
                Entry::Signature(signature) => sandbox::number(*signature) < sandbox::FIRST_FAKE,
                Entry::Command(signed) => self.commands.contains(signed),
                Entry::Accept(accept) => {
                    let own = key(KeyName::Term(accept.host, accept.epoch)).public();
                    self.lies(accept.host) || accept.key == own
                }
                Entry::Checkpoint(checkpoint) => self.chain.due_checkpoint() == Some(*checkpoint),
                Entry::Replace { .. }
                | Entry::Draw { .. }
                | Entry::Redraw { .. }
                | Entry::Expire { .. }
                | Entry::Lapse { .. } => self.was_moved(entry),
                Entry::Join(join) => self.membership.requests.contains(join),
            };
            Promise::Verified.holds(genuine, || format!("{} is a fake", trace::entry(entry)))?;
            self.note_unseated(entry);
        }
        let run = self.chain.certify(std::slice::from_ref(&new.block));
        let run = run.map_err(|why| Promise::Certified.broken(format!("#{}: {why}", new.height)));
        let draws = self.chain.draws();
        for (host, host_state) in (0..).map(HostId).zip(&mut self.hosts) {
            let identity = self.chain.fleet().get(host).map(|record| record.identity());
            host_state
                .identities
                .extend(identity.filter(|key| !host_state.identities.contains(key)));
        }
        let before = self.chain.clone();
        self.chain.install(run?.remove(0));
        self.decisions.on_block(new);
        self.membership.on_block(new, self.chain.fleet())?;
        self.check_draws(new, &before)?;
        self.log.push(Logged { at: now, installed: new.clone() });
        self.tallies.push(Tally::default());
        if new.committee == *self.chain.committee() {
            self.note_nominees(self.chain.draws() > draws, before.fleet());
            if self.chain.nominees().is_empty() {
                self.unseated = Some(BTreeSet::new());
            }
            return Ok(());
        }
        self.open_handovers.insert(new.height);
        self.check_handed_over()?;
        self.check_handover(new)
    }

    /// A draw may come before a command in its block, so the fleet as it was `before` counts too.
    fn note_nominees(&mut self, are_new: bool, before: &Fleet) {
        let nominees = Vec::from_iter(self.chain.nominees().iter().map(|nominee| nominee.host));
        self.nominated.retain(|host| !are_new && nominees.contains(host));
        let is_eligible = |&host: &HostId| {
            [before, self.chain.fleet()]
                .iter()
                .any(|it| it.get(host).is_some_and(|it| it.eligible()))
        };
        self.nominated.extend(nominees.into_iter().filter(is_eligible));
    }

    /// Whether enough correct members called for it that traitors could not have done it alone.
    fn was_moved(&self, entry: &Entry) -> bool {
        self.could_be_quorum(self.chain.height().next(), |member| {
            self.hosts
                .get(member.0 as usize)
                .is_some_and(|m| m.voter.reconfiguration_votes.contains(entry))
        })
    }

    fn note_unseated(&mut self, entry: &Entry) {
        let command = if let Entry::Command(signed) = entry { Some(&signed.command) } else { None };
        match (entry, command) {
            (Entry::Draw { .. }, _) | (_, Some(Command::Rotate { .. })) => self.unseated = None,
            (Entry::Replace { host, .. }, _)
            | (_, Some(Command::Leave(host) | Command::Expel(host))) => {
                self.unseated.iter_mut().for_each(|unseated| unseated.extend([*host]));
            }
            _ => {}
        }
    }

    /// A redraw brings no third list within reach, and does not put the next term off.
    fn check_redraw(&mut self, new: &Installed, before: &Chain) -> Verdict {
        let same = new.block.batch.entries().iter().find_map(|entry| match *entry {
            Entry::Redraw { same, .. } => Some(same),
            _ => None,
        });
        self.redrawn ^= same == Some(false);
        let lists = |chain: &Chain| BTreeSet::from_iter(chain.lists_in_reach().map(|it| it.1));
        let is_same_fleet =
            new.block.batch.entries().iter().all(|it| !it.is_join() && it.command().is_none());
        let sound = before.allows_redraws()
            && same.is_some()
            && self.chain.terms() == before.terms()
            && (!is_same_fleet || lists(before) == lists(&self.chain));
        Promise::Seats.holds(sound, || format!("#{} has a redraw beyond its term", new.height))
    }

    /// Checks that the term allows the draws that the block has led to.
    fn check_draws(&mut self, new: &Installed, before: &Chain) -> Verdict {
        let draws = self.chain.draws() - before.draws();
        if draws == 0 {
            return Ok(());
        }
        self.unseated = None;
        let (entries, command) = (new.block.batch.entries(), new.block.batch.command());
        let begins_term = entries.iter().any(|entry| matches!(entry, Entry::Draw { .. }))
            || matches!(
                command,
                Some(Command::Rotate { .. } | Command::Leave(_) | Command::Expel(_))
            );
        let a_seat_failed = entries.iter().any(|entry| matches!(entry, Entry::Replace { .. }));
        // The ledger's tests check that such a repeat names the same hosts.
        let is_for_leaver = |entry: &Entry| match entry {
            Entry::Replace { host, .. } => self.chain.fleet().is_leaving(*host),
            _ => false,
        };
        let is_repeat = entries.iter().any(is_for_leaver) && self.chain.repeated_draws() > 0;
        if !begins_term && self.chain.redraws_in_term() > before.redraws_in_term() {
            return self.check_redraw(new, before);
        }
        let again = std::mem::replace(&mut self.redrawn, !begins_term);
        Promise::Seats
            .holds(begins_term || (a_seat_failed && draws == 1 && (!again || is_repeat)), || {
                format!("#{} has a draw that the term does not allow", new.height)
            })
    }

    fn check_handover(&mut self, handover: &Installed) -> Verdict {
        let (old, new) = (&handover.committee, self.chain.committee());
        let hosts: BTreeSet<_> = new.hosts().collect();
        // A host that has left may still be seated, if there was nobody to take its place.
        // One that is no longer eligible may keep its seat, or take one for which it was already nominated.
        let eligible = |seat: &SeatHolder| {
            self.chain.fleet().get(seat.host).is_none_or(|record| record.eligible())
                || old.members().contains(seat)
                || self.nominated.contains(&seat.host)
        };
        if self.unseated.is_none() {
            self.sat.clear();
        }
        self.sat.extend(&hosts);
        let kept_or_failed = self.unseated.replace(BTreeSet::new()).is_none_or(|unseated| {
            old.hosts().zip(new.hosts()).all(|(old, new)| old == new || unseated.contains(&old))
        });
        let sound = new.epoch() == old.epoch().next()
            && hosts.len() == 3 * self.f() + 1
            && self.sat.len() <= 4 * self.f() + 2
            && new.members().iter().all(eligible);
        Promise::Seats.holds(sound && kept_or_failed, || format!("{old:?} handed over to {new:?}"))
    }
}
