//! Confirmation and ordering, timed under attack: 31 members in 12 datacenters, 80 ms between the
//! farthest, and traitors in the ten seats that are due to lead first.
//!
//! Time here is the network's, the disks' and the protocol's. Checking a seal takes none.

use cordon_host::committee::leaders;
use cordon_ledger::{Height, HostId, Round, Time};
use cordon_liars::{Role, TraitorKind};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::{Broken, NetworkConditions, Plan, Tactics, World, ms};

/// Far longer than ten traitors who lead in a row, and split every round, can hold up ordering.
pub(crate) const PATIENCE: Time = Time::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub enum Traitors {
    Lab(TraitorKind),
    /// They complete polkas at single members, and show them to others at random.
    HiddenPolkas,
    /// They spend true bugs to split every round of ordering: see `adversary/split_rounds.rs`.
    SplittingRounds,
    /// The same, but they show the other members a harmless prevote, until their turn to lead has come.
    SplittingUnseen,
    /// They spend true bugs to split every certificate: see `adversary/confirmations.rs`.
    Rivals,
}

/// The traitors that spend no true bugs of their own, and so cannot hold the log up for long.
pub const TRAITORS: [Traitors; 7] = [
    Traitors::Lab(TraitorKind::Silent),
    Traitors::Lab(TraitorKind::Stall),
    Traitors::Lab(TraitorKind::Slow),
    Traitors::Lab(TraitorKind::Censor),
    Traitors::Lab(TraitorKind::Partial),
    Traitors::Lab(TraitorKind::Equivocate),
    Traitors::HiddenPolkas,
];

/// Every kind of traitor that can be timed.
pub fn all_traitors() -> impl Iterator<Item = Traitors> {
    use Traitors::{Lab, Rivals, SplittingRounds, SplittingUnseen};
    TRAITORS.into_iter().chain([Lab(TraitorKind::Fake), SplittingRounds, SplittingUnseen, Rivals])
}

/// What else happens while honest hosts detect about two bugs a second.
#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    None,
    /// Traitors give this many true bugs a second to different members.
    Stream(u32),
    /// Each rotation is ordered as soon as the last has ended.
    Handovers,
    /// Every vote is lost, so no block is made.
    OrderingStopped,
}

/// How long one detection took to each point.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    /// The first correct host has a certificate.
    pub confirmed: Time,
    /// The last correct host enforces it.
    pub enforced: Time,
    /// The first correct host has it in its log.
    pub ordered: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Run {
    pub waits: Vec<Waits>,
    /// How long honest hosts were detecting bugs, the blocks and handovers made meanwhile, and the
    /// most certificates that any one correct host checked.
    pub lasted: Time,
    pub blocks: usize,
    pub handovers: u64,
    pub certificates: u64,
    /// The round in which each block was decided.
    pub rounds: Vec<Round>,
}

impl Run {
    pub fn worst(&self) -> Waits {
        let most = |of: fn(&Waits) -> Time| self.waits.iter().map(of).max().unwrap_or_default();
        Waits {
            confirmed: most(|waits| waits.confirmed),
            enforced: most(|waits| waits.enforced),
            ordered: most(|waits| waits.ordered),
        }
    }
}

/// Nobody is replaced, so that the last outbreak is as hard as the first.
pub(crate) fn plan(seed: u64) -> Plan {
    Plan { datacenters: 12, replace_after: 60 * PATIENCE, ..Plan::new(31, seed) }
}

pub(crate) fn in_turn(world: &World) -> impl Iterator<Item = HostId> + use<> {
    let members = world.members();
    leaders(world.chain(), Round(0)).into_iter().map(move |seat| members[seat.index()])
}

pub(crate) fn world(traitors: Traitors, plan: Plan) -> Result<World, Broken> {
    let mut world = World::new(plan);
    for host in in_turn(&world).take(world.plan.f()) {
        match traitors {
            Traitors::Lab(traitor_kind) => world.assign_role(host, Role::Traitor(traitor_kind)),
            _ => world.corrupt(host),
        }
    }
    let none = Tactics::default();
    match traitors {
        Traitors::Lab(_) => {}
        Traitors::HiddenPolkas => {
            world.set_tactics(Tactics { silence: 1.0, echo: 0.1, revelation: 0.5, ..none })
        }
        Traitors::SplittingRounds => world.set_tactics(Tactics { splits_rounds: true, ..none }),
        Traitors::SplittingUnseen => {
            world.set_tactics(Tactics { splits_rounds: true, hides_splits: true, ..none })
        }
        Traitors::Rivals => world.set_tactics(Tactics { rivalry: 1.0, ..none }),
    }
    world.start_all()?;
    world.expect("the first start", PATIENCE, |world| world.all_have(Height(0)))?;
    Ok(world)
}

