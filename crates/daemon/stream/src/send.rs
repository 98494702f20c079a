//! The holder's end of a stream.

use std::io;
use std::time::{Duration, Instant};

use crate::connection::Connection;
use crate::limits::{GROWTH_CHECK_EVERY, IDLE_MAX, RATE_MIN, READ_BYTES};
use crate::{Path, Source, Ticket};

/// Dials the receiver, and sends what it asks for until it hangs up. `on_sent` is told of each part's length.
///
/// A receiver that lies gets no more than the file's length in all, and cannot keep the stream by being slow.
pub fn send(
    path: Path,
    ticket: Ticket,
    source: &(impl Source + ?Sized),
    mut on_sent: impl FnMut(usize),
) -> io::Result<()> {
    let mut connection = Connection::dial(path, ticket)?;
    let (began, mut sent) = (Instant::now(), 0u32);
    loop {
        let mut words = [[0; 4]; 2];
        if let Err(error) = connection.read_exact(words.as_flattened_mut()) {
            return if connection.is_closed() { Ok(()) } else { Err(error) };
        }
        let [start, end] = words.map(u32::from_le_bytes);
        if start >= end || end > source.bytes() || end - start > source.bytes() - sent {
            return Err(io::Error::other("the receiver asks for too much"));
        }
        for at in (start..end).step_by(READ_BYTES as usize) {
            let range = at..at + READ_BYTES.min(end - at);
            let part = loop {
                match source.read(range.clone())? {
                    Some(part) => break part,
                    None if connection.is_closed() => return Ok(()),
                    None => connection.idle(GROWTH_CHECK_EVERY)?,
                }
            };
            sent += part.len() as u32;
            let earned = Duration::from_secs_f64(f64::from(sent) / RATE_MIN);
            connection.deadline = (began + earned).min(Instant::now() + 4 * IDLE_MAX) + IDLE_MAX;
            connection.write_all(part)?;
            on_sent(range.len());
        }
    }
}
