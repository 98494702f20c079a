//! Spares the replay of an attack that has just been checked. A worm, or a client that retries, sends the same bytes
//! again and again, and until their bug has a signature each copy needs a fork of its own.

use std::collections::VecDeque;
use std::sync::Mutex;

use bytes::Bytes;
use cordon_sandbox::{Error, Outcome, Program};

use crate::clock::wall_clock;
use crate::limits::{REPEATED_ATTACKS_MAX, SMALL_BODY_BYTES_MAX};
use crate::locks::lock_mutex;

/// All that a check's replay is given.
#[derive(PartialEq)]
struct Conditions {
    module: [u8; 32],
    arming: Option<u64>,
    date: u64,
    request: Bytes,
}

/// The latest requests that tripped a bug, newest first.
#[derive(Default)]
pub(crate) struct Repeats(Mutex<VecDeque<(Conditions, Outcome)>>);

impl Repeats {
    /// Like [`Program::screen`].
    pub fn screen(&self, program: &Program, request: &Bytes) -> Result<Outcome, Error> {
        let (module, arming) = (program.digest(), program.native().map(|it| it.arming()));
        let conditions =
            Conditions { module, arming, date: wall_clock().as_secs(), request: request.clone() };
        self.recall_or(conditions, || program.screen(request))
    }

    fn recall_or(
        &self,
        conditions: Conditions,
        replay: impl FnOnce() -> Result<Outcome, Error>,
    ) -> Result<Outcome, Error> {
        if let Some((_, outcome)) = lock_mutex(&self.0).iter().find(|it| it.0 == conditions) {
            return Ok(outcome.clone());
        }
        let outcome = replay()?;
        let is_small = conditions.request.len() <= SMALL_BODY_BYTES_MAX;
        if is_small && !outcome.bugs.is_empty() && !outcome.is_unfinished() {
            let mut latest = lock_mutex(&self.0);
            latest.retain(|(earlier, _)| earlier.date == conditions.date);
            latest.truncate(REPEATED_ATTACKS_MAX - 1);
            latest.push_front((conditions, outcome.clone()));
        }
        Ok(outcome)
    }
}

#[cfg(test)]
mod tests {
    use cordon_sandbox::{BugId, End};

    use super::*;

    const FIRST: Conditions =
        Conditions { module: [0; 32], arming: Some(0), date: 0, request: Bytes::from_static(b"a") };

    fn is_replayed_again(outcome: &Outcome, second: Conditions) -> bool {
        let repeats = Repeats::default();
        repeats.recall_or(FIRST, || Ok(outcome.clone())).unwrap();
        repeats.recall_or(second, || Err(Error::Retired)).ok().as_ref() != Some(outcome)
    }

    #[test]
    fn only_a_finished_attack_is_recalled_and_only_under_the_same_conditions() {
        let attack =
            Outcome { bugs: vec![BugId::default()], end: End::AtFault, ..Outcome::default() };
        assert!(!is_replayed_again(&attack, FIRST));
        for other in [
            Conditions { module: [1; 32], ..FIRST },
            Conditions { arming: Some(1), ..FIRST },
            Conditions { date: 1, ..FIRST },
            Conditions { request: Bytes::from_static(b"b"), ..FIRST },
        ] {
            assert!(is_replayed_again(&attack, other));
        }
        assert!(is_replayed_again(&Outcome::default(), FIRST));
        assert!(is_replayed_again(&Outcome { end: End::default(), ..attack }, FIRST));
    }
}
