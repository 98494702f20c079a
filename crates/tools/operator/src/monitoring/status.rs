//! `cordon status`: asks every host for its state, and says whether the fleet is healthy.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Instant;

use cordon_fixtures::fresh;
use cordon_host::Presence;
use cordon_ledger::{Epoch, HostId, LogIndex};
use cordon_link::WIRE_VERSION;
use serde::Serialize;

use crate::client::by_host::ByHost;
use crate::client::names::HostNames;
use crate::client::session::Session;
use crate::client::unordered::{Unordered, list_unordered};
use crate::commands::builds::unfinished_upgrades;
use crate::commands::observe;
use crate::founding::room::hosts_lacking;
use crate::limits;
use crate::monitoring::archivists::{Archive, survey_archivists};
use crate::monitoring::crowding::{Crowded, find_crowded};
use crate::monitoring::declared::find_shortfall;
use crate::monitoring::health::{LAGGING, OTHER_VERSION, OVERRIDDEN, Unprotected, why_not_current};
use crate::monitoring::lost_evidence::find_lost_evidence;
use crate::monitoring::servers::{BuildServers, FleetCensus, Servers, gaps};
use crate::monitoring::unreproduced::unreproduced_gaps;

/// The fleet's state, as `cordon status --json` prints it.
#[derive(Debug, Serialize)]
pub struct Status {
    pub height: LogIndex,
    pub head: String,
    pub hosts: usize,
    pub current: usize,
    /// Every host that is not known to be current, the unreachable ones included.
    pub behind: Vec<HostId>,
    pub unreachable: Vec<HostId>,
    /// The wire version of each host that speaks another than this program. Nothing else is known of them.
    pub wire_versions: BTreeMap<HostId, u8>,
    /// Hosts on which a local override allows what the log blocks.
    pub overridden: Vec<HostId>,
    /// The hosts that are behind or overridden.
    pub unprotected: Vec<Unprotected>,
    pub healthy: bool,
    /// Why the fleet is not healthy.
    pub problems: Vec<String>,
    /// The fleet is healthy, and there are no gaps.
    pub protected: bool,
    /// Why services are not fully protected, however healthy the hosts are.
    pub gaps: Vec<String>,
    /// The signatures that keep busy servers checking everywhere, and so are the first to patch.
    pub slow: Vec<String>,
    /// The hosts that run a server under a name that no service has.
    pub stray_servers: Vec<HostId>,
    /// By service, the hosts that `operator.toml` says should run its server, and that do not.
    pub absent_servers: BTreeMap<String, Vec<HostId>>,
    /// The hosts that run each version of Cordon.
    pub versions: BTreeMap<String, Vec<HostId>>,
    /// The current log could not be read, so the rest of this status may be of an earlier time.
    pub stale: bool,
    /// Fewer than f+1 hosts outside the committee are up, so no exploit can get its reports.
    pub too_few_witnesses: bool,
    /// How many hosts must join before the fleet survives the failure of any f.
    pub hosts_lacking: usize,
    /// A datacenter that has over f seats, although a draw would give it fewer.
    pub crowded: Option<Crowded>,
    /// Fewer than 2f+1 members are able to vote.
    pub paused: bool,
    /// At least f+1 members have had entries to order for some seconds, and the log has not grown.
    pub stalled: bool,
    /// The signatures that are confirmed and in force, but not in the log yet.
    pub unordered: Vec<Unordered>,
    /// The entries of some signatures in force whose evidence no host that answers surely has.
    pub lost_evidence: Vec<LogIndex>,
    /// How much evidence each host that answers should keep, and has yet to copy.
    #[serde(skip)]
    pub evidence_missing: BTreeMap<HostId, u64>,
    /// Those of `lost_evidence` that belong to the retired engine, and so cannot get new evidence.
    #[serde(skip)]
    pub lost_retired: Vec<LogIndex>,
    pub epoch: Epoch,
    pub committee: Vec<HostId>,
    pub members: Vec<MemberRow>,
    /// The next committee's hosts that have yet to accept.
    pub awaited: Vec<HostId>,
    /// The members that were told to leave, and whose seats have not been filled yet.
    pub leaving: Vec<HostId>,
    /// How many more members or nominees can be replaced before there is a new draw.
    pub substitutes: usize,
    /// The committee is sitting beyond its term, because a draw could not fill its seats.
    pub rotation_stalled: bool,
    /// Absent until ordinary hosts may prune the log.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive: Option<Archive>,
    pub datacenters: Vec<Datacenter>,
    pub services: Vec<Service>,
    /// The name of every host in the lists above.
    pub names: HostNames,
}

