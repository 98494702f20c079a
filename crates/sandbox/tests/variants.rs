//! Tests variants of a bug that get another name. The guard must block them, or else report and
//! hold them.

mod common;

use std::collections::BTreeSet;
use std::sync::LazyLock;

use cordon_sandbox::Program;

static PROGRAM: LazyLock<Program> = LazyLock::new(|| {
    common::load_with(include_str!("cases/shapes.c"), &[], "short_read_bytes = 16")
});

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

/// The exceptions are the documented limit: a variant that has another name and trips only a short
/// over-read.
#[test]
fn any_detection_stops_every_variant_of_its_bug_and_blocks_no_other() {
    let (mut missed, mut mistaken) = (BTreeSet::new(), BTreeSet::new());
    let all = || ('a'..='z').chain('A'..='F').flat_map(variants);
    for (detected, variant) in
        all().flat_map(|detected| all().map(move |it| (detected.clone(), it)))
    {
        let [caught, sent] = [detected[0], variant[0]].map(char::from);
        if caught == sent {
            missed.extend((!common::stops(&PROGRAM, &detected, &variant)).then_some(caught));
        } else if common::blocks(&PROGRAM, &detected, &variant) {
            mistaken.insert([caught, sent]);
        }
    }
    assert_eq!((String::from_iter(missed), mistaken), ("ijy".to_string(), BTreeSet::new()));
}

#[test]
fn an_out_of_bounds_read_that_ends_the_parse_hides_nothing_unless_its_bug_is_lifted() {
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
