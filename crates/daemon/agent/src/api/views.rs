//! The bodies of `/v1/status`, `/v1/log`, `/v1/confirmed`, `/v1/guarded` and `/metrics`.
//!
//! None of them ever includes a captured input. `docs/openapi.yaml` describes each field.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;

use cordon_host::committee::leaders;
use cordon_host::{LoggedBlock, NotReady, Waiting};
use cordon_ledger::{BuildId, Chain, Entry, Epoch, Height, HostId, LogIndex, Round, Signature};
use serde::Serialize;

use crate::files::overrides::{EntryBug, Guarded, Overrides};
use crate::limits::LOG_PAGE_ENTRIES;
use crate::locks::lock_mutex;
use crate::monitoring::stage_times::Stages;
use crate::servers::census::census;
use crate::servers::{self, ServerView};
use crate::shared::Agent;

#[derive(Serialize)]
pub(crate) struct StatusView {
    version: &'static str,
    host: HostId,
    /// Absent until the host's own log has the entry that enrols it.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    /// The address that the host's own log gives it.
    #[serde(skip_serializing_if = "Option::is_none")]
    address: Option<SocketAddr>,
    /// The last entry that changed the host's record, or 0.
    record_changed_at: LogIndex,
    ready: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    not_ready_because: Option<NotReady>,
    /// The number of entries in the log. `certificates` is the number of blocks.
    height: LogIndex,
    head: String,
    certificates: Height,
    /// The number of signatures that the host enforces and that are not in its log yet.
    unordered: usize,
    /// Whether work has waited some seconds for a log that is not growing.
    stalled: bool,
    epoch: Epoch,
    committee: Vec<HostId>,
    nominees: Vec<HostId>,
    rotation_stalled: bool,
    /// The hosts that keep the whole log.
    archivists: Vec<HostId>,
    /// Whether this host has every block from the first.
    whole_log: bool,
    /// Whether it still has sandboxes to start or stop in the background.
    warming: bool,
    services: Vec<String>,
    servers: Vec<ServerView>,
    #[serde(skip_serializing_if = "Overrides::is_empty")]
    overrides: Overrides,
    #[serde(skip_serializing_if = "Option::is_none")]
    ready_at_us: Option<u64>,
    #[serde(flatten)]
    member: Option<MemberStatus>,
}

/// The fields of the status that only a member gives.
#[derive(Serialize)]
struct MemberStatus {
    leader: HostId,
    leaders: Vec<HostId>,
    round: Round,
    pending: usize,
    paused: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    paused_because: Option<Waiting>,
}

pub(crate) fn status(agent: &Agent) -> StatusView {
    let protocol = lock_mutex(&agent.protocol);
    let (host, chain) = (protocol.host(), protocol.host().installed_chain());
    let committee: Vec<HostId> = chain.committee().hosts().collect();
    let status = host.local_status(agent.standing());
    let member = chain.committee().has(host.id()).then(|| {
        let round = status.round.unwrap_or_default();
        let leaders = leaders(chain, round).into_iter().map(|seat| committee[seat.index()]);
        let leaders: Vec<HostId> = leaders.collect();
        let (paused, paused_because) = (status.waiting.is_some(), status.waiting);
        MemberStatus {
            leader: leaders[0],
            leaders,
            round,
            pending: status.pending,
            paused,
            paused_because,
        }
    });
    StatusView {
        version: env!("CARGO_PKG_VERSION"),
        host: host.id(),
        name: chain.fleet().name(host.id()),
        address: chain.fleet().get(host.id()).map(|record| record.address()),
        record_changed_at: chain.fleet().changed_at(host.id()),
        ready: status.not_ready.is_none(),
        not_ready_because: status.not_ready,
        height: chain.last().0,
        head: chain.last().1.to_string(),
        certificates: chain.height(),
        unordered: status.unordered,
        stalled: status.presence.stalled,
        epoch: chain.committee().epoch(),
        committee,
        nominees: chain.nominees().iter().map(|nominee| nominee.host).collect(),
        rotation_stalled: chain.is_rotation_stalled(),
        archivists: chain.archivists().to_vec(),
        whole_log: host.has_whole_log(),
        warming: agent.warming.has_chores(),
        services: chain.services().iter().map(|(name, _)| name.to_owned()).collect(),
        servers: servers::views(agent),
        overrides: agent.guard.overrides(),
        ready_at_us: Some(agent.ready_at_us.load(SeqCst)).filter(|&at| at != 0),
        member,
    }
}

