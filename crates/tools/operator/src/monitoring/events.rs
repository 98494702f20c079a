//! `cordon events`: follows the fleet's detections, confirmations, blocked requests, stopped attacks,
//! revocations and commands.
//!
//! Confirmations and revocations are proved by certificates. Detections and blocked requests are
//! only what hosts report.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::SystemTime;

use cordon_fixtures::fresh;
use cordon_host::Tally;
use cordon_ledger::{Command, Entry, HostId, LogIndex, Signature};
use cordon_sandbox::Fault;
use serde::Serialize;

use crate::client::session::Session;
use crate::client::unordered::list_unordered;
use crate::limits;
use crate::monitoring::activity::{ActivityTracker, FaultCache};
use crate::monitoring::attacks::{Attack, AttackFeed};
use crate::monitoring::log::{EntryRow, list_entries};

/// One line of output.
#[derive(Serialize, derive_more::Display)]
#[serde(tag = "event", rename_all = "snake_case")]
pub(crate) enum Line {
    Attack(Attack),
    /// So many records of attacks came too fast to be listed.
    #[display("{time}  {count} more records of stopped attacks are left out\n")]
    AttacksOmitted {
        time: String,
        count: u64,
    },
    #[display("{}  command {}\n", _0.time.as_deref().unwrap_or("-"), _0.to_string().trim())]
    Command(EntryRow),
    #[serde(untagged)]
    Signature(Event),
}

impl Line {
    /// Whether a lying host could bring about any number of such lines.
    pub fn is_unproved(&self) -> bool {
        match self {
            Self::Signature(event) => event.is_unproved,
            line => !matches!(line, Self::Command(_)),
        }
    }

    pub fn omitted(count: u64) -> Option<Self> {
        (count > 0).then(|| Self::AttacksOmitted { time: now(), count })
    }
}

fn now() -> String {
    humantime::format_rfc3339_seconds(SystemTime::now()).to_string()
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Detection,
    Confirmation,
    Block,
    Revocation,
    /// A server had a fault that its host could not reproduce.
    Unreproduced,
    /// Servers would have stopped these faults, but only observed them.
    Observed,
}

impl Kind {
    fn is_unproved(self, is_confirmed: impl FnOnce() -> bool) -> bool {
        self == Self::Unreproduced || (self == Self::Detection && !is_confirmed())
    }
}

/// All that happened of one kind, to one signature, since the fleet was last asked.
#[derive(Serialize)]
pub(crate) struct Event {
    /// When `cordon events` learned of the event.
    time: String,
    event: Kind,
    service: String,
    bug: String,
    /// The fault, its function and its source line are absent until the signature is confirmed.
    #[serde(skip_serializing_if = "Option::is_none")]
    fault: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    function: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    source: Option<String>,
    /// The hosts that detected or blocked the bug. For a confirmation, the hosts that detected it.
    hosts: Vec<String>,
    count: u64,
    drill: bool,
    #[serde(skip)]
    is_unproved: bool,
}

pub(crate) struct EventPoller {
    session: Session,
    activity: ActivityTracker,
    attacks: AttackFeed,
    faults: FaultCache,
    /// The last entry that has been reported.
    read_to: LogIndex,
    /// Confirmations that were reported before the log had them.
    unordered: BTreeSet<Signature>,
    /// The hosts that detected each signature whose confirmation has yet to be reported.
    detectors: BTreeMap<Signature, Vec<HostId>>,
    /// The unproved events that were beyond their hosts' shares of the last poll.
    postponed: Reported,
    /// Whether the last poll could not read the current log.
    is_stale: bool,
}

impl EventPoller {
    /// Reports the log from the entry `from`, or else from now. Detections and blocked requests
    /// from before now are never reported.
    pub fn new(mut session: Session, from: Option<LogIndex>) -> Self {
        let began_us = cordon_agent::wall_clock().as_micros() as u64;
        let (mut activity, hosts) = (ActivityTracker::since(began_us), session.hosts());
        activity.poll(&mut session, &hosts);
        let read_to =
            from.map_or(session.chain().last().0, |from| LogIndex(from.0.saturating_sub(1)));
        let (faults, unordered, detectors, postponed) = Default::default();
        let attacks = AttackFeed::after(began_us, activity.next_attacks());
        Self {
            session,
            activity,
            attacks,
            faults,
            read_to,
            unordered,
            detectors,
            postponed,
            is_stale: false,
        }
    }

    /// Silence would look like a quiet fleet, so each loss of contact is reported, and so is its end.
    fn warn_if_stale(&mut self) {
        let outcome = self.session.check_key().and_then(|()| self.session.ensure_current());
        match (std::mem::replace(&mut self.is_stale, outcome.is_err()), outcome) {
            (false, Err(error)) => eprintln!("warning: events may be missing: {error}"),
            (true, Ok(())) => eprintln!("the current log can be read again"),
            _ => {}
        }
    }

