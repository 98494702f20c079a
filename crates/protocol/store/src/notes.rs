//! The contents of the two small files beside a host's keys on which its safety rests: its last vote and its anchors.
//!
//! The anchors have a check, in a place where versions up to 0.2.0 ignore it, and count as lost if damaged. A read error
//! is returned instead, because the file may be whole, and going on would overwrite it.

use std::io;

use cordon_host::LastVote;
use cordon_ledger::{Anchor, Digest, Epoch, Height, decode, decode_start, encode};

use crate::disk::{Disk, SideFile};

fn load(disk: &impl Disk, file: SideFile, name: &str) -> io::Result<Vec<u8>> {
    match disk.load(file, 0, usize::MAX) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        read => read.map_err(|error| io::Error::new(error.kind(), format!("{name}: {error}"))),
    }
}

/// A vote is always believed. Version 0.2.0 writes over only the start of the file, so a check could not tell its vote
/// from damage, and forgetting a vote is unsafe.
pub(crate) fn read_last_vote(disk: &impl Disk) -> io::Result<LastVote> {
    Ok(decode_start(&load(disk, SideFile::LastVote, "keys/last-vote")?).unwrap_or_default())
}

/// The first item of the list. No checkpoint has its height.
fn check_of(anchors: &[Anchor]) -> Anchor {
    let committee = Digest::of("cordon anchors", &anchors);
    Anchor { height: Height(u64::MAX), epoch: Epoch(0), committee, pruned_through: Height(0) }
}

pub(crate) fn encode_anchors(anchors: &[Anchor]) -> Vec<u8> {
    encode(&[&[check_of(anchors)], anchors].concat())
}

/// The initial contents of the anchors' file, for a new host that an operator has given `anchor`.
pub fn first_anchors(anchor: Anchor) -> Vec<u8> {
    encode_anchors(&[anchor])
}

pub(crate) fn read_anchors(disk: &impl Disk) -> io::Result<Vec<Anchor>> {
    let bytes = load(disk, SideFile::Anchors, "keys/anchors")?;
    let listed: Vec<Anchor> = decode(&bytes).unwrap_or_default();
    Ok(match listed.split_first() {
        Some((&check, anchors)) if check == check_of(anchors) => anchors.to_vec(),
        Some((check, _)) if check.height == Height(u64::MAX) => Vec::new(),
        _ => listed,
    })
}
