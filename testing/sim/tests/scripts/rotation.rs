//! Draws, handovers and the replacement of members.

use cordon_ledger::{Command, Entry, Epoch};
use cordon_sim::handover::{Restarts, outbreak_at_handover};
use cordon_sim::{Loss, NetworkConditions};

use super::*;

#[test]
fn a_hundred_rotations_are_safe_while_every_host_that_is_not_eligible_lies() -> Verdict {
    let mut world = fleet(Plan { others: 30, datacenters: 3, ..Plan::new(7, 1) })?;
    let liars: Vec<_> = world.hosts().into_iter().filter(|&h| !world.is_eligible(h)).collect();
    liars.iter().chain(&world.members()[..2]).for_each(|&host| world.corrupt(host));
    world.set_tactics(EVERY_TACTIC);
    for bug in 1..=100 {
        world.detect(detector(&world), bug);
        rotate(&mut world)?;
        world.expect("the detection is certified", PATIENCE, |world| world.is_certified(bug))?;
        assert!(world.members().iter().all(|member| !liars.contains(member)));
    }
    catch_up(&mut world, ms(5000))
}

#[test]
fn a_sleeper_follows_a_hundred_rotations_and_refuses_the_history_of_retired_members() -> Verdict {
    let mut world = fleet(Plan { others: 1, ..Plan::new(7, 2) })?;
    let sleeper = world.hosts().into_iter().find(|&host| !world.is_eligible(host)).unwrap();
    let founders = world.members();
    // These two never erase a key. The other founders are broken into long after their term.
    founders[..2].iter().for_each(|&host| world.corrupt(host));
    world.isolate(&[sleeper]);
    (0..100).try_for_each(|_| rotate(&mut world))?;
    world.run_for(ms(1000))?;
    for host in world.hosts().into_iter().filter(|&host| host != sleeper) {
        let never_used = |epoch| epoch == Epoch(0) && !founders.contains(&host);
        assert!(world.term_keys(host).into_iter().all(|e| e == Epoch(100) || never_used(e)));
    }

    world.heal();
    world.offer_other_history(Height(1), sleeper);
    catch_up(&mut world, ms(5000))?;
    let sleeper = world.host(sleeper).unwrap();
    assert!(sleeper.status().forged_blocks > 0);
    assert_eq!(sleeper.chain().last(), world.chain().last());
    Ok(())
}

#[test]
fn an_outbreak_at_any_moment_of_a_handover_meets_its_deadlines() -> Verdict {
    let mut world = fleet(Plan { datacenters: 12, ..Plan::new(31, 3) })?;
    for (bug, delay) in (1..).zip((0..400).step_by(25)) {
        let epoch = world.chain().committee().epoch();
        world.command_rotation();
        world.run_for(ms(delay))?;
        outbreak(&mut world, bug)?;
        world.expect("a handover", PATIENCE, |w| w.chain().committee().epoch() > epoch)?;
        world.run_for(ms(200))?;
    }
    Ok(())
}

#[test]
fn so_does_one_among_traitors_when_the_nominees_have_restarted() -> Verdict {
    for seed in 0..12 {
        let [_, ordered] = outbreak_at_handover(Restarts::Nominees, seed)?;
        assert!(ordered <= ms(1000), "seed {seed} took {ordered:?}");
    }
    Ok(())
}

#[test]
fn a_candidate_survives_a_handover_though_nobody_but_the_old_members_holds_it() -> Verdict {
    let mut inherited = 0;
    for delay in (0..400).step_by(5) {
        let mut world = fleet(Plan { others: 1, datacenters: 4, ..Plan::new(4, delay) })?;
        let source = world.hosts().into_iter().find(|&host| !world.is_eligible(host)).unwrap();
        world.corrupt(source);
        world.command_rotation();
        world.run_for(ms(delay))?;
        // Sent once, with no detector or aggregator to send it again.
        let old = world.members();
        let bug = world.release_bug(&old);
        world.run_until(ms(100), |world| world.chain().committee().epoch() > Epoch(0))?;
        let pending = |&host: &HostId| {
            let status = world.host(host).unwrap().status();
            world.has_a_candidate(host, bug) || status.submitting > 0
        };
        if old.iter().any(pending) && !world.is_certified(bug) {
            inherited += u32::from(world.chain().committee().epoch() > Epoch(0));
            world.expect("it is certified", ms(1000), |world| world.is_certified(bug))?;
        }
    }
    assert!(inherited > 0, "no handover came between admission and agreement");
    Ok(())
}

