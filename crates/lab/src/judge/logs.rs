//! The promises about the log: `certified`, `one_log` and `durable`.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::{Case, Promise, Verdict};
use crate::history::{Entry, HostId, Line, Micros, Reading, Record};

/// The log as correct hosts showed it.
#[derive(Default)]
pub struct Log<'a> {
    /// The first version seen of each entry, and who showed it.
    pub entries: BTreeMap<u64, (HostId, &'a Entry)>,
    /// The index of the first signature for each service and bug.
    signatures: HashMap<(&'a str, &'a str), u64>,
    /// For each index that an outbreak needs, when each host first enforced it.
    enforced: HashMap<u64, HashMap<HostId, Micros>>,
}

impl<'a> Log<'a> {
    pub fn new(lines: &'a [Line]) -> Self {
        let mut log = Self::default();
        for line in lines {
            match &line.record {
                Record::Entry { host, entry } => {
                    log.entries.entry(entry.index).or_insert((*host, entry));
                    if let Some(signature) = signature(entry) {
                        let first = log.signatures.entry(signature).or_insert(entry.index);
                        *first = entry.index.min(*first);
                    }
                }
                Record::Reading(reading) => {
                    for &(index, at) in &reading.enforced {
                        log.enforced.entry(index).or_default().entry(reading.host).or_insert(at);
                    }
                }
                _ => {}
            }
        }
        log
    }

    pub fn index_of(&self, service: &str, bug: &str) -> Option<u64> {
        self.signatures.get(&(service, bug)).copied()
    }

    /// When `host` enforced the last of `indexes`, if it enforced them all.
    pub fn enforced(&self, host: HostId, indexes: &[u64]) -> Option<Micros> {
        let times = indexes.iter().map(|index| self.enforced.get(index)?.get(&host).copied());
        times.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// The indexes that outbreaks need, each with when any host first enforced it.
    pub fn needed(&self) -> Vec<(u64, Micros)> {
        let first = |index: &u64| Some((*index, self.enforcers(*index).map(|(_, at)| at).min()?));
        self.enforced.keys().filter_map(first).collect()
    }

    pub fn enforcers(&self, index: u64) -> impl Iterator<Item = (HostId, Micros)> {
        self.enforced.get(&index).into_iter().flatten().map(|(host, at)| (*host, *at))
    }

    pub fn signature_count(&self) -> usize {
        self.entries.values().filter(|(_, entry)| entry.kind == "signature").count()
    }
}

fn signature(entry: &Entry) -> Option<(&str, &str)> {
    (entry.kind == "signature").then(|| {
        (entry.service.as_deref().unwrap_or_default(), entry.bug.as_deref().unwrap_or_default())
    })
}

/// Every entry has 2f+1 signers from one committee; every signature has f+1 reporters and names
/// a bug that exists; and the audit, which checks the cryptography, agrees.
pub fn certified(case: &Case, verdict: &mut Verdict) {
    let mut breach = |text| verdict.breach(Promise::Certified, text);
    let (tolerated, committees) = (case.faults.tolerated, &case.faults.committees);
    let (mut truth, mut unbacked) = (HashSet::new(), BTreeMap::new());
    for line in case.lines {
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
    for line in case.lines {
        let Record::Entry { host, entry } = &line.record else { continue };
        let at = format!("entry {} at host {host}", entry.index);
        let signers: BTreeSet<_> = entry.signers.iter().collect();
        // An epoch can be too short for the lab to see. Then only the audit can place the signers.
        let committee = committees.iter().find(|(_, epoch, _)| Some(*epoch) == entry.epoch);
        if signers.len() <= 2 * tolerated {
            breach(format!("{at} has only {} distinct signers", signers.len()));
        } else if committee.is_some_and(|(.., seated)| signers.iter().any(|s| !seated.contains(s)))
        {
            breach(format!("{at} has signers who were not on the committee"));
        }
        let Some(signature) = signature(entry) else { continue };
        if !truth.contains(&signature) {
            breach(format!("{at} is a signature for a bug that was never let loose"));
        }
        if let Some(reporters) = &entry.reporters {
            let distinct = reporters.iter().collect::<BTreeSet<_>>().len();
            if distinct <= tolerated {
                breach(format!("{at} has only {distinct} distinct reporters"));
            }
            unbacked.insert(entry.index, None);
        } else if signers.contains(host) && case.faults.spans(*host).is_empty() {
            unbacked.entry(entry.index).or_insert(Some(at));
        }
    }
    for at in unbacked.into_values().flatten() {
        breach(format!("{at}, which signed it, names no reporters, and nor does any other host"));
    }
}

/// No gaps, and one hash for each index. Two hashes at different hosts break `one_log`; at the
/// same host, before and after, they break `durable` too.
pub fn one_log(case: &Case, verdict: &mut Verdict) {
    let mut strays = HashMap::new();
    let mut stray = |id, index, hash: &str| {
        let agreed = case.log.entries.get(&index);
        if let Some((first, _)) = agreed.filter(|(_, entry)| entry.hash != hash) {
            strays.entry(id).or_insert((index, *first));
        }
    };
    let mut pages = HashMap::new();
    for line in case.lines {
        let Record::Page { id, from, entries } = &line.record else { continue };
        pages.insert(id.as_str(), *from..*from + entries.len() as u64);
        if !entries.iter().map(|(index, _)| *index).eq(*from..*from + entries.len() as u64) {
            verdict.breach(Promise::OneLog, format!("a page of the log from {from} has a gap"));
        }
        entries.iter().for_each(|(index, hash)| stray(id.as_str(), *index, hash));
    }
    // For each host, the indexes at which it has shown the agreed entries.
    let mut agreed_up_to = HashMap::<HostId, u64>::new();
    for (_, Reading { host, height, head, pages: ids, .. }) in case.readings() {
        let agreed = case.log.entries.get(height);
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

/// A ready host never shows less than it has shown before, and the fleet ends with all of it.
pub fn durable(case: &Case, verdict: &mut Verdict) {
    let mut heights = HashMap::<HostId, u64>::new();
    let mut final_height = None;
    for (t, Reading { host, height, last, .. }) in case.readings() {
        let before = heights.entry(*host).or_default();
        if height < before {
            let text = format!("host {host} was ready at height {height}, after showing {before}");
            verdict.breach(Promise::Durable, text);
        }
        *before = (*height).max(*before);
        if *last && case.faults.untouched(*host, t, t) {
            final_height = final_height.max(Some(*height));
        }
    }
    let saved = case.log.entries.last_key_value().map_or(0, |(index, _)| *index);
    match final_height {
        Some(height) if height < saved && !grew_during_sweep(case, height) => {
            let text = format!("{saved} entries were saved, and the fleet ended with {height}");
            verdict.breach(Promise::Durable, text);
        }
        None if saved > 0 && case.faults.faulty_members(case.end) <= case.faults.tolerated => {
            let text = format!("{saved} entries were saved, and in the end no host showed any");
            verdict.breach(Promise::Durable, text);
        }
        _ => {}
    }
}

/// Whether everything above `height` was first seen once the last sweep had begun.
fn grew_during_sweep(case: &Case, height: u64) -> bool {
    let sweep = case.readings().find(|(_, reading)| reading.last).map_or(case.end, |(t, _)| t);
    let mut earlier = case.lines.iter().take_while(|line| line.t < sweep);
    !earlier.any(|line| matches!(&line.record, Record::Entry { entry, .. } if entry.index > height))
}
