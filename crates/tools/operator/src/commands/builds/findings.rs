//! Replays the evidence behind each of a service's decisions on a new build.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ptr;

use anyhow::{Result, bail};
use bytes::Bytes;
use cordon_agent::RetiredSites;
use cordon_host::Testimony;
use cordon_ledger::{BugId, BuildId, Module, Moved, Signature};
use cordon_sandbox::{Elsewhere, Program, trimmed_from};

use super::decisions::{Decision, Observation, Origin, decisions, was_undone};
use super::observing::{last_word_on_new, translate};
use super::renamed::may_be_renamed;
use crate::audit::export::OpenExport;
use crate::client::copies::{Copies, fetch_copies};
use crate::client::evidence::{
    fetch_every_copy, has_true_copy, load_program, may_prove, read_module,
};
use crate::client::originals::fetch_original;
use crate::client::session::Session;
use crate::commands::observers::is_partial;

/// If there is no name and no doubt, the bug looks fixed.
#[derive(Clone, Default)]
pub(super) struct Finding {
    pub names: BTreeMap<BugId, Name>,
    pub doubt: Option<&'static str>,
    /// Whether the bug's old name may have covered faults that these names do not.
    pub is_partial: bool,
}

/// A bug of the new build, which the evidence trips.
#[derive(Clone)]
pub(super) struct Name {
    pub evidence: Bytes,
    /// Whether it is surely the same bug. Otherwise it is one that any client could get signed.
    pub is_same: bool,
}

/// What has been found so far, so that a second plan replays only what is new.
pub(super) struct Findings {
    pub new: Program,
    known: BTreeMap<(Origin, Signature), Finding>,
}

impl Findings {
    pub fn on(new: Program) -> Self {
        Self { new, known: BTreeMap::new() }
    }

    /// The decisions about the service of `module`, which is the new build's, with the weightiest first.
    pub fn of(
        &mut self,
        session: &mut Session,
        module: &Module,
        export: Option<&OpenExport>,
    ) -> Result<Vec<(Decision, Finding)>> {
        let services = session.chain().shared_services();
        let all = all_decisions(session, module, export);
        self.learn(session, export, all.iter().filter(|it| !it.is_bar).map(Decision::key))?;
        let mut shared =
            services.get(&module.name).into_iter().flat_map(|it| services.sharing(it.active));
        let is_first = shared.all(|it| it.1.module == *module);
        let with_finding = |mut decision: Decision| {
            let mut finding = self.finding(&decision, is_first && decision.is_pending);
            if let (
                Origin::Export,
                Some(export),
                Some(Observation { observers, follows_new, .. }),
            ) = (decision.origin, export, &mut decision.observation)
            {
                *observers =
                    translate(observers, export.history.chain.fleet(), session.chain().fleet());
                finding.doubt = finding.doubt.or(is_partial(observers).then_some(OTHER_OBSERVERS));
                let said = last_word_on_new(session.history(), &module.name);
                decision.is_withheld = *follows_new
                    && !decision.is_taken
                    && !observers.is_nobody()
                    && said.is_some_and(|it| it.1 != observers);
            }
            (decision, finding)
        };
        let mut all = Vec::from_iter(all.into_iter().map(with_finding));
        // Among builds that share their signatures, one in force outweighs a revocation, since nothing may be lifted
        // unasked. But a name that an earlier log had itself keeps the standing that it had there.
        all.sort_by_key(|(it, finding)| {
            let is_renamed = !finding.names.contains_key(&it.ruling.signature.bug);
            let is_hearsay = it.origin != Origin::Shared && is_renamed;
            (it.origin, Reverse(it.era), it.is_undone, is_hearsay, it.ruling.is_revoked)
        });
        Ok(all)
    }

