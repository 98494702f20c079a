//! Overwrites values that stayed only because the server checks their form, as it may an account's number or a name.

use super::mask::SECRET_BYTES_MIN;
use super::overwrite::{
    LONG_WORD_BYTES_MIN, Limit, Piece, is_text, lines, phrases, renamings, renamings_by, runs,
    words,
};
use super::{GaveUp, Search};

/// The `serial`th made-up word that has capitals, small letters and digits where the model does. It is hexadecimal,
/// and has no leading zero.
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

/// Whether it has the form of the stand-ins that are tried first.
fn looks_made_up(word: &[u8]) -> bool {
    word.len() >= SECRET_BYTES_MIN
        && matches!(word[0], b'0' | b'a'..=b'z')
        && word[1..].iter().all(u8::is_ascii_digit)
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

impl Search<'_, '_> {
    /// One sender's short words are left out, since each is most likely the protocol's own, and would cost a replay.
    pub(super) fn overwrite_checked_forms(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let shortest = if self.has_several_senders(kept) { 1 } else { LONG_WORD_BYTES_MIN };
        let is_readable = |line: &Piece| is_text(line.1);
        let (texts, others): (Vec<_>, Vec<_>) =
            self.reads(kept).flat_map(lines).partition(is_readable);
        let words = texts.into_iter().chain(others.into_iter().flat_map(phrases)).flat_map(words);
        let words = words.filter(|(_, word)| word.len() >= shortest && !looks_made_up(word));
        self.patch(kept, &renamings_by(word_like, words), Limit::PerSender)?;
        let patches = renamings(self.reads(kept).flat_map(foreign_words));
        self.patch(kept, &patches, Limit::PerSender).map(drop)
    }
}
