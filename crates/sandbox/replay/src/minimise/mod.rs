//! Cuts a detector's recording down to what its fault needs.
//!
//! The recording holds other clients' plaintext, and the result goes to other hosts. Even the faulting connection
//! may be a victim's or a proxy's. So a read stays only if a replay without it has failed to fault, or if it gives
//! away nothing more: it equals such a read, or has been overwritten. The same then goes for each word and byte.

mod ahead;
mod draft;
mod find;
mod forms;
mod mask;
mod overwrite;
mod random;
mod sweep;
mod thin;

use std::collections::{BTreeSet, HashSet};
use std::time::{Duration, Instant};

use cordon_native::{Abstention, BugName, Class, Clock, Event, Fault, Transcript, Verdict};

use crate::Sandbox;
use crate::sandbox::{Ending, Played, Progress, TrialKey};
use ahead::Replays;
use draft::Draft;
use find::Reach;

/// The most processor time for one replay.
const REPLAY_PROCESSOR_MAX: Duration = Duration::from_secs(1);

/// Whose events a search may keep.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clients {
    /// It soon gives up, unless the last client's input faults by itself, and is quick to overwrite.
    Last,
    Any,
}

/// The time or the replays have run out, or the sandbox cannot run.
struct GaveUp;

enum Trial {
    /// The fault came, by the time that the server had been given this event.
    Reproduced(usize),
    /// This event stopped the server in some other way.
    StoppedBy(usize),
    /// The budget ran out at this event, which may be no costlier than the others.
    ExhaustedAt(usize),
    Failed,
}

struct Search<'scope, 'a> {
    replays: Replays<'scope, 'a>,
    draft: Draft,
    deadline: Instant,
    replays_left: usize,
    ending: Ending,
    /// The positions of the events that the server answered in the latest replay that had the fault.
    answered: BTreeSet<usize>,
    /// How far outside its object the fault reached in that replay.
    overrun_bytes: u64,
    /// The positions of the reads that have been overwritten.
    masked: BTreeSet<usize>,
    /// What was tried while thinning, and lacks the fault.
    failures: HashSet<TrialKey>,
}

/// Returns `None` if the fault does not come again, or if the deadline passes while the transcript may still hold a
/// read that the fault does not need. A far access or a short read does not count, since harmless requests make those.
pub fn minimise(
    sandbox: &Sandbox,
    recording: &Transcript,
    name: BugName,
    clients: Clients,
    deadline: Instant,
) -> Option<Transcript> {
    let is_wanted = |fault: &Fault| fault.name == name && !fault.far && !fault.is_short_read();
    minimise_for(sandbox, recording, &is_wanted, clients, deadline)
}

pub(crate) fn minimise_for(
    sandbox: &Sandbox,
    recording: &Transcript,
    is_wanted: &dyn Fn(&Fault) -> bool,
    clients: Clients,
    deadline: Instant,
) -> Option<Transcript> {
    std::thread::scope(|scope| {
        search(Replays::new(sandbox, is_wanted, scope), recording, clients, deadline)
    })
}

fn search(
    replays: Replays,
    recording: &Transcript,
    clients: Clients,
    deadline: Instant,
) -> Option<Transcript> {
    // A replay's client has a made-up address, which the server's access rules may refuse. So it is first a local one.
    // Its certificate has lost its chain, which the server may refuse too.
    let (origin, unverified) = (Event::ORIGIN_NOTE, Event::UNVERIFIED_NOTE);
    let has = |kind: &u8| recording.events.iter().any(|it| it.note_kind() == Some(*kind));
    let omissions = [&[origin][..], &[], &[origin, unverified], &[unverified]];
    let search = |left_out: &[u8]| {
        let mut events = recording.events.clone();
        events.retain(|event| event.note_kind().is_none_or(|it| !left_out.contains(&it)));
        let (answered, overrun_bytes, masked, failures) = Default::default();
        let (draft, replays_left) = (Draft::of_recording(&events), usize::MAX);
        Search {
            replays,
            draft,
            deadline,
            replays_left,
            ending: Ending::Usual,
            answered,
            overrun_bytes,
            masked,
            failures,
        }
    };
    let mut searches =
        Vec::from_iter(omissions.into_iter().filter(|it| it.iter().all(has)).map(search));
    let reaches = [Reach::Suspects, Reach::Near, Reach::All];
    for reach in reaches.into_iter().take(if clients == Clients::Last { 1 } else { usize::MAX }) {
        for nth in 0..searches.len() {
            if let Some(kept) = searches[nth].find(recording.clock, reach).ok()? {
                return searches.swap_remove(nth).thin(kept, clients).ok();
            }
        }
    }
    None
}

