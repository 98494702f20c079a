//! A roster that is left in its file, on a disk that may fail.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::certificates::certificate;
use crate::*;

#[derive(Debug)]
struct File {
    bytes: Vec<u8>,
    fails: AtomicBool,
}

impl RosterFile for File {
    fn read(&self, range: Range<usize>) -> Option<Vec<u8>> {
        (!self.fails.load(SeqCst)).then(|| self.bytes[range].to_vec())
    }

    fn pause(&self) {
        panic!("the host waits for its disk")
    }
}

fn in_file(mut roster: Roster) -> (Chain, Arc<File>) {
    let file = Arc::new(File { bytes: roster.to_bytes(), fails: false.into() });
    roster.leave_in(file.clone(), file.bytes.len());
    (Chain::new(roster.into(), Arc::new(Ed25519)), file)
}

#[test]
fn a_roster_in_a_file_answers_as_one_in_memory() {
    let names = Vec::from_iter((0..50).map(|id| format!("web-{id}")));
    let roster = genesis_chain_of(50, 3, Arc::new(Ed25519)).fleet().roster().with_names(&names);
    let (roster, hosts) = (roster.unwrap(), (0..).map(HostId));
    let (chain, file) = in_file(roster.clone());
    let fleet = chain.fleet();
    for ((host, record), name) in hosts.zip(roster.hosts().iter()).zip(names) {
        assert_eq!(fleet.get(host), Some(*record));
        assert_eq!(fleet.datacenter_of(host), Some(record.datacenter()));
        assert_eq!((fleet.named(&name), fleet.name(host)), (Some(host), Some(name)));
    }
    assert_eq!(fleet.roster().to_bytes(), file.bytes);
}

#[test]
fn a_host_that_cannot_read_its_roster_enforces_signatures_and_puts_off_a_change_of_hosts() {
    let ((chain, file), mut truth) =
        (in_file(genesis_chain().fleet().roster().clone()), genesis_chain());
    let ([me, leaver], [from]) = (ordinary(), members());
    let mut host = start(chain, me, Epoch(0));
    file.fails.store(true, SeqCst);

    let mut blocks = vec![certify(&mut truth, &[Entry::Signature(signature(1))])];
    let leave = command(&truth, Command::Leave(leaver), Time::MAX);
    blocks.push(certify(&mut truth, &[leave]));
    step(&mut host, Time::ZERO, first_blocks(from, blocks.clone()));
    let message = Message::Gossip(gossip::Message::Certificate(certificate(&truth, 1, &[2])));
    step(&mut host, Time::ZERO, Input::Message { from, message });
    step(&mut host, Time::ZERO, Input::Tick);
    assert_eq!(host.chain().height(), Height(1));
    assert!(host.context().is_confirmed(signature(2)));

    file.fails.store(false, SeqCst);
    step(&mut host, Time::ZERO, first_blocks(from, blocks));
    assert_eq!(host.chain().last(), truth.last());
    assert_eq!(host.chain().fleet().former(leaver).count(), 1);
}
