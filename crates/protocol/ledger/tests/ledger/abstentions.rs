//! Blocks and certificates of confirmation that some signers sealed on vouchers.

use std::sync::Arc;

use super::*;

fn voucher(chain: &Chain, bug: u8) -> Voucher {
    let parts = quorum(chain, &Voucher::statement(chain, signature(bug)));
    Voucher::aggregate(chain, signature(bug), &parts).unwrap()
}

/// A quorum whose first signer abstains on each of these signatures.
fn on_vouchers(chain: &Chain, statement: &Statement, vouchers: &[Voucher]) -> Quorum {
    let unreplayed = Vec::from_iter(vouchers.iter().map(|it| it.signature));
    let abstaining = quorum(chain, &statement.clone().except(chain, &unreplayed));
    let plain = quorum(chain, statement);
    let first = abstaining.iter().take(1).map(|(seat, seal)| (seat, seal, &unreplayed[..]));
    let rest = plain.iter().skip(1).map(|(seat, seal)| (seat, seal, &[][..]));
    let voucher_of = |signature| vouchers.iter().find(|it| it.signature == signature);
    Quorum::on_vouchers(chain, first.chain(rest), voucher_of).unwrap()
}

/// What a relay might make of `good`, which carries the vouchers of bugs 1 and 2.
fn tampered(chain: &Chain, good: &Quorum) -> Vec<Quorum> {
    let changes: [&dyn Fn(&mut Abstentions); 6] = [
        &|it| _ = it.vouchers.pop(),
        &|it| it.vouchers.reverse(),
        &|it| it.vouchers[0].0 <<= 1,
        &|it| it.vouchers[0].1.seals = voucher(chain, 3).seals,
        &|it| it.vouchers[0].1.signers &= it.vouchers[0].1.signers - 1,
        &|it| it.outgoing = Committee::clone(chain.committee()),
    ];
    let changed = changes.map(|change| {
        let mut quorum = good.clone();
        change(Arc::make_mut(quorum.abstentions.as_mut().unwrap()));
        quorum
    });
    [&changed[..], &[Quorum { abstentions: None, ..good.clone() }]].concat()
}

/// The log after a handover, with a voucher of each committee.
fn two_terms() -> (Chain, [Voucher; 2]) {
    let mut chain = chain(4, 1, 20, 0);
    let old = voucher(&chain, 1);
    draw(&mut chain);
    let accepted = acceptances(&chain);
    append(&mut chain, &accepted);
    let vouchers = [old, voucher(&chain, 2)];
    (chain, vouchers)
}

#[test]
fn an_abstainers_precommit_counts_only_with_its_vouchers() {
    let (mut chain, vouchers) = two_terms();
    let block = |bugs: &[u8]| {
        let batch = Batch(bugs.iter().map(|&bug| Entry::Signature(signature(bug))).collect());
        let vote = chain.vote(Round(0), Phase::Precommit, Some(chain.head(&batch)));
        Block::new(batch, Round(0), on_vouchers(&chain, &vote, &vouchers))
    };
    let good = block(&[1, 2, 3]);
    assert!(chain.certify(&[block(&[1, 3])]).is_err(), "a voucher for nothing in the batch");
    for certificate in tampered(&chain, &good.certificate) {
        assert!(chain.certify(&[Block { certificate, ..good.clone() }]).is_err());
    }
    let certified = chain.certify(&[decode(&encode(&good)).unwrap()]).unwrap().remove(0);
    let installed = chain.install(certified);
    let replayed = installed.signers_of(&Entry::Signature(signature(1)));
    assert_eq!(
        replayed,
        Vec::from_iter(vouchers[0].seats().map(|it| chain.outgoing().host_of(it)))
    );
    assert!(chain.verify(&installed.excerpt().unpack(&chain).unwrap().1), "without the log");
}

#[test]
fn so_does_its_seal_on_a_list() {
    let (chain, vouchers) = two_terms();
    let (sequence, signatures) =
        (Sequence { epoch: Epoch(1), number: 1 }, [1, 2].map(signature).into());
    let confirmation = Confirmation { sequence, height: chain.height(), signatures };
    let plain = on_vouchers(&chain, &Statement::Confirmation(&confirmation), &vouchers);
    let good = Certificate::aggregate(confirmation, plain, &chain).unwrap();
    for quorum in tampered(&chain, &good.quorum) {
        assert!(Certificate { quorum, ..good.clone() }.verify(&chain).is_err());
    }
    assert!(decode::<Certificate>(&encode(&good)).unwrap().verify(&chain).is_ok());
}

#[test]
fn a_start_checks_the_vouchers_of_the_last_block_only() {
    let (start, vouchers) = two_terms();
    let mut chain = start.clone();
    let batch = Batch([1, 2].map(|bug| Entry::Signature(signature(bug))).into());
    let vote = chain.vote(Round(0), Phase::Precommit, Some(chain.head(&batch)));
    let good = Block::new(batch, Round(0), on_vouchers(&chain, &vote, &vouchers));
    let forged = tampered(&chain, &good.certificate);
    let certified = chain.certify(std::slice::from_ref(&good)).unwrap().remove(0);
    chain.install(certified);
    let next = append(&mut chain, &[Entry::Signature(signature(3))]);
    let is_proved = |blocks: &[&Block]| {
        let mut loader = LogLoader::new(start.clone());
        blocks.iter().all(|&it| loader.add(vec![it.clone()], loader.unproved().last()))
            && loader.prove().is_ok()
    };
    assert!(is_proved(&[&good]));
    for certificate in forged {
        let block = Block { certificate, ..good.clone() };
        assert!(!is_proved(&[&block]) && is_proved(&[&block, &next]));
    }
}