    /// Asks the fleet, and returns the events since the last call.
    pub fn poll(&mut self) -> Vec<Line> {
        // The log is read before the hosts are asked, so that no confirmation comes before its
        // detection. It is read again afterwards, so that any signature that has blocked a request
        // is known.
        self.session.catch_up();
        if let Some((session, shared)) = self.session.after_lost_end() {
            eprintln!("warning: the fleet has given up the entries after {shared}");
            (self.session, self.read_to) = (session, self.read_to.min(shared));
            self.faults = FaultCache::default();
        }
        let (unread, logged) = (self.read_to.next(), self.read_log());
        let commands = self.commands_from(unread);
        let mut reported = std::mem::take(&mut self.postponed);
        let hosts = self.session.hosts();
        for (signature, host, Tally { detections, blocks, unreproduced, observed, .. }) in
            self.activity.poll(&mut self.session, &hosts)
        {
            for (kind, count) in [
                (Kind::Detection, detections),
                (Kind::Block, blocks),
                (Kind::Unreproduced, unreproduced),
                (Kind::Observed, observed),
            ] {
                if count > 0 {
                    let (hosts, total) = reported.entry((kind, signature)).or_default();
                    hosts.push(host);
                    *total = total.saturating_add(count);
                }
            }
        }
        self.session.catch_up();
        self.warn_if_stale();
        let is_unproved =
            |(kind, it): (Kind, _)| kind.is_unproved(|| self.session.is_confirmed(it));
        self.postponed = beyond_their_shares(&mut reported, is_unproved);
        let happened = in_order(logged, reported);
        let signatures = happened.iter().map(|((_, signature), _)| *signature);
        let confirmed: BTreeSet<_> =
            signatures.filter(|&it| self.session.is_confirmed(it)).collect();
        self.faults.find(&mut self.session, confirmed.iter().copied());

        let mut events = Vec::new();
        for ((kind, signature), (mut hosts, count)) in happened {
            match kind {
                Kind::Block | Kind::Observed if !confirmed.contains(&signature) => continue,
                Kind::Detection => {
                    if self.detectors.len() == limits::UNCONFIRMED_TRACKED_MAX {
                        self.detectors.clear();
                    }
                    self.detectors.insert(signature, hosts.clone());
                }
                Kind::Confirmation => hosts = self.detectors.remove(&signature).unwrap_or_default(),
                Kind::Block | Kind::Observed | Kind::Revocation | Kind::Unreproduced => {}
            }
            events.extend(self.describe(kind, signature, &hosts, count).map(Line::Signature));
        }
        let (attacks, omitted) = self.attacks.poll(&mut self.session, self.activity.next_attacks());
        events.extend(attacks.into_iter().map(Line::Attack).chain(Line::omitted(omitted)));
        events.extend(commands);
        events
    }

    /// The operators' commands, from the entry `first` to the last that has been read.
    fn commands_from(&mut self, first: LogIndex) -> Vec<Line> {
        let history = self.session.history();
        let is_command =
            |&at: &LogIndex| history.entry(at).is_some_and(|it| it.1.command().is_some());
        let wanted =
            BTreeSet::from_iter((first.0..=self.read_to.0).map(LogIndex).filter(is_command));
        let Some(&first) = wanted.first() else { return Vec::new() };
        let rows = list_entries(&mut self.session, first).entries.into_iter();
        rows.filter(|row| wanted.contains(&row.index)).map(Line::Command).collect()
    }

    /// Returns the confirmations and revocations that have not been reported yet.
    fn read_log(&mut self) -> Vec<(Kind, Signature)> {
        let (history, last) = (self.session.history(), self.session.chain().last().0);
        let mut events = Vec::new();
        for index in (self.read_to.0 + 1..=last.0).map(LogIndex) {
            match history.entry(index).map(|(_, entry)| entry) {
                Some(&Entry::Signature(signature))
                    if !self.unordered.remove(&signature)
                        && !history.never_in_force.contains(&index) =>
                {
                    events.push((Kind::Confirmation, signature));
                }
                Some(Entry::Command(signed))
                    if history.applied.get(&signed.serial) == Some(&index) =>
                {
                    if let Command::Revoke(revoked) = signed.command {
                        let signature = history.entry(revoked).and_then(|(_, it)| it.signature());
                        events.extend(signature.map(|signature| (Kind::Revocation, signature)));
                    }
                }
                _ => {}
            }
        }
        self.read_to = self.read_to.max(last);
        let mut unordered =
            BTreeSet::from_iter(list_unordered(&self.session).iter().map(|it| it.signature));
        unordered.retain(|&it| history.chain.services().ruling(it).is_none_or(|it| !it.is_revoked));
        events.extend(unordered.difference(&self.unordered).map(|&it| (Kind::Confirmation, it)));
        self.unordered = unordered;
        events
    }