    /// `is_restored` says that the new build is the first since the decision's service was retired.
    fn finding(&self, decision: &Decision, is_restored: bool) -> Finding {
        let (known, bug) = (self.known.get(&decision.key()), decision.ruling.signature.bug);
        let mut finding = known.cloned().unwrap_or_default();
        let has_place = |it| self.new.has_site_of(it) || self.new.has_object_of(it);
        // A revocation needs no evidence. It holds for longer requests, even if its own no longer trips anything.
        if decision.is_bar || decision.origin != Origin::Shared {
            for &bug in decision.revoked_names.iter().filter(|&&it| has_place(it)) {
                let name = Name { evidence: Bytes::new(), is_same: true };
                finding.names.entry(bug).or_insert(name).is_same = true;
            }
        }
        if known.is_none() && !decision.revoked_names.iter().any(|&it| self.new.has_site_of(it)) {
            finding.doubt = Some(
                "it bars a bug in a function that has changed; give --imported the export that it came from",
            );
        }
        if decision.origin == Origin::Earlier && !is_restored {
            // An operator has already accepted such a doubt.
            finding.doubt.take_if(|it| ![NO_MODULE, NO_EVIDENCE].contains(it));
        } else if decision.origin == Origin::Earlier && finding.names.is_empty() && has_place(bug) {
            finding.doubt.get_or_insert(
                "its exploit no longer works, so its variants must be detected again",
            );
        }
        finding
    }

    /// The names that the bug of `signature` has on another build of this fleet.
    pub fn names_on(
        session: &mut Session,
        signature: Signature,
        build: BuildId,
    ) -> Result<BTreeMap<BugId, Name>> {
        let (mut findings, key) =
            (Self::on(load_program(session, build)?), (Origin::Shared, signature));
        if !findings.new.is_retired() {
            findings.replay(session, None, &[key])?;
        }
        match findings.known.remove(&key).unwrap_or_default() {
            Finding { doubt: Some(why @ (NO_MODULE | NO_EVIDENCE)), .. } => bail!(why),
            finding => Ok(finding.names),
        }
    }

    /// Follows each barred bug by the evidence of the revocation that it came from, in this log or in `export`.
    /// The `earlier` exports lend their evidence, and none of their decisions.
    pub fn follow_bars(
        &mut self,
        session: &mut Session,
        module: &Module,
        export: Option<&OpenExport>,
        earlier: &[OpenExport],
    ) -> Result<()> {
        let revoked =
            all_decisions(session, module, export).into_iter().filter(|it| it.ruling.is_revoked);
        let (bars, mut sources): (Vec<_>, Vec<_>) = revoked.partition(|it| it.is_bar);
        // A detection of a barred bug gives it an entry, which is revoked from the start.
        let barred = BTreeSet::from_iter(bars.iter().map(|it| it.ruling.signature.bug));
        sources.retain(|it| {
            it.origin != Origin::Shared || it.revoked_names.iter().any(|it| barred.contains(it))
        });
        let bars = Vec::from_iter(bars.iter().map(Decision::key));
        let mut found = self.trace(session, (&bars, export), (&sources, export))?;
        for earlier in earlier {
            let mut sources = decisions(&earlier.history, &module.name, true);
            sources.retain(|it| it.ruling.is_revoked && !it.is_bar);
            let left = Vec::from_iter(bars.iter().copied().filter(|it| !found.contains_key(it)));
            // The builds of two exports have the same numbers.
            let own = std::mem::take(&mut self.known);
            let more = self.trace(session, (&left, export), (&sources, Some(earlier)));
            self.known = own;
            found.extend(more?);
        }
        self.known.extend(found);
        Ok(())
    }

