//! Draws, replacements and handovers of the committee.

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
    // Each of the 30 eligible hosts is expected to be drawn 140 times, give or take 10.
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
    let rotate = command(&stirred, OPERATOR, Command::Rotate { entropy: Digest([1; 32]) });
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

fn replace(chain: &Chain, host: HostId) -> Entry {
    Entry::Replace { epoch: chain.committee().epoch(), draw: chain.draws(), host }
}

fn pass_over(chain: &mut Chain, host: HostId) {
    let entry = replace(chain, host);
    append(chain, &[entry]);
}

fn hand_over(chain: &mut Chain) {
    let accepted = acceptances(chain);
    append(chain, &accepted);
}

#[test]
fn a_replacement_changes_one_seat_and_never_brings_back_who_was_passed_over() {
    let mut chain = chain(4, 2, 16, 3);
    let kept = chain.committee().members()[1..].to_vec();
    let mut sat = BTreeSet::from_iter(chain.committee().hosts());
    for _ in 0..2 {
        let first = chain.committee().members()[0].host;
        pass_over(&mut chain, first);
        hand_over(&mut chain);
        assert!(sat.insert(chain.committee().members()[0].host));
        assert_eq!(chain.committee().members()[1..], kept);
    }
    assert_eq!((chain.substitutes().count(), chain.draws()), (0, 0));
}

#[test]
fn nominees_and_members_share_the_substitutes_and_a_term_has_one_further_draw() {
    let mut chain = chain(7, 3, 200, 4);
    draw(&mut chain);
    for draws in [1, 2] {
        let drawn_hosts =
            BTreeSet::from_iter(nominees(&chain).into_iter().chain(chain.substitutes()));
        assert_eq!((drawn_hosts.len(), chain.draws()), (hosts_per_draw(7), draws));
        for turn in 0..3 {
            let host = nominees(&chain).first().copied();
            let host = host.unwrap_or(chain.committee().members()[turn].host);
            pass_over(&mut chain, host);
            hand_over(&mut chain);
            assert!(chain.committee().hosts().all(|host| drawn_hosts.contains(&host)));
        }
        let member = chain.committee().members()[0].host;
        assert_eq!(chain.admits(&replace(&chain, member)).is_ok(), draws == 1);
        pass_over(&mut chain, member);
    }
    assert!(chain.nominees().is_empty() && chain.draws() == 2);
}

#[test]
fn a_draw_that_is_given_up_leaves_the_committee_its_own_substitutes() {
    let mut chain = chain(4, 2, 200, 5);
    let (members, substitutes) = (chain.committee().clone(), Vec::from_iter(chain.substitutes()));
    draw(&mut chain);
    while let Some(&first) = nominees(&chain).first() {
        pass_over(&mut chain, first);
    }
    assert!(chain.is_rotation_stalled() && chain.draws() == 2 && *chain.committee() == members);

    // The second substitute does not answer either, so its seat stays with its holder.
    members.hosts().take(2).for_each(|host| pass_over(&mut chain, host));
    assert_eq!(nominees(&chain)[..2], substitutes);
    let accepted = acceptances(&chain);
    append(&mut chain, &accepted[..1]);
    pass_over(&mut chain, substitutes[1]);
    assert_eq!(chain.committee().members()[0].host, substitutes[0]);
    assert_eq!(chain.committee().members()[1..], members.members()[1..]);
    assert!(chain.is_rotation_stalled());
    draw(&mut chain);
    hand_over(&mut chain);
    assert!(!chain.is_rotation_stalled());
}

#[test]
fn a_host_that_leaves_reshuffles_nobody() {
    let (mut one, mut other) = (chain(7, 3, 200, 6), chain(7, 3, 200, 6));
    draw(&mut one);
    let spared = |host: &HostId| !nominees(&one).contains(host) && !other.committee().has(*host);
    for host in (0..200).step_by(7).map(HostId).filter(spared).collect::<Vec<_>>() {
        let leave = command(&other, OPERATOR, Command::Leave(host));
        append(&mut other, &[leave]);
    }
    draw(&mut other);
    assert_eq!(nominees(&one), nominees(&other));
}

#[test]
fn the_chance_of_capture_is_the_binomial_tail_over_all_drawn_hosts() {
    assert!((chance_of_capture(4, 0.5) - 57.0 / 64.0).abs() < 1e-12);
    assert!((2.2e-3..2.3e-3).contains(&chance_of_capture(31, 0.1)));
    assert!(chance_of_capture(31, 0.0) == 0.0 && (chance_of_capture(31, 1.0) - 1.0).abs() < 1e-12);
}

