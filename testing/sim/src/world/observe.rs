//! What a script can see of a fleet.

use super::World;
use crate::daemon::Machine;
use crate::{Logged, sandbox};
use cordon_host::{Host, Presence};
use cordon_ledger::{BuildId, Candidate, Chain, Height, HostId, Signature, SignatureState, Time};

impl World {
    pub fn now(&self) -> Time {
        self.now
    }

    /// The state after the longest log that any host has had.
    pub fn chain(&self) -> &Chain {
        &self.checker.chain
    }

    pub fn log(&self) -> &[Logged] {
        &self.checker.log
    }

    pub fn bytes_sent(&self) -> usize {
        self.machines.iter().map(|machine| machine.link.bytes).sum()
    }

    pub fn hosts(&self) -> Vec<HostId> {
        self.chain().fleet().hosts().collect()
    }

    pub fn members(&self) -> Vec<HostId> {
        self.chain().committee().hosts().collect()
    }

    pub fn is_honest(&self, host: HostId) -> bool {
        !self.checker.lies(host)
    }

    pub fn is_eligible(&self, host: HostId) -> bool {
        self.chain().fleet().get(host).is_some_and(|record| record.eligible())
    }

    /// The honest hosts outside the committee.
    pub fn ordinary(&self) -> Vec<HostId> {
        let ordinary = |&host: &HostId| self.is_honest(host) && !self.chain().committee().has(host);
        self.chain().fleet().hosts().filter(ordinary).collect()
    }

    /// Returns `None` while the host is down, and for one in the crowd.
    pub fn host(&self, host: HostId) -> Option<&Host> {
        Some(self.machines.get(self.home(host))?.process.as_ref()?.protocol.host())
    }

    pub fn is_ready(&self, host: HostId) -> bool {
        self.host(host).is_some_and(Host::is_ready)
    }

    /// Whether every honest host that is running is ready, and has the log up to `height`.
    pub fn all_have(&self, height: Height) -> bool {
        let honest = self.chain().fleet().hosts().filter(|&host| self.is_honest(host));
        honest.filter_map(|h| self.host(h)).all(|h| h.is_ready() && h.chain().height() >= height)
    }

    /// Whether the log has the bug, on any build.
    pub fn is_certified(&self, bug: u32) -> bool {
        let on = |build| Signature { build: BuildId(build), ..sandbox::signature(bug) };
        let last = sandbox::shared_signatures(self.chain(), bug).last().map_or(0, |it| it.build.0);
        (0..=last).any(|build| self.checker.certified.contains_key(&on(build)))
    }

    /// When the first honest host installed the bug's signature.
    pub fn ordered_at(&self, bug: u32) -> Option<Time> {
        self.checker.certified.get(&sandbox::signature(bug)).copied()
    }

    fn enforced_at(&self, bug: u32) -> impl Iterator<Item = Time> {
        let by_host = self.checker.confirmations.enforced.get(&sandbox::signature(bug));
        by_host.into_iter().flat_map(|by_host| by_host.values().copied())
    }

    /// When the first honest host enforced the bug's signature, in the log or not.
    pub fn confirmed_at(&self, bug: u32) -> Option<Time> {
        self.enforced_at(bug).min()
    }

    /// When the latest honest host to do so began to enforce it.
    pub fn last_enforced_at(&self, bug: u32) -> Option<Time> {
        self.enforced_at(bug).max()
    }

    /// Whether the host is running, and blocks the bug on the build that it guards with.
    pub fn enforces(&self, host: HostId, bug: u32) -> bool {
        self.host(host).map(Host::context).is_some_and(|cx| {
            sandbox::shared_signatures(cx.chain, bug).any(|signature| {
                cx.enforces(signature)
                    || matches!(cx.chain.signature_state(signature), SignatureState::Ordered(_))
            })
        })
    }

    /// Whether every honest host that is running enforces the bug's signature.
    pub fn all_enforce(&self, bug: u32) -> bool {
        let running = |&host: &HostId| self.is_honest(host) && self.host(host).is_some();
        self.chain().fleet().hosts().filter(running).all(|host| self.enforces(host, bug))
    }

    /// Whether every honest host that is running has a certificate for the bug, which a voucher may come before.
    pub fn all_have_certificate(&self, bug: u32) -> bool {
        let honest = self.chain().fleet().hosts().filter(|&host| self.is_honest(host));
        honest
            .filter_map(|it| self.host(it))
            .all(|it| it.context().is_confirmed(sandbox::signature(bug)))
    }