    /// What was found of the source of each bar that has one. Both lists come with the export that their foreign
    /// items are from.
    fn trace(
        &mut self,
        session: &mut Session,
        (bars, bars_export): (&[(Origin, Signature)], Option<&OpenExport>),
        (sources, export): (&[Decision], Option<&OpenExport>),
    ) -> Result<BTreeMap<(Origin, Signature), Finding>> {
        let (mut found, mut on_their_builds) = (BTreeMap::new(), BTreeMap::new());
        if bars.is_empty() || sources.is_empty() {
            return Ok(found);
        }
        self.learn(session, export, sources.iter().map(Decision::key))?;
        for &(origin, barred) in bars {
            let its_export = bars_export.filter(|_| origin == Origin::Export);
            let log = its_export.map_or(session.history(), |it| &it.history);
            let then = log.before_retirement_of(barred.build).unwrap_or(log.chain.services());
            let names = then.names_of(barred);
            let mut source = sources.iter().find(|it| {
                let link = Moved::link(barred.bug, it.ruling.entry).to;
                let source_export = export.filter(|_| it.origin == Origin::Export);
                let is_in_its_log =
                    source_export.map(ptr::from_ref) == its_export.map(ptr::from_ref);
                names.contains(&it.ruling.signature.bug)
                    || it.revoked_names.contains(&barred.bug)
                    || (is_in_its_log && names.contains(&link))
            });
            if source.is_none() {
                // Hosts need not keep a retired build that has no signature. Its bars then go by their sites.
                let then = on_their_builds.entry((origin, barred.build)).or_insert_with(|| {
                    let program = its_export.map(|it| it.program(barred.build));
                    program.unwrap_or_else(|| load_program(session, barred.build)).map(Self::on)
                });
                let Ok(then) = then else { continue };
                then.learn(session, export, sources.iter().map(Decision::key))?;
                let name = |it: &Decision| then.known[&it.key()].names.get(&barred.bug);
                source = sources.iter().find(|it| name(it).is_some_and(|it| it.is_same));
            }
            if let Some(source) = source {
                found.insert((origin, barred), self.known[&source.key()].clone());
            }
        }
        Ok(found)
    }

    fn learn(
        &mut self,
        session: &mut Session,
        export: Option<&OpenExport>,
        keys: impl Iterator<Item = (Origin, Signature)>,
    ) -> Result<()> {
        let unknown = Vec::from_iter(keys.filter(|key| !self.known.contains_key(key)));
        for keys in unknown.chunk_by(|a, b| (a.0, a.1.build) == (b.0, b.1.build)) {
            self.replay(session, export.filter(|_| keys[0].0 == Origin::Export), keys)?;
        }
        Ok(())
    }

