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

/// How many bytes the height of a vote's first copy takes, which is the most that an integer can.
const PADDED_HEIGHT_BYTES: usize = 10;
/// The first copy takes at most 23 bytes.
const SECOND_COPY_AT: usize = 24;

fn check_of_vote(vote: &LastVote) -> [u8; 8] {
    Digest::of("cordon last vote", vote).word(0).to_le_bytes()
}

/// Forgetting a vote is unsafe, so the file has it twice. Versions up to 0.2.0 read the first copy, and write over only
/// that. Its height is padded with empty digits, which they never write, to show that the second copy is as new.
pub(crate) fn encode_last_vote(vote: LastVote) -> Vec<u8> {
    let (whole, mut bytes) = (encode(&vote), encode(&vote.height));
    let rest = &whole[bytes.len()..];
    bytes.resize(PADDED_HEIGHT_BYTES, 0);
    bytes[..PADDED_HEIGHT_BYTES - 1].iter_mut().for_each(|digit| *digit |= 0x80);
    bytes.extend(rest);
    bytes.resize(SECOND_COPY_AT, 0);
    [bytes, encode(&(vote, check_of_vote(&vote)))].concat()
}

fn decode_last_vote(bytes: &[u8]) -> LastVote {
    let first = decode_start::<LastVote>(bytes);
    let is_plausible =
        |it: &LastVote| it.has_step() && encode(&it.height).len() < PADDED_HEIGHT_BYTES;
    let unpadded = first.filter(|it| is_plausible(it) && bytes.starts_with(&encode(it)));
    let second = || {
        let (vote, check): (_, [u8; 8]) = decode_start(bytes.get(SECOND_COPY_AT..)?)?;
        (check == check_of_vote(&vote)).then_some(vote)
    };
    unpadded.or_else(second).or(first).unwrap_or_default()
}

pub(crate) fn read_last_vote(disk: &impl Disk) -> io::Result<LastVote> {
    Ok(decode_last_vote(&load(disk, SideFile::LastVote, "keys/last-vote")?))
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

#[cfg(test)]
mod tests {
    use super::*;

    fn precommit(height: u64) -> LastVote {
        decode(&encode(&(height, Some((3u32, 1u8)), Some(3u32)))).unwrap()
    }

    #[test]
    fn a_vote_outlasts_any_damage_to_one_byte() {
        for vote in [1, 127, 128, 1 << 40].map(precommit) {
            let whole = encode_last_vote(vote);
            for (at, value) in (0..whole.len()).flat_map(|at| (0..=255).map(move |it| (at, it))) {
                let mut bytes = whole.clone();
                bytes[at] = value;
                assert_eq!(decode_last_vote(&bytes), vote, "byte {at} is {value}");
            }
        }
    }

    #[test]
    fn earlier_versions_read_a_vote_and_their_own_is_believed() {
        for height in [1, 127, 128, 1 << 40] {
            let mut bytes = encode_last_vote(precommit(height));
            // This is how versions up to 0.2.0 read and write it.
            assert_eq!(decode_start(&bytes), Some(precommit(height)));
            let theirs = encode(&precommit(height + 1));
            bytes[..theirs.len()].copy_from_slice(&theirs);
            assert_eq!(
                [&bytes, &theirs].map(|it| decode_last_vote(it)),
                [precommit(height + 1); 2]
            );
        }
    }
}
