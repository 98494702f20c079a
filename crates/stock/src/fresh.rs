//! A small service with thousands of bugs, for repeated outbreaks and backlogs.

use fastrand::Rng;

use crate::Service;
use crate::words::parts;

pub const NAME: &str = "fresh";
pub const BUGS: u32 = 16_384;

pub(crate) const SERVICE: Service =
    Service { name: NAME, bugs: &[], generate: |rng, _, bytes| records(rng, bytes, None) };

/// Trips bug number `bug`, which must be below [`BUGS`], and no other. 200 to 1,000 bytes.
pub fn variant(bug: u32, seed: u64) -> Vec<u8> {
    assert!(bug < BUGS, "there are only {BUGS} fresh bugs");
    let rng = &mut Rng::with_seed(seed);
    let (bytes, trigger) = (rng.usize(200..1000), record(b'R', bug as u16, rng.u8(16..32)));
    records(rng, bytes, Some(trigger))
}

pub fn legit(seed: u64) -> Vec<u8> {
    SERVICE.legit(seed)
}

/// A harmless request of 1 KB that uses up its whole replay budget.
pub fn costly(seed: u64) -> Vec<u8> {
    costly_of_size(seed, 1000)
}

/// The budget grows with the size, so the largest request is the most costly.
pub fn costly_of_size(seed: u64, bytes: usize) -> Vec<u8> {
    let rng = &mut Rng::with_seed(seed);
    let trigger = record(b'S', u16::MAX, rng.u8(..));
    records(rng, bytes.saturating_sub(4), Some(trigger))
}

fn record(operation: u8, number: u16, byte: u8) -> [u8; 4] {
    let [high, low] = number.to_be_bytes();
    [operation, high, low, byte]
}

/// Mostly data that the service skips, with a route now and then.
fn records(rng: &mut Rng, bytes: usize, trigger: Option<[u8; 4]>) -> Vec<u8> {
    let ordinary = |rng: &mut Rng| match rng.u8(..32) {
        0 => record(b'R', rng.u16(..BUGS as u16), rng.u8(..16)),
        _ => record(b'D', rng.u16(..), rng.u8(..)),
    };
    parts(rng, bytes, trigger, ordinary).concat()
}
