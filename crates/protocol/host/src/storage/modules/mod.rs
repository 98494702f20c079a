//! Gets the modules that this host needs as soon as the log names them, long before an outbreak.
//!
//! It loads every live module that its disk has, and gives it up once it has long had no need of it. It fetches those that it [needs](Need), a few at a time. Its own
//! services come first, and of those the start of each file, which is all that arming a server takes. Of every
//! other module it fetches only that head, so that a service's first server is armed even if the host is then cut off.
//!
//! This is the one owner of which modules are loaded: the shell loads and unloads only when it is told
//! to. A module is never unloaded while it is being loaded, so the two cannot cross.

mod needs;
mod relay;
mod streams;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cordon_ledger::{BuildId, Context, Digest, HostId, Module, Time};
use rand::rngs::StdRng;

use crate::interface::{Action, Message, Need, Query, transfer};
use crate::limits::{
    CHUNK_BYTES, MODULE_BYTES_PER_DOWNLOAD, MODULE_DOWNLOADS_MAX, MODULE_HEAD_DOWNLOADS_MAX,
    PROPOSED_MODULE_FOR, SPARE_MODULE_KEPT, SPARE_MODULES_REVIEWED_EVERY, UNLOADABLE_MODULE_FOR,
};
use needs::Needs;
use relay::Relay;

/// A module that is wanted, and is not loaded or has yet to be vetted.
struct Wanted {
    module: Module,
    /// Who proposed the module and when, as long as no entry of the log names it.
    proposed: Option<(HostId, Time)>,
    stage: Stage,
    /// It is kept while the shell loads the module, so that the neighbours are still served.
    relay: Option<Relay>,
    /// How often a fetched copy has failed to load.
    failures: u32,
    /// Whether it was asked for by itself, whatever this host needs of its service.
    is_asked_for: bool,
    /// Whether the shell has its head, which is the part that arms servers.
    has_head: bool,
}

/// The order in which modules are fetched.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// The committee is waiting to vote on it.
    Proposed,
    /// A server of this host may be waiting to be armed.
    OwnHead,
    Own,
    /// The host needs no more of it than the head.
    Head,
    Witness,
    Other,
}

impl Wanted {
    fn new(module: &Module, proposed: Option<(HostId, Time)>) -> Self {
        Self {
            module: module.clone(),
            proposed,
            stage: Stage::Looking,
            relay: None,
            failures: 0,
            is_asked_for: false,
            has_head: false,
        }
    }

    /// It has none if it need not be fetched.
    fn turn(&self, needs: &Needs) -> Option<Turn> {
        match needs.of(&self.module.name) {
            _ if self.proposed.is_some() => Some(Turn::Proposed),
            Some(Need::Own) => Some(if self.has_head { Turn::Own } else { Turn::OwnHead }),
            Some(Need::Witness) => Some(Turn::Witness),
            Some(Need::Reserve) => Some(Turn::Other),
            None if self.is_asked_for => Some(Turn::Other),
            None => (!self.has_head).then_some(Turn::Head),
        }
    }

    fn show_head(&mut self, needs: &Needs, out: &mut Vec<Action>) {
        if matches!(self.turn(needs), Some(Turn::OwnHead | Turn::Head))
            && let Some(chunks) = self.relay.as_mut().and_then(Relay::longer_prefix)
        {
            out.push(Action::LoadHead { module: self.module.clone(), chunks });
        }
    }
}

#[derive(PartialEq)]
enum Stage {
    /// The shell is looking for the module on the disk.
    Looking,
    Fetching,
    /// The shell is loading what was fetched.
    Fetched,
}

#[derive(Default)]
pub(crate) struct Modules {
    /// Each is marked with whether it was vetted, as a member must do before it votes to enrol it.
    loaded: BTreeMap<Digest, bool>,
    /// The loads that the shell has yet to answer, marked in the same way.
    loading: BTreeMap<Digest, bool>,
    wanted: BTreeMap<Digest, Wanted>,
    /// The live modules that are not on the disk, and of which this host has the head and needs no more.
    absent: BTreeMap<Digest, Module>,
    needs: Needs,
    /// The services that the host needs, and of which it lacks some live build. Every turn asks about those, and
    /// looking through hundreds of builds would take longer than the rest of the turn.
    incomplete: BTreeSet<String>,
    /// Since when each loaded, live module has been of no use, and when that was last looked at.
    spare_since: BTreeMap<Digest, Time>,
    spares_reviewed: Time,
    /// The downloads whose turn it is. It is `None` if they must be chosen again at once.
    running: Option<Vec<Digest>>,
    /// Whether the host has had every module that it needs at some time since it caught up.
    pub has_had_all: bool,
}

