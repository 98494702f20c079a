//! A fleet that outlives the history which its ordinary hosts keep.

use cordon_ledger::{Command, Retention};
use cordon_sim::Loss;

use super::*;

fn pruning_fleet(seed: u64) -> Result<World, Broken> {
    let retention = Retention { checkpoint_every: 4, history_bytes: 2000 };
    fleet(Plan { retention, eligible: 10, others: 4, ..Plan::new(4, seed) })
}

fn age(world: &mut World, terms: u32) -> Verdict {
    (0..terms).try_for_each(|_| rotate(world))?;
    catch_up(world, PATIENCE)?;
    world.run_for(ms(3000))
}

fn never_seated(world: &World) -> HostId {
    world.hosts().into_iter().find(|&host| !world.is_eligible(host)).expect("four are not eligible")
}

#[test]
fn an_ordinary_hosts_disk_stops_growing_and_an_archivists_does_not() -> Verdict {
    let world = &mut pruning_fleet(1)?;
    let (host, archivist) = (never_seated(world), world.chain().archivists()[0]);
    outbreak(world, 1)?;
    age(world, 10)?;
    let young = world.disk_bytes(host);
    age(world, 60)?;
    assert!(world.disk_bytes(host) < 2 * young, "{young}, then {}", world.disk_bytes(host));
    assert!(world.has_whole_log(archivist) && !world.has_whole_log(host));
    world.crash(host);
    world.start(host)?;
    assert_eq!(world.host(host).unwrap().chain().last(), world.chain().last());
    assert_eq!(world.transfers(), 0);
    Ok(())
}

/// A host's first question nearly always reaches the archivists before they have synced the blocks.
#[test]
fn hosts_prune_though_the_archivists_disks_are_slower_than_the_network() -> Verdict {
    let world = &mut pruning_fleet(1)?;
    for archivist in world.chain().archivists().to_vec() {
        world.set_disk(archivist, Default::default(), ms(1000));
    }
    for _ in 0..60 {
        world.command(Command::Observe { service: "toy".into(), only: false });
        world.run_for(ms(4000))?;
    }
    assert!(!world.has_whole_log(never_seated(world)));
    Ok(())
}

#[test]
fn a_host_is_current_within_five_seconds_however_little_it_kept() -> Verdict {
    for (loss, anchors_too) in
        [(None, false), (Some(Loss::Empty), false), (Some(Loss::Empty), true)]
    {
        let world = &mut pruning_fleet(2)?;
        let host = never_seated(world);
        for bug in 1..=3 {
            outbreak(world, bug)?;
            age(world, 3)?;
        }
        world.crash(host);
        loss.into_iter().for_each(|loss| world.lose_disk(host, loss, anchors_too));
        outbreak(world, 4)?;
        age(world, 60)?;
        world.start(host)?;
        catch_up(world, ms(5000))?;
        assert_eq!(world.transfers(), 1);
        outbreak(world, 5)?;
    }
    Ok(())
}

#[test]
fn the_whole_log_outlives_every_one_of_its_first_archivists() -> Verdict {
    let world = &mut pruning_fleet(3)?;
    outbreak(world, 1)?;
    age(world, 12)?;
    let first = world.chain().archivists().to_vec();
    for &host in &first {
        world.command(Command::Leave(host));
        world.expect("it has left", PATIENCE, |world| !world.chain().fleet().has(host))?;
        world.crash(host);
        age(world, 2)?;
        world.expect_history(PATIENCE)?;
    }
    let archivists = world.chain().archivists();
    assert_eq!(archivists.len(), first.len());
    assert!(archivists.iter().all(|&host| world.has_whole_log(host)));
    Ok(())
}

#[test]
fn a_wiped_member_votes_again_and_a_wiped_archivist_copies_the_log() -> Verdict {
    let world = &mut pruning_fleet(4)?;
    age(world, 12)?;
    for (bug, host) in [(1, world.members()[0]), (2, world.chain().archivists()[0])] {
        world.lose_disk(host, Loss::Empty, false);
        world.start(host)?;
        catch_up(world, ms(5000))?;
        let other = world.members().into_iter().find(|&member| member != host).expect("four sit");
        world.crash(other);
        outbreak(world, bug)?;
        world.start(other)?;
        catch_up(world, PATIENCE)?;
        world.expect_history(PATIENCE)?;
    }
    assert_eq!(world.transfers(), 2);
    Ok(())
}

