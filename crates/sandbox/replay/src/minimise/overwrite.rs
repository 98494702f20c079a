//! Overwrites whatever a fault does not need inside the reads that it does need.
//!
//! A fault may need another client's request only because the server counts it, or because it shares a read with the
//! attack. Nothing changes its length or its place, so every frame and offset stays valid.
//!
//! A step ends only once the fault has been shown to need many of its parts. Running out of time shows nothing.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cordon_native::{Event, Transcript};
use memchr::memmem;

use super::draft::Draft;
use super::mask::{SECRET_BYTES_MIN, UNMASKED_READS_MAX, own_part};
use super::sweep::sweep;
use super::{GaveUp, Search};
use crate::sandbox::Ending;

/// Looking for spare bytes among many needed ones gets one such share of the spare time. One connection's reads are most
/// often the attack alone.
const ONE_SENDER_SHARES: u32 = 25;
const SEVERAL_SENDERS_SHARES: u32 = 2;
/// Shorter runs of printable bytes are common in any binary data.
const BINARY_WORD_BYTES_MIN: usize = 6;
/// A word of this length gets the care of a victim's even on one connection, which may be a proxy's. An attack has few.
pub(super) const LONG_WORD_BYTES_MIN: usize = 8;
/// So many needed words are told apart from their neighbours. Each further one keeps the rest of a read's words.
const NEEDED_WORDS_MAX: usize = 64;
/// The replays for trying binary data place by place, from each of its ends.
const PLACE_REPLAYS_MAX: usize = 128;
/// So many needed bytes in a row are taken for the attack itself, unless there is time to try more.
const NEEDED_ROW_MAX: usize = 32;
/// The events that the replays from one end may have in all.
const PLACE_EVENTS_MAX: usize = 8192;

const LINE_END: &[u8] = b"\r\n";

/// A read's position, and an offset in that read.
type Place = (usize, usize);

/// The same bytes are to be written at each place.
pub(super) struct Patch {
    pub places: Vec<Place>,
    pub bytes: Vec<u8>,
}

/// Whose needed words count towards one [`NEEDED_WORDS_MAX`].
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Limit {
    Off,
    Shared,
    PerSender,
    /// From this time on, [`NEEDED_ROW_MAX`] applies instead.
    RowAfter(Instant),
}

/// A part of a read, with its place.
pub(super) type Piece<'a> = (Place, &'a [u8]);

pub(super) fn is_text(read: &[u8]) -> bool {
    read.iter().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace())
}

/// Cuts a piece wherever the `kind` of its bytes changes.
pub(super) fn runs<Kind: PartialEq>(
    piece: Piece,
    kind: fn(&u8) -> Kind,
) -> impl Iterator<Item = Piece> {
    let ((at, offset), bytes) = piece;
    bytes.chunk_by(move |one, next| kind(one) == kind(next)).scan(offset, move |offset, run| {
        *offset += run.len();
        Some(((at, *offset - run.len()), run))
    })
}

/// A protocol of text may carry binary values, so each line of a read is text or binary by itself.
pub(super) fn lines(((at, offset), read): Piece) -> impl Iterator<Item = Piece> {
    let ends = memmem::find_iter(read, LINE_END).chain([read.len()]);
    ends.scan(0, move |start, end| {
        let start = std::mem::replace(start, end + LINE_END.len());
        Some(((at, offset + start), &read[start..end]))
    })
}

/// A *phrase* is printable, and has no space.
pub(super) fn phrases(read: Piece) -> impl Iterator<Item = Piece> {
    lines(read).flat_map(|line| {
        let shortest = if is_text(line.1) { SECRET_BYTES_MIN } else { BINARY_WORD_BYTES_MIN };
        runs(line, u8::is_ascii_graphic)
            .filter(move |(_, run)| run[0].is_ascii_graphic() && run.len() >= shortest)
    })
}

pub(super) fn words(piece: Piece) -> impl Iterator<Item = Piece> {
    runs(piece, u8::is_ascii_alphanumeric).filter(|(_, run)| run[0].is_ascii_alphanumeric())
}

/// The long words of a read's lines of text, each without its first letter. That may be a tag which the fault needs.
fn untagged_words(read: Piece) -> impl Iterator<Item = Piece> {
    let words = lines(read).filter(|line| is_text(line.1)).flat_map(words);
    let long = words.filter(|word| word.1.len() > LONG_WORD_BYTES_MIN);
    long.map(|((at, offset), word)| ((at, offset + 1), &word[1..]))
}

/// The `serial`th made-up word of the model's length, if there are so many.
fn made_up_word(mut serial: usize, model: &[u8]) -> Option<Vec<u8>> {
    let (mut word, is_number) = (vec![b'0'; model.len()], model[0].is_ascii_digit());
    for byte in word[1..].iter_mut().rev() {
        (*byte, serial) = (b'0' + (serial % 10) as u8, serial / 10);
    }
    word[0] = if is_number { b'0'..=b'9' } else { b'a'..=b'z' }.nth(serial)?;
    Some(word)
}