#[derive(Debug, Serialize)]
pub struct MemberRow {
    pub host: HostId,
    pub name: String,
    pub datacenter: String,
    pub state: &'static str,
    /// The member has yet to copy some evidence or old blocks, even if it is current and voting.
    pub copying: bool,
}

#[derive(Debug, Serialize)]
pub struct Datacenter {
    pub name: String,
    pub hosts: usize,
    pub current: usize,
}

#[derive(Debug, Serialize)]
pub struct Service {
    pub name: String,
    pub module: String,
    /// The enrolled builds, newest first.
    pub builds: Vec<u32>,
    pub signatures: usize,
    pub revoked: usize,
    /// It still has a build for the retired engine, and so is not protected.
    pub retired_engine: bool,
    pub observe_only: bool,
    /// Version 0.1.0 began an upgrade, and did not finish it.
    pub upgrading: bool,
    /// It is null for a service with a harness, whose guards Cordon cannot count.
    pub servers: Option<Servers>,
}

pub fn fleet_status(session: &mut Session) -> Status {
    session.catch_up();
    let status = survey_fleet(session);
    if !status.paused || status.members.iter().all(|member| member.state != "elsewhere") {
        return status;
    }
    // The committee may have handed over since the log was read.
    session.catch_up();
    survey_fleet(session)
}

