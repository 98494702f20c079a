//! Disks that fail one at a time, and damage that gathers unseen until the next start.

use cordon_host::Presence;
use cordon_ledger::{Command, LogIndex, Retention};
use cordon_sim::{DiskFault, Loss};

use super::*;

fn presence(world: &World, host: HostId) -> Presence {
    world.host(host).expect("it is running").status().presence
}

/// Whether an operator would think it safe to take the next disk.
fn looks_whole(world: &World, host: HostId) -> bool {
    let presence = presence(world, host);
    presence.ready && !presence.lost
}

/// Cuts every link but those among ordinary hosts, and those from the first of a pair to the second.
fn connect_only(world: &mut World, links: &[(&[HostId], &[HostId])]) {
    world.heal();
    let ordinary = world.ordinary();
    let links = [links, &[(&ordinary, &ordinary)]].concat();
    for from in world.hosts() {
        let mut to = world.hosts();
        to.retain(|to| !links.iter().any(|link| link.0.contains(&from) && link.1.contains(to)));
        world.cut(&[from], &to);
    }
}

/// Restarts `host` where it can reach only `peers` and ordinary hosts. Returns whether it comes to
/// look whole.
fn restart_among(
    world: &mut World,
    host: HostId,
    peers: &[HostId],
    loses_disk: bool,
) -> Result<bool, Broken> {
    match loses_disk {
        true => world.lose_disk(host, Loss::Empty, false),
        false => world.cut_power(host),
    }
    let peers = [peers, &world.ordinary()].concat();
    connect_only(world, &[(&[host], &peers), (&peers, &[host])]);
    world.run_for(ms(500))?;
    world.start(host)?;
    world.run_until(PATIENCE, |world| looks_whole(world, host))
}

/// One member forgets its prevote. Another then forgets its precommit, and hears only from members
/// that look idle. If it took that for a recovery, a third lost disk would fork the log.
#[test]
fn a_member_that_has_forgotten_a_precommit_says_so_and_sits_out_that_height() -> Verdict {
    for loses_disks in [false, true] {
        let world = &mut fleet(Plan::new(4, 1))?;
        outbreak(world, 1)?;
        world.run_for(ms(5000))?;
        let ([a, b, c, d], ordinary) = (world.members().try_into().unwrap(), world.ordinary());

        // Only b gets bug 2. Its prevote reaches a and c.
        world.lose_vouchers();
        connect_only(world, &[(&ordinary, &[b]), (&[b], &ordinary), (&[b], &[a, c])]);
        world.detect(ordinary[0], 2);
        world.lend_voucher(b, 2);
        world.run_for(ms(2000))?;
        world.crash(ordinary[0]);
        assert!(restart_among(world, b, &[a, c], loses_disks)?, "that prevote was not binding");

        // a and c get the bug, and precommit it.
        connect_only(world, &[(&ordinary, &[a, c]), (&[a, c], &ordinary), (&[a, c], &[a, c])]);
        world.detect(ordinary[1], 2);
        [a, c].into_iter().for_each(|member| world.lend_voucher(member, 2));
        world.run_for(ms(2000))?;
        ordinary.iter().for_each(|&host| world.lose_disk(host, Loss::Empty, false));
        ordinary.iter().try_for_each(|&host| world.start(host))?;
        assert_eq!(restart_among(world, a, &[b, d], loses_disks)?, !loses_disks);

        // Without c, no block can be made unless a votes.
        world.heal();
        world.isolate(&[c]);
        world.run_for(ms(3000))?;
        world.detect(ordinary[2], 3);
        world.run_for(ms(10_000))?;
        assert_eq!(world.chain().height() > Height(1), !loses_disks);

        world.heal();
        world.expect("the committee resumes", PATIENCE, |world| world.is_certified(3))?;
        world.expect("a recovers", PATIENCE, |world| looks_whole(world, a))?;
    }
    Ok(())
}

