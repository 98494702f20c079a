//! Guesses which bytes of binary data a fault needs. The guess only chooses which are tried together.
//!
//! To find one needed byte among many spare ones takes about twenty trials, and to try it by itself takes one.

/// Lengths and tags have bytes below this, which few others are.
const SMALL: u8 = 8;
/// A protocol's first few bytes usually say what it is.
const MAGIC_BYTES: usize = 6;
/// So many bytes on each side of one are its neighbours.
const NEIGHBOURS: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Chance {
    Slight,
    Fair,
    Good,
}

/// How likely it is that a fault needs the byte at this offset.
pub(super) fn chance(read: &[u8], at: usize) -> Chance {
    if at < MAGIC_BYTES {
        return Chance::Good;
    }
    let around = read[at - NEIGHBOURS..at].iter().chain(read[at + 1..].iter().take(NEIGHBOURS));
    let small_neighbours = around.filter(|it| **it < SMALL).count();
    let among_others = match (small_neighbours, read[at - 1].min(read[at])) {
        (3.., ..SMALL) | (2, 0) => Chance::Good,
        (3.., _) | (1.., ..SMALL) => Chance::Fair,
        _ => Chance::Slight,
    };
    among_others.max(as_length(read[at - 1], read[at], &read[at + 1..]))
}

/// A length leads to the end of some text, to the read's end, or to the zero with which the next field begins.
fn as_length(before: u8, byte: u8, rest: &[u8]) -> Chance {
    let (short, long) = (usize::from(byte), u16::from_be_bytes([before, byte]).into());
    let text = rest.iter().take(short + 1).take_while(|it| it.is_ascii_graphic()).count();
    let is_edge =
        |end: usize| end == rest.len() || (rest.get(end) == Some(&0) && rest[end - 1] != 0);
    match byte {
        ..2 => Chance::Slight,
        4.. if text == short => Chance::Good,
        _ if is_edge(long) || (byte >= 16 && byte.is_power_of_two() && is_edge(short)) => {
            Chance::Good
        }
        _ if is_edge(short) => Chance::Fair,
        _ => Chance::Slight,
    }
}
