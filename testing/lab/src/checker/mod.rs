//! The checker, which decides from a history whether each promise held. It does no I/O.
//!
//! Each module checks one promise or a few. All read the same [`Facts`], and add their breaches to
//! one [`Verdict`].

mod catch_up;
mod clients;
mod costs;
mod logs;
mod outbreaks;
#[cfg(test)]
mod tests;
mod verdict;

use crate::facts::Facts;
use crate::history::{FaultKind, HostId, Record};
use crate::outcome::{Outcome, Promise, Servers};
pub use catch_up::CATCH_UP_WITHIN;
pub use outbreaks::{Finished, IMMUNE_WITHIN, LATE_LISTED_MAX, Outbreak, SLOWEST_LISTED};
use verdict::Verdict;

pub fn check(facts: &Facts) -> Outcome {
    let verdict = &mut Verdict::default();
    logs::certified(facts, verdict);
    logs::one_log(facts, verdict);
    logs::durable(facts, verdict);
    logs::confirmations_last(facts, verdict);
    let outbreaks = Outbreak::all(facts);
    let cost = costs::cost(facts);
    let junk = costs::junk(facts, &cost);
    let infected = |host: &HostId| {
        facts.faults.spans(*host).iter().any(|span| span.kind == FaultKind::Infected)
    };
    let mut outcome = Outcome {
        hosts: facts.run.hosts,
        outbreaks: outbreaks.iter().map(|outbreak| outbreak.check(facts, verdict)).collect(),
        catch_up_ms: catch_up::check(facts, verdict),
        legit: clients::no_false_block(facts, verdict),
        attacks: clients::variants_blocked(facts, &outbreaks, verdict),
        servers: Servers {
            ran_on: costs::ran_on(&cost),
            ..clients::servers(facts, &outbreaks, verdict)
        },
        infected: (0..facts.run.hosts).filter(infected).count(),
        busy_replies: clients::explicit_busy(facts, verdict) + junk.busy_replies,
        junk_sent: junk.offered,
        signatures: facts.log.signature_count(),
        certificates: facts.log.certificate_count(),
        promises: Promise::ALL.map(|p| (p, verdict.holds(p))).into(),
        breaches: verdict.take(),
        untested: Vec::new(),
        losses: facts.lines.iter().filter_map(|line| loss(&line.record)).collect(),
        run: facts.run.clone(),
        deploys: costs::deploys(facts),
        epochs: facts.faults.committees.len(),
        audited: facts.lines.iter().any(|line| matches!(line.record, Record::Audit { .. })),
        junk,
        cost,
    };
    let is_untested =
        |promise: &Promise| outcome.promises[promise] && !was_tested(*promise, facts, &outcome);
    outcome.untested = Promise::ALL.into_iter().filter(is_untested).collect();
    outcome
}

fn loss(record: &Record) -> Option<String> {
    match record {
        Record::LostServer(server) => Some(server.to_string()),
        Record::LeftOut { place, why } => Some(format!("place {place} was left out: {why}")),
        _ => None,
    }
}

/// Whether the run held anything that could have broken `promise`.
fn was_tested(promise: Promise, facts: &Facts, outcome: &Outcome) -> bool {
    let records = || facts.lines.iter().map(|line| &line.record);
    let is_crash = |record: &Record| {
        matches!(record, Record::Fault { kind: FaultKind::Crashed | FaultKind::Outside, .. })
    };
    match promise {
        Promise::Certified => outcome.signatures > 0,
        Promise::OneLog => !facts.log.entries.is_empty(),
        Promise::Durable => !facts.log.entries.is_empty() && records().any(is_crash),
        Promise::Deadline | Promise::LogDeadline => outcome.timed().next().is_some(),
        Promise::CatchUp => outcome.catch_up_ms.hosts > 0,
        Promise::NoFalseBlock => outcome.legit.sent > 0,
        Promise::VariantsBlocked => outcome.attacks.sent > 0,
        Promise::ExplicitBusy => records().any(|record| matches!(record, Record::Detection { .. })),
    }
}
