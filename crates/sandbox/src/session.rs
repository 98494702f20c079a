//! Checks one connection of a service that has `session = true`, a message at a time.

use std::sync::Arc;

use crate::{Error, Outcome, Program};

/// All that a client has sent so far on one connection.
pub struct Session {
    program: Arc<Program>,
    input: Vec<u8>,
}

impl Program {
    /// Starts to follow a new connection.
    pub fn session(self: &Arc<Self>) -> Session {
        Session { program: self.clone(), input: Vec::new() }
    }
}

impl Session {
    /// Adds the client's next bytes, and returns what [`Program::screen`] would for the whole input.
    /// After an error, such as [`Error::TooLarge`], the bytes have not been added.
    pub fn feed(&mut self, bytes: &[u8]) -> Result<Outcome, Error> {
        let before = self.input.len();
        self.input.extend_from_slice(bytes);
        self.program.screen(&self.input).inspect_err(|_| self.input.truncate(before))
    }

    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    /// What to report if the outcome has a bug, or to feed to a session of a newer build.
    pub fn input(&self) -> &[u8] {
        &self.input
    }

    /// The memory that this session holds between messages.
    pub fn memory_bytes(&self) -> usize {
        self.input.capacity()
    }
}