#[test]
fn real_draws_are_no_worse_than_the_printed_chance() {
    let (mut chain, mut captured) = (chain(7, 2, 400, 7), 0);
    for _ in 0..2000 {
        draw(&mut chain);
        let drawn_hosts = nominees(&chain).into_iter().chain(chain.substitutes());
        captured += u32::from(drawn_hosts.filter(|host| host.0 % 20 == 0).count() > 2);
    }
    // The printed chance predicts 140 captures. Drawing without replacement predicts 130, give or
    // take 11.
    let printed = 2000.0 * chance_of_capture(7, 0.1);
    assert!((0.6 * printed..1.2 * printed).contains(&f64::from(captured)), "{captured}");
}

#[test]
fn a_draw_is_repeated_only_for_a_member_that_is_leaving_and_names_the_same_hosts() {
    let mut chain = chain(4, 1, 80, 0);
    let [leaver, other, ..] = Vec::from_iter(chain.committee().hosts())[..] else { panic!() };
    let replace =
        |chain: &Chain, host| Entry::Replace { epoch: Epoch(0), draw: chain.draws(), host };
    // Replaces nominees until the draws are given up, and returns the last draw's nominees.
    let give_up = |chain: &mut Chain| {
        let mut lists = std::collections::BTreeMap::new();
        while let Some(nominee) = chain.nominees().iter().find(|it| it.key.is_none()) {
            lists.entry(chain.draws()).or_insert(nominees(chain));
            append(chain, &[replace(chain, nominee.host)]);
        }
        lists.pop_last().unwrap()
    };
    let leave = command(&chain, OPERATOR, Command::Leave(leaver));
    append(&mut chain, &[leave]);
    let (draw, hosts) = give_up(&mut chain);
    assert!(chain.admits(&replace(&chain, other)).is_err());
    let repeat = replace(&chain, leaver);
    append(&mut chain, &[repeat]);
    assert_eq!(give_up(&mut chain), (draw + 1, hosts));
}

fn redraw(chain: &Chain, same: bool) -> Entry {
    Entry::Redraw { epoch: chain.committee().epoch(), draw: chain.draws(), same }
}

#[test]
fn redraws_need_a_command_and_reach_only_the_terms_two_lists() {
    let mut chain = chain(7, 3, 200, 4);
    let first = Vec::from_iter(chain.committee().hosts().chain(chain.substitutes()));
    let second = chain.next_draw();
    assert!(chain.admits(&redraw(&chain, true)).is_err());
    let allow = command(&chain, OPERATOR, Command::AllowRedraws);
    assert!(redraw(&chain, true) < allow, "a command ends its batch");
    assert_eq!([encode(&allow)[0], encode(&redraw(&chain, true))[0]], [8, 9]);
    append(&mut chain, &[allow]);
    for (same, list) in
        [(true, &first), (false, &second), (true, &second), (false, &first)].repeat(2)
    {
        let entry = redraw(&chain, same);
        append(&mut chain, &[entry]);
        assert_eq!(&[nominees(&chain), chain.substitutes().collect()].concat(), list);
        assert!(chain.admits(&redraw(&chain, true)).is_err(), "there are nominees");
        hand_over(&mut chain);
    }
    while chain.draws() == 8 {
        let host = nominees(&chain).first().copied().unwrap_or(first[0]);
        pass_over(&mut chain, host);
    }
    assert_eq!((&nominees(&chain)[..], chain.terms()), (&second[..7], 0));
    draw(&mut chain);
    assert_eq!((chain.terms(), chain.redraws_in_term()), (1, 0));
}

#[test]
fn a_rosters_heading_says_whether_it_allows_redraws_and_is_part_of_its_fleets_identity() {
    let chain = chain(4, 1, 40, 2);
    let mut bytes = chain.fleet().roster().to_bytes();
    assert!(bytes.starts_with(b"cordon roster 1\n"));
    bytes[14] = b'2';
    let relabelled = Roster::read(bytes.clone().into()).unwrap();
    assert!(relabelled.genesis().allows_redraws && relabelled.id() != chain.fleet().id());
    assert_eq!(relabelled.to_bytes(), bytes);
}
