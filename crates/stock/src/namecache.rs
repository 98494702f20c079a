//! Runs of binary records. One in four trips the over-read that the service tolerates.

use std::ops::RangeInclusive;

use fastrand::Rng;

use crate::Service;
use crate::words::{beyond, near, parts, text};

pub const SERVICE: Service =
    Service { name: "namecache", bugs: &["long-name", "bad-class", "blank-text"], generate };

fn generate(rng: &mut Rng, bug: Option<&str>, bytes: usize) -> Vec<u8> {
    let odd_keys = usize::from(rng.get_seed() % 4 == 3);
    let trigger = bug.map(|bug| match bug {
        "long-name" => {
            let length = beyond(rng, 256);
            name(rng, length)
        }
        "bad-class" => record(b'C', &[rng.u8(16..24), rng.u8(..)]),
        _ => record(b'T', &vec![b' '; rng.usize(1..200)]),
    });
    let ordinary = |rng: &mut Rng| match rng.u8(..4) {
        0 => {
            let length = near(rng, 8..=60, 256);
            name(rng, length)
        }
        1 => record(b'C', &[rng.u8(..16), rng.u8(..)]),
        2 => record(b'T', (text(rng, ' ', 1..=90) + &" ".repeat(rng.usize(..20))).as_bytes()),
        _ => {
            let length = rng.usize(2..20) * 2 + odd_keys;
            record(b'K', text(rng, '/', length..=length).as_bytes())
        }
    };
    parts(rng, bytes, trigger, ordinary).concat()
}

fn record(kind: u8, data: &[u8]) -> Vec<u8> {
    [&[kind][..], &(data.len() as u16).to_be_bytes(), data].concat()
}

/// Labels that take up exactly the drawn length, each with its length byte.
fn name(rng: &mut Rng, length: RangeInclusive<usize>) -> Vec<u8> {
    let (mut labels, length) = (Vec::new(), rng.usize(length));
    while labels.len() < length {
        let left = length - labels.len() - 1;
        let label = text(rng, '-', if left < 24 { left..=left } else { 3..=20 });
        labels.push(label.len() as u8);
        labels.extend(label.bytes());
    }
    record(b'N', &labels)
}
