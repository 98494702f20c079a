//! Tests variants of a bug that get another name. The guard must block them, or else report and
//! hold them.

mod common;

use common::{Loaded, Verdict};

fn program() -> Loaded {
    common::load_with(include_str!("cases/shapes.c"), &[], "short_read_bytes = 16")
}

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

/// The exception is the documented limit: a variant that has another name and trips only a short
/// over-read.
#[test]
fn any_detection_stops_every_variant_of_its_bug() {
    let program = program();
    for letter in ('a'..='z').chain('A'..='F') {
        let weakest = if letter == 'y' { Verdict::Unchecked } else { Verdict::Hold };
        assert!(
            common::weakest_verdict(&program, &Vec::from_iter(variants(letter))) <= weakest,
            "{letter}"
        );
    }
}

#[test]
fn an_out_of_bounds_read_that_ends_the_parse_hides_nothing_unless_its_bug_is_lifted() {
    let program = program();
    let (signature, hidden) = (common::bugs(&program, &request('z', 0)), request('z', 1));
    assert!(common::bugs(&program, &hidden).is_disjoint(&signature));
    let outcome = program.screen(&hidden).unwrap();
    for lifted in [false, true] {
        assert_eq!(outcome.names(|_| lifted).any(|name| signature.contains(&name)), !lifted);
    }
    assert!(!common::blocks(&program, &request('z', 0), &hidden[..9]));
}

#[test]
fn a_service_that_allows_no_short_reads_has_no_exceptions() {
    let lenient = program();
    let tolerated = request('y', 1);
    let service = common::folder(include_str!("cases/shapes.c"), &[&tolerated]);
    common::configure(service.path(), "short_read_bytes = 0");
    let program = common::load(service.path());
    for variant in [request('i', 0), request('i', 1), request('j', 0), request('y', 0)] {
        let outcome = common::outcome(&program, &variant);
        assert!(!outcome.bugs.is_empty() && outcome.reportable == outcome.bugs);
        assert!(common::outcome(&lenient, &variant).reportable.is_empty());
    }
    assert!(common::outcome(&program, &tolerated).reportable.is_empty());
}
