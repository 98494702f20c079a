//! f+1 correct members prevote for a command just before it expires. The traitors keep their own
//! prevotes back, and complete the polka later, when the operator has long given up.

use cordon_host::{Input, Message};
use cordon_ledger::{Batch, Command, Entry, HostId, Phase, Round};

use crate::seals::{KeyName, key};
use crate::{Broken, Plan, Tactics, World, ms};

/// Returns the kinds of the entries that follow, once `in_time` correct members have had the command.
/// The traitors first lead those members through some `rounds`, in which the others hear nothing from them.
fn entries(plan: Plan, in_time: usize, rounds: u32) -> Result<Vec<&'static str>, Broken> {
    let mut world = World::new(Plan { replace_after: ms(3_600_000), ..plan });
    world.start_all()?;
    // Members abstain in round 0 of the fleet's first block, so the attack needs a later one.
    world.command_rotation();
    world.expect("a handover", ms(10_000), |world| world.chain().committee().epoch().0 == 1)?;
    world.run_for(ms(3000))?;
    let (height, before) = (world.chain().height().next(), world.log().len());
    let members = world.members();
    let (traitors, correct) = members.split_at(world.plan.f());
    traitors.iter().for_each(|&traitor| world.corrupt(traitor));
    world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });
    let vote = |world: &mut World, to: &[HostId], round, batch: Option<Batch>| {
        let votes = [Phase::Prevote, Phase::Precommit].map(|it| (Round(round), it, batch.clone()));
        for &traitor in traitors {
            let ballot = world.ballot(traitor, height, &votes);
            world.say(traitor, to, &ballot);
        }
    };

    let mut signed = world.chain().draft(Command::Retire { service: "toy".into() });
    signed.approve(world.chain().fleet().id(), 0, &key(KeyName::Operator(0)), world.now + ms(500));
    world.checker.commands.push(signed.clone());
    let (entry, (early, late)) = (Entry::Command(Box::new(signed)), correct.split_at(in_time));
    world.cut(early, late);
    for &member in early {
        let (from, message) = (HostId::of_operator(0), Message::Submit(entry.clone()));
        world.post(world.home(member), ms(0), Input::Message { from, message });
    }
    for round in 0..rounds {
        vote(&mut world, early, round, None);
        world.run_for(ms(200))?;
    }
    world.run_for(ms(700))?;
    world.heal();
    // The operator's program gives up 5 s after the expiry.
    world.run_for(ms(4000))?;
    vote(&mut world, correct, 0, Batch::select([&entry]));
    world.run_for(ms(5000))?;
    let entries = world.log()[before..].iter().flat_map(|it| it.installed.block.batch.entries());
    Ok(entries.map(Entry::kind).collect())
}

#[test]
fn a_fleet_ends_the_height_before_a_withheld_prevote_can_revive_a_command() {
    for seats in [4, 7, 13] {
        let (plan, f) = (Plan::new(seats, 0), usize::from(seats / 3));
        assert_eq!(entries(plan.clone(), 2 * f + 1, 0).unwrap(), ["retire"], "the control");
        for rounds in [0, 1, 3] {
            assert_eq!(entries(plan.clone(), f + 1, rounds).unwrap(), ["lapse"], "{seats} seats");
        }
    }
}
