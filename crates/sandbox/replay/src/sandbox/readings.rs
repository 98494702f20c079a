//! The transcripts that a raw request stands for.
//!
//! Its bytes say neither how they arrive nor how long their client waits. A client that leaves soon
//! misses a fault behind a long wait. One that stays is dropped by the idle time-out of a server that
//! reads to the end of the stream. So a request is clean only if each reading of it is.

use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use bytes::Bytes;
use cordon_native::{Abstention, Event, Transcript, Verdict};

use super::player::Outlook;
use super::{Outcome, Sandbox, verdict};
use crate::Bundle;

/// A patient client's first pause. Each is four times the last, up to a day. A pause ends one wait of a
/// chain, because the next begins only after it.
const PAUSE_FIRST_S: u64 = 4;
const PAUSE_MAX_S: u64 = 24 * 60 * 60;
/// How many pauses it tries, in turn, while the server keeps answering.
const PAUSES: [usize; 4] = [16, 64, 256, 1024];
/// A periodic timer never runs out, so a server that says nothing for this many pauses has finished.
const SILENT_PAUSES: usize = 12;

/// Gives `replay` each reading that could end differently from the earlier ones, until it breaks.
/// Otherwise returns whether the server finished with the request.
pub(crate) fn each_reading<T>(
    bundle: &Bundle,
    request: &Bytes,
    mut replay: impl FnMut(&Transcript) -> ControlFlow<T, Outlook>,
) -> ControlFlow<T, bool> {
    let usual = bundle.transcript_of(request.clone());
    let outlook = replay(&usual)?;
    let mut hasty = vec![(usual, outlook)];
    let datagram = Transcript::of_datagram(request.clone());
    if outlook.takes_datagrams && datagram != hasty[0].0 {
        let outlook = replay(&datagram)?;
        hasty.push((datagram, outlook));
    }
    let mut has_finished = true;
    for (transcript, _) in hasty.into_iter().filter(|(_, outlook)| outlook.has_timer) {
        has_finished &= wait_out(transcript, &mut replay)?;
    }
    Continue(has_finished)
}

fn wait_out<T>(
    mut transcript: Transcript,
    replay: &mut impl FnMut(&Transcript) -> ControlFlow<T, Outlook>,
) -> ControlFlow<T, bool> {
    let seconds =
        std::iter::successors(Some(PAUSE_FIRST_S), |last| Some(PAUSE_MAX_S.min(last * 4)));
    let mut pauses = seconds.map(|seconds| Event::Pause { ns: seconds * 1_000_000_000 });
    let request_events = transcript.events.len();
    for count in PAUSES {
        let missing = request_events + count - transcript.events.len();
        transcript.events.extend(pauses.by_ref().take(missing));
        let outlook = replay(&transcript)?;
        if !outlook.has_timer || outlook.silent_events >= SILENT_PAUSES {
            return Continue(true);
        }
    }
    Continue(false)
}

impl Sandbox {
    /// Replays the bytes of one connection or datagram, and returns the transcript that gave the
    /// verdict. `cpu` limits each of the few replays that this takes.
    pub fn replay_raw(&self, request: &Bytes, cpu: Duration) -> (Transcript, Verdict) {
        self.judge_readings(request, cpu, verdict)
    }

    /// The same, for the guard. After a refused call, a replay says nothing of what a real server does.
    pub fn screen_raw(&self, request: &Bytes, cpu: Duration) -> (Transcript, Verdict) {
        self.judge_readings(request, cpu, |bundle, outcome| {
            match outcome.refused_in_start_up.or(outcome.heard.refused) {
                Some(_) => Verdict::Abstained(Abstention::Inconclusive),
                None => verdict(bundle, outcome),
            }
        })
    }

    fn judge_readings(
        &self,
        request: &Bytes,
        cpu: Duration,
        verdict: fn(&Bundle, &Outcome) -> Verdict,
    ) -> (Transcript, Verdict) {
        let gravity = |verdict: &Verdict| match verdict {
            Verdict::Clean => 0,
            Verdict::Faulted(_) => 1,
            Verdict::Abstained(_) => 2,
        };
        let mut gravest = (self.bundle().transcript_of(request.clone()), Verdict::Clean);
        let end = each_reading(self.bundle(), request, |transcript| {
            let Some(outcome) = self.outcome(transcript, cpu) else {
                return Break((transcript.clone(), Verdict::Abstained(Abstention::Unavailable)));
            };
            let verdict = verdict(self.bundle(), &outcome);
            if matches!(&verdict, Verdict::Faulted(faults) if faults.iter().any(|it| !it.far)) {
                return Break((transcript.clone(), verdict));
            }
            if gravity(&verdict) > gravity(&gravest.1) {
                gravest = (transcript.clone(), verdict);
            }
            Continue(outcome.outlook)
        });
        match end {
            Break(found) => found,
            Continue(true) => gravest,
            Continue(false) => (gravest.0, Verdict::Abstained(Abstention::OverBudget)),
        }
    }
}
