//! The genesis: the settings that the roster fixes for a fleet.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Digest, Module, Operator, Retention};

/// The settings that a fleet is founded with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub operators: Vec<Operator>,
    /// How many operators must seal the roster and, until the threshold is changed, each command.
    pub operators_needed: u8,
    /// The number of seats on the committee, which is 3f+1.
    pub committee: u8,
    /// The seed of the first draw. The seed of each later draw is derived from it.
    pub seed: Digest,
    /// The round trip between the two datacenters that are farthest apart. Timeouts derive from it.
    pub round_trip: Duration,
    /// The length of a committee's term.
    pub rotate_every: Duration,
    /// How long a member may be silent before it loses its seat.
    pub replace_after: Duration,
    pub retention: Retention,
    pub datacenters: Vec<String>,
    pub services: Vec<Module>,
    pub names: Names,
    /// Whether the log may have [`crate::Entry::Redraw`] from its start. The roster's heading says so.
    #[serde(skip)]
    pub allows_redraws: bool,
}

/// The names of the founding operators, in the order of their numbers. If the list is empty, the
/// names are `operator-N`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    pub operators: Vec<String>,
}
