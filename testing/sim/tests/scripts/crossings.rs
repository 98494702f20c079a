//! Signatures that are confirmed while the block that ends their committee or build is being decided.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use cordon_ledger::{BuildId, Command, Epoch};
use cordon_sim::deadlines::{Traitors, Trouble, stream};
use cordon_sim::{Loss, NetworkConditions, sandbox};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::*;

/// How far the members get with the block before their votes are lost.
#[derive(Clone, Copy, Debug)]
enum Stuck {
    Prevoted,
    Locked,
}

fn for_each_case(seeds: u64, run: impl Fn(Stuck, u64) -> Verdict + Sync) -> Verdict {
    let both = |seed| [Stuck::Prevoted, Stuck::Locked].map(|stuck| (stuck, seed));
    (0..seeds).into_par_iter().flat_map_iter(both).try_for_each(|(stuck, seed)| run(stuck, seed))
}

fn stop_at(world: &mut World, stuck: Stuck) {
    match stuck {
        Stuck::Prevoted => world.stop_ordering(),
        Stuck::Locked => world.set_network_conditions(NetworkConditions {
            loses_precommits: true,
            ..NetworkConditions::default()
        }),
    }
}

/// A fleet that is stuck on a handover, its nominees, and the hosts that are on neither committee.
fn handing_over(stuck: Stuck, seed: u64) -> Result<(World, Vec<HostId>, Vec<HostId>), Broken> {
    let mut world = fleet(Plan { eligible: 60, ..Plan::new(7, seed) })?;
    world.command_rotation();
    world.expect("a draw", ms(2000), |world| world.all_have(Height(1)))?;
    stop_at(&mut world, stuck);
    world.run_for(ms(300))?;
    let new = Vec::from_iter(world.chain().nominees().iter().map(|nominee| nominee.host));
    let rest = Vec::from_iter(world.ordinary().into_iter().filter(|host| !new.contains(host)));
    Ok((world, new, rest))
}

/// The old members and the submitters cannot reach the new members after the signature is confirmed, and
/// then crash. By then they are ordinary hosts, of which any number may fail.
#[test]
fn a_signature_confirmed_during_a_handover_outlives_the_old_committee() -> Verdict {
    let runs = AtomicU32::new(0);
    for_each_case(20, |stuck, seed| {
        let (mut world, new, rest) = handing_over(stuck, seed)?;
        // The cut would split a committee that shares a member with the next.
        if world.members().iter().any(|member| new.contains(member)) {
            return Ok(());
        }
        runs.fetch_add(1, Relaxed);
        let (detector, cut, wiped) = (rest[0], rest[rest.len() - 1], rest[rest.len() - 2]);
        world.isolate(&[cut]);
        world.detect(detector, 1);
        world.run_for(ms(1000))?;
        assert!(world.hosts().into_iter().all(|host| host == cut || world.enforces(host, 1)));

        let mut holders = world.members();
        holders.extend(rest.iter().filter(|&&host| world.host(host).unwrap().is_submitting()));
        holders.retain(|host| *host != wiped);
        world.cut(&holders, &new);
        world.set_network_conditions(NetworkConditions::default());
        world.run_for(ms(1000))?;
        assert_eq!(world.chain().committee().epoch(), Epoch(1), "{stuck:?}, seed {seed}");
        holders.iter().for_each(|&host| world.crash(host));
        world.lose_disk(wiped, Loss::Empty, true);
        world.start(wiped)?;
        world.heal();
        world.expect("enforced and ordered", ms(5000), |world| {
            world.is_ready(wiped) && world.all_enforce(1) && world.is_certified(1)
        })
    })?;
    assert!(runs.into_inner() >= 8, "too few committees shared no member");
    Ok(())
}

