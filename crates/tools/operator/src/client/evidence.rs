//! Fetches the evidence behind signatures: their candidates, and the modules to replay them in.
//!
//! A *holder* is a host that should have a candidate. Silence from a holder has two causes that
//! need opposite responses, so candidates are fetched in two phases. The *sweep* assumes that the
//! holder is dead or lying, and asks more holders at once. What the sweep misses goes to
//! [`Retries`], which assumes that the link is congested, and asks for less at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use cordon_agent::setup::module_path;
use cordon_fetch::Download;
use cordon_host::{Copies, Message, Testimony, transfer};
use cordon_ledger::{
    BugId, BuildId, Candidate, Chain, Digest, HostId, LogIndex, Module, Signature,
};
use cordon_sandbox::Program;
use rand::seq::SliceRandom;

use crate::client::retries::Retries;
use crate::client::session::Session;
use crate::{file, limits};

/// The sweep's state for one candidate.
struct Wanted {
    holders: VecDeque<HostId>,
    requests: usize,
    due: Instant,
}

/// Fetches a candidate for each signature, in both phases. Holders may lie, so `accept` must check
/// each candidate, and returns whether it is valid. A signature that is not in the log yet comes
/// with an index beyond the log's end.
pub(crate) fn fetch_candidates(
    session: &mut Session,
    entries: impl IntoIterator<Item = (Signature, LogIndex)>,
    mut accept: impl FnMut(Candidate) -> bool,
) {
    let began = Instant::now();
    let missing = sweep_for_candidates(session, entries, &mut accept);
    let mut retries = Retries::new(missing, began.elapsed(), 2 * session.reply_timeout());
    while let Some((requests, until)) = retries.advance(began.elapsed()) {
        for (holder, signature) in requests {
            session.send([holder], Message::WantEvidence(signature));
        }
        if let Some((from, candidate)) = receive_candidate(session, began + until)
            && let signature = candidate.signature
            && retries.wants(signature)
            && accept(candidate)
        {
            retries.on_accepted(from, signature, began.elapsed());
        }
    }
}

/// The first phase of [`fetch_candidates`], which is enough for a caller that will try again later.
/// Returns the signatures whose candidates did not arrive, each with its holders.
pub(crate) fn sweep_for_candidates(
    session: &mut Session,
    entries: impl IntoIterator<Item = (Signature, LogIndex)>,
    mut accept: impl FnMut(Candidate) -> bool,
) -> Vec<(Signature, VecDeque<HostId>)> {
    let (mut entries, mut wanted) = (entries.into_iter(), BTreeMap::new());
    let (mut helpful, mut missing) = (BTreeSet::new(), Vec::new());
    loop {
        for (signature, index) in entries.by_ref().take(limits::SWEEP_CANDIDATES - wanted.len()) {
            let holders = holders_of(session, signature, index, &helpful);
            wanted.insert(signature, Wanted { holders, requests: 0, due: Instant::now() });
        }
        let now = Instant::now();
        for (&signature, want) in wanted.iter_mut().filter(|(_, want)| want.due <= now) {
            // One holder is asked at first, and twice as many after each timeout.
            for _ in 0..(1 + want.requests).min(limits::SWEEP_HOLDERS_MAX) {
                session.send([want.holders[0]], Message::WantEvidence(signature));
                want.holders.rotate_left(1);
                want.requests += 1;
            }
            want.due = now + session.reply_timeout();
        }
        let Some(due) = wanted.values().map(|want| want.due).min() else { return missing };
        if let Some((from, candidate)) = receive_candidate(session, due) {
            let signature = candidate.signature;
            if wanted.contains_key(&signature) && accept(candidate) {
                wanted.remove(&signature);
                helpful.insert(from);
            }
        }
        let now = Instant::now();
        let has_failed = |_: &Signature, want: &mut Wanted| {
            want.due <= now
                && want.requests
                    >= limits::SWEEP_REQUESTS_PER_HOLDER
                        * want.holders.len().max(limits::SWEEP_HOLDERS_MAX)
        };
        missing.extend(wanted.extract_if(.., has_failed).map(|(it, want)| (it, want.holders)));
    }
}

/// Of rival copies, this takes the best supported.
fn receive_candidate(session: &mut Session, until: Instant) -> Option<(HostId, Candidate)> {
    let (from, message) = session.receive(until)?;
    Some((from, message.into_copies()?.first()?.clone()))
}

/// The hosts to ask for a candidate, in order: the entry's committee and the current one, starting
/// with members that have been `helpful`, and then the signature's evidence replicas.
fn holders_of(
    session: &Session,
    signature: Signature,
    index: LogIndex,
    helpful: &BTreeSet<HostId>,
) -> VecDeque<HostId> {
    let then = session.history().entry(index).into_iter().flat_map(|(b, _)| b.committee.hosts());
    let mut holders = Vec::from_iter(then.chain(session.members()).collect::<BTreeSet<_>>());
    holders.shuffle(&mut rand::rng());
    holders.sort_by_key(|holder| !helpful.contains(holder));
    holders.extend(session.chain().evidence_replicas(signature));
    holders.into()
}

