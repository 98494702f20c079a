//! Finds the files that logrotate has made of a log, whether they are numbered, dated or compressed.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use flate2::read::MultiGzDecoder;

pub type Text = Box<dyn BufRead>;

/// The extensions of the other compressors that logrotate can be told to use.
const UNREADABLE: [&str; 9] = ["xz", "zst", "bz2", "lz4", "lzma", "lz", "lzo", "Z", "zip"];

/// The files such as `LOG.1` and `LOG-20270102.gz`, newest first.
pub fn copies(log: &Path) -> Vec<PathBuf> {
    let Ok(log) = std::path::absolute(log) else { return Vec::new() };
    let is_copy = |path: &PathBuf| {
        let suffix =
            path.as_os_str().as_encoded_bytes().strip_prefix(log.as_os_str().as_encoded_bytes());
        // A compressed file is incomplete for as long as its source exists.
        matches!(suffix, Some([b'.' | b'-' | b'_', b'0'..=b'9', ..]))
            && !(is_compressed(path) && path.with_extension("").exists())
    };
    let files = log.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
    let mut copies = Vec::from_iter(files.map(|it| it.path()).filter(is_copy));
    copies.sort_by_cached_key(|path| Reverse(path.metadata().and_then(|it| it.modified()).ok()));
    copies
}

fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "gz")
}

pub fn open(path: &Path) -> io::Result<Text> {
    if path.extension().is_some_and(|own| UNREADABLE.iter().any(|it| own == *it)) {
        return Err(io::Error::other("it is compressed, and not by gzip"));
    }
    let file = File::open(path)?;
    Ok(match is_compressed(path) {
        true => Box::new(BufReader::new(MultiGzDecoder::new(file))),
        false => Box::new(BufReader::new(file)),
    })
}

/// What follows `position` in the copy of `log` that begins with `start`.
pub fn rest(log: &Path, start: &[u8], position: u64) -> Option<Text> {
    let resume = |path: PathBuf| {
        let (mut text, mut first) = (open(&path).ok()?, vec![0; start.len()]);
        text.read_exact(&mut first).ok().filter(|()| first == start)?;
        let mut text: Text = Box::new(io::Cursor::new(first).chain(text));
        io::copy(&mut text.by_ref().take(position), &mut io::sink()).ok()?;
        Some(text)
    };
    // The copy may be replaced by its compressed form during the first search.
    (0..2).find_map(|_| copies(log).into_iter().find_map(resume))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_from_another_compressor_is_not_read_as_text() {
        let folder = tempfile::tempdir().unwrap();
        let opens = |name| {
            fs::write(folder.path().join(name), "{}\n").unwrap();
            open(&folder.path().join(name)).is_ok()
        };
        assert_eq!(["eve.1", "eve.1.xz", "eve.1.zst"].map(opens), [true, false, false]);
    }
}
