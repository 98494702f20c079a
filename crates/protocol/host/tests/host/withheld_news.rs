//! Liars keep a host that no flood reaches from learning of a signature, though it can reach every correct member.

use cordon_host::Message::Gossip;
use cordon_host::gossip::{self, Pulse};
use cordon_ledger::*;

use crate::known_bugs::world::*;
use crate::pulse_attacks::{record, surrounded};

/// How long the last ordinary host takes after the first host, up to 20 s.
fn last_after_first(world: &mut World) -> Time {
    world.outbreak(&input(1, 1, 100));
    assert!(world.wait_until_confirmed(1, ms(30_000)) < ms(30_000), "nothing was confirmed");
    world.wait(ms(20_000), |it| it.ordinary().into_iter().all(|host| it.enforces(host, 1)))
}

/// Each pulse comes just after the hosts have begun to poll for it, so they have few polls left when there is news.
#[test]
fn liars_that_use_up_a_hosts_polls_do_not_make_it_late() {
    let took = |late_by: Time| {
        let (mut world, traitors) = surrounded(20_000, 200);
        let (victims, mut newest) = (world.ordinary(), 0);
        record(&mut world, move |world, _, _, _, message| {
            if let gossip::Message::Pulse(pulse) = &message
                && pulse.clock() / 500 > newest
                && pulse.beats.iter().all(|(_, beat)| beat.number == 0)
            {
                newest = pulse.clock() / 500;
                for &victim in &victims {
                    world.send(traitors[0], victim, late_by, Gossip(message.clone()));
                }
            }
        });
        world.run(ms(30_000));
        last_after_first(&mut world)
    };
    assert!(took(Time::ZERO) <= ms(1000), "the control, in which no pulse is late");
    for late_by in [300, 360, 440] {
        let took = took(ms(late_by));
        println!("with pulses {late_by} ms late, the last host came {took:?} after the first");
        assert!(took <= ms(1000), "network-41: a host is late, at {took:?}");
    }
}

/// Eight of the ten traitors also vote as correct members would, so the committee goes on confirming without the member that is cut off.
#[test]
fn traitors_and_a_member_that_is_cut_off_keep_no_other_host_from_a_signature() {
    let took = |is_cut_off: bool| {
        let chain = genesis(2000, HOUR);
        let seats = Vec::from_iter(chain.committee().hosts());
        let (inside, outside, member) = (seats[0], seats[1], seats[10]);
        let mut world =
            World::start(&chain, |it| !lies(&chain, it, 95) && it != inside && it != outside);
        let victims = world.ordinary();
        record(&mut world, move |world, _, liar, from, message| {
            if let gossip::Message::Beat(epoch, beat) = message
                && (liar, from) == (inside, member)
            {
                // The first ten seats are the traitors', who seal whatever that member has sealed.
                let pulse = Pulse {
                    epoch,
                    is_full: false,
                    beats: (0..=10).map(|seat| (seat, beat)).collect(),
                };
                let message = Gossip(gossip::Message::Pulse(pulse));
                victims.iter().for_each(|&it| world.send(outside, it, Time::ZERO, message.clone()));
            }
        });
        world.run(ms(10_000));
        world.cut_off.extend([inside, member].into_iter().filter(|_| is_cut_off));
        let took = last_after_first(&mut world);
        assert!(world.ordinary().iter().all(|it| world.hosts[it].not_ready_because().is_none()));
        took
    };
    assert!(took(false) <= ms(1000), "the control, in which no member is cut off");
    let took = took(true);
    println!("the last host came {took:?} after the first");
    assert!(took <= ms(2000), "network-40: a ready host lacks the signature after {took:?}");
}
