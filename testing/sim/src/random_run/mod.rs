//! One random script. Faults strike during several outbreaks and a rotation. Then the faults end, and
//! the fleet must finish all that it owes, meet the deadlines of a last outbreak, and have the evidence
//! where it belongs.
//!
//! Each seed leaves some kinds of fault out altogether, so that it tests the others more often.

mod ending;
mod faults;
mod hardships;
mod rollouts;

use cordon_host::{committee, intake};
use cordon_ledger::{BuildId, Height, HostId, Time};
use cordon_liars::{BadRelay, Junk, JunkKind, Role, TraitorKind};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use hardships::Hardships;

use crate::network::up_to;
use crate::trace::note;
use crate::{Plan, SimRng, Tactics, Verdict, World, ms, sandbox};

pub const HEIGHTS: Height = Height(5);
/// Seeds from here on have limits so small that every queue fills, and bursts that fill a block.
pub const FIRST_CROWDED_SEED: u64 = 1_000_000_000;
/// Seeds from here on take a checkpoint every few blocks and prune all but the last few, so that a
/// host which is away for a moment needs a state transfer. A quarter of them are crowded.
pub const FIRST_CHECKPOINT_SEED: u64 = 2_000_000_000;
/// Seeds from here on repeat those of the other three ranges, with upgrades that race the outbreaks. Some
/// inputs are large too, unless the seed is crowded.
pub const FIRST_UPGRADE_SEED: u64 = 3_000_000_000;
/// Seeds from here on repeat all those below, with the hardships and the further checks of `hardships.rs`.
pub const FIRST_HARSH_SEED: u64 = 6_000_000_000;
/// Seeds from here on repeat all those below, with replays that can differ.
pub const FIRST_NATIVE_SEED: u64 = 12_000_000_000;
/// Seeds from here on repeat all those below, with several builds, moves and bars in place of any upgrades.
pub const FIRST_ROLLOUT_SEED: u64 = 24_000_000_000;
/// Seeds from here on repeat all those below, with redraws, and with enough datacenters and replacements to need some.
pub const FIRST_REDRAW_SEED: u64 = 48_000_000_000;
/// How long the fleet may take to recover. Rounds that have failed for a long time have long timeouts.
const RECOVERY: Time = Time::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Crash,
    PowerCut,
    Blackout,
    LostDisk,
    FailingDisk,
    Pause,
    Skew,
    Partition,
    OneWayCut,
    NetworkConditions,
    BlindSpots,
    Roster,
    /// Some hosts can reach only the liars, while the committee hands over.
    Stranded,
    /// A quorum stops hearing in the middle of its handover. Hosts then restart, and can reach only
    /// that quorum.
    Overtaken,
    /// Replays and the loads of modules are slow, or fail. Only a harsh seed has this and the next.
    Sandbox,
    NarrowLink,
}

const FAULTS: [Fault; 14] = [
    Fault::Crash,
    Fault::PowerCut,
    Fault::Blackout,
    Fault::LostDisk,
    Fault::FailingDisk,
    Fault::Pause,
    Fault::Skew,
    Fault::Partition,
    Fault::OneWayCut,
    Fault::NetworkConditions,
    Fault::BlindSpots,
    Fault::Roster,
    Fault::Stranded,
    Fault::Overtaken,
];

pub struct RandomRun {
    pub world: World,
    /// How many faults were injected.
    pub faults: u32,
    /// How long the last outbreak took to confirm.
    pub confirmed: Time,
    rng: SimRng,
    /// Decides the changes of membership, apart from the faults. `None` in a run that has none.
    changes: Option<SimRng>,
    /// Decides the upgrades and the large inputs, in a run that has them.
    upgrades: Option<SimRng>,
    /// Decides which builds are added and retired, in a run that has several at once.
    rollouts: Option<SimRng>,
    hardships: Option<Hardships>,
    kinds: Vec<Fault>,
    is_crowded: bool,
    bugs: u32,
    roster_changed: bool,
    stranded: Vec<HostId>,
}

