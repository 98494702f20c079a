//! Traitors give padded bugs to just f+1 correct members, and say that they hold them too. Or they give them
//! to every correct member, and never say that they hold them.

use cordon_host::{Input, Message, committee};
use cordon_ledger::{Height, Time};

use crate::adversary::padded_leaders::feed;
use crate::{Broken, Plan, Tactics, World, ms, sandbox};

/// How long a genuine attack with this much `padding` takes to be confirmed, after the traitors have given
/// `fed` correct members `bugs` of this size.
pub(super) fn outbreak(
    fed: usize,
    bugs: u32,
    bytes: usize,
    padding: usize,
) -> Result<Time, Broken> {
    let mut world = World::new(Plan::new(7, 0));
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let members = world.members();
    let (traitors, dupes) = (&members[..2], &members[2..2 + fed]);
    traitors.iter().for_each(|&traitor| world.corrupt(traitor));
    // Silence keeps the others waiting for the members that lack the inputs. If none does, the traitors
    // send heartbeats, so that they seem to lack them, but no seals.
    let (silence, rivalry) = if fed < 5 { (1.0, 0.0) } else { (0.0, 1e-9) };
    world.set_tactics(Tactics { silence, rivalry, ..Tactics::default() });
    for bug in 100..100 + bugs {
        let (height, signatures) = (Height(0), vec![sandbox::signature(bug)]);
        let holds = committee::Holds { height, signatures, wants_answer: false };
        let message = Message::Committee(committee::Message::Holds(holds));
        for &dupe in dupes {
            feed(&mut world, dupe, Time::ZERO, bug, bytes);
            for &from in traitors {
                let claim = Input::Message { from, message: message.clone() };
                world.post(world.home(dupe), ms(1), claim);
            }
        }
        world.run_for(ms(5))?;
    }
    let began = world.now();
    world.detect_padded(world.ordinary()[3], 1, padding);
    world.expect("confirmed", ms(30_000), |world| world.confirmed_at(1).is_some())?;
    Ok(world.now() - began)
}

#[test]
fn padded_bugs_that_all_correct_members_hold_do_not_delay_a_long_exploit() {
    assert!(outbreak(5, 10, 4 << 20, 100 << 10).unwrap() < ms(1000));
}

/// A member cannot tell these traitors from members that lack the inputs, so it must not wait for them.
#[test]
fn nor_one_of_about_their_own_size() {
    assert!(outbreak(5, 20, 8, 300 << 10).unwrap() < ms(1000), "the control");
    assert!(outbreak(5, 20, 1 << 20, 300 << 10).unwrap() < ms(1000));
}

#[test]
fn large_bugs_that_few_members_hold_do_not_delay_another_signature() {
    assert!(outbreak(3, 20, 8, 0).unwrap() < ms(1000), "the control");
    let took = outbreak(3, 20, 4 << 20, 0).unwrap();
    assert!(took < ms(1000), "committee-5: another signature waits for {took:?}");
}

#[test]
fn nor_do_hundreds_of_the_largest_inputs_that_a_service_takes_by_default() {
    let took = outbreak(3, 300, 64 << 10, 0).unwrap();
    assert!(took < ms(1000), "committee-5: another signature waits for {took:?}");
}