    /// Finds out about some signatures of one build.
    fn replay(
        &mut self,
        session: &mut Session,
        export: Option<&OpenExport>,
        keys: &[(Origin, Signature)],
    ) -> Result<()> {
        let (build, signatures) = (keys[0].1.build, Vec::from_iter(keys.iter().map(|it| it.1)));
        let old = match export.map_or_else(|| load_program(session, build), |it| it.program(build))
        {
            Ok(program) => program,
            Err(error) => {
                eprintln!("warning: {error:#}");
                let doubt = Some(NO_MODULE);
                self.known
                    .extend(keys.iter().map(|&it| (it, Finding { doubt, ..Finding::default() })));
                return Ok(());
            }
        };
        let trips = |it: Signature, input: &[u8]| may_prove(&old, input, it.bug);
        let retired = match export {
            _ if !old.is_retired() => None,
            Some(export) => Some(RetiredSites::read(export.module(build))?),
            None => Some(RetiredSites::read(&read_module(session, build)?)?),
        };
        // The upgrade that left a build of another kind behind has dealt with what it could not map.
        let is_left = export.is_none() && session.chain().services().live_build(build).is_none();
        let first_native =
            (is_left && old.is_retired()).then(|| next_native(session, build)).flatten();
        let follow = |bug, input: &Bytes| {
            let (outcome, evidence) = match &retired {
                Some(sites) => sites.follow_via(bug, input, first_native.as_ref(), &self.new)?,
                None => old.follow_closely(bug, input, &self.new)?,
            };
            Ok((
                if is_left && outcome == Elsewhere::Unmapped { Elsewhere::Gone } else { outcome },
                evidence,
            ))
        };
        let (all, needed) = match export {
            Some(export) => {
                (export.copies(signatures), export.history.chain.committee().weak_quorum())
            }
            None => (
                fetch_copies(session, signatures, trips),
                session.chain().committee().weak_quorum(),
            ),
        };
        for (signature, mut copies) in all {
            let judge = |it: &Copies| compare(signature.bug, it, needed, follow, (&old, &self.new));
            let mut finding = match retired.as_ref().filter(|_| export.is_none()) {
                Some(sites) => {
                    let native = first_native.as_ref().unwrap_or(&self.new);
                    let is_exact = |it: &Bytes| sites.is_exact(signature.bug, it, native);
                    judge_hearsay(&mut copies, judge, is_exact, || {
                        let all = fetch_every_copy(session, signature);
                        let inputs =
                            all.values().flat_map(|it| it.iter()).map(|it| it.0.input.clone());
                        let testimony = Testimony::new(signature, false);
                        (inputs.collect(), has_true_copy(session.chain(), testimony, &all))
                    })?
                }
                None => judge(&copies)?,
            };
            // The new build may need the bytes that were cut out of the evidence.
            let trimmed =
                Vec::from_iter(copies.0.keys().filter(|it| trimmed_from(it).is_some()).cloned());
            if finding.names.is_empty() && !trimmed.is_empty() && export.is_none() {
                let whole = trimmed.iter().filter_map(|it| fetch_original(session, it));
                let whole = Vec::from_iter(whole.filter(|it| trips(signature, it)));
                let has_all = whole.len() == trimmed.len();
                whole.into_iter().for_each(|it| _ = copies.0.entry(it).or_default());
                finding = judge(&copies)?;
                if finding.names.is_empty() && !has_all {
                    let why =
                        "its evidence may be trimmed, and the whole exploit could not be fetched";
                    finding.doubt.get_or_insert(why);
                }
            }
            let looks_fixed = finding.names.is_empty() && finding.doubt.is_none();
            if looks_fixed
                && keys[0].0 == Origin::Shared
                && may_be_renamed(session, (&old, signature), &copies, &self.new)?
            {
                finding.doubt = Some(MAY_BE_RENAMED);
            }
            finding.is_partial = retired.as_ref().is_some_and(|sites| {
                let mut same = finding.names.iter().filter(|it| it.1.is_same);
                same.any(|(&name, _)| !sites.is_whole(signature.bug, name))
            });
            if copies.holders() < needed {
                finding.doubt = Some(NO_EVIDENCE);
            }
            self.known.insert((keys[0].0, signature), finding);
        }
        Ok(())
    }
}

/// The first native build that the service got after `build`, of those that can be loaded.
fn next_native(session: &mut Session, build: BuildId) -> Option<Program> {
    let services = session.chain().shared_services();
    let later = services.history(&services.build(build)?.module.name).filter(|it| it.0 > build);
    later.filter_map(|it| load_program(session, it.0).ok()).find(|it| !it.is_retired())
}

/// What this fleet and `export` have decided about the service of `module`, except on that build itself.
fn all_decisions(session: &Session, module: &Module, export: Option<&OpenExport>) -> Vec<Decision> {
    let mut all = decisions(session.history(), &module.name, false);
    let module_of =
        |it: &Decision| Some(&session.chain().services().build(it.key().1.build)?.module);
    all.retain(|it| it.origin != Origin::Shared || module_of(it) != Some(module));
    let Some(OpenExport { history, taken, .. }) = export else { return all };
    for mut it in decisions(history, &module.name, true) {
        it.is_taken = taken.contains(&it.ruling.entry);
        let is_outdated = !it.is_undone
            && !it.is_taken
            && was_undone(session.history(), history, it.ruling.entry);
        it.is_pending &= !is_outdated;
        it.is_undone |= is_outdated;
        all.push(it);
    }
    all
}

