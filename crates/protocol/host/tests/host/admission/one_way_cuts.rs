//! A cut that outlasts the members' staged candidates leaves nothing behind that keeps a detection out.

use super::*;

/// One host detects `bugs` with inputs of 900 KB, while f+1 members hear nothing for `seconds`.
fn is_all_confirmed_after(seconds: u64, bugs: u16) -> bool {
    let chain = genesis(72, HOUR);
    let mut world = World::start(&chain, |_| true);
    let host = world.ordinary()[0];
    world.deaf.extend(chain.committee().hosts().take(11));
    (1..=bugs).for_each(|bug| world.detect(host, input(bug, 1, 900_000)));
    world.run(Time::from_secs(seconds));
    world.deaf.clear();
    world.detect(host, input(bugs + 1, 1, 4));
    let limit = ms(20_000);
    world.wait(limit, |world| (1..=bugs + 1).all(|bug| world.enforces(host, bug))) < limit
}

#[test]
fn an_expired_candidate_keeps_out_neither_itself_nor_its_hosts_next_bug() {
    assert!(is_all_confirmed_after(6, 1), "the control");
    assert!(is_all_confirmed_after(25, 1), "stress-1");
    assert!(is_all_confirmed_after(25, 3), "stress-1, with a backlog");
}
