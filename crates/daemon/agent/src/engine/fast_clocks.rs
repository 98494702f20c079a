//! Saves the link's notes on peers whose clocks are ahead, and delivers the messages that waited for that.

use cordon_host::Protocol;
use cordon_ledger::Time;
use cordon_link::NotesVersion;

use crate::engine::{Engine, log_failure};
use crate::limits::KEY_WRITE_RETRY;
use crate::shared::EngineEvent;

/// Only one write runs at a time, so that older notes never replace newer ones.
#[derive(Default)]
pub(super) struct FastClocksWriter {
    is_running: bool,
    not_before: Time,
}

impl Engine {
    pub(super) fn follow_fast_clocks(&mut self, protocol: &mut dyn Protocol) {
        while let Some(input) = self.net.release_held(self.now()) {
            self.step(protocol, input);
        }
        let (now, writer) = (self.now(), &mut self.state.fast_clocks);
        if writer.is_running || now < writer.not_before {
            return;
        }
        let Some((version, notes)) = self.net.fast_clocks.unsaved() else { return };
        writer.is_running = true;
        let (keys, agent) = (self.keys.clone(), self.agent.clone());
        self.agent.workers.spawn(move || {
            let saved = log_failure("note the peers' clocks", keys.save_fast_clocks(&notes));
            agent.post(EngineEvent::FastClocksSaved(saved.map(|()| version)));
        });
    }

    pub(super) fn on_fast_clocks_saved(&mut self, saved: Option<NotesVersion>) {
        self.state.fast_clocks.is_running = false;
        match saved {
            Some(version) => self.net.fast_clocks.on_saved(version),
            None => self.state.fast_clocks.not_before = self.now() + KEY_WRITE_RETRY,
        }
    }
}
