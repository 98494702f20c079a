//! Signatures that are confirmed and not yet ordered, across all that can happen before their block.

use cordon_ledger::{BuildId, Command, LogIndex, Moved};
use cordon_sim::{DiskFault, Loss, NetworkConditions, sandbox};
use rayon::prelude::*;

use super::*;

/// Ordering is stopped, and every host enforces bugs 1 to `bugs`. Their detector has lost its disk.
fn unordered(seed: u64, bugs: u32) -> Result<World, Broken> {
    let mut world = fleet(Plan::new(7, seed))?;
    world.stop_ordering();
    let detector = detector(&world);
    (1..=bugs).for_each(|bug| world.detect(detector, bug));
    world.expect("enforced", ms(2000), |world| (1..=bugs).all(|bug| world.all_enforce(bug)))?;
    assert_eq!(world.chain().height(), Height(0));
    world.lose_disk(detector, Loss::Empty, true);
    world.start(detector)?;
    Ok(world)
}

fn resume_ordering(world: &mut World) -> Verdict {
    world.set_network_conditions(NetworkConditions::default());
    world.expect("all that is confirmed is ordered", PATIENCE, World::owes_nothing)
}

#[test]
fn a_host_that_comes_back_enforces_it_before_it_is_ready_though_ordering_stands_still() -> Verdict {
    for seed in 0..20 {
        let mut world = unordered(seed, 1)?;
        world.run_for(ms(500))?;
        let [wiped, cut] = [1, 2].map(|nth| world.ordinary()[nth]);
        world.isolate(&[cut]);
        world.detect(detector(&world), 2);
        world.run_for(ms(3000))?;
        for host in [wiped, world.members()[0]] {
            world.lose_disk(host, Loss::Empty, true);
            world.start(host)?;
            world.expect("it is ready", ms(5000), |world| world.is_ready(host))?;
            assert!(world.enforces(host, 1) && world.enforces(host, 2), "seed {seed}");
        }
        world.heal();
        world.expect("the host that was cut off", ms(5000), |world| world.enforces(cut, 2))?;
        resume_ordering(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_host_that_restarts_alone_enforces_it_from_its_own_disk() -> Verdict {
    let mut world = unordered(0, 1)?;
    let host = world.ordinary()[1];
    world.run_for(ms(3000))?;
    world.isolate(&[host]);
    world.crash(host);
    world.start(host)?;
    assert!(world.enforces(host, 1));
    Ok(())
}

/// There are more signatures than a block holds, and more than one sender may have queued.
#[test]
fn a_power_cut_of_the_whole_fleet_loses_none_and_the_log_goes_on() -> Verdict {
    (0..8).into_par_iter().try_for_each(|seed| {
        let mut world = unordered(seed, 300)?;
        world.set_network_conditions(NetworkConditions::default());
        world.run_for(ms(60 * seed))?;
        world.hosts().into_iter().for_each(|host| world.cut_power(host));
        world.stop_ordering();
        world.start_all()?;
        world.expect("enforced", ms(5000), |world| (1..=300).all(|bug| world.all_enforce(bug)))?;
        resume_ordering(&mut world)?;
        catch_up(&mut world, ms(5000))?;
        outbreak(&mut world, 301)
    })
}

#[test]
fn it_reaches_the_log_though_every_member_loses_its_disk_in_turn() -> Verdict {
    (0..8).into_par_iter().try_for_each(|seed| {
        let mut world = unordered(seed, 3)?;
        for member in world.members() {
            world.lose_disk(member, Loss::Empty, false);
            world.lose_copies(member);
            world.start(member)?;
            let has_all = |world: &World| (1..=3).all(|bug| world.has_a_candidate(member, bug));
            world.expect("it copies the evidence", ms(5000), has_all)?;
        }
        world.hosts().into_iter().for_each(|host| world.crash(host));
        world.start_all()?;
        resume_ordering(&mut world)
    })
}

/// The operator follows the manual, and takes the next disk as soon as the last member says that
/// it is ready and lacks no candidate. The power fails at that moment, so only what was synced counts.
/// A hasty operator does not even wait until it is ready.
#[test]
fn a_member_that_lost_its_disk_says_that_it_lacks_the_candidate_until_it_has_synced_it() -> Verdict
{
    (0..16).into_par_iter().try_for_each(|run| {
        let (seed, is_hasty) = (run / 2, run % 2 == 0);
        let mut world = unordered(seed, 3)?;
        world.run_for(ms(500))?;
        for member in world.members() {
            world.lose_disk(member, Loss::Empty, false);
            world.lose_copies(member);
            world.set_disk(member, DiskFault::None, ms(50));
            world.start(member)?;
            let ready_by = world.now() + ms(5000);
            let status = |world: &World| world.host(member).unwrap().status();
            world.expect("it has its seat", ms(5000), |world| status(world).round.is_some())?;
            assert_eq!(status(&world).candidates_missing, 3, "seed {seed}");
            assert!(status(&world).presence.copying, "seed {seed}");
            assert_eq!(world.faults_to_spare(), 1, "seed {seed}: it counts among the f");

            world
                .expect("it lacks none", ms(5000), |world| status(world).candidates_missing == 0)?;
            if !is_hasty {
                let within = ready_by.saturating_sub(world.now()).min(ms(500));
                world.expect("it is ready", within, |world| world.is_ready(member))?;
            }
            assert_eq!(world.faults_to_spare(), 2, "seed {seed}: it has recovered");
            world.cut_power(member);
            world.start(member)?;
            assert!((1..=3).all(|bug| world.has_a_candidate(member, bug)), "seed {seed}");
        }
        resume_ordering(&mut world)
    })
}

/// The old committee confirms a signature while it is certifying its own handover, and then all of
/// it loses power.
#[test]
fn signers_who_have_lost_their_seats_bring_it_to_the_log_after_a_power_cut() -> Verdict {
    let run = |delay: u64| {
        let mut world = fleet(Plan { eligible: 40, ..Plan::new(7, delay) })?;
        let (old, detector) = (world.members(), detector(&world));
        world.command_rotation();
        world.run_for(ms(delay))?;
        world.detect(detector, 1);
        world.expect("confirmed", ms(1000), |world| world.confirmed_at(1).is_some())?;
        let was_overtaken = world.run_until(ms(1000), |w| w.chain().committee().epoch().0 > 0)?
            && !world.is_certified(1);
        old.iter().chain(&world.hosts()).for_each(|&host| world.cut_power(host));
        world.lose_disk(detector, Loss::Empty, true);
        world.start_all()?;
        resume_ordering(&mut world).map(|()| usize::from(was_overtaken))
    };
    let overtaken: Result<usize, _> = (0..80).into_par_iter().map(|nth| run(5 * nth)).sum();
    assert!(overtaken? >= 5, "too few runs had a handover between confirming and ordering");
    Ok(())
}

#[test]
fn an_old_certificate_does_not_bring_back_what_was_revoked() -> Verdict {
    for allowed_again in [false, true] {
        let mut world = fleet(Plan::new(7, 0))?;
        outbreak(&mut world, 1)?;
        let commands = [Command::Revoke(LogIndex(1)), Command::Allow(LogIndex(1))];
        commands.into_iter().take(1 + usize::from(allowed_again)).for_each(|it| world.command(it));
        world.expect("it is revoked", PATIENCE, |world| !world.has_commands())?;
        world.run_for(ms(3000))?;
        // The newest certificate still names it. One host reads that from its disk, and one is sent it.
        let [restarted, wiped] = [0, 1].map(|nth| world.ordinary()[nth]);
        world.crash(restarted);
        world.lose_disk(wiped, Loss::Empty, true);
        world.start_all()?;
        catch_up(&mut world, PATIENCE)?;
        assert!(world.hosts().into_iter().all(|host| !world.enforces(host, 1)));
    }
    Ok(())
}

fn add_a_build(world: &mut World) -> Verdict {
    let module = sandbox::module(BuildId(1));
    world.command(sandbox::addition(module));
    world.expect("it is added", PATIENCE, |world| !world.has_commands())
}

/// The longest that one of ten outbreaks takes to confirm, while bugs from 100 on come every 20 ms if `has_stream`.
fn slowest_outbreak(has_stream: bool, have_moved: bool) -> Result<Time, Broken> {
    let mut world = fleet(Plan::new(7, 0))?;
    outbreak(&mut world, 99)?;
    let from = sandbox::signature(99).bug;
    let moved = (100..450).map(|bug| Moved { from, to: sandbox::signature(bug).bug });
    let (module, moved) = (sandbox::module(BuildId(1)), moved.filter(|_| have_moved).collect());
    world.command(Command::AddBuild { module, moved, is_newest: false });
    world.expect("it is added", PATIENCE, |world| !world.has_commands())?;
    world.run_for(ms(1000))?;
    let (hosts, mut began) = (world.ordinary(), Vec::new());
    for step in 0..350 {
        if has_stream {
            world.detect(hosts[1 + step as usize % 3], 100 + step);
        }
        if step % 35 == 34 {
            world.detect(hosts[0], step / 35);
            began.push((step / 35, world.now()));
        }
        world.run_for(ms(20))?;
    }
    world.expect("the last", PATIENCE, |world| world.is_certified(9))?;
    Ok(began.iter().map(|&(bug, at)| world.confirmed_at(bug).unwrap() - at).max().unwrap())
}

#[test]
fn the_moved_bugs_of_an_upgrade_use_up_none_of_an_outbreak_s_pacing() -> Verdict {
    let alone = slowest_outbreak(false, true)?;
    let [among_new, among_moved] = [slowest_outbreak(true, false)?, slowest_outbreak(true, true)?];
    println!("{alone:?} alone, {among_new:?} among new bugs, {among_moved:?} among moved ones");
    assert!(among_new > alone + ms(150), "the control");
    // It may have to wait for a certificate that is under way.
    assert!(among_moved <= alone + Plan::new(7, 0).round_trip);
    Ok(())
}

#[test]
fn members_take_no_command_that_would_stage_a_build() -> Verdict {
    let mut world = fleet(Plan::new(7, 0))?;
    world.command(Command::Enrol(sandbox::module(BuildId(1))));
    world.run_for(ms(3000))?;
    outbreak(&mut world, 1)?;
    assert!(world.chain().services().build(BuildId(1)).is_none());
    Ok(())
}

fn is_upgraded(world: &World) -> bool {
    world.chain().services().live_build(BuildId(0)).is_none()
}

#[test]
fn a_detection_or_a_confirmation_that_races_an_upgrade_is_carried_to_the_new_build() -> Verdict {
    let run = |seed: u64| {
        let mut world = fleet(Plan::new(7, seed))?;
        add_a_build(&mut world)?;
        let detector = detector_on_newest_build(&world);
        // In the last runs the retirement is slow to be decided, or a confirmation would seldom overtake it.
        let loses_precommits = seed >= 80;
        world.set_network_conditions(NetworkConditions {
            loses_precommits,
            ..NetworkConditions::default()
        });
        world.command(sandbox::retirement(BuildId(0)));
        world.run_for(ms(2 * (seed % 80)))?;
        world.detect(detector, 1);
        if loses_precommits {
            world.expect("confirmed", ms(1000), |world| world.confirmed_at(1).is_some())?;
            world.set_network_conditions(NetworkConditions::default());
        }
        world.run_until(ms(1000), |world| is_upgraded(world) || world.is_certified(1))?;
        if !is_upgraded(&world) {
            // The signature came first, so there is no race.
            return Ok(0);
        }
        let was_confirmed = world.confirmed_at(1).is_some();
        if was_confirmed {
            world.lose_disk(detector, Loss::Empty, true);
        }
        if seed.is_multiple_of(2) {
            world.hosts().into_iter().for_each(|host| world.cut_power(host));
        }
        world.start_all()?;
        world.run_for(ms(5000))?;
        assert!(world.owes_nothing() && (world.all_enforce(1) || !was_confirmed), "seed {seed}");
        Ok(usize::from(was_confirmed))
    };
    let confirmed: Result<usize, Broken> = (0..120).into_par_iter().map(run).sum();
    assert!(confirmed? >= 5, "too few runs had an upgrade between confirming and ordering");
    Ok(())
}

#[test]
fn a_detector_that_was_cut_off_through_an_upgrade_reports_on_the_new_build() -> Verdict {
    for restarts in [false, true] {
        let mut world = fleet(Plan::new(7, 0))?;
        let detector = detector(&world);
        world.isolate(&[detector]);
        world.detect(detector, 1);
        add_a_build(&mut world)?;
        world.command(sandbox::retirement(BuildId(0)));
        world.expect("it is retired", PATIENCE, is_upgraded)?;
        if restarts {
            world.cut_power(detector);
            world.start(detector)?;
        }
        world.heal();
        world.expect("enforced", ms(5000), |world| world.all_enforce(1))?;
    }
    Ok(())
}

#[test]
fn members_say_so_when_work_is_pending_and_the_log_is_not_moving() -> Verdict {
    let mut world = unordered(0, 1)?;
    let stalled = |world: &World| {
        let members = world.members().into_iter().filter_map(|member| world.host(member));
        members.filter(|member| member.status().presence.stalled).count()
    };
    assert_eq!(stalled(&world), 0);
    world.expect("all say so", ms(6000), |world| stalled(world) == 7)?;
    resume_ordering(&mut world)?;
    world.expect("none says so", ms(1000), |world| stalled(world) == 0)
}
