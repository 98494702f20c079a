//! The stock keeps its word: each bug has one signature, and legitimate requests have none.

use std::collections::BTreeSet;

use cordon_sandbox::{BugId, Outcome, Program};
use cordon_stock::{SERVICES, fresh, parser};

fn load(name: &str) -> Program {
    let dir = tempfile::tempdir().unwrap();
    cordon_stock::unpack(dir.path()).unwrap();
    let stamp = || std::fs::read(dir.path().join(name).join("build/cordon-stamp.json")).unwrap();
    let (shipped, built) = (stamp(), cordon_sandbox::build(&dir.path().join(name)).unwrap());
    assert!(shipped == stamp(), "{name} is stale: cargo run -p cordon-stock --example refresh");
    Program::load(&built.path, dir.path()).unwrap()
}

fn only_bug(program: &Program, request: &[u8]) -> BugId {
    match program.run(request).unwrap().bugs[..] {
        [bug] => bug,
        _ => panic!("{}: {:#?}", request.escape_ascii(), program.explain(request)),
    }
}

/// How many of these signatures would make the guard block a request.
fn blockers(program: &Program, request: &[u8], signatures: &BTreeSet<BugId>) -> usize {
    let names: BTreeSet<_> = program.screen(request).unwrap().names(|_| false).collect();
    names.intersection(signatures).count()
}

#[test]
fn each_named_bug_has_one_signature_of_its_own() {
    for service in SERVICES {
        let program = load(service.name);
        program.check_tolerance().unwrap();
        let mut signatures = BTreeSet::new();
        for bug in service.bugs {
            let found: BTreeSet<_> =
                (0..300).map(|seed| only_bug(&program, &service.attack(bug, seed))).collect();
            assert_eq!(found.len(), 1, "{bug}");
            signatures.extend(found);
        }
        assert_eq!(signatures.len(), service.bugs.len());
        for (bug, seed) in service.bugs.iter().flat_map(|bug| (0..50).map(move |seed| (bug, seed)))
        {
            assert_eq!(blockers(&program, &service.attack(bug, seed), &signatures), 1, "{bug}");
        }
        for seed in 0..1000 {
            assert_eq!(
                program.run(&service.legit(seed)).unwrap(),
                Outcome::default(),
                "{} {seed}",
                service.name
            );
        }
    }
}

fn check_supply(program: &Program, bugs: u32, variant: fn(u32, u64) -> Vec<u8>) {
    let mut signatures = BTreeSet::new();
    for bug in 0..bugs {
        let [first, second] =
            [0, 1].map(|n| only_bug(program, &variant(bug, u64::from(bug) * 2 + n)));
        assert!(first == second && signatures.insert(first), "{bug}");
    }
    // Or the lab would see a host immune before its outbreak.
    for bug in 0..bugs {
        assert_eq!(blockers(program, &variant(bug, 0), &signatures), 1, "{bug}");
    }
}

#[test]
fn fresh_bugs_are_all_different() {
    let program = load(fresh::NAME);
    check_supply(&program, fresh::BUGS, fresh::variant);
    assert_eq!(
        program.run(&fresh::costly(1)).unwrap(),
        Outcome { over_budget: true, ..Outcome::default() }
    );
}

#[test]
fn the_parsers_fresh_bugs_are_all_different() {
    let program = load(parser::NAME);
    check_supply(&program, parser::BUGS, parser::variant);
    for seed in 0..100 {
        assert_eq!(program.run(&parser::legit(seed)).unwrap(), Outcome::default());
        assert!((16_000..=65_536).contains(&parser::variant(0, seed).len()));
    }
}
