//! Changes an input so that it names other files.
//!
//! A client that spelt out a part of a path can choose one that no machine has, so a fault on that path is real. The
//! changes here are only guesses at which bytes those were. A replay shows whether one was right.

use std::collections::BTreeSet;

use bytes::Bytes;
use cordon_native::{Event, Transcript};

/// How many of a path's words are tried, from its end.
const WORDS_MAX: usize = 6;
/// A server may join its own letters to the client's, so each end of a word is also sought by itself.
/// No shorter word is sought, since a machine may well have a file for every letter.
const END_BYTES: usize = 3;
/// The most copies of one part that are changed in one event.
const PLACES_MAX: usize = 4096;

/// The places at which an input has a part of some path.
pub struct Renaming<'a> {
    transcript: &'a Transcript,
    sought: BTreeSet<&'a [u8]>,
    /// Each is an event's position, and an offset in its bytes.
    places: BTreeSet<(usize, usize)>,
}

/// The different ways to rename all of these paths at once, with the likeliest first.
pub fn renamings<'a>(
    transcript: &'a Transcript,
    paths: &'a [&str],
) -> impl Iterator<Item = Renaming<'a>> {
    let parts: Vec<_> = paths.iter().map(|it| parts_of(it.as_bytes())).collect();
    let ranks = parts.iter().map(Vec::len).max().unwrap_or(0);
    let mut tried = Vec::new();
    (0..ranks).filter_map(move |rank| {
        let sought = BTreeSet::from_iter(
            parts.iter().filter_map(|it| it.get(rank).copied()).filter(|it| !it.is_empty()),
        );
        let mut places = BTreeSet::new();
        for (position, event) in transcript.events.iter().enumerate() {
            let bytes = bytes_of(event);
            let offsets =
                sought.iter().flat_map(|it| memchr::memmem::find_iter(bytes, *it).take(PLACES_MAX));
            places.extend(offsets.map(|at| (position, at)));
        }
        (!tried.contains(&places)).then(|| {
            tried.push(places.clone());
            Renaming { transcript, sought, places }
        })
    })
}

fn bytes_of(event: &Event) -> &[u8] {
    if let Event::Data { bytes, .. } | Event::Datagram { bytes, .. } = event { bytes } else { &[] }
}

fn other_letter(letter: u8) -> u8 {
    if letter == b'q' { b'z' } else { b'q' }
}

fn parts_of(path: &[u8]) -> Vec<&[u8]> {
    let words =
        path.rsplit(u8::is_ascii_punctuation).filter(|it| it.len() >= END_BYTES).take(WORDS_MAX);
    let ends =
        words.clone().flat_map(|it| [it.rchunks(END_BYTES).next(), it.chunks(END_BYTES).next()]);
    path.rsplit(|it| *it == b'/').take(1).chain(words).chain(ends.flatten()).collect()
}

impl Renaming<'_> {
    pub fn places(&self) -> usize {
        self.places.len()
    }

    /// Whether the paths differ in nothing but the very letters that this puts into the input.
    pub fn turns(&self, old: &str, new: &str) -> bool {
        let (old, new) = (old.as_bytes(), new.as_bytes());
        let is_ours = |at: usize| {
            new[at] == other_letter(old[at])
                && self.sought.iter().any(|it| old[at..].starts_with(it))
        };
        old.len() == new.len() && (0..old.len()).all(|at| old[at] == new[at] || is_ours(at))
    }

    /// The input with a letter changed at each of its first `count` places.
    pub fn of_first(&self, count: usize) -> Transcript {
        let mut changed = self.transcript.clone();
        let places = Vec::from_iter(self.places.iter().take(count));
        for places in places.chunk_by(|one, other| one.0 == other.0) {
            if let Event::Data { bytes, .. } | Event::Datagram { bytes, .. } =
                &mut changed.events[places[0].0]
            {
                let mut copy = bytes.to_vec();
                for &&(_, at) in places {
                    copy[at] = other_letter(copy[at]);
                }
                *bytes = Bytes::from(copy);
            }
        }
        changed
    }
}