/// No member could replay these `copies`, so they may all be a liar's. Unless they show exactly where the bug is, those of
/// its `other_holders` are tried too. Those add to no copy's support, since any number of such hosts may lie. One is
/// surely true if they include those of f+1 hosts that ordered the signature, which `other_holders` says too.
fn judge_hearsay(
    copies: &mut Copies,
    judge: impl Fn(&Copies) -> Result<Finding>,
    is_exact: impl Fn(&Bytes) -> bool,
    other_holders: impl FnOnce() -> (Vec<Bytes>, bool),
) -> Result<Finding> {
    let finding = judge(copies)?;
    let is_found = finding.names.values().any(|it| it.is_same);
    if is_found && copies.0.keys().all(&is_exact) {
        return Ok(finding);
    }
    let (others, has_true_one) = other_holders();
    others.into_iter().for_each(|it| _ = copies.0.entry(it).or_default());
    let mut finding = judge(copies)?;
    // A like fault elsewhere passes for the bug only while no copy shows the bug itself.
    let mut exact = copies.clone();
    exact.0.retain(|input, _| is_exact(input));
    if !exact.0.is_empty() {
        let sure = judge(&exact)?.names;
        finding.names.iter_mut().for_each(|(bug, it)| it.is_same &= sure.contains_key(bug));
    } else if !has_true_one {
        finding.doubt.get_or_insert(HEARSAY);
    }
    Ok(finding)
}

/// A traitor chooses its own copy, so a bug has moved only if those of `needed` members show that.
fn compare(
    bug: BugId,
    copies: &Copies,
    needed: usize,
    follow: impl Fn(BugId, &Bytes) -> Result<(Elsewhere, Bytes)>,
    (old, new): (&Program, &Program),
) -> Result<Finding> {
    let (mut finding, mut support) = (Finding::default(), BTreeMap::<_, usize>::new());
    for (input, holders) in &copies.0 {
        let (outcome, evidence) = follow(bug, input)?;
        let support = support.entry(outcome).or_default();
        *support += holders.len();
        let found = match outcome {
            Elsewhere::Named(name) if name == bug || *support >= needed => Ok((name, true)),
            Elsewhere::Named(name) if new.run(&evidence)?.reportable.contains(&name) => {
                Ok((name, false))
            }
            // Nothing shows that one member's copy trips a retired build's bug at all.
            Elsewhere::OtherBug(name) if !old.is_retired() || *support >= needed => {
                Ok((name, false))
            }
            Elsewhere::Named(_) | Elsewhere::OtherBug(_) => {
                Err("fewer than f+1 members' exploits trip the same bug on the new build")
            }
            Elsewhere::OtherRead => Err(OTHER_FAULT),
            Elsewhere::Tolerated => {
                Err("its exploit trips a fault that the new benign requests make tolerated")
            }
            Elsewhere::Jumps { at_same_site: true } => Err(STILL_STOPPED),
            Elsewhere::Jumps { .. } => {
                Err("its exploit now lands in another object, where no replay can prove it")
            }
            Elsewhere::TooLarge => Err("its exploit is over the new max_request_bytes"),
            Elsewhere::Unfinished => Err(
                "its exploit now runs out of budget, ends the program, or needs what the sandbox lacks",
            ),
            Elsewhere::Unmapped => {
                Err("its exploit trips nothing on a build of this other kind, which proves no fix")
            }
            Elsewhere::Gone => continue,
        };
        match found {
            Ok((name, is_same)) => {
                finding.names.entry(name).or_insert(Name { evidence, is_same }).is_same |= is_same
            }
            Err(why) => {
                finding.doubt = finding.doubt.filter(|_| why == STILL_STOPPED).or(Some(why))
            }
        }
    }
    // A traitor's copy could otherwise put any bug in doubt.
    finding.doubt.take_if(|_| !finding.names.is_empty());
    Ok(finding)
}

const NO_MODULE: &str = "the module of its build cannot be loaded";

const NO_EVIDENCE: &str = "fewer than f+1 members that answer have its evidence";

const OTHER_OBSERVERS: &str = "its observation named hosts or datacenters that this fleet lacks; give `cordon observe` for it again";

const HEARSAY: &str = "every copy of its evidence may be a liar's, since too few of the hosts that ordered it have one";

const MAY_BE_RENAMED: &str = "its evidence trips nothing, but is only a part of the attack, and its function may have a new name";