fn survey_fleet(session: &mut Session) -> Status {
    let hosts = session.hosts();
    let end = (session.chain().height(), session.chain().last().1);
    let unordered = list_unordered(session);
    let certificate = (!unordered.is_empty()).then(|| session.sequence());
    let (mut census, mut answers) = (FleetCensus::default(), ByHost::default());
    census.add_with_presence(session, &hosts, limits::STATUS_PASSES, &mut answers);
    // A block may still have been on its way to a host, so hosts that seem to lag are asked again.
    let lags =
        |host: &HostId| why_not_current(answers.get(host), end, certificate) == Some(LAGGING);
    let lagging: Vec<HostId> = hosts.iter().copied().filter(lags).collect();
    if !lagging.is_empty() {
        std::thread::sleep(2 * session.reply_timeout());
        census.add_with_presence(session, &lagging, 1, &mut answers);
    }
    let unreachable = Vec::from_iter(hosts.iter().copied().filter(|it| answers.get(it).is_none()));
    let other_versions = session.query_other_versions(&unreachable);
    let (archive, lost_evidence) =
        (survey_archivists(session), find_lost_evidence(session, &answers));
    let unreproduced = unreproduced_gaps(session, &census.detectors());
    let (services, strays) = (service_rows(session, &census), census.strays());
    let shortfall = find_shortfall(session, &services, &census);
    let counted = answers.iter().filter(|&(host, _)| census.version(host).is_some()).count();
    let counts = (counted, answers.iter().count() - counted);
    let (chain, fleet) = (session.chain(), session.chain().fleet());
    let is_current = |host| why_not_current(answers.get(&host), end, certificate).is_none();
    let unprotected = |&host: &HostId| {
        let answer = answers.get(&host);
        let why = why_not_current(answer, end, certificate)
            .or_else(|| answer?.overridden.then_some(OVERRIDDEN))?;
        Some(Unprotected { host, name: session.history().name(host), why })
    };
    let behind = Vec::from_iter(hosts.iter().copied().filter(|&host| !is_current(host)));
    let datacenter = |name: &str| Datacenter { name: name.to_owned(), hosts: 0, current: 0 };
    let mut datacenters = Vec::from_iter(fleet.datacenter_names().map(datacenter));
    for (host, number) in hosts.iter().filter_map(|it| Some((it, fleet.datacenter_of(*it)?))) {
        let datacenter = &mut datacenters[usize::from(number)];
        datacenter.hosts += 1;
        datacenter.current += usize::from(behind.binary_search(host).is_err());
    }
    let members = member_rows(session, &answers);
    let can_vote = |host: &HostId| answers.get(host).is_some_and(|answer| !answer.paused);
    let voting = chain.committee().hosts().filter(can_vote).count();
    let nominees = chain.nominees().iter();
    let is_stalled = |host: &HostId| answers.get(host).is_some_and(|answer| answer.stalled);
    let stalled = chain.committee().hosts().filter(is_stalled).count();
    let witnesses = answers.iter().filter(|&(host, it)| !chain.committee().has(host) && !it.paused);
    let mut status = Status {
        height: chain.last().0,
        head: chain.last().1.to_string(),
        hosts: hosts.len(),
        current: hosts.len() - behind.len(),
        behind,
        unreachable,
        wire_versions: BTreeMap::new(),
        overridden: answers.iter().filter(|it| it.1.overridden).map(|it| it.0).collect(),
        stale: session.ensure_current().is_err(),
        too_few_witnesses: witnesses.count() < chain.committee().weak_quorum(),
        hosts_lacking: hosts_lacking(chain),
        crowded: find_crowded(chain, |host| {
            answers.get(&host).is_some_and(|it| it.ready && !it.paused && !it.fetching)
                && !census.is_disk_failing(host)
        }),
        paused: voting < chain.committee().quorum(),
        stalled: stalled >= chain.committee().weak_quorum(),
        epoch: chain.committee().epoch(),
        committee: session.members(),
        members,
        awaited: nominees.filter(|n| n.key.is_none()).map(|nominee| nominee.host).collect(),
        leaving: chain.committee().hosts().filter(|&host| fleet.is_leaving(host)).collect(),
        substitutes: chain.substitutes().count(),
        rotation_stalled: chain.is_rotation_stalled(),
        datacenters,
        archive,
        lost_retired: lost_evidence.iter().filter(|it| *it.1).map(|it| *it.0).collect(),
        lost_evidence: lost_evidence.into_keys().collect(),
        evidence_missing: answers.iter().map(|(host, it)| (host, it.candidates_missing)).collect(),
        gaps: [
            all_gaps(session, &services, &strays, counts),
            shortfall.gaps,
            unreproduced,
            census.harm_gaps(session),
            Vec::from_iter(census.disk_gap(session)),
            observe::gaps(session),
            unfinished_upgrades(session.history()),
        ]
        .concat(),
        slow: census.slowdowns(session),
        services,
        stray_servers: strays,
        absent_servers: shortfall.hosts,
        versions: census.versions(),
        protected: false,
        unordered,
        unprotected: hosts.iter().filter_map(unprotected).collect(),
        healthy: false,
        problems: Vec::new(),
        names: HostNames::default(),
    };
    let Status { behind, overridden, committee, awaited, stray_servers, .. } = &status;
    let builds = status.services.iter().flat_map(|it| &it.servers).flat_map(|it| &it.builds);
    let reporting = builds.map(|it| &it.hosts).chain(status.versions.values());
    status.names = HostNames::of(
        session.history(),
        [behind, overridden, committee, awaited, stray_servers, &status.copying_without_seat()]
            .into_iter()
            .chain(reporting)
            .flatten(),
    );
    status.note_other_versions(other_versions());
    status.assess(0)
}

