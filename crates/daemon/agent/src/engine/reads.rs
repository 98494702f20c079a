//! Runs the engine's reads on another thread, so that a disk that hangs does not stop the engine.
//!
//! The engine waits a moment for each answer, because a peer must be charged for one before its next request is
//! judged. Once a read is late, the engine waits for no other until the late ones have ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::channel;

use cordon_host::Input;

use crate::engine::Engine;
use crate::engine::writer::Writer;
use crate::limits::{LATE_READS_MAX, READ_WAIT_MAX};
use crate::shared::{Agent, EngineEvent};

#[derive(Default)]
pub(super) struct Reads {
    /// It is started by the first read, since most hosts seldom make one.
    thread: Option<Writer>,
    /// How many reads have yet to post [`EngineEvent::Read`].
    pub late: usize,
}

impl Reads {
    /// If so, a read that will be asked for again must be refused.
    pub fn is_full(&self) -> bool {
        self.late >= LATE_READS_MAX
    }
}

impl Engine {
    /// Returns the result of `read`, unless that is late. It then arrives as an event.
    pub(super) fn read(
        &mut self,
        read: impl FnOnce(&Agent) -> Option<Input> + Send + 'static,
    ) -> Option<Input> {
        let (reads, agent) = (&mut self.state.reads, self.agent.clone());
        reads.thread = reads.thread.take().or_else(|| Writer::start("reads").ok());
        let Some(thread) = &reads.thread else { return read(&agent) };
        // Whichever thread clears this first decides which way the result goes.
        let is_awaited = Arc::new(AtomicBool::new(reads.late == 0));
        let ((sender, receiver), is_in_time) = (channel(), is_awaited.clone());
        thread.run(self.state.priority.niceness(), move || match read(&agent) {
            result if is_in_time.swap(false, SeqCst) => _ = sender.send(result),
            result => agent.post(EngineEvent::Read(result)),
        });
        if reads.late == 0 {
            if let Ok(result) = receiver.recv_timeout(READ_WAIT_MAX) {
                return result;
            } else if !is_awaited.swap(false, SeqCst) {
                return receiver.recv().ok().flatten();
            }
        }
        reads.late += 1;
        None
    }
}