pub(crate) fn metrics(agent: &Agent) -> String {
    let tallies = agent.event_log.tallies();
    let (status, member, blocks) = {
        let protocol = lock_mutex(&agent.protocol);
        let (host, chain) = (protocol.host(), protocol.host().installed_chain());
        let blocks = tallies.into_iter().filter(|(_, tally)| tally.blocks > 0).filter_map(
            |(signature, tally)| Some((service_name(chain, signature)?, signature, tally.blocks)),
        );
        (
            host.local_status(agent.standing()),
            chain.committee().has(host.id()),
            blocks.collect::<Vec<_>>(),
        )
    };
    agent.metrics.signatures_observed.set(agent.guard.observed_signatures() as i64);
    agent.metrics.render(&status, member, &blocks, (&agent.guard.services(), &census(agent)))
}

#[derive(Serialize)]
pub(crate) struct LogPage {
    entries: Vec<EntryView>,
}

#[derive(Serialize)]
struct EntryView {
    index: LogIndex,
    hash: String,
    kind: &'static str,
    #[serde(flatten)]
    certification: Certification,
    /// A signature is usually enforced before it is logged, on its certificate of confirmation.
    enforced_at_us: u64,
    logged_at_us: u64,
    /// For a command: the operators who gave it.
    #[serde(skip_serializing_if = "Option::is_none")]
    operators: Option<Vec<String>>,
    #[serde(flatten)]
    signature: Option<SignatureEntry>,
}

/// Hosts may hold different certificates for one block, so only `certificate` and `epoch` are the same on all.
#[derive(Serialize)]
struct Certification {
    signers: Vec<HostId>,
    /// Given if the signers are those of a voucher from the term before.
    #[serde(skip_serializing_if = "Option::is_none")]
    signers_epoch: Option<Epoch>,
    certificate: Height,
    epoch: Epoch,
    round: Round,
}

impl Certification {
    fn of(logged: &LoggedBlock, entry: &Entry) -> Self {
        let (signers_epoch, signers) = logged.signers_of(entry);
        Self {
            signers,
            signers_epoch: Some(signers_epoch).filter(|&it| it != logged.epoch),
            certificate: logged.height,
            epoch: logged.epoch,
            round: logged.block.round,
        }
    }
}

#[derive(Serialize)]
struct SignatureEntry {
    service: String,
    build: BuildId,
    bug: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    reporters: Option<Vec<HostId>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    timeline: Option<Stages>,
}

/// Why a page of the log cannot be shown.
pub(crate) enum Missing {
    /// The host has pruned the entries before `first`. The archivists have the whole log.
    Pruned { first: LogIndex, archivists: Vec<HostId> },
    /// The first block of the page is damaged on the disk.
    Damaged,
}

/// A page of consecutive entries that begins at `from`. It is empty past the end of the log.
pub(crate) fn log(agent: &Agent, from: LogIndex) -> Result<LogPage, Missing> {
    // The engine appends each block to the store before it unlocks the protocol, so the store has
    // every block of this copy of the chain.
    let chain = lock_mutex(&agent.protocol).host().installed_chain().clone();
    let (from, mut entries) = (from.max(LogIndex(1)), Vec::new());
    if from > chain.last().0 {
        return Ok(LogPage { entries });
    }
    let mut next = agent.stored().block_of(from);
    while let Some(logged) = next.filter(|logged| logged.height <= chain.height()) {
        add_block(agent, &logged, from, &chain, &mut entries);
        let has_room = entries.len() < LOG_PAGE_ENTRIES;
        next = has_room.then(|| agent.stored().block(logged.height.next())).flatten();
    }
    if !entries.is_empty() {
        return Ok(LogPage { entries });
    }
    let first = agent.stored().first_entry(chain.height()).filter(|&first| first > from);
    let pruned = |first| Missing::Pruned { first, archivists: chain.archivists().to_vec() };
    Err(first.map_or(Missing::Damaged, pruned))
}

/// Appends to `entries` those entries of `logged` whose index is at least `from`.
fn add_block(
    agent: &Agent,
    logged: &LoggedBlock,
    from: LogIndex,
    chain: &Chain,
    entries: &mut Vec<EntryView>,
) {
    for (index, hash, entry) in
        logged.block.batch.hashed(logged.previous).filter(|entry| entry.0 >= from)
    {
        let signature = entry.signature().map(|signature| {
            let candidate = agent.stored().evidence(logged.height, signature);
            SignatureEntry {
                service: service_name(chain, signature).unwrap_or_default(),
                build: signature.build,
                bug: hex::encode(signature.bug),
                reporters: candidate.map(|candidate| candidate.reporters().collect()),
                timeline: lock_mutex(&agent.stage_times).of(signature, index),
            }
        });
        entries.push(EntryView {
            index,
            hash: hash.to_string(),
            kind: entry.kind(),
            certification: Certification::of(logged, entry),
            enforced_at_us: logged.enforced_at_us(index),
            logged_at_us: logged.logged_at_us,
            operators: entry.command().map(|signed| {
                lock_mutex(&agent.protocol).host().chain().fleet().operators().signers(signed)
            }),
            signature,
        });
    }
}

