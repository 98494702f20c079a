//! A captured input cannot be made again, so its copies must survive handovers, upgrades and lost
//! disks.

use cordon_ledger::{Command, LogIndex, SignatureState};
use cordon_sim::{Loss, sandbox};

use super::*;

#[test]
fn evidence_outlives_the_committee_that_signed_it() -> Verdict {
    let mut world = fleet(Plan { eligible: 30, ..Plan::new(4, 9) })?;
    (1..=3).try_for_each(|bug| outbreak(&mut world, bug))?;
    for _ in 0..3 {
        let old = world.members();
        rotate(&mut world)?;
        world.run_for(PATIENCE)?;
        for host in
            old.into_iter().filter(|host| !world.members().contains(host)).collect::<Vec<_>>()
        {
            world.lose_disk(host, Loss::Empty, true);
            world.start(host)?;
        }
    }
    for (member, bug) in world.members().into_iter().flat_map(|m| (1..=3).map(move |bug| (m, bug)))
    {
        let candidate = world.evidence(member, bug).expect("each member has a copy");
        assert!(candidate.is_sealed(world.chain()) && candidate.reports.len() == 2);
        assert_eq!(cordon_sim::sandbox::replay(&candidate.input), [candidate.signature.bug]);
    }
    Ok(())
}

/// `then` follows one outbreak. After it, every host but the members loses its disk, three times.
fn evidence_outlives(then: impl Fn(&mut World)) -> Verdict {
    let mut world = fleet(Plan { eligible: 30, ..Plan::new(4, 10) })?;
    outbreak(&mut world, 1)?;
    then(&mut world);
    world.expect("the commands are in the log", PATIENCE, |world| !world.has_commands())?;
    for _ in 0..3 {
        rotate(&mut world)?;
        world.run_for(PATIENCE)?;
        for host in world.hosts() {
            if !world.members().contains(&host) {
                world.lose_disk(host, Loss::Empty, true);
                world.start(host)?;
            }
        }
    }
    assert!(world.members().into_iter().all(|member| world.evidence(member, 1).is_some()));
    Ok(())
}

#[test]
fn evidence_outlives_its_build() -> Verdict {
    evidence_outlives(|world| {
        let service = world.chain().services().iter().next().unwrap().0.to_owned();
        world.command(Command::Retire { service });
    })
}

#[test]
fn evidence_outlives_a_revocation_that_was_taken_back() -> Verdict {
    evidence_outlives(|world| {
        world.command(Command::Revoke(LogIndex(1)));
        world.command(Command::Allow(LogIndex(1)));
    })
}

#[test]
fn evidence_outlives_its_reporters_keys() -> Verdict {
    evidence_outlives(|world| {
        let candidate =
            world.members().into_iter().find_map(|host| world.evidence(host, 1)).unwrap();
        world.command_rekey(candidate.reports[0].host);
    })
}

fn holders(world: &World, bug: u32) -> Vec<HostId> {
    world.hosts().into_iter().filter(|&host| world.evidence(host, bug).is_some()).collect()
}

/// Whichever blocks rot, at every host that has the candidate: nobody is left to copy it from.
#[test]
fn evidence_outlives_any_damage_to_the_log() -> Verdict {
    for damaged in 1..1 << 5 {
        let mut world = fleet(Plan { eligible: 30, ..Plan::new(4, 12) })?;
        rotate(&mut world)?;
        outbreak(&mut world, 1)?;
        rotate(&mut world)?;
        world.run_for(ms(10_000))?;
        let before = holders(&world, 1);
        assert_eq!(world.chain().height(), Height(5));
        for &host in &before {
            let heights = (1..=5).filter(|height| damaged >> (height - 1) & 1 == 1);
            heights.for_each(|height| world.damage_block(host, Height(height)));
        }
        for _ in 0..2 {
            world.start_all()?;
            catch_up(&mut world, PATIENCE)?;
            assert_eq!(holders(&world, 1), before, "blocks {damaged:05b}");
            world.run_for(ms(10_000))?;
            before.iter().for_each(|&host| world.cut_power(host));
        }
    }
    Ok(())
}

/// Revokes and allows bug 1, changes the key of one of its reporters, and has it confirmed again.
fn certified_twice(seed: u64) -> Result<World, Broken> {
    let mut world = fleet(Plan { eligible: 30, ..Plan::new(4, seed) })?;
    outbreak(&mut world, 1)?;
    world.run_for(ms(5000))?;
    let candidate = world.evidence(world.members()[0], 1).expect("a member has it");
    world.command(Command::Revoke(LogIndex(1)));
    world.command(Command::Allow(LogIndex(1)));
    world.command_rekey(candidate.reports[0].host);
    world.expect("the commands are in the log", PATIENCE, |world| !world.has_commands())?;
    rotate(&mut world)?;
    catch_up(&mut world, PATIENCE)?;
    world.detect(detector(&world), 1);
    world.expect("it is confirmed again", PATIENCE, |world| {
        matches!(world.chain().signature_state(sandbox::signature(1)), SignatureState::Ordered(_))
    })?;
    assert!(!candidate.is_sealed(world.chain()));
    world.run_for(ms(10_000))?;
    Ok(world)
}

fn assert_only_the_new_candidate_is_kept(world: &World) {
    let holders = holders(world, 1);
    for &host in &holders {
        assert!(world.evidence(host, 1).unwrap().backs_the_log(world.chain()), "h{host}");
    }
    let evidence_replicas = world.chain().evidence_replicas(sandbox::signature(1));
    let has_new = |&host| world.evidence(host, 1).is_some_and(|it| it.is_sealed(world.chain()));
    assert!(world.members().iter().chain(&evidence_replicas).all(has_new));
}

