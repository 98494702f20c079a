//! JSON documents: lists of orders.

use fastrand::Rng;

use crate::Service;
use crate::words::{beyond, near, parts, text, word};

pub const SERVICE: Service = Service {
    name: "jsonstore",
    bugs: &["long-number", "wide-escape", "trailing-space"],
    generate,
};

/// Fresh bugs in a real parser, with documents of 16 to 64 KB.
pub mod parser {
    use super::*;

    pub const NAME: &str = SERVICE.name;
    pub const BUGS: u32 = 256;

    /// Trips bug number `bug`, which must be below [`BUGS`], and no other.
    pub fn variant(bug: u32, seed: u64) -> Vec<u8> {
        assert!(bug < BUGS, "the parser has only {BUGS} fresh bugs");
        let rng = &mut Rng::with_seed(seed);
        let length = beyond(rng, 31);
        let trigger = format!(r#""attr-{bug}":"{}""#, text(rng, ' ', length));
        large(rng, Some(trigger))
    }

    pub fn legit(seed: u64) -> Vec<u8> {
        large(&mut Rng::with_seed(seed), None)
    }

    fn large(rng: &mut Rng, trigger: Option<String>) -> Vec<u8> {
        let bytes = rng.usize(16 << 10..62 << 10);
        document(rng, bytes, trigger).into_bytes()
    }
}

fn generate(rng: &mut Rng, bug: Option<&str>, bytes: usize) -> Vec<u8> {
    let trigger = match bug {
        Some("long-number") => {
            let length = beyond(rng, 63);
            Some(format!(r#""total":{}"#, digits(rng, length)))
        }
        Some("wide-escape") => {
            let string = text(rng, ' ', 0..=30)
                + &r"\u20ac".repeat(rng.usize(2..9))
                + &text(rng, ' ', 0..=3);
            Some(if rng.bool() {
                format!(r#""{string}":1"#)
            } else {
                format!(r#""note":["{string}"]"#)
            })
        }
        _ => None,
    };
    let mut document = document(rng, bytes, trigger);
    if bug == Some("trailing-space") {
        let cut = document.rfind([',', ':', '[', '{'][rng.usize(..4)]).unwrap_or(0);
        document.replace_range(cut + 1.., &" ".repeat(rng.usize(1..9)));
    }
    document.into_bytes()
}

fn document(rng: &mut Rng, bytes: usize, trigger: Option<String>) -> String {
    let trigger = trigger.map(|member| order(rng, &member));
    let ordinary = |rng: &mut Rng| {
        let (attribute, number) = (near(rng, 4..=20, 31), near(rng, 1..=6, 63));
        let member = match rng.u8(..3) {
            0 => format!(r#""attr-{}":"{}""#, rng.u8(..), text(rng, ' ', attribute)),
            1 => format!(r#""total":{}"#, digits(rng, number)),
            _ => format!(r#""price":"caf\u00e9 \u20ac{}\n""#, rng.u16(..)),
        };
        order(rng, &member)
    };
    format!(
        r#"{{"orders":[{}]}}"#,
        parts(rng, bytes.saturating_sub(80), trigger, ordinary).join(",")
    )
}

fn order(rng: &mut Rng, member: &str) -> String {
    let (id, paid, weight) = (rng.u32(..), rng.bool(), rng.f32() * 100.0);
    let (name, city, tag, note) = (word(rng), word(rng), word(rng), text(rng, ' ', 20..=90));
    format!(
        r#"{{"id":{id},"customer":{{"name":"{name}", "city":"{city}"}},{member},"paid":{paid},"weight":{weight:.2},"tags":["{tag}",null],"note":"{note}"}}"#
    )
}

fn digits(rng: &mut Rng, length: std::ops::RangeInclusive<usize>) -> String {
    (0..rng.usize(length)).map(|_| rng.char('1'..='9')).collect()
}
