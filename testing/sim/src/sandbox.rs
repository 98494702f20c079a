//! The fake sandbox. Its program has numbered bugs, and each input says which one it trips.

use std::collections::BTreeSet;

use bytes::Bytes;
use cordon_ledger::{BugId, BuildId, Chain, Command, Digest, Module, Signature, Time};

/// No input trips a bug from here on, so a signature that names one is a fake.
pub const FIRST_FAKE: u32 = 1_000_000;
/// Only the first build has the bugs from here to [`FIRST_FAKE`]. See [`replay_on`].
pub const FIRST_RENAMED: u32 = 900_000;

/// An input with this variant takes `SLOW_REPLAY_TAKES` longer on any build but the first.
pub const SLOW_ON_LATER_BUILDS: u32 = u32::MAX;
const SLOW_REPLAY_TAKES: Time = Time::from_millis(200);

pub fn module(build: BuildId) -> Module {
    Module { name: "toy".into(), digest: Digest([build.0 as u8; 32]), bytes: 3 }
}

/// A module whose digest is truly that of [`module_file`], so that hosts can fetch it.
pub fn module_with_file(build: BuildId) -> Module {
    Module { digest: Digest::of_bytes(&module_file(build)), ..module(build) }
}

/// Three bytes whose digest begins with the build's number, as [`build_of`] needs.
pub fn module_file(build: BuildId) -> Bytes {
    let mut files = (0..u16::MAX).map(|n| [&n.to_be_bytes()[..], &[0]].concat());
    files.find(|file| build_of(Digest::of_bytes(file)) == build).expect("one in 256 is").into()
}

/// Enrols `module`, which becomes the newest build only at the older one's [`retirement`].
pub fn addition(module: Module) -> Command {
    Command::AddBuild { module, moved: Vec::new(), is_newest: false }
}

pub fn retirement(build: BuildId) -> Command {
    Command::RetireBuilds([build].into())
}

pub fn build_of(module: Digest) -> BuildId {
    BuildId(module.0[0].into())
}

pub fn signature(bug: u32) -> Signature {
    Signature { build: BuildId(0), bug: u128::from(bug).to_be_bytes() }
}

/// The bug's signature on the build that guards use at the end of `chain`.
pub fn active_signature(chain: &Chain, bug: u32) -> Signature {
    let build = chain.services().get("toy").map_or(BuildId(0), |service| service.active);
    Signature { build, ..signature(bug) }
}

/// The bug's signature on each build whose signatures guards enforce at the end of `chain`.
pub fn shared_signatures(chain: &Chain, bug: u32) -> impl Iterator<Item = Signature> {
    let active = active_signature(chain, bug);
    chain.services().sharing(active.build).map(move |(build, _)| Signature { build, ..active })
}

pub fn number(signature: Signature) -> u32 {
    u32::try_from(u128::from_be_bytes(signature.bug)).unwrap_or(u32::MAX)
}

pub fn input(bug: u32, variant: u32) -> Bytes {
    [bug.to_be_bytes(), variant.to_be_bytes()].concat().into()
}

/// An input that trips two bugs. It is the only kind that has eleven bytes.
pub fn input_for_both([first, second]: [u32; 2], variant: u32) -> Bytes {
    [&input(first, variant), &second.to_be_bytes()[1..]].concat().into()
}

pub fn replay(input: &[u8]) -> Vec<BugId> {
    let first = input.first_chunk().map(|bug| u32::from_be_bytes(*bug));
    let second = match input.get(8..) {
        Some(&[high, middle, low]) => Some(u32::from_be_bytes([0, high, middle, low])),
        _ => None,
    };
    let bugs = first.into_iter().chain(second).filter(|&bug| bug < FIRST_FAKE);
    Vec::from_iter(BTreeSet::from_iter(bugs.map(|bug| signature(bug).bug)))
}

/// Every build has the same bugs below [`FIRST_RENAMED`]. On a later build, an input for one of the others
/// trips the bug whose number is its variant, or nothing if that is a fake.
pub fn replay_on(build: BuildId, input: &[u8]) -> Vec<BugId> {
    let bugs = replay(input);
    let is_renamed = |&bug: &BugId| number(Signature { build, bug }) >= FIRST_RENAMED;
    if build > BuildId(0) && bugs.iter().any(is_renamed) { replay(&input[4..]) } else { bugs }
}

/// How much longer than usual the replay of `input` takes on `build`.
pub fn extra_time(build: BuildId, input: &[u8]) -> Time {
    let is_slow = build > BuildId(0) && input.ends_with(&SLOW_ON_LATER_BUILDS.to_be_bytes());
    if is_slow { SLOW_REPLAY_TAKES } else { Time::ZERO }
}
