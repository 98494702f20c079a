//! Hosts that join, move and leave, and changes of operators.

use std::collections::BTreeSet;

use super::*;

const TOKEN: HostId = HostId(1 << 30);

fn give(chain: &mut Chain, what: Command) {
    let entry = command(chain, OPERATOR, what);
    assert_eq!(chain.admits(&entry), Ok(()));
    append(chain, &[entry]);
}

fn issue(chain: &mut Chain, datacenter: &str, uses: u32) {
    let (key, datacenter) = (key(TOKEN).public(), datacenter.into());
    give(
        chain,
        Command::Token(Token { key, datacenter, uses, expires: Time::MAX, eligible: true }),
    );
}

pub fn applicant(number: u16) -> Applicant {
    let identity = key(HostId(1000 + u32::from(number))).public();
    Applicant {
        token: key(TOKEN).public(),
        host: None,
        name: format!("web{number}"),
        identity,
        link: [0; 32],
        first_term: identity,
        address: ([127, 0, 0, 2], 1 + number).into(),
        seen: LogIndex(0),
        supersedes: None,
    }
}

/// The chain does not check the seals of a join, because the members do that.
pub fn join(applicant: Applicant) -> Entry {
    Entry::Join(Box::new(Join { applicant, seals: Default::default() }))
}

/// Asks to move the first host that joined, which knows of the entry `seen`.
fn move_to(number: u16, seen: u64) -> Entry {
    let (host, address) = (Some(HostId(20)), applicant(number).address);
    join(Applicant { host, address, seen: LogIndex(seen), ..applicant(0) })
}

#[test]
fn a_request_that_was_never_granted_is_void_once_its_host_has_changed_or_left() {
    let mut chain = chain(4, 1, 20, 0);
    issue(&mut chain, "0", 9);
    append(&mut chain, &[join(applicant(0))]);
    let (host, overheard) = (HostId(20), move_to(1, 2));
    assert!(chain.admits(&overheard).is_ok());
    let record = applicant(2).record(0, true);
    let changes = [
        move_to(2, 2),
        command(&chain, OPERATOR, Command::Update { host, record }),
        command(&chain, OPERATOR, Command::Leave(host)),
    ];
    for change in changes {
        let mut chain = chain.clone();
        append(&mut chain, &[change]);
        let first_try = join(Applicant { identity: applicant(0).identity, ..applicant(3) });
        assert!(chain.admits(&overheard).is_err() && chain.admits(&first_try).is_err());
    }
}

#[test]
fn a_command_cannot_give_a_host_the_address_or_the_keys_of_one_that_has_just_joined() {
    let mut chain = chain(4, 1, 20, 0);
    issue(&mut chain, "0", 9);
    let Applicant { address, identity, .. } = applicant(0);
    let mut after = chain.clone();
    append(&mut after, &[join(applicant(0))]);
    for rival in [Applicant { address, ..applicant(1) }, Applicant { identity, ..applicant(1) }] {
        let record = rival.record(0, false);
        let commands = |chain: &Chain| {
            let (first, hosts) = (HostId(chain.fleet().ids()), vec![("other".into(), record)]);
            [Command::Update { host: HostId(1), record }, Command::Join { first, hosts }]
                .map(|it| chain.admits(&command(chain, OPERATOR, it)).is_ok())
        };
        assert_eq!([commands(&chain), commands(&after)], [[true; 2], [false; 2]]);
    }
}

#[test]
fn positions_have_no_gaps_whoever_has_left() {
    let mut chain = chain(4, 3, 60, 0);
    issue(&mut chain, "1", 20);
    append(&mut chain, &Vec::from_iter((0..20).map(applicant).map(join)));
    let leavers = (0..80).map(HostId).filter(|host| host.0 % 3 != 1 || host.0 < 20);
    for host in leavers.filter(|&host| !chain.committee().has(host)).collect::<Vec<_>>() {
        give(&mut chain, Command::Leave(host));
        let fleet = chain.fleet();
        let all: Vec<_> = (0..fleet.count() as u32).map(|position| fleet.nth(position)).collect();
        assert!(BTreeSet::from_iter(all.iter().copied()).into_iter().eq(fleet.hosts()));
        assert!((0..).zip(all).all(|(position, host)| fleet.position(host) == Some(position)));
    }
}

#[test]
fn one_batch_cannot_give_a_name_an_address_a_key_or_the_last_use_to_two_hosts() {
    let Applicant { name, address, identity, .. } = applicant(0);
    let rivals = [
        (9, Applicant { name, ..applicant(1) }),
        (9, Applicant { address, ..applicant(1) }),
        (9, Applicant { identity, ..applicant(1) }),
        (1, applicant(1)),
    ];
    for (uses, rival) in rivals {
        let mut chain = chain(4, 1, 20, 0);
        issue(&mut chain, "new", uses);
        append(&mut chain, &[join(applicant(0)), join(rival)]);
        assert_eq!((chain.fleet().count(), chain.fleet().datacenters()), (21, 2));
    }
}

