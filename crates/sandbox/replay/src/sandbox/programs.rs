//! A service may have several programs. Each has a sandbox of its own, which starts when a transcript first names it.

use std::sync::Arc;

use cordon_native::{Event, Transcript};

use super::Sandbox;
use crate::Bundle;
use crate::bundle::Manifest;

impl Bundle {
    /// Which program a transcript is for. A name that the build lacks means the first, since a file may have been renamed.
    pub(crate) fn program_of(&self, transcript: &Transcript) -> usize {
        let name = transcript.events.first().and_then(|it| it.note(Event::PROGRAM_NOTE));
        let mut programs = self.manifest.additions.programs.iter();
        name.and_then(|name| programs.position(|it| it.name().as_bytes() == name)).unwrap_or(0)
    }
}

impl Sandbox {
    /// The sandbox that replays this transcript. It is `None` if the host is short of descriptors.
    pub(crate) fn of_program(&self, transcript: &Transcript) -> Option<&Self> {
        let (shared, chosen) = (&self.0, self.bundle().program_of(transcript));
        let Some(place) = shared.further.get(chosen.wrapping_sub(1)) else { return Some(self) };
        if place.get().is_none() {
            let manifest = &shared.bundle.manifest;
            let early_snapshot = manifest.additions.programs[chosen].early_snapshot;
            let bundle =
                shared.bundle.with(Manifest { chosen, early_snapshot, ..manifest.clone() });
            _ = place.set(Self::with(
                Arc::new(bundle.ok()?),
                shared.cache.clone(),
                shared.learning,
            ));
        }
        let further = place.get()?;
        _ = shared.lifts.get().map(|it| further.0.lifts.set(it.clone()));
        let names = shared.state().names.clone();
        further.arm(&names);
        Some(further)
    }
}
