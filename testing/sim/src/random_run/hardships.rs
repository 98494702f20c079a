//! What the seeds from [`super::FIRST_HARSH_SEED`] add to a run. Each seed has some of the hardships.

use cordon_ledger::{Command, HostId, SignatureState, Time};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Fault, RECOVERY, RandomRun};
use crate::network::up_to;
use crate::trace::note;
use crate::{Plan, Promise, SimRng, Verdict, World, ms, sandbox};

/// This many more hosts are eligible, so that as many can leave or cease to be eligible.
const SPARE_HOSTS: u32 = 2;
/// The promised bound for a host that was cut off.
const CATCH_UP: Time = Time::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Hardship {
    /// Signatures are revoked and allowed, and their bugs are detected again.
    Revocations,
    /// Many hosts join, leave, get new keys or change their eligibility.
    RosterChanges,
    /// Detectors hand in their inputs before their hosts are ready.
    EarlyDetections,
    /// Some inputs trip a new bug and an older one.
    TwoBugs,
    /// Most of the fleet lies.
    ManyLiars,
    /// Hosts must fetch modules, and wait for them to load.
    ModuleFiles,
    /// The fault [`Fault::Sandbox`].
    Sandbox,
    /// The fault [`Fault::NarrowLink`].
    NarrowLinks,
}

pub(super) struct Hardships {
    rng: SimRng,
    pub chosen: Vec<Hardship>,
    spare_hosts: u32,
    /// The hosts that the commands now under way may change.
    changing: Vec<HostId>,
    /// The members of the first committee that have been changed.
    changed_founders: Vec<HostId>,
    leavers: Vec<HostId>,
    has_rekeyed: bool,
}

impl Hardships {
    pub fn new(seed: u64) -> Self {
        use Hardship::*;
        let mut rng = SimRng::seed_from_u64(seed);
        let odds = [
            (Revocations, 0.6),
            (RosterChanges, 0.4),
            (EarlyDetections, 0.5),
            (TwoBugs, 0.4),
            (ManyLiars, 0.15),
            (ModuleFiles, 0.5),
            (Sandbox, 0.3),
            (NarrowLinks, 0.2),
        ];
        let chosen = odds.into_iter().filter(|it| rng.random_bool(it.1)).map(|it| it.0).collect();
        let (changing, changed_founders, leavers) = Default::default();
        Self {
            rng,
            chosen,
            spare_hosts: SPARE_HOSTS,
            changing,
            changed_founders,
            leavers,
            has_rekeyed: false,
        }
    }

    pub fn has(&self, hardship: Hardship) -> bool {
        self.chosen.contains(&hardship)
    }

    pub fn adjust(&mut self, plan: &mut Plan, kinds: &mut Vec<Fault>) {
        plan.has_module_files = self.has(Hardship::ModuleFiles);
        if self.has(Hardship::RosterChanges) {
            plan.eligible += SPARE_HOSTS;
            kinds.retain(|&kind| kind != Fault::Roster);
            kinds.extend(kinds.is_empty().then_some(Fault::Crash));
        }
        if self.has(Hardship::ManyLiars) {
            plan.others += self.rng.random_range(plan.eligible..3 * plan.eligible);
        }
        kinds.extend(self.has(Hardship::Sandbox).then_some(Fault::Sandbox));
        kinds.extend(self.has(Hardship::NarrowLinks).then_some(Fault::NarrowLink));
    }

    /// Revokes or allows a signature. Most often it is one that has been revoked before.
    fn revoke_or_allow(&mut self, world: &mut World) {
        let services = world.chain().services();
        let mut known = Vec::from_iter(world.checker.decisions.ever_revoked.iter().copied());
        known.retain(|it| services.live_build(it.build).is_some());
        if known.is_empty() || self.rng.random_ratio(1, 4) {
            known = services.ever_ordered().collect();
        }
        let Some(&signature) = known.choose(&mut self.rng) else { return };
        let index = services.ordered_at(signature).expect("it was ordered");
        if matches!(services.signature_state(signature), SignatureState::Ordered(_)) {
            world.command(Command::Revoke(index));
        }
        if self.rng.random_ratio(3, 4) {
            world.command(Command::Allow(index));
        }
    }

