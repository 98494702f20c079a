//! How many copies of a block or a pulse hosts get, and how soon they get one when relays fail.

use std::cell::RefCell;
use std::rc::Rc;

use cordon_host::gossip;
use cordon_ledger::*;

use crate::known_bugs::world::*;
use crate::pulse_attacks::record;

fn has_logged(world: &World, host: &HostId) -> bool {
    world.hosts[host].chain().ordered_in(signature(1)).is_some()
}

#[test]
fn most_hosts_get_one_copy_of_a_block_whose_signatures_they_enforce() {
    let mut world = World::start(&genesis(2000, HOUR), |_| true);
    world.run(ms(3000));
    world.outbreak(&input(1, 1, 100));
    world.run(ms(2000));
    assert!(world.hosts.keys().all(|host| has_logged(&world, host)));
    let copies: usize = world.ordinary().iter().map(|host| world.pages_received[host]).sum();
    assert!(copies <= 2 * 2000, "{copies}");
}

#[test]
fn every_host_logs_a_block_within_a_second_of_the_first_although_relays_are_silent() {
    for (percent, phase) in
        [10, 30, 60, 95].into_iter().flat_map(|it| [0, 170, 340].map(|at| (it, at)))
    {
        let chain = genesis(1200, HOUR);
        let traitors = Vec::from_iter(chain.committee().hosts().take(10));
        let mut world =
            World::start(&chain, |it| !lies(&chain, it, percent) && !traitors.contains(&it));
        world.run(ms(10_000 + phase));
        world.outbreak(&input(1, 1, 100));
        world.wait(ms(5000), |it| it.hosts.keys().any(|host| has_logged(it, host)));
        let took = world.wait(ms(5000), |it| it.hosts.keys().all(|host| has_logged(it, host)));
        println!("{percent}% silent: the last host came {took:?} after the first");
        assert!(took <= ms(1000), "{percent}%, {phase}: {took:?}");
    }
}

#[test]
fn hosts_whose_parents_are_dead_get_their_pulses_from_neighbours_and_not_from_members() {
    let to_members = |percent| {
        let chain = genesis(2000, HOUR);
        let mut world = World::start(&chain, |it| !lies(&chain, it, percent));
        world.run(ms(5000));
        world.received.clear();
        world.run(ms(12_000));
        assert!(world.hosts.values().all(|host| host.not_ready_because().is_none()));
        let to_hosts: usize = world.ordinary().iter().map(|host| world.received[host]).sum();
        println!(
            "{percent}% dead: {} messages to a host in 12 s",
            to_hosts / world.ordinary().len()
        );
        chain.committee().hosts().map(|host| world.received[&host]).sum::<usize>()
    };
    let [calm, harmed] = [0, 30].map(to_members);
    assert!(10 * harmed <= 11 * calm, "{calm}, {harmed}");
}

/// Here no host has to wait for a core, so two neighbours' copies always cross.
#[test]
fn a_certificate_is_flooded_narrowly_where_the_tree_works() {
    let mut world = World::start(&genesis(2000, HOUR), |_| true);
    world.run(ms(8000));
    world.outbreak(&input(1, 1, 100));
    world.run(ms(60));
    assert!(world.hosts.keys().all(|&host| world.enforces(host, 1)));
    assert!(world.certificates_sent <= 9 * 2000, "{}", world.certificates_sent);
}

/// The bugs fall on five phases of the pulse, and the certificate comes only if a beat falls between it and its block.
#[test]
fn a_lone_signature_brings_most_hosts_two_copies_of_its_voucher_one_block_and_seldom_a_certificate()
{
    let mut world = World::start(&genesis(1200, HOUR), |_| true);
    world.outbreak(&input(1, 1, 100));
    world.run(ms(3000));
    let mut medians = [2, 3, 4, 5, 6].map(|bug| {
        world.run(ms(100));
        world.received.clear();
        world.detect(world.ordinary()[0], input(bug, 1, 100));
        world.run(ms(2000));
        assert!(world.hosts.keys().all(|&host| world.enforces(host, bug)));
        let mut received = Vec::from_iter(world.ordinary().iter().map(|it| world.received[it]));
        received.sort_unstable();
        received[received.len() / 2] - 4
    });
    medians.sort_unstable();
    assert!(medians[..4] == [3; 4] && medians[4] <= 4, "{medians:?}, besides four pulses");
}

