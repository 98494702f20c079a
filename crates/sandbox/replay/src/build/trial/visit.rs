//! What a raw benign sample does at one port. Its bytes do not say which port it is meant for, and it is benign only there.

use std::io;
use std::ops::ControlFlow::{Break, Continue};

use bytes::Bytes;
use cordon_native::Fault;

use crate::sandbox::{
    BENIGN_PROCESSOR, Entrance, Outcome, Snapshot, Stop, each_reading, may_damage,
};

pub struct Visit {
    is_at_first_port: bool,
    /// There is one for each reading.
    pub outcomes: Vec<Outcome>,
}

impl Visit {
    pub fn new(snapshot: &Snapshot, entrance: Entrance, request: &Bytes) -> io::Result<Self> {
        let (Entrance::Listener { position, .. } | Entrance::Datagrams { position }) = entrance;
        let mut outcomes = Vec::new();
        let end = each_reading(&[entrance], request, |transcript| {
            let outcome =
                snapshot.replay(transcript, BENIGN_PROCESSOR).map_or_else(Break, Continue)?;
            let outlook = outcome.outlook.clone();
            outcomes.push(outcome);
            Continue(outlook)
        });
        end.break_value().map_or(Ok(Self { is_at_first_port: position == 0, outcomes }), Err)
    }

    /// Whether the port takes the sample, and comes to no harm.
    pub fn is_welcome(&self) -> bool {
        self.misfit().is_none() && self.outcomes.iter().any(|it| it.outlook.has_sent)
    }

    /// A fault that suggests that the sample is meant for another port. The first port is usually the main one, so
    /// only a crash speaks against that.
    pub fn misfit(&self) -> Option<&Fault> {
        self.outcomes.iter().find_map(|outcome| {
            let mut faults = outcome.heard.faults.iter();
            match outcome.stop {
                Some(Stop::Faulted) => faults.next_back(),
                _ => faults.find(|it| !self.is_at_first_port && !it.far && may_damage(it)),
            }
        })
    }
}
