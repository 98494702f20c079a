//! Gets each enrolled build's module as soon as the log names it, long before an outbreak.
//!
//! This is the one owner of which modules are loaded: the shell loads and unloads only when it is told
//! to. A module is never unloaded while it is being loaded, so the two cannot cross.

mod relay;

use std::collections::BTreeMap;

use bytes::Bytes;
use cordon_ledger::{BuildId, Context, Digest, HostId, Module, Time};
use rand::rngs::StdRng;

use crate::interface::{Action, Message, Query, transfer};
use crate::limits::{CHUNK_BYTES, PROPOSED_MODULE_FOR, UNLOADABLE_MODULE_FOR};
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
}

#[derive(PartialEq)]
enum Stage {
    /// The shell is looking for the module on the disk.
    Looking,
    Fetching,
    /// The shell is loading the bytes that were fetched.
    Fetched,
}

#[derive(Default)]
pub(crate) struct Modules {
    /// Each is marked with whether it was vetted, as a member must do before it votes to enrol it.
    loaded: BTreeMap<Digest, bool>,
    /// The loads that the shell has yet to answer, marked in the same way.
    loading: BTreeMap<Digest, bool>,
    wanted: BTreeMap<Digest, Wanted>,
    /// Whether the host has had every module at some time since it caught up.
    has_had_all: bool,
}

impl Modules {
    pub fn has(&self, digest: Digest) -> bool {
        self.loaded.contains_key(&digest)
    }

    /// Whether the module has passed a member's checks, and is synced to the disk.
    pub fn is_vetted(&self, digest: Digest) -> bool {
        self.loaded.get(&digest) == Some(&true)
    }

    pub fn has_all(&self, cx: Context) -> bool {
        live(cx).all(|module| self.has(module.digest))
    }

    /// Call this after every input, once the host has caught up.
    pub fn on_ready(&mut self, cx: Context) {
        self.has_had_all = self.has_had_all || self.has_all(cx);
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
        live(cx).all(|module| self.has(module.digest) || is_missing(module.digest))
    }

    /// Wants the module of every live build, and gives up the others unless they are `still_needed`.
    pub fn follow_log(
        &mut self,
        cx: Context,
        still_needed: impl Fn(Digest) -> bool,
        out: &mut Vec<Action>,
    ) {
        let keeps = |digest| live(cx).any(|module| module.digest == digest) || still_needed(digest);
        self.wanted.retain(|&digest, wanted| wanted.proposed.is_some() || keeps(digest));
        let retired = self.loaded.extract_if(.., |&digest, _| !keeps(digest));
        let idle = retired.filter(|(digest, _)| !self.loading.contains_key(digest));
        out.extend(idle.map(|(digest, _)| Action::UnloadModule(digest)));
        live(cx).for_each(|module| self.want(module, None, out));
    }

    /// Has the shell load `module`, which is fetched if that fails. For a module that is not
    /// enrolled yet, `proposed` says who offers it, and when. It is then vetted too.
    pub fn want(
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
        self.wanted.insert(
            digest,
            Wanted {
                module: module.clone(),
                proposed,
                stage: Stage::Looking,
                relay: None,
                failures: 0,
            },
        );
        if !self.loading.contains_key(&digest) {
            self.load(digest, None, out);
        }
    }

    fn load(&mut self, digest: Digest, fetched: Option<Bytes>, out: &mut Vec<Action>) {
        let Some(wanted) = self.wanted.get_mut(&digest) else { return };
        wanted.stage = if fetched.is_some() { Stage::Fetched } else { Stage::Looking };
        let (module, vet) = (wanted.module.clone(), wanted.proposed.is_some());
        self.loading.insert(digest, vet);
        out.push(Action::LoadModule { module, fetched, vet });
    }

    pub fn on_loaded(&mut self, cx: Context, digest: Digest, loaded: bool, out: &mut Vec<Action>) {
        let vetted = self.loading.remove(&digest) == Some(true);
        let Some(wanted) = self.wanted.get_mut(&digest) else {
            // The log has retired the module since it was asked for.
            return out.extend((!self.has(digest)).then_some(Action::UnloadModule(digest)));
        };
        let needs_vetting = wanted.proposed.is_some();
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
            self.load(digest, None, out);
        } else {
            self.wanted.remove(&digest);
        }
    }

    fn fetching(&mut self, digest: Digest) -> Option<&mut Relay> {
        self.wanted.get_mut(&digest).filter(|it| it.stage == Stage::Fetching)?.relay.as_mut()
    }

    /// The answer to `query`, if it is for a module that is being fetched. That is the part, or how far this host has come.
    pub fn answer(&self, query: &Query) -> Option<Message> {
        let (Query::ModuleHashes(digest) | Query::Module { digest, .. }) = *query else {
            return None;
        };
        let download =
            &self.wanted.get(&digest)?.relay.as_ref().filter(|_| !self.has(digest))?.download;
        let part = match *query {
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
            .then(|| transfer::Message::ModuleExtent(digest, download.extent()).into()))
    }

    pub fn on_extent(&mut self, now: Time, neighbour: HostId, digest: Digest, extent: u32) {
        self.fetching(digest).into_iter().for_each(|it| it.on_extent(now, neighbour, extent));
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
            self.load(digest, Some(whole), out);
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
            wanted.proposed.is_none_or(|(_, since)| cx.now < since + PROPOSED_MODULE_FOR)
        });
        for wanted in self.wanted.values_mut().filter(|it| it.stage == Stage::Fetching) {
            let proposer = wanted.proposed.map(|(host, _)| host);
            wanted.relay.iter_mut().for_each(|it| it.on_tick(cx, proposer, neighbours, rng, out));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        let fetching = self.wanted.values().filter(|it| it.stage == Stage::Fetching);
        fetching.flat_map(|it| &it.relay).map(Relay::next_tick).min()
    }
}

fn live(cx: Context<'_>) -> impl Iterator<Item = &Module> {
    cx.chain.services().live().map(|(_, build)| &build.module)
}
