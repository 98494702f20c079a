//! Checks one connection of a service that has `session = true`, a message at a time.

use std::sync::Arc;

use crate::limits::{REQUEST_BYTES_MAX, SHORT_SESSION_STEPS};
use crate::program::{fits, present};
use crate::replay::IncrementalRun;
use crate::{Error, Outcome, Program};

/// Everything that a client has sent so far on one connection, and the state of the interpreter's
/// run on it.
pub struct Session {
    program: Arc<Program>,
    input: Vec<u8>,
    /// When the session began. Every replay of it starts at this time.
    time: u64,
    incremental: IncrementalRun,
    /// The steps that a whole replay took, or would have taken, when the input last tripped no
    /// fault.
    steps: u64,
    whole_replays: u64,
}

impl Program {
    /// Starts a session for a new connection.
    pub fn session(self: &Arc<Self>) -> Session {
        let (input, incremental) = Default::default();
        Session {
            program: self.clone(),
            input,
            time: present(),
            incremental,
            steps: 0,
            whole_replays: 0,
        }
    }
}

impl Session {
    /// Adds the client's next bytes, and returns what [`Program::screen`] would for the whole input.
    /// After [`Error::TooLarge`], the bytes have not been added.
    pub fn feed(&mut self, bytes: &[u8]) -> Result<Outcome, Error> {
        if let Some(harness) = self.program.harness() {
            fits(self.input.len() + bytes.len(), REQUEST_BYTES_MAX)?;
            self.input.extend_from_slice(bytes);
            self.whole_replays += 1;
            return harness.screen_at(&self.input, self.time);
        }
        let twin = self.program.twin().ok_or(Error::Abstained("a real server has no sessions"))?;
        let conditions = twin.conditions(self.input.len() + bytes.len(), self.time)?;
        self.input.extend_from_slice(bytes);
        // An instruction of the interpreter takes about as long as a step of compiled code. With
        // this much fuel, a message therefore never costs more than a few whole replays.
        let fuel = self.steps.saturating_mul(2);
        if self.steps > SHORT_SESSION_STEPS
            && let Some(image) = twin.image()
            && let Some(steps) =
                self.incremental.follow(image, &self.input, conditions, fuel, self.steps)
        {
            self.steps = steps;
            return Ok(Outcome::default());
        }
        let (outcome, steps) = twin.screen_and_count(&self.input, self.time)?;
        (self.steps, self.whole_replays) = (steps.unwrap_or(self.steps), self.whole_replays + 1);
        Ok(outcome)
    }

    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    /// Returns the whole input, to report if it trips a bug or to feed to a session of a newer
    /// build.
    pub fn input(&self) -> &[u8] {
        &self.input
    }

    /// Returns the memory that this session holds between messages. That is at most 4 MB plus a
    /// little over four times its input.
    pub fn memory_bytes(&self) -> usize {
        self.input.capacity() + self.incremental.memory_bytes()
    }

    /// How many messages have been checked by replaying the input from its start.
    pub fn whole_replays(&self) -> u64 {
        self.whole_replays
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    /// Equal step counts show that the interpreter took the same path as the compiled code.
    #[test]
    fn the_interpreter_takes_the_same_steps_as_the_engine_on_every_prefix() {
        let (mut rng, cache) = (fastrand::Rng::with_seed(1), tempfile::tempdir().unwrap());
        for service in cordon_fixtures::SERVICES {
            let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../services");
            let module = crate::build(&folder.join(service.name)).unwrap().path;
            let program = crate::program::Program::load(&module, cache.path()).unwrap();
            let attacks = service.bugs.iter().take(4).map(|bug| service.attack(bug, 0));
            for input in (0..20).map(|seed| service.legit(seed)).chain(attacks) {
                let (mut incremental, mut size) = (IncrementalRun::default(), 0);
                while size < input.len() {
                    size = input.len().min(size + rng.usize(..200));
                    let (prefix, given) = (&input[..size], program.conditions(size, 0).unwrap());
                    let (outcome, steps) = program.screen_and_count(prefix, 0).unwrap();
                    let followed =
                        incremental.follow(program.image().unwrap(), prefix, given, u64::MAX, 0);
                    let expected = steps.filter(|_| !outcome.over_budget);
                    assert_eq!(followed, expected, "{} {size}", service.name);
                }
            }
        }
    }
}