/// A count or a length must not grow, or the replay might outgrow a witness's budget.
fn made_up_byte(byte: u8) -> u8 {
    if byte >= b'0' { b'0' } else { byte.min(1) }
}

/// Gathers the places of equal pieces. The commonest come first, since those are the protocol's own, and a sweep is
/// cheapest if the parts that must stay are neighbours.
fn by_contents<'a>(pieces: impl Iterator<Item = Piece<'a>>) -> Vec<(&'a [u8], Vec<Place>)> {
    let mut places = HashMap::<_, Vec<_>>::new();
    pieces.for_each(|(place, bytes)| places.entry(bytes).or_default().push(place));
    let mut places = Vec::from_iter(places);
    places.sort_by_key(|(_, places)| (std::cmp::Reverse(places.len()), places[0]));
    places
}

pub(super) fn renamings<'a>(pieces: impl Iterator<Item = Piece<'a>>) -> Vec<Patch> {
    renamings_by(made_up_word, pieces)
}

/// Equal pieces stay equal and others stay different, so a reply still matches its query, and keys still fill a table.
/// One byte that is repeated gives away nothing, and stays so that an operator can recognise an attack's filler.
pub(super) fn renamings_by<'a>(
    make_up: fn(usize, &[u8]) -> Option<Vec<u8>>,
    pieces: impl Iterator<Item = Piece<'a>>,
) -> Vec<Patch> {
    let mut pieces = by_contents(pieces);
    let taken: HashSet<_> = pieces.iter().map(|it| it.0).collect();
    pieces.retain(|(bytes, _)| bytes.iter().any(|byte| *byte != bytes[0]));
    let mut serials = HashMap::new();
    let rename = |(bytes, places): (&[u8], _)| {
        let serials = serials.entry(make_up(0, bytes)).or_insert(1..);
        let mut made = serials.map_while(|serial| make_up(serial, bytes));
        // A piece that would have been its own stand-in gives away nothing.
        let made = made.find(|it| it == bytes || !taken.contains(&it[..]))?;
        (made != bytes).then_some(Patch { places, bytes: made })
    };
    pieces.into_iter().filter_map(rename).collect()
}

/// The position and the new contents of each read that these patches change.
fn patched(draft: &Draft, patches: &[&Patch]) -> Vec<(usize, Bytes)> {
    let mut reads = BTreeMap::new();
    for Patch { places, bytes } in patches {
        for &(at, offset) in places {
            let original = || match &draft.events[at] {
                Event::Random { bytes } => bytes.to_vec(),
                _ => draft.input(at).map(|it| it.to_vec()).unwrap_or_default(),
            };
            let read = reads.entry(at).or_insert_with(original);
            read[offset..offset + bytes.len()].copy_from_slice(bytes);
        }
    }
    reads.into_iter().map(|(at, read)| (at, read.into())).collect()
}

/// Swaps the contents of the draft's events with those of `reads`.
fn exchange(draft: &mut Draft, reads: &mut [(usize, Bytes)]) {
    for (at, other) in reads {
        if let Event::Data { bytes, .. } | Event::Datagram { bytes, .. } | Event::Random { bytes } =
            &mut draft.events[*at]
        {
            std::mem::swap(bytes, other);
        }
    }
}

impl Search<'_, '_> {
    pub(super) fn overwrite(
        &mut self,
        transcript: Transcript,
        spare: Duration,
    ) -> Result<(), GaveUp> {
        let (kept, start) = (&Vec::from_iter(0..transcript.events.len()), Instant::now());
        self.draft = Draft::new(transcript.events);
        self.draft.clock = transcript.clock;
        self.overwrite_certificates(kept)?;
        // An attack may use up the shared limit.
        if !self.overwrite_phrases(kept, Limit::Shared)? {
            self.overwrite_phrases(kept, Limit::PerSender)?;
        }
        let shares =
            if self.has_several_senders(kept) { SEVERAL_SENDERS_SHARES } else { ONE_SENDER_SHARES };
        self.overwrite_binary(kept, Limit::RowAfter(start + spare / shares))
    }

    pub(super) fn has_several_senders(&self, kept: &[usize]) -> bool {
        HashSet::<_>::from_iter(self.reads(kept).map(|((at, _), _)| self.sender(at))).len() > 1
    }

    /// A read's connection, or a datagram's position.
    fn sender(&self, at: usize) -> impl Eq + Hash + use<> {
        match self.draft.events[at] {
            Event::Data { connection, .. } => Ok(connection),
            _ => Err(at),
        }
    }

