//! Liars who pass for slow witnesses.

use cordon_host::Message::Intake;
use cordon_host::intake::Message::{Check, Report};
use cordon_host::intake::{aggregators, witnesses};
use cordon_ledger::{BuildId, Digest, Statement, Time};

use crate::known_bugs::world::*;

/// A lone detector's aggregators and first witnesses are silent, apart from one report after each delay.
fn with_late_reports(replay_ms: u16, delays_ms: &'static [u64]) -> Time {
    let chain = genesis(600, HOUR);
    let detector = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let mut liars = aggregators(&chain, detector, signature(1));
    liars.extend(witnesses(&chain, detector, BuildId(0)).take(34));
    let mut world = World::start(&chain, |host| !liars.contains(&host));
    let (fleet, mut delays_ms) = (chain.fleet().id(), delays_ms.iter());
    world.liars = Some(Box::new(move |world, liar, from, message| {
        if let Intake(Check { signature, input }) = message
            && let Some(&delay) = delays_ms.next()
        {
            let report = Statement::Report { signature, input: Digest::of_bytes(&input) };
            let seal = key("identity", liar, 0).seal(fleet, &report);
            world.send(liar, from, ms(delay), Intake(Report { signature, seal }));
        }
    }));
    world.detect(detector, input(1, replay_ms, 1000));
    world.wait_until_confirmed(1, ms(3000))
}

#[test]
fn late_reports_do_not_put_the_search_off_past_the_deadline() {
    assert!(with_late_reports(1, &[]) <= ms(1000), "the control, in which all are silent");
    let took = with_late_reports(1, &[240, 470, 930]);
    assert!(took <= ms(2000), "the control");
    assert!(took <= ms(1000), "network-30: three late reports made an outbreak late: {took:?}");
}

#[test]
fn late_reports_do_not_put_off_the_search_for_a_costly_input() {
    assert!(with_late_reports(50, &[]) <= ms(1000), "the control, in which all are silent");
    let took = with_late_reports(50, &[240, 470, 930]);
    assert!(took <= ms(2000), "the control");
    assert!(took <= ms(1000), "network-30: late reports made a costly outbreak late: {took:?}");
}
