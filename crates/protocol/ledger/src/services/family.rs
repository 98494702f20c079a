//! Several builds of one native service, which are enrolled at once and share their signatures.
//!
//! A signature still names the build that its evidence trips, and the protocol confirms and orders it
//! on that build alone. The sharing is a view of that state: see [`Services::ruling`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::{ENROLLED_BUILDS_MAX, MOVED_BUGS_MAX};
use crate::{BugId, BugTable, Build, BuildId, LogIndex, Module, Rejection, Services, Signature};

/// Says that the bug which the log knows as `from` has the name `to` on another build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moved {
    pub from: BugId,
    pub to: BugId,
}

impl Moved {
    /// Says that `bug` is the bug of an `entry` that no move can tie to it: the log knows both names, or their builds
    /// share nothing. Names of two such builds can collide, so the entry's number stands in for its name.
    pub fn link(bug: BugId, entry: LogIndex) -> Self {
        Self { from: bug, to: name_for(entry) }
    }

    /// The entry, if this is a [`Moved::link`].
    pub fn linked_entry(&self) -> Option<LogIndex> {
        (!u128::from_le_bytes(self.to)).try_into().ok().map(LogIndex)
    }
}

/// No fault has such a name, since its last eight bytes are all ones.
fn name_for(entry: LogIndex) -> BugId {
    (!u128::from(entry.0)).to_le_bytes()
}

/// The entry that decides what a service's builds do about one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    pub entry: LogIndex,
    /// The entry's signature. If that is revoked, it may have another name of the same bug.
    pub signature: Signature,
    pub is_revoked: bool,
}

/// A service has this from its first [`crate::Command::AddBuild`] or bar, until it is retired.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Family {
    /// In ascending order. The signatures of a retired build stay in force, so it stays here.
    builds: Vec<BuildId>,
    /// The newest comes last.
    enrolled: Vec<BuildId>,
    /// The first name of each bug that has moved, by each of its later names. A barred bug is its own.
    first_names: Arc<BTreeMap<BugId, BugId>>,
    /// The revoked bugs, by their first names.
    revoked: Arc<BTreeMap<BugId, Ruling>>,
}

impl Family {
    fn first_name(&self, bug: BugId) -> BugId {
        self.first_names.get(&bug).copied().unwrap_or(bug)
    }

    /// These include every name that can have a ruling and no entry.
    fn names(&self) -> impl Iterator<Item = &BugId> {
        self.first_names.keys().chain(self.revoked.keys())
    }
}

impl Services {
    fn family(&self, build: BuildId) -> Option<&Family> {
        self.families.get(&self.build(build)?.module.name).filter(|it| it.builds.contains(&build))
    }

    /// Whether `build` shares its signatures with other builds, or may do so.
    pub fn is_shared(&self, build: BuildId) -> bool {
        self.family(build).is_some()
    }

    /// The builds that the service's servers may run, newest first. A staged build is not among them.
    pub fn enrolled(&self, name: &str) -> impl Iterator<Item = (BuildId, &Build)> {
        let older = self.families.get(name).into_iter().flat_map(|it| it.enrolled.iter().rev());
        let ids = self.get(name).map(|it| it.active).into_iter().chain(older.skip(1).copied());
        ids.map(|id| (id, &self.builds[id.0 as usize]))
    }

    /// `build`, and every other whose signatures it shares, oldest first.
    pub fn sharing(&self, build: BuildId) -> impl Iterator<Item = (BuildId, &Build)> {
        let family = self.family(build).map_or(&[][..], |it| &it.builds);
        let ids = family.iter().copied().chain(family.is_empty().then_some(build));
        ids.filter_map(|id| Some((id, self.build(id)?)))
    }

    /// The builds whose signatures count: those that are live, and those that a live one shares.
    pub fn enforced(&self) -> impl Iterator<Item = (BuildId, &Build)> {
        let ids = self.iter().flat_map(|(_, it)| [Some(it.active), it.staged]).flatten();
        ids.flat_map(|id| self.sharing(id))
    }

    /// The name that the bug had before it ever moved.
    pub fn first_name(&self, Signature { build, bug }: Signature) -> BugId {
        self.family(build).map_or(bug, |family| family.first_name(bug))
    }

    /// Whether the log has ever had this name for `build`: in an entry, a move or a bar.
    pub fn knows(&self, Signature { build, bug }: Signature) -> bool {
        self.family(build).is_some_and(|it| it.first_names.contains_key(&bug))
            || self
                .sharing(build)
                .any(|(build, _)| self.ordered_at(Signature { build, bug }).is_some())
    }

    /// What the log has decided about this name, for a server or a request of this build.
    pub fn ruling(&self, signature @ Signature { build, bug }: Signature) -> Option<Ruling> {
        let find = |list: fn(&Build) -> &BugTable, is_revoked| {
            self.sharing(build).find_map(|(build, state)| {
                let signature = Signature { build, bug };
                Some(Ruling { entry: *list(state).get(&bug)?, signature, is_revoked })
            })
        };
        self.enforced_build(build)?;
        find(|it| &it.ordered, false)
            .or_else(|| find(|it| &it.revoked, true))
            .or_else(|| self.revocation_of_kin(signature))
    }

