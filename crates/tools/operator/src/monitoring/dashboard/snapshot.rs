//! Collects everything that the dashboard shows at one moment, and searches it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Instant;

use cordon_agent::wall_clock;
use cordon_fixtures::fresh;
use cordon_host::Tally;
use cordon_ledger::{BugId, HostId, LogIndex, Signature};
use cordon_native::BugName;
use serde::Serialize;
use serde_json::{Value, json};

use crate::client::session::Session;
use crate::client::unordered::list_unordered;
use crate::limits;
use crate::monitoring::activity::{ActivityTracker, FaultCache};
use crate::monitoring::dashboard::timings::Timings;
use crate::monitoring::log::{EntryRow, list_entries};
use crate::monitoring::status::{Status, fleet_status};

#[derive(Serialize)]
struct HostRow {
    name: String,
    address: SocketAddr,
    datacenter: String,
    /// Why the host is not protected, if it is not.
    problem: Option<&'static str>,
}

#[derive(Clone, Serialize)]
struct SignatureRow {
    #[serde(skip)]
    signature: Signature,
    /// A bug that an upgrade has moved has a row for each of its names, and they share this.
    #[serde(skip)]
    first_name: BugId,
    service: String,
    bug: String,
    /// Absent while the signature is confirmed and not yet in the log.
    entry: Option<LogIndex>,
    state: &'static str,
    fault: Option<String>,
    source: Option<String>,
    blocks: u64,
    /// The faulting accesses that hosts have only observed.
    observed: u64,
    last_seen_us: u64,
}

pub(super) struct Snapshot {
    pub taken: Instant,
    taken_us: u64,
    status: Status,
    hosts: Vec<HostRow>,
    /// Every signature but those of drills, sorted by most requests blocked and then by newest.
    signatures: Vec<SignatureRow>,
    /// This includes the signatures that no longer have a row.
    blocks: u64,
    outbreaks: Vec<(SignatureRow, Timings)>,
    drills: Vec<(SignatureRow, Timings)>,
    log: Vec<EntryRow>,
}

/// Takes snapshots, and keeps what is costly to ask for again.
pub(super) struct Collector {
    session: Session,
    activity: ActivityTracker,
    totals: BTreeMap<Signature, Tally>,
    faults: FaultCache,
    timings: BTreeMap<LogIndex, Timings>,
    /// The log's last entries, kept because their times take a survey.
    log: Vec<EntryRow>,
}

impl Collector {
    pub fn new(session: Session) -> Self {
        let (activity, totals, faults, timings, log) = Default::default();
        Self { session, activity, totals, faults, timings, log }
    }

    pub fn collect(&mut self) -> Snapshot {
        if let Some((session, _)) = self.session.after_lost_end() {
            *self = Self::new(session);
        }
        let mut status = fleet_status(&mut self.session);
        let is_up = |host: &HostId| status.unreachable.binary_search(host).is_err();
        let up: Vec<HostId> = self.session.chain().fleet().hosts().filter(is_up).collect();
        self.count_blocks(&up);

        let (mut signatures, mut drills): (Vec<_>, Vec<_>) =
            self.signatures().into_iter().partition(|row| row.service != fresh::NAME);
        signatures.sort_by_key(|row| Reverse((row.blocks, row.entry.is_none(), row.entry)));
        let wanted =
            signatures.iter().map(|row| row.signature).filter(|&it| self.faults.is_wanted(it));
        let wanted: Vec<_> = wanted.take(limits::FAULTS_PER_SNAPSHOT).collect();
        self.faults.find(&mut self.session, wanted);
        for row in &mut signatures {
            let fault = self.faults.get(row.signature);
            row.fault = fault.map(|fault| format!("{} in {}", fault.kind, fault.function));
            row.source = fault.map(cordon_sandbox::Fault::source);
        }

        let mut earlier = std::mem::take(&mut self.timings);
        let outbreaks = self.time_newest(&mut signatures.clone(), &up, &mut earlier);
        let drills = self.time_newest(&mut drills, &up, &mut earlier);
        if self.log.last().map(|line| line.index) != Some(status.height) {
            self.log = list_entries(
                &mut self.session,
                LogIndex(status.height.0.saturating_sub(limits::DASHBOARD_ENTRIES - 1)),
            )
            .entries;
        }
        let (taken, taken_us) = (Instant::now(), wall_clock().as_micros() as u64);
        let (hosts, log) = (self.hosts(&status), self.log.clone());
        // The page does not show these lists, which take megabytes in a large fleet.
        for build in
            status.services.iter_mut().flat_map(|it| &mut it.servers).flat_map(|it| &mut it.builds)
        {
            (build.hosts, build.unarmed_hosts) = Default::default();
        }
        let is_real =
            |it: &Signature| self.session.history().service_name(it.build) != Some(fresh::NAME);
        let totals = self.totals.iter().filter(|it| is_real(it.0));
        let blocks = totals.fold(0, |sum, it| it.1.blocks.saturating_add(sum));
        Snapshot { taken, taken_us, status, hosts, signatures, blocks, outbreaks, drills, log }
    }

    fn count_blocks(&mut self, up: &[HostId]) {
        for (signature, _, new) in self.activity.poll(&mut self.session, up) {
            if self.session.is_confirmed(signature) {
                let total = self.totals.entry(signature).or_default();
                total.blocks = total.blocks.saturating_add(new.blocks);
                total.observed = total.observed.saturating_add(new.observed);
                total.last_us = total.last_us.max(new.last_us);
            }
        }
    }