impl RandomRun {
    pub fn new(seats: u8, seed: u64) -> Self {
        let (allows_redraws, seed) = (seed >= FIRST_REDRAW_SEED, seed % FIRST_REDRAW_SEED);
        let rollouts = (seed >= FIRST_ROLLOUT_SEED).then(|| SimRng::seed_from_u64(seed));
        let seed = seed % FIRST_ROLLOUT_SEED;
        let (is_native, seed) = (seed >= FIRST_NATIVE_SEED, seed % FIRST_NATIVE_SEED);
        let mut hardships = (seed >= FIRST_HARSH_SEED).then(|| Hardships::new(seed));
        let seed = seed % FIRST_HARSH_SEED;
        let upgrades = (seed >= FIRST_UPGRADE_SEED).then(|| SimRng::seed_from_u64(seed));
        let seed = seed % FIRST_UPGRADE_SEED;
        let mut rng = SimRng::seed_from_u64(!seed ^ u64::from(seats) << 56);
        let mut plan = Plan { is_native, ..Plan::new(seats, seed) };
        plan.datacenters = rng.random_range(1..=4);
        plan.round_trip = ms(*[2, 20, 80].choose(&mut rng).expect("three"));
        if rng.random_ratio(1, 4) {
            plan.others = plan.f() as u32 + 1;
        }
        if rng.random_ratio(1, 4) {
            plan.rotate_every = ms(rng.random_range(1500..4000));
        }
        if rng.random_ratio(1, 3) {
            plan.replace_after = ms(rng.random_range(1000..3000));
        }
        if allows_redraws {
            let replace_after = ms(rng.random_range(1000..3000));
            plan = Plan { allows_redraws, datacenters: 4, replace_after, ..plan };
        }
        let mut is_crowded = seed >= FIRST_CROWDED_SEED;
        if seed >= FIRST_CHECKPOINT_SEED {
            plan.retention.checkpoint_every = rng.random_range(2..=4);
            plan.retention.history_bytes = rng.random_range(0..=200 * u64::from(seats));
            is_crowded = rng.random_ratio(1, 4);
            // Only a host that is not eligible prunes, so there is one more, which stays honest.
            plan.others += 1;
        }
        if is_crowded {
            plan.limits = small_limits(&mut rng);
        }
        let count = rng.random_range(1..=6);
        let mut kinds = FAULTS.sample(&mut rng, count).copied().collect();
        hardships.iter_mut().for_each(|it| it.adjust(&mut plan, &mut kinds));
        let mut world = World::new(plan);
        world.checks_leases = hardships.is_some();
        Self {
            world,
            faults: 0,
            confirmed: Time::ZERO,
            rng,
            changes: (seed % 3 == 1).then(|| SimRng::seed_from_u64(seed)),
            upgrades,
            rollouts,
            hardships,
            kinds,
            is_crowded,
            bugs: 0,
            roster_changed: false,
            stranded: Vec::new(),
        }
    }

