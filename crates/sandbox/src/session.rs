//! Checks one connection of a service that has `session = true`, a message at a time.

use std::sync::Arc;

use crate::program::{fits, present};
use crate::{Error, Outcome, Program, REQUEST_BYTES_MAX};

/// Everything that a client has sent so far on one connection.
pub struct Session {
    program: Arc<Program>,
    input: Vec<u8>,
    /// When the session began. Every replay of it starts at this time.
    time: u64,
}

impl Program {
    /// Starts a session for a new connection.
    pub fn session(self: &Arc<Self>) -> Session {
        Session { program: self.clone(), input: Vec::new(), time: present() }
    }
}

impl Session {
    /// Adds the client's next bytes, and returns what [`Program::screen`] would for the whole input.
    /// After [`Error::TooLarge`], the bytes have not been added.
    pub fn feed(&mut self, bytes: &[u8]) -> Result<Outcome, Error> {
        let harness =
            self.program.harness().ok_or(Error::Abstained("only a harness has sessions"))?;
        fits(self.input.len() + bytes.len(), REQUEST_BYTES_MAX)?;
        self.input.extend_from_slice(bytes);
        harness.screen_at(&self.input, self.time)
    }

    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    /// Returns the whole input, to report if it trips a bug or to feed to a session of a newer
    /// build.
    pub fn input(&self) -> &[u8] {
        &self.input
    }

    /// Returns the memory that this session holds between messages.
    pub fn memory_bytes(&self) -> usize {
        self.input.capacity()
    }
}