/// Waits for every bug, and returns its times. Bug `n + 1` was detected at `detected[n]`.
fn finish(mut world: World, detected: &[Time]) -> Result<Run, Broken> {
    let honest = world.hosts().into_iter().filter(|&host| world.is_honest(host));
    let checked = honest.filter_map(|host| Some(world.host(host)?.status().certificates_checked));
    let (certificates, blocks) = (checked.max().unwrap_or(0), world.log().len());
    let lasted = world.now() - detected[0];
    let handovers = world.chain().committee().epoch().0;
    let bugs = || (1..).zip(detected);
    world.expect("all are enforced", PATIENCE, |w| bugs().all(|(bug, _)| w.all_enforce(bug)))?;
    world.set_network_conditions(NetworkConditions::default());
    world.expect("all are ordered", PATIENCE, |w| bugs().all(|(bug, _)| w.is_certified(bug)))?;
    let waits = bugs().filter_map(|(bug, &at)| {
        Some(Waits {
            confirmed: world.confirmed_at(bug)? - at,
            enforced: world.last_enforced_at(bug)? - at,
            ordered: world.ordered_at(bug)? - at,
        })
    });
    let rounds = world.log().iter().map(|it| it.installed.block.round).collect();
    Ok(Run { waits: waits.collect(), lasted, blocks, handovers, certificates, rounds })
}

fn detect(world: &mut World, detected: &mut Vec<Time>) {
    detected.push(world.now());
    let detector = *world.ordinary().choose(&mut world.rng).expect("f+1 are honest");
    world.detect(detector, detected.len() as u32);
}

/// Times different true bugs that different hosts detect at one instant.
pub fn bugs_at_once(traitors: Traitors, bugs: u32, seed: u64) -> Result<Run, Broken> {
    let (mut world, mut detected) = (world(traitors, plan(seed))?, Vec::new());
    (0..bugs).for_each(|_| detect(&mut world, &mut detected));
    finish(world, &detected)
}

/// Times one detection, while traitors delay the correct leaders: see `adversary/late_proofs.rs`.
pub fn with_late_proofs(late_proofs: u32, seed: u64) -> Result<Run, Broken> {
    let (mut world, mut detected) = (World::new(plan(seed)), Vec::new());
    let last = in_turn(&world).skip(2 * world.plan.f() + 1).take(world.plan.f());
    last.for_each(|host| world.corrupt(host));
    world.set_tactics(Tactics { silence: 1.0, late_proofs, ..Tactics::default() });
    world.start_all()?;
    world.expect("the first start", PATIENCE, |world| world.all_have(Height(0)))?;
    detect(&mut world, &mut detected);
    finish(world, &detected)
}

/// Honest hosts detect about two bugs a second for as long as it `lasts`, and with `Handovers` until
/// there has been one.
pub fn stream(traitors: Traitors, trouble: Trouble, lasts: Time, seed: u64) -> Result<Run, Broken> {
    let (mut world, mut detected) =
        (world(traitors, plan_for(traitors, trouble, seed))?, Vec::new());
    let (end, never) = (world.now() + lasts, world.now() + lasts + PATIENCE);
    let (mut release_at, mut detection_at) = (never, world.now());
    let awaits_handover = |world: &World| {
        matches!(trouble, Trouble::Handovers) && world.chain().committee().epoch().0 == 0
    };
    match trouble {
        Trouble::Stream(_) | Trouble::Handovers => release_at = world.now(),
        Trouble::OrderingStopped => world.stop_ordering(),
        Trouble::None => {}
    }
    while world.now() < end || (awaits_handover(&world) && world.now() < never) {
        match trouble {
            _ if world.now() < release_at => {}
            Trouble::Stream(per_s) => {
                let count = world.rng.random_range(1..=20);
                let some: Vec<_> = world.members().sample(&mut world.rng, count).copied().collect();
                world.release_bug(&some);
                release_at += ms(1000) / per_s;
            }
            _ => {
                if !world.has_commands() && world.chain().nominees().is_empty() {
                    world.command_rotation();
                }
                release_at += ms(50);
            }
        }
        if detection_at <= world.now() {
            detect(&mut world, &mut detected);
            detection_at += ms(world.rng.random_range(250..750));
            if matches!(traitors, Traitors::SplittingRounds | Traitors::SplittingUnseen) {
                split_first_round(&mut world)?;
            }
        }
        world.run_for(release_at.min(detection_at).saturating_sub(world.now()))?;
    }
    finish(world, &detected)
}

/// Only the sitting members may be drawn, so all ten traitors sit in every term. Silent ones would
/// never accept a seat, and so need others to take their places.
fn plan_for(traitors: Traitors, trouble: Trouble, seed: u64) -> Plan {
    let plan = plan(seed);
    match (trouble, traitors) {
        (_, Traitors::Lab(TraitorKind::Silent) | Traitors::HiddenPolkas) => plan,
        (Trouble::Handovers, _) => Plan { eligible: 31, others: plan.eligible - 31, ..plan },
        _ => plan,
    }
}

/// Half the members get a bug of the traitors' own, at about the same time as the honest one.
fn split_first_round(world: &mut World) -> Result<(), Broken> {
    let half: Vec<_> = world.members().sample(&mut world.rng, 15).copied().collect();
    let lead = ms(world.rng.random_range(0..30));
    world.run_for(lead)?;
    world.release_bug(&half);
    Ok(())
}
