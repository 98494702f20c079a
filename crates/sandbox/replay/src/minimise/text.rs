//! Overwrites text, phrase by phrase and word by word.
//!
//! A stand-in shows its word's length, and which other words were equal to it. It shows more only where the fault did
//! not come with a plainer one.

use std::collections::{HashMap, HashSet};

use super::mask::SECRET_BYTES_MIN;
use super::overwrite::Patch;
use super::pieces::{Piece, Place, is_filler, is_text, length_in, lines, phrases, runs, words};
use super::{GaveUp, Search};

/// A word of this length gets the care of a victim's even on one connection, which may be a proxy's. An attack has few.
const LONG_WORD_BYTES_MIN: usize = 8;

/// So many shorter words than any secret may be one, if they are in a row.
const ROW_WORDS_MIN: usize = 3;

/// Gives the `serial`th made-up word for a model, if there are so many.
type MakeUp = fn(usize, &[u8]) -> Option<Vec<u8>>;

/// A small letter, and then digits.
fn made_up_word(mut serial: usize, model: &[u8]) -> Option<Vec<u8>> {
    let mut word = vec![b'0'; model.len()];
    for byte in word[1..].iter_mut().rev() {
        (*byte, serial) = (b'0' + (serial % 10) as u8, serial / 10);
    }
    word[0] = (b'a'..=b'z').nth(serial)?;
    Some(word)
}

/// A word that begins with a digit may have to be a number, and a flood may have thousands.
fn word_or_number(serial: usize, model: &[u8]) -> Option<Vec<u8>> {
    if !model[0].is_ascii_digit() {
        return made_up_word(serial, model);
    }
    let number = format!("{serial:0width$}", width = model.len());
    (number.len() == model.len()).then(|| number.into())
}

/// It has capitals, small letters and digits where the model does. It is hexadecimal, and has no leading zero.
fn word_like(mut serial: usize, model: &[u8]) -> Option<Vec<u8>> {
    let mut word = model.to_vec();
    for byte in word.iter_mut().rev() {
        let choices: &[u8] = match byte {
            b'A'..=b'Z' => b"ABCDEF",
            b'a'..=b'z' => b"abcdef",
            _ => b"123456789",
        };
        (*byte, serial) = (choices[serial % choices.len()], serial / choices.len());
    }
    (serial == 0).then_some(word)
}

/// Gathers the places of equal pieces. The commonest come first, since those are the protocol's own, and rounds are
/// cheapest if the parts that must stay are neighbours.
fn by_contents<'a>(pieces: &[Piece<'a>]) -> Vec<(&'a [u8], Vec<Place>)> {
    let mut places = HashMap::<_, Vec<_>>::new();
    pieces.iter().for_each(|(place, bytes)| places.entry(*bytes).or_default().push(*place));
    let mut places = Vec::from_iter(places);
    places.sort_by_key(|(_, places)| (std::cmp::Reverse(places.len()), places[0]));
    places
}

/// The short words of a line that are in rows, as the digits of a spaced number are.
fn rows_of_short_words(line: Piece) -> Vec<Piece> {
    let words = Vec::from_iter(words(line));
    let rows = words.split(|it| it.1.len() >= SECRET_BYTES_MIN);
    rows.filter(|it| it.len() >= ROW_WORDS_MIN).flatten().copied().collect()
}

/// The runs of UTF-8 characters that are not ASCII. To overwrite a part of a character makes the whole text invalid.
fn foreign_words(((at, mut offset), read): Piece) -> impl Iterator<Item = Piece> {
    let texts = read.utf8_chunks().map(move |chunk| {
        let place = (at, offset);
        offset += chunk.valid().len() + chunk.invalid().len();
        (place, chunk.valid().as_bytes())
    });
    let runs = texts.flat_map(|text| runs(text, u8::is_ascii));
    runs.filter(|(_, run)| !run[0].is_ascii() && run.len() >= SECRET_BYTES_MIN)
}

/// The runs of punctuation in a phrase, each without its ends, which may be quotes or brackets.
fn inner_punctuation(phrase: Piece) -> impl Iterator<Item = Piece> {
    let is_long =
        |run: &Piece| run.1[0].is_ascii_punctuation() && run.1.len() >= SECRET_BYTES_MIN + 2;
    let runs = runs(phrase, u8::is_ascii_punctuation).filter(is_long);
    runs.map(|((at, offset), run)| ((at, offset + 1), &run[1..run.len() - 1]))
}

/// The place of each number that is the length of the next line, and of the mark before it if that is all of its line.
/// No line changes its length, so these tell nothing more.
fn lengths(read: Piece) -> impl Iterator<Item = Piece> {
    lines(read).zip(lines(read).skip(1)).flat_map(|(line @ ((at, offset), bytes), next)| {
        let number = length_in(bytes, next.1).unwrap_or_default();
        let marked = (!number.is_empty() && bytes.len() == number.len() + 1).then_some(line);
        marked.into_iter().chain([((at, offset + bytes.len() - number.len()), number)])
    })
}