/// Its reports would be no evidence if the signature crossed a second handover, and the other members refuse them.
#[test]
fn a_member_gives_up_an_inherited_candidate_whose_reporter_has_a_seat() -> Verdict {
    let runs = AtomicU32::new(0);
    (0..12).into_par_iter().try_for_each(|seed| -> Verdict {
        let mut world = fleet(Plan { eligible: 9, others: 0, ..Plan::new(4, seed) })?;
        world.command_rotation();
        world.expect("a draw", ms(2000), |world| world.all_have(Height(1)))?;
        stop_at(&mut world, Stuck::Locked);
        world.run_for(ms(300))?;
        let reporter = world.ordinary().into_iter().find(|&it| world.chain().is_nominee(it));
        world.detect(reporter.expect("a seat changes hands"), 1);
        world.expect("enforced", ms(1000), |world| world.all_enforce(1))?;
        world.set_network_conditions(NetworkConditions::default());
        world.expect("a handover", PATIENCE, |it| it.chain().committee().epoch() > Epoch(0))?;
        if world.is_certified(1) {
            return Ok(());
        }
        runs.fetch_add(1, Relaxed);
        world.stop_ordering();
        world.run_for(ms(3000))?;
        world.set_network_conditions(NetworkConditions::default());
        world.expect("ordered", PATIENCE, |world| world.is_certified(1))?;
        world.expect_evidence(PATIENCE)?;
        for member in world.members() {
            let evidence = world.evidence(member, 1).unwrap();
            assert!(evidence.check_reporters(world.chain()).is_ok(), "seed {seed}, h{member}");
        }
        Ok(())
    })?;
    assert!(runs.into_inner() >= 6, "too few signatures crossed the handover");
    Ok(())
}

/// No copy can be made, so the checker objects if there is both a certificate and a handover.
#[test]
fn members_that_cannot_reach_the_nominees_do_not_both_confirm_and_hand_over() -> Verdict {
    for_each_case(6, |stuck, seed| {
        let (mut world, mut new, rest) = handing_over(stuck, seed)?;
        new.retain(|host| !world.members().contains(host));
        world.cut(&world.hosts(), &new);
        world.detect(rest[0], 1);
        world.run_for(ms(1000))?;
        world.set_network_conditions(NetworkConditions::default());
        world.run_for(ms(1000))?;
        world.heal();
        world.expect("both are done", ms(5000), |world| {
            world.chain().committee().epoch() > Epoch(0) && world.is_certified(1)
        })
    })
}

/// The checker requires each host to enforce the signature as soon as it is ready.
#[test]
fn no_host_is_ready_before_the_new_committee_has_confirmed_what_it_inherited() -> Verdict {
    for_each_case(10, |stuck, seed| {
        let (mut world, new, rest) = handing_over(stuck, seed)?;
        world.detect(rest[0], 1);
        world.expect("enforced", ms(1000), |world| world.all_enforce(1))?;
        // The new members are slow to sync, and so to confirm.
        new.iter().for_each(|&host| world.set_disk(host, cordon_sim::DiskFault::None, ms(600)));
        world.set_network_conditions(NetworkConditions::default());
        world
            .expect("a handover", PATIENCE, |world| world.chain().committee().epoch() > Epoch(0))?;
        world.stop_ordering();
        for host in [rest[1], new[0]] {
            world.lose_disk(host, Loss::Empty, true);
            world.start(host)?;
        }
        world.expect("ready", ms(5000), |world| world.is_ready(rest[1]) && world.is_ready(new[0]))
    })
}

/// Locked members attest nothing, so the nominees must take their copies before they are ready.
#[test]
fn a_handover_that_waits_for_copies_survives_a_power_cut_of_the_whole_fleet() -> Verdict {
    for_each_case(20, |stuck, seed| {
        let (mut world, _, rest) = handing_over(stuck, seed)?;
        world.detect(rest[0], 1);
        world.run_for(ms(20 * seed))?;
        world.hosts().into_iter().for_each(|host| world.cut_power(host));
        world.set_network_conditions(NetworkConditions::default());
        world.start_all()?;
        world.expect("handed over", ms(5000), |world| {
            world.chain().committee().epoch() > Epoch(0) && world.owes_nothing()
        })?;
        catch_up(&mut world, ms(5000))
    })
}

#[test]
fn traitors_with_true_bugs_hold_up_neither_a_rotation_nor_confirmation_during_it() -> Verdict {
    [Traitors::SplittingRounds, Traitors::Rivals].into_par_iter().try_for_each(|traitors| {
        (0..3).into_par_iter().try_for_each(|seed| {
            let run = stream(traitors, Trouble::Handovers, ms(2000), seed)?;
            let worst = run.worst();
            assert!(run.handovers > 0, "{traitors:?}, seed {seed}");
            assert!(worst.confirmed <= ms(1000) && worst.enforced <= ms(2000), "{worst:?}");
            Ok(())
        })
    })
}