/// No graft has warned the hosts, and the next pulse would come too late.
#[test]
fn relays_that_fall_silent_at_an_outbreak_delay_no_host() {
    let chain = genesis(4000, HOUR);
    let mut world = World::start(&chain, |_| true);
    world.run(ms(8000));
    world.ordinary().into_iter().take(11).for_each(|host| world.detect(host, input(1, 1, 100)));
    world.run(ms(20));
    world.hosts.retain(|&it, _| !lies(&chain, it, 30));
    assert!(world.wait_until_confirmed(1, ms(3000)) > Time::ZERO);
    let took = world.wait(ms(5000), |it| it.hosts.keys().all(|&host| it.enforces(host, 1)));
    assert!(took <= ms(60), "{took:?}");
}

#[test]
fn a_leaf_floods_its_other_neighbours_only_once_its_parents_copy_is_overdue() {
    let chain = genesis(1200, HOUR);
    let (leaf, parent, neighbour) = chain
        .fleet()
        .hosts()
        .filter_map(|host| {
            let overlay = gossip::Overlay::derive(&chain, host);
            let all = [host, overlay.parent?, overlay.near()[4]];
            let are_ordinary = all.iter().all(|&it| !chain.committee().has(it));
            (are_ordinary && all[1] != all[2]).then_some(all.into())
        })
        .last()
        .unwrap();
    for (is_parent_silent, copies) in [(false, [0, 0]), (true, [0, 1])] {
        let mut world = World::start(&chain, |it| it != neighbour);
        let sent = Rc::new(RefCell::new(0));
        let seen = sent.clone();
        record(&mut world, move |_, _, to, from, message| {
            let is_copy = matches!(message, gossip::Message::Voucher(_));
            *seen.borrow_mut() += usize::from(is_copy && (from, to) == (leaf, neighbour));
        });
        world.run(ms(8000));
        world.hosts.retain(|&it, _| !is_parent_silent || it != parent);
        world.ordinary().into_iter().take(11).for_each(|it| world.detect(it, input(1, 1, 100)));
        world.wait(ms(1000), |it| it.enforces(leaf, 1));
        let counts = [5, 25].map(|millis| {
            world.run(ms(millis));
            *sent.borrow()
        });
        assert_eq!(counts, copies);
    }
}

#[test]
fn a_leaf_gets_a_block_of_confirmed_signatures_together_with_a_pulse() {
    let chain = genesis(600, HOUR);
    let is_leaf = |&it: &HostId| {
        let overlay = gossip::Overlay::derive(&chain, it);
        overlay.parent.is_some() && !chain.committee().has(it)
    };
    let leaf = chain.fleet().hosts().filter(is_leaf).last().unwrap();
    let mut world = World::start(&chain, |it| it != leaf);
    let arrived = Rc::new(RefCell::new(Vec::new()));
    let seen = arrived.clone();
    record(&mut world, move |_, _, _, _, message| seen.borrow_mut().push(message));
    world.run(ms(3000));
    world.outbreak(&input(1, 1, 100));
    let mut moments = (0..1000).map(|_| {
        world.run(ms(1));
        arrived.take()
    });
    let together = moments.find(|it| it.iter().any(|message| message.pushed().is_some()));
    use gossip::Message::{Blocks, HashedPulse};
    assert!(
        matches!(together.as_deref(), Some([Blocks { .. }, HashedPulse(..), ..])),
        "{together:?}"
    );
}

