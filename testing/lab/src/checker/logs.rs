//! The promises about the log: `certified`, `one_log` and `durable`.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::CATCH_UP_WITHIN;
use super::verdict::Verdict;
use crate::facts::Facts;
use crate::history::{Confirmation, HostId, Reading, Record, Signature, WantedId};
use crate::outcome::Promise;

/// Every entry has 2f+1 signers from one committee; every signature has f+1 reporters and names
/// a bug that exists; and the audit, which checks the cryptography, agrees. A signature that is
/// enforced ahead of the log needs the same signers, and a bug that exists.
pub fn certified(facts: &Facts, verdict: &mut Verdict) {
    let mut breach = |text| verdict.breach(Promise::Certified, text);
    let (tolerated, committees) = (facts.faults.tolerated, &facts.faults.committees);
    let (mut truth, mut unbacked) = (HashSet::new(), BTreeMap::new());
    for line in facts.lines {
        match &line.record {
            Record::Truth { service, bugs } => {
                truth.extend(bugs.iter().map(|bug| (service.as_str(), bug.as_str())));
            }
            Record::Audit { problems } => {
                problems.iter().for_each(|p| breach(format!("audit: {p}")))
            }
            _ => {}
        }
    }
    for line in facts.lines {
        if let Record::Confirmed { host, confirmation } = &line.record {
            let Signature { service, bug } = &confirmation.signature;
            let at = format!("{}, confirmed at host {host},", confirmation.signature);
            if let Some(flaw) = flaw_in_signers(facts, confirmation) {
                breach(format!("{at} {flaw}"));
            }
            if !truth.contains(&(service, bug)) {
                breach(format!("{at} is a signature for a bug that was never released"));
            }
        }
        let Record::Entry { host, entry } = &line.record else { continue };
        let at = format!("entry {} at host {host}", entry.index);
        let signers: BTreeSet<_> = entry.signers.iter().collect();
        // An epoch can be too short for the lab to see. Only the audit can check its signers'
        // seats.
        let sat_in = entry.signers_epoch.or(entry.epoch);
        let committee = committees.iter().find(|(_, epoch, _)| Some(*epoch) == sat_in);
        if signers.len() <= 2 * tolerated {
            breach(format!("{at} has only {} distinct signers", signers.len()));
        } else if committee.is_some_and(|(.., seated)| signers.iter().any(|s| !seated.contains(s)))
        {
            breach(format!("{at} has signers who were not on the committee"));
        }
        let Some(signature) = entry.signature() else { continue };
        if !truth.contains(&signature) {
            breach(format!("{at} is a signature for a bug that was never released"));
        }
        if let Some(reporters) = &entry.reporters {
            let distinct = reporters.iter().collect::<BTreeSet<_>>().len();
            if distinct <= tolerated {
                breach(format!("{at} has only {distinct} distinct reporters"));
            }
            unbacked.insert(entry.index, None);
        } else if signers.contains(host) && facts.faults.spans(*host).is_empty() {
            unbacked.entry(entry.index).or_insert(Some(at));
        }
    }
    for at in unbacked.into_values().flatten() {
        breach(format!("{at}, which signed it, names no reporters, and nor does any other host"));
    }
}

fn flaw_in_signers(facts: &Facts, confirmation: &Confirmation) -> Option<String> {
    let signers: BTreeSet<_> = confirmation.signers.iter().collect();
    if signers.len() <= 2 * facts.faults.tolerated {
        return Some(format!("has only {} distinct signers", signers.len()));
    }
    // An epoch can be too short for the lab to see, and then the signers' seats cannot be checked.
    let (.., seated) = facts.faults.committees.iter().find(|it| it.1 == confirmation.epoch)?;
    let are_seated = signers.iter().all(|signer| seated.contains(signer));
    (!are_seated).then(|| "has signers who were not on the committee of its epoch".into())
}