/// A fleet with two builds, and the command that would retire the one on which its hosts detect.
fn two_builds(seed: u64) -> Result<(World, Command), Broken> {
    let (mut world, module) = (fleet(Plan::new(7, seed))?, sandbox::module(BuildId(1)));
    world.command(sandbox::addition(module));
    world.expect("it is added", ms(5000), |world| !world.has_commands())?;
    Ok((world, sandbox::retirement(BuildId(0))))
}

/// The checker sees to it that no host stops enforcing the bug, even for one step.
#[test]
fn an_upgrade_does_not_lift_a_signature_that_is_confirmed_during_its_block() -> Verdict {
    for_each_case(12, |stuck, seed| {
        let (mut world, retirement) = two_builds(seed)?;
        stop_at(&mut world, stuck);
        world.command(retirement);
        world.run_for(ms(100))?;
        // The members must know from their disks what they have voted for.
        if seed % 3 == 0 {
            world.members().into_iter().for_each(|member| world.cut_power(member));
            world.start_all()?;
            catch_up(&mut world, ms(5000))?;
        }
        world.detect(detector_on_newest_build(&world), 1);
        world.expect("enforced", ms(1000), |world| world.all_enforce(1))?;
        world.set_network_conditions(NetworkConditions::default());
        world.expect("ordered", ms(3000), |world| world.is_certified(1))?;
        catch_up(&mut world, ms(2000))?;
        let is_upgraded = world.chain().services().live_build(BuildId(0)).is_none();
        assert!(world.all_enforce(1) && (is_upgraded || seed % 3 == 0), "{stuck:?}, seed {seed}");
        Ok(())
    })
}

/// More signatures are confirmed than the retirement's block could hold.
#[test]
fn a_retirement_loses_none_of_the_signatures_that_were_confirmed_before_it() -> Verdict {
    let (mut world, retirement) = two_builds(0)?;
    world.stop_ordering();
    (1..=300).for_each(|bug| world.detect(detector(&world), bug));
    world.expect("enforced", ms(5000), |world| (1..=300).all(|bug| world.all_enforce(bug)))?;
    world.command(retirement);
    (301..=600).for_each(|bug| world.detect(detector(&world), bug));
    world.run_for(ms(2000))?;
    world.set_network_conditions(NetworkConditions::default());
    world.expect("settled", PATIENCE, |world| !world.has_commands() && world.owes_nothing())?;
    catch_up(&mut world, ms(5000))
}

/// Each removal of a member is a handover, and each removal of a reporter spoils candidates. The traitor sends
/// heartbeats and accepts its seats, so every step needs all the other members.
#[test]
fn hosts_leave_one_after_another_amid_outbreaks_and_slow_disks() -> Verdict {
    (0..24).into_par_iter().try_for_each(|seed: u64| {
        let mut rng = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut world = fleet(Plan { eligible: 16, ..Plan::new(4, seed) })?;
        let traitor = world.members()[0];
        world.corrupt(traitor);
        let splits_rounds = seed.is_multiple_of(2);
        world.set_tactics(Tactics { splits_rounds, rivalry: 0.1, ..Tactics::default() });
        world.spare_leavers();
        for host in world.hosts() {
            world.set_disk(host, Default::default(), ms(rng.random_range(1..300)));
        }
        for bug in 1..=8 {
            let mut hosts = if rng.random() { world.members() } else { world.ordinary() };
            hosts.retain(|&host| host != traitor);
            let leaver = *hosts.choose(&mut rng).unwrap();
            world.command(Command::Leave(leaver));
            world.run_for(ms(rng.random_range(0..1000)))?;
            let detector = world.ordinary().into_iter().find(|&host| host != leaver).unwrap();
            world.detect(detector, bug);
            let what = format!("seed {seed}: h{leaver} leaves");
            world.expect(&what, PATIENCE, |world| !world.hosts().contains(&leaver))?;
        }
        world.expect(&format!("seed {seed}: all is ordered"), PATIENCE, World::owes_nothing)
    })
}
