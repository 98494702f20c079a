//! Sees to what a fault may need, and no other host may have: a key in a customer's file, and the results of
//! `random` and its kin. Two of those may give their generator's state away, and with it every other client's numbers.

use std::time::{Duration, Instant};

use bytes::Bytes;
use cordon_native::{Event, Transcript, Verdict};
use memchr::memmem;

use super::replays::IsWanted;
use crate::Sandbox;
use crate::build::holds_private_key;

/// How long the stand-ins may take in all, and the processor time of each.
const TIME_MAX: Duration = Duration::from_secs(10);
const PROCESSOR_MAX: Duration = Duration::from_secs(1);
/// The bits of a number that a stand-in keeps, and how many such stand-ins are tried. A fault that one number in seven
/// leads to needs none of the bits. The others are the bottom, and the top of 31 bits and of 48.
const STAND_INS: [(u64, u8); 5] =
    [(0, 64), (0xff, 1), (0xffff, 1), (0xffff << 15, 4), (0xffff << 32, 4)];
/// How many drawn bits the evidence may have, apart from numbers that the server has told its client.
const KEPT_BITS_MAX: u32 = 16;
const NUMBER_BYTES: usize = 8;

/// Returns `None` if the evidence cannot do without a secret.
pub(super) fn withhold(
    sandbox: &Sandbox,
    evidence: Transcript,
    is_wanted: IsWanted,
) -> Option<Transcript> {
    let is_start_up = |it: &&Event| !matches!(it, Event::Open { .. } | Event::Datagram { .. });
    let start_up = evidence.events.iter().take_while(is_start_up);
    let told =
        start_up.flat_map(|it| if let Event::Data { bytes, .. } = it { &bytes[..] } else { &[] });
    let told = Vec::from_iter(told.copied());
    if holds_private_key(&told) {
        return None;
    }
    let deadline = Instant::now() + TIME_MAX;
    replace_numbers(evidence, |trial| {
        let verdict = (Instant::now() < deadline).then(|| sandbox.replay(trial, PROCESSOR_MAX))?;
        Some(matches!(verdict, Verdict::Faulted(faults) if faults.iter().any(is_wanted)))
    })
}

/// Returns `None` if the fault needs more of the numbers than may leave, or if `has_fault` does.
fn replace_numbers(
    mut evidence: Transcript,
    has_fault: impl Fn(&Transcript) -> Option<bool>,
) -> Option<Transcript> {
    let mut spare_bits = KEPT_BITS_MAX;
    for at in 0..evidence.events.len() {
        let Some(numbers) = evidence.events[at].note(Event::NUMBERS_NOTE) else { continue };
        'numbers: for (nth, number) in numbers.as_chunks::<NUMBER_BYTES>().0.iter().enumerate() {
            let (number, from_end) =
                (u64::from_le_bytes(*number), numbers.len() - nth * NUMBER_BYTES);
            for (mask, tries) in STAND_INS.into_iter().filter(|it| it.0.count_ones() <= spare_bits)
            {
                for attempt in 0..tries {
                    // If the top bits leave the fault a range of the others, that has one of their ends.
                    let others = match attempt {
                        0 | 1 if mask & 1 == 0 && mask != 0 => 0u64.wrapping_sub(attempt.into()),
                        _ => made_up(at, nth, attempt),
                    };
                    put(&mut evidence.events[at], from_end, others & !mask | number & mask);
                    if has_fault(&evidence)? {
                        spare_bits -= mask.count_ones();
                        continue 'numbers;
                    }
                }
            }
            put(&mut evidence.events[at], from_end, number);
            is_echoed(&evidence, number).then_some(())?;
        }
    }
    Some(evidence)
}

fn made_up(at: usize, nth: usize, attempt: u8) -> u64 {
    let mut bytes = [0; NUMBER_BYTES];
    blake3::Hasher::new()
        .update(format!("{at} {nth} {attempt}").as_bytes())
        .finalize_xof()
        .fill(&mut bytes);
    u64::from_le_bytes(bytes)
}

fn put(note: &mut Event, from_end: usize, number: u64) {
    if let Event::Random { bytes } = note {
        let (before, after) = bytes.split_at(bytes.len() - from_end);
        *bytes = Bytes::from([before, &number.to_le_bytes(), &after[NUMBER_BYTES..]].concat());
    }
}

fn is_echoed(evidence: &Transcript, number: u64) -> bool {
    let texts =
        [format!("{number}"), format!("{number:x}"), format!("{number:X}")].map(String::into_bytes);
    let words = [(number as u32).to_le_bytes(), (number as u32).to_be_bytes()].map(Vec::from);
    evidence.events.iter().any(|event| match event {
        Event::Data { bytes, .. } | Event::Datagram { bytes, .. } => {
            texts.iter().chain(&words).any(|it| memmem::find(bytes, it).is_some())
        }
        _ => false,
    })
}