    /// Every name that has a [`Services::ruling`] for `build`.
    pub fn rulings(&self, build: BuildId) -> BTreeMap<BugId, Ruling> {
        self.each_ruling(build).collect()
    }

    /// The same in no order, and with repeats.
    pub fn each_ruling(&self, build: BuildId) -> impl Iterator<Item = (BugId, Ruling)> {
        let lists = self.sharing(build).flat_map(|(_, it)| [&it.ordered, &it.revoked]);
        let family = self.family(build).into_iter();
        let others = family.flat_map(Family::names);
        let names = lists.flat_map(BugTable::keys).chain(others);
        names.filter_map(move |&bug| Some((bug, self.ruling(Signature { build, bug })?)))
    }

    /// The keys of [`Services::rulings`]. This is far cheaper, since it looks up no name that has an entry.
    pub fn ruled_bugs(&self, build: BuildId) -> Vec<BugId> {
        if self.enforced_build(build).is_none() {
            return Vec::new();
        }
        let lists = self.sharing(build).flat_map(|(_, it)| [&it.ordered, &it.revoked]);
        let family = self.family(build).into_iter().filter(|it| !it.revoked.is_empty());
        let others = family.flat_map(Family::names);
        let others =
            others.filter(|&&bug| self.revocation_of_kin(Signature { build, bug }).is_some());
        let mut bugs = Vec::from_iter(lists.flat_map(BugTable::keys).chain(others).copied());
        bugs.sort_by_key(|&it| u128::from_be_bytes(it));
        bugs.dedup();
        bugs
    }

    /// The revocation that holds for this bug under all its names, if its build is shared.
    pub(super) fn revocation_of_kin(&self, signature: Signature) -> Option<Ruling> {
        let family = self.family(signature.build)?;
        family.revoked.get(&family.first_name(signature.bug)).copied()
    }

    /// The ruling on this name, or else on another name of its bug.
    pub fn standing(&self, signature: Signature) -> Option<Ruling> {
        let ruling = |bug| self.ruling(Signature { bug, ..signature });
        let likeliest = ruling(signature.bug).or_else(|| ruling(self.first_name(signature)));
        likeliest.or_else(|| self.names_of(signature).into_iter().find_map(ruling))
    }

    /// Every name that the log has for this bug.
    pub fn names_of(&self, signature: Signature) -> Vec<BugId> {
        let first = self.first_name(signature);
        let later = self.family(signature.build).into_iter().flat_map(|it| it.first_names.iter());
        later.filter(|it| *it.1 == first).map(|it| *it.0).chain([first]).collect()
    }

    /// Whether a [`Moved::link`] has tied any entry to a bug of `build`.
    pub fn has_links(&self, build: BuildId) -> bool {
        let mut names = self.family(build).into_iter().flat_map(|it| it.first_names.iter());
        names.any(|(&to, &from)| Moved { from, to }.linked_entry().is_some())
    }

    /// Each signature that the log has held for this bug, under any name and on any build that shares it.
    pub fn kin(&self, signature: Signature) -> Vec<(Signature, LogIndex)> {
        let names = self.names_of(signature).into_iter();
        let on_each_build =
            |bug| self.sharing(signature.build).map(move |(build, _)| Signature { build, bug });
        names.flat_map(on_each_build).filter_map(|it| Some((it, self.ordered_at(it)?))).collect()
    }

    /// The signature's entry. If that was allowed and the bug has come back, under any name, it is the new entry.
    pub fn current_entry(&self, signature: Signature) -> Option<LogIndex> {
        let own = self.ordered_at(signature)?;
        let stands = |it: &Signature| {
            let mut lists =
                self.build(it.build).into_iter().flat_map(|it| [&it.ordered, &it.revoked]);
            lists.any(|list| list.get(&it.bug).is_some())
        };
        let standing = self.kin(signature).into_iter().filter(|it| stands(&it.0));
        Some(standing.map(|it| it.1).max_by_key(|&it| (it == own, it)).unwrap_or(own))
    }

    /// The entries that a [`Moved::link`] has tied to this bug.
    pub(super) fn linked_to(&self, signature: Signature) -> impl Iterator<Item = LogIndex> {
        let first = self.first_name(signature);
        let later = self.family(signature.build).into_iter().flat_map(|it| it.first_names.iter());
        let names = later.filter(move |it| *it.1 == first);
        names.filter_map(|(&to, &from)| Moved { from, to }.linked_entry())
    }

    /// The entry of the bug to which a [`Moved::link`] has tied `entry`.
    pub(super) fn link_from(&self, entry: LogIndex) -> Option<LogIndex> {
        let signature = self.families.values().find_map(|it| {
            Some(Signature { build: it.builds[0], bug: *it.first_names.get(&name_for(entry))? })
        })?;
        let latest = || self.kin(signature).into_iter().map(|it| it.1).max();
        self.ruling(signature).map(|it| it.entry).or_else(latest)
    }

