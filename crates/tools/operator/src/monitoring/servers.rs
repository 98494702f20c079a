//! Adds up what hosts say of their versions and their servers, and finds the gaps in a service's protection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use cordon_host::{Census, CensusRow, Harm, Message, Presence};
use cordon_ledger::{BuildId, HostId};
use serde::Serialize;

use crate::client::by_host::ByHost;
use crate::client::session::Session;
use crate::limits;
use crate::monitoring::harms::{harm_gaps, slowdowns};
use crate::output::printable;

const VERSIONS_WITHOUT_HARMS: [&str; 2] = ["0.2.0", "0.3.0"];

/// The servers of one service, or of one of its builds.
#[derive(Debug, Default, Serialize, derive_more::Display)]
#[display("{running} running, {armed} armed, {detecting} detecting")]
pub struct Counts {
    pub running: u64,
    pub armed: u64,
    pub detecting: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct BuildServers {
    /// It is null for the servers whose program is not enrolled.
    pub build: Option<BuildId>,
    #[serde(flatten)]
    pub counts: Counts,
    pub hosts: Vec<HostId>,
    /// The hosts on which one of them is not armed.
    pub unarmed_hosts: Vec<HostId>,
}

#[derive(Debug, Default, Serialize)]
pub struct Servers {
    #[serde(flatten)]
    pub counts: Counts,
    pub not_enrolled: u64,
    /// Only the builds that run.
    pub builds: Vec<BuildServers>,
}

/// The answer of each host that gave one, the hosts that say that their disks are failing, and the harms that hosts tell of.
#[derive(Default)]
pub(crate) struct FleetCensus(ByHost<Census>, BTreeSet<HostId>, BTreeMap<HostId, Vec<Harm>>);

impl FleetCensus {
    pub fn take(session: &mut Session, hosts: &[HostId], passes: u32) -> Self {
        let (asked, mut all) = (rand::random(), ByHost::default());
        let read = |_, it| read_census(it, asked);
        for (host, census) in session.survey(hosts, &Message::WantCensus(asked), passes, read) {
            all.insert(host, census);
        }
        Self(all, BTreeSet::new(), BTreeMap::new())
    }

    /// Asks `hosts` for their health too, which it puts in `presences`.
    ///
    /// The first of several passes asks for both in one datagram. The others ask for each by itself, since a host
    /// that is too busy to count its servers must not seem to be down.
    pub fn add_with_presence(
        &mut self,
        session: &mut Session,
        hosts: &[HostId],
        mut passes: u32,
        presences: &mut ByHost<Presence>,
    ) {
        let (asked, timeout) = (rand::random(), session.reply_timeout());
        let failing = Mutex::new(&mut self.1);
        let read = |host, message| match message {
            // This does not count as an answer, so the host is asked again.
            Message::DiskFailing(nonce) if nonce == asked => {
                failing.lock().ok()?.insert(host);
                None
            }
            Message::State(nonce, presence, census) if nonce == asked => {
                Some((0, (Some(Box::new(presence)), Some(bounded(census)))))
            }
            Message::Present { nonce, presence, .. } if nonce == asked => {
                Some((0, (Some(Box::new(presence)), None)))
            }
            other => Some((1, (None, Some(read_census(other, asked)?)))),
        };
        let mut survey = |asks: Vec<_>, questions: &[Message], patience| {
            let mut answered = ByHost::default();
            for (host, (presence, census)) in
                session.survey_each(&asks, |it| questions[it.1].clone(), patience, read)
            {
                presence.into_iter().for_each(|it| presences.insert(host, it));
                census.into_iter().for_each(|it| self.0.insert(host, it));
                answered.insert(host, Box::new(()));
            }
            answered
        };
        let mut answered = ByHost::default();
        if passes > 1 {
            let both = [Message::WantState { nonce: asked, padding: [0; 32] }];
            let patience = (1, timeout.min(limits::SURVEY_PASS_GAP));
            answered = survey(hosts.iter().map(|&it| (it, 0)).collect(), &both, patience);
            passes -= 1;
        }
        let silent = hosts.iter().filter(|it| answered.get(it).is_none());
        let each = [Message::RecoveryQuery { nonce: asked }, Message::WantCensus(asked)];
        survey(
            silent.clone().flat_map(|&it| [(it, 0), (it, 1)]).collect(),
            &each,
            (passes, timeout),
        );
        // A host gives its whole state in one answer only if it has no harm to tell of. An older one would be silent.
        let knows_harms =
            |host: &_| self.version(*host).is_some_and(|it| !VERSIONS_WITHOUT_HARMS.contains(&it));
        let others = Vec::from_iter(silent.copied().filter(knows_harms));
        let read = |_, message| match message {
            Message::Harms(nonce, harms) if nonce == asked && harms.len() <= Harm::LIST_MAX => {
                Some(harms)
            }
            _ => None,
        };
        self.2.extend(session.survey(&others, &Message::WantHarms(asked), passes, read));
    }