    fn change_roster(&mut self, world: &mut World) {
        if !world.has_commands() {
            self.changing.clear();
        }
        let mut hosts = if self.rng.random() { world.members() } else { world.hosts() };
        hosts.retain(|&host| {
            let is_busy = self.changing.contains(&host) || self.leavers.contains(&host);
            !is_busy && world.is_honest(host) && world.machines[world.home(host)].identity == host
        });
        let Some(&host) = hosts.choose(&mut self.rng) else { return };
        // A host that is far behind finds its way by the first members, as discovery is not simulated.
        if world.genesis_chain.committee().has(host) && !self.changed_founders.contains(&host) {
            if self.changed_founders.len() == world.plan.f() {
                return;
            }
            self.changed_founders.push(host);
        }
        self.changing.push(host);
        match self.rng.random_range(0..5) {
            0 => world.command_join(self.rng.random()),
            1 if !world.is_eligible(host) => world.command_eligibility(host, true),
            1 if self.spare_hosts > 0 => {
                self.spare_hosts -= 1;
                world.command_eligibility(host, false);
            }
            2 if self.spare_hosts > 0 && self.may_remove(world) => {
                self.spare_hosts -= 1;
                self.leavers.push(host);
                world.spare_leavers();
                world.command(Command::Leave(host));
            }
            _ => {
                self.has_rekeyed = true;
                world.command_rekey(host);
            }
        }
    }

    /// The operator's tool removes one host at a time, and only while a quorum has all the evidence.
    fn may_remove(&self, world: &World) -> bool {
        let says_so = |&it: &HostId| !world.is_honest(it) || world.is_whole_member(it);
        !world.has_commands()
            && self.leavers.iter().all(|&host| !world.chain().fleet().has(host))
            && world.members().into_iter().filter(says_so).count() > 2 * world.plan.f()
    }

    /// Has a host detect a bug that was revoked once, or else one of the first `bugs`. Some such hosts
    /// are cut off and then lose power, so that only their disks have the input.
    fn detect_again(&mut self, world: &mut World, bugs: u32) -> Verdict {
        let revoked = world.checker.decisions.ever_revoked.iter().copied();
        let revoked = Vec::from_iter(revoked.map(sandbox::number));
        let any = self.rng.random_range(1..=bugs);
        let bug = revoked.choose(&mut self.rng).copied().filter(|_| self.rng.random_ratio(3, 4));
        let host = *world.hosts().choose(&mut self.rng).expect("a fleet has hosts");
        let (bug, is_alone) = (bug.unwrap_or(any), self.rng.random_ratio(1, 6));
        if is_alone {
            world.isolate(&[host]);
        }
        if self.has(Hardship::TwoBugs) && bug != bugs && self.rng.random() {
            world.detect_both(host, [bugs, bug]);
        } else {
            world.detect(host, bug);
        }
        if !is_alone {
            return Ok(());
        }
        world.run_for(up_to(ms(1000), &mut self.rng))?;
        world.cut_power(host);
        world.start(host)
    }
}

impl RandomRun {
    /// Gives commands and makes detections, for the next fault to fall among.
    pub(super) fn add_hardships(&mut self) -> Verdict {
        let (Some(hardships), world) = (&mut self.hardships, &mut self.world) else {
            return Ok(());
        };
        let trip = world.plan.round_trip + ms(10);
        if hardships.has(Hardship::RosterChanges) && hardships.rng.random_ratio(1, 3) {
            hardships.change_roster(world);
        }
        if hardships.has(Hardship::Revocations) && hardships.rng.random_ratio(1, 2) {
            hardships.revoke_or_allow(world);
            if hardships.rng.random() {
                let patience = up_to(8 * trip + ms(500), &mut hardships.rng);
                world.run_until(patience, |world| !world.has_commands())?;
            }
        }
        world.takes_early_detections = hardships.has(Hardship::EarlyDetections);
        for _ in 0..hardships.rng.random_range(0..3) {
            self.bugs += u32::from(hardships.rng.random_ratio(1, 3));
            hardships.detect_again(world, self.bugs)?;
        }
        Ok(())
    }

