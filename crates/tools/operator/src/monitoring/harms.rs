//! The gaps that attacks have shown lately: crashes, ended workers, and requests that ran on.

use std::collections::BTreeMap;

use cordon_host::{Harm, HarmKind, Stop};
use cordon_ledger::HostId;

use crate::client::session::Session;
use crate::output::printable;

/// A gap for each service and kind of harm.
pub(crate) fn harm_gaps(session: &Session, harms: &BTreeMap<HostId, Vec<Harm>>) -> Vec<String> {
    let mut sums = BTreeMap::<_, (u64, Vec<HostId>, Option<&String>)>::new();
    for (&host, harm) in harms.iter().flat_map(|(host, all)| all.iter().map(move |it| (host, it))) {
        // An upgrade may have mended the bug, so the harms of older builds are left out.
        let services = session.chain().services();
        let Some((name, _)) = services.iter().find(|it| it.1.active == harm.service) else {
            continue;
        };
        let (count, hosts, function) = sums.entry((name, harm.kind)).or_default();
        *count += u64::from(harm.count);
        hosts.extend((hosts.last() != Some(&host)).then_some(host));
        *function = function.or(harm.function.as_ref());
    }
    let gap = |((name, kind), (count, hosts, function)): (_, (u64, Vec<_>, Option<&String>))| {
        let what = match (kind, count == 1) {
            (HarmKind::Crash, true) => "crash",
            (HarmKind::Crash, false) => "crashes",
            (HarmKind::WorkerEnded, true) => "attack that ended a worker",
            (HarmKind::WorkerEnded, false) => "attacks that ended a worker",
            (HarmKind::RanOn, true) => "attack that ran on",
            (HarmKind::RanOn, false) => "attacks that ran on",
        };
        let hosts = session.history().some_names(&hosts);
        let place = function.map(|it| format!(", as in {}", printable(it, Stop::TEXT_BYTES_MAX)));
        let place = place.unwrap_or_default();
        format!("{name} has had {count} {what} in the last hour, on {hosts}{place}")
    };
    sums.into_iter().map(gap).collect()
}
