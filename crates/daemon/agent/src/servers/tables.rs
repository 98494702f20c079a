//! Keeps each service's arming table current, in its running servers and in a file.
//!
//! This is the one owner of what a table says. Its copies are never merged, but [put in order](cordon_native::Edition).
//!
//! The file arms a server that starts while the agent is down. It also tells a restarted agent what it
//! had published, whatever has become of its disk. It may outlast a reboot, so a revocation is synced
//! to it before any server is told.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::{fs, io};

use cordon_native::identity::Identity;
use cordon_native::link::{Detect, tables_path};
use cordon_native::{Edition, Table};
use rustix::fs::{FallocateFlags, fallocate};
use tokio::time::{Instant, timeout, timeout_at};

use crate::files::replace::replace_file;
use crate::guard::lanes::Lane;
use crate::guard::tolerance::tolerated;
use crate::locks::lock_mutex;
use crate::servers::election::{Election, after_crash, post};
use crate::servers::limits::{LIFT_WAIT_MAX, TABLE_SAVE_PAUSE, TABLE_SAVE_RETRY};
use crate::servers::{Server, can_replay, counts, libraries};
use crate::shared::Agent;
use crate::shared::builds::Builds;

/// The table for a server of this `program`, by what this host knows now. A file's table is for no program.
pub(super) fn current(agent: &Agent, service: &str, program: Option<Identity>) -> Table {
    decide(agent, service, program).0
}

