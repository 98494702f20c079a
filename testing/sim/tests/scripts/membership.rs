//! Hosts that join with tokens, and operators whose keys change.

use cordon_ledger::{Command, Entry};

use super::*;

const HOUR: Time = Time::from_secs(3600);
const FORGERY: Tactics = Tactics { forgery: 1.0, ..EVERY_TACTIC };

fn settle(world: &mut World) -> Verdict {
    world.expect("commands and joins end", PATIENCE, |it| !it.has_commands() && !it.has_joiners())
}

#[test]
fn a_crowd_joins_in_a_few_blocks_and_an_outbreak_meanwhile_keeps_its_deadlines() -> Verdict {
    let mut world = fleet(Plan::new(7, 1))?;
    let (before, token) = (world.hosts().len(), world.command_token(2, 150, HOUR, false));
    settle(&mut world)?;
    (0..150).for_each(|_| world.join(token));
    world.run_for(ms(550))?;
    world.detect(detector(&world), 1);
    world.expect("confirmed", ms(1000), |world| world.is_certified(1))?;
    settle(&mut world)?;
    catch_up(&mut world, ms(5000))?;
    let fleet = world.chain().fleet();
    assert_eq!((fleet.count(), fleet.datacenters(), fleet.positions(2)), (before + 150, 3, 150));
    assert!(world.chain().height() <= Height(8), "it took {} blocks", world.chain().height());
    outbreak(&mut world, 2)
}

#[test]
fn a_token_admits_its_number_of_hosts_and_none_once_it_is_withdrawn_or_expired() -> Verdict {
    let mut world = fleet(Plan::new(7, 2))?;
    world.members()[..2].iter().for_each(|&host| world.corrupt(host));
    world.set_tactics(FORGERY);
    let before = world.hosts().len();
    let tokens = [(3, HOUR), (9, HOUR), (9, ms(8000))];
    let [few, withdrawn, brief] =
        tokens.map(|(uses, lasts)| world.command_token(0, uses, lasts, false));
    let expires = world.now() + ms(8000);
    [few, few, few, few, few, withdrawn, brief].into_iter().for_each(|token| world.join(token));
    settle(&mut world)?;
    assert_eq!(world.hosts().len(), before + 5);
    world.command_withdrawal(withdrawn);
    world.expect("it expires", PATIENCE, |it| it.chain().fleet().tokens().iter().count() == 0)?;
    assert!((expires..expires + ms(2000)).contains(&world.now()), "at {:?}", world.now());
    [few, withdrawn, brief].into_iter().for_each(|token| world.join(token));
    settle(&mut world)?;
    assert_eq!(world.hosts().len(), before + 5);
    Ok(())
}

#[test]
fn wrong_clocks_on_f_members_neither_end_a_token_nor_keep_it_alive() -> Verdict {
    for percent in [10, 1000] {
        let mut world = fleet(Plan::new(7, 3))?;
        world.members()[..2].iter().for_each(|&host| world.set_clock(host, percent));
        world.command_token(0, 1, ms(10_000), false);
        let expires = world.now() + ms(10_000);
        settle(&mut world)?;
        world
            .expect("it expires", PATIENCE, |it| it.chain().fleet().tokens().iter().count() == 0)?;
        assert!((expires..expires + ms(2000)).contains(&world.now()), "at {:?}", world.now());
    }
    Ok(())
}

#[test]
fn only_hosts_whose_token_says_so_are_seated() -> Verdict {
    let mut world = fleet(Plan::new(4, 4))?;
    let founders = world.hosts().len() as u32;
    for eligible in [false, true] {
        let token = world.command_token(1, 6, HOUR, eligible);
        (0..6).for_each(|_| world.join(token));
        settle(&mut world)?;
    }
    let mut seated = Vec::new();
    for _ in 0..8 {
        rotate(&mut world)?;
        seated.extend(world.members().into_iter().filter(|host| host.0 >= founders));
    }
    assert!(!seated.is_empty() && seated.iter().all(|host| host.0 >= founders + 6));
    Ok(())
}

#[test]
fn members_cannot_be_removed_faster_than_their_seats_are_filled() -> Verdict {
    let mut world = fleet(Plan { eligible: 7, others: 9, ..Plan::new(7, 5) })?;
    world.spare_leavers();
    // Nobody can take their seats, and the second command for each would shut it out at once.
    world.members().into_iter().for_each(|host| world.command(Command::Leave(host)));
    world.members().into_iter().for_each(|host| world.command(Command::Expel(host)));
    settle(&mut world)?;
    assert_eq!(world.hosts().len(), 14);
    outbreak(&mut world, 1)
}

