//! A large build spreads from the members to the whole fleet.

use cordon_host::Message::Submit;
use cordon_ledger::*;

use crate::known_bugs::world::*;

/// How long the last correct host takes to get a module, and how many copies of it the members send in all.
fn spread(megabytes: u32, hosts: u32, silent_percent: u64) -> (Time, usize) {
    let chain = genesis(hosts, HOUR);
    let mut world = World::start(&chain, |host| !lies(&chain, host, silent_percent));
    let file = Vec::from_iter((0..megabytes * 1_000_000).map(|at| (at % 251) as u8));
    let module =
        Module { name: "large".into(), digest: Digest::of_bytes(&file), bytes: file.len() as u32 };
    let (bytes, hashes) = (file.len(), chunk_hashes(&file));
    (world.file, world.holders) =
        (Some((file.into(), hashes)), chain.committee().hosts().collect());
    let mut signed = chain.draft(Command::Enrol(module));
    signed.approve(chain.fleet().id(), 0, &key("", HostId(0), 0), Time::MAX);
    for member in chain.committee().hosts() {
        world.send_as_operator(member, Submit(Entry::Command(Box::new(signed.clone()))));
    }
    let is_enrolled = |it: &World| it.hosts.values().any(|host| host.chain().height() > Height(0));
    assert!(world.wait(ms(5000), is_enrolled) < ms(5000));
    let half = world.wait(ms(60_000), |it| it.holders.len() > it.hosts.len() / 2);
    let took = half + world.wait(ms(60_000), |it| it.holders.len() == it.hosts.len());
    let sent = chain.committee().hosts().filter_map(|member| world.module_bytes.get(&member));
    let (copies, all) =
        (sent.sum::<usize>() / bytes, world.module_bytes.values().sum::<usize>() / bytes);
    println!(
        "the last host took {took:?}, and the median {half:?}; the members sent {copies} copies of {all}, for {}",
        world.ordinary().len()
    );
    (took, copies)
}

#[test]
fn fifty_megabytes_reach_every_host_and_cost_the_members_a_few_copies() {
    let (took, copies) = spread(50, 300, 0);
    assert!(took <= ms(12_000) && copies <= 31, "{took:?}, {copies}");
}

#[test]
fn the_members_send_few_copies_in_a_large_fleet_of_which_a_third_is_silent() {
    let (took, copies) = spread(4, 3000, 33);
    assert!(took <= ms(5000) && copies <= 62, "{took:?}, {copies}");
}
