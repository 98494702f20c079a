//! Finds out whether a server's replay rests on something that it missed, by replaying as if that were there.
//!
//! A miss alone must not excuse a fault, or an attacker would ask for a missing file first.

use std::io;
use std::time::Duration;

use cordon_native::{BugName, Class, Event, Fault, Transcript};

use super::lacks::{Lack, at_least};
use super::snapshot::Conditions;
use super::watch::Passes;
use super::{Outcome, Sandbox, Snapshot};
use crate::Error;

impl Sandbox {
    pub(super) fn replay_in(
        &self,
        snapshot: &Snapshot,
        transcript: &Transcript,
        cpu: Duration,
        passes: Option<Passes>,
    ) -> io::Result<Outcome> {
        let play = |snapshot: &Snapshot, transcript: &Transcript, imagined: &[&str]| {
            snapshot.replay_with(transcript, cpu, passes.clone(), imagined)
        };
        let counts = |it: &&Fault| !self.bundle().tolerates(it);
        let names =
            |it: &Outcome| Vec::from_iter(it.heard.faults.iter().filter(counts).map(|it| it.name));
        let mut outcome = play(snapshot, transcript, &[])?;
        let (found, lacks) = (names(&outcome), &outcome.heard.lacks);
        // A crash is what a correct program does for want of anything. Other faults need a file's contents.
        let (crashes, others): (Vec<BugName>, _) =
            found.iter().partition(|it| matches!(it.class, Class::Wild | Class::Division));

        for (mut doubtful, least) in [(crashes.clone(), Lack::Incidental), (others, Lack::Opened)] {
            let imagined = at_least(lacks, least);
            if doubtful.is_empty() || imagined.is_empty() {
                continue;
            }
            for transcript in [Some(transcript.clone()), with_other_names(transcript, &imagined)] {
                if let Some(transcript) = transcript.filter(|_| !doubtful.is_empty()) {
                    let again = names(&play(snapshot, &transcript, &imagined)?);
                    doubtful.retain(|it| !again.contains(it));
                }
            }
            outcome.doubtful.extend(doubtful);
        }
        if !crashes.is_empty()
            && let Some(twin) = self.twin_of(snapshot)?
        {
            // Empty files may keep a server from working at all, which says nothing about this crash.
            let again = play(twin, transcript, &at_least(lacks, Lack::Incidental))?;
            let is_avoided = |it: &BugName| again.stop.is_none() && !names(&again).contains(it);
            outcome.doubtful.extend(crashes.into_iter().filter(is_avoided));
        }
        if let (None, Some(&worst)) = (&outcome.stop, lacks.values().max())
            && worst >= Lack::Asked
        {
            outcome.needs_missing_file = worst == Lack::Opened || {
                let again = play(snapshot, transcript, &at_least(lacks, Lack::Asked))?;
                again.stop.is_some() || names(&again).iter().any(|it| !found.contains(it))
            };
        }
        Ok(outcome)
    }

    /// A snapshot whose start-up found all that this one's missed, if it missed anything and can start so.
    fn twin_of<'a>(&self, snapshot: &'a Snapshot) -> io::Result<Option<&'a Snapshot>> {
        if snapshot.twin.get().is_none() && !snapshot.lacks.is_empty() {
            let imagined = at_least(&snapshot.lacks, Lack::Incidental);
            let twin =
                match self.0.start(&[], self.0.learning, Some(Conditions::Imagining(&imagined))) {
                    Err(Error::NeverListens(_)) => None,
                    started => Some(Box::new(started.map_err(io::Error::other)?)),
                };
            _ = snapshot.twin.set(twin);
        }
        Ok(snapshot.twin.get().and_then(Option::as_deref))
    }
}

/// Changes a letter wherever the clients name one of these files. A client that chose the path can choose one that no
/// machine has, so a fault on that path is real.
fn with_other_names(transcript: &Transcript, paths: &[&str]) -> Option<Transcript> {
    let names = paths.iter().filter_map(|it| it.rsplit_once('/')).map(|it| it.1);
    let mut changed = transcript.clone();
    for event in &mut changed.events {
        let (Event::Data { bytes, .. } | Event::Datagram { bytes, .. }) = event else { continue };
        let mut copy = bytes.to_vec();
        for name in names.clone().filter(|it| !it.is_empty()) {
            for at in memchr::memmem::find_iter(bytes, name) {
                copy[at] = if bytes[at] == b'q' { b'z' } else { b'q' };
            }
        }
        *bytes = copy.into();
    }
    (changed != *transcript).then_some(changed)
}