    pub fn harm_gaps(&self, session: &Session) -> Vec<String> {
        harm_gaps(session, &self.2)
    }

    pub fn slowdowns(&self, session: &Session) -> Vec<String> {
        slowdowns(session, &self.2)
    }

    pub fn disk_gap(&self, session: &Session) -> Option<String> {
        let names = session.history().some_names(&Vec::from_iter(self.1.iter().copied()));
        (!self.1.is_empty()).then(|| format!("a disk is failing on {names}"))
    }

    pub fn is_disk_failing(&self, host: HostId) -> bool {
        self.1.contains(&host)
    }

    pub fn version(&self, host: HostId) -> Option<&str> {
        self.0.get(&host).map(|it| it.version.as_str())
    }

    pub fn versions(&self) -> BTreeMap<String, Vec<HostId>> {
        let mut versions = BTreeMap::<_, Vec<_>>::new();
        for (host, census) in self.0.iter() {
            versions.entry(&census.version).or_default().push(host);
        }
        versions.into_iter().map(|(version, hosts)| (version.clone(), hosts)).collect()
    }

    fn rows(&self) -> impl Iterator<Item = (HostId, CensusRow)> {
        self.0.iter().flat_map(|(host, census)| census.rows.iter().map(move |&row| (host, row)))
    }

    pub fn detectors(&self) -> Vec<HostId> {
        Vec::from_iter(BTreeSet::from_iter(
            self.rows().filter(|it| it.1.detecting > 0).map(|it| it.0),
        ))
    }

    /// The hosts that run a server under a name that no service has.
    pub fn strays(&self) -> Vec<HostId> {
        let rows = self.rows().filter(|(_, row)| row.service.is_none() && row.running > 0);
        Vec::from_iter(BTreeSet::from_iter(rows.map(|it| it.0)))
    }

    /// Whether f+1 hosts say that the service still has a build for the retired engine.
    pub fn has_retired_engine(&self, session: &Session, service: &str) -> bool {
        let name = |row: &CensusRow| session.history().service_name(row.service?);
        let rows = self.rows().filter(|it| it.1.retired_engine && name(&it.1) == Some(service));
        BTreeSet::from_iter(rows.map(|it| it.0)).len() >= session.chain().committee().weak_quorum()
    }

