//! Fetches hosts' records of the attacks that their servers have stopped. A host can falsify its own.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;

use anyhow::{Context, Result};
use cordon_host::{Containment, Message, Stop, StopDetail};
use cordon_ledger::{HostId, LogIndex};
use rand::seq::IteratorRandom;
use serde::Serialize;

use crate::client::session::Session;
use crate::limits;
use crate::monitoring::past_entries::{Moment, PastEntries};
use crate::monitoring::times::format_time;
use crate::output::printable;

/// Names a record by its host, when that host's agent started, and its number since then.
#[derive(Clone, Copy, derive_more::Display)]
#[display("{host}-{started_us:x}-{number}")]
pub(crate) struct AttackId {
    pub host: HostId,
    pub started_us: u64,
    pub number: u64,
}

impl AttackId {
    pub fn parse(text: &str) -> Option<Self> {
        let (host, rest) = text.split_once('-')?;
        let (started, number) = rest.split_once('-')?;
        let started_us = u64::from_str_radix(started, 16).ok()?;
        Some(Self { host: HostId(host.parse().ok()?), started_us, number: number.parse().ok()? })
    }
}

/// A record as it is printed. That of a flood has nulls after `count`.
#[derive(Default, Serialize)]
pub(crate) struct Attack {
    id: String,
    /// By the host's clock.
    time: Option<String>,
    host: String,
    service: String,
    count: u32,
    client: Option<IpAddr>,
    stopped_by: Option<&'static str>,
    contained: Option<Containment>,
    pub entry: Option<LogIndex>,
    bug: Option<String>,
    fault: Option<String>,
    function: Option<String>,
    source: Option<String>,
    #[serde(skip)]
    moment: Option<Moment>,
    /// Nothing stopped it, and `source` lists the callers of `function`.
    #[serde(rename = "crashed", skip_serializing_if = "std::ops::Not::not")]
    is_crash: bool,
}

impl Attack {
    fn new(session: &Session, id: AttackId, stop: &Stop) -> Option<Self> {
        let (detail, services) = (stop.detail.as_ref(), session.chain().services());
        let text = |field: fn(&StopDetail) -> &Option<String>| {
            Some(printable(field(detail?).as_ref()?, Stop::TEXT_BYTES_MAX))
        };
        let is_crash = detail.is_some_and(StopDetail::is_crash);
        let (fault, function, source) =
            (text(|it| &it.fault), text(|it| &it.function), text(|it| &it.source));
        let detail = detail.filter(|_| !is_crash);
        Some(Self {
            id: id.to_string(),
            time: format_time(stop.at_us),
            host: session.history().name(id.host),
            service: session.history().service_name(stop.service)?.into(),
            count: stop.count,
            client: detail.and_then(|it| it.client),
            stopped_by: detail.map(|it| if it.by_detector { "detector" } else { "signature" }),
            contained: detail.and_then(|it| it.contained),
            entry: detail.and_then(|it| {
                let then = session.history().before_retirement_of(it.signature.build);
                Some(then.unwrap_or(services).ruling(it.signature)?.entry)
            }),
            bug: detail.map(|it| it.signature.short_name()),
            fault,
            function,
            source,
            is_crash,
            moment: detail.map(|it| (id.host, stop.at_us, it.signature)),
        })
    }

    /// Gives each attack the entry of its own time, in place of its signature's present one.
    fn backdate(attacks: &mut [Self], session: &mut Session, past: &mut PastEntries) {
        let entries =
            past.find(session, &Vec::from_iter(attacks.iter().filter_map(|it| it.moment)));
        for it in attacks {
            it.entry = it.moment.and_then(|it| entries.get(&it).copied()).or(it.entry);
        }
    }

    pub fn find(session: &mut Session, id: AttackId) -> Result<Self> {
        session.chain().fleet().get(id.host).context("that id is of no enrolled host")?;
        let name = session.history().name(id.host);
        let page = fetch(session, &[id], limits::THOROUGH_PASSES).remove(&id.host);
        let (first, page) =
            page.with_context(|| format!("{name} keeps that record, and does not answer"))?;
        let mut attack = page
            .first()
            .filter(|_| first.started_us == id.started_us)
            .and_then(|stop| Self::new(session, id, stop))
            .with_context(|| format!("{name} has no such record; it keeps only its latest"))?;
        Self::backdate(std::slice::from_mut(&mut attack), session, &mut PastEntries::default());
        Ok(attack)
    }
}

