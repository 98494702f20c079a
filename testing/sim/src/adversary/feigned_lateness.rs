//! Traitors answer requests for proofs late, just after one correct member has done so. They then name a
//! true bug that they never prove, and give it to one correct member, from which the rest must fetch it.

use cordon_host::{Message, committee};
use cordon_ledger::{Confirmation, Entry, Height, HostId, Sequence, Time};

use crate::adversary::padded_leaders::feed;
use crate::{Broken, Plan, Tactics, World, ms, sandbox};

/// The seat of the correct member that pauses.
const SLOW: usize = 15;

/// The traitor lists a bug, so that the members ask it for the proof.
fn name(world: &mut World, traitor: HostId, bug: u32) {
    let sequence = Sequence { number: u64::MAX, ..Sequence::default() };
    let signatures = [sandbox::signature(bug)].into();
    let list = Confirmation { sequence, height: world.chain().height(), signatures };
    let message =
        committee::Message::Confirm { list, seal: Default::default(), unreplayed: Vec::new() };
    world.say(traitor, &world.members(), &Message::Committee(message));
}

/// How long a genuine attack takes to be confirmed, a while after one correct member has paused for this long.
/// The traitors give this many `bugs` to the seat `dupe`.
fn outbreak(pause: Time, dupe: usize, bugs: u32) -> Result<Time, Broken> {
    let mut world = World::new(Plan { datacenters: 12, ..Plan::new(31, 0) });
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let members = world.members();
    let (traitors, slow, dupe) = (&members[..10], members[SLOW], members[dupe]);
    traitors.iter().for_each(|&traitor| world.corrupt(traitor));
    world.set_tactics(Tactics { silence: 1.0, ..Tactics::default() });

    // Every member asks each traitor for a fake, until the next block.
    let fakes = Vec::from_iter(traitors.iter().copied().zip(sandbox::FIRST_FAKE..));
    fakes.iter().for_each(|&(traitor, fake)| name(&mut world, traitor, fake));
    world.release_bug(&members);
    world.expect("ordered", ms(5000), |world| world.all_have(Height(1)))?;

    // They ask the slow member for a bug, which they then get from a traitor.
    let lists = world.checker.confirmations.proposed.len();
    let bug = world.release_bug(&[slow]);
    world.expect("listed", ms(1000), |it| it.checker.confirmations.proposed.len() > lists)?;
    world.pause(slow, pause);
    world.run_for(ms(40))?;
    members.iter().for_each(|&member| _ = feed(&mut world, member, Time::ZERO, bug, 8));
    world.expect("ordered", ms(5000), |world| world.all_have(Height(2)))?;

    // Traitors who lead in a row can hold up the log, which would otherwise bring the signature.
    world.stop_ordering();
    for (traitor, fake) in fakes {
        let entry = Entry::Signature(sandbox::signature(fake));
        let answer = committee::Message::Proof(entry, committee::Proof::SelfContained);
        world.say(traitor, &members, &Message::Committee(answer));
    }
    world.run_for(ms(50))?;
    let named = bug + 1..=bug + bugs;
    for bug in named.clone() {
        name(&mut world, traitors[0], bug);
        world.run_for(ms(3))?;
    }
    world.run_for(ms(20))?;
    named.clone().for_each(|_| _ = world.release_bug(&[dupe]));
    world.run_for(ms(50))?;
    named.for_each(|bug| traitors.iter().for_each(|&traitor| name(&mut world, traitor, bug)));
    let began = world.now();
    world.detect(world.ordinary()[0], 1);
    world.expect("confirmed", ms(30_000), |world| world.confirmed_at(1).is_some())?;
    Ok(world.now() - began)
}

#[test]
fn traitors_cannot_turn_a_members_past_pause_into_a_missed_deadline() -> Result<(), Broken> {
    assert!(outbreak(Time::ZERO, SLOW, 1)? < ms(1000), "the control");
    for (dupe, bugs) in [(SLOW, 1), (SLOW + 1, 1), (30, 20)] {
        let took = outbreak(ms(2000), dupe, bugs)?;
        assert!(took < ms(1000), "committee-23: {took:?} when seat {dupe} has {bugs} bugs");
    }
    Ok(())
}