    /// Returns `None` if the service has a harness, and no server runs under its name.
    pub fn servers(&self, session: &Session, service: &str) -> Option<Servers> {
        let (history, chain) = (session.history(), session.chain());
        let name = |row: &CensusRow| history.service_name(row.service?);
        let mut rows = Vec::from_iter(self.rows().filter(|it| name(&it.1) == Some(service)));
        for (_, row) in &mut rows {
            row.build.take_if(|build| chain.services().enrolled(service).all(|it| it.0 != *build));
        }
        // The word of f+1 hosts saves fetching the build to see what kind it is.
        let hosts =
            BTreeSet::from_iter(rows.iter().filter(|it| !it.1.retired_engine).map(|it| it.0));
        let is_server = hosts.len() >= chain.committee().weak_quorum();
        Some(Servers::sum(&rows)).filter(|it| is_server || it.counts.running > 0)
    }
}

fn read_census(message: Message, asked: u64) -> Option<Box<Census>> {
    let Message::Census(nonce, census) = message else { return None };
    (nonce == asked).then(|| bounded(census))
}

fn bounded(Census { version, rows }: Census) -> Box<Census> {
    Box::new(Census {
        version: printable(&version, limits::VERSION_BYTES_MAX),
        rows: rows[..rows.len().min(Census::ROWS_MAX)].to_vec(),
    })
}

impl Counts {
    /// No claim of one host can make up for another's unarmed server.
    fn add(&mut self, row: &CensusRow) {
        let enrolled = if row.build.is_some() { row.running } else { 0 };
        self.running += u64::from(row.running);
        self.armed += u64::from(row.armed.min(enrolled));
        self.detecting += u64::from(row.detecting.min(enrolled));
    }
}

impl Servers {
    /// `rows` must be in order of host.
    fn sum(rows: &[(HostId, CensusRow)]) -> Self {
        let (mut counts, mut builds) = (Counts::default(), BTreeMap::<_, BuildServers>::new());
        for (host, row) in rows.iter().filter(|it| it.1.running > 0) {
            let of_build = builds.entry(row.build).or_default();
            of_build.build = row.build;
            of_build.counts.add(row);
            counts.add(row);
            let note =
                |hosts: &mut Vec<_>| hosts.extend((hosts.last() != Some(host)).then_some(*host));
            note(&mut of_build.hosts);
            if row.armed < row.running || row.build.is_none() {
                note(&mut of_build.unarmed_hosts);
            }
        }
        let not_enrolled = builds.get(&None).map_or(0, |it| it.counts.running);
        Self { counts, not_enrolled, builds: builds.into_values().rev().collect() }
    }
}

/// Each reason why a service is not fully protected, even if every host is current.
pub(crate) fn gaps(name: &str, observe_only: bool, servers: Option<&Servers>) -> Vec<String> {
    let observed = format!("{name} is only observed, so no attack on it is stopped");
    let mut gaps = Vec::from_iter(observe_only.then_some(observed));
    if let Some(&Servers { counts: Counts { running, armed, detecting }, not_enrolled, .. }) =
        servers
    {
        let unarmed = running - armed - not_enrolled;
        let found = [
            (running == 0, "no running server".into()),
            (running > 0 && detecting == 0, "no detector".into()),
            (unarmed > 0 && !observe_only, format!("{unarmed} of {running} servers not armed")),
            (
                not_enrolled > 0,
                format!("{not_enrolled} of {running} servers on a build that is not enrolled"),
            ),
        ];
        gaps.extend(found.iter().filter(|it| it.0).map(|it| format!("{name} has {}", it.1)));
    }
    gaps
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::session_with_scripts;

    #[test]
    fn a_host_is_counted_whether_it_answers_both_questions_at_once_or_each_by_itself() {
        let mut session = session_with_scripts(|number| {
            move |_: &_, message| {
                let presence = Presence { ready: number % 2 == 0, ..Presence::default() };
                let census = Census { version: format!("{number}\n"), rows: Vec::new() };
                Some(match (message, number) {
                    (Message::WantState { nonce, .. }, ..2) => {
                        Message::State(nonce, presence, census)
                    }
                    (Message::RecoveryQuery { nonce }, 2..) => {
                        Message::Present { nonce, presence, unordered: Vec::new() }
                    }
                    (Message::WantCensus(nonce), 2..) => Message::Census(nonce, census),
                    _ => return None,
                })
            }
        });
        let (hosts, mut census, mut presences) =
            ([0, 1, 2, 3].map(HostId), FleetCensus::default(), ByHost::default());
        census.add_with_presence(&mut session, &hosts, limits::STATUS_PASSES, &mut presences);
        let found =
            hosts.map(|it| (presences.get(&it).unwrap().ready, census.version(it).unwrap()));
        assert_eq!(found, [(true, "0?"), (false, "1?"), (true, "2?"), (false, "3?")]);
    }

    #[test]
    fn a_liar_cannot_hide_the_unarmed_server_of_another_host() {
        let build = Some(BuildId(0));
        let honest =
            CensusRow { service: build, build, running: 1, detecting: 1, ..CensusRow::default() };
        let lie = CensusRow { armed: u16::MAX, ..honest };
        let servers = Servers::sum(&[(HostId(0), honest), (HostId(1), lie), (HostId(1), lie)]);
        assert_eq!(gaps("web", false, Some(&servers)), ["web has 1 of 3 servers not armed"]);
        assert_eq!(servers.builds[0].hosts, [HostId(0), HostId(1)]);
        assert_eq!(servers.builds[0].unarmed_hosts, [HostId(0)]);
    }
}