#[test]
fn the_schedule_rotates_the_committee() -> Verdict {
    let mut world = fleet(Plan { rotate_every: ms(10_000), ..Plan::new(7, 4) })?;
    world.run_for(ms(9000))?;
    assert_eq!(world.chain().height(), Height(0));
    world.run_for(ms(50_000))?;
    assert_eq!(world.chain().committee().epoch(), Epoch(5));
    Ok(())
}

#[test]
fn replacement_changes_only_the_dead_and_the_proved_liars() -> Verdict {
    let mut world = fleet(Plan { replace_after: ms(6000), ..Plan::new(7, 5) })?;
    let before = world.members();
    world.crash(before[0]);
    world.corrupt(before[1]);
    world.set_tactics(Tactics { mutation: 0.5, ..Tactics::default() });
    (1..=10).try_for_each(|bug| outbreak(&mut world, bug))?;
    // Changed votes prove a lie only if two for one step meet. One pair, at one member, must do.
    world.vote_twice(before[1], before[2]);
    world.run_for(ms(20_000))?;
    let after = world.members();
    assert!(!after.contains(&before[0]) && !after.contains(&before[1]));
    assert_eq!((&after[2..], world.chain().draws()), (&before[2..], 0));
    Ok(())
}

#[test]
fn replacement_is_rate_limited_though_each_substitute_lies_at_once() -> Verdict {
    let replace_after = ms(9000);
    // Thirteen seats have five substitutes.
    let mut world = fleet(Plan { replace_after, eligible: 29, ..Plan::new(13, 6) })?;
    world.set_tactics(Tactics { mutation: 0.5, echo: 1.0, ..Tactics::default() });
    let (mut bug, mut seated) = (0, Time::ZERO);
    for epoch in (0..5).map(Epoch) {
        world.corrupt(world.members()[0]);
        while world.chain().committee().epoch() == epoch {
            assert!(world.now() < seated + PATIENCE, "the liar kept its seat");
            bug += 1;
            outbreak(&mut world, bug)?;
        }
        assert!(world.now() >= seated + replace_after / 3);
        let old = world.log().iter().rfind(|logged| logged.installed.committee.epoch() == epoch);
        seated = old.unwrap().at;
    }
    assert_eq!(world.chain().draws(), 0);
    Ok(())
}

#[test]
fn traitors_can_force_no_draw_and_evict_no_correct_member() -> Verdict {
    let mut world = fleet(Plan { replace_after: ms(2000), ..Plan::new(7, 7) })?;
    let before = world.members();
    before[..2].iter().for_each(|&host| world.corrupt(host));
    world.set_tactics(Tactics { forgery: 1.0, ..Tactics::default() });
    (1..=40).try_for_each(|bug| outbreak(&mut world, bug))?;
    for entry in world.log().iter().flat_map(|logged| logged.installed.block.batch.entries()) {
        assert!(!matches!(entry, Entry::Replace { host, .. } if world.is_honest(*host)));
    }
    assert_eq!((&world.members()[2..], world.chain().draws()), (&before[2..], 0));
    Ok(())
}

#[test]
fn hosts_join_leave_and_change_keys() -> Verdict {
    let mut world = fleet(Plan::new(4, 8))?;
    world.set_network_conditions(NetworkConditions { loss: 0.01, ..NetworkConditions::default() });
    let (leaver, rekeyed) = (world.members()[0], world.members()[1]);
    world.command_join(true);
    world.command(Command::Leave(leaver));
    world.command_rekey(rekeyed);
    world.expect("the commands are in the log", PATIENCE, |world| !world.has_commands())?;
    world.expect("the leaver is replaced", PATIENCE, |world| !world.members().contains(&leaver))?;
    catch_up(&mut world, ms(5000))?;
    let joiner = *world.hosts().last().unwrap();
    for (bug, host) in [(1, joiner), (2, rekeyed)] {
        world.detect(host, bug);
        world.expect("its detection is certified", ms(1000), |world| world.is_certified(bug))?;
    }
    (0..20).try_for_each(|_| {
        if world.members().contains(&joiner) { Ok(()) } else { rotate(&mut world) }
    })?;
    assert!(world.members().contains(&joiner));
    outbreak(&mut world, 3)
}