    pub fn run(&mut self) -> Verdict {
        let hardships = self.hardships.as_ref().map(|it| &it.chosen);
        note!(self.world, "{:?}, with {:?} and {hardships:?}", self.world.plan, self.kinds);
        note!(
            self.world,
            "THE FIRST COMMITTEE: {:?}",
            self.world.checker.chain.committee().hosts().collect::<Vec<_>>()
        );
        self.choose_liars();
        self.split_replays();
        self.world.start_all()?;
        self.world.expect("the first start", RECOVERY, |world| world.all_have(Height(0)))?;
        let most = if self.world.plan.seed >= FIRST_CHECKPOINT_SEED { 10 } else { 5 };
        let outbreaks = self.rng.random_range(3..=most);
        let rotation = self.rng.random_range(0..outbreaks);
        for outbreak in 0..outbreaks {
            if outbreak == rotation && self.world.plan.rotate_every > RECOVERY {
                self.world.command_rotation();
            }
            self.change_membership()?;
            match &mut self.rollouts {
                Some(rng) => rollouts::roll(&mut self.world, self.bugs, rng)?,
                None => self.upgrade()?,
            }
            self.outbreaks_with_faults()?;
        }
        self.stranded.clear();
        self.world.machines.iter_mut().for_each(|machine| machine.programs.unseen_bugs.clear());
        self.end_faults()?;
        self.excuse_leavers();
        self.settle()?;
        self.keep_promises()?;
        self.timed_outbreak()?;
        self.reconnect()?;
        if self.world.chain().anchor().height > Height(0) {
            self.rejoin()?;
            self.world.expect_history(RECOVERY)?;
        }
        self.world.expect_evidence(RECOVERY)?;
        self.fall_quiet()?;
        self.leave_nothing_over()
    }

    /// Until the faults end, some of a native run's hosts cannot reproduce some of its first bugs.
    fn split_replays(&mut self) {
        if self.world.plan.is_native {
            let share = self.rng.random_range(0.0..0.5);
            for host in self.world.hosts() {
                let hidden = Vec::from_iter((1..=8).filter(|_| self.rng.random_bool(share)));
                hidden.into_iter().for_each(|bug| self.world.hide_bug(host, bug));
            }
        }
    }

    /// Corrupts up to f eligible hosts, members first, and every host that is not eligible,
    /// except the one that is there to prune.
    fn choose_liars(&mut self) {
        let (world, rng) = (&mut self.world, &mut self.rng);
        let f = world.plan.f();
        let mut hosts = world.hosts();
        hosts.shuffle(rng);
        hosts.sort_by_key(|&host| !world.chain().committee().has(host));
        if world.plan.seed >= FIRST_CHECKPOINT_SEED {
            let pruner = hosts.iter().position(|&host| !world.is_eligible(host));
            hosts.remove(pruner.expect("the plan has one"));
        }
        let traitors = *[0, f - 1, f, f].choose(rng).expect("four");
        let (twins, lab) = (rng.random_ratio(1, 4), rng.random_ratio(1, 4));
        for (nth, host) in hosts.into_iter().enumerate() {
            if nth < traitors || !world.is_eligible(host) {
                match lab {
                    true => world.assign_role(host, role(nth < traitors, rng)),
                    false => world.corrupt(host),
                }
            }
            if nth < traitors && twins {
                world.twin(host);
            }
        }
        if lab {
            return;
        }
        world.set_tactics(Tactics::random(rng));
    }

    /// Starts joins or a change of operators for the faults to interrupt, or cuts hosts off during a
    /// draw.
    fn change_membership(&mut self) -> Verdict {
        let (Some(rng), world) = (&mut self.changes, &mut self.world) else { return Ok(()) };
        match rng.random_range(0..8) {
            0..4 => {
                let (datacenter, uses) = (rng.random_range(0..5), rng.random_range(1..=3));
                let token = world.command_token(
                    datacenter,
                    uses,
                    ms(rng.random_range(100..5000)),
                    rng.random(),
                );
                (0..rng.random_range(1..=4)).for_each(|_| world.join(token));
                world.run_for(up_to(ms(1500), rng))?;
                if rng.random_ratio(1, 4) {
                    world.command_withdrawal(token);
                }
            }
            4..7 => (0..rng.random_range(1..=3)).for_each(|_| world.command_change_of_operators()),
            _ => {
                let mut targets = world.ordinary();
                targets.truncate(rng.random_range(1..=targets.len().max(1)));
                world.isolate(&targets);
                world.command_rotation();
                world.run_for(up_to(ms(10_000), rng))?;
            }
        }
        Ok(())
    }