/// Returns how many messages the average ordinary host gets in 6 s. If the machine `stalls`, no such host runs for 300 ms.
fn messages_after(stalls: bool) -> usize {
    let mut world = World::start(&genesis(1200, HOUR), |_| true);
    world.run(ms(5990) - world.now());
    world.received.clear();
    world.stalled =
        (world.ordinary().into_iter().filter(|_| stalls).collect(), world.now() + ms(300));
    world.run(ms(6000));
    assert!(world.hosts.values().all(|host| host.not_ready_because().is_none()));
    world.ordinary().iter().map(|host| world.received[host]).sum::<usize>() / world.ordinary().len()
}

#[test]
fn a_stall_of_the_machine_makes_no_more_messages() {
    let (calm, stalled) = (messages_after(false), messages_after(true));
    assert!(stalled <= calm + 1, "{calm}, {stalled}");
}

#[test]
fn a_lost_pulse_costs_a_host_two_copies_of_that_pulse_and_of_no_other() {
    let mut world = World::start(&genesis(1200, HOUR), |_| true);
    world.run(ms(5990) - world.now());
    let has_ordinary_parent = |it: &HostId| {
        world.hosts[it].overlay().parent.is_some_and(|it| world.ordinary().contains(&it))
    };
    let leaf = world.ordinary().into_iter().rfind(has_ordinary_parent).unwrap();
    world.received.clear();
    world.deaf.insert(leaf);
    world.run(ms(100));
    world.deaf.clear();
    world.run(ms(5900));
    assert_eq!(world.received[&leaf], 12 + 2);
}

/// Returns how many messages the average ordinary host gets in 10 s with no committee. If the machine `is_slow`, the
/// hosts run only once in 100 ms.
fn messages_with_no_pulse(is_slow: bool) -> usize {
    let mut world = World::start(&genesis(300, HOUR), |_| true);
    world.run(ms(3000));
    let ordinary = world.ordinary();
    world.hosts.retain(|it, _| ordinary.contains(it));
    world.received.clear();
    for _ in 0..100 {
        world.stalled =
            (ordinary.iter().copied().filter(|_| is_slow).collect(), world.now() + ms(80));
        world.run(ms(100));
    }
    ordinary.iter().map(|host| world.received[host]).sum::<usize>() / ordinary.len()
}

#[test]
fn a_silent_committee_costs_a_host_few_messages_and_no_more_if_it_waits_for_a_core() {
    let [quick, slow] = [false, true].map(messages_with_no_pulse);
    assert!(slow <= quick && quick <= 60, "{quick}, {slow}");
}

/// A join waits 600 ms, so this one falls due within the 200 ms that a signature waits for company.
#[test]
fn a_lone_signature_shares_its_block_with_a_join_that_is_nearly_due() {
    let chain = genesis(120, HOUR);
    let mut world = World::start(&chain, |_| true);
    let submit = |world: &mut World, entry: Entry| {
        for member in chain.committee().hosts() {
            world.send_as_operator(member, cordon_host::Message::Submit(entry.clone()));
        }
    };
    let [token, newcomer] = ["token", "newcomer"].map(|label| key(label, HostId(0), 0));
    let (datacenter, expires) = ("dc0".into(), Time::MAX);
    let terms = Token { key: token.public(), datacenter, uses: 1, expires, eligible: true };
    let mut signed = chain.draft(Command::Token(terms));
    signed.approve(chain.fleet().id(), 0, &key("", HostId(0), 0), Time::MAX);
    submit(&mut world, Entry::Command(Box::new(signed)));
    world.run(ms(3000));

    let applicant = Applicant {
        token: token.public(),
        host: None,
        name: "new".into(),
        identity: newcomer.public(),
        link: [0; 32],
        first_term: newcomer.public(),
        address: ([127, 0, 0, 2], 2).into(),
        seen: LogIndex(0),
        supersedes: None,
    };
    let join = Join::new(applicant, chain.fleet().id(), &token, &newcomer);
    submit(&mut world, Entry::Join(Box::new(join)));
    world.run(ms(400));
    world.outbreak(&input(1, 1, 100));
    world.run(ms(3000));
    let log = world.hosts[&HostId(0)].chain();
    assert_eq!(log.fleet().hosts().count(), 121);
    assert_eq!((log.ordered_in(signature(1)), log.height()), (Some(Height(2)), Height(2)));
}
