//! Finds the entry that a signature had when it stopped an attack.
//!
//! A record holds no entry. A signature gets another only after an `allow`, so it is enough to know when those
//! were logged. The record's own host is asked first, since the record's time is by its clock.

use std::collections::{BTreeMap, BTreeSet};

use cordon_host::Message;
use cordon_ledger::{Command, HostId, LogIndex, Signature};

use crate::client::session::Session;
use crate::limits;
use crate::monitoring::times::block_times;

/// A record's host, its time, and its signature.
pub(crate) type Moment = (HostId, u64, Signature);

#[derive(Default)]
pub(crate) struct PastEntries {
    /// When the fleet logged each `allow`, for hosts that have pruned its block.
    allowed_at: BTreeMap<LogIndex, u64>,
}

impl PastEntries {
    /// The entry for each of the `moments` whose bug has been allowed since.
    pub fn find(
        &mut self,
        session: &mut Session,
        moments: &[Moment],
    ) -> BTreeMap<Moment, LogIndex> {
        let (services, mut found) = (session.chain().shared_services(), BTreeMap::new());
        for (allow, allowed) in allowances(session) {
            let is_its = |it: &&Moment| services.first_name(it.2) == services.first_name(allowed);
            let open = moments.iter().filter(is_its).filter(|&it| !found.contains_key(it));
            let open = Vec::from_iter(open);
            let times = self.times(session, allow, open.iter().map(|it| it.0).collect());
            for &moment @ (host, at_us, signature) in open {
                if times.get(&host).is_some_and(|&time| at_us < time) {
                    let mut earlier = (1..allow.0).rev().map(LogIndex);
                    let entry =
                        earlier.find(|&it| session.history().signature_at(it) == Some(signature));
                    found.extend(entry.map(|entry| (moment, entry)));
                }
            }
        }
        found
    }

    fn times(
        &mut self,
        session: &mut Session,
        allow: LogIndex,
        hosts: BTreeSet<HostId>,
    ) -> BTreeMap<HostId, u64> {
        if hosts.is_empty() {
            return BTreeMap::new();
        }
        let (hosts, height) = (Vec::from_iter(hosts), session.history().height_of(allow));
        let read = |_, message| match message {
            Message::Times(first, times) if first == height => Some(times.first().copied()),
            _ => None,
        };
        let own = session.survey(&hosts, &Message::WantTimes(height), limits::QUICK_PASSES, read);
        // A host that lists no block has yet to log this one.
        let own = |host: &HostId| own.get(host)?.unwrap_or(Some(u64::MAX));
        if hosts.iter().any(|it| own(it).is_none()) && !self.allowed_at.contains_key(&allow) {
            self.allowed_at
                .extend(block_times(session, height).get(&height).map(|&it| (allow, it)));
        }
        let fleets = self.allowed_at.get(&allow).copied();
        hosts.iter().filter_map(|host| Some((*host, own(host).or(fleets)?))).collect()
    }
}

/// Each `allow` that took effect, oldest first, with the signature that it names.
fn allowances(session: &Session) -> Vec<(LogIndex, Signature)> {
    let log = session.history();
    let allowed = |&at: &LogIndex| match log.entry(at)?.1.command()?.command {
        Command::Allow(entry) => Some((at, log.signature_at(entry)?)),
        _ => None,
    };
    log.applied.values().filter_map(allowed).collect()
}