    /// A fault may need each client to have some certificate. The first will often do for all, and a victim comes later.
    fn overwrite_certificates(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let Draft { events, owners, .. } = &self.draft;
        let certificate = |at: &usize| match &events[*at] {
            event @ Event::Random { bytes } if owners[*at].is_client() => {
                (event.note_kind() == Some(Event::CERTIFICATE_NOTE)).then(|| (*at, bytes.clone()))
            }
            _ => None,
        };
        let notes = Vec::from_iter(kept.iter().filter_map(certificate));
        for (at, _) in notes.iter().filter(|it| it.1 != notes[0].1) {
            self.try_alone(kept, vec![(*at, notes[0].1.clone())], false)?;
        }
        Ok(())
    }

    /// Returns whether it stayed within `limit`.
    fn overwrite_phrases(&mut self, kept: &[usize], limit: Limit) -> Result<bool, GaveUp> {
        let mut patches = renamings(self.reads(kept).flat_map(phrases));
        if limit == Limit::PerSender {
            // A victim's request may come after the attack.
            patches.sort_by_key(|it| std::cmp::Reverse(it.places.last().copied()));
        }
        let is_within = self.patch(kept, &patches, limit)?;
        let is_compound = |phrase: &Piece| !phrase.1.iter().all(u8::is_ascii_alphanumeric);
        let compounds = self.reads(kept).flat_map(phrases).filter(is_compound);
        Ok(self.patch(kept, &renamings(compounds.flat_map(words)), limit)? && is_within)
    }

    fn overwrite_binary(&mut self, kept: &[usize], limit: Limit) -> Result<(), GaveUp> {
        let binary = self.reads(kept).filter(|read| !is_text(read.1));
        self.patch(kept, &renamings(binary.flat_map(untagged_words)), Limit::Shared)?;
        if !self.overwrite_places(kept, limit, |_| ())? {
            self.overwrite_values(kept, limit)?;
            self.overwrite_places(kept, limit, <[_]>::reverse)?;
        }
        Ok(())
    }

    /// Overwrites every word of text that the fault does not need, however short.
    pub(super) fn overwrite_words(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let texts = self.reads(kept).filter(|read| is_text(read.1));
        self.patch(kept, &renamings(texts.flat_map(words)), Limit::Off).map(drop)
    }

    pub(super) fn reads<'a>(&'a self, kept: &'a [usize]) -> impl Iterator<Item = Piece<'a>> {
        kept.iter().filter_map(|at| Some(((*at, 0), &self.draft.input(*at)?[..])))
    }

    /// The runs of equal bytes in binary reads, except those that overwriting would not change. A byte or two that
    /// tell a flood's reads apart are serial numbers, and so is a stand-in's own part. One sender's lines of text are left
    /// out, since an attack needs most of those.
    fn binary_runs<'a>(&'a self, kept: &'a [usize]) -> impl Iterator<Item = Piece<'a>> {
        let (places, binary): (Vec<_>, Vec<_>) =
            self.reads(kept).filter(|read| !is_text(read.1)).unzip();
        let tries_text = self.has_several_senders(kept);
        let runs = places.into_iter().enumerate().flat_map(move |(nth, place)| {
            let own = own_part(&binary, nth);
            let is_serial = binary.len() > UNMASKED_READS_MAX
                && (own.len() < SECRET_BYTES_MIN.min(binary[nth].len())
                    || binary[nth][own.clone()].iter().all(u8::is_ascii_digit));
            lines((place, binary[nth]))
                .filter(move |line| tries_text || !is_text(line.1))
                .flat_map(|line| runs(line, |byte| *byte))
                .filter(move |((_, offset), _)| !(is_serial && own.contains(offset)))
        });
        runs.filter(|(_, run)| made_up_byte(run[0]) != run[0])
    }

    /// Returns whether it tried every place. An attack may need more of them than there is time for.
    fn overwrite_places(
        &mut self,
        kept: &[usize],
        limit: Limit,
        order: fn(&mut [Patch]),
    ) -> Result<bool, GaveUp> {
        let mut patches = Vec::from_iter(self.binary_runs(kept).map(|(place, run)| Patch {
            places: vec![place],
            bytes: vec![made_up_byte(run[0]); run.len()],
        }));
        order(&mut patches);
        self.replays_left = PLACE_REPLAYS_MAX.min(PLACE_EVENTS_MAX / kept.len().max(1));
        let outcome = self.patch(kept, &patches, limit);
        match std::mem::replace(&mut self.replays_left, usize::MAX) {
            0 => Ok(outcome.is_ok()),
            _ => outcome,
        }
    }

