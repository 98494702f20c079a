//! The keys of the first committee have leaked. A host in a state transfer asks for the certificate of
//! that committee's signature, and their holders answer with a block that the log never had.

use super::*;

/// Gives a wiped host the true answers of a log whose first block has bug 0, except that `forge` makes
/// that block. Returns the records that the host saves, and whether the transfer ends.
fn transfer_with(forge: impl Fn(&mut Chain) -> Excerpt) -> (Vec<Record>, bool) {
    let history = History::new(0).with_terms(0..3);
    let first = forge(&mut founded(0, Arc::new(Ed25519)));
    let mut host = wiped(0, history.chain.anchor());
    let (_, saved) = exchange_and_save(&mut host, |_, request| {
        let mut answer = history.answer(request)?;
        if let Transfer::Certificates(all) = &mut answer {
            all.iter_mut().filter(|it| it.height == Height(1)).for_each(|it| *it = first.clone());
        }
        Some(answer)
    });
    (saved, host.chain().last() == history.chain.last())
}

/// The first block of a log, with these bugs.
fn first_block(chain: &mut Chain, bugs: &[u8]) -> Excerpt {
    let entries = Vec::from_iter(bugs.iter().map(|&bug| Entry::Signature(signature(bug))));
    let block = certify(&mut chain.clone(), &entries);
    chain.install(chain.certify(&[block]).unwrap().remove(0)).excerpt()
}

fn has_block(records: &[Record]) -> bool {
    records.iter().any(|record| matches!(record, Record::Block(_)))
}

#[test]
fn the_true_block_is_saved_and_ends_the_transfer() {
    let (saved, has_ended) = transfer_with(|chain| first_block(chain, &[0]));
    assert!(has_block(&saved) && has_ended);
}

/// The host restarts before its snapshot is written, and so reads its log from the first block.
#[test]
fn a_false_signature_beside_the_true_one_is_not_enforced_after_a_restart() {
    let (saved, _) = transfer_with(|chain| first_block(chain, &[0, 99]));
    let mut disk = Recovery::new(founded(0, Arc::new(Ed25519)));
    saved.into_iter().for_each(|record| disk.add(record));
    let host = Host::new(Time::ZERO, setup(HostId(0), Epoch(0)), disk).unwrap();
    assert_eq!(host.chain().signature_state(signature(99)), SignatureState::Open);
}

/// The store would keep such a block in the place of the true one, and serve it as part of the log.
#[test]
fn the_true_entries_are_not_saved_after_a_false_hash_or_as_a_false_handover() {
    let lies: [fn(&mut Excerpt); 2] = [
        |excerpt| excerpt.previous.1 = Digest([1; 32]),
        |excerpt| excerpt.seats.successor = Some(Digest([1; 32])),
    ];
    for lie in lies {
        let (saved, _) = transfer_with(|chain| {
            let mut excerpt = first_block(&mut chain.clone(), &[0]);
            lie(&mut excerpt);
            let head = excerpt.seats.head(excerpt.block.batch.after(excerpt.previous).1);
            let (committee, vote) =
                (chain.committee(), chain.vote(Round(0), Phase::Precommit, Some(head)));
            let seal = |host| term_key(Epoch(0), host).seal(chain.fleet().id(), &vote);
            let seals = committee.seats().zip(committee.hosts().map(seal));
            excerpt.block.certificate = committee.gather(seals).unwrap();
            excerpt
        });
        assert!(!has_block(&saved));
    }
}
