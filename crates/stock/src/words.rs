//! Plausible filler, and the shape that most requests share.

use std::ops::RangeInclusive;

use fastrand::Rng;

const WORDS: &[&str] = &[
    "harbor",
    "invoice",
    "north",
    "schedule",
    "rack",
    "quarterly",
    "backup",
    "tenant",
    "blue",
    "renewal",
    "uplink",
    "notice",
    "of",
    "storage",
    "pilot",
    "the",
    "migration",
    "report",
    "for",
    "cabinet",
    "weekly",
    "order",
    "signal",
    "and",
    "capacity",
    "review",
    "east",
    "ticket",
];

pub fn word(rng: &mut Rng) -> &'static str {
    WORDS[rng.usize(..WORDS.len())]
}

/// Words joined by `separator`, cut to a length drawn from `bytes`.
pub fn text(rng: &mut Rng, separator: char, bytes: RangeInclusive<usize>) -> String {
    let bytes = rng.usize(bytes);
    let mut text = String::new();
    while text.len() < bytes {
        text += word(rng);
        text.push(separator);
    }
    text.truncate(bytes);
    text
}

/// Usually lengths in `usual`; one time in four, the last two that are legal.
pub fn near(rng: &mut Rng, usual: RangeInclusive<usize>, limit: usize) -> RangeInclusive<usize> {
    if rng.u8(..4) == 0 { limit - 1..=limit } else { usual }
}

/// Lengths that are too long: half of the time by just one.
pub fn beyond(rng: &mut Rng, limit: usize) -> RangeInclusive<usize> {
    limit + 1..=limit + if rng.bool() { 1 } else { 200 }
}

/// Ordinary parts that add up to about `bytes`, with the trigger, if any, somewhere among them.
pub fn parts<T: AsRef<[u8]>>(
    rng: &mut Rng,
    bytes: usize,
    trigger: Option<T>,
    mut part: impl FnMut(&mut Rng) -> T,
) -> Vec<T> {
    let (mut parts, mut total) = (Vec::new(), 0);
    while total < bytes {
        parts.push(part(rng));
        total += parts[parts.len() - 1].as_ref().len();
    }
    if let Some(trigger) = trigger {
        parts.insert(rng.usize(..=parts.len()), trigger);
    }
    parts
}
