//! One catch blocks the variants that get another name, and still no other bug.

mod common;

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

#[test]
fn any_catch_blocks_every_variant_of_its_bug_and_no_other() {
    let mut wrong = Vec::new();
    let bugs = || ('a'..='z').chain('B'..='E');
    for (caught, sent) in bugs().flat_map(|caught| bugs().map(move |it| (caught, it))) {
        for (catch, variant) in
            variants(caught).flat_map(|c| variants(sent).map(move |v| (c.clone(), v)))
        {
            assert_eq!(common::bugs(&PROGRAM, &catch).len(), 1, "{:#?}", PROGRAM.explain(&catch));
            if common::blocks(&PROGRAM, &catch, &variant) != (caught == sent) {
                wrong.push(format!("{caught}{} {sent}{}", catch[1], variant[1]));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:?}");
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
fn what_may_be_one_bug_or_two_is_reported_as_two_and_blocked_as_one() {
    let [first, second] = ['A', 'B'].map(|letter| request(letter, 0));
    assert!(common::bugs(&PROGRAM, &first).is_disjoint(&common::bugs(&PROGRAM, &second)));
    assert!(common::blocks(&PROGRAM, &first, &second) && common::blocks(&PROGRAM, &second, &first));
}
