//! The enrolled programs, and the signatures proved on each build.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::{MODULE_BYTES_MAX, SUCCESSORS_MAX};
use crate::services::family::Family;
use crate::{BugTable, BuildId, Command, LogIndex, Module, Rejection, Signature, Successor};

/// What the log says about a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignatureState {
    /// The build is live or shared, and the signature is neither ordered nor revoked, so the log may order it.
    /// Guards already enforce an open signature if it is confirmed, which the log does not record.
    Open,
    /// The log has the signature, at this index, and it is not revoked.
    Ordered(LogIndex),
    /// Operators have revoked the signature, and it cannot be confirmed again until they allow it.
    Revoked,
    /// The build is retired and not shared, or is enrolled by an entry that this host does not have yet.
    NoSuchBuild,
}

/// One enrolled build of a service, with the state of each bug that the log has ordered on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Build {
    pub module: Module,
    /// The bugs that are in force, each with the index of the entry that ordered it.
    pub ordered: BugTable,
    /// The bugs that operators have revoked, each with the index of the entry that ordered it.
    pub revoked: BugTable,
    /// The bugs that operators have revoked and then allowed to be confirmed again.
    pub allowed: BugTable,
    /// The index of the last entry that ordered, revoked or allowed any bug of this build.
    pub changed_at: LogIndex,
    /// Whether guards have ever used this build. One that was only staged may have old decisions.
    pub was_active: bool,
    /// Where its signatures were carried over from, as its activation and any commands before that said.
    pub successors: Arc<Vec<Successor>>,
}

impl Build {
    /// The three lists of bugs. No bug is in more than one list.
    fn lists(&self) -> [&BugTable; 3] {
        [&self.ordered, &self.revoked, &self.allowed]
    }
}

/// Which builds of an enrolled service are live, and whether its guards block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    /// The build that guards check requests against. Of several that are enrolled at once, it is the newest.
    pub active: BuildId,
    /// The build of an upgrade that 0.1.0 did not finish.
    pub staged: Option<BuildId>,
    pub observe_only: bool,
}

/// Every build that was ever enrolled, and the services that are enrolled now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Services {
    pub(super) builds: Vec<Build>,
    pub(super) by_name: BTreeMap<String, Service>,
    /// A checkpoint has these at its end, and only if there are any, so a state without them keeps its hash.
    #[serde(skip)]
    pub(crate) families: BTreeMap<String, Family>,
    /// These follow in the same way.
    #[serde(skip)]
    pub(crate) observations: BTreeMap<String, crate::Observations>,
}

