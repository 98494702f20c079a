//! Saves the link's notes on peers whose clocks are ahead, so that a restart lets no datagram in twice.

use std::sync::mpsc::{Receiver, TryRecvError, channel};

use cordon_ledger::Time;

use crate::engine::{Engine, log_failure};
use crate::limits::FAST_CLOCKS_SAVED_EVERY;

/// Only one write runs at a time, so that older notes never replace newer ones.
#[derive(Default)]
pub(super) struct FastClocksWriter {
    /// Gets the notes back if the write that is running fails, and is disconnected when that ends.
    running: Option<Receiver<Vec<u8>>>,
    not_before: Time,
}

impl Engine {
    pub(super) fn save_fast_clocks(&mut self) {
        let (now, writer) = (self.now(), &mut self.state.fast_clocks);
        if now < writer.not_before {
            return;
        }
        let failed = match writer.running.as_ref().map(Receiver::try_recv) {
            Some(Err(TryRecvError::Empty)) => return,
            ended => ended.and_then(Result::ok),
        };
        writer.running = None;
        let Some(notes) = self.net.fast_clocks.take_changed().or(failed) else { return };
        let (keys, (give_back, running)) = (self.keys.clone(), channel());
        *writer =
            FastClocksWriter { running: Some(running), not_before: now + FAST_CLOCKS_SAVED_EVERY };
        self.workers.spawn_blocking(move || {
            if log_failure("note the peers' clocks", keys.save_fast_clocks(&notes)).is_none() {
                give_back.send(notes).ok();
            }
        });
    }

    /// Waits for the write that is running, and saves whatever it left out.
    pub(super) fn save_fast_clocks_at_stop(&mut self) {
        let failed = self.state.fast_clocks.running.take().and_then(|it| it.recv().ok());
        if let Some(notes) = self.net.fast_clocks.take_changed().or(failed) {
            log_failure("note the peers' clocks", self.keys.save_fast_clocks(&notes));
        }
    }
}
