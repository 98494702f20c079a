use std::collections::{BTreeMap, BTreeSet};

use super::*;

fn nominees(chain: &Chain) -> Vec<HostId> {
    chain.nominees().iter().map(|nominee| nominee.host).collect()
}

#[test]
fn seats_go_to_distinct_eligible_hosts_evenly_over_datacenters_and_over_time() {
    let (mut chain, mut seats) = (chain(7, 3, 60, 0), BTreeMap::<_, u32>::new());
    for _ in 0..600 {
        draw(&mut chain);
        let drawn = BTreeSet::from_iter(nominees(&chain));
        assert!(drawn.len() == 7 && drawn.iter().all(|host| host.0 % 2 == 0));
        for datacenter in 0..3 {
            assert!((2..=3).contains(&drawn.iter().filter(|h| h.0 / 20 == datacenter).count()));
        }
        drawn.into_iter().for_each(|host| *seats.entry(host).or_default() += 1);
    }
    // Each of 30 expects 140, give or take 10.
    assert!(seats.len() == 30 && seats.values().all(|n| (100..180).contains(n)), "{seats:?}");
}

#[test]
fn every_eligible_host_is_drawn_if_there_are_no_more_than_seats() {
    for seed in 0..20 {
        let seated = BTreeSet::from_iter(chain(7, 5, 14, seed).committee().hosts());
        assert!(seated.into_iter().eq((0..14).step_by(2).map(HostId)));
    }
}

#[test]
fn what_members_put_in_the_log_cannot_steer_a_draw_and_the_operator_can() {
    let (mut one, mut other) = (chain(7, 3, 60, 1), chain(7, 3, 60, 1));
    let mut stirred = one.clone();
    append(&mut other, &[Entry::Signature(signature(1))]);
    draw(&mut one);
    draw(&mut other);
    assert_eq!(nominees(&one), nominees(&other));
    let rotate = order(&stirred, OPERATOR, Order::Rotate { entropy: Digest([1; 32]) });
    append(&mut stirred, &[rotate]);
    assert_ne!(nominees(&one), nominees(&stirred));
}

#[test]
fn the_last_acceptance_is_the_handover() {
    let mut chain = chain(4, 1, 40, 2);
    draw(&mut chain);
    let (drawn, accepted) = (nominees(&chain), acceptances(&chain));
    append(&mut chain, &accepted[1..]);
    assert_eq!(chain.committee().epoch(), Epoch(0));
    append(&mut chain, &accepted[..1]);
    assert!(chain.committee().epoch() == Epoch(1) && chain.committee().hosts().eq(drawn));
    assert!(accepted.iter().all(|entry| chain.admits(entry).is_err()));
    assert!(chain.admits(&Entry::Draw { epoch: Epoch(0), draw: 0 }).is_err());
}

#[test]
fn a_replacement_changes_one_seat_and_never_brings_back_who_was_passed_over() {
    let mut chain = chain(4, 2, 16, 3);
    let kept = chain.committee().members()[1..].to_vec();
    let mut sat = BTreeSet::from_iter(chain.committee().hosts());
    let replace = |chain: &Chain| {
        let committee = chain.committee();
        Entry::Replace { epoch: committee.epoch(), draw: 0, host: committee.members()[0].host }
    };
    for _ in 0..4 {
        let entry = replace(&chain);
        append(&mut chain, &[entry]);
        let accepted = acceptances(&chain);
        append(&mut chain, &accepted);
        assert!(sat.insert(chain.committee().members()[0].host));
        assert_eq!(chain.committee().members()[1..], kept);
    }
    assert!(chain.admits(&replace(&chain)).is_err(), "all eight eligible hosts have sat");
}

#[test]
fn the_chance_of_capture_is_the_binomial_tail() {
    assert!((chance_of_capture(4, 0.5) - 11.0 / 16.0).abs() < 1e-12);
    assert!((1.2e-4..1.4e-4).contains(&chance_of_capture(31, 0.1)));
    assert_eq!((chance_of_capture(31, 0.0), chance_of_capture(31, 1.0)), (0.0, 1.0));
}