/// Asks each host for a page of records, from its one of `firsts` on. Each page comes with its first id.
fn fetch(
    session: &mut Session,
    firsts: &[AttackId],
    passes: u32,
) -> BTreeMap<HostId, (AttackId, Vec<Stop>)> {
    let asks = Vec::from_iter(firsts.iter().map(|it| (it.host, 0)));
    let patience = (passes, session.reply_timeout());
    let asked = BTreeMap::from_iter(firsts.iter().map(|it| (it.host, (it.started_us, it.number))));
    let question =
        |(host, _)| Message::WantStops { started_us: asked[&host].0, first: asked[&host].1 };
    BTreeMap::from_iter(session.survey_each(
        &asks,
        question,
        patience,
        |host, message| match message {
            Message::Stops { started_us, first, stops } if stops.len() <= Stop::PAGE_MAX => {
                let asked = *asked.get(&host)?;
                let is_next = asked.1 == Stop::NEXT_START && asked.0 != started_us;
                let id = AttackId { host, started_us, number: first };
                (asked == (started_us, first) || is_next).then_some((0, (id, stops)))
            }
            _ => None,
        },
    ))
}

/// Follows every host's records. It holds the id of the next that each is to give, and when it began.
pub(crate) struct AttackFeed(BTreeMap<HostId, AttackId>, u64, PastEntries);

impl AttackFeed {
    /// `ends` has the id that each host's next record will get.
    pub fn after(began_us: u64, ends: impl Iterator<Item = AttackId>) -> Self {
        Self(ends.map(|end| (end.host, end)).collect(), began_us, PastEntries::default())
    }

    /// Returns new records in order of time, and how many were passed over because they came too fast.
    pub fn poll(
        &mut self,
        session: &mut Session,
        ends: impl Iterator<Item = AttackId>,
    ) -> (Vec<Attack>, u64) {
        let ends = BTreeMap::from_iter(ends.map(|end| (end.host, end)));
        let first_wanted = |end: &AttackId| {
            let next = self.0.get(&end.host).copied().unwrap_or(AttackId { number: 0, ..*end });
            self.0
                .extend((end.number == 0 || end.started_us >= self.1).then_some((end.host, next)));
            let number = next.number.max(end.number.saturating_sub(Stop::PAGE_MAX as u64));
            // An agent that has restarted is first asked for the records of those before it.
            let has_restarted = next.started_us != end.started_us;
            let newer = (number < end.number).then_some(AttackId { number, ..next });
            has_restarted.then_some(next).or(newer)
        };
        let firsts = ends.values().filter_map(first_wanted);
        let firsts = firsts.sample(&mut rand::rng(), limits::ATTACKED_HOSTS_PER_POLL);
        let pages = fetch(session, &firsts, limits::QUICK_PASSES);
        let (mut attacks, mut omitted) = (Vec::new(), 0_u64);
        for (mut id, page) in pages.into_values() {
            // A host that missed the first survey gives old records too.
            let is_followed = self.0.contains_key(&id.host);
            let is_new = |stop: &Stop| is_followed || stop.at_us >= self.1;
            let next = self.0.get(&id.host).filter(|it| it.started_us == id.started_us);
            // A start that this page has only just shown may be later than the survey's.
            let is_over = next.is_some() && id.started_us != ends[&id.host].started_us;
            if page.first().is_none_or(is_new) {
                omitted = omitted.saturating_add(id.number - next.map_or(0, |it| it.number));
            }
            for stop in &page {
                attacks.extend(Attack::new(session, id, stop).filter(|_| is_new(stop)));
                id.number = id.number.saturating_add(1);
            }
            if id.number == Stop::NEXT_START {
                id = AttackId { number: 0, ..ends[&id.host] };
            } else if is_over && page.len() < Stop::PAGE_MAX {
                id.number = Stop::NEXT_START;
            }
            self.0.insert(id.host, id);
        }
        Attack::backdate(&mut attacks, session, &mut self.2);
        attacks.sort_by(|a, b| a.time.cmp(&b.time));
        (attacks, omitted)
    }
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { id, host, service, count, .. } = self;
        let (time, plural) =
            (self.time.as_deref().unwrap_or("-"), if *count == 1 { "" } else { "s" });
        let noun = if self.is_crash { "worker" } else { "attack" };
        write!(f, "{time}  {service}: {count} {noun}{plural} ")?;
        if self.is_crash {
            write!(f, "lost on {host}")?;
        } else if self.contained == Some(Containment::RanOn) {
            write!(
                f,
                "ran on, and may have been carried out on {host}; only the fault was stopped"
            )?;
        } else {
            write!(f, "stopped on {host}")?;
        }
        let contained = self.contained.and_then(|how| match how {
            Containment::Rewound => Some("rewound"),
            Containment::Recovered => Some("recovered"),
            Containment::RanOn => None,
            Containment::WorkerEnded => Some("worker ended"),
        });
        for (label, value) in [
            (" by a ", self.stopped_by),
            (", client ", self.client.map(|it| it.to_string()).as_deref()),
            (", entry ", self.entry.map(|it| it.to_string()).as_deref()),
            (", ", self.fault.as_deref()),
            (" in ", self.function.as_deref()),
            (if self.is_crash { ", called from " } else { " at " }, self.source.as_deref()),
            (", ", contained),
        ] {
            value.map_or(Ok(()), |value| write!(f, "{label}{value}"))?;
        }
        writeln!(f, ", id {id}")
    }
}
