//! Inputs that trip their bug on some correct members only, and traitors that help at first and then fall silent.

use cordon_ledger::{Command, Epoch};
use cordon_sim::{Loss, NetworkConditions, sandbox};
use rayon::prelude::*;

use super::*;

/// The bug that splits the members. Bug 2 trips on every host.
const RACY: u32 = 1;

/// A fleet with f traitors that do as correct members would, and `abstainers` correct members that cannot reproduce
/// [`RACY`]. Returns the abstainers too.
fn split(seats: u8, abstainers: usize, seed: u64) -> Result<(World, Vec<HostId>), Broken> {
    let mut world = fleet(Plan {
        is_native: true,
        eligible: 2 * u32::from(seats) + 8,
        ..Plan::new(seats, seed)
    })?;
    let members = world.members();
    let (traitors, correct) = members.split_at(usize::from(seats / 3));
    traitors.iter().for_each(|&traitor| world.corrupt(traitor));
    world.set_tactics(Tactics::default());
    correct[..abstainers].iter().for_each(|&member| world.hide_bug(member, RACY));
    Ok((world, correct[..abstainers].to_vec()))
}

fn silence_traitors(world: &mut World) {
    world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });
}

fn meets_the_deadlines(world: &mut World, bug: u32) -> Verdict {
    world.detect(detector(world), bug);
    let is_confirmed =
        |world: &World| world.members().into_iter().any(|it| world.enforces(it, bug));
    world.expect("confirmed", ms(1000), is_confirmed)?;
    world.expect("enforced and ordered", ms(1000), |world| {
        world.all_enforce(bug) && world.is_certified(bug)
    })
}

/// The traitors fall silent at every moment from before the voucher until after the certificate.
#[test]
fn no_split_of_the_correct_members_holds_up_another_signature_or_a_rotation() -> Verdict {
    let cases = (1..5).flat_map(|abstainers| (0..16).map(move |moment| (abstainers, moment)));
    Vec::from_iter(cases).into_par_iter().try_for_each(|(abstainers, moment)| {
        let (mut world, _) = split(7, abstainers, moment)?;
        world.detect(detector(&world), RACY);
        world.run_for(ms(25 * moment))?;
        silence_traitors(&mut world);
        meets_the_deadlines(&mut world, 2)?;
        world.run_for(ms(2000))?;
        let is_enforced = world
            .hosts()
            .into_iter()
            .any(|host| world.is_honest(host) && world.enforces(host, RACY));
        assert_eq!(is_enforced, world.is_certified(RACY), "{abstainers} abstain, moment {moment}");
        rotate(&mut world)?;
        catch_up(&mut world, ms(5000))?;
        meets_the_deadlines(&mut world, 3)
    })
}

#[test]
fn a_bug_that_fewer_than_2f_plus_1_members_reproduce_is_enforced_nowhere() -> Verdict {
    let (mut world, _) = split(7, 3, 0)?;
    world.detect(detector(&world), RACY);
    world.run_for(ms(30_000))?;
    assert!(world.hosts().into_iter().all(|host| !world.enforces(host, RACY)));
    assert_eq!(world.chain().height(), Height(0));
    Ok(())
}

/// Members stage the candidate at different times, and could keep fetching it back from each other.
#[test]
fn a_candidate_that_gets_no_voucher_is_forgotten_once_nobody_submits_it() -> Verdict {
    let (mut world, _) = split(7, 3, 0)?;
    world.pause(world.members()[6], ms(1200));
    world.detect(detector(&world), RACY);
    world.run_for(ms(2000))?;
    world.ordinary().into_iter().for_each(|host| world.crash(host));
    world.run_for(ms(25_000))?;
    let replays = |world: &World| {
        Vec::from_iter(
            world.members().into_iter().map(|it| world.host(it).unwrap().status().counts.replays),
        )
    };
    let before = replays(&world);
    world.run_for(ms(25_000))?;
    assert_eq!(replays(&world), before);
    Ok(())
}

/// The signature is confirmed with the traitors' help, and cannot be ordered before they fall silent.
fn confirmed_and_abandoned(seats: u8, seed: u64) -> Result<(World, Vec<HostId>), Broken> {
    let (mut world, abstainers) = split(seats, usize::from(seats / 3), seed)?;
    world.stop_ordering();
    world.detect(detector(&world), RACY);
    world.expect("enforced", ms(2000), |world| world.all_enforce(RACY))?;
    silence_traitors(&mut world);
    Ok((world, abstainers))
}

#[test]
fn abstainers_order_a_confirmed_signature_that_the_traitors_have_abandoned() -> Verdict {
    let (mut world, _) = confirmed_and_abandoned(31, 0)?;
    world.set_network_conditions(NetworkConditions::default());
    world.expect("ordered", ms(1000), |world| world.is_certified(RACY))?;
    meets_the_deadlines(&mut world, 2)
}

#[test]
fn a_voucher_outlasts_a_power_cut_and_the_loss_of_every_member_s_data() -> Verdict {
    (0..12).into_par_iter().try_for_each(|seed| {
        let (mut world, _) = confirmed_and_abandoned(7, seed)?;
        for member in world.members() {
            match seed % 2 {
                0 => world.cut_power(member),
                _ => world.lose_disk(member, Loss::Empty, false),
            }
        }
        world.set_network_conditions(NetworkConditions::default());
        world.start_all()?;
        world.expect("ordered", PATIENCE, |world| world.is_certified(RACY))
    })
}

