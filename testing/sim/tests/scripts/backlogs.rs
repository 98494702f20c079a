//! More signatures wait for the log than a block can hold.

use cordon_ledger::{Command, LogIndex};
use cordon_sim::NetworkConditions;
use rayon::prelude::*;

use super::*;

/// The traitors keep `backlog` true bugs waiting. The smaller number fits a block, and is the control.
#[test]
fn a_backlog_of_signatures_does_not_starve_a_revocation() -> Verdict {
    [200, 600].into_par_iter().try_for_each(|backlog| {
        let mut world = fleet(Plan::new(7, 0))?;
        outbreak(&mut world, 1)?;
        let members = world.members();
        members[..2].iter().for_each(|&traitor| world.corrupt(traitor));
        world.set_tactics(Tactics { splits_rounds: true, ..Tactics::default() });
        let began = world.now() + ms(1000);
        while world.chain().serial() == 0 {
            assert!(world.now() < began + ms(8000), "a backlog of {backlog}");
            if world.host(members[2]).unwrap().status().pending < backlog {
                (0..20).for_each(|_| _ = world.release_bug(&members));
            }
            world.run_for(ms(10))?;
            if world.now() == began {
                world.command(Command::Revoke(LogIndex(1)));
            }
        }
        Ok(())
    })
}

/// The most signatures that the detector ever has on a certificate and that its newest certificate lacks.
fn most_unlisted(seed: u64, command: fn(&World) -> Command) -> Result<usize, Broken> {
    const BUGS: u32 = 400;
    let mut world = fleet(Plan { eligible: 20, ..Plan::new(7, seed) })?;
    let detector = detector(&world);
    world.spare_leavers();
    // The command's block is slow, and signatures are confirmed meanwhile.
    world.stop_ordering();
    world.command(command(&world));
    world.run_for(ms(100))?;
    (1..=BUGS).for_each(|bug| world.detect(detector, bug));
    world.expect("enforced", ms(5000), |world| (1..=BUGS).all(|bug| world.all_enforce(bug)))?;
    world.run_for(ms(1000))?;
    world.set_network_conditions(NetworkConditions::default());
    world.expect("the command", ms(5000), |world| world.chain().serial() == 1)?;
    world.detect(detector, BUGS + 1);
    let mut most = 0;
    for _ in 0..1000 {
        world.run_for(ms(1))?;
        let cx = world.host(detector).unwrap().context();
        let newest = &cx.confirmed.newest(cx.chain).unwrap().confirmation;
        if newest.height <= cx.chain.height() {
            let lacking = cx
                .confirmed
                .iter(cx.chain)
                .filter(|&(it, _)| cx.is_confirmed(it) && !newest.contains(it));
            most = most.max(lacking.count());
        }
    }
    world.expect("all are ordered", PATIENCE, World::owes_nothing).map(|()| most)
}

#[test]
fn a_certificate_includes_the_earlier_ones_after_a_host_has_left() -> Verdict {
    let control = |_: &World| Command::Observe { service: "toy".into(), only: false };
    let bystander = |world: &World| Command::Leave(world.ordinary()[12]);
    let witness = |world: &World| {
        let mut witnesses =
            cordon_host::intake::witnesses(world.chain(), detector(world), BuildId(0));
        Command::Leave(witnesses.next().unwrap())
    };
    [control, bystander, witness].into_par_iter().enumerate().try_for_each(|(nth, command)| {
        (0..4).into_par_iter().try_for_each(|seed| {
            assert_eq!(most_unlisted(seed, command)?, 0, "command {nth}, seed {seed}");
            Ok(())
        })
    })
}

#[test]
fn a_bug_that_is_allowed_again_does_not_wait_for_its_earlier_submitter() -> Verdict {
    let mut world = fleet(Plan { others: 40, ..Plan::new(7, 0) })?;
    outbreak(&mut world, 1)?;
    for (serial, command) in (1..).zip([Command::Revoke, Command::Allow]) {
        world.command(command(LogIndex(1)));
        world.expect("the command", PATIENCE, |world| world.chain().serial() == serial)?;
    }
    catch_up(&mut world, PATIENCE)?;
    let detector = detector(&world);
    assert!(!world.enforces(detector, 1), "the control");
    world.detect(detector, 1);
    let has_it = |world: &World, it| world.host(it).unwrap().status().pending > 0;
    world
        .expect("admitted", ms(100), |world| world.members().iter().all(|&it| has_it(world, it)))?;
    world.expect("enforced again", ms(900), |world| world.enforces(detector, 1))
}
