//! The `catch_up` promise: a host that comes back is current within five seconds.

use std::collections::HashMap;

use super::{Case, Promise, Verdict};
use crate::history::{HostId, Micros, Record, SECOND};
use crate::outcome::{CatchUp, millis};

pub const CATCH_UP_WITHIN: Micros = 5 * SECOND;

pub fn judge(case: &Case, verdict: &mut Verdict) -> CatchUp {
    let mut caught_up = HashMap::<HostId, Vec<Micros>>::new();
    for line in case.lines {
        if let Record::CaughtUp { host } = line.record {
            caught_up.entry(host).or_default().push(line.t);
        }
    }
    let mut outcome = CatchUp { hosts: 0, max: Some(0.0), never: 0 };
    for (host, back) in returns(case) {
        let next_fault = case.faults.during(host, back, Micros::MAX).map(|span| span.from).min();
        let watched_until = next_fault.unwrap_or(Micros::MAX);
        let mut times = caught_up.get(&host).into_iter().flatten().copied();
        let done = times.find(|at| (back..=watched_until).contains(at));
        let start = match done {
            Some(done) if done - back <= CATCH_UP_WITHIN => Some(back),
            // A host learns that it is current from the committee, so its clock waits for a
            // quorum; and it is late only if it then had its five seconds in peace.
            _ => (case.faults.quorum_from(back, CATCH_UP_WITHIN))
                .filter(|from| from + CATCH_UP_WITHIN <= watched_until.min(case.end)),
        };
        let Some(start) = start else { continue };
        outcome.hosts += 1;
        let took = done.map(|done| (done - start).max(0));
        outcome.max = outcome.max.zip(took).map(|(max, took)| max.max(millis(took)));
        outcome.never += usize::from(took.is_none());
        if took.is_none_or(|took| took > CATCH_UP_WITHIN) {
            let how = took.map_or("never caught up".into(), |us| format!("took {} ms", us / 1000));
            let text = format!("host {host}, back at {:.1} s, {how}", case.seconds(back));
            verdict.breach(Promise::CatchUp, text);
        }
    }
    outcome
}

/// Each time that a correct host's last fault ended.
fn returns(case: &Case) -> Vec<(HostId, Micros)> {
    let mut returns = Vec::new();
    for host in 0..case.run.hosts {
        let absences = case.faults.spans(host).iter().filter(|span| span.kind.stays_correct());
        let ends = absences.map(|span| span.to).filter(|to| *to != Micros::MAX);
        returns.extend(ends.filter(|&to| case.faults.untouched(host, to, to)).map(|to| (host, to)));
    }
    returns.dedup();
    returns
}