    /// A row for each signature that holds for each service's active build.
    fn signatures(&self) -> Vec<SignatureRow> {
        let (services, unordered) =
            (self.session.chain().services(), list_unordered(&self.session));
        let mut rows = Vec::new();
        for (name, service) in services.iter() {
            let state = |Signature { bug, .. }| {
                let signature = Signature { build: service.active, bug };
                let observers = services.observing_groups(signature, BugName::id_covers);
                if service.observe_only || observers.is_some() { "observed" } else { "in_force" }
            };
            let rulings = services.rulings(service.active).into_iter();
            let logged = rulings.filter(|(bug, it)| it.signature.bug == *bug).map(|(_, it)| {
                (
                    it.signature,
                    Some(it.entry),
                    if it.is_revoked { "revoked" } else { state(it.signature) },
                )
            });
            let is_ours =
                |it: &Signature| services.sharing(service.active).any(|(id, _)| id == it.build);
            let confirmed = unordered.iter().map(|it| it.signature).filter(is_ours);
            for (signature, entry, state) in logged.chain(confirmed.map(|it| (it, None, state(it))))
            {
                let total = self.totals.get(&signature).copied().unwrap_or_default();
                rows.push(SignatureRow {
                    signature,
                    first_name: services.first_name(signature),
                    service: name.to_owned(),
                    bug: signature.short_name(),
                    entry,
                    state,
                    fault: None,
                    source: None,
                    blocks: total.blocks,
                    observed: total.observed,
                    last_seen_us: total.last_us,
                });
            }
        }
        rows
    }

    /// Times the outbreaks of the newest `rows`. `earlier` has the previous snapshot's timings.
    fn time_newest(
        &mut self,
        rows: &mut [SignatureRow],
        up: &[HostId],
        earlier: &mut BTreeMap<LogIndex, Timings>,
    ) -> Vec<(SignatureRow, Timings)> {
        rows.sort_by_key(|row| Reverse(row.entry));
        let timed = rows.iter().take(limits::DASHBOARD_TIMED).filter_map(|row| {
            let index = row.entry?;
            let timings = Timings::of(&mut self.session, index, up, earlier.remove(&index));
            self.timings.insert(index, timings.clone());
            Some((row.clone(), timings))
        });
        timed.collect()
    }

    fn hosts(&self, status: &Status) -> Vec<HostRow> {
        let fleet = self.session.chain().fleet();
        let builds = status.services.iter().flat_map(|it| &it.servers).flat_map(|it| &it.builds);
        let unarmed = builds.flat_map(|it| &it.unarmed_hosts).chain(&status.stray_servers);
        let mut problems =
            BTreeMap::from_iter(unarmed.map(|&host| (host, "a server is not armed")));
        problems.extend(status.unprotected.iter().map(|it| (it.host, it.why)));
        let row = |host| {
            Some(HostRow {
                name: self.session.history().name(host),
                address: fleet.get(host)?.address(),
                datacenter: fleet.datacenter_name_of(host)?.to_owned(),
                problem: problems.get(&host).copied(),
            })
        };
        fleet.hosts().filter_map(row).collect()
    }
}

impl Snapshot {
    /// What the page shows: the rows that hold every word of `search`. With no words, hosts are
    /// listed only if they are not protected.
    pub fn search(&self, search: &str) -> Value {
        let words: Vec<String> = search.split_whitespace().map(str::to_lowercase).collect();
        let matches = |fields: &[&str]| {
            let text = fields.join(" ").to_lowercase();
            words.iter().all(|word| text.contains(word))
        };
        let hosts =
            self.hosts.iter().filter(
                |HostRow { name, address, datacenter, problem }| match words[..] {
                    [] => problem.is_some(),
                    _ => matches(&[
                        name,
                        &address.to_string(),
                        datacenter,
                        problem.unwrap_or("protected"),
                    ]),
                },
            );
        let signatures = self.signatures.iter().filter(|row| {
            let [fault, source] = [&row.fault, &row.source].map(|it| it.as_deref().unwrap_or(""));
            matches(&[&row.service, &row.bug, &row.state.replace('_', " "), fault, source])
        });
        let status = &self.status;
        let versions = status.versions.iter().map(|(version, hosts)| (version, hosts.len()));
        let in_force = self.signatures.iter().filter(|row| row.state == "in_force");
        json!({
            "taken_us": self.taken_us,
            "problems": status.problems,
            "gaps": status.gaps,
            "versions": BTreeMap::from_iter(versions.take(limits::LISTED_MAX)),
            "enrolled": status.hosts,
            "protected": status.hosts - status.unprotected.len(),
            "paused": status.paused,
            "epoch": status.epoch,
            "in_force": BTreeSet::from_iter(in_force.map(|row| (&row.service, row.first_name))).len(),
            "blocks": self.blocks,
            "hosts": first_rows(hosts),
            "signatures": first_rows(signatures),
            "datacenters": status.datacenters,
            "members": status.members,
            "services": status.services.iter().filter(|it| it.name != fresh::NAME).collect::<Vec<_>>(),
            "outbreaks": self.outbreaks,
            "drills": self.drills,
            "log": self.log,
        })
    }
}

fn first_rows(mut rows: impl Iterator<Item = impl Serialize>) -> Value {
    let shown: Vec<_> = rows.by_ref().take(limits::DASHBOARD_ROWS).collect();
    json!({"shown": shown, "more": rows.count()})
}