/// The log has no gaps, and one hash for each index. Two hashes at different hosts break `one_log`.
/// Two hashes at the same host, at different times, break `durable` too.
pub fn one_log(facts: &Facts, verdict: &mut Verdict) {
    let mut strays = HashMap::new();
    let mut stray = |id, index, hash: &str| {
        let agreed = facts.log.entries.get(&index);
        if let Some((first, _)) = agreed.filter(|(_, entry)| entry.hash != hash) {
            strays.entry(id).or_insert((index, *first));
        }
    };
    let mut pages = HashMap::new();
    for line in facts.lines {
        let Record::Page { id, from, entries } = &line.record else { continue };
        pages.insert(id.as_str(), *from..*from + entries.len() as u64);
        if !entries.iter().map(|(index, _)| *index).eq(*from..*from + entries.len() as u64) {
            verdict.breach(Promise::OneLog, format!("a page of the log from {from} has a gap"));
        }
        entries.iter().for_each(|(index, hash)| stray(id.as_str(), *index, hash));
    }
    // For each host, the height up to which it has shown the agreed entries.
    let mut agreed_up_to = HashMap::<HostId, u64>::new();
    for (_, Reading { host, height, head, pages: ids, .. }) in facts.readings() {
        let agreed = facts.log.entries.get(height);
        let stray_head = agreed.filter(|(_, entry)| entry.hash != *head).map(|a| (*height, a.0));
        let found = ids.iter().find_map(|id| strays.get(id.as_str()).copied()).or(stray_head);
        let up_to = agreed_up_to.entry(*host).or_default();
        if let Some((index, first)) = found {
            let text = format!("hosts {first} and {host} showed different entries at {index}");
            verdict.breach(Promise::OneLog, text);
            if index <= *up_to || first == *host {
                verdict.breach(Promise::Durable, format!("entry {index} changed at host {host}"));
            }
        } else {
            *up_to = (*height).max(*up_to);
        }
        let empty = ids.iter().filter_map(|id| pages.get(id.as_str())).find(|page| page.is_empty());
        if let Some(page) = empty.filter(|page| page.start <= *height) {
            let text =
                format!("host {host} claims height {height} but has no entry {}", page.start);
            verdict.breach(Promise::OneLog, text);
        }
    }
}

/// A ready host never shows a shorter log than it has shown before, and the fleet ends with every
/// entry.
pub fn durable(facts: &Facts, verdict: &mut Verdict) {
    let mut heights = HashMap::<HostId, u64>::new();
    let mut final_height = None;
    for (t, Reading { host, height, last, .. }) in facts.readings() {
        let before = heights.entry(*host).or_default();
        if height < before {
            let text = format!("host {host} was ready at height {height}, after showing {before}");
            verdict.breach(Promise::Durable, text);
        }
        *before = (*height).max(*before);
        if *last && facts.faults.untouched(*host, t, t) {
            final_height = final_height.max(Some(*height));
        }
    }
    let saved = facts.log.entries.last_key_value().map_or(0, |(index, _)| *index);
    match final_height {
        Some(height) if height < saved && !grew_during_sweep(facts, height) => {
            let text = format!("{saved} entries were saved, and the fleet ended with {height}");
            verdict.breach(Promise::Durable, text);
        }
        None if saved > 0 && facts.faults.faulty_members(facts.end) <= facts.faults.tolerated => {
            let text = format!("{saved} entries were saved, and in the end no host showed any");
            verdict.breach(Promise::Durable, text);
        }
        _ => {}
    }
}

/// A confirmed signature never vanishes from a ready host, and it reaches the log. The lab waits
/// for that at the end, unless the committee then has no quorum.
pub fn confirmations_last(facts: &Facts, verdict: &mut Verdict) {
    let mut shown = HashMap::<HostId, BTreeSet<WantedId>>::new();
    for (_, Reading { host, height, times, .. }) in facts.readings() {
        let unordered = times.iter().filter(|(.., logged)| logged.is_none()).map(|(id, ..)| *id);
        let before = shown.insert(*host, unordered.collect()).unwrap_or_default();
        for &id in before.difference(&shown[host]) {
            if facts.log.index_of_wanted(id).is_none_or(|index| index > *height) {
                let name = facts.log.wanted.get(id).map_or(String::new(), Signature::to_string);
                let text = format!("host {host} was ready without {name}, after enforcing it");
                verdict.breach(Promise::Durable, text);
            }
        }
    }
    let calm = facts.end - CATCH_UP_WITHIN;
    if facts.faults.most_faulty_members(calm, facts.end) > facts.faults.tolerated {
        return;
    }
    let confirmed = facts.lines.iter().filter_map(|line| match &line.record {
        Record::Confirmed { confirmation, .. } => Some(&confirmation.signature),
        _ => None,
    });
    let lost = confirmed.filter(|it| facts.log.index_of(&it.service, &it.bug).is_none());
    for signature in lost.collect::<BTreeSet<_>>() {
        let text = format!("{signature} was confirmed, and never reached the log");
        verdict.breach(Promise::Durable, text);
    }
}

/// Whether everything above `height` was first seen once the last sweep had begun.
fn grew_during_sweep(facts: &Facts, height: u64) -> bool {
    let sweep = facts.readings().find(|(_, reading)| reading.last).map_or(facts.end, |(t, _)| t);
    let mut earlier = facts.lines.iter().take_while(|line| line.t < sweep);
    !earlier.any(|line| matches!(&line.record, Record::Entry { entry, .. } if entry.index > height))
}
