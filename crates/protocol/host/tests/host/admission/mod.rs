//! Outbreaks are confirmed in time, whatever the hosts outside the committee do.

mod backlogs;
mod crowds_of_liars;
mod junk;
mod late_reports;
mod lying_aggregators;
mod one_way_cuts;
mod overload;
mod recovery;
pub mod silence;
mod starvation;
mod storms;

use bytes::Bytes;
use cordon_host::Message::{self, Intake};
use cordon_host::intake::Message::{Adopted, Ask, Offer, Willing};
use cordon_host::intake::{self, aggregators, witnesses};
use cordon_ledger::*;

use crate::known_bugs::world::*;

pub const DEADLINE: Time = ms(1000);

fn ordinary(chain: &Chain) -> impl Iterator<Item = HostId> {
    chain.fleet().hosts().filter(|&host| !chain.committee().has(host))
}

/// The valid claim of `host` that it has detected bug 1.
pub fn claim(chain: &Chain, host: HostId, input_bytes: u32, has_candidate: bool) -> Message {
    let signature = signature(1);
    let seal = key("identity", host, 0).seal(chain.fleet().id(), &Statement::detection(signature));
    Intake(intake::Message::Claim(intake::Claim { signature, seal, input_bytes, has_candidate }))
}

/// A candidate with the reports of `reporters`.
pub fn candidate(chain: &Chain, bug: u16, input: Bytes, mut reporters: Vec<HostId>) -> Message {
    let signature = signature(bug);
    let statement = Statement::Report { signature, input: Digest::of_bytes(&input) };
    let seal = |host| key("identity", host, 0).seal(chain.fleet().id(), &statement);
    reporters.sort();
    let reports = reporters.into_iter().map(|host| Report { host, seal: seal(host) }).collect();
    Intake(intake::Message::Candidate(Candidate { signature, input, reports }))
}
