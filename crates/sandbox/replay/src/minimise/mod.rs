//! Cuts a detector's recording down to what its fault needs.
//!
//! The recording holds other clients' plaintext, and the result goes to other hosts. Even the faulting connection
//! may be a victim's or a proxy's. So a read stays only if a replay without it has failed to fault, or if it gives
//! away nothing more: it equals such a read, or has been overwritten. The same then goes for each word and byte.

mod binary;
mod bulk;
mod doubts;
mod draft;
mod find;
mod framing;
mod mask;
mod overwrite;
mod pieces;
mod players;
mod public;
mod random;
mod recast;
mod replays;
mod rounds;
mod scout;
mod secrets;
mod silent;
mod tagged;
mod text;
mod thin;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Instant;

use bytes::Bytes;
use cordon_native::{BugName, Class, Clock, Event, Fault, Transcript};

use crate::Sandbox;
use crate::sandbox::Ending;
use bulk::Untried;
use draft::{Draft, Kept};
use find::Reach;
use overwrite::{Patch, Refused};
use replays::{IsWanted, Outcome, Replays, Shown, Trial};
use rounds::Version;
use scout::{Expected, Role};
use thin::OVERWRITING_TIME;

/// Whose events a search may keep.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clients {
    /// It soon gives up, unless the last client's input faults by itself, and is quick to overwrite.
    Last,
    Any,
}

/// The time or the replays have run out, or the sandbox cannot run.
#[derive(Clone, Copy)]
struct GaveUp;

#[derive(Clone)]
struct Search<'a> {
    replays: &'a Replays<'a>,
    role: RefCell<Role<'a>>,
    clients: Clients,
    draft: Draft,
    deadline: Instant,
    /// The trials that are left, during a step that the search can do without.
    optional_trials: Option<usize>,
    /// How a trial ends if no part will stay on its word.
    ending: Ending,
    /// What the latest replay that had the fault has shown.
    shown: Shown,
    /// The positions of the reads that have been overwritten.
    masked: BTreeSet<usize>,
    /// The made-up words that are in the draft.
    stand_ins: HashSet<Vec<u8>>,
    refused: Vec<Refused>,
    /// The patches that were not tried, because each lies between two that were.
    untried: Vec<Untried>,
    /// The patches that failed to level these stand-ins, which are not tried again.
    unlevelled: HashSet<(Patch, Bytes)>,
    /// How many times some parts have been dropped or overwritten.
    changes: u64,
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
    // One use after free may trip a dozen faults, and the next attack's report would wait for all their searches. An
    // overrun has its own, since its evidence must reach as far as the attack did.
    let may_share = clients == Clients::Last && name.class != Class::Bounds;
    if let Some(evidence) = may_share.then(|| sandbox.trials().evidence_with(is_wanted)).flatten() {
        return Some(evidence);
    }
    minimise_for(sandbox, recording, &is_wanted, clients, deadline)
        .inspect(|it| sandbox.trials().keep_evidence(name, it))
}

pub(crate) fn minimise_for(
    sandbox: &Sandbox,
    recording: &Transcript,
    is_wanted: IsWanted,
    clients: Clients,
    deadline: Instant,
) -> Option<Transcript> {
    let own = sandbox.of_program(recording)?;
    let recast = recast::recast(own, recording, is_wanted, clients, deadline);
    let mut evidence = minimise_in_program(own, &recast, is_wanted, clients, deadline)?;
    if own.bundle().manifest.chosen > 0 {
        evidence.events.splice(..0, recording.events.first().cloned());
    }
    Some(evidence)
}

fn minimise_in_program(
    sandbox: &Sandbox,
    recording: &Transcript,
    is_wanted: IsWanted,
    clients: Clients,
    deadline: Instant,
) -> Option<Transcript> {
    let attempt = |deadline| {
        Replays::run(sandbox, is_wanted, |replays, start_players| {
            let (search, kept) = find(replays, recording, clients, deadline)?;
            start_players(&search.shown);
            let evidence = search.thin(kept).ok()?;
            Some(replays.confirms(&evidence).ok()?.then_some(evidence))
        })
    };
    let later = if clients == Clients::Last { deadline } else { deadline + OVERWRITING_TIME };
    let evidence = attempt(deadline)?.or_else(|| attempt(later)?)?;
    secrets::withhold(sandbox, evidence, is_wanted)
}

/// Returns a search whose draft has the fault with these events.
fn find<'a>(
    replays: &'a Replays,
    recording: &Transcript,
    clients: Clients,
    deadline: Instant,
) -> Option<(Search<'a>, Kept)> {
    // A replay's client has a made-up address, which the server's access rules may refuse. So it is first a local one.
    // Its certificate has lost its chain, which the server may refuse too.
    // Few faults need its random numbers, and a replay gives up if it is seeded after taking one.
    let (origin, unverified, numbers) =
        (Event::ORIGIN_NOTE, Event::UNVERIFIED_NOTE, Event::NUMBERS_NOTE);
    let has = |kind: &u8| recording.events.iter().any(|it| it.note_kind() == Some(*kind));
    let omissions =
        [&[origin, numbers][..], &[numbers], &[origin], &[], &[origin, unverified], &[unverified]];
    let search = |left_out: &[u8]| {
        let mut events = recording.events.clone();
        events.retain(|event| event.note_kind().is_none_or(|it| !left_out.contains(&it)));
        let (
            role,
            optional_trials,
            shown,
            masked,
            stand_ins,
            refused,
            untried,
            unlevelled,
            changes,
        ) = Default::default();
        let (mut draft, ending) = (Draft::of_recording(&events), Ending::Usual);
        draft.has_start_up = replays.has_start_up();
        Search {
            replays,
            role,
            clients,
            draft,
            deadline,
            optional_trials,
            ending,
            shown,
            masked,
            stand_ins,
            refused,
            untried,
            unlevelled,
            changes,
        }
    };
    let mut searches =
        Vec::from_iter(omissions.into_iter().filter(|it| it.iter().all(has)).map(search));
    let reaches = [Reach::Suspects, Reach::Near, Reach::All];
    for reach in reaches.into_iter().take(if clients == Clients::Last { 1 } else { usize::MAX }) {
        for nth in 0..searches.len() {
            if let Some(kept) = searches[nth].find(recording.clock, reach).ok()? {
                return Some((searches.swap_remove(nth), kept));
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

impl Search<'_> {
    fn trial_of(&self, version: &Version, ending: Ending) -> Trial {
        let (transcript, positions) = self.draft.transcript_with(&version.kept, &version.reads);
        Trial { transcript, positions, ending, is_decisive: false }
    }

    fn trial(&self, kept: &[usize]) -> Trial {
        self.trial_of(&Version { kept: kept.into(), reads: BTreeMap::new() }, self.ending)
    }

    fn play(&mut self, trial: &Trial) -> Result<Outcome, GaveUp> {
        let outcome = self.replays.play(trial, self.deadline)?;
        if let Outcome::Reproduced(shown) = &outcome {
            self.shown = shown.clone();
        }
        Ok(outcome)
    }

    fn reproduces(&mut self, kept: &[usize], expected: Expected) -> Result<bool, GaveUp> {
        let shown = self.ask(1, &|_| self.trial(kept), expected)?.remove(0);
        Ok(shown.map(|it| self.shown = it).is_some())
    }
}