/// Also returns whether the host lacks the head of a build that the program may be.
fn decide(agent: &Agent, service: &str, program: Option<Identity>) -> (Table, bool) {
    // Readiness is read first, so that a table that is not provisional has all that the host caught up on.
    let standing = agent.guard.standing_for(service, agent.standing());
    let mut table = agent.guard.arming_table(service);
    let Builds { heads, own, lacks_a_head, .. } = agent.builds(service, program);
    libraries::loans(agent, service).extend(&mut table);
    if !standing.may_block {
        table.certified.clear();
    }
    let bundles = Vec::from_iter(heads.iter().map(|it| &*it.1));
    let last = LazyCell::new(|| agent.servers.copies.latest(service));
    let lacks_head = lacks_a_head && own.is_none();
    // A missing head casts no doubt on what the log says.
    table.tolerated = match lacks_head {
        true => last.tolerated.clone(),
        false => (!bundles.is_empty()).then(|| tolerated(&bundles)),
    };
    table.provisional =
        !standing.has_log() || !standing.may_block || (lacks_head && table.tolerated.is_none());
    let mut table = if table.provisional { table.after(&last) } else { table };
    // A list that was made while the host caught up may lack some builds' faults, so its file must not pass for complete.
    table.provisional |= lacks_head && program.is_none() && last.provisional;
    (table, lacks_head)
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Changes {
    All,
    /// Those that may change a table.
    OfTables,
    /// Of those, new signatures are left out unless the host [may run a server](may_run_a_server). A lift always comes with a [review](super::Servers::review).
    Urgent,
}

/// Calls `update` now, and after each of these changes that may concern a table.
pub(super) async fn follow<F: Future<Output = ()>>(
    agent: &Agent,
    changes: Changes,
    mut update: impl FnMut() -> F,
) {
    let guard = &agent.guard;
    let mut guard = if changes == Changes::All { guard.changes() } else { guard.table_changes() };
    let mut others = agent.servers.reviews();
    loop {
        guard.mark_unchanged();
        others.mark_unchanged();
        update().await;
        tokio::select! {
            _ = guard.changed(), if changes != Changes::Urgent || may_run_a_server(agent) => {}
            _ = others.changed() => {}
        }
    }
}

/// Whether a server has connected, or some service is enrolled as one.
fn may_run_a_server(agent: &Agent) -> bool {
    let is_server = |name: &str| agent.program(name).is_some_and(|it| it.takes_transcripts());
    agent.servers.has_seen_one.load(SeqCst)
        || agent.programs.has_heads()
        || agent.guard.services().iter().any(|(name, _)| is_server(name))
}

/// Sends each server its table whenever that changes, until the process ends.
pub(crate) async fn keep_publishing(agent: Arc<Agent>) {
    // It lasts until the files are current again, so a disk that hangs costs only one wait.
    let deadline = Mutex::new(None);
    follow(&agent, Changes::All, || async {
        counts::record_early(&agent);
        let mut saves = agent.servers.saves.subscribe();
        let until = lock_mutex(&deadline).unwrap_or_else(|| Instant::now() + LIFT_WAIT_MAX);
        loop {
            let may_wait = Instant::now() < until;
            let has_unsaved = publish(&agent, may_wait);
            *lock_mutex(&deadline) = has_unsaved.then_some(until);
            if !has_unsaved || !may_wait {
                break;
            }
            timeout_at(until, saves.changed()).await.ok();
        }
    })
    .await
}

/// Returns whether some table lifts more than its file does. If so, and `may_wait`, it sends nothing.
fn publish(agent: &Agent, may_wait: bool) -> bool {
    let linked = || lock_mutex(&agent.servers.linked);
    let kind = |server: &Server| (server.group.service.clone(), server.program);
    let kinds: BTreeSet<_> = linked().values().map(kind).collect();
    let (mut posts, mut cannot_replay) = (BTreeMap::new(), BTreeSet::new());
    for kind @ (name, program) in &kinds {
        agent.note_use(name);
        let build = agent.builds(name, Some(*program)).own;
        posts.insert(kind.clone(), post(name, build));
        cannot_replay.extend((!can_replay(agent, name, build)).then(|| post(name, build)));
    }
    let (copies, serial) = (&agent.servers.copies, agent.servers.copies.next_serial());
    let table_of = |kind: (String, _)| {
        let (table, lacks_head) = decide(agent, &kind.0, Some(kind.1));
        (kind, (Arc::new(Edition { serial, table }), lacks_head))
    };
    let tables: BTreeMap<_, _> = kinds.into_iter().map(table_of).collect();
    let has_unsaved = tables.iter().any(|((service, _), (edition, _))| {
        copies.saved.get(service).is_some_and(|saved| edition.table.lifts_more_than(&saved.table))
    });
    if has_unsaved && may_wait {
        return true;
    }

    let linked = linked();
    let is_eligible = |server: &&Server| {
        let table = tables.get(&kind(server));
        server.detect == Detect::IfChosen
            && !server.is_paused
            && table.is_some_and(|it| it.0.table.tolerated.is_some())
    };
    let eligible = || linked.values().filter(is_eligible);
    let mut election = lock_mutex(&agent.servers.election);
    election.cannot_replay = cannot_replay;
    let is_chosen = |election: &Election, server: &Server| {
        let post = &posts[&kind(server)];
        let rivals = eligible().filter(|other| {
            Arc::ptr_eq(&other.group, &server.group) && posts[&kind(other)] == *post
        });
        election.is_chosen(post) && rivals.map(|other| other.lot).min() == Some(server.lot)
    };
    // Of the servers that have crashed and do not detect anyway, one stands for each post.
    let crashed = BTreeMap::from_iter(
        (lock_mutex(&agent.servers.warnings).servers(&linked).into_iter())
            .filter(|id| is_eligible(&&linked[id]) && !is_chosen(&election, &linked[id]))
            .map(|id| (after_crash(&posts[&kind(&linked[&id])]), id)),
    );
    let standing_for = eligible().map(|server| posts[&kind(server)].clone());
    if election.stand(standing_for.chain(crashed.keys().cloned()).collect()) {
        agent.waker.wake().ok();
    }
    for (id, server) in linked.iter() {
        let Some((edition, lacks_head)) = tables.get(&kind(server)) else { continue };
        let is_warned = crashed.iter().any(|it| it.1 == id && election.is_chosen(it.0));
        let chosen = is_warned || is_chosen(&election, server);
        let mut edition = edition.clone();
        // A starting server waits for its build's own tolerated faults.
        if *lacks_head && server.armed.is_none() {
            Arc::make_mut(&mut edition).table.provisional = true;
        }
        server.outbox.send_if_modified(|sent| {
            let is_news =
                sent.as_ref().is_none_or(|it| (&it.0.table, it.1) != (&edition.table, chosen));
            *sent = Some((edition, chosen));
            is_news
        });
    }
    has_unsaved
}

/// Keeps two jobs [`TABLE_SAVE_PAUSE`] apart. No timer runs unless the second is due sooner.
#[derive(Default)]
pub(super) struct Pause(Mutex<Option<Instant>>);

impl Pause {
    pub fn begin(&self) {
        *lock_mutex(&self.0) = Some(Instant::now() + TABLE_SAVE_PAUSE);
    }

    pub async fn wait(&self) {
        let ends = lock_mutex(&self.0).filter(|&it| Instant::now() < it);
        if let Some(ends) = ends {
            tokio::time::sleep_until(ends).await;
        }
    }
}

/// Rewrites each file whose table has changed, until the process ends.
pub(crate) async fn keep_saving(agent: Arc<Agent>) {
    let (lane, pause) = (Lane::new(1), Pause::default());
    let save_all = || async {
        pause.wait().await;
        let mut has_warned = false;
        loop {
            let shared = agent.clone();
            let Some(Err(error)) = lane.turn().await.run(move || save(&shared)).await else {
                break;
            };
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(%error, "cannot save the tables for servers that start without an agent");
            }
            tokio::time::sleep(TABLE_SAVE_RETRY).await;
        }
        pause.begin();
    };
    follow(&agent, Changes::OfTables, || async {
        let is_saved = |service: &String| agent.servers.copies.is_saved(&agent, service);
        if !services_to_save(&agent).iter().all(is_saved) {
            let delay = agent.servers.save_delay_max.mul_f32(rand::random());
            timeout(delay, until_urgent(&agent)).await.ok();
            save_all().await;
        }
    })
    .await
}

