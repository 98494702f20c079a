//! What arrives on the socket: datagrams from anyone, and frames and messages from enrolled liars.

use std::cell::RefCell;

use cordon_host::Message;
use cordon_ledger::{HostId, LinkKey, Time, encode};
use cordon_link::discovery::{Answer, EnrolmentState, Question};
use cordon_link::{DATAGRAM_BYTES_MAX, Frame, Link, OVERHEAD_BYTES};

use crate::fleet::{HOSTS, ROSTER, secret};
use crate::{MARK, pieces, samples};

/// What comes before a shard's contents.
const SHARD_HEADER_BYTES: usize = 12;

/// The size that a shard's frame must have, if its header claims the size of the message that it does.
fn shard_frame_bytes(frame: &[u8]) -> Option<usize> {
    let claimed = u32::from_le_bytes(*frame.get(5..)?.first_chunk()?) as usize;
    let shards = claimed.div_ceil(DATAGRAM_BYTES_MAX - OVERHEAD_BYTES - SHARD_HEADER_BYTES);
    Some(SHARD_HEADER_BYTES + claimed.div_ceil(shards.max(1)))
}

thread_local! {
    /// The links last from one input to the next, so that incomplete fragmented messages pile up.
    static LINKS: RefCell<Vec<Link>> = RefCell::new((0..HOSTS).map(link).collect());
}

fn link(host: u8) -> Link {
    let mut link = Link::new(HostId(host.into()), secret(host).link(), usize::MAX, Time::ZERO);
    (0..).zip(ROSTER.hosts()).for_each(|(peer, record)| link.warm(HostId(peer), record.link()));
    link
}

fn key(host: HostId) -> Option<LinkKey> {
    ROSTER.hosts().get(host.0 as usize).map(|record| record.link())
}

fn seal(from: usize, frame: &Frame) -> Vec<u8> {
    LINKS.with_borrow_mut(|links| {
        links[from].encrypt(Time::ZERO, HostId(0), ROSTER.hosts()[0].link(), frame).to_vec()
    })
}

pub fn datagrams() -> Vec<Vec<u8>> {
    [0, 40, 2000].map(|bytes| seal(1, &Frame::split(&vec![0; bytes])[0])).into()
}

pub fn datagram(input: &[u8]) {
    LINKS.with_borrow_mut(|links| drop(links[0].open(&mut input.to_vec(), key)));
}

pub fn discoveries() -> Vec<Vec<u8>> {
    let questions =
        [Question::Hello([1; 32]), Question::Join { join: samples::join().into(), submit: true }];
    let (addresses, state) =
        (vec![ROSTER.hosts()[1].address()], Some(EnrolmentState::Refused("no".into())));
    let answer = Answer { id: HostId(1), link: [1; 32], addresses, state }.to_datagram(7);
    let queries = questions.iter().filter_map(|question| question.to_datagram(ROSTER.id(), 7));
    queries.chain(answer).map(|packet| packet.to_vec()).collect()
}

pub fn discovery(input: &[u8]) {
    drop((Question::from_datagram(ROSTER.id(), input), Answer::from_datagram(input)));
}

pub fn fragmented_messages() -> Vec<Vec<u8>> {
    let sample = |bytes| {
        let frames = Frame::split(&vec![0; bytes]);
        let start = |frame: &Frame| [&[3], &frame.bytes()[..SHARD_HEADER_BYTES]].concat();
        frames.iter().rev().map(start).collect::<Vec<_>>().join(MARK)
    };
    datagrams();
    [100, 2000, 9000, 50_000].map(sample).into()
}

/// Each piece is a sender and a frame. An odd sender's frames are padded to the size of a shard.
pub fn fragmented_message(input: &[u8]) {
    for (&sender, frame) in pieces(input).into_iter().filter_map(<[u8]>::split_first) {
        let mut frame = frame.to_vec();
        if let Some(bytes) = shard_frame_bytes(&frame).filter(|_| sender % 2 == 1) {
            frame.resize(bytes, 0);
        }
        datagram(&seal(usize::from(sender % HOSTS), &Frame::from(frame)));
    }
}

pub fn messages() -> Vec<Vec<u8>> {
    samples::conversations().iter().flatten().map(|(_, message)| encode(message)).collect()
}

pub fn message(input: &[u8]) {
    if let Some(message) = Message::decode(input) {
        assert_eq!(Message::decode(&encode(&message)), Some(message));
    }
}
