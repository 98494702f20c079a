//! Crowds of liars that imitate the detectors of an outbreak, although every member is correct.

use cordon_host::Message::Intake;
use cordon_host::intake::Message::Offer;
use cordon_host::intake::witnesses;
use cordon_ledger::*;

use super::world::*;
use crate::admission::{DEADLINE, among_false_detectors, candidate};

/// 70% of the hosts lie. `senders` of them each send a false candidate for the signature of the coming
/// outbreak, whose input takes 100 ms to replay, and each has eleven detectors' worth of company.
fn behind_corroborated_junk(senders: usize) -> Time {
    let chain = genesis(4000, HOUR);
    let lies = |host| lies(&chain, host, 70);
    let mut world = World::start(&chain, |host| !lies(host));
    let is_sender = |host: HostId| !host.0.is_multiple_of(3);
    for liar in chain.fleet().hosts().filter(|&host| lies(host) && is_sender(host)).take(senders) {
        let accomplices = witnesses(&chain, liar).filter(|&it| lies(it) && !is_sender(it));
        let reporters = accomplices.take(10).chain([liar]).collect();
        let message = candidate(&chain, 1, input(0, 100, 1000), reporters);
        for to in chain.committee().hosts() {
            world.send(liar, to, Time::ZERO, Intake(Offer(signature(1))));
            world.send(liar, to, Time::ZERO, message.clone());
        }
    }
    world.run(ms(50));
    world.outbreak(&input(1, 100, 1000))
}

#[test]
#[should_panic(expected = "network-6: late behind corroborated junk")]
fn a_crowd_of_liars_that_corroborate_each_other_does_not_make_an_outbreak_late() {
    assert!(behind_corroborated_junk(0) <= DEADLINE, "the control");
    assert!(behind_corroborated_junk(2000) <= DEADLINE, "network-6: late behind corroborated junk");
}

/// A member names 128 hosts, and fewer than ten true detectors are among those that follow any one.
#[test]
#[should_panic(expected = "network-21: late among false detectors")]
fn hundreds_of_liars_who_pose_as_detectors_do_not_make_an_outbreak_late() {
    assert!(among_false_detectors(100, 59) <= DEADLINE, "the control");
    assert!(among_false_detectors(400, 14) <= DEADLINE, "network-21: late among false detectors");
}
