//! A roster whose names and records are read in place.

use crate::*;

#[test]
fn a_roster_that_is_read_from_its_bytes_answers_as_its_draft_does() {
    let names = Vec::from_iter((0..50).map(|id| format!("web-{id}")));
    let roster = genesis_chain_of(50, 3, Arc::new(Ed25519)).fleet().roster().with_names(&names);
    let (roster, hosts) = (roster.unwrap(), (0..).map(HostId));
    let read = Roster::read(roster.to_bytes().into()).unwrap();
    let chain = Chain::new(read.into(), Arc::new(Ed25519));
    let fleet = chain.fleet();
    for ((host, record), name) in hosts.zip(roster.hosts()).zip(names) {
        assert_eq!(fleet.get(host), Some(*record));
        assert_eq!(fleet.datacenter_of(host), Some(record.datacenter()));
        assert_eq!((fleet.named(&name), fleet.name(host)), (Some(host), Some(name)));
    }
    assert_eq!(fleet.roster().to_bytes(), roster.to_bytes());
}
