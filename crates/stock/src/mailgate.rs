//! Mail messages.

use std::ops::RangeInclusive;

use fastrand::Rng;

use crate::Service;
use crate::words::{beyond, near, parts, text, word};

pub const SERVICE: Service = Service {
    name: "mailgate",
    bugs: &["long-header", "quoted-boundary", "stale-recipient", "short-body"],
    generate,
};

fn generate(rng: &mut Rng, bug: Option<&str>, bytes: usize) -> Vec<u8> {
    let trigger = match bug {
        Some("long-header") => {
            let length = beyond(rng, 255);
            Some(subject(rng, length))
        }
        Some("quoted-boundary") => Some(format!("Boundary: \"{}\"\n", text(rng, '-', 1..=70))),
        Some("stale-recipient") => {
            Some(format!("{}Resent-From: {}\nNotify: yes\n", to(rng), word(rng)))
        }
        _ => None,
    };
    let headers = parts(rng, bytes * 2 / 3, trigger, header).concat();
    let body = text(rng, ' ', bytes / 5..=bytes / 4);
    let declared = if bug == Some("short-body") {
        beyond(rng, body.len())
    } else {
        near(rng, 0..=9, body.len())
    };
    format!("{headers}Content-Length: {}\n\n{body}", rng.usize(declared)).into_bytes()
}

fn header(rng: &mut Rng) -> String {
    match rng.u8(..8) {
        0 => {
            let length = near(rng, 10..=70, 255);
            subject(rng, length)
        }
        1 => format!("Boundary: {}\n", text(rng, '-', 1..=70)),
        2 => to(rng),
        3 => format!("Resent-From: {}\n{}Notify: yes\n", word(rng), to(rng)),
        _ => format!("Received: from {}.example by {}\n", word(rng), text(rng, '.', 20..=60)),
    }
}

fn to(rng: &mut Rng) -> String {
    format!("To: {}@{}.example\n", word(rng), word(rng))
}

/// The length is that of the decoded subject.
fn subject(rng: &mut Rng, length: RangeInclusive<usize>) -> String {
    let space = [" ", "_", "=20"][rng.usize(..3)];
    format!("Subject: {}\n", text(rng, ' ', length).replace(' ', space))
}