impl Services {
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Service)> {
        self.by_name.iter().map(|(name, service)| (name.as_str(), service))
    }

    pub fn get(&self, name: &str) -> Option<&Service> {
        self.by_name.get(name)
    }

    /// The build with this id, even if it has been retired or replaced.
    pub fn build(&self, id: BuildId) -> Option<&Build> {
        self.builds.get(id.0 as usize)
    }

    /// The builds of a service that guards have ever used, oldest first, even if it was retired.
    pub fn history(&self, name: &str) -> impl Iterator<Item = (BuildId, &Build)> {
        let all = (0..).map(BuildId).zip(&self.builds);
        all.filter(move |(_, build)| build.was_active && build.module.name == name)
    }

    /// The builds on which inputs are replayed: those that are enrolled or staged.
    pub fn live(&self) -> impl Iterator<Item = (BuildId, &Build)> {
        self.iter().flat_map(|(name, service)| {
            self.enrolled(name).chain(service.staged.map(|id| (id, &self.builds[id.0 as usize])))
        })
    }

    /// Every signature that the log has ever held, including those of retired builds.
    pub fn ever_ordered(&self) -> impl Iterator<Item = Signature> {
        self.builds.iter().zip((0..).map(BuildId)).flat_map(|(state, build)| {
            let bugs = state.lists().into_iter().flat_map(BugTable::keys);
            bugs.map(move |&bug| Signature { build, bug })
        })
    }

    /// The index of the last entry that ordered `signature`, even if it has since been revoked.
    pub fn ordered_at(&self, signature: Signature) -> Option<LogIndex> {
        let lists = self.build(signature.build)?.lists();
        lists.into_iter().find_map(|list| list.get(&signature.bug).copied())
    }

    /// The build, if it is among [`Services::live`].
    pub fn live_build(&self, id: BuildId) -> Option<&Build> {
        let build = self.build(id)?;
        let service = self.get(&build.module.name)?;
        let is_enrolled = || self.enrolled(&build.module.name).any(|it| it.0 == id);
        (service.active == id || service.staged == Some(id) || is_enrolled()).then_some(build)
    }

    /// The build, if it is among [`Services::enforced`].
    pub(super) fn enforced_build(&self, id: BuildId) -> Option<&Build> {
        if self.is_shared(id) { self.build(id) } else { self.live_build(id) }
    }

    /// The state of `signature` on its own build. Guards go by [`Services::ruling`] instead.
    pub fn signature_state(&self, signature: Signature) -> SignatureState {
        let Some(build) = self.enforced_build(signature.build) else {
            return SignatureState::NoSuchBuild;
        };
        match build.ordered.get(&signature.bug) {
            Some(&index) => SignatureState::Ordered(index),
            None if build.revoked.contains_key(&signature.bug) => SignatureState::Revoked,
            None => SignatureState::Open,
        }
    }

    /// Puts `signature` in force if it is open, and returns whether it was. A catch-up does this for
    /// every signature, so it searches the large table only once. If its bug is revoked on a build that shares
    /// it, the signature is revoked from the start.
    pub(crate) fn order(&mut self, signature: Signature, index: LogIndex) -> bool {
        let Signature { build, bug } = signature;
        if self.enforced_build(build).is_none_or(|build| build.revoked.contains_key(&bug)) {
            return false;
        }
        let is_revoked = self.revocation_of_kin(signature).is_some();
        let Build { ordered, revoked, .. } = &mut self.builds[build.0 as usize];
        let list = if is_revoked { revoked } else { ordered };
        if !list.add(bug, index) {
            return false;
        }
        self.change(build, index).allowed.remove(&bug);
        true
    }

    fn change(&mut self, build: BuildId, index: LogIndex) -> &mut Build {
        let build = &mut self.builds[build.0 as usize];
        build.changed_at = index;
        build
    }

    /// The build that replaced the build of `signature`, if that happened before the log had the
    /// signature. The operator's upgrade cannot have carried the signature over, so the hosts that
    /// hold its input replay the input on the new build.
    pub fn overtaken_by(&self, signature: Signature) -> Option<BuildId> {
        let old = self.build(signature.build)?;
        let active = self.get(&old.module.name)?.active;
        let settled = [&old.ordered, &old.revoked].iter().any(|it| it.contains_key(&signature.bug));
        let is_replaced = (active > signature.build || self.is_shared(signature.build))
            && self.live_build(signature.build).is_none();
        (is_replaced && !settled).then_some(active)
    }

    /// Whether only 0.1.0 gave such a command. Its logs still apply, but members take no new one.
    pub fn is_obsolete(&self, command: &Command) -> bool {
        match command {
            Command::Enrol(module) => self.get(&module.name).is_some(),
            command => matches!(command, Command::Activate { .. } | Command::Successors { .. }),
        }
    }

    pub(crate) fn enrol(&mut self, module: Module) {
        let name = module.name.clone();
        let id = self.push_build(module, self.get(&name).is_none());
        self.by_name
            .entry(name)
            .and_modify(|service| service.staged = Some(id))
            .or_insert(Service { active: id, staged: None, observe_only: false });
    }

    pub(super) fn push_build(&mut self, module: Module, was_active: bool) -> BuildId {
        let (id, changed_at) = (BuildId(self.builds.len() as u32), LogIndex(0));
        let [ordered, revoked, allowed] = Default::default();
        let successors = Arc::default();
        self.builds.push(Build {
            module,
            ordered,
            revoked,
            allowed,
            changed_at,
            was_active,
            successors,
        });
        id
    }

    /// The entry at `index`, the others for its bug on builds that share it, and all from which upgrades have
    /// carried those over.
    pub fn lineage(&self, index: LogIndex) -> BTreeSet<LogIndex> {
        let mut lineage = BTreeSet::from([index]);
        let mut unread = Vec::from_iter((!self.families.is_empty()).then_some(index));
        while let Some(entry) = unread.pop() {
            if let Some(signature) = self.signature_at(entry) {
                lineage.extend(self.kin(signature).into_iter().map(|it| it.1));
                unread.extend(self.linked_to(signature).filter(|&it| lineage.insert(it)));
            }
        }
        for Build { successors, .. } in self.builds.iter().rev().filter(|it| it.was_active) {
            for entry in lineage.clone() {
                let start = successors.partition_point(|it| it.entry < entry);
                let own = successors[start..].iter().take_while(|it| it.entry == entry);
                lineage.extend(own.map(|it| it.from));
            }
        }
        lineage
    }

    /// The latest entry to which upgrades have carried the signature at `index`, or else `index` itself.
    /// There are several if its bug has come to have several names.
    pub fn heirs(&self, index: LogIndex) -> BTreeSet<LogIndex> {
        let (mut all, mut heirs) = (BTreeSet::from([index]), BTreeSet::from([index]));
        for Build { successors, .. } in self.builds.iter().filter(|it| it.was_active) {
            let carried = successors.iter().filter(|it| all.contains(&it.from));
            let next = BTreeSet::from_iter(carried.map(|it| it.entry));
            if !next.is_empty() {
                all.extend(&next);
                heirs = next;
            }
        }
        let (mut unread, mut seen) = (Vec::from_iter(heirs.clone()), heirs.clone());
        while let Some(entry) = unread.pop() {
            let kin = self.signature_at(entry).into_iter().flat_map(|it| self.kin(it));
            let linked = kin.map(|it| it.1).chain([entry]).filter_map(|it| self.link_from(it));
            for later in linked.filter(|&it| seen.insert(it)) {
                heirs.insert(later);
                unread.push(later);
            }
            if self.link_from(entry).is_some() && !self.is_enforced_at(entry) {
                heirs.remove(&entry);
            }
        }
        heirs
    }

    /// Whether the entry at `index` is a signature of one of the [`Services::enforced`] builds.
    pub fn is_enforced_at(&self, index: LogIndex) -> bool {
        self.signature_at(index).is_some_and(|it| self.enforced_build(it.build).is_some())
    }

    /// The service's entries that an activation has carried over to later ones.
    pub fn carried_over(&self, name: &str) -> BTreeSet<LogIndex> {
        let successors = self.history(name).flat_map(|(_, build)| build.successors.iter());
        successors.map(|it| it.from).collect()
    }

    /// The signatures that an activation left behind. They can still be revoked, so that no upgrade brings them back.
    fn left_behind(&self, name: &str) -> impl Iterator<Item = (Signature, LogIndex)> {
        let carried = self.carried_over(name);
        let active = self.get(name).map(|service| service.active);
        let earlier =
            self.history(name).filter(move |&(id, _)| Some(id) < active && !self.is_shared(id));
        let signatures = earlier.flat_map(|(build, state)| {
            state.ordered.iter().map(move |(&bug, &entry)| (Signature { build, bug }, entry))
        });
        signatures.filter(move |(_, entry)| !carried.contains(entry))
    }

    /// The signature of the entry at `index`, in whatever state and on whatever build it is. There is
    /// none if a later entry has ordered it again.
    pub fn signature_at(&self, index: LogIndex) -> Option<Signature> {
        self.builds.iter().zip((0..).map(BuildId)).find_map(|(state, build)| {
            let mut bugs = state.lists().into_iter().flat_map(BugTable::iter);
            bugs.find(|&(_, &at)| at == index).map(|(&bug, _)| Signature { build, bug })
        })
    }

    /// The signature of the entry at `index`, if it is in force, or was left behind.
    pub fn in_force_at(&self, index: LogIndex) -> Option<Signature> {
        self.find(index, |build| &build.ordered).or_else(|| {
            let mut left = self.by_name.keys().flat_map(|name| self.left_behind(name));
            left.find(|it| it.1 == index).map(|it| it.0)
        })
    }

    /// The signature of the entry at `index`, if it is revoked and its build is enforced.
    pub fn revoked_at(&self, index: LogIndex) -> Option<Signature> {
        let barred = || Some(self.bars().find(|it| it.entry == index)?.signature);
        self.find(index, |build| &build.revoked).or_else(barred)
    }

    /// The signature that the entry at `index` ordered, if it is in the list `bugs` of an enforced
    /// build.
    fn find(&self, index: LogIndex, bugs: fn(&Build) -> &BugTable) -> Option<Signature> {
        self.enforced().find_map(|(build, state)| {
            let (&bug, _) = bugs(state).iter().find(|&(_, &at)| at == index)?;
            Some(Signature { build, bug })
        })
    }

    /// The service whose staged build this is.
    fn staging(&self, build: BuildId) -> Result<&Service, Rejection> {
        let service = self.by_name.values().find(|service| service.staged == Some(build));
        service.ok_or(Rejection::Inadmissible("that build is not staged"))
    }

    /// Checks the condition of a command that concerns services. Any other command passes.
    pub(crate) fn check(&self, command: &Command) -> Result<(), Rejection> {
        let refuse = |why| Err(Rejection::Inadmissible(why));
        match command {
            Command::Enrol(module)
            | Command::Reenrol { module, .. }
            | Command::AddBuild { module, .. }
                if module.bytes > MODULE_BYTES_MAX || !is_service_name(&module.name) =>
            {
                refuse("the module is over 256 MiB, or its name is not one that a service can have")
            }
            Command::Reenrol { module, lifted }
                if self.get(&module.name).is_some() || !lifted.fits() =>
            {
                refuse("that service is enrolled already, or the command names too many bugs")
            }
            Command::AddBuild { module, moved, .. } => self.check_addition(module, moved),
            &Command::Bar(it)
                if self.live_build(it.build).is_none_or(|it| !it.was_active) || self.knows(it) =>
            {
                refuse("that build is not enrolled, or the log has that bug already")
            }
            Command::RetireBuilds(builds) => self.check_retirement(builds),
            Command::Enrol(module) if self.families.contains_key(&module.name) => {
                refuse("that service's builds are native, so none can be staged")
            }
            // The active build's module may be staged again, to carry revocations over from elsewhere.
            Command::Enrol(module)
                if self.live().any(|(_, b)| b.module.digest == module.digest && !b.was_active) =>
            {
                refuse("that build is already staged")
            }
            Command::Successors { build, kept, successors } => {
                self.staging(*build)?;
                let earlier = self.builds[build.0 as usize].successors.get(..*kept as usize);
                earlier.map_or(refuse("that build has too few successors"), |it| {
                    check_successors(it, successors)
                })
            }
            Command::Activate { build, carried_through, successors } => {
                let service = self.staging(*build)?;
                check_successors(&self.builds[build.0 as usize].successors, successors)?;
                if self.builds[service.active.0 as usize].changed_at > *carried_through {
                    return refuse(
                        "the active build's signatures have changed; run the upgrade again",
                    );
                }
                Ok(())
            }
            Command::Retire { service } | Command::Observe { service, .. }
                if self.get(service).is_none() =>
            {
                refuse("no service of that name is enrolled")
            }
            Command::Revoke(index) if self.in_force_at(*index).is_none() => {
                refuse("that entry is not a signature in force")
            }
            Command::Allow(index) if self.revoked_at(*index).is_none() => {
                refuse("that entry is not a revoked signature")
            }
            _ => self.check_observation(command),
        }
    }

    /// Applies a command that concerns services. `at` is the index of the command's own entry.
    pub(crate) fn apply_command(&mut self, command: &Command, at: LogIndex) {
        self.apply_observation(command, at);
        match command {
            Command::Enrol(module) => self.enrol(module.clone()),
            Command::Reenrol { module, lifted } => self.reenrol(module, lifted.clone(), at),
            Command::Activate { build, successors, .. } => {
                if let Some(service) = self.by_name.values_mut().find(|s| s.staged == Some(*build))
                {
                    (service.active, service.staged) = (*build, None);
                    let build = &mut self.builds[build.0 as usize];
                    build.was_active = true;
                    Arc::make_mut(&mut build.successors).extend(successors);
                }
            }
            Command::Successors { build, kept, successors } => {
                let all = Arc::make_mut(&mut self.builds[build.0 as usize].successors);
                all.truncate(*kept as usize);
                all.extend(successors);
            }
            Command::AddBuild { module, moved, is_newest } => {
                self.add_build(module, moved, *is_newest)
            }
            Command::Bar(signature) => self.bar(*signature, at),
            Command::RetireBuilds(builds) => builds.iter().for_each(|&it| self.retire_build(it)),
            Command::Retire { service } => {
                self.by_name.remove(service);
                self.families.remove(service);
            }
            Command::Observe { service, only } => {
                self.by_name.entry(service.clone()).and_modify(|s| s.observe_only = *only);
            }
            Command::Revoke(index) => {
                if let Some(signature @ Signature { build, .. }) = self.in_force_at(*index) {
                    // A rollback that is under way would bring such a signature back, so its
                    // activation must be refused, as after any change to the active build.
                    let service = self.by_name[&self.builds[build.0 as usize].module.name];
                    if build < service.active {
                        self.change(service.active, at);
                    }
                    self.move_kin(signature, at, |it| (&mut it.ordered, &mut it.revoked));
                    self.note_revocation(signature, Some(*index));
                }
            }
            Command::Allow(index) => {
                if let Some(signature) = self.revoked_at(*index) {
                    self.move_kin(signature, at, |it| (&mut it.revoked, &mut it.allowed));
                    self.note_revocation(signature, None);
                }
            }
            _ => {}
        }
    }

    /// Moves each entry for the bug of `signature` from the first of two `lists` to the second.
    fn move_kin(
        &mut self,
        signature: Signature,
        at: LogIndex,
        lists: fn(&mut Build) -> (&mut BugTable, &mut BugTable),
    ) {
        for (Signature { build, bug }, entry) in self.kin(signature) {
            let (from, to) = lists(self.change(build, at));
            if from.contains_key(&bug) {
                from.remove(&bug);
                to.add(bug, entry);
            }
        }
    }
}

fn check_successors(earlier: &[Successor], added: &[Successor]) -> Result<(), Rejection> {
    if added.len() <= SUCCESSORS_MAX && earlier.last().into_iter().chain(added).is_sorted() {
        Ok(())
    } else {
        Err(Rejection::Inadmissible("its successors are too many, or out of order"))
    }
}

/// The rule of `cordon service build`. It is checked here too, since a command can be made by hand,
/// and the name is shown on terminals.
pub fn is_service_name(name: &str) -> bool {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    is_plain && (1..=64).contains(&name.len()) && !name.starts_with('.')
}
