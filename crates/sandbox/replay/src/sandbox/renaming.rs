//! Changes an input so that it names other files.
//!
//! A client that spelt out a part of a path can choose one that no machine has, so a fault on that path is real. The
//! changes here are only guesses at which bytes those were. A replay shows whether one was right.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cordon_native::{Event, Transcript};

/// No machine is taken to have a name with one of these in it. The second passes for a number.
pub const MADE_UP: [&str; 2] = ["qzx", "7351426"];
/// How many of a path's words are tried, from its end.
const WORDS_MAX: usize = 6;
/// A server may join its own letters to the client's, so each end of a word is also sought by itself.
const END_BYTES: usize = 3;
/// The most copies of one part that are changed in one event.
const PLACES_MAX: usize = 4096;

/// The places at which an input has a part of some path.
pub struct Renaming<'a> {
    transcript: &'a Transcript,
    made_up: &'static str,
    /// The length of each, by an event's position and an offset in its bytes.
    places: BTreeMap<(usize, usize), usize>,
}

/// The different ways to rename all of these paths at once, with the likeliest first.
pub fn renamings<'a>(
    transcript: &'a Transcript,
    paths: &'a [&str],
) -> impl Iterator<Item = Renaming<'a>> {
    let parts: Vec<_> = paths.iter().map(|it| parts_of(it.as_bytes())).collect();
    let ranks = parts.iter().map(Vec::len).max().unwrap_or(0);
    let mut tried = Vec::new();
    // A short part is also found inside other words, such as the command, so whole words go first.
    let searches = (0..ranks).flat_map(|rank| [(rank, true), (rank, false)]);
    let found = searches.filter_map(move |(rank, as_word)| {
        let sought = BTreeSet::from_iter(
            parts.iter().filter_map(|it| it.get(rank).copied()).filter(|it| !it.is_empty()),
        );
        let mut places = BTreeMap::new();
        for (position, event) in transcript.events.iter().enumerate() {
            let bytes = bytes_of(event);
            let is_letter = |at: usize| bytes.get(at).is_some_and(u8::is_ascii_alphanumeric);
            for part in &sought {
                let is_word =
                    |at: usize| !is_letter(at.wrapping_sub(1)) && !is_letter(at + part.len());
                let offsets = memchr::memmem::find_iter(bytes, *part).take(PLACES_MAX);
                let offsets = offsets.filter(|at| !as_word || is_word(*at));
                places.extend(offsets.map(|at| ((position, at), part.len())));
            }
        }
        (!tried.contains(&places)).then(|| {
            tried.push(places.clone());
            places
        })
    });
    found.flat_map(move |places| {
        MADE_UP.map(|made_up| Renaming { transcript, made_up, places: places.clone() })
    })
}

fn bytes_of(event: &Event) -> &[u8] {
    if let Event::Data { bytes, .. } | Event::Datagram { bytes, .. } = event { bytes } else { &[] }
}

fn parts_of(path: &[u8]) -> Vec<&[u8]> {
    let words = path.rsplit(u8::is_ascii_punctuation).filter(|it| !it.is_empty()).take(WORDS_MAX);
    let ends =
        words.clone().flat_map(|it| [it.rchunks(END_BYTES).next(), it.chunks(END_BYTES).next()]);
    path.rsplit(|it| *it == b'/').take(1).chain(words).chain(ends.flatten()).collect()
}

impl Renaming<'_> {
    pub fn places(&self) -> usize {
        self.places.len()
    }

    /// The input with the made-up name at each of its first `count` places. A place grows only if it is too short.
    pub fn of_first(&self, count: usize) -> Transcript {
        let mut changed = self.transcript.clone();
        let places = Vec::from_iter(self.places.iter().take(count));
        for places in places.chunk_by(|one, other| one.0.0 == other.0.0) {
            if let Event::Data { bytes, .. } | Event::Datagram { bytes, .. } =
                &mut changed.events[places[0].0.0]
            {
                let (mut copy, mut taken) = (Vec::new(), 0);
                for &(&(_, at), &length) in places {
                    copy.extend(&bytes[taken.min(at)..at]);
                    copy.extend(self.made_up.as_bytes());
                    taken = at + length.min(self.made_up.len());
                }
                copy.extend(&bytes[taken..]);
                *bytes = Bytes::from(copy);
            }
        }
        changed
    }
}