/// Waits until every host is current, no member is recovering from a loss of data, no change is under
/// way, every host has copied its evidence, and the log has `entries` entries. Returns the last status, and whether that happened in time.
pub(crate) fn await_settled(session: &mut Session, entries: LogIndex) -> (Status, bool) {
    let deadline = Instant::now() + limits::STATUS_WAIT_TIMEOUT;
    let mut copying = Copying::default();
    loop {
        let status = fleet_status(session);
        let steady = !status.stale
            && !status.paused
            && status.behind.is_empty()
            && status.awaited.is_empty()
            && !status.crowded.as_ref().is_some_and(|it| it.mends_itself);
        let has_entries = status.unordered.is_empty() && status.height >= entries;
        // A host cannot know what evidence it lacks before it has the entries.
        let settled =
            steady && has_entries && copying.is_over(&status) && !status.has_recovering_member();
        // An override does not end by itself, so it is not waited for.
        let settled = settled && status.problems_beyond(status.overridden.len()).is_empty();
        if settled || Instant::now() > deadline {
            return (status, settled);
        }
        std::thread::sleep(session.reply_timeout());
    }
}

/// By each host in this epoch, the least evidence that it has said it lacks, and when it first said so.
#[derive(Default)]
struct Copying(BTreeMap<(Epoch, HostId), (u64, Instant)>);

impl Copying {
    /// Whether 2f+1 members vote, and they and every other host have all the evidence that they can get. Some may be
    /// lost for good, so a host that has long made no progress counts too.
    fn is_over(&mut self, status: &Status) -> bool {
        let (voting, idle): (Vec<_>, Vec<_>) =
            status.members.iter().partition(|member| member.state == "voting");
        let mut is_over = 3 * voting.len() > 2 * status.members.len();
        for (&host, &missing) in &status.evidence_missing {
            // A member that has yet to begin its term does not know what it lacks.
            if idle.iter().all(|member| member.host != host) {
                let now = (missing, Instant::now());
                let least = self.0.entry((status.epoch, host)).or_insert(now);
                *least = now.min(*least);
                is_over &= least.0 == 0 || least.1.elapsed() > limits::COPYING_STALLED_AFTER;
            }
        }
        is_over
    }
}

fn member_rows(session: &Session, answers: &ByHost<Presence>) -> Vec<MemberRow> {
    let fleet = session.chain().fleet();
    let member = |host| {
        let state = match answers.get(&host) {
            None => "unreachable",
            Some(answer) if answer.lost => "recovering",
            Some(answer) if answer.paused => "paused",
            // A host that is in another epoch says nothing about this seat, even if it is not paused.
            Some(answer) if answer.epoch != session.chain().committee().epoch() => "elsewhere",
            Some(_) => "voting",
        };
        MemberRow {
            host,
            name: session.history().name(host),
            datacenter: fleet.datacenter_name_of(host).unwrap_or_default().to_owned(),
            state,
            copying: answers.get(&host).is_some_and(|answer| answer.copying),
        }
    };
    session.members().into_iter().map(member).collect()
}

/// `uncounted` is how many hosts are up, and did not say what they run.
fn all_gaps(
    session: &Session,
    services: &[Service],
    strays: &[HostId],
    (counted, uncounted): (usize, usize),
) -> Vec<String> {
    let of_service = |it: &Service| gaps(&it.name, it.observe_only, it.servers.as_ref());
    let mut gaps = Vec::from_iter(services.iter().flat_map(of_service));
    // The service that drills attack protects nothing.
    if services.iter().all(|it| it.name == fresh::NAME) {
        gaps.push("no service is enrolled".into());
    }
    gaps.extend(services.iter().filter(|it| it.retired_engine).map(|it| {
        format!(
            "{} is built for a retired engine, and not protected until `cordon upgrade` finishes",
            it.name
        )
    }));
    if !strays.is_empty() {
        let hosts = session.history().some_names(strays);
        gaps.push(format!("servers on {hosts} run under a name that no service has"));
    }
    // With too few answers, a service that has servers looks like one that has a harness.
    let is_unsure = counted < session.chain().committee().weak_quorum();
    if uncounted > 0 && (is_unsure || services.iter().any(|it| it.servers.is_some())) {
        gaps.push(format!("the servers of {uncounted} of the hosts could not be counted"));
    }
    gaps
}

