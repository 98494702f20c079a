//! The places in memory where further bytes of input will appear: the end of the input itself, and
//! the end of any copy that runs up to it, as a stand-in for `read` makes.

use super::Halt;
use super::growth::{Horizon, Value};
use crate::layout::BYTES_PER_STEP;

const STREAMS_MAX: usize = 4;

#[derive(Clone, Copy)]
pub struct Stream {
    /// Where the next byte goes.
    pub end: usize,
    /// What the program has stored just after the last byte, as in `buffer[size] = 0`.
    pub terminator: Option<u8>,
    /// The size of the copy that made it, which decides how many steps that took.
    copied: Option<usize>,
}

#[derive(Clone)]
pub struct Streams(Vec<Stream>);

impl Streams {
    pub fn new(input_address: usize) -> Streams {
        Streams(vec![Stream { end: input_address, terminator: None, copied: None }])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Stream> {
        self.0.iter()
    }

    /// Moves each end on. Returns the further steps that the copies would have taken.
    pub fn advance(&mut self, bytes: usize) -> i64 {
        let mut steps = 0;
        for stream in &mut self.0 {
            stream.end += bytes;
            if let Some(copied) = &mut stream.copied {
                steps +=
                    (*copied + bytes) as i64 / BYTES_PER_STEP - *copied as i64 / BYTES_PER_STEP;
                *copied += bytes;
            }
        }
        steps
    }

    /// An access stays the same only until a stream grows into it.
    #[inline]
    pub fn admit(&self, horizon: &Horizon, address: usize, size: usize) -> Result<(), Halt> {
        self.0.iter().filter(|stream| stream.end < address + size).try_for_each(|stream| {
            let free = stream.end + usize::from(stream.terminator.is_some());
            horizon.holds_for(address.saturating_sub(free) as u64)
        })
    }

    /// For a copy whose size grows with the input: the stream that it makes, if it copies one to its
    /// end. Two streams may not grow over the same bytes, since the order of their writes is not kept.
    pub fn of_copy(
        &self,
        horizon: &Horizon,
        [to, from]: [usize; 2],
        size: Value,
    ) -> Result<Option<Stream>, Halt> {
        let copied = size.bits as usize;
        let reaches_an_end = self.0.iter().any(|stream| stream.end == from + copied);
        if size.slope != 1 || !reaches_an_end || self.0.len() == STREAMS_MAX {
            return horizon.pin(size).map(|_| None);
        }
        let end = to + copied;
        for stream in &self.0 {
            horizon.holds_for(stream.end.abs_diff(end).saturating_sub(1) as u64)?;
        }
        Ok(Some(Stream { end, terminator: None, copied: Some(copied) }))
    }

    pub fn add(&mut self, stream: Option<Stream>) {
        self.0.extend(stream);
    }

    /// Whether a store at an address that grows with the input is one of a terminator, which is then noted.
    pub fn terminate(&mut self, address: usize, byte: u8) -> bool {
        let stream = self.0.iter_mut().find(|stream| stream.end == address);
        stream.map(|stream| stream.terminator = Some(byte)).is_some()
    }
}