/// Beyond f, waiting for the other members to finish the height would be waiting for ever.
#[test]
fn a_committee_that_loses_its_disks_at_any_step_of_a_commit_resumes() -> Verdict {
    for wiped in [2, 4] {
        for events in (0..).step_by(2) {
            let mut world = fleet(Plan::new(4, 8))?;
            outbreak(&mut world, 1)?;
            world.detect(detector(&world), 2);
            world.run_events(events, PATIENCE)?;
            if world.is_certified(2) {
                break;
            }
            let members = world.members();
            members.iter().for_each(|&host| world.cut_power(host));
            members[..wiped].iter().for_each(|&host| world.lose_disk(host, Loss::Empty, false));
            world.start_all()?;
            world.expect("it is certified", PATIENCE, |world| world.is_certified(2))?;
            let all_look_whole = |world: &World| members.iter().all(|&it| looks_whole(world, it));
            world.expect("every member recovers", PATIENCE, all_look_whole)?;
        }
    }
    Ok(())
}

/// Each member in turn has a failed sync while one block is made, and is restarted. Much later the
/// members lose power. Ordinary hosts are not trusted to keep anything, so here they keep nothing.
#[test]
fn a_restart_after_a_failed_sync_leaves_no_hidden_hole() -> Verdict {
    for restarts in [false, true] {
        let mut world = fleet(Plan::new(4, 1))?;
        for member in world.members() {
            world.set_disk(member, DiskFault::SyncFails, ms(4));
            let bug = world.chain().height().0 as u32 + 1;
            outbreak(&mut world, bug)?;
            world.run_for(ms(1000))?;
            if restarts {
                world.crash(member);
            }
            world.set_disk(member, DiskFault::None, ms(4));
            world.start(member)?;
            world.run_for(ms(60_000))?;
        }
        (5..=6).try_for_each(|bug| outbreak(&mut world, bug))?;
        world.run_for(ms(60_000))?;
        world.members().into_iter().for_each(|host| world.cut_power(host));
        world.ordinary().into_iter().for_each(|host| world.lose_disk(host, Loss::Empty, false));
        world.start_all()?;
        for host in world.members() {
            let height = world.host(host).unwrap().chain().height();
            assert_eq!(height, Height(6), "h{host} on its own disk; restarts: {restarts}");
        }
        catch_up(&mut world, PATIENCE)?;
        outbreak(&mut world, 7)?;
    }
    Ok(())
}

#[test]
fn hosts_that_each_have_a_different_damaged_block_put_the_whole_log_together() -> Verdict {
    for spared in [1, 0] {
        let mut world = fleet(Plan::new(4, 9))?;
        (1..=6).try_for_each(|bug| outbreak(&mut world, bug))?;
        world.run_for(ms(5000))?;
        for (nth, host) in (0..).zip(world.hosts()).skip(spared) {
            world.damage_block(host, Height(1 + nth % 4));
        }
        world.start_all()?;
        catch_up(&mut world, ms(5000))?;
        world.run_for(ms(5000))?;
        outbreak(&mut world, 7)?;
        assert!(world.hosts().into_iter().all(|host| world.has_whole_log(host)));
    }
    Ok(())
}

/// Once the log is pruned, a damaged host starts from its snapshot and copies the old blocks. Here one host
/// lacks the first block, and is the only one that has the second. It never reads its own store for that copy,
/// but the others copy from it, and it from them.
#[test]
fn a_block_that_only_a_damaged_host_has_still_completes_a_pruned_log() -> Verdict {
    for spared in [1, 0] {
        let retention = Retention { checkpoint_every: 4, history_bytes: 2000 };
        let mut world = fleet(Plan { retention, others: 0, eligible: 9, ..Plan::new(4, 12) })?;
        (0..12).try_for_each(|_| rotate(&mut world))?;
        world.run_for(ms(5000))?;
        for (nth, host) in world.hosts().into_iter().enumerate().skip(spared) {
            world.damage_block(host, Height(if nth == 1 { 1 } else { 2 }));
        }
        world.start_all()?;
        let is_whole = |world: &World| world.hosts().into_iter().all(|it| world.has_whole_log(it));
        assert!(world.run_until(ms(60_000), is_whole)?, "spared: {spared}");
    }
    Ok(())
}

/// Each member is wiped as soon as the last looks whole, and ordinary hosts keep nothing.
#[test]
fn a_wiped_member_looks_whole_only_once_it_has_the_evidence_again() -> Verdict {
    let mut world = fleet(Plan::new(4, 10))?;
    outbreak(&mut world, 1)?;
    world.run_for(ms(5000))?;
    for member in world.members() {
        for host in world.ordinary().into_iter().chain([member]) {
            world.lose_disk(host, Loss::Empty, false);
        }
        world.start_all()?;
        world.expect("it recovers", PATIENCE, |world| looks_whole(world, member))?;
        // What it had when it said so must outlast a power cut.
        world.cut_power(member);
        world.start(member)?;
        assert!(world.evidence(member, 1).is_some(), "h{member} lacks the evidence");
        world.expect("it is back", PATIENCE, |world| looks_whole(world, member))?;
    }
    Ok(())
}