/// The last client's input by itself, with no clock and no random bytes.
pub fn last_client(recording: &Transcript) -> Transcript {
    let draft = Draft::of_recording(&recording.events);
    let kept = draft.suspects.first().map(|last| draft.plain_events_of(*last)).unwrap_or_default();
    Transcript { clock: Clock::default(), ..draft.transcript(&kept).0 }
}

impl Search<'_, '_> {
    fn trial(&mut self, kept: &[usize]) -> Result<Trial, GaveUp> {
        let (transcript, positions) = self.draft.transcript(kept);
        self.play(&transcript, &positions)
    }

    fn reproduces(&mut self, kept: &[usize]) -> Result<bool, GaveUp> {
        let (transcript, positions) = self.draft.transcript(kept);
        let key = TrialKey::new(&transcript, self.ending);
        if kept.is_empty() || self.failures.contains(&key) {
            return Ok(false);
        }
        self.spend_replay()?;
        let played = self.replays.recall(&transcript, self.ending);
        let reproduces = matches!(self.judge(played, &positions)?, Trial::Reproduced(_));
        self.failures.extend((!reproduces).then_some(key));
        Ok(reproduces)
    }

    fn play(&mut self, transcript: &Transcript, positions: &[usize]) -> Result<Trial, GaveUp> {
        let cpu = self.spend_replay()?;
        let played = self.replays.play(transcript, self.ending, cpu);
        self.judge(played, positions)
    }

    /// The processor time for the next replay.
    fn allowance(&self) -> Result<Duration, GaveUp> {
        let left = self.deadline.checked_duration_since(Instant::now());
        Ok(left.filter(|_| self.replays_left > 0).ok_or(GaveUp)?.min(REPLAY_PROCESSOR_MAX))
    }

    fn spend_replay(&mut self) -> Result<Duration, GaveUp> {
        let cpu = self.allowance();
        self.replays_left = self.replays_left.saturating_sub(1);
        cpu
    }

    fn judge(&mut self, played: Played, positions: &[usize]) -> Result<Trial, GaveUp> {
        let Played { verdict, progress: Progress { played, answered, .. }, cpu, .. } = played;
        let is_wanted = self.replays.is_wanted;
        let last = positions.iter().take(played).max().copied();
        Ok(match verdict {
            Verdict::Faulted(faults) if faults.iter().any(is_wanted) => {
                self.answered = answered.into_iter().map(|nth| positions[nth]).collect();
                let overruns = faults.iter().filter(|it| it.name.class == Class::Bounds);
                let extents = overruns.filter(|it| is_wanted(it)).map(|it| it.extent);
                self.overrun_bytes = extents.max().unwrap_or(0);
                Trial::Reproduced(last.unwrap_or(usize::MAX))
            }
            Verdict::Abstained(Abstention::Unavailable) => return Err(GaveUp),
            // A replay that was cut short does not show that what it lacked is needed.
            Verdict::Abstained(Abstention::OverBudget) if cpu < REPLAY_PROCESSOR_MAX => {
                return Err(GaveUp);
            }
            Verdict::Abstained(Abstention::OverBudget) => {
                last.map_or(Trial::Failed, Trial::ExhaustedAt)
            }
            _ => last.map_or(Trial::Failed, Trial::StoppedBy),
        })
    }
}