/// This is no doubt on a build that shares the signature.
pub(super) const STILL_STOPPED: &str =
    "its exploit now lands in another object, so it cannot be confirmed again";

pub(super) const OTHER_FAULT: &str =
    "its exploit trips a fault that it did not, which may or may not be the same bug";

#[cfg(test)]
mod tests {
    use cordon_ledger::HostId;

    use cordon_agent::retired_name;

    use super::super::retired_tests::{BUG, both, mailgate_on_both};
    use super::*;

    #[test]
    fn one_true_copy_carries_a_signature_over_though_every_member_has_a_liar_s() {
        let folder = tempfile::tempdir().unwrap();
        let (sites, old, new) = mailgate_on_both(folder.path());
        let mailgate = cordon_fixtures::service("mailgate").unwrap();
        let exploit = Bytes::from(mailgate.attack("quoted-boundary", 0));
        let name = new.explain(&exploit).unwrap()[0].bug;
        let follow = |bug, input: &Bytes| sites.follow_via(bug, input, None, &new);
        let judge = |it: &Copies| compare(BUG.to_be_bytes(), it, 2, follow, (&old, &new));
        for lie in [mailgate.legit(0), mailgate.attack("long-header", 0)] {
            let mut copies = Copies([(lie.into(), (0..4).map(HostId).collect())].into());
            assert!(!judge(&copies).unwrap().names.contains_key(&name), "the control");
            let is_exact = |it: &Bytes| sites.is_exact(BUG.to_be_bytes(), it, &new);
            let finding =
                judge_hearsay(&mut copies, judge, is_exact, || (vec![exploit.clone()], false))
                    .unwrap();
            assert_eq!(finding.names[&name].evidence, exploit);
            assert!(!finding.names[&name].is_same, "one host's word must move no revocation");
        }
    }

    #[test]
    fn a_liar_s_exploit_of_another_bug_stops_the_upgrade_once_the_true_copies_may_be_gone() {
        let folder = tempfile::tempdir().unwrap();
        let (sites, old, new) = mailgate_on_both(folder.path());
        let lie = cordon_fixtures::service("mailgate").unwrap().attack("long-header", 0);
        let follow = |bug, input: &Bytes| sites.follow_via(bug, input, None, &new);
        let judge = |it: &Copies| compare(BUG.to_be_bytes(), it, 2, follow, (&old, &new));
        let is_exact = |it: &Bytes| sites.is_exact(BUG.to_be_bytes(), it, &new);
        let doubt = |has_true_one| {
            let mut copies = Copies([(lie.clone().into(), (0..4).map(HostId).collect())].into());
            judge_hearsay(&mut copies, judge, is_exact, || (Vec::new(), has_true_one))
                .unwrap()
                .doubt
        };
        assert_eq!([true, false].map(doubt), [None, Some(HEARSAY)]);
    }

    #[test]
    fn a_liar_s_like_fault_in_another_function_takes_no_revocation() {
        let body = "int other(int); return 9 / data[0] + other(data[1]); }
            __attribute__((noinline)) int other(int by) { return 9 / by;";
        let folder = tempfile::tempdir().unwrap();
        let ((sites, new), bug) =
            (both(body, "none", folder.path()), retired_name("division", 1, 0));
        let follow = |bug, input: &Bytes| sites.follow_via(bug, input, None, &new);
        let judge = |it: &Copies| compare(bug, it, 2, follow, (&new, &new));
        let is_sure = |others| {
            let mut copies = Copies([(vec![1, 0].into(), (0..4).map(HostId).collect())].into());
            let finding = judge_hearsay(
                &mut copies,
                judge,
                |it| sites.is_exact(bug, it, &new),
                || (others, true),
            );
            Vec::from_iter(finding.unwrap().names.into_values().map(|it| it.is_same))
        };
        assert_eq!(is_sure(Vec::new()), [true], "the control");
        assert_eq!(is_sure(vec![vec![0, 1].into()]), [false, false]);
    }
}