#[test]
fn a_request_in_the_log_neither_undoes_a_move_nor_brings_back_a_host_that_was_removed() {
    let mut chain = chain(4, 1, 20, 0);
    issue(&mut chain, "0", 9);
    let host = Some(HostId(20));
    let moves = [move_to(1, 2), move_to(2, 3)];
    for entry in [&join(applicant(0)), &moves[0], &moves[1]] {
        append(&mut chain, std::slice::from_ref(entry));
    }
    assert_eq!(chain.fleet().get(HostId(20)).unwrap().address(), applicant(2).address);
    assert!(chain.admits(&moves[0]).is_err());
    assert!(
        chain.admits(&join(Applicant { host, seen: LogIndex(4), ..applicant(3) })).is_err(),
        "another's keys"
    );
    give(&mut chain, Command::Leave(HostId(20)));
    assert!(chain.admits(&join(applicant(0))).is_err());
}

#[test]
fn a_joiner_cannot_change_its_chances_by_waiting_for_another_id() {
    let seats = |earlier: u32| {
        let mut chain = chain(4, 1, 20, 0);
        let record = |number| applicant(1 + number as u16).record(0, false);
        let hosts = (0..earlier).map(|number| (format!("other{number}"), record(number))).collect();
        issue(&mut chain, "0", 1);
        give(&mut chain, Command::Join { first: HostId(20), hosts });
        append(&mut chain, &[join(applicant(0))]);
        let joiner = chain.fleet().named("web0").unwrap();
        let is_drawn = |_| {
            draw(&mut chain);
            chain.awaits(joiner)
        };
        (0..20).map(is_drawn).collect::<Vec<_>>()
    };
    assert!(seats(0).contains(&true) && seats(0) == seats(1) && seats(0) == seats(7));
}

#[test]
fn a_replaced_key_commands_nothing_and_no_command_can_lock_the_operators_out() {
    let mut chain = chain(4, 1, 20, 0);
    let (successor, name) = (HostId(77), || "operator-0".to_owned());
    let keys = Some(Operator { key: Some(key(successor).public()), link: [7; 32] });
    let viewer = Some(Operator { key: None, link: [7; 32] });
    for lockout in [
        Command::Threshold(0),
        Command::Threshold(2),
        Command::Operator { name: name(), keys: None },
        Command::Operator { name: name(), keys: viewer },
        Command::Operator { name: "twin".into(), keys: chain.fleet().operators().get(0) },
    ] {
        assert!(chain.admits(&command(&chain, OPERATOR, lockout)).is_err());
    }
    give(&mut chain, Command::Operator { name: name(), keys });
    let rotate =
        |by| chain.admits(&command(&chain, by, Command::Rotate { entropy: Digest::default() }));
    assert_eq!([OPERATOR, successor].map(rotate), [Err(Rejection::TooFewOperators), Ok(())]);
}

#[test]
fn a_name_an_address_or_a_key_is_taken_only_while_an_enrolled_host_has_it() {
    let mut chain = chain(4, 1, 20, 0);
    issue(&mut chain, "0", 9);
    let is_free = |chain: &Chain, wish: Applicant| chain.admits(&join(wish)).is_ok();
    let has_address = |number| Applicant { address: applicant(number).address, ..applicant(9) };
    let founder =
        Applicant { name: "host-1".into(), identity: key(HostId(1)).public(), ..applicant(1) };
    append(&mut chain, &[join(applicant(0))]);
    for (host, own) in [(HostId(20), applicant(0)), (HostId(1), founder)] {
        let has_name = Applicant { name: own.name.clone(), ..applicant(9) };
        for to in [2, 3] {
            let (address, seen) = (applicant(to).address, chain.last().0);
            append(
                &mut chain,
                &[join(Applicant { host: Some(host), address, seen, ..own.clone() })],
            );
            assert!(!is_free(&chain, has_address(to)) && is_free(&chain, has_address(5 - to)));
            assert!(!is_free(&chain, Applicant { identity: own.identity, ..applicant(9) }));
            assert!(!is_free(&chain, has_name.clone()));
        }
        give(&mut chain, Command::Leave(host));
        assert!(is_free(&chain, has_address(3)) && is_free(&chain, has_name));
    }
}

#[test]
fn a_host_that_stays_where_it_is_can_make_an_abandoned_move_void() {
    let mut chain = chain(4, 1, 20, 0);
    issue(&mut chain, "0", 9);
    append(&mut chain, &[join(applicant(0))]);
    let stay = |seen, supersedes: Option<u64>| {
        let (host, supersedes) = (Some(HostId(20)), supersedes.map(LogIndex));
        join(Applicant { host, seen: LogIndex(seen), supersedes, ..applicant(0) })
    };
    assert!(chain.admits(&move_to(1, 2)).is_ok());
    assert!(
        chain.admits(&stay(2, None)).is_err(),
        "a mere check must not spend a use of the token"
    );
    assert!(chain.admits(&stay(2, Some(2))).is_ok());
    append(&mut chain, &[stay(2, Some(2))]);
    assert_eq!(chain.fleet().get(HostId(20)).unwrap().address(), applicant(0).address);
    assert!(chain.admits(&move_to(1, 2)).is_err());
    assert!(chain.admits(&stay(3, Some(2))).is_err(), "nothing is left to make void");
}
