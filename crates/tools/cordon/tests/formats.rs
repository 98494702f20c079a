//! Ties the program's version to the table in `docs/formats.md`, so that no format changes without it.

mod common;

use std::collections::BTreeMap;
use std::path::Path;

const PAGE: &str = include_str!("../../../../docs/formats.md");

type Formats = BTreeMap<String, u32>;

/// Each version in the table, oldest first, with the number of each format that it has.
fn table() -> Vec<(&'static str, Formats)> {
    let lines = PAGE.lines().skip_while(|line| !line.starts_with("| Format |"));
    let cells = |line: &'static str| Vec::from_iter(line.split('|').map(str::trim));
    let rows = Vec::from_iter(lines.take_while(|line| line.starts_with('|')).map(cells));
    let column = |at: usize| {
        let number = |row: &Vec<&str>| Some((row[1].replace('`', ""), row[at].parse().ok()?));
        (rows[0][at], rows.iter().filter_map(number).collect())
    };
    (0..rows[0].len()).filter(|&at| rows[0][at].contains('.')).map(column).collect()
}

fn listed(text: &str) -> Formats {
    let format = |line: &str| {
        let (name, number) = line.strip_prefix("cordon ").unwrap().split_once(' ').unwrap();
        (name.to_owned(), number.parse().unwrap())
    };
    text.lines().map(format).collect()
}

fn printed(arguments: &str) -> String {
    String::from_utf8(common::cordon(Path::new("."), arguments).output().unwrap().stdout).unwrap()
}

/// A version's major and minor numbers.
fn series(version: &str) -> [u32; 2] {
    let mut numbers = version.split('.').map(|number| number.parse().unwrap());
    [numbers.next().unwrap(), numbers.next().unwrap()]
}

#[test]
fn the_last_column_has_this_programs_version_and_formats() {
    let (version, formats) = table().pop().unwrap();
    assert_eq!(listed(&printed("formats")), formats);
    let own = printed("--version");
    assert_eq!(series(own.strip_prefix("cordon ").unwrap()), series(version));
}

/// Raising a format's number in the last column therefore fails too, unless the version rises with it.
#[test]
fn the_minor_version_rises_with_every_step_of_every_format() {
    for pair in table().windows(2) {
        let [(old_version, old), (new_version, new)] = pair else { unreachable!() };
        let rise = |(name, &number): (_, &u32)| number - old.get(name).unwrap_or(&1);
        let ([major, minor], steps) = (series(old_version), new.iter().map(rise).sum::<u32>());
        assert!(series(new_version) >= [major, minor + steps.max(1)], "{new_version} is too low");
    }
}

/// A new format at number 1 is no step. It therefore needs a new version only because no released column may gain one.
#[test]
fn a_released_version_gains_no_format() {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../testing/samples");
    let released = table().into_iter().filter(|(version, _)| samples.join(version).exists());
    let counts = Vec::from_iter(released.map(|(version, it)| (version, it.len())));
    assert_eq!(counts, [("0.1.0", 11), ("0.2.0", 15), ("0.3.0", 15), ("0.4.0", 15)]);
    for (version, formats) in &table()[1..counts.len()] {
        let shown = std::fs::read_to_string(samples.join(version).join("shown/formats")).unwrap();
        assert_eq!(*formats, listed(&shown));
    }
}