fn service_rows(session: &Session, census: &FleetCensus) -> Vec<Service> {
    let services = session.chain().services();
    let view = |(name, service): (&str, &cordon_ledger::Service)| {
        let build = services.build(service.active)?;
        // A bug that has moved counts once.
        let first_name =
            |bug| services.first_name(cordon_ledger::Signature { build: service.active, bug });
        let rulings = services.rulings(service.active).into_iter();
        let bugs = BTreeMap::from_iter(rulings.map(|(bug, it)| (first_name(bug), it.is_revoked)));
        let revoked = bugs.values().filter(|&&is_revoked| is_revoked).count();
        Some(Service {
            name: name.to_owned(),
            module: build.module.digest.to_string(),
            builds: services.enrolled(name).map(|(id, _)| id.0).collect(),
            signatures: bugs.len() - revoked,
            revoked,
            retired_engine: census.has_retired_engine(session, name),
            observe_only: service.observe_only,
            upgrading: service.staged.is_some(),
            servers: census.servers(session, name),
        })
    };
    services.iter().filter_map(view).collect()
}

impl Status {
    /// Corrects what the survey took for silence. Such hosts may be working well among themselves.
    fn note_other_versions(&mut self, versions: BTreeMap<HostId, u8>) {
        self.unreachable.retain(|host| !versions.contains_key(host));
        let unprotected = self.unprotected.iter_mut().map(|it| (it.host, &mut it.why));
        let members = self.members.iter_mut().map(|it| (it.host, &mut it.state));
        for (_, state) in unprotected.chain(members).filter(|it| versions.contains_key(&it.0)) {
            *state = OTHER_VERSION;
        }
        self.wire_versions = versions;
        if self.is_committee_of_other_version() {
            (self.paused, self.too_few_witnesses) = (false, false);
        }
    }

    /// Whether 2f+1 members speak another wire version, so that this program cannot tell how they are.
    fn is_committee_of_other_version(&self) -> bool {
        let others = self.members.iter().filter(|member| member.state == OTHER_VERSION);
        3 * others.count() > 2 * self.members.len()
    }

    fn copying_without_seat(&self) -> Vec<HostId> {
        let lacking = self.evidence_missing.iter().filter(|it| *it.1 > 0).map(|it| *it.0);
        lacking.filter(|host| !self.committee.contains(host)).collect()
    }

    fn has_recovering_member(&self) -> bool {
        self.members.iter().any(|member| member.state == "recovering")
    }

    /// Fills in `healthy` and `problems`. Up to `tolerated` hosts may be unprotected in a healthy
    /// fleet.
    pub(crate) fn assess(mut self, tolerated: usize) -> Self {
        self.problems = self.problems_beyond(tolerated);
        let healthy = self.problems.is_empty();
        Self { healthy, protected: healthy && self.gaps.is_empty(), ..self }
    }

