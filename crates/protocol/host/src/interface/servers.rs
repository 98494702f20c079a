//! What a host tells operators about its servers. None of it can be verified.

use std::net::IpAddr;

use cordon_ledger::{BuildId, Signature};
use serde::{Deserialize, Serialize};

/// The version of a host's agent, and the servers that are linked to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    pub version: String,
    /// A service whose newest build is a server has a row even if none runs.
    pub rows: Vec<CensusRow>,
}

impl Census {
    /// This leaves room for each of a host's 512 servers to have a row of its own.
    pub const ROWS_MAX: usize = 1024;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CensusRow {
    /// The service's newest build. Absent if no service has the name that the servers were given.
    pub service: Option<BuildId>,
    /// Absent if their program is not that of an enrolled build.
    pub build: Option<BuildId>,
    pub running: u16,
    /// Those that run an enrolled build, and stop all that their host enforces.
    pub armed: u16,
    pub detecting: u16,
    /// Whether the service still has a build for the retired engine.
    pub retired_engine: bool,
}

/// The record of an attack that a server stopped, or of several within about a second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    pub at_us: u64,
    /// Any of the service's builds.
    pub service: BuildId,
    pub count: u32,
    /// Absent if the record sums up a flood.
    pub detail: Option<StopDetail>,
}

impl Stop {
    /// To ask for this number is to ask for the first records of the next agent that made any.
    pub const NEXT_START: u64 = u64::MAX;
    /// The most records in one answer.
    pub const PAGE_MAX: usize = 64;
    /// Each text is cut to this many bytes.
    pub const TEXT_BYTES_MAX: usize = 160;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopDetail {
    /// The signature that stopped it, or the one that a detector's report asks for.
    pub signature: Signature,
    pub by_detector: bool,
    /// The last client, if there were several.
    pub client: Option<IpAddr>,
    pub contained: Option<Containment>,
    pub fault: Option<String>,
    pub function: Option<String>,
    pub source: Option<String>,
}

impl StopDetail {
    /// The record of a crash has the layout of a stop, which every version reads, but names no bug. Its `source`
    /// lists the callers of its `function`.
    pub fn of_crash(build: BuildId) -> Self {
        let (client, fault, function, source) = Default::default();
        let (signature, contained) =
            (Signature { build, bug: [0; 16] }, Some(Containment::WorkerEnded));
        Self { signature, by_detector: false, client, contained, fault, function, source }
    }

    pub fn is_crash(&self) -> bool {
        self.signature == Self::of_crash(self.signature.build).signature
    }

    pub fn harm(&self) -> Option<HarmKind> {
        match self.contained? {
            _ if self.is_crash() => Some(HarmKind::Crash),
            Containment::WorkerEnded => Some(HarmKind::WorkerEnded),
            Containment::RanOn => Some(HarmKind::RanOn),
            Containment::Rewound | Containment::Recovered => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HarmKind {
    Crash,
    WorkerEnded,
    RanOn,
    /// A signature keeps servers checking everywhere. The count is of those servers, and the text names the bug.
    Slowed,
}

/// How often a service's servers on one host have met one kind of harm, within [`Harm::COUNTS_FOR_US`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Harm {
    /// The service's newest build at the time.
    pub service: BuildId,
    pub kind: HarmKind,
    pub count: u32,
    /// Where the latest was.
    pub function: Option<String>,
}

impl Harm {
    pub const COUNTS_FOR_US: u64 = 3_600_000_000;
    /// The most in one answer.
    pub const LIST_MAX: usize = 64;
}

/// How a server went on after it stopped a fault. A record keeps the last of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Containment {
    Rewound,
    Recovered,
    /// The fault was made harmless, but the request went on, and may have been carried out.
    RanOn,
    WorkerEnded,
}

#[cfg(test)]
mod tests {
    use cordon_ledger::{decode, encode};

    use super::*;
    use crate::Message;

    /// A host or an operator that is upgraded before the others must still understand them.
    #[test]
    fn a_census_keeps_its_released_bytes() {
        let bytes = [31, 7, 1, b'2', 1, 1, 4, 0, 3, 2, 1, 0];
        let (service, build) = (Some(BuildId(4)), None);
        let row =
            CensusRow { service, build, running: 3, armed: 2, detecting: 1, retired_engine: false };
        let message = Message::Census(7, Census { version: "2".into(), rows: vec![row] });
        assert_eq!(encode(&message), bytes);
        assert!(matches!(decode(&bytes), Some(Message::Census(7, it)) if it.rows == [row]));
    }
}
