//! The gaps that attacks have shown lately: crashes, ended workers, and requests that ran on. Signatures that slow
//! servers are no gaps, and are listed apart.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cordon_host::{Harm, HarmKind, Stop};
use cordon_ledger::HostId;

use crate::client::session::Session;
use crate::limits;
use crate::output::printable;

type Harms = BTreeMap<HostId, Vec<Harm>>;

/// Each harm with its host and its service's name. An upgrade may have mended the bug, so those of older builds are left out.
fn current<'a>(
    session: &'a Session,
    harms: &'a Harms,
) -> impl Iterator<Item = (HostId, &'a str, &'a Harm)> {
    let all = harms.iter().flat_map(|(&host, all)| all.iter().map(move |it| (host, it)));
    all.filter_map(|(host, harm)| {
        let (name, _) = session.chain().services().iter().find(|it| it.1.active == harm.service)?;
        Some((host, name, harm))
    })
}

/// A line for each signature that keeps servers checking everywhere, with the most hosts first.
pub(crate) fn slowdowns(session: &Session, harms: &Harms) -> Vec<String> {
    let mut sums = BTreeMap::<_, (u64, Vec<HostId>)>::new();
    for (host, name, harm) in current(session, harms).filter(|it| it.2.kind == HarmKind::Slowed) {
        let bug = printable(harm.function.as_deref().unwrap_or_default(), Stop::TEXT_BYTES_MAX);
        let (count, hosts) = sums.entry((name, bug)).or_default();
        *count += u64::from(harm.count);
        hosts.extend((hosts.last() != Some(&host)).then_some(host));
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|(_, (_, hosts))| Reverse(hosts.len()));
    let line = |((name, bug), (count, hosts)): (_, (u64, Vec<_>))| {
        let (hosts, noun) =
            (session.history().some_names(&hosts), if count == 1 { "server" } else { "servers" });
        format!("{name} checks everywhere for bug {bug}: {count} {noun}, on {hosts}")
    };
    sums.into_iter().take(limits::LISTED_MAX).map(line).collect()
}

/// A gap for each service and kind of harm.
pub(crate) fn harm_gaps(session: &Session, harms: &Harms) -> Vec<String> {
    let mut sums = BTreeMap::<_, (u64, Vec<HostId>, Option<&String>)>::new();
    for (host, name, harm) in current(session, harms) {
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
            (HarmKind::Slowed, _) => return None,
        };
        let hosts = session.history().some_names(&hosts);
        let place = function.map(|it| format!(", as in {}", printable(it, Stop::TEXT_BYTES_MAX)));
        let place = place.unwrap_or_default();
        Some(format!("{name} has had {count} {what} in the last hour, on {hosts}{place}"))
    };
    sums.into_iter().filter_map(gap).collect()
}