impl Search<'_> {
    pub(super) fn overwrite_text(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        self.rename(kept, |read| phrases(read).collect())?;
        let is_compound = |phrase: &Piece| !phrase.1.iter().all(u8::is_ascii_alphanumeric);
        self.rename(kept, |read| phrases(read).filter(is_compound).flat_map(words).collect())
    }

    /// Overwrites every word of text that the fault does not need, however short.
    pub(super) fn overwrite_words(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let texts = self.reads(kept).filter(|read| is_text(read.1));
        self.patch(kept, &self.renamings(kept, word_or_number, self.own(texts.flat_map(words))))
    }

    /// Overwrites values that stayed only because the server checks their form, as it may an account's number or a name.
    /// One sender's short words are left out, since each is most likely the protocol's own, and would cost a replay.
    pub(super) fn overwrite_checked_forms(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let shortest = if self.has_several_senders(kept) { 1 } else { LONG_WORD_BYTES_MIN };
        let is_readable = |line: &Piece| is_text(line.1);
        let (texts, others): (Vec<_>, Vec<_>) =
            self.reads(kept).flat_map(lines).partition(is_readable);
        let phrases = Vec::from_iter(texts.into_iter().chain(others.into_iter().flat_map(phrases)));
        let words = phrases.iter().copied().flat_map(words).filter(|it| it.1.len() >= shortest);
        let odd = phrases.iter().copied().flat_map(inner_punctuation);
        let odd = odd.chain(self.reads(kept).flat_map(foreign_words));
        let patches = [
            self.renamings(kept, word_like, self.own(words)),
            self.renamings(kept, made_up_word, odd.collect()),
        ];
        self.patch(kept, &patches.concat())
    }

    /// There are too few short words for each to have its own stand-in. So they become zeroes, or else ones and `a`s.
    pub(super) fn overwrite_short_words(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let zeroes: MakeUp = |_, model| Some(vec![b'0'; model.len()]);
        for make_up in [zeroes, word_like] {
            let lengths: HashSet<_> = self.reads(kept).flat_map(lengths).collect();
            let lines = self.reads(kept).flat_map(lines).filter(|it| is_text(it.1));
            let words = lines.flat_map(rows_of_short_words).filter(|it| !lengths.contains(it));
            let patch = |(word, places): (&[u8], _)| {
                let bytes = make_up(0, word).filter(|it| it != word)?;
                word.iter().any(|it| *it != b'0').then_some(Patch { places, bytes })
            };
            let words = by_contents(&self.own(words));
            self.patch(kept, &Vec::from_iter(words.into_iter().filter_map(patch)))?;
        }
        Ok(())
    }

    /// Gives a made-up number a letter first, unless the fault needs a number. It would show how its word began.
    pub(super) fn level_numbers(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let words = self.reads(kept).flat_map(lines).filter(|it| is_text(it.1)).flat_map(words);
        let numbers = words.filter(|it| it.1[0].is_ascii_digit() && self.stand_ins.contains(it.1));
        self.level(kept, &self.renamings(kept, made_up_word, numbers.collect()))
    }

    /// Overwrites the pieces that `cut` finds in each read.
    fn rename(&mut self, kept: &[usize], cut: impl Fn(Piece) -> Vec<Piece>) -> Result<(), GaveUp> {
        let pieces = self.own(self.reads(kept).flat_map(cut));
        self.patch(kept, &self.renamings(kept, word_or_number, pieces))
    }

    /// Equal pieces stay equal and others stay different, so a reply still matches its query, and keys still fill a
    /// table. Filler stays, so that an operator can recognise an attack.
    fn renamings(&self, kept: &[usize], make_up: MakeUp, mut pieces: Vec<Piece>) -> Vec<Patch> {
        let taken: HashSet<_> = pieces.iter().map(|it| it.1).collect();
        let lengths: HashSet<_> = self.reads(kept).flat_map(lengths).collect();
        pieces.retain(|it| !lengths.contains(it));
        let mut pieces = by_contents(&pieces);
        pieces.retain(|(bytes, _)| !is_filler(bytes));
        let mut serials = HashMap::new();
        let rename = |(bytes, places): (&[u8], _)| {
            let serials = serials.entry(make_up(0, bytes)).or_insert(1..);
            let mut made = serials.map_while(|serial| make_up(serial, bytes)).enumerate();
            let is_free = |it: &Vec<u8>| !taken.contains(&it[..]) && !self.stand_ins.contains(it);
            // A piece that would have been its own stand-in gives away nothing. If none is left, it shares one.
            let made = made.find(|(skipped, it)| (*skipped == 0 && it == bytes) || is_free(it));
            let made = made.map(|it| it.1).or_else(|| make_up(0, bytes))?;
            (made != bytes).then_some(Patch { places, bytes: made })
        };
        pieces.into_iter().filter_map(rename).collect()
    }

    /// Those of the pieces that are a client's own, and not made up.
    fn own<'a>(&self, pieces: impl Iterator<Item = Piece<'a>>) -> Vec<Piece<'a>> {
        pieces.filter(|it| !self.stand_ins.contains(it.1)).collect()
    }
}
