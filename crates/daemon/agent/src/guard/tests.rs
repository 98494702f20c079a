//! Tests the moment between a signature's confirmation and its entry, which a real fleet passes too quickly.

use cordon_ledger::{
    Batch, Block, Chain, Command, Digest, Ed25519, Entry, Genesis, LogIndex, Module, Observers,
    Phase, Round, Time,
};
use cordon_native::{Class, SiteKey};

use super::*;
use crate::files::setup::{HostPublicKeys, Secret, sign_roster};

pub(crate) const OPERATOR: Secret = Secret([9; 32]);

pub(crate) fn genesis_chain() -> Chain {
    chain_of(Module { name: "toy".into(), digest: Digest::default(), bytes: 1 })
}

pub(super) fn chain_of(service: Module) -> Chain {
    let record = |n: u8| {
        HostPublicKeys::new(&Secret([n; 32]), [n; 32]).record(([127, 0, 0, n], 1).into(), 0, n == 0)
    };
    let second = Time::from_secs(1);
    let genesis = Genesis {
        operators: vec![OPERATOR.operator()],
        operators_needed: 1,
        names: Default::default(),
        allows_redraws: false,
        committee: 1,
        seed: Digest::default(),
        round_trip: second,
        rotate_every: second,
        replace_after: second,
        retention: Default::default(),
        datacenters: vec!["here".into()],
        services: vec![service],
    };
    Chain::new(
        sign_roster(genesis, &[0, 1].map(record), &OPERATOR).unwrap().into(),
        Arc::new(Ed25519),
    )
}

pub(super) fn append(chain: &mut Chain, entry: Entry) {
    let batch = Batch([entry].into());
    let vote = chain.vote(Round(0), Phase::Precommit, Some(chain.head(&batch)));
    let seal = cordon_ledger::SecretKey::from_seed([0; 32]).seal(chain.fleet().id(), &vote);
    let block = Block::new(
        batch,
        Round(0),
        chain.committee().gather(chain.committee().seats().zip([seal])).unwrap(),
    );
    let certified = chain.certify(&[block]).unwrap().remove(0);
    chain.install(certified);
}

#[test]
fn a_covered_variant_that_is_only_confirmed_is_not_observed_as_new() {
    let on = |site, object| {
        let [site, object] = [site, object].map(|it| SiteKey::new(it).unwrap());
        Signature { build: BuildId(0), bug: BugName { class: Class::Bounds, site, object }.id() }
    };
    let (mut chain, observers) = (genesis_chain(), Observers::everyone());
    append(&mut chain, Entry::Signature(on(1, 9)));
    let mut command = chain.draft(Command::ObserveNew { service: "toy".into(), observers });
    command.approve(chain.fleet().id(), 0, &OPERATOR.signing(), Time::MAX);
    append(&mut chain, Entry::Command(command.into()));

    let (services, place) = (chain.shared_services(), Some((HostId(1), 0)));
    let mut table = SignatureTable { services, place, ..Default::default() };
    let (variant, new) = (on(2, 9), on(3, 8));
    table.confirm([variant, new].into_iter());
    let guard = Guard { table: table.into(), ..Guard::default() };
    assert_eq!([variant, new].map(|it| guard.is_lifted(it.build, it.bug)), [false, true]);
}

#[test]
fn a_block_is_no_news_to_the_tables_only_if_it_orders_what_was_enforced() {
    let [first, second] = [1, 2].map(|it| Signature { build: BuildId(0), bug: [it; 16] });
    let (before, mut after) = (genesis_chain(), genesis_chain());
    append(&mut after, Entry::Signature(first));
    let table = |chain: &Chain, confirmed: &[Signature]| {
        let mut table = SignatureTable { services: chain.shared_services(), ..Default::default() };
        table.confirm(confirmed.iter().copied());
        table
    };
    let only_orders = |confirmed: &[Signature], left: &[Signature]| {
        let before = table(&before, confirmed);
        let next = SignatureTable { lifts: before.lifts.clone(), ..table(&after, left) };
        before.only_orders(&[first], &next)
    };
    assert!(only_orders(&[first], &[]) && only_orders(&[first, second], &[second]));
    assert!(!only_orders(&[], &[]), "the block brings it");
    assert!(!only_orders(&[first, second], &[]), "another is no longer enforced");
    assert!(!only_orders(&[first], &[second]), "another is new");
}

#[tokio::test]
async fn a_check_waits_for_a_build_that_is_loading_but_not_for_one_that_is_overdue() {
    for (time_left, has_come) in [(Time::from_secs(3600), true), (Time::ZERO, false)] {
        let services = genesis_chain().shared_services();
        let deadline = (Digest::default(), tokio::time::Instant::now() + time_left);
        let guard = Guard {
            table: SignatureTable { services, ..Default::default() }.into(),
            awaited: BTreeMap::from([("toy".into(), deadline)]).into(),
            ..Guard::default()
        };
        let is_loaded = std::cell::Cell::new(false);
        let load = async {
            is_loaded.set(has_come);
            guard.changed.send_replace(());
        };
        let waited = tokio::join!(biased; guard.await_build("toy", |_| is_loaded.get()), load).0;
        assert_eq!(waited, has_come);
    }
}

#[test]
fn an_input_with_a_revoked_bug_is_covered_if_a_signature_blocks_its_other_bug() {
    let source = "int LLVMFuzzerTestOneInput(const unsigned char *data, unsigned long size) {
        volatile char read[8], written[8];
        char first = read[data[0]];
        if (data[1]) written[data[1]] = 1;
        return written[data[2]] = first;
    }";
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("harness.c"), source).unwrap();
    let settings = "name = 'toy'\nsources = ['harness.c']\nmax_request_bytes = 9\nbudget = { steps = 500_000_000, steps_per_byte = 0 }";
    std::fs::write(folder.path().join("service.toml"), settings).unwrap();
    let built = cordon_sandbox::build(folder.path()).unwrap();
    let program = cordon_sandbox::Program::load(&built.path, folder.path()).unwrap();

    let (mut chain, build) = (genesis_chain(), BuildId(0));
    for exploit in [[8, 0, 0], [0, 8, 0]] {
        let bug = program.detect_request(&exploit).unwrap().bugs[0];
        append(&mut chain, Entry::Signature(Signature { build, bug }));
    }
    let mut command = chain.draft(Command::Revoke(LogIndex(1)));
    command.approve(chain.fleet().id(), 0, &OPERATOR.signing(), Time::MAX);
    append(&mut chain, Entry::Command(command.into()));
    let table = SignatureTable { services: chain.shared_services(), ..Default::default() };
    let guard = Guard { table: table.into(), ..Guard::default() };
    let mut both = program.detect_request(&[8, 0, 8]).unwrap();
    assert_eq!(both.bugs.len(), 2);
    assert_eq!(guard.drop_covered(build, &mut both), Some(Reply::Covered(Some(LogIndex(2)))));
}
