//! Cuts reads into lines, phrases and words, with no knowledge of their protocol.

use memchr::memmem;

use super::mask::SECRET_BYTES_MIN;

/// Shorter runs of printable bytes are common in any binary data.
const BINARY_WORD_BYTES_MIN: usize = 6;
/// Two letters that take turns may be a poor password, but not for this long.
const LONG_FILLER_BYTES_MIN: usize = 256;
const LINE_END: &[u8] = b"\r\n";

/// A read's position, and an offset in that read.
pub(super) type Place = (usize, usize);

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

/// A *phrase* is printable, and has no space. In binary data, it does not begin with a byte that gives its length.
pub(super) fn phrases(read: Piece) -> impl Iterator<Item = Piece> {
    lines(read).flat_map(|line| {
        let is_text = is_text(line.1);
        let shortest = if is_text { SECRET_BYTES_MIN } else { BINARY_WORD_BYTES_MIN };
        let runs = runs(line, u8::is_ascii_graphic);
        let phrases =
            runs.filter(move |(_, run)| run[0].is_ascii_graphic() && run.len() >= shortest);
        phrases.map(move |((at, offset), run)| {
            let skipped = usize::from(!is_text && usize::from(run[0]) == run.len() - 1);
            ((at, offset + skipped), &run[skipped..])
        })
    })
}

/// Whether the bytes repeat one value, or two for long. That gives away nothing.
pub(super) fn is_filler(bytes: &[u8]) -> bool {
    let period = if bytes.len() < LONG_FILLER_BYTES_MIN { 1 } else { SECRET_BYTES_MIN - 1 };
    bytes.get(period..).is_none_or(|rest| bytes.starts_with(rest))
}

pub(super) fn words(piece: Piece) -> impl Iterator<Item = Piece> {
    runs(piece, u8::is_ascii_alphanumeric).filter(|(_, run)| run[0].is_ascii_alphanumeric())
}

/// The number at the end of `line`, if that is the length of the `next` one, as in Redis's protocol or memcached's.
pub(super) fn length_in<'a>(line: &'a [u8], next: &[u8]) -> Option<&'a [u8]> {
    let digits = line.rsplit(|byte| !byte.is_ascii_alphanumeric()).next()?;
    (digits == next.len().to_string().as_bytes()).then_some(digits)
}