    fn describe(
        &self,
        event: Kind,
        signature: Signature,
        hosts: &[HostId],
        count: u64,
    ) -> Option<Event> {
        let fault = self.faults.get(signature);
        let service = self.session.history().service_name(signature.build)?.to_owned();
        Some(Event {
            time: now(),
            event,
            is_unproved: event.is_unproved(|| self.session.is_confirmed(signature)),
            drill: service == fresh::NAME,
            service,
            bug: signature.short_name(),
            fault: fault.map(|fault| fault.kind),
            function: fault.map(|fault| fault.function.clone()),
            source: fault.map(Fault::source),
            hosts: hosts.iter().map(|&host| self.session.history().name(host)).collect(),
            count,
        })
    }
}

/// The hosts that an event names, and how often it happened.
type Hosts = (Vec<HostId>, u64);

type Reported = BTreeMap<(Kind, Signature), Hosts>;

/// A liar can invent signatures, so each host gets only a few lines about unconfirmed ones. This takes out the rest,
/// and returns as many as may wait.
fn beyond_their_shares(
    reported: &mut Reported,
    is_unproved: impl Fn((Kind, Signature)) -> bool,
) -> Reported {
    let (mut lines, mut postponed, mut dropped) =
        (BTreeMap::<HostId, usize>::new(), Reported::new(), 0);
    reported.retain(|&event, (hosts, count)| {
        hosts.sort();
        hosts.dedup();
        let payer = hosts.iter().copied().min_by_key(|it| lines.get(it).copied());
        let Some(payer) = payer.filter(|_| is_unproved(event)) else { return true };
        let used = *lines.entry(payer).and_modify(|it| *it += 1).or_default();
        match used {
            ..limits::UNCONFIRMED_EVENTS_MAX => return true,
            limits::POSTPONED_EVENTS_MAX.. => dropped += 1,
            _ => _ = postponed.insert(event, (std::mem::take(hosts), *count)),
        }
        false
    });
    if dropped > 0 {
        eprintln!(
            "warning: {dropped} events about unconfirmed bugs came too fast, and are left out"
        );
    }
    postponed
}

/// Orders one poll's events. Those of the log keep its order. Detections come before them all, and
/// blocked requests after the last confirmation.
fn in_order(
    logged: Vec<(Kind, Signature)>,
    reported: BTreeMap<(Kind, Signature), Hosts>,
) -> Vec<((Kind, Signature), Hosts)> {
    let (mut all, blocks): (Vec<_>, Vec<_>) =
        reported.into_iter().partition(|((kind, _), _)| *kind == Kind::Detection);
    all.extend(logged.into_iter().map(|event| (event, (Vec::new(), 1))));
    let at =
        all.iter().rposition(|((kind, _), _)| *kind != Kind::Revocation).map_or(0, |at| at + 1);
    all.splice(at..at, blocks);
    all
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { time, service, bug, count, .. } = self;
        let what = match self.event {
            Kind::Detection => "exploit detected".into(),
            Kind::Confirmation => "signature confirmed".into(),
            Kind::Block => format!("{count} blocked"),
            Kind::Observed if *count == 1 => "1 access observed, and not blocked".into(),
            Kind::Observed => format!("{count} accesses observed, and not blocked"),
            Kind::Revocation => "signature revoked".into(),
            Kind::Unreproduced => "a server's fault could not be reproduced".into(),
        };
        write!(
            f,
            "{time}  {}{service}: {what}, bug {bug}",
            if self.drill { "(drill) " } else { "" }
        )?;
        if let (Some(fault), Some(function), Some(source)) =
            (self.fault, &self.function, &self.source)
        {
            write!(f, ", {fault} in {function} at {source}")?;
        }
        let (named, more) = self.hosts.split_at(self.hosts.len().min(limits::EVENT_HOSTS_NAMED));
        if !named.is_empty() {
            let verb = if self.event == Kind::Confirmation { "detected on" } else { "on" };
            write!(f, ", {verb} {}", named.join(", "))?;
        }
        if !more.is_empty() {
            write!(f, " and {} more", more.len())?;
        }
        writeln!(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::on;

    #[test]
    fn one_host_s_inventions_take_no_line_from_another_and_the_rest_wait() {
        let event = |kind, bug, host| ((kind, on(0, bug)), (vec![HostId(host)], 1));
        let invented = (0..25).map(|bug| event(Kind::Detection, bug, 0));
        let mut reported = Reported::from_iter(invented.chain([event(Kind::Unreproduced, 99, 1)]));
        let postponed = beyond_their_shares(&mut reported, |_| true);
        assert!(reported.contains_key(&(Kind::Unreproduced, on(0, 99))));
        assert_eq!((reported.len(), postponed.len()), (11, 15));
    }
}