#[derive(Serialize)]
pub(crate) struct ConfirmedList {
    signatures: Vec<ConfirmedSignature>,
}

#[derive(Serialize)]
struct ConfirmedSignature {
    service: String,
    build: BuildId,
    bug: String,
    signers: Vec<HostId>,
    epoch: Epoch,
    enforced_at_us: Option<u64>,
    /// The host has the signature's voucher, and no certificate yet.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    voucher_only: bool,
}

/// The signatures that this host enforces, and that are not in its log yet.
pub(crate) fn confirmed(agent: &Agent) -> ConfirmedList {
    let protocol = lock_mutex(&agent.protocol);
    let (chain, confirmed) = (protocol.host().installed_chain(), protocol.host().confirmed());
    let stage_times = lock_mutex(&agent.stage_times);
    let signatures = confirmed.iter(chain).filter_map(|(signature, signers)| {
        Some(ConfirmedSignature {
            service: service_name(chain, signature)?,
            build: signature.build,
            bug: hex::encode(signature.bug),
            signers: signers.to_vec(),
            epoch: confirmed.epoch_of(signature)?,
            enforced_at_us: stage_times.enforced_at_us(signature),
            voucher_only: !confirmed.has(chain, signature),
        })
    });
    ConfirmedList { signatures: signatures.collect() }
}

/// This reads only the guard's table, because an override must work while the engine is stuck.
pub(crate) fn guarded(agent: &Agent) -> Guarded {
    let services = agent.guard.services();
    let builds = (0..).map(BuildId).map_while(|id| Some((id, services.build(id)?)));
    let entries = |(build, it): (BuildId, &cordon_ledger::Build)| {
        let bugs = it.ordered.iter().chain(it.revoked.iter());
        Vec::from_iter(bugs.map(|(&bug, &entry)| (entry, Signature { build, bug })))
    };
    let enforced = services.enforced().flat_map(entries).map(|it| it.0);
    let enforced =
        std::collections::BTreeSet::from_iter(enforced.chain(services.bars().map(|it| it.entry)));
    let is_guarded = |&(entry, _): &(LogIndex, Signature)| {
        enforced.contains(&entry) || !services.heirs(entry).is_disjoint(&enforced)
    };
    let guarded = Vec::from_iter(builds.flat_map(entries).filter(is_guarded));
    Guarded {
        services: services.iter().map(|(name, _)| name.to_owned()).collect(),
        entries: guarded.iter().map(|it| it.0).collect(),
        bugs: guarded.iter().filter_map(|it| EntryBug::new(&services, it.0, it.1)).collect(),
    }
}

fn service_name(chain: &Chain, signature: Signature) -> Option<String> {
    Some(chain.services().build(signature.build)?.module.name.clone())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cordon_ledger::{
        Abstentions, Batch, Block, BlockCommittee, Committee, Digest, Quorum, SeatHolder,
        SecretKey, Voucher, decode, encode,
    };
    use serde_json::json;

    use super::*;

    fn committee_of_one(epoch: Epoch, host: HostId) -> Committee {
        let member = SeatHolder { host, key: SecretKey::from_seed([0; 32]).public() };
        decode(&encode(&(epoch, vec![member]))).unwrap()
    }

    #[test]
    fn an_entry_has_one_epoch_whichever_certificate_a_host_holds() {
        let signature = Signature { build: BuildId(0), bug: [1; 16] };
        let shown = |abstentions: Option<Abstentions>| {
            let (entry, abstentions) = (Entry::Signature(signature), abstentions.map(Arc::new));
            let quorum = Quorum { signers: 1, seals: Vec::new(), abstentions };
            let committee = committee_of_one(Epoch(4), HostId(40)).into();
            let logged = LoggedBlock {
                height: Height(58),
                epoch: Epoch(4),
                previous: (LogIndex(0), Digest::default()),
                block: Block::new(Batch([entry.clone()].into()), Round(0), quorum),
                signers: vec![HostId(40)],
                logged_at_us: 0,
                enforced_before_us: Vec::new(),
                seats: Some(BlockCommittee { committee, successor: None }),
            };
            json!(Certification::of(&logged, &entry))
        };
        let voucher = Voucher {
            signature,
            epoch: Epoch(3),
            last_ordered: None,
            signers: 1,
            seals: Default::default(),
        };
        let outgoing = committee_of_one(Epoch(3), HostId(30));
        assert_eq!(
            shown(None),
            json!({"signers": [40], "certificate": 58, "epoch": 4, "round": 0})
        );
        assert_eq!(
            shown(Some(Abstentions { outgoing, vouchers: vec![(1, voucher)] })),
            json!({"signers": [30], "signers_epoch": 3, "certificate": 58, "epoch": 4, "round": 0})
        );
    }
}
