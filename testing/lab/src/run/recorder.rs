//! Writes the history, and passes it on to place 0.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};

use super::{clock::Clock, feed::Feed, observations::Observations};
use crate::history::{Line, Micros, Reading, Record};

pub struct Recorder {
    pub clock: Clock,
    place: u32,
    /// The first error is kept for `close`, so that recording never interrupts a run.
    file: Mutex<Option<(BufWriter<File>, std::io::Result<()>)>>,
    /// Away from place 0: every line, for the link to send.
    pub outbox: Feed<String>,
    /// At place 0: a summary of all machines' lines so far.
    observations: Mutex<Observations>,
}

impl Recorder {
    pub fn create(path: &Path, place: u32) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let file = Mutex::new(Some((BufWriter::with_capacity(1 << 16, file), Ok(()))));
        let clock = Clock::starting_now();
        Ok(Self { clock, place, file, outbox: Feed::new(), observations: Mutex::default() })
    }

    pub fn record(&self, record: Record) {
        self.record_at(self.clock.now(), record);
    }

    pub fn record_at(&self, t: Micros, record: Record) {
        let line = Line { t, place: self.place, record };
        let text = serde_json::to_string(&line).expect("records are plain data");
        self.write(&text);
        match self.place {
            0 => self.observations.lock().observe(line),
            // These go with the next ping. A packet for each would take a core at place 0.
            _ if matches!(
                line.record,
                Record::Check { .. } | Record::Reading(Reading { last: true, .. })
            ) =>
            {
                self.outbox.push_quietly(text)
            }
            _ => self.outbox.push(text),
        }
    }

    /// Takes a line from another machine.
    pub fn receive(&self, text: &str) -> Result<()> {
        let line = serde_json::from_str(text)?;
        self.write(text);
        self.observations.lock().observe(line);
        Ok(())
    }

    pub fn observations(&self) -> MutexGuard<'_, Observations> {
        self.observations.lock()
    }

    /// Later lines are not written, so that the file can be read while a machine that was left out goes on sending.
    pub fn close(&self) -> Result<()> {
        let Some((mut file, written)) = self.file.lock().take() else { return Ok(()) };
        written.and_then(|()| file.flush()).context("cannot write the history")
    }

    fn write(&self, text: &str) {
        if let Some((file, written @ Ok(()))) = &mut *self.file.lock() {
            *written = writeln!(file, "{text}");
        }
    }
}
