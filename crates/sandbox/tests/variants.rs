//! Variants that get another name: the guard blocks them, or else reports and holds them.

mod common;

use std::collections::BTreeSet;
use std::sync::LazyLock;

use cordon_sandbox::Program;

static PROGRAM: LazyLock<Program> =
    LazyLock::new(|| common::load(common::folder(include_str!("cases/shapes.c"), &[]).path()));

fn request(letter: char, way: u8) -> Vec<u8> {
    let text = match letter {
        'i' => "a long text, with a \\",
        'j' => "   ",
        _ => "twenty-two-letters-long",
    };
    [&[letter as u8, way, 99], text.as_bytes()].concat()
}

fn variants(letter: char) -> impl Iterator<Item = Vec<u8>> {
    let ways = if letter == 'z' { 1 } else { 3 };
    (0..ways).map(move |way| request(letter, way))
}

/// The exceptions are the documented limit: the variant has another name, and only a short over-read.
#[test]
fn any_catch_stops_every_variant_of_its_bug_and_blocks_no_other() {
    let (mut missed, mut mistaken) = (BTreeSet::new(), BTreeSet::new());
    let all = || ('a'..='z').chain('A'..='F').flat_map(variants);
    for (catch, variant) in all().flat_map(|catch| all().map(move |it| (catch.clone(), it))) {
        let [caught, sent] = [catch[0], variant[0]].map(char::from);
        if caught == sent {
            missed.extend((!common::stops(&PROGRAM, &catch, &variant)).then_some(caught));
        } else if common::blocks(&PROGRAM, &catch, &variant) {
            mistaken.insert([caught, sent]);
        }
    }
    assert_eq!((String::from_iter(missed), mistaken), ("ijy".to_string(), BTreeSet::new()));
}

#[test]
fn a_stray_read_that_ends_the_parse_hides_nothing_unless_its_bug_is_lifted() {
    let (signature, hidden) = (common::bugs(&PROGRAM, &request('z', 0)), request('z', 1));
    assert!(common::bugs(&PROGRAM, &hidden).is_disjoint(&signature));
    let outcome = PROGRAM.screen(&hidden).unwrap();
    for lifted in [false, true] {
        assert_eq!(outcome.names(|_| lifted).any(|name| signature.contains(&name)), !lifted);
    }
    assert!(!common::blocks(&PROGRAM, &request('z', 0), &hidden[..9]));
}

#[test]
fn a_service_that_allows_no_short_reads_has_no_exceptions() {
    let tolerated = request('y', 1);
    let service = common::folder(include_str!("cases/shapes.c"), &[&tolerated]);
    common::configure(service.path(), "short_read_bytes = 0");
    let program = common::load(service.path());
    for variant in [request('i', 0), request('i', 1), request('j', 0), request('y', 0)] {
        let outcome = common::outcome(&program, &variant);
        assert!(!outcome.bugs.is_empty() && outcome.reportable == outcome.bugs);
        assert!(common::outcome(&PROGRAM, &variant).reportable.is_empty());
    }
    assert!(common::outcome(&program, &tolerated).reportable.is_empty());
}
