//! A host that reported a bug gets new keys before the log has the signature.

use cordon_sim::Loss;

use super::*;

fn twelve_hosts(seed: u64) -> Result<World, Broken> {
    fleet(Plan { eligible: 12, ..Plan::new(4, seed) })
}

/// A detector's candidate reaches one member alone. The hosts on that side of the cut go down, and
/// the detector is reinstalled. That member then detects the bug itself, when no fault is left.
fn own_detection(seed: u64, has_new_keys: bool) -> Verdict {
    let mut world = twelve_hosts(seed)?;
    let (member, detector) = (world.members()[0], world.ordinary()[0]);
    let island: Vec<HostId> = [member].into_iter().chain(world.ordinary()).collect();
    world.isolate(&island);
    world.detect(detector, 1);
    world.expect("one member has it", PATIENCE, |world| world.has_a_candidate(member, 1))?;
    world.run_for(ms(3000))?;
    island.iter().for_each(|&host| world.crash(host));
    world.lose_disk(detector, Loss::Empty, false);
    world.heal();
    if has_new_keys {
        world.command_rekey(detector);
        world.expect("the command is in the log", PATIENCE, |world| !world.has_commands())?;
    }
    world.start_all()?;
    catch_up(&mut world, PATIENCE)?;
    world.detect(member, 1);
    world.expect("the detection is enforced", PATIENCE, |world| world.all_enforce(1))
}

#[test]
fn a_saved_report_under_an_old_key_does_not_hide_a_members_own_detection() -> Verdict {
    (0..20).try_for_each(|seed| own_detection(seed, false).and_then(|()| own_detection(seed, true)))
}

/// The committee confirms a signature while it is ordering an `Update`. It is then cut off from the
/// witnesses, the fleet loses power, and the detector loses its disk. Returns whether the power
/// failed between the two blocks.
fn power_cut(seed: u64, is_the_detector_updated: bool) -> Result<bool, Broken> {
    let mut world = twelve_hosts(seed)?;
    let ordinary = world.ordinary();
    let detector = ordinary[0];
    world.command_rekey(if is_the_detector_updated { detector } else { ordinary[7] });
    world.run_for(ms(seed))?;
    world.detect(detector, 1);
    world.expect("confirmed", PATIENCE, |world| world.confirmed_at(1).is_some())?;
    world.isolate(&world.members());
    let has_update = |world: &World, it| world.host(it).unwrap().chain().serial() > 0;
    world.expect("updated", PATIENCE, |w| w.members().into_iter().all(|it| has_update(w, it)))?;
    world.run_for(ms(200))?;
    if world.is_certified(1) {
        return Ok(false);
    }
    world.hosts().into_iter().for_each(|host| world.cut_power(host));
    world.lose_disk(detector, Loss::Empty, false);
    world.heal();
    world.start_all()?;
    world.expect("the confirmed signature is in the log", PATIENCE, |it| it.is_certified(1))?;
    Ok(true)
}

#[test]
fn a_saved_report_under_an_old_key_does_not_keep_a_confirmed_signature_out_of_the_log() -> Verdict {
    for is_detector in [false, true] {
        let runs: Result<Vec<_>, _> = (0..100).map(|seed| power_cut(seed, is_detector)).collect();
        assert!(runs?.into_iter().filter(|&counts| counts).count() >= 5, "too few runs count");
    }
    Ok(())
}
