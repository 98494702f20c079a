//! Traitors keep a voucher secret for a whole term, and show it when it is about to lapse.

use cordon_ledger::{Epoch, Height, HostId, Time, Voucher};

use crate::adversary::padded_leaders::show_candidate;
use crate::{Broken, NetworkConditions, Plan, Tactics, Verdict, World, ms, sandbox};

/// A fleet in its second term, and the first committee's vouchers for the bugs from 1 on, which no correct host has seen.
fn with_secret_vouchers<const BUGS: usize>(seed: u64) -> Result<(World, [Voucher; BUGS]), Broken> {
    let mut world = World::new(Plan { is_native: true, eligible: 60, ..Plan::new(4, seed) });
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let (members, bugs) = (world.members(), std::array::from_fn(|nth| nth as u32 + 1));
    world.corrupt(members[0]);
    for bug in bugs {
        let racy = sandbox::input(bug, 0);
        for machine in world.machines.iter_mut().filter(|it| !members[2..].contains(&it.host)) {
            machine.programs.unseen_inputs.insert(racy.clone());
        }
        members
            .iter()
            .for_each(|&it| show_candidate(&mut world, it, Time::ZERO, bug, racy.to_vec()));
    }
    world.run_for(ms(11_000))?;
    let vouchers = bugs
        .map(|bug| world.secret_voucher(sandbox::signature(bug)).expect("two members have sealed"));
    world.command_rotation();
    world.expect("a handover", ms(5000), |world| world.chain().committee().epoch() == Epoch(1))?;
    world.run_for(ms(1000))?;
    if world.members().into_iter().all(|it| world.is_honest(it)) {
        world.corrupt(world.members()[0]);
    }
    Ok((world, vouchers))
}

/// Starts the second handover, and returns its nominees.
fn draw(world: &mut World) -> Result<Vec<HostId>, Broken> {
    let next = world.chain().height().next();
    world.command_rotation();
    world.expect("a draw", ms(2000), |world| world.all_have(next))?;
    Ok(world.chain().nominees().iter().map(|nominee| nominee.host).collect())
}

/// The members confirm the bug on a voucher of their own while they are locked on the handover, and then crash.
#[test]
fn an_old_voucher_does_not_pass_for_a_copy_of_a_new_one() -> Verdict {
    for seed in 0..8 {
        let (mut world, [voucher]) = with_secret_vouchers(seed)?;
        let nominees = draw(&mut world)?;
        let stuck = NetworkConditions { loses_precommits: true, ..NetworkConditions::default() };
        world.set_network_conditions(stuck);
        world.run_for(ms(500))?;
        nominees.iter().for_each(|&nominee| world.show_voucher(nominee, voucher.clone()));
        world.run_for(ms(500))?;
        let (new, rest): (Vec<_>, Vec<_>) =
            world.ordinary().into_iter().partition(|it| nominees.contains(it));
        new.iter().for_each(|&nominee| world.hide_bug(nominee, 1));
        world.detect(rest[0], 1);
        world.expect(&format!("seed {seed}: enforced"), ms(1000), |world| world.all_enforce(1))?;
        let mut gone = [world.members(), vec![rest[0]]].concat();
        gone.retain(|it| !nominees.contains(it));
        world.set_network_conditions(NetworkConditions::default());
        let next = world.chain().height().next();
        world.expect("a handover", ms(5000), |world| world.all_have(next))?;
        assert!(!world.is_certified(1), "the set-up");
        gone.iter().for_each(|&host| world.crash(host));
        world
            .expect(&format!("seed {seed}: ordered"), ms(30_000), |world| world.is_certified(1))?;
    }
    Ok(())
}

/// One member gets the voucher just before the draw is in its log, and the others just after.
#[test]
fn an_old_voucher_does_not_make_confirmation_wait_for_the_log() -> Verdict {
    for seed in 0..4 {
        let (mut world, [voucher]) = with_secret_vouchers(seed)?;
        let member = world.members().into_iter().find(|&it| world.is_honest(it)).unwrap();
        let next = world.chain().height().next();
        world.cut(&[member], &world.hosts());
        world.show_voucher(member, voucher);
        world.run_for(ms(300))?;
        let nominees = draw(&mut world)?;
        world.stop_ordering();
        world.heal();
        world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });
        let detector = world.ordinary().into_iter().find(|it| !nominees.contains(it)).unwrap();
        world.detect(detector, 2);
        world.expect(&format!("seed {seed}: enforced"), ms(1000), |world| world.all_enforce(2))?;
        assert_eq!(world.chain().height(), next, "the set-up");
    }
    Ok(())
}

/// One member gets another every 50 ms, so it always has one that the others' batch lacks.
#[test]
fn a_trickle_of_old_vouchers_does_not_put_off_a_handover() -> Verdict {
    let mut judged = 0;
    for seed in 0..12 {
        let (mut world, vouchers) = with_secret_vouchers::<30>(seed)?;
        let member = world.members().into_iter().find(|&it| world.is_honest(it)).unwrap();
        world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });
        // A silent traitor that is drawn again must first be replaced, which takes seconds whatever the vouchers do.
        if !draw(&mut world)?.into_iter().all(|it| world.is_honest(it)) {
            continue;
        }
        judged += 1;
        let has_handed_over = |world: &World| world.chain().committee().epoch() == Epoch(2);
        for voucher in vouchers {
            if !has_handed_over(&world) {
                world.show_voucher(member, voucher);
                world.run_for(ms(50))?;
            }
        }
        assert!(has_handed_over(&world), "seed {seed}");
    }
    assert!(judged >= 4, "the set-up");
    Ok(())
}