#[test]
fn a_signature_that_is_certified_again_gets_a_new_candidate_which_outlasts_the_old_log() -> Verdict
{
    for seed in 0..8 {
        let mut world = certified_twice(seed)?;
        assert_only_the_new_candidate_is_kept(&world);
        holders(&world, 1).into_iter().for_each(|host| world.damage_block(host, Height(1)));
        world.start_all()?;
        catch_up(&mut world, PATIENCE)?;
        assert_only_the_new_candidate_is_kept(&world);
    }
    Ok(())
}

/// As `docs/operating.md` says to do it, while the evidence replicas lose theirs each time.
#[test]
fn evidence_outlives_every_members_disk_if_each_waits_for_the_last_to_copy() -> Verdict {
    let mut world = fleet(Plan::new(4, 13))?;
    (1..=40).try_for_each(|bug| outbreak(&mut world, bug))?;
    for member in world.members() {
        for host in world.ordinary().into_iter().chain([member]) {
            world.lose_disk(host, Loss::Empty, true);
        }
        world.start_all()?;
        world.expect("it has copied all", PATIENCE, |world| {
            let status = world.host(member).unwrap().status();
            status.presence.ready && status.candidates_missing == 0
        })?;
    }
    assert!((1..=40).all(|bug| world.members().iter().all(|m| holders(&world, bug).contains(m))));
    Ok(())
}

/// A member can also have signed without the candidate, if a power cut tore that and kept its precommit.
#[test]
fn a_retired_member_copies_again_what_its_committee_certified() -> Verdict {
    let mut world = fleet(Plan { eligible: 30, ..Plan::new(4, 14) })?;
    (1..=5).try_for_each(|bug| outbreak(&mut world, bug))?;
    let old = world.members();
    rotate(&mut world)?;
    for host in old {
        world.run_for(ms(5000))?;
        world.lose_disk(host, Loss::Empty, true);
        world.start(host)?;
        world.expect("it has its candidates again", PATIENCE, |world| {
            (1..=5).all(|bug| world.evidence(host, bug).is_some())
        })?;
    }
    Ok(())
}

/// The detector keeps its disk, but that holds no reports.
#[test]
fn a_later_detection_restores_evidence_that_every_host_has_lost() -> Verdict {
    for (seats, seed) in [(4, 15), (7, 16)] {
        let mut world = fleet(Plan::new(seats, seed))?;
        outbreak(&mut world, 1)?;
        world.run_for(ms(5000))?;
        let lost = holders(&world, 1);
        lost.iter().for_each(|&host| world.lose_disk(host, Loss::Empty, true));
        world.start_all()?;
        catch_up(&mut world, PATIENCE)?;
        world.run_for(ms(10_000))?;
        assert_eq!(holders(&world, 1), [], "the control");

        world.crash(world.members()[0]);
        world.detect(detector(&world), 1);
        world.expect("a member has it", PATIENCE, |world| !holders(world, 1).is_empty())?;
        world.start_all()?;
        world.expect("all have it", PATIENCE, |world| holders(world, 1) == lost)?;
        assert_only_the_new_candidate_is_kept(&world);
    }
    Ok(())
}

#[test]
fn a_member_that_cannot_reproduce_some_evidence_keeps_it_and_stops_copying() -> Verdict {
    let mut world = fleet(Plan { is_native: true, ..Plan::new(4, 0) })?;
    let members = world.members();
    world.hide_bug(members[0], 1);
    outbreak(&mut world, 1)?;
    world.run_for(4 * PATIENCE)?;
    let is_copying = |world: &World, host| world.host(host).unwrap().status().presence.copying;
    assert!(!is_copying(&world, members[1]));
    assert!(!is_copying(&world, members[0]), "K23: the member is copying for ever");
    // The checker refuses a cumulative precommit from it, also after a restart.
    outbreak(&mut world, 2)?;
    world.crash(members[0]);
    world.start(members[0])?;
    outbreak(&mut world, 3)?;
    world.run_for(PATIENCE)?;
    assert!(!is_copying(&world, members[0]));

    for host in world.hosts().into_iter().filter(|&it| it != members[0]) {
        world.lose_disk(host, Loss::Empty, true);
    }
    world.start_all()?;
    world.expect("its copy is served", 4 * PATIENCE, |it| it.evidence(members[1], 1).is_some())
}

#[test]
fn no_member_is_copying_once_a_stranded_signature_is_barred() -> Verdict {
    let mut world = fleet(Plan::new(4, 0))?;
    let (host, members) = (detector(&world), world.members());
    world.stop_ordering();
    world.detect(host, 1);
    world.expect("enforced", ms(1000), |world| world.all_enforce(1))?;
    for &host in members.iter().chain([&host]) {
        world.lose_disk(host, Loss::Empty, true);
    }
    world.set_network_conditions(Default::default());
    world.start_all()?;
    world.run_for(PATIENCE)?;
    let copying = |world: &World| {
        members.iter().filter(|&&it| world.host(it).unwrap().status().presence.copying).count()
    };
    assert_eq!(copying(&world), 4, "the control");
    world.command(Command::Bar(sandbox::signature(1)));
    world.run_for(PATIENCE)?;
    assert_eq!(copying(&world), 0, "core-362");
    Ok(())
}
