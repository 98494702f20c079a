//! Looks for words in a build's files.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::PoisonError;

use memchr::memmem;

use super::Sandbox;
use super::cache::inside;

const BLOCK_BYTES: usize = 256 << 10;
/// Once more words than this are remembered, all are forgotten.
const REMEMBERED_MAX: usize = 4096;

/// Takes out of `sought` what the file has in its contents or its `path`.
fn strike_off(sought: &mut Vec<&[u8]>, root: &Path, path: &str) {
    let overlap = sought.iter().map(|it| it.len()).max().unwrap_or(0);
    let small = Vec::from_iter(sought.iter().map(|it| it.to_ascii_lowercase()));
    let (mut text, file) = (Vec::from(path), File::open(inside(root, path)));
    let mut missing = Vec::from_iter(sought.drain(..).zip(small));
    let mut read = BLOCK_BYTES;
    while read == BLOCK_BYTES && !missing.is_empty() {
        read = file.iter().flat_map(|it| it.take(BLOCK_BYTES as u64).read_to_end(&mut text)).sum();
        text.make_ascii_lowercase();
        missing.retain(|it| memmem::find(&text, &it.1).is_none());
        text.drain(..text.len().saturating_sub(overlap));
    }
    sought.extend(missing.into_iter().map(|it| it.0));
}

impl Sandbox {
    /// Those of the words that the build has, in capitals or not. A server that is not running has none.
    pub(crate) fn words_of_build<'a>(&self, mut words: BTreeSet<&'a [u8]>) -> BTreeSet<&'a [u8]> {
        let Some(snapshot) = self.0.state().snapshot.clone() else { return BTreeSet::new() };
        let mut known = self.0.trials.words.lock().unwrap_or_else(PoisonError::into_inner);
        if known.len() > REMEMBERED_MAX {
            known.clear();
        }
        let mut sought = Vec::from_iter(words.iter().copied());
        sought.retain(|it| !known.contains_key(&blake3::hash(it)));
        known.extend(sought.iter().map(|it| (blake3::hash(it), true)));
        let launch = &self.bundle().manifest.launch;
        let others = launch.entries.iter().map(|it| &it.path).filter(|it| **it != launch.program);
        for path in [&launch.program].into_iter().chain(others) {
            if !sought.is_empty() {
                strike_off(&mut sought, snapshot.root(), path);
            }
        }
        known.extend(sought.iter().map(|it| (blake3::hash(it), false)));
        words.retain(|it| known[&blake3::hash(it)]);
        words
    }
}