/// What each holder of a signature's evidence says that it has.
pub(crate) fn fetch_every_copy(
    session: &mut Session,
    signature: Signature,
) -> BTreeMap<HostId, Copies> {
    let Some(index) = session.chain().services().ordered_at(signature) else {
        return BTreeMap::new();
    };
    let mut holders = BTreeSet::from_iter(holders_of(session, signature, index, &BTreeSet::new()));
    holders.extend(session.chain().outgoing().hosts());
    holders.retain(|&host| session.chain().fleet().has(host));
    fetch_copies_from(session, &Vec::from_iter(holders), signature)
}

pub(crate) fn fetch_copies_from(
    session: &mut Session,
    holders: &[HostId],
    signature: Signature,
) -> BTreeMap<HostId, Copies> {
    let chain = session.chain().clone();
    let read = |_, message: Message| {
        message.into_copies().filter(|it| it.signature(&chain) == Some(signature))
    };
    session.survey(holders, &Message::WantEvidence(signature), limits::THOROUGH_PASSES, read)
}

/// Whether one of these copies is surely true, though none can be replayed.
pub(crate) fn has_true_copy(
    chain: &Chain,
    mut testimony: Testimony,
    all: &BTreeMap<HostId, Copies>,
) -> bool {
    all.iter().for_each(|(&host, copies)| testimony.add(chain, host, copies));
    testimony.has_true_copy(chain)
}

/// Whether `input` may be evidence for `bug`. On a build of the retired engine, only its reports can be checked.
pub(crate) fn may_prove(program: &Program, input: &[u8], bug: BugId) -> bool {
    program.is_retired() || program.backs(input, bug).unwrap_or(false)
}

/// Loads the sandboxed copy of a build, to replay inputs on this machine.
pub(crate) fn load_program(session: &mut Session, build: BuildId) -> Result<Program> {
    let path = module_file(session, build)?;
    Ok(Program::load(&path, &session.config().cache.join("code"))?)
}

/// Loads the sandboxed copy of each of `builds`, once however often it is listed.
pub(crate) fn load_programs(
    session: &mut Session,
    builds: impl IntoIterator<Item = BuildId>,
) -> Result<BTreeMap<BuildId, Program>> {
    let load = |build| Ok((build, load_program(session, build)?));
    BTreeSet::from_iter(builds).into_iter().map(load).collect()
}

/// Returns the path of a build's module. If no local folder has it, it is first fetched into the
/// cache. Hosts may be silent for a moment, so they are asked again for some seconds.
fn module_file(session: &mut Session, build: BuildId) -> Result<PathBuf> {
    let deadline = Instant::now() + limits::RETRY_TIMEOUT;
    loop {
        match try_module_file(session, build) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(session.reply_timeout()),
            outcome => return outcome,
        }
    }
}

pub(crate) fn read_module(session: &mut Session, build: BuildId) -> Result<Vec<u8>> {
    file::read(&module_file(session, build)?)
}

/// Like [`module_file`], for a caller that will try again later.
pub(crate) fn try_module_file(session: &mut Session, build: BuildId) -> Result<PathBuf> {
    let module = session.chain().services().build(build).context("no such build")?.module.clone();
    let is_whole = |path: &PathBuf| {
        std::fs::read(path).is_ok_and(|bytes| Digest::of_bytes(&bytes) == module.digest)
    };
    let cached = module_path(&session.config().cache, module.digest);
    let paths = session.config().modules.iter().map(|folder| module_path(folder, module.digest));
    if let Some(path) = paths.chain([cached.clone()]).find(is_whole) {
        return Ok(path);
    }
    let mut sources = session.random_hosts(limits::MODULE_SOURCES);
    sources.extend(session.members());
    let running = session.query_presence(&sources, limits::QUICK_PASSES).into_keys();
    if let Some(bytes) = fetch_module(session, &module, running.collect()) {
        return file::replace(&cached, &bytes).map(|()| cached);
    }
    bail!("no host that answers has the module of {}; put it at {}", module.name, cached.display())
}

/// Gives up once no chunk has arrived for as long as it takes to try every source.
fn fetch_module(session: &mut Session, module: &Module, sources: Vec<HostId>) -> Option<Bytes> {
    let sources = Vec::from_iter(sources.into_iter().map(|host| (host, u32::MAX)));
    let patience = session.reply_timeout() * (limits::REQUESTS_PER_CHUNK * sources.len()) as u32;
    let mut download = Download::new(module.clone(), session.chain().fleet().genesis().round_trip);
    let (began, mut progressed) = (Instant::now(), Instant::now());
    while download.extent() < module.chunks() && progressed.elapsed() < patience {
        let now = began.elapsed();
        for (source, part) in download.advance(now, &sources) {
            session.send([source], Message::want_part(module.digest, part));
        }
        match session.receive(began + download.next_tick(now)) {
            Some((from, Message::Transfer(transfer::Message::ModuleHashes(_, hashes)))) => {
                download.on_hashes(began.elapsed(), from, hashes)
            }
            Some((from, Message::Module { offset, bytes, .. })) => {
                let is_new = download.on_chunk(began.elapsed(), from, offset, bytes);
                progressed = if is_new { Instant::now() } else { progressed };
            }
            _ => {}
        }
    }
    download.assemble()
}