#[test]
fn a_repeated_leave_takes_no_vote_from_the_committee() -> Verdict {
    let mut world = fleet(Plan { eligible: 4, others: 6, ..Plan::new(4, 5) })?;
    let [faulty, leaver, ..] = world.members()[..] else { unreachable!("four sit") };
    world.spare_leavers();
    world.crash(faulty);
    (0..2).for_each(|_| world.command(Command::Leave(leaver)));
    world.expect("the commands are saved", PATIENCE, |world| !world.has_commands())?;
    outbreak(&mut world, 1)
}

#[test]
fn correct_members_can_leave_while_f_others_are_silent() -> Verdict {
    let mut world = fleet(Plan { eligible: 20, ..Plan::new(7, 7) })?;
    let members = world.members();
    world.spare_leavers();
    members[..2].iter().for_each(|&host| world.crash(host));
    members[2..].iter().for_each(|&host| world.command(Command::Leave(host)));
    world.expect("they leave", PATIENCE, |world| world.hosts().len() == 15)?;
    catch_up(&mut world, ms(5000))?;
    outbreak(&mut world, 1)
}

#[test]
fn a_member_leaves_soon_after_the_hosts_that_could_take_its_seat_are_back() -> Verdict {
    let mut world = fleet(Plan { eligible: 20, rotate_every: HOUR, ..Plan::new(4, 5) })?;
    let (leaver, others) = (world.members()[0], world.ordinary());
    world.spare_leavers();
    world.isolate(&others);
    world.command(Command::Leave(leaver));
    world.expect("the draws are given up", ms(60_000), |it| it.chain().is_rotation_stalled())?;
    world.heal();
    world.expect("it leaves", ms(30_000), |world| !world.chain().fleet().has(leaver))
}

/// The disk of a member that is leaving will soon be gone, so a copy there is not safe.
#[test]
fn a_member_that_is_leaving_submits_a_detection_but_does_not_call_it_safe() -> Verdict {
    let mut world = fleet(Plan::new(7, 0))?;
    let leaver = world.members()[0];
    world.spare_leavers();
    world.command(Command::Leave(leaver));
    let knows = |world: &World| world.host(leaver).unwrap().chain().fleet().is_leaving(leaver);
    world.expect("it knows", PATIENCE, knows)?;
    world.stop_ordering();
    world.isolate(&[leaver]);
    world.detect(leaver, 1);
    world.run_for(ms(2000))?;
    assert!(world.owes_nothing(), "it answered that the detection was safe");
    world.heal();
    world.expect("enforced", ms(2000), |world| world.all_enforce(1))
}

#[test]
fn evidence_gets_new_evidence_replicas_when_the_founders_have_left() -> Verdict {
    let mut world = fleet(Plan::new(4, 8))?;
    outbreak(&mut world, 1)?;
    let (founders, token) = (world.hosts(), world.command_token(0, 12, HOUR, true));
    (0..12).for_each(|_| world.join(token));
    settle(&mut world)?;
    world.spare_leavers();
    for host in founders {
        world.command(Command::Leave(host));
        world.expect("it leaves", PATIENCE, |world| !world.hosts().contains(&host))?;
        // As `cordon host leave` does.
        catch_up(&mut world, PATIENCE)?;
        world.expect("copies are made", PATIENCE, |world| {
            world.hosts().iter().all(|&host| !world.host(host).unwrap().status().presence.copying)
        })?;
    }
    let evidence_replicas = world.chain().evidence_replicas(cordon_sim::sandbox::signature(1));
    assert!(evidence_replicas.iter().all(|&host| world.evidence(host, 1).is_some()));
    assert!(evidence_replicas.iter().all(|host| world.hosts().contains(host)));
    Ok(())
}

#[test]
fn traitors_with_an_operators_old_key_or_one_of_two_new_ones_can_command_nothing() -> Verdict {
    let mut world = fleet(Plan::new(7, 6))?;
    world.members()[..2].iter().for_each(|&host| world.corrupt(host));
    world.set_tactics(FORGERY);
    for bug in 1..=30 {
        if bug % 5 == 0 {
            world.command_change_of_operators();
        }
        world.detect(detector(&world), bug);
        world.expect("confirmed", PATIENCE, |world| world.is_certified(bug))?;
        settle(&mut world)?;
    }
    rotate(&mut world)?;
    let entries = world.log().iter().flat_map(|logged| logged.installed.block.batch.entries());
    let last = entries.filter_map(Entry::command).next_back().unwrap();
    assert_eq!(world.chain().fleet().operators().signers(last), ["second", "third"]);
    Ok(())
}