    /// If more than f members say that they have lost their disks, they rightly wait for two thirds of
    /// the fleet. So among many liars, a host that has lost its disk is faulty until it says that it has recovered.
    pub(super) fn may_lose_disk(&self, host: HostId) -> bool {
        let world = &self.world;
        let is_within_f = world.faults_to_spare() > 0 || world.is_faulty(host);
        if !self.hardships.as_ref().is_some_and(|it| it.has(Hardship::ManyLiars)) {
            return is_within_f;
        }
        let has_recovered = |host| {
            let presence = world.host(host).map(|it| it.status().presence);
            presence.is_some_and(|it| it.ready && !it.lost)
        };
        let counts = |&it: &HostId| match world.is_honest(it) {
            true => it == host || (world.checker.has_lost_a_disk(it) && !has_recovered(it)),
            false => world.is_eligible(it),
        };
        is_within_f
            && (0..world.homes.len() as u32).map(HostId).filter(counts).count() <= world.plan.f()
    }

    /// It is the operator's tool that waits for a leaver's kept detections, and that is not simulated.
    pub(super) fn excuse_leavers(&mut self) {
        let leavers = self.hardships.iter().flat_map(|it| &it.leavers);
        leavers.for_each(|&host| self.world.checker.excuse(host));
    }

    /// The log must order each accepted detection, even of a signature that it has had before.
    pub(super) fn keep_promises(&mut self) -> Verdict {
        let (Some(_), world) = (&self.hardships, &mut self.world) else { return Ok(()) };
        world.run_until(RECOVERY, |world| world.checker.broken_promise().is_none())?;
        // A host that has missed its own removal says `Kept` 4 s after the detection.
        self.excuse_leavers();
        self.world.checker.broken_promise().map_or(Ok(()), |(host, signature, height)| {
            let bug = sandbox::number(signature);
            let how = format!("h{host} took bug {bug} at #{height}, and no later block has it");
            Err(Promise::Progress.broken(how))
        })
    }

    /// A host is cut off while the log grows, and must have caught up 5 s after it is reconnected.
    pub(super) fn reconnect(&mut self) -> Verdict {
        let Some(hardships) = &mut self.hardships else { return Ok(()) };
        let mut ordinary = self.world.ordinary();
        let host = ordinary.swap_remove(hardships.rng.random_range(0..ordinary.len()));
        if ordinary.len() <= self.world.plan.f() {
            return Ok(());
        }
        let world = &mut self.world;
        world.isolate(&[host]);
        if hardships.rng.random_ratio(1, 3) {
            world.command_rotation();
        }
        for _ in 0..hardships.rng.random_range(1..=6) {
            self.bugs += 1;
            world.detect(*ordinary.choose(&mut hardships.rng).expect("f+1 are left"), self.bugs);
            world.run_for(up_to(ms(1500), &mut hardships.rng))?;
        }
        world.heal();
        let height = world.checker.saved;
        let has_caught_up = |world: &World| {
            let host = world.host(host).expect("it is running");
            host.chain().height() >= height && host.not_ready_because().is_none()
        };
        note!(world, "h{host} must reach #{height}");
        let in_time = world.run_until(CATCH_UP, has_caught_up)?;
        Promise::Deadline
            .holds(in_time, || format!("h{host} is behind 5 s after it was reconnected"))?;
        self.keep_promises()
    }

    /// In the end, hosts enforce only what the log has, and have every module. With no liar and no new
    /// keys, none has taken another for a liar.
    pub(super) fn leave_nothing_over(&mut self) -> Verdict {
        let (Some(hardships), world) = (&self.hardships, &mut self.world) else { return Ok(()) };
        world.expect("all that hosts enforce is in the log", RECOVERY, |world| {
            let honest = world.hosts().into_iter().filter(|&host| world.is_honest(host));
            honest.filter_map(|host| world.host(host)).all(|host| {
                let status = host.status();
                status.unordered == 0 && !status.presence.fetching && status.not_ready.is_none()
            })
        })?;
        let is_blameless = world.hosts().into_iter().all(|host| world.is_honest(host))
            && !hardships.has_rekeyed
            && !self.roster_changed;
        let accuses = |&host: &HostId| {
            let status = world.host(host).map(|it| it.status());
            status.is_some_and(|it| it.counts.bans > 0 || it.forged_blocks > 0)
        };
        let accuser = world.hosts().into_iter().find(accuses).filter(|_| is_blameless);
        Promise::Progress
            .holds(accuser.is_none(), || format!("{accuser:?} has banned a correct host"))
    }
}