#[test]
fn a_proved_liar_is_not_forgiven_at_another_seats_handover() -> Verdict {
    let mut world = fleet(Plan { replace_after: ms(30_000), ..Plan::new(7, 11) })?;
    let before = world.members();
    world.corrupt(before[1]);
    outbreak(&mut world, 1)?;
    world.vote_twice(before[1], before[2]);
    world.run_for(ms(500))?;
    world.command(Command::Leave(before[0]));
    world.expect("a handover", PATIENCE, |world| !world.members().contains(&before[0]))?;
    assert!(world.members().contains(&before[1]), "it is too early in the term to unseat it");
    world.expect("the liar goes", PATIENCE, |world| !world.members().contains(&before[1]))
}

#[test]
fn no_host_is_ready_on_the_attestation_of_a_committee_that_has_not_seen_its_handover_through()
-> Verdict {
    (0..2).try_for_each(strand_the_old_committee)
}

/// An old and a new member lose their disks. If the old one has kept its seat, both at once would be
/// more than f of the new committee, so `turn` says which.
fn strand_the_old_committee(turn: usize) -> Verdict {
    let mut stranded = 0;
    for delay in (0..200).step_by(5) {
        let mut world = fleet(Plan { eligible: 40, datacenters: 4, ..Plan::new(4, 12) })?;
        let old = world.members();
        world.command_rotation();
        world.expect("a draw", PATIENCE, |world| world.chain().draws() > 0)?;
        world.run_for(ms(delay))?;
        // Three precommit the handover, and only the fourth hears them.
        world.cut(&world.hosts(), &old[1..]);
        world.run_for(ms(1000))?;
        let is_behind = |&host: &HostId| world.host(host).unwrap().chain().height() == Height(1);
        if world.chain().height() != Height(2) || !old[1..].iter().all(is_behind) {
            continue;
        }
        stranded += 1;
        let is_new = |host: &HostId| !old.contains(host);
        let host = world.ordinary().into_iter().rfind(is_new).unwrap();
        let member = world.members().into_iter().find(is_new).unwrap();
        world.detect(host, 1);
        world.expect("the new committee works", PATIENCE, |world| world.is_certified(1))?;
        world.run_for(ms(1000))?;

        // They can talk again but hear no vote, as if one were a traitor that keeps its own back.
        world.heal();
        world.set_network_conditions(NetworkConditions {
            blind_spots: 1.0,
            ..NetworkConditions::default()
        });
        let bystanders = world.ordinary().into_iter().filter(|host| !old.contains(host));
        let seated = [member, old[0]];
        let seated = if world.members().contains(&old[0]) { &seated[turn..=turn] } else { &seated };
        let wiped: Vec<_> = bystanders.take(8).chain([host]).chain(seated.to_vec()).collect();
        world.isolate(&[&old[1..], &wiped].concat());
        wiped.iter().for_each(|&host| world.lose_disk(host, Loss::Empty, true));
        // Every other time, they must also remember their precommits through a power cut.
        if stranded % 2 == 0 {
            old[1..].iter().for_each(|&host| world.cut_power(host));
        }
        world.run_for(ms(100))?;
        world.start_all()?;
        world.run_for(ms(5000))?;
        assert!(wiped.iter().all(|&host| !world.is_ready(host)));
        world.heal();
        world.set_network_conditions(NetworkConditions::default());
        catch_up(&mut world, ms(5000))?;
    }
    assert!(stranded > 1, "too few cuts fell between the prevotes and the precommits");
    Ok(())
}