    /// Whether the log has a signature on `build` for a bug that it has on no older build.
    pub fn has_own_bug(&self, build: BuildId) -> bool {
        self.build(build).into_iter().flat_map(|it| it.ordered.keys()).any(|&bug| {
            let bug = self.first_name(Signature { build, bug });
            self.ruling(Signature { build, bug }).is_none_or(|it| it.signature.build >= build)
        })
    }

    /// Notes that `entry` is revoked, or with `None` that its bug is allowed again.
    pub(super) fn note_revocation(&mut self, signature: Signature, entry: Option<LogIndex>) {
        let (first, is_shared) = (self.first_name(signature), self.is_shared(signature.build));
        let name = &self.builds[signature.build.0 as usize].module.name;
        if let Some(family) = self.families.get_mut(name).filter(|_| is_shared) {
            let revoked = Arc::make_mut(&mut family.revoked);
            match entry {
                Some(entry) => revoked.insert(first, Ruling { entry, signature, is_revoked: true }),
                None => revoked.remove(&first),
            };
        }
    }

    pub(super) fn check_addition(&self, module: &Module, moved: &[Moved]) -> Result<(), Rejection> {
        let others = self.enrolled(&module.name).filter(|(_, it)| it.module != *module);
        Err(Rejection::Inadmissible(if self.get(&module.name).is_none() {
            "no service of that name is enrolled"
        } else if others.count() >= ENROLLED_BUILDS_MAX {
            "the service has 32 builds; first retire one, with `cordon retire SERVICE --build BUILD`"
        } else if moved.len() > MOVED_BUGS_MAX {
            "it moves too many bugs"
        } else {
            return Ok(());
        }))
    }

    /// The service's family, which is new if it had none.
    fn family_of(&self, name: &str) -> Family {
        let build = self.by_name[name].active;
        self.family(build).cloned().unwrap_or_else(|| {
            let revoked = self.rulings(build).into_iter().filter(|it| it.1.is_revoked);
            let (builds, revoked) = (vec![build], Arc::new(revoked.collect()));
            Family { enrolled: builds.clone(), builds, revoked, first_names: Arc::default() }
        })
    }

    pub(super) fn add_build(&mut self, module: &Module, moved: &[Moved], is_newest: bool) {
        let (mut family, build) = (self.family_of(&module.name), self.by_name[&module.name].active);
        let knows = |bug| self.knows(Signature { build, bug });
        // Two bugs are never merged, so no move can lift a signature or undo a revocation.
        for &Moved { from, to } in moved.iter().filter(|it| knows(it.from) && !knows(it.to)) {
            let first = family.first_name(from);
            Arc::make_mut(&mut family.first_names).entry(to).or_insert(first);
        }
        let same = self.enrolled(&module.name).find(|it| it.1.module == *module).map(|it| it.0);
        let build = same.unwrap_or_else(|| self.push_build(module.clone(), true));
        family.builds.extend(same.is_none().then_some(build));
        if is_newest || same.is_none() {
            family.enrolled.retain(|&it| it != build);
            family.enrolled.insert(family.enrolled.len() - usize::from(!is_newest), build);
        }
        self.set_family(&module.name, family);
    }

    pub(super) fn bar(&mut self, signature: Signature, entry: LogIndex) {
        let name = self.builds[signature.build.0 as usize].module.name.clone();
        let mut family = self.family_of(&name);
        Arc::make_mut(&mut family.first_names).insert(signature.bug, signature.bug);
        self.set_family(&name, family);
        self.note_revocation(signature, Some(entry));
    }

    /// The bars that are in force, and have entries of their own.
    pub fn bars(&self) -> impl Iterator<Item = Ruling> {
        let revocations = self.families.values().flat_map(|it| it.revoked.values().copied());
        revocations.filter(|it| {
            self.ordered_at(it.signature) != Some(it.entry) && self.knows(it.signature)
        })
    }

    pub(super) fn check_retirement(&self, builds: &BTreeSet<BuildId>) -> Result<(), Rejection> {
        let first = builds.first().and_then(|&it| self.build(it));
        let enrolled = first.into_iter().flat_map(|it| self.enrolled(&it.module.name));
        let enrolled = BTreeSet::from_iter(enrolled.map(|it| it.0));
        Err(Rejection::Inadmissible(if builds.is_empty() || !builds.is_subset(&enrolled) {
            "those are not enrolled builds of one service"
        } else if *builds == enrolled {
            "the service would have no build left"
        } else {
            return Ok(());
        }))
    }

    pub(super) fn retire_build(&mut self, build: BuildId) {
        let name = self.builds[build.0 as usize].module.name.clone();
        let mut family = self.families[&name].clone();
        family.enrolled.retain(|&it| it != build);
        self.set_family(&name, family);
    }

    fn set_family(&mut self, name: &str, family: Family) {
        let service = self.by_name.get_mut(name).expect("the command was checked");
        (service.active, service.staged) = (family.enrolled[family.enrolled.len() - 1], None);
        self.families.insert(name.into(), family);
    }
}