    /// Whether the log has every detection whose detector was told that it was safe, and every signature
    /// that any honest host has enforced. One that hosts had only from traitors' vouchers is owed while any still enforces it.
    pub fn owes_nothing(&self) -> bool {
        let is_owed = |&&it: &&Signature| {
            let enforces = |host| self.is_honest(host) && self.enforces(host, sandbox::number(it));
            self.checker.confirmations.only_shown(it).is_none()
                || self.hosts().into_iter().any(enforces)
        };
        let enforced = self.checker.confirmations.enforced.keys().filter(is_owed);
        let detected = self.checker.owed.iter().map(|&(_, bug)| bug);
        detected.chain(enforced.map(|&it| sandbox::number(it))).all(|bug| self.is_certified(bug))
    }

    /// The candidate that the host would give to a peer that asked for the bug's evidence.
    pub fn evidence(&self, host: HostId, bug: u32) -> Option<Candidate> {
        self.evidence_for(host, sandbox::signature(bug))
    }

    pub(crate) fn evidence_for(&self, host: HostId, signature: Signature) -> Option<Candidate> {
        self.candidate_for(host, self.host(host)?.chain().ordered_in(signature)?, signature)
    }

    /// Whether the host has saved a candidate for the bug, certified or not.
    pub fn has_a_candidate(&self, host: HostId, bug: u32) -> bool {
        let (signature, process) = (sandbox::signature(bug), self.machine(host).process.as_ref());
        let staged = |epoch| process?.store.reader().staged(cordon_ledger::Epoch(epoch), signature);
        (0..=self.chain().committee().epoch().0).any(|epoch| staged(epoch).is_some())
            || (1..=self.chain().height().next().0)
                .any(|at| self.candidate_for(host, Height(at), signature).is_some())
    }

    fn candidate_for(
        &self,
        host: HostId,
        height: Height,
        signature: Signature,
    ) -> Option<Candidate> {
        self.machine(host).process.as_ref()?.store.reader().evidence(height, signature)
    }

    pub fn disk_bytes(&self, host: HostId) -> usize {
        self.machine(host).disk.bytes()
    }

    /// Whether the host is running, and would give an auditor every block that it has installed.
    pub fn has_whole_log(&self, host: HostId) -> bool {
        self.machine(host).process.as_ref().is_some_and(|process| {
            let installed = &self.log()[..process.protocol.host().chain().height().0 as usize];
            installed.iter().all(|Logged { installed, .. }| {
                let kept = process.store.reader().block(installed.height);
                kept.is_some_and(|kept| kept.block.batch == installed.block.batch)
            })
        })
    }

    /// How often a correct host has skipped blocks by starting from a peer's checkpoint.
    pub fn transfers(&self) -> u32 {
        self.checker.transfers
    }

    /// The epochs of the term keys that a break-in would find.
    pub fn term_keys(&self, host: HostId) -> Vec<cordon_ledger::Epoch> {
        self.machine(host).term_keys.iter().map(|(epoch, _)| *epoch).collect()
    }

    /// How many more hosts may lose a disk, if liars and hosts that have not recovered are to number f
    /// at most.
    pub fn faults_to_spare(&self) -> usize {
        let faulty = |&host: &HostId| {
            (self.is_eligible(host) || self.chain().committee().has(host)) && self.is_faulty(host)
        };
        self.plan
            .f()
            .saturating_sub((0..self.homes.len() as u32).map(HostId).filter(faulty).count())
    }

    /// A correct member that says that it is whole is believed, as an operator would believe it.
    pub(crate) fn is_faulty(&self, host: HostId) -> bool {
        self.checker.is_faulty(host, &self.machine(host).disk) && !self.is_whole_member(host)
    }

    /// Whether `host` is a correct member that can know what it has lost, and says that it has all.
    pub(crate) fn is_whole_member(&self, host: HostId) -> bool {
        let looks_whole = |presence: Presence| {
            let is_current = presence.ready && presence.height == self.chain().height();
            is_current && !presence.lost && !presence.copying
        };
        self.is_honest(host)
            && self.chain().committee().has(host)
            && !self.checker.has_lost_its_notes(host)
            && self.host(host).is_some_and(|it| looks_whole(it.status().presence))
    }

    pub(crate) fn home(&self, host: HostId) -> usize {
        self.homes[host.0 as usize].0
    }

    pub(super) fn machine(&self, host: HostId) -> &Machine {
        &self.machines[self.home(host)]
    }
}