    /// Adds a build and retires the old one, so that the next outbreaks fall about the retirement's block.
    fn upgrade(&mut self) -> Verdict {
        let (Some(rng), world) = (&mut self.upgrades, &mut self.world) else { return Ok(()) };
        let older = |world: &World| {
            let builds = || world.chain().services().enrolled("toy").map(|it| it.0);
            builds().min().filter(|_| builds().count() > 1)
        };
        if older(world).is_none() && !world.has_commands() {
            let next = BuildId(sandbox::active_signature(world.chain(), 0).build.0 + 1);
            world.command(sandbox::addition(world.plan.module(next)));
            world.run_until(ms(1000), |world| !world.has_commands())?;
        }
        if let Some(build) = older(world) {
            world.command(sandbox::retirement(build));
            // The votes are lost for a while, so that signatures are confirmed during the height.
            if rng.random() {
                world.stop_ordering();
            }
            world.run_for(up_to(world.plan.round_trip, rng))?;
        }
        Ok(())
    }

    /// Starts outbreaks that race each other, and injects faults in the middle of them.
    fn outbreaks_with_faults(&mut self) -> Verdict {
        let burst = match self.is_crowded {
            // This is more than a block holds. It takes long to simulate, so it is rare.
            true if self.world.plan.seats == 4 && self.rng.random_ratio(1, 40) => 300,
            true => 20,
            false => 3,
        };
        for _ in 0..self.rng.random_range(1 + burst / 4 * 3..=burst) {
            self.bugs += 1;
            for _ in 0..self.rng.random_range(1..=2) {
                let detector = self.any_host();
                let is_large = self.upgrades.as_mut().is_some_and(|rng| rng.random_ratio(1, 8));
                let padding =
                    usize::from(is_large && !self.is_crowded) * committee::SMALL_INPUT_BYTES_MAX;
                self.world.detect_padded(detector, self.bugs, padding);
            }
        }
        if self.rng.random_ratio(1, 3) {
            let some = self.some_hosts();
            self.world.release_bug(&some);
        }
        let trip = self.world.plan.round_trip + ms(10);
        for _ in 0..self.rng.random_range(1..=4) {
            self.add_hardships()?;
            let events = 10 * usize::from(self.world.plan.seats).pow(2);
            self.world.run_events(self.rng.random_range(0..events), 2 * trip)?;
            let fault = *self.kinds.choose(&mut self.rng).expect("at least one");
            self.faults += 1;
            self.inject(fault)?;
        }
        let lasts = if self.rng.random_ratio(1, 12) { ms(3500) } else { 4 * trip };
        self.world.run_for(up_to(lasts, &mut self.rng))?;
        self.world.split_twins();
        if self.rng.random_ratio(2, 3) {
            self.end_faults()?;
            let height = self.world.chain().height();
            self.world.run_until(4 * trip, |world| world.chain().height() > height)?;
        }
        Ok(())
    }
}

/// Limits that a few detections will fill. An input here has 8 bytes.
fn small_limits(rng: &mut SimRng) -> (intake::Limits, committee::Limits) {
    let mut few = || rng.random_range(2..10);
    let intake = intake::Limits {
        submissions: few(),
        submission_bytes: 8 * few(),
        jobs: few(),
        job_bytes: 8 * few(),
        jobs_per_sender: few() / 2,
    };
    (intake, committee::Limits { entries: 2 * few(), bytes: 16 * few(), wanted_per_seat: few() })
}

/// Chooses one of the roles that the lab's liars play.
fn role(member: bool, rng: &mut SimRng) -> Role {
    let kind = *JunkKind::EACH.choose(rng).expect("several");
    match rng.random() {
        _ if member => Role::Traitor(*TraitorKind::EACH.choose(rng).expect("several")),
        true => Role::BadRelay(*BadRelay::EACH.choose(rng).expect("several")),
        false => Role::Junk(Junk { kind, rate: 10.0, pending: 4, flood: 0, first_bug: 0, bugs: 2 }),
    }
}
