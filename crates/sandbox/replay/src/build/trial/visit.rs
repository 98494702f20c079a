//! What a raw benign sample does at one port. Its bytes do not say which port it is meant for, and it is benign only there.

use std::io;
use std::ops::ControlFlow::{Break, Continue};

use bytes::Bytes;
use cordon_native::Fault;

use crate::sandbox::{BENIGN_PROCESSOR, Entrance, Outcome, Snapshot, Stop, each_reading};

pub struct Visit {
    /// There is one for each reading.
    pub outcomes: Vec<Outcome>,
}

impl Visit {
    pub fn new(snapshot: &Snapshot, entrance: Entrance, request: &Bytes) -> io::Result<Self> {
        let mut outcomes = Vec::new();
        let end = each_reading(&[entrance], request, |_, transcript| {
            let outcome =
                snapshot.replay(transcript, BENIGN_PROCESSOR).map_or_else(Break, Continue)?;
            let outlook = outcome.outlook.clone();
            outcomes.extend((!entrance.ends_by_habit(&outcome)).then_some(outcome));
            Continue(outlook)
        });
        end.break_value().map_or(Ok(Self { outcomes }), Err)
    }

    /// Whether the port takes the sample, and comes to no harm.
    pub fn is_welcome(&self) -> bool {
        self.misfit().is_none() && self.outcomes.iter().any(|it| it.outlook.has_sent)
    }

    /// A crash, which suggests that the sample is meant for another port. A fault that the server survives does not,
    /// since the port that takes the sample unharmed may be a health port, which takes any bytes.
    pub fn misfit(&self) -> Option<&Fault> {
        let mut crashed = self.outcomes.iter().filter(|it| matches!(it.stop, Some(Stop::Faulted)));
        crashed.find_map(|it| it.heard.faults.last())
    }
}
