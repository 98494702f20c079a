//! Where hosts share cores, a detector takes silence from everyone for slowness, for a while.

use cordon_host::{Catch, Ticket, intake};

use super::*;

/// When a detector that nobody answers sends its first two waves of requests to witnesses.
fn waves(push_time: Time, input_bytes: usize) -> Vec<Time> {
    let chain = genesis_of(250, 1, Arc::new(Ed25519));
    let me = (0..).map(HostId).find(|&host| !chain.committee().has(host)).unwrap();
    let mut host = start_with(chain, Setup { push_time, ..setup(me, Epoch(0)) });
    let catch =
        Catch { build: BuildId(0), bugs: vec![[1; 16]], input: vec![0; input_bytes].into() };
    let (mut now, mut input) = (Time::ZERO, Input::Caught { ticket: Ticket(1), catch });
    let mut waves = Vec::new();
    while waves.len() < 2 {
        for action in step(&mut host, now, input) {
            if let Action::Send {
                message: Message::Intake(intake::Message::Check { .. }), ..
            } = action
            {
                waves.push(now);
            }
        }
        (now, input) = (now.max(host.next_tick()), Input::Tick);
    }
    waves
}

#[test]
fn a_late_word_from_the_marshals_starts_no_fresh_hold() {
    let chain = genesis_of(250, 1, Arc::new(Ed25519));
    let me = (0..).map(HostId).find(|&host| !chain.committee().has(host)).unwrap();
    let marshals = intake::marshals(&chain, me, signature(1));
    let slow = Setup { push_time: Time::from_millis(250), ..setup(me, Epoch(0)) };
    let (mut host, input) = (start_with(chain, slow), vec![0; 64 << 10].into());
    let catch = Catch { build: BuildId(0), bugs: vec![signature(1).bug], input };
    step(&mut host, Time::ZERO, Input::Caught { ticket: Ticket(1), catch });
    for &from in &marshals[..2] {
        let message = Message::Intake(intake::Message::Held(signature(1)));
        step(&mut host, Time::from_millis(450), Input::Message { from, message });
    }
    let offers = |action: &Action| matches!(action, Action::Send { to, message: Message::Intake(intake::Message::Offer(_)) } if to.len() == 4);
    let early = step(&mut host, Time::from_millis(500), Input::Tick);
    assert!(early.iter().any(offers));
}

#[test]
fn only_a_large_input_in_a_slow_fleet_waits_and_not_for_long() {
    let ms = Time::from_millis;
    assert_eq!(waves(gossip::PUSH_TIME, 64 << 10)[0], ms(40));
    assert!(waves(ms(250), 100)[1] < ms(100));
    let slow = waves(ms(250), 64 << 10);
    assert!(slow[0] > ms(400) && slow[1] < ms(750), "{slow:?}");
}