/// Returns once a server has been linked, or some table's file lacks anything but new signatures.
async fn until_urgent(agent: &Agent) {
    let is_urgent = |service: &String| {
        let copies = &agent.servers.copies;
        let saved = copies.saved.get(service);
        !copies.is_saved(agent, service)
            && !awaits_log(agent, service)
            && saved.is_none_or(|saved| !current(agent, service, None).only_adds_to(&saved.table))
    };
    let mut reviews = agent.servers.reviews();
    while !agent.servers.has_seen_one.load(SeqCst) && !services_to_save(agent).iter().any(is_urgent)
    {
        reviews.changed().await.ok();
    }
}

/// Whether nothing that the service's file blocks can be lifted until the host has caught up. Making a table
/// before then would only delay that.
pub(super) fn awaits_log(agent: &Agent, service: &str) -> bool {
    let is_plain =
        |it: &Table| it.tolerated.is_some() && it.overridden.is_none() && !it.switched_off;
    !agent.standing().has_log()
        && agent.guard.overrides().is_empty()
        && agent.servers.copies.unsaved.get(service).is_none()
        && agent.servers.copies.saved.get(service).is_some_and(|it| is_plain(&it.table))
}

/// The services that have the head of a native build here, or had one.
fn services_to_save(agent: &Agent) -> BTreeSet<String> {
    let mut names = BTreeSet::from_iter(agent.servers.copies.saved.services());
    let is_native = |name: &&str| {
        agent.guard.active_build(name).is_some_and(|it| agent.programs.head(it.module).is_some())
    };
    names.extend(
        agent.guard.services().iter().map(|(name, _)| name).filter(is_native).map(Into::into),
    );
    names
}

/// Tries every service, even if one fails.
pub(crate) fn save(agent: &Agent) -> io::Result<()> {
    let _alone = lock_mutex(&agent.servers.saving);
    let outcomes =
        Vec::from_iter(services_to_save(agent).into_iter().map(|it| save_one(agent, it)));
    outcomes.into_iter().collect()
}

fn save_one(agent: &Agent, service: String) -> io::Result<()> {
    let copies = &agent.servers.copies;
    let version = copies.version(agent, &service);
    if copies.saved.is_checked(&service, &version) {
        return Ok(());
    }
    let edition = copies.issue(|| current(agent, &service, None));
    let (saved, table) = (copies.saved.get(&service), &edition.table);
    let folder = tables_path(&agent.config.api);
    let file = folder.join(&service);
    if saved.as_ref().is_some_and(|it| it.table == *table) && file.exists() {
        copies.saved.set_checked(&service, version);
        return Ok(());
    }
    let written = write(&folder, &service, &edition, true);
    written.or_else(|error| overwrite(&file, &edition).or(Err(error))).inspect_err(|_| {
        // No table is better than one that blocks what is revoked.
        let cut = |it: &Edition| Edition { table: it.table.clone().without_lifts_of(table), ..*it };
        if let Some(saved) = saved.filter(|saved| table.lifts_more_than(&saved.table))
            && overwrite(&file, &cut(&saved)).is_err()
        {
            fs::remove_file(&file).and_then(|()| fs::File::open(&folder)?.sync_all()).ok();
        }
    })?;
    copies.saved.set(service.clone(), edition.clone());
    copies.saved.set_checked(&service, version.after_saving(&edition));
    agent.servers.saves.send_replace(());
    Ok(())
}

/// Writes a table in the blocks that its file has, which a full disk allows. One that does not fit changes nothing.
fn overwrite(path: &Path, table: &Edition) -> io::Result<()> {
    let (file, bytes) = (fs::File::options().write(true).open(path)?, table.encode());
    if bytes.len() as u64 > file.metadata()?.len() {
        fallocate(&file, FallocateFlags::KEEP_SIZE, 0, bytes.len() as u64)?;
    }
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()
}

pub(super) fn write(folder: &Path, service: &str, table: &Edition, sync: bool) -> io::Result<()> {
    // Whatever the umask, those who may use the socket must not be able to replace a table.
    // Even a `mkdir` that fails locks the parent folder, which a machine's hosts may share.
    if !fs::metadata(folder).is_ok_and(|it| it.is_dir() && it.mode() & 0o7777 == 0o755) {
        fs::create_dir_all(folder)?;
        fs::set_permissions(folder, fs::Permissions::from_mode(0o755))?;
    }
    replace_file(&folder.join(service), &table.encode(), 0o644, sync)
}