    /// Overwrites each value of a byte that the fault needs nowhere.
    fn overwrite_values(&mut self, kept: &[usize], limit: Limit) -> Result<(), GaveUp> {
        let bytes = self.binary_runs(kept).flat_map(|((at, offset), run)| {
            (offset..).map(move |offset| (at, offset)).zip(run.chunks(1))
        });
        let patch =
            |(byte, places): (&[u8], _)| Patch { places, bytes: vec![made_up_byte(byte[0])] };
        self.patch(kept, &Vec::from_iter(by_contents(bytes).into_iter().map(patch)), limit)
            .map(drop)
    }

    /// Applies each of `patches` that keeps the fault. Beyond `limit`, each further failure settles one read, whose own
    /// patches are then not tried. Returns whether it stayed within `limit`.
    pub(super) fn patch(
        &mut self,
        kept: &[usize],
        patches: &[Patch],
        limit: Limit,
    ) -> Result<bool, GaveUp> {
        let (mut needed, mut settled) = (HashMap::<_, usize>::new(), HashSet::new());
        let (mut row, mut is_cut_short) = (0, false);
        let parts = Vec::from_iter((0..patches.len()).map(|nth| vec![nth]));
        let own_secret = |nth: usize| vec![Bytes::copy_from_slice(&nth.to_le_bytes())];
        sweep(&parts, &Vec::from_iter((0..patches.len()).map(own_secret)), |offer| {
            is_cut_short |= row >= NEEDED_ROW_MAX
                && matches!(limit, Limit::RowAfter(time) if Instant::now() > time);
            if is_cut_short {
                return Ok(true);
            }
            let open_read = |patch: &Patch| {
                patch.places.iter().map(|it| it.0).rfind(|at| !settled.contains(at))
            };
            let open = |run: &[usize]| {
                let run = run.iter().map(|nth| &patches[*nth]);
                Vec::from_iter(run.filter(|it| open_read(it).is_some()))
            };
            let run = open(&offer.run());
            if self.allowance().is_ok() && !run.is_empty() {
                self.replays.look_ahead(offer, |taken, run| {
                    let run = open(run);
                    let ending = if run.len() == 1 { Ending::Usual } else { self.ending };
                    let mut reads = patched(&self.draft, &[open(taken), run].concat());
                    exchange(&mut self.draft, &mut reads);
                    let (transcript, _) = self.draft.transcript(kept);
                    exchange(&mut self.draft, &mut reads);
                    (transcript, ending)
                });
            }
            let reads = patched(&self.draft, &run);
            let is_taken = match run[..] {
                [] => true,
                [_] => self.try_alone(kept, reads, offer.has_been_refused())?,
                _ => self.try_with(kept, reads)?,
            };
            row = if is_taken { 0 } else { row + usize::from(run.len() == 1) };
            if let (false, Limit::Shared | Limit::PerSender, [patch]) = (is_taken, limit, &run[..])
            {
                let read = open_read(patch);
                let sender = read.filter(|_| limit == Limit::PerSender).map(|at| self.sender(at));
                let needed = needed.entry(sender).or_default();
                *needed += 1;
                settled.extend(read.filter(|_| *needed > NEEDED_WORDS_MAX));
            }
            Ok(is_taken)
        })?;
        Ok(settled.is_empty() && !is_cut_short)
    }

    /// Like [`Search::try_with`], for a part that stays if this fails. So it waits for a fault that comes later, as one
    /// may behind a wrong password. The part `is_suspect` if it is all that is left of a run that has failed.
    fn try_alone(
        &mut self,
        kept: &[usize],
        reads: Vec<(usize, Bytes)>,
        is_suspect: bool,
    ) -> Result<bool, GaveUp> {
        let ending = std::mem::replace(&mut self.ending, Ending::Usual);
        // That run's replay has been counted, and this one differs only in its ending.
        let is_repeated = is_suspect && ending == Ending::Abrupt;
        self.replays_left = self.replays_left.saturating_add(is_repeated.into());
        let is_taken = self.try_with(kept, reads);
        // If waiting made the difference, the fault now comes late in every replay.
        if !(is_repeated && matches!(is_taken, Ok(true))) {
            self.ending = ending;
        }
        is_taken
    }

    /// Replaces these reads if the fault comes all the same. It must reach as far, since the evidence will be replayed
    /// on later builds, whose buffer may be only a little larger.
    pub(super) fn try_with(
        &mut self,
        kept: &[usize],
        mut reads: Vec<(usize, Bytes)>,
    ) -> Result<bool, GaveUp> {
        let before = (self.overrun_bytes, self.answered.clone());
        exchange(&mut self.draft, &mut reads);
        let reproduces = self.reproduces(kept).map(|it| it && self.overrun_bytes >= before.0);
        if matches!(reproduces, Ok(true)) {
            self.masked.extend(reads.iter().map(|it| it.0));
        } else {
            exchange(&mut self.draft, &mut reads);
            (self.overrun_bytes, self.answered) = before;
        }
        reproduces
    }
}