/// The log is idle after the handover, so the member has neither voted nor seen a block of its own term.
#[test]
fn a_member_that_is_wiped_before_its_first_block_knows_that_it_has_lost_data() -> Verdict {
    let mut world = fleet(Plan::new(4, 13))?;
    outbreak(&mut world, 1)?;
    let founders = world.members();
    rotate(&mut world)?;
    world.run_for(ms(5000))?;
    let member = world.members().into_iter().find(|it| !founders.contains(it)).expect("one is new");
    world.lose_disk(member, Loss::Empty, false);
    world.start(member)?;
    world.expect("it recovers", PATIENCE, |world| looks_whole(world, member))?;
    assert!(world.evidence(member, 1).is_some(), "h{member} lacks the evidence");
    Ok(())
}

/// A wiped member starts from a checkpoint, and has its evidence long before the blocks that lead to it.
#[test]
fn a_wiped_member_looks_whole_only_once_it_has_the_old_blocks_again() -> Verdict {
    let retention = Retention { checkpoint_every: 4, history_bytes: 2000 };
    let mut world = fleet(Plan { retention, ..Plan::new(4, 12) })?;
    (0..12).try_for_each(|_| rotate(&mut world))?;
    world.run_for(ms(5000))?;
    for member in world.members() {
        for host in world.ordinary().into_iter().chain([member]) {
            world.lose_disk(host, Loss::Empty, false);
        }
        world.start_all()?;
        world.expect("it recovers", PATIENCE, |world| looks_whole(world, member))?;
        world.cut_power(member);
        world.start(member)?;
        assert!(world.has_whole_log(member), "h{member} lacks old blocks");
        world.expect("it is back", PATIENCE, |world| looks_whole(world, member))?;
    }
    Ok(())
}

/// The log before the damage has the signature in force, but the detection is from after it was lifted.
#[test]
fn a_damaged_revocation_does_not_cost_a_later_detection_of_that_bug() -> Verdict {
    for is_damaged in [false, true] {
        let mut world = fleet(Plan::new(4, 11))?;
        outbreak(&mut world, 1)?;
        for command in [Command::Revoke(LogIndex(1)), Command::Allow(LogIndex(1))] {
            world.command(command);
            world.expect("it is in the log", PATIENCE, |world| !world.has_commands())?;
        }
        world.run_for(ms(5000))?;
        let detector = detector(&world);
        world.isolate(&[detector]);
        world.detect(detector, 1);
        world.run_for(ms(1000))?;
        match is_damaged {
            true => world.damage_block(detector, Height(2)),
            false => world.crash(detector),
        }
        world.run_for(ms(5000))?;
        world.heal();
        world.start(detector)?;
        let is_enforced =
            world.run_until(PATIENCE, |world| world.enforces(world.members()[0], 1))?;
        assert!(is_enforced, "damaged: {is_damaged}");
    }
    Ok(())
}

/// A power cut can tear the store of every member, and none of them has then lost anything.
#[test]
fn a_committee_resumes_after_a_power_cut_while_most_ordinary_hosts_are_silent() -> Verdict {
    let mut torn_committees = 0;
    for seed in 0..10 {
        let mut world = fleet(Plan { others: 12, round_trip: ms(2), ..Plan::new(4, seed) })?;
        let (ordinary, members) = (world.ordinary(), world.members());
        ordinary[4..].iter().for_each(|&host| world.crash(host));
        members.iter().for_each(|&host| world.set_disk(host, DiskFault::None, ms(200)));
        for bug in 1..=20 {
            world.detect_padded(ordinary[0], bug, 1000);
            world.run_for(ms(30))?;
        }
        for &host in &members {
            world.cut_power_and_tear(host);
            world.set_disk(host, DiskFault::None, ms(4));
            world.start(host)?;
        }
        let is_torn = |&&host: &&HostId| presence(&world, host).lost;
        torn_committees += u32::from(members.iter().filter(is_torn).count() > 1);
        world.expect("the log goes on", ms(10_000), World::owes_nothing)?;
    }
    assert!(torn_committees >= 2, "{torn_committees}");
    Ok(())
}