#[test]
fn a_wiped_host_takes_no_checkpoint_from_a_committee_before_its_anchor() -> Verdict {
    let world = &mut pruning_fleet(5)?;
    outbreak(world, 1)?;
    age(world, 12)?;
    let host = never_seated(world);
    let (liars, honest): (Vec<_>, Vec<_>) =
        world.hosts().into_iter().filter(|&it| it != host).partition(|&it| !world.is_eligible(it));
    liars.iter().for_each(|&liar| world.corrupt(liar));
    world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });
    world.offer_false_checkpoint();
    world.lose_disk(host, Loss::Empty, false);
    world.cut(&honest, &[host]);
    world.start(host)?;
    world.run_for(ms(10_000))?;
    assert_eq!(world.host(host).unwrap().chain().height(), Height(0));
    world.heal();
    catch_up(world, ms(5000))
}

/// Replaces the first committee by one that shares no host with it, and ages the fleet until it prunes.
fn unseat_the_archivists(world: &mut World) -> Verdict {
    outbreak(world, 1)?;
    for host in world.chain().archivists().to_vec() {
        world.command_eligibility(host, false);
    }
    world.expect("the commands are saved", PATIENCE, |world| !world.has_commands())?;
    (0..6).try_for_each(|_| age(world, 4))?;
    assert!(world.chain().archivists().iter().all(|host| !world.members().contains(host)));
    Ok(())
}

#[test]
fn the_whole_log_outlives_the_disks_of_all_hosts_but_the_members() -> Verdict {
    let world = &mut pruning_fleet(6)?;
    let pruner = never_seated(world);
    unseat_the_archivists(world)?;
    assert!(!world.has_whole_log(pruner));
    let ordinary = world.ordinary();
    ordinary.iter().for_each(|&host| world.lose_disk(host, Loss::Empty, false));
    assert!(world.members().into_iter().all(|member| world.has_whole_log(member)));
    ordinary.iter().try_for_each(|&host| world.start(host))?;
    catch_up(world, ms(5000))?;
    world.expect_history(PATIENCE)
}

/// The only hosts that can be drawn have pruned the log, and lose power at the moment of the handover.
#[test]
fn a_committee_has_the_whole_log_from_the_moment_that_it_is_seated() -> Verdict {
    let world = &mut pruning_fleet(7)?;
    outbreak(world, 1)?;
    (0..6).try_for_each(|_| age(world, 4))?;
    let (old, new): (Vec<_>, Vec<_>) =
        world.hosts().into_iter().partition(|&host| world.is_eligible(host));
    assert!(new.iter().all(|&host| !world.has_whole_log(host)));
    new.iter().for_each(|&host| world.crash(host));
    new.iter().for_each(|&host| world.command_eligibility(host, true));
    old.iter().for_each(|&host| world.command_eligibility(host, false));
    world.expect("the commands are saved", PATIENCE, |world| !world.has_commands())?;
    new.iter().for_each(|&host| world.crash(host));
    world.command_rotation();
    world.expect("a draw", PATIENCE, |world| !world.chain().nominees().is_empty())?;
    new.iter().try_for_each(|&host| world.start(host))?;
    world.expect("a handover", PATIENCE, |world| new.contains(&world.members()[0]))?;
    new.iter().for_each(|&host| world.cut_power(host));
    new.iter().try_for_each(|&host| world.start(host))?;
    assert!(new.iter().all(|&host| world.has_whole_log(host)));
    Ok(())
}

/// The host's disk is slow, so it is made eligible between its choice to prune and the flush that does it.
#[test]
fn a_newly_eligible_host_does_not_prune_what_it_has_just_found_on_its_disk() -> Verdict {
    let slow = Time::from_secs(100);
    for is_made_eligible in [false, true] {
        let world = &mut pruning_fleet(8)?;
        let host = never_seated(world);
        // The store drops a second copy of a block only if that is from before its snapshot.
        age(world, 3)?;
        world.set_disk(host, Default::default(), slow);
        age(world, 20)?;
        assert!(world.has_whole_log(host), "the flush must be yet to come");
        if is_made_eligible {
            world.command_eligibility(host, true);
        }
        world.run_for(ms(3000))?;
        world.set_disk(host, Default::default(), ms(4));
        world.run_for(slow + ms(5000))?;
        assert_eq!(world.has_whole_log(host), is_made_eligible);
    }
    Ok(())
}
