//! Tests that recursion is a fault if it would overflow a native stack, however short the request
//! is.

mod common;

use common::{Blank, Native, outcome};

fn request(letter: u8, depth: i64, work: i64) -> Vec<u8> {
    [&[letter][..], &depth.to_le_bytes(), &work.to_le_bytes()].concat()
}

#[test]
fn runaway_recursion_is_one_fault_and_recursion_that_fits_natively_is_clean() {
    let dir = common::folder(include_str!("cases/recursion.c"), &[]);
    let (program, native) = (common::load(dir.path()), Native::with_sanitizer(dir.path()));
    let mut names = Vec::new();
    for (letter, fits, overflows) in
        [(b's', 150_000, 600_000), (b'w', 15_000, 30_000), (b'o', 15_000, 90_000)]
    {
        let runaways = [(overflows, 0), (-1, 0), (-1, 500)].map(|it| request(letter, it.0, it.1));
        let deep = request(letter, fits, 100);
        assert_eq!(native.faults(&[deep.clone(), runaways[0].clone()]), [false, true]);
        assert!(outcome(&program, &deep).is_blank());
        let first = outcome(&program, &runaways[0]);
        assert!(first.bugs.len() == 1 && !first.is_unfinished(), "{}", letter as char);
        assert!(runaways.iter().all(|runaway| program.screen(runaway).unwrap().bugs == first.bugs));
        assert_eq!(program.explain(&runaways[0]).unwrap()[0].kind, "stack-overflow");
        assert!(!names.contains(&first.bugs));
        names.push(first.bugs);
    }
    assert_eq!(outcome(&program, &request(b'e', -1, 3)).bugs, names[2]);
}
