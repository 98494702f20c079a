//! The thread that writes and syncs the store, and the like one that [reads](super::reads). It is not a pooled worker, since starting one costs more than most writes.

use std::io;
use std::sync::mpsc::{Sender, channel};

use crate::niceness::set_niceness;

/// The [flusher](super::flusher) starts one flush at a time, which bounds the queue.
pub(crate) struct Writer(Sender<Box<dyn FnOnce() + Send>>);

impl Writer {
    pub fn start(name: &str) -> io::Result<Self> {
        let (queue, jobs) = channel::<Box<dyn FnOnce() + Send>>();
        let thread = std::thread::Builder::new().name(name.into());
        thread.spawn(move || jobs.into_iter().for_each(|job| job())).map(|_| Self(queue))
    }

    pub(super) fn run(&self, niceness: i32, job: impl FnOnce() + Send + 'static) {
        let job = move || {
            set_niceness(niceness);
            job()
        };
        self.0.send(Box::new(job)).expect("the thread lasts as long as its queue");
    }
}
