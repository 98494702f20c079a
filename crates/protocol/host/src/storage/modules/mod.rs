//! Gets each enrolled build's module as soon as the log names it, long before an outbreak.
//!
//! This is the one owner of which modules are loaded: the shell loads and unloads only when it is told
//! to. A module is never unloaded while it is being loaded, so the two cannot cross.

mod download;

use std::collections::BTreeMap;

use bytes::Bytes;
use cordon_ledger::{Context, Digest, HostId, Module, Time};
use rand::rngs::StdRng;

use crate::interface::Action;
use crate::limits::{PROPOSED_MODULE_FOR, UNLOADABLE_MODULE_FOR};
use download::Download;

/// A module that is wanted, and is not loaded or has yet to be vetted.
struct Wanted {
    module: Module,
    /// Who proposed the module and when, as long as no entry of the log names it.
    proposed: Option<(HostId, Time)>,
    stage: Stage,
    /// How often a fetched copy has failed to load.
    failures: u32,
}

enum Stage {
    /// The shell is looking for the module on the disk.
    Looking,
    Fetching(Download),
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
            if is_enrolled_now && let Stage::Fetching(download) = &mut wanted.stage {
                download.hurry();
            }
            return;
        }
        self.wanted.insert(
            digest,
            Wanted { module: module.clone(), proposed, stage: Stage::Looking, failures: 0 },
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

    pub fn on_loaded(&mut self, now: Time, digest: Digest, loaded: bool, out: &mut Vec<Action>) {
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
            let start_at = if is_hopeless { now + pause } else { now };
            wanted.failures += u32::from(is_hopeless);
            wanted.stage = Stage::Fetching(Download::new(wanted.module.clone(), start_at));
            return;
        }
        self.loaded.insert(digest, vetted);
        if needs_vetting && !vetted {
            self.load(digest, None, out);
        } else {
            self.wanted.remove(&digest);
        }
    }

    fn download(&mut self, digest: Digest) -> Option<&mut Download> {
        match &mut self.wanted.get_mut(&digest)?.stage {
            Stage::Fetching(download) => Some(download),
            Stage::Looking | Stage::Fetched => None,
        }
    }

    pub fn on_hashes(
        &mut self,
        cx: Context,
        digest: Digest,
        hashes: Vec<Digest>,
        out: &mut Vec<Action>,
    ) {
        if let Some(download) = self.download(digest) {
            download.on_hashes(cx, hashes, out);
        }
    }

    pub fn on_chunk(
        &mut self,
        cx: Context,
        digest: Digest,
        offset: u32,
        chunk: Bytes,
        out: &mut Vec<Action>,
    ) {
        if let Some(whole) =
            self.download(digest).and_then(|it| it.on_chunk(cx, offset, chunk, out))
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
        for wanted in self.wanted.values_mut() {
            if let Stage::Fetching(download) = &mut wanted.stage {
                let proposer = wanted.proposed.map(|(host, _)| [host]);
                download.on_tick(cx, proposer.as_ref().map_or(neighbours, |it| it), rng, out);
            }
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        let due = |wanted: &Wanted| match &wanted.stage {
            Stage::Fetching(download) => download.next_tick(),
            Stage::Looking | Stage::Fetched => None,
        };
        self.wanted.values().filter_map(due).min()
    }
}

fn live(cx: Context<'_>) -> impl Iterator<Item = &Module> {
    cx.chain.services().live().map(|(_, build)| &build.module)
}