/// No nominee can reproduce the bug unless it is a member too, and a second rotation follows at once.
#[test]
fn a_committee_that_cannot_reproduce_an_inherited_signature_orders_it_and_stays_ready() -> Verdict {
    (0..16).into_par_iter().try_for_each(|seed| {
        let mut world = fleet(Plan { is_native: true, eligible: 60, ..Plan::new(7, seed) })?;
        world.command_rotation();
        world.expect("a draw", ms(2000), |world| world.all_have(Height(1)))?;
        let stuck = NetworkConditions { loses_precommits: true, ..NetworkConditions::default() };
        world.set_network_conditions(stuck);
        world.run_for(ms(500))?;
        let mut others = world.ordinary();
        let nominees = Vec::from_iter(others.extract_if(.., |it| world.chain().is_nominee(*it)));
        nominees.iter().for_each(|&nominee| world.hide_bug(nominee, RACY));
        world.detect(others[0], RACY);
        world.expect("enforced", ms(1000), |world| world.all_enforce(RACY))?;
        world.set_network_conditions(NetworkConditions::default());
        world.expect("a handover", PATIENCE, |it| it.chain().committee().epoch() > Epoch(0))?;
        assert!(!world.is_certified(RACY), "seed {seed}: the handover's block has the signature");
        world.command_rotation();
        world.expect("ordered", ms(3500), |world| world.is_certified(RACY))?;
        world.expect("another", PATIENCE, |it| it.chain().committee().epoch() > Epoch(1))?;
        catch_up(&mut world, ms(5000))?;
        meets_the_deadlines(&mut world, 2)
    })
}

#[test]
fn a_voucher_outlasts_the_removal_of_a_reporter() -> Verdict {
    (0..8).into_par_iter().try_for_each(|seed| {
        let (mut world, _) = split(7, 2, seed)?;
        let reporter = detector(&world);
        let stuck = NetworkConditions { loses_precommits: true, ..NetworkConditions::default() };
        world.set_network_conditions(stuck);
        world.command(Command::Leave(reporter));
        world.run_for(ms(300))?;
        world.detect(reporter, RACY);
        world.expect("enforced", ms(1000), |world| world.all_enforce(RACY))?;
        silence_traitors(&mut world);
        world.set_network_conditions(NetworkConditions::default());
        world.expect("ordered", ms(5000), |world| world.is_certified(RACY))
    })
}

#[test]
fn a_block_that_abstainers_sealed_carries_the_seals_of_members_that_replayed() {
    let (mut world, abstainers) = confirmed_and_abandoned(7, 0).unwrap();
    world.set_network_conditions(NetworkConditions::default());
    world.expect("the control", ms(1000), |world| world.is_certified(RACY)).unwrap();
    let entry = cordon_ledger::Entry::Signature(sandbox::signature(RACY));
    let block = &world.log()[0].installed;
    assert!(block.signers().any(|signer| abstainers.contains(&signer)), "the set-up");
    let mut signers = block.signers_of(&entry).into_iter();
    assert_eq!(signers.len(), 5);
    assert!(
        !signers.any(|signer| abstainers.contains(&signer)),
        "committee-25: a correct signer has not replayed the signature"
    );
}

/// A reporter's removal spoils every candidate, and no witness is left to report again.
#[test]
fn a_signature_that_is_ordered_on_a_voucher_has_evidence() {
    let (mut world, _) = split(7, 0, 0).unwrap();
    let reporter = detector(&world);
    let stuck = NetworkConditions { loses_precommits: true, ..NetworkConditions::default() };
    world.set_network_conditions(stuck);
    world.command(Command::Leave(reporter));
    world.run_for(ms(300)).unwrap();
    world.detect(reporter, RACY);
    world.expect("enforced", ms(1000), |world| world.all_enforce(RACY)).unwrap();
    assert!(world.members().into_iter().all(|it| world.has_a_candidate(it, RACY)), "the control");
    world.ordinary().into_iter().for_each(|host| world.crash(host));
    world.set_network_conditions(NetworkConditions::default());
    world.expect("ordered", ms(5000), |world| world.is_certified(RACY)).unwrap();
    world.start_all().unwrap();
    world.run_for(PATIENCE).unwrap();
    let has_evidence = world.members().into_iter().any(|it| world.evidence(it, RACY).is_some());
    assert!(has_evidence, "committee-26: no member has the evidence");
}

/// Just f+1 correct members reproduce the bug. The traitors complete the voucher only when those have long
/// dropped the candidate and restarted, and the detector is gone.
#[test]
fn a_voucher_that_traitors_have_kept_secret_has_evidence() -> Verdict {
    for rotates in [false, true] {
        let (mut world, abstainers) = split(7, 2, 0)?;
        silence_traitors(&mut world);
        let (reporter, witnesses) = (detector(&world), world.members()[4..].to_vec());
        world.detect(reporter, RACY);
        world.run_for(ms(1000))?;
        world.ordinary().into_iter().for_each(|host| world.lose_disk(host, Loss::Empty, false));
        world.members()[..2].iter().for_each(|&traitor| world.crash(traitor));
        world.run_for(ms(11_000))?;
        world.members().into_iter().for_each(|member| world.cut_power(member));
        world.set_tactics(Tactics::default());
        world.start_all()?;
        world.run_for(ms(2000))?;
        assert!(world.confirmed_at(RACY).is_none(), "the set-up");
        if rotates {
            world.command_rotation();
        }
        assert!(world.reveal_voucher(abstainers[0], sandbox::signature(RACY)));
        world.expect("ordered", ms(5000), |world| world.is_certified(RACY))?;
        world.expect("copied", PATIENCE, |world| {
            witnesses.iter().all(|&host| world.evidence(host, RACY).is_some())
        })?;
    }
    Ok(())
}

#[test]
fn abstainers_go_on_confirming_while_the_log_is_held_up() -> Verdict {
    let (mut world, _) = confirmed_and_abandoned(31, 0)?;
    world.detect(detector(&world), 2);
    world.expect("enforced", ms(1000), |world| world.all_enforce(2))
}