    fn problems_beyond(&self, tolerated: usize) -> Vec<String> {
        // A host of another version may well be protected. It is a problem of its own.
        let unprotected = self.unprotected.len() - self.wire_versions.len();
        let verb = if unprotected == 1 { "is" } else { "are" };
        let hosts = format!("{unprotected} of {} hosts {verb} not protected", self.hosts);
        // A member that cannot vote, as with a failing disk, uses up as much tolerance as one that is down.
        let is_protected = |host| self.unprotected.iter().all(|it| it.host != host);
        let idle = self.members.iter().filter(|it| it.state == "paused" && is_protected(it.host));
        let idle = idle.count();
        // There are as many archivists as seats, so this means that fewer than 2f+1 have the whole
        // log.
        let is_thin = |it: &Archive| 3 * it.complete.len() < 2 * it.archivists.len();
        let theirs = BTreeSet::from_iter(self.wire_versions.values().map(u8::to_string));
        let versions = format!(
            "this program speaks wire version {WIRE_VERSION}, and cannot ask the hosts that speak {}",
            Vec::from_iter(theirs).join(" or ")
        );
        let problems = [
            (!self.wire_versions.is_empty(), versions.as_str()),
            (unprotected > tolerated, hosts.as_str()),
            (self.paused, "too few members can vote, so no new exploit can be confirmed"),
            (
                !self.paused && unprotected <= tolerated && unprotected + idle > tolerated,
                "a member is running but cannot vote; `paused_because` in its own status says why",
            ),
            (self.stale, "the current log could not be read, so this status may be out of date"),
            (
                self.too_few_witnesses,
                "too few hosts outside the committee are up to report an exploit",
            ),
            (self.stalled, "work is pending, and the log is not moving"),
            (
                self.has_recovering_member(),
                "a member is recovering from a loss of data, so no other member's disk may be emptied",
            ),
            (!self.leaving.is_empty(), "a member that was told to leave still votes"),
            (!self.lost_evidence.is_empty(), "the evidence for a signature is lost"),
            (self.rotation_stalled, "the committee is overdue to be replaced"),
            (
                self.archive.as_ref().is_some_and(is_thin),
                "too few archivists have the whole log, so no host can prune it",
            ),
        ];
        problems.into_iter().filter(|it| it.0).map(|it| it.1.to_owned()).collect()
    }

    fn write_servers(&self, f: &mut fmt::Formatter, servers: &Servers) -> fmt::Result {
        writeln!(f, "  servers    {}", servers.counts)?;
        for BuildServers { build, counts, hosts, unarmed_hosts } in &servers.builds {
            let [hosts, unarmed] = [hosts, unarmed_hosts].map(|it| self.names.abridged(it));
            let Some(build) = build else {
                writeln!(f, "  NOT ENROLLED: {} running, on {hosts}", counts.running)?;
                continue;
            };
            writeln!(f, "  build {:<4} {counts}, on {hosts}", build.0)?;
            if !unarmed.is_empty() {
                writeln!(f, "             NOT ARMED on {unarmed}")?;
            }
        }
        Ok(())
    }