impl Modules {
    pub fn has(&self, digest: Digest) -> bool {
        self.loaded.contains_key(&digest)
    }

    /// Whether the module has passed a member's checks, and is synced to the disk.
    pub fn is_vetted(&self, digest: Digest) -> bool {
        self.loaded.get(&digest) == Some(&true)
    }

    pub fn needs(&self) -> &Arc<BTreeMap<String, Need>> {
        &self.needs.by_service
    }

    /// Whether the host has every live module that it needs.
    pub fn has_all(&self) -> bool {
        self.incomplete.is_empty()
    }

    /// Whether each service that the host needs has a [build in use](Self::build_in_use).
    pub fn can_use_all(&self, cx: Context) -> bool {
        self.incomplete.iter().all(|name| self.build_in_use(cx, name).is_some())
    }

    fn find_incomplete(&mut self, cx: Context) {
        let lacking =
            live(cx).filter(|it| !self.has(it.digest) && self.needs.of(&it.name).is_some());
        self.incomplete = lacking.map(|it| it.name.clone()).collect();
    }

    pub fn wants_any(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// The modules that are loaded or wanted, whether or not they are live.
    pub fn in_use(&self) -> BTreeSet<Digest> {
        self.loaded.keys().chain(self.wanted.keys()).chain(self.loading.keys()).copied().collect()
    }

    /// Whether this host's own servers or callers use the service.
    pub fn set_used(&mut self, service: String, is_used: bool) {
        self.needs.set_used(service, is_used);
    }

    /// Unloads the live modules that the host has long had no need of, unless they are `still_needed`. The shell may
    /// then delete them, so their heads are fetched again.
    pub fn release_spares(
        &mut self,
        cx: Context,
        still_needed: impl Fn(Digest) -> bool,
        out: &mut Vec<Action>,
    ) {
        if cx.now < self.spares_reviewed + SPARE_MODULES_REVIEWED_EVERY {
            return;
        }
        self.spares_reviewed = cx.now;
        let spare = live(cx).filter(|it| {
            self.needs.of(&it.name).is_none()
                && self.has(it.digest)
                && !(self.wanted.contains_key(&it.digest) || still_needed(it.digest))
        });
        let since = |it: &Module| self.spare_since.get(&it.digest).copied().unwrap_or(cx.now);
        let spare = Vec::from_iter(spare.map(|it| (it, since(it))));
        self.spare_since = spare.iter().map(|it| (it.0.digest, it.1)).collect();
        for (module, _) in spare.into_iter().filter(|it| cx.now >= it.1 + SPARE_MODULE_KEPT) {
            self.loaded.remove(&module.digest);
            out.push(Action::UnloadModule(module.digest));
            let relay = Some(Relay::new(cx, module.clone(), cx.now));
            let wanted = Wanted { stage: Stage::Fetching, relay, ..Wanted::new(module, None) };
            self.wanted.insert(module.digest, wanted);
            self.running = None;
        }
    }

    /// Call this after every input. It begins to fetch the modules that have come to be needed.
    pub fn follow_needs(&mut self, cx: Context, out: &mut Vec<Action>) {
        if self.needs.review(cx) {
            self.find_incomplete(cx);
            let is_needed = |_: &Digest, it: &mut Module| self.needs.of(&it.name).is_some();
            for (_, module) in Vec::from_iter(self.absent.extract_if(.., is_needed)) {
                self.look_for(&module, None, out);
            }
            // A module that arrived before its service was used may take long to save and load.
            for wanted in self.wanted.values_mut().filter(|it| it.stage == Stage::Fetched) {
                wanted.show_head(&self.needs, out);
            }
            self.running = None;
        }
    }

    /// Call this after every input, once the host has caught up.
    pub fn on_ready(&mut self) {
        self.has_had_all |= self.has_all();
    }

    /// The build on which to check the service's requests. There is none until the host has all its builds. One
    /// that is added later is awaited only once it has a signature, or an upgrade would make the whole fleet unready.
    pub fn build_in_use(&self, cx: Context, service: &str) -> Option<BuildId> {
        let services = cx.chain.services();
        self.newest(cx, service, |it| services.build(it).is_some_and(|it| !it.ordered.is_empty()))
    }

    /// Like [`Self::build_in_use`], but an older build will do while it blocks every bug under an earlier name.
    /// This is slow for a host that lacks a build.
    pub fn build_for_checks(&self, cx: Context, service: &str) -> Option<BuildId> {
        self.newest(cx, service, |it| cx.chain.services().has_own_bug(it))
    }

    fn newest(
        &self,
        cx: Context,
        service: &str,
        is_needed: impl Fn(BuildId) -> bool,
    ) -> Option<BuildId> {
        let builds = || cx.chain.services().enrolled(service);
        let mut lacking = builds().filter(|(_, it)| !self.has(it.module.digest));
        let (newest, _) = builds().find(|(_, it)| self.has(it.module.digest))?;
        lacking.all(|(id, _)| self.has_had_all && !is_needed(id)).then_some(newest)
    }

    /// Whether each live module is loaded, or is known not to be on the disk.
    pub fn has_looked_for_all(&self, cx: Context) -> bool {
        let is_missing =
            |digest| self.wanted.get(&digest).is_some_and(|it| !matches!(it.stage, Stage::Looking));
        live(cx).all(|module| {
            self.has(module.digest)
                || is_missing(module.digest)
                || self.absent.contains_key(&module.digest)
        })
    }

    /// Wants the module of every live build, and gives up the others unless they are `still_needed`.
    pub fn follow_log(
        &mut self,
        cx: Context,
        still_needed: impl Fn(Digest) -> bool,
        out: &mut Vec<Action>,
    ) {
        let live_digests = BTreeSet::from_iter(live(cx).map(|module| module.digest));
        let keeps = |digest| live_digests.contains(&digest) || still_needed(digest);
        self.absent.retain(|digest, _| live_digests.contains(digest));
        self.wanted.retain(|&digest, wanted| wanted.proposed.is_some() || keeps(digest));
        let retired = self.loaded.extract_if(.., |&digest, _| !keeps(digest));
        let idle = retired.filter(|(digest, _)| !self.loading.contains_key(digest));
        out.extend(idle.map(|(digest, _)| Action::UnloadModule(digest)));
        self.needs.on_services_changed();
        self.follow_needs(cx, out);
        for module in live(cx) {
            if !self.absent.contains_key(&module.digest) {
                self.look_for(module, None, out);
            }
        }
    }

    /// Has the shell load `module`, which is fetched if that fails. For a module that is not
    /// enrolled yet, `proposed` says who offers it, and when. It is then vetted too.
    pub fn want(
        &mut self,
        module: &Module,
        proposed: Option<(HostId, Time)>,
        out: &mut Vec<Action>,
    ) {
        self.absent.remove(&module.digest);
        self.look_for(module, proposed, out);
        self.wanted.entry(module.digest).and_modify(|it| it.is_asked_for = true);
        self.running = None;
    }

    /// Like [`Self::want`], but a module that the disk lacks is fetched only if this host needs its service.
    fn look_for(
        &mut self,
        module: &Module,
        proposed: Option<(HostId, Time)>,
        out: &mut Vec<Action>,
    ) {
        let digest = module.digest;
        if self.is_vetted(digest) || (self.has(digest) && proposed.is_none()) {
            return;
        }
        if let Some(wanted) = self.wanted.get_mut(&digest) {
            let is_enrolled_now = wanted.proposed.is_some() && proposed.is_none();
            wanted.proposed = wanted.proposed.and(proposed);
            // A module that failed to be vetted may well load, so the pause after that failure ends.
            if is_enrolled_now && let Some(relay) = &mut wanted.relay {
                relay.hurry();
            }
            return;
        }
        self.wanted.insert(digest, Wanted::new(module, proposed));
        if !self.loading.contains_key(&digest) {
            self.load(digest, Stage::Looking, None, out);
        }
    }

    fn load(
        &mut self,
        digest: Digest,
        stage: Stage,
        fetched: Option<Bytes>,
        out: &mut Vec<Action>,
    ) {
        let Some(wanted) = self.wanted.get_mut(&digest) else { return };
        wanted.stage = stage;
        let (module, vet) = (wanted.module.clone(), wanted.proposed.is_some());
        self.loading.insert(digest, vet);
        out.push(Action::LoadModule { module, fetched, vet });
    }

    pub fn on_loaded(&mut self, cx: Context, digest: Digest, loaded: bool, out: &mut Vec<Action>) {
        let vetted = self.loading.remove(&digest) == Some(true);
        self.running = None;
        let Some(wanted) = self.wanted.get_mut(&digest) else {
            // The log has retired the module since it was asked for.
            return out.extend((!self.has(digest)).then_some(Action::UnloadModule(digest)));
        };
        let needs_vetting = wanted.proposed.is_some();
        if !loaded && wanted.turn(&self.needs).is_none() {
            return self.absent.extend(self.wanted.remove(&digest).map(|it| (digest, it.module)));
        }
        if !loaded {
            let is_hopeless = matches!(wanted.stage, Stage::Fetched) && vetted == needs_vetting;
            let pause = (UNLOADABLE_MODULE_FOR.start * (1 << wanted.failures.min(8)))
                .min(UNLOADABLE_MODULE_FOR.end);
            let start_at = if is_hopeless { cx.now + pause } else { cx.now };
            wanted.failures += u32::from(is_hopeless);
            wanted.stage = Stage::Fetching;
            wanted.relay = Some(Relay::new(cx, wanted.module.clone(), start_at));
            return;
        }
        self.loaded.insert(digest, vetted);
        if needs_vetting && !vetted {
            self.load(digest, Stage::Looking, None, out);
        } else {
            self.wanted.remove(&digest);
        }
        self.find_incomplete(cx);
    }

    pub fn on_damaged(&mut self, cx: Context, digest: Digest, out: &mut Vec<Action>) {
        if !self.loading.contains_key(&digest) && self.loaded.remove(&digest).is_some() {
            out.push(Action::UnloadModule(digest));
            live(cx).filter(|it| it.digest == digest).for_each(|it| self.look_for(it, None, out));
            self.find_incomplete(cx);
        }
    }

    pub fn on_head(&mut self, digest: Digest) {
        let Some(wanted) = self.wanted.get_mut(&digest) else { return };
        wanted.has_head = true;
        if wanted.stage == Stage::Fetching && wanted.turn(&self.needs).is_none() {
            self.absent.extend(self.wanted.remove(&digest).map(|it| (digest, it.module)));
        }
        self.running = None;
    }

    fn fetching(&mut self, digest: Digest) -> Option<&mut Relay> {
        self.wanted.get_mut(&digest).filter(|it| it.stage == Stage::Fetching)?.relay.as_mut()
    }

    /// The answer to `query`, if it is for a module that is being fetched. That is the part, or how far this host has come.
    pub fn answer(&self, query: &Query) -> Option<Message> {
        let (Query::ModuleHashes(digest) | Query::Module { digest, .. }) = *query else {
            return None;
        };
        let relay = self.wanted.get(&digest)?.relay.as_ref().filter(|_| !self.has(digest))?;
        let download = &relay.download;
        let part = match *query {
            // The shell has that one on its disk.
            Query::Module { offset, .. } if offset / (CHUNK_BYTES as u32) < relay.streamed() => {
                return None;
            }
            Query::Module { offset, .. } => {
                let number = offset / CHUNK_BYTES as u32;
                let offset = number * CHUNK_BYTES as u32;
                download.chunk(number).map(|it| Message::Module {
                    digest,
                    offset,
                    bytes: it.clone(),
                })
            }
            _ => download
                .hashes()
                .map(|it| transfer::Message::ModuleHashes(digest, it.into()).into()),
        };
        // A copy that would not load here is on the disk all the same.
        let may_be_stored = self.wanted[&digest].failures > 0;
        part.or((!may_be_stored)
            .then(|| transfer::Message::ModuleExtent(digest, relay.extent()).into()))
    }

    pub fn on_extent(
        &mut self,
        now: Time,
        (from, is_neighbour): (HostId, bool),
        digest: Digest,
        extent: u32,
    ) {
        if let Some(relay) = self.fetching(digest).filter(|it| is_neighbour || it.asks(from)) {
            relay.on_extent(now, from, extent);
        }
    }

    pub fn on_hashes(&mut self, now: Time, from: HostId, digest: Digest, hashes: Vec<Digest>) {
        if let Some(relay) = self.fetching(digest) {
            relay.on_hashes(now, from, hashes);
        }
    }

    pub fn on_chunk(
        &mut self,
        cx: Context,
        from: HostId,
        digest: Digest,
        chunk: (u32, Bytes),
        neighbours: &[HostId],
        out: &mut Vec<Action>,
    ) {
        if let Some(whole) =
            self.fetching(digest).and_then(|it| it.on_chunk(cx, from, chunk, neighbours, out))
        {
            self.wanted.entry(digest).and_modify(|it| it.show_head(&self.needs, out));
            self.load(digest, Stage::Fetched, Some(whole), out);
            self.running = None;
        }
    }

    pub fn on_streamed(
        &mut self,
        cx: Context,
        digest: Digest,
        progress: (HostId, Option<u32>),
        neighbours: &[HostId],
        out: &mut Vec<Action>,
    ) {
        if self.fetching(digest).is_some_and(|it| it.on_streamed(cx, progress, neighbours, out)) {
            self.load(digest, Stage::Fetched, None, out);
            self.running = None;
        }
    }

    pub fn on_tick(
        &mut self,
        cx: Context,
        neighbours: &[HostId],
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        self.wanted.retain(|_, wanted| {
            // A large module may take longer than that to arrive.
            let progressed = wanted.relay.as_ref().and_then(|it| it.progressed).unwrap_or_default();
            wanted
                .proposed
                .is_none_or(|(_, since)| cx.now < since.max(progressed) + PROPOSED_MODULE_FOR)
        });
        let running = self.choose_downloads(cx.now);
        for digest in &running {
            let Some(wanted) = self.wanted.get_mut(digest) else { continue };
            let turn = wanted.turn(&self.needs);
            let Some(relay) = &mut wanted.relay else { continue };
            relay.is_urgent = turn != Some(Turn::Head);
            // A head is read from chunks. So is a module that has failed, since that works without a disk.
            relay.allow_streams(
                !matches!(turn, Some(Turn::OwnHead | Turn::Head)) && wanted.failures == 0,
            );
            relay.on_tick(cx, wanted.proposed.map(|(host, _)| host), neighbours, rng, out);
            wanted.show_head(&self.needs, out);
        }
        self.running = Some(running);
    }

    /// A download that gets nowhere takes no place, so a module that nobody has holds up no other.
    fn choose_downloads(&self, now: Time) -> Vec<Digest> {
        let fetching = self.wanted.iter().filter(|it| it.1.stage == Stage::Fetching);
        let mut queue = Vec::from_iter(fetching.filter_map(|(&digest, it)| {
            Some((it.turn(&self.needs)?, digest, it.relay.as_ref()?.is_stalled(now)))
        }));
        queue.sort_unstable();
        // The modules that the shell has yet to save are in memory too.
        let unsaved = self.wanted.values().filter(|it| it.stage == Stage::Fetched).count();
        // Peers serve a host at a fixed rate, which its own services need not share.
        let awaits_own = queue.iter().any(|it| matches!(it, (Turn::OwnHead | Turn::Own, _, false)));
        let mut taken = 0;
        queue.retain(|&(turn, digest, is_stalled)| {
            let places = match turn {
                Turn::Proposed => usize::MAX,
                Turn::OwnHead => MODULE_HEAD_DOWNLOADS_MAX,
                Turn::Own => MODULE_DOWNLOADS_MAX,
                Turn::Head | Turn::Witness | Turn::Other if awaits_own => 0,
                Turn::Head => MODULE_HEAD_DOWNLOADS_MAX,
                Turn::Witness | Turn::Other => MODULE_DOWNLOADS_MAX.saturating_sub(unsaved),
            };
            let runs = is_stalled || taken < places;
            let size = match turn {
                Turn::OwnHead | Turn::Head => 1,
                _ => self.wanted[&digest].module.bytes.div_ceil(MODULE_BYTES_PER_DOWNLOAD).max(1),
            };
            taken += size as usize * usize::from(runs && !is_stalled);
            runs
        });
        queue.into_iter().map(|it| it.1).collect()
    }

    pub fn next_tick(&self) -> Option<Time> {
        let relay = |digest| self.wanted.get(digest).filter(|it| it.stage == Stage::Fetching);
        match &self.running {
            Some(running) => running
                .iter()
                .filter_map(relay)
                .flat_map(|it| &it.relay)
                .map(Relay::next_tick)
                .min(),
            None => {
                self.wanted.values().any(|it| it.stage == Stage::Fetching).then_some(Time::ZERO)
            }
        }
    }
}

fn live(cx: Context<'_>) -> impl Iterator<Item = &Module> {
    cx.chain.services().live().map(|(_, build)| &build.module)
}
