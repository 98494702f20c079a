//! How the twin replays evidence.

pub use cordon_replay::evidence::*;

use crate::Error;
use crate::limits::FIXED_TIME_SECONDS;
use crate::replay::Run;

/// Replays some evidence with `run`, which takes a request and a time. A date counts only if start-up
/// has not read the clock. See [`Run::start_up_read_time`].
pub fn replay(input: &[u8], run: impl Fn(&[u8], u64) -> Result<Run, Error>) -> Result<Run, Error> {
    let (request, time) = split(input);
    let first = run(request, time)?;
    match time != FIXED_TIME_SECONDS && first.start_up_read_time {
        true => run(request, FIXED_TIME_SECONDS),
        false => Ok(first),
    }
}
