//! Liars keep asking the members for the log, while a host that has no correct neighbour catches up.

use std::ops::RangeInclusive;

use cordon_host::Message::{Gossip, WantModule};
use cordon_host::gossip::Message::Pull;
use cordon_ledger::*;

use crate::admission::candidate;
use crate::known_bugs::world::*;

const CATCH_UP: Time = ms(5000);
const MISSED_BUGS: u16 = 10;
/// The longest that a real agent has taken to read a page. It stands in for a log of 3,000 signatures.
const SLOWEST_PAGE: Time = ms(9);

/// One correct ordinary host, `away`. The other ordinary hosts give it nothing, and nor do f members.
struct Siege {
    world: World,
    chain: Chain,
    members: Vec<HostId>,
    others: Vec<HostId>,
    away: HostId,
    deadline: Time,
}

impl Siege {
    fn new(hosts: u32) -> Self {
        let chain = genesis(hosts, HOUR);
        let members = Vec::from_iter(chain.committee().hosts().take(21));
        let mut others =
            Vec::from_iter(chain.fleet().hosts().filter(|&it| !chain.committee().has(it)));
        let away = others.pop().unwrap();
        let mut world = World::start(&chain, |_| true);
        world.hosts.retain(|host, _| members.contains(host) || *host == away);
        Self { world, chain, members, others, away, deadline: CATCH_UP }
    }

    /// Has each bug logged in a block of its own, or only confirmed if the world loses ballots.
    fn submit(&mut self, bugs: RangeInclusive<u16>) {
        let Self { world, chain, members, others, .. } = self;
        for bug in bugs {
            let message = candidate(chain, bug, input(bug, 1, 100), others[..11].to_vec());
            members.iter().for_each(|&to| world.send(others[0], to, Time::ZERO, message.clone()));
            let took = world.wait(ms(10_000), |world| has(world, members[0], bug));
            assert!(took < ms(10_000), "bug {bug} was not taken");
        }
        world.run(ms(1000));
    }

    /// The host is cut off, and misses `bugs`. From a second before its return, `liars` hosts take turns to
    /// ask each member for the first page, a thousand times a second in all. Returns whether it has caught
    /// up in time.
    fn catches_up(&mut self, bugs: RangeInclusive<u16>, liars: usize) -> bool {
        self.world.cut_off.insert(self.away);
        self.submit(bugs.clone());
        let Self { world, members, others, away, deadline, .. } = self;
        world.page_takes = SLOWEST_PAGE;
        for (at, &liar) in
            (0..1000 + deadline.as_millis() as u64).zip(others[..liars].iter().cycle())
        {
            for &to in &*members {
                world.send(liar, to, ms(at), Gossip(Pull { first: Height(1) }));
            }
        }
        world.run(ms(1000));
        world.cut_off.clear();
        world.run(*deadline);
        let has_caught_up = has(world, *away, *bugs.end());
        let admits_it = world.hosts[away].not_ready_because().is_some();
        assert!(has_caught_up || admits_it, "a host that is behind says that it is ready");
        has_caught_up
    }
}

fn has(world: &World, host: HostId, bug: u16) -> bool {
    let has_logged = world.hosts[&host].context().chain.ordered_in(signature(bug)).is_some();
    has_logged || (world.loses_ballots && world.enforces(host, bug))
}

#[test]
fn a_hundred_liars_who_ask_for_pages_do_not_keep_a_host_from_catching_up() {
    let catches_up_among = |liars| Siege::new(400).catches_up(1..=MISSED_BUGS, liars);
    assert!(catches_up_among(1), "the control, in which one liar sends as many requests");
    assert!(catches_up_among(100), "network-5: greedy liars kept a host from catching up");
}

#[test]
fn a_short_gap_does_not_wait_behind_thousands_of_requests_for_a_long_log() {
    let mut siege = Siege::new(2100);
    siege.submit(1..=70);
    assert!(siege.catches_up(71..=80, 2000), "network-5: a short gap was not filled");
}

#[test]
fn nor_does_a_large_certificate() {
    let mut siege = Siege::new(2100);
    siege.submit(1..=70);
    siege.world.loses_ballots = true;
    assert!(siege.catches_up(71..=80, 2000), "network-5: the certificate did not come");
}

#[test]
fn waiting_requests_take_no_more_of_a_members_time() {
    let mut siege = Siege::new(400);
    siege.submit(1..=70);
    let member = siege.members[0];
    let Siege { mut world, others, .. } = siege;
    world.page_reads = 0;
    world.page_takes = SLOWEST_PAGE;
    for (at, &liar) in (0..20_000).zip(others.iter().cycle()) {
        let first = Height([1, 60][at as usize % 2]);
        world.send(liar, member, ms(at), Gossip(Pull { first }));
    }
    world.run(ms(20_000));
    // An eighth of 20 s is 2.5 s, and the bursts come on top.
    let reading = SLOWEST_PAGE * world.page_reads;
    assert!((ms(2400)..ms(2650)).contains(&reading), "it spent {reading:?} on reading");
}

/// How many of 200 requests for a module, in 20 s, a member grants while `liars` ask it for pages.
fn module_reads_among(liars: usize) -> usize {
    let mut siege = Siege::new(400);
    siege.submit(1..=MISSED_BUGS);
    let Siege { mut world, members, others, away, .. } = siege;
    world.page_takes = SLOWEST_PAGE;
    for (at, &liar) in (0..20_000).zip(others[..liars].iter().cycle()) {
        world.send(liar, members[0], ms(at), Gossip(Pull { first: Height(1) }));
    }
    for at in (0..20_000).step_by(100) {
        world.send(away, members[0], ms(at), WantModule { digest: Digest::default(), offset: 0 });
    }
    world.run(ms(20_100));
    world.module_reads
}

#[test]
fn the_waiting_lines_leave_the_reserve_to_a_host_that_asks_for_a_module() {
    assert!(module_reads_among(1) >= 160, "the control");
    let reads = module_reads_among(4);
    assert!(reads >= 160, "network-32: four liars left a host {reads} of 200 answers");
}

#[test]
fn a_hundred_liars_do_not_keep_a_module_from_a_host() {
    assert!(module_reads_among(1) >= 160, "the control");
    let reads = module_reads_among(100);
    assert!(reads >= 20, "network-5: a hundred liars crowded out the requests for a module");
}

/// No member can tell these liars from hosts that are behind, so an equal share is all that a host can have.
#[test]
fn each_greedy_liar_costs_a_host_a_bounded_time_for_a_page() {
    for liars in [300, 2000] {
        let mut siege = Siege::new(2100);
        siege.deadline = CATCH_UP + ms(30) * liars;
        assert!(siege.catches_up(1..=MISSED_BUGS, liars as usize), "{liars} liars");
    }
}

/// An open bug: see `testing/known-bugs/README.md`.
mod known_bugs {
    use super::*;

    /// The members draw lots, so a host may be lucky. It is therefore cut off three times.
    #[test]
    #[should_panic(expected = "network-5: thousands of greedy liars made a catch-up late")]
    fn thousands_of_liars_who_ask_for_pages_like_its_own_do_not_make_a_host_late() {
        let is_in_time_among = |liars| {
            let mut siege = Siege::new(2100);
            [1..=10, 11..=20, 21..=30].into_iter().all(|it| siege.catches_up(it, liars))
        };
        assert!(is_in_time_among(1), "the control");
        assert!(
            is_in_time_among(2000),
            "network-5: thousands of greedy liars made a catch-up late"
        );
    }
}
