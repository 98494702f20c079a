//! The receiver's end of a stream.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cordon_ledger::{Digest, Module};

use crate::connection::Connection;
use crate::file::CHUNK;
use crate::limits::IDLE_MAX;
use crate::{BuildFile, Path, Source, Ticket};

/// A range of the build that another file on this host has too, from `offset` on.
pub struct LocalPiece {
    pub range: Range<u32>,
    pub file: Arc<File>,
    pub offset: u64,
}

/// What a host knows of the build that it is receiving.
pub struct Receiver<'a> {
    pub module: &'a Module,
    /// The hashes of the chunks, which have been checked against the digest.
    pub hashes: &'a [Digest],
    /// The first chunks, if they have come another way.
    pub first_chunks: &'a [Bytes],
    pub file: &'a BuildFile,
}

/// Answers the holder's `dial`, and fills the rest of the file.
///
/// `find_pieces` is given the file's tail, and returns what need not be fetched. `go_on` is told of each chunk, and
/// of how many of its bytes the holder sent. It ends the stream by returning false. A false chunk gives an error of
/// the kind [`io::ErrorKind::InvalidData`], and is the holder's fault only if there was no local piece.
pub fn receive(
    (path, ticket, dial): (Path, Ticket, &[u8]),
    receiver: &Receiver,
    find_pieces: impl FnOnce(&[u8]) -> Vec<LocalPiece>,
    mut go_on: impl FnMut(usize) -> bool,
) -> io::Result<()> {
    let (mut connection, file) = (Connection::accept(path, ticket, dial)?, receiver.file);
    let tail = match file.read(file.tail())? {
        Some(tail) => tail.into(),
        None => {
            let mut tail = vec![0; file.tail().len()];
            connection.write_all(request(file.tail()).collect())?;
            connection.read_exact(&mut tail)?;
            receiver.keep(file.tail().start, &tail)?;
            tail
        }
    };
    for (at, chunk) in (0..file.tail().start).step_by(CHUNK as usize).zip(receiver.first_chunks) {
        receiver.keep(at, chunk)?;
    }
    let missing = file.missing_from()..file.tail().start;
    let parts = plan(missing.clone(), find_pieces(&tail));
    let remote = parts.iter().filter(|it| it.1.is_none());
    connection.deadline = Instant::now() + IDLE_MAX;
    connection.write_all(remote.flat_map(|it| request(it.0.clone())).collect())?;
    let (mut chunk, mut received) = (vec![0; CHUNK as usize], 0);
    for (Range { start: mut at, end }, local) in parts {
        while at < end {
            let length = (end - at).min(CHUNK - at % CHUNK);
            let into = &mut chunk[(at % CHUNK) as usize..][..length as usize];
            connection.deadline = Instant::now() + IDLE_MAX;
            if let Some(piece) = &local {
                let offset = piece.offset + u64::from(at - piece.range.start);
                piece.file.read_exact_at(into, offset).map_err(|_| io::ErrorKind::InvalidData)?;
                connection.idle(Duration::ZERO)?;
            } else {
                connection.read_exact(into)?;
                received += into.len();
            }
            at += length;
            if at % CHUNK == 0 {
                receiver.keep(at - CHUNK, &chunk)?;
                if !go_on(std::mem::take(&mut received)) {
                    return Ok(());
                }
            }
        }
    }
    go_on(0);
    Ok(())
}

impl Receiver<'_> {
    fn keep(&self, at: u32, chunks: &[u8]) -> io::Result<()> {
        let mut numbered = (at / CHUNK..).zip(chunks.chunks(CHUNK as usize));
        match numbered.all(|(number, it)| self.module.has_chunk(self.hashes, number, it)) {
            true => self.file.write(at, chunks),
            false => Err(io::Error::new(io::ErrorKind::InvalidData, "a chunk is false")),
        }
    }
}

fn request(range: Range<u32>) -> impl Iterator<Item = u8> {
    [range.start, range.end].into_iter().flat_map(u32::to_le_bytes)
}

/// Splits the `missing` bytes into consecutive parts, each with the local piece that has it, if any does.
fn plan(missing: Range<u32>, mut pieces: Vec<LocalPiece>) -> Vec<(Range<u32>, Option<LocalPiece>)> {
    let (mut parts, mut at) = (Vec::new(), missing.start);
    pieces.sort_by_key(|it| it.range.start);
    for piece in pieces {
        let local = piece.range.start.max(at)..piece.range.end.min(missing.end);
        if !local.is_empty() {
            let end = local.end;
            parts.extend([(at..local.start, None), (local, Some(piece))]);
            at = end;
        }
    }
    parts.push((at..missing.end, None));
    parts.retain(|it| !it.0.is_empty());
    parts
}
