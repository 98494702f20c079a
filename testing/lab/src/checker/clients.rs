//! The promises to clients: `no_false_block`, `variants_blocked` and `explicit_busy`.

use std::collections::{HashMap, HashSet};

use super::catch_up::CATCH_UP_WITHIN;
use super::outbreaks::{ARMED_WITHIN, IMMUNE_WITHIN, Outbreak};
use super::verdict::Verdict;
use crate::facts::Facts;
use crate::history::{Call, Micros, Purpose, Record, Reply};
use crate::outcome::{Attacks, Legit, Promise, Servers};

pub fn no_false_block(facts: &Facts, verdict: &mut Verdict) -> Legit {
    let mut legit = Legit::default();
    for (at, call) in facts.checks().filter(|(_, call)| call.purpose == Purpose::Legit) {
        legit.sent += 1;
        if let (Reply::Block { entry, .. }, true) =
            (&call.reply, facts.faults.correct(call.host, at))
        {
            legit.blocked += 1;
            let by = entry.map_or(String::new(), |entry| format!(" by entry {entry}"));
            let text = format!("host {} blocked {}{by}", call.host, call.input);
            verdict.breach(Promise::NoFalseBlock, text);
        }
    }
    legit
}

/// Once a host says that it enforces a signature, it must never allow a variant, even after a
/// restart. This also catches a host that reports too early a time.
pub fn variants_blocked(facts: &Facts, outbreaks: &[Outbreak], verdict: &mut Verdict) -> Attacks {
    let outbreaks: HashMap<_, _> = outbreaks.iter().map(|o| (o.id, o)).collect();
    let mut attacks = Attacks::default();
    for (at, call) in facts.checks() {
        let (Purpose::Unseen(id) | Purpose::Outbreak(id)) = call.purpose else { continue };
        let immune_at = outbreaks.get(&id).and_then(|o| o.immune_at(facts, call.host));
        if immune_at.is_none_or(|immune| at < immune) || !facts.faults.correct(call.host, at) {
            continue;
        }
        let allowed = call.reply.may_pass();
        if allowed && call.live {
            // `servers` judges this, since a server hears of a signature a little after its agent.
            continue;
        }
        if call.purpose == Purpose::Unseen(id) || allowed {
            attacks.sent += 1;
            attacks.allowed += u64::from(allowed);
            attacks.unchecked += u64::from(allowed && call.reply != Reply::Allow);
        }
        if call.reply == Reply::NotReplayed {
            let text =
                format!("host {} was immune, and too busy to check {}", call.host, call.input);
            verdict.breach(Promise::Deadline, text);
        } else if let Reply::Unchecked { reason } = &call.reply {
            let (host, input) = (call.host, &call.input);
            let text = format!("host {host} was immune, and left {input} unchecked ({reason})");
            verdict.breach(Promise::VariantsBlocked, text);
        } else if allowed {
            let text = format!("host {} was immune, and allowed {}", call.host, call.input);
            verdict.breach(Promise::VariantsBlocked, text);
        }
    }
    attacks
}

/// A real server must drop every attack once it has said that it is armed, or the outbreak's deadline has passed. If its host became immune
/// later than that, it has [`ARMED_WITHIN`].
pub fn servers(facts: &Facts, outbreaks: &[Outbreak], verdict: &mut Verdict) -> Servers {
    let (mut servers, mut hosts) = (Servers::default(), HashSet::new());
    for (at, call) in facts.checks().filter(|(_, call)| call.live) {
        hosts.insert(call.host);
        let (Purpose::Unseen(id) | Purpose::Outbreak(id)) = call.purpose else {
            servers.legit.sent += 1;
            servers.legit.blocked += u64::from(!call.reply.may_pass());
            continue;
        };
        let due = outbreaks.iter().find(|it| it.id == id).and_then(|outbreak| {
            let immune_at = outbreak.immune_at(facts, call.host)?;
            let armed_at = facts.armed.get(&(id, call.host)).copied().flatten();
            let due = (immune_at + ARMED_WITHIN).max(outbreak.start + IMMUNE_WITHIN);
            Some(armed_at.map_or(due, |at| at.clamp(immune_at, due)))
        });
        if due.is_some_and(|due| at >= due) && facts.faults.correct(call.host, at) {
            servers.attacks.sent += 1;
            servers.attacks_ran_on += u64::from(call.ran_on);
            if call.reply.may_pass() {
                servers.attacks.allowed += 1;
                let text =
                    format!("host {} was immune, and its server took {}", call.host, call.input);
                verdict.breach(Promise::Deadline, text);
            }
        }
    }
    Servers { hosts: hosts.len(), ..servers }
}

/// A correct host answers every call, says when to retry if it refuses, and never loses a detection
/// that it accepted. Returns the number of busy replies.
pub fn explicit_busy(facts: &Facts, verdict: &mut Verdict) -> u64 {
    let mut busy = 0;
    for line in facts.lines {
        let (call, needs) = match &line.record {
            Record::Detection { call, needs } => (call, needs.as_slice()),
            Record::Check { call } => (call, &[][..]),
            Record::Died { host, how } if facts.faults.correct(*host, line.t) => {
                verdict.breach(Promise::ExplicitBusy, format!("host {host} died by itself: {how}"));
                continue;
            }
            _ => continue,
        };
        busy += u64::from(matches!(call.reply, Reply::Busy { .. }));
        let problem = match &call.reply {
            _ if !facts.faults.correct(call.host, line.t) => continue,
            Reply::Busy { retry_after_s: None } => "was refused with no Retry-After".into(),
            Reply::Other { status, body } if *status != 413 => format!("got {status} {body}"),
            Reply::Refused if owed_an_answer(facts, line.t, call) => "found no listener".into(),
            Reply::Silence { error } if owed_an_answer(facts, line.t, call) => {
                format!("got no answer ({error})")
            }
            Reply::Reported if was_lost(facts, line.t, call, needs) => {
                "was accepted and never reached the log".into()
            }
            _ => continue,
        };
        let text = format!("{}, sent to host {}, {problem}", call.input, call.host);
        verdict.breach(Promise::ExplicitBusy, text);
    }
    busy
}

fn owed_an_answer(facts: &Facts, at: Micros, call: &Call) -> bool {
    // A host that has just been started may not be listening yet.
    let since = if call.reply == Reply::Refused { at - CATCH_UP_WITHIN } else { at };
    !facts.faults.during(call.host, since, at + call.took_us).any(|span| span.kind.stops_answers())
}

/// Whether an accepted detection is missing from the log, although its host kept running and could
/// reach a quorum for the run's last five seconds.
fn was_lost(facts: &Facts, at: Micros, call: &Call, needs: &[String]) -> bool {
    let calm = facts.end - CATCH_UP_WITHIN;
    needs.iter().any(|need| facts.log.index_of(call.service(), need).is_none())
        && at <= calm
        && facts.faults.untouched(call.host, calm, facts.end)
        && facts.faults.during(call.host, at, facts.end).all(|span| span.kind.keeps_memory())
        && facts.faults.most_faulty_members(calm, facts.end) <= facts.faults.tolerated
}