    pub(crate) fn summary(&self) -> String {
        match (self.healthy, self.hosts - self.unprotected.len()) {
            (true, _) if !self.protected => "The fleet is healthy, but NOT FULLY PROTECTED.".into(),
            (true, protected) => format!(
                "The fleet is healthy: {protected} of {} hosts are protected, and the committee can confirm new exploits.",
                self.hosts
            ),
            (false, _) => format!("The fleet is NOT HEALTHY: {}.", self.problems.join("; ")),
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}", self.summary())?;
        self.gaps.iter().try_for_each(|gap| writeln!(f, "gap          {gap}"))?;
        self.slow.iter().try_for_each(|line| writeln!(f, "slow         {line}"))?;
        let entries = if self.height.0 == 1 { "entry" } else { "entries" };
        writeln!(f, "log          {} {entries}, head {}", self.height, &self.head[..16])?;
        if self.stalled {
            writeln!(f, "             STALLED: work is pending, and the log is not moving")?;
        }
        for signature in self.unordered.iter().take(limits::LISTED_MAX) {
            writeln!(f, "confirmed    {signature}")?;
        }
        if let Some(more @ 1..) = self.unordered.len().checked_sub(limits::LISTED_MAX) {
            writeln!(f, "confirmed    and {more} more")?;
        }
        for entry in &self.lost_evidence {
            let advice = match self.lost_retired.contains(entry) {
                true => {
                    "no copy is surely true; start the hosts that ordered it, and run `cordon upgrade`"
                }
                false => "submit any exploit for that bug as a detection",
            };
            writeln!(f, "no evidence  entry {entry}: {advice}")?;
        }
        writeln!(f, "hosts        {} of {} current", self.current, self.hosts)?;
        if self.hosts_lacking > 0 {
            let (faults, lacking) = (self.committee.len() / 3, self.hosts_lacking);
            writeln!(
                f,
                "             NO ROOM: to survive any {faults} failing, add {lacking} more"
            )?;
        }
        let mut by_reason = BTreeMap::<_, Vec<_>>::new();
        self.unprotected
            .iter()
            .for_each(|host| by_reason.entry(host.why).or_default().push(host.host));
        for (why, hosts) in by_reason {
            writeln!(f, "{why:12} {}", self.names.abridged(&hosts))?;
        }
        if let copying @ [_, ..] = &self.copying_without_seat()[..] {
            let names = self.names.abridged(copying);
            writeln!(f, "copying      {names}: do not empty any host's disk yet")?;
        }
        if !self.awaited.is_empty() {
            writeln!(f, "to be seated {}", self.names.abridged(&self.awaited))?;
        }
        let state = if self.paused { "PAUSED: too few members can vote" } else { "confirming" };
        let state = if self.is_committee_of_other_version() { "state unknown" } else { state };
        writeln!(f, "committee    epoch {}, {state}", self.epoch)?;
        for state in ["voting", "paused", "recovering", "elsewhere", OTHER_VERSION, "unreachable"] {
            let members = self.members.iter().filter(|member| member.state == state);
            let hosts: Vec<HostId> = members.map(|member| member.host).collect();
            if !hosts.is_empty() {
                writeln!(f, "  {state:11} {}", self.names.all(&hosts))?;
            }
        }
        let copying = self.members.iter().filter(|member| member.copying);
        let copying: Vec<HostId> = copying.map(|member| member.host).collect();
        if !copying.is_empty() {
            let names = self.names.all(&copying);
            writeln!(f, "  copying     {names}: do not empty any host's disk yet")?;
        }
        if !self.leaving.is_empty() {
            writeln!(f, "  leaving     {}", self.names.all(&self.leaving))?;
        }
        self.crowded.iter().try_for_each(|it| writeln!(f, "  CROWDED     {it}"))?;
        writeln!(f, "  substitutes {} left", self.substitutes)?;
        if self.rotation_stalled {
            writeln!(
                f,
                "rotation     STALLED: too few drawn hosts answered, so the committee stays"
            )?;
        }
        if let Some(Archive { archivists, complete }) = &self.archive {
            writeln!(
                f,
                "archivists   {} of {} have the whole log",
                complete.len(),
                archivists.len()
            )?;
        }
        for Datacenter { name, hosts, current } in &self.datacenters {
            writeln!(f, "datacenter   {name}: {current} of {hosts} current")?;
        }
        for (version, hosts) in self.versions.iter().take(limits::LISTED_MAX) {
            write!(f, "version      {version}: {} of {} hosts", hosts.len(), self.hosts)?;
            if self.versions.len() > 1 {
                write!(f, ", {}", self.names.abridged(hosts))?;
            }
            writeln!(f)?;
        }
        if let Some(more @ 1..) = self.versions.len().checked_sub(limits::LISTED_MAX) {
            writeln!(f, "version      and {more} more")?;
        }
        for Service {
            name, builds, servers, signatures, revoked, observe_only, upgrading, ..
        } in &self.services
        {
            let mode = if *observe_only { ", observe-only" } else { "" };
            let staged = if *upgrading { ", upgrade staged" } else { "" };
            let builds = match &Vec::from_iter(builds.iter().map(u32::to_string))[..] {
                [] | [_] => String::new(),
                [newest, older @ ..] => format!(", builds {newest} (newest), {}", older.join(", ")),
            };
            writeln!(
                f,
                "service      {name}: {signatures} in force, {revoked} revoked{mode}{staged}{builds}"
            )?;
            servers.iter().try_for_each(|servers| self.write_servers(f, servers))?;
        }
        Ok(())
    }
}
