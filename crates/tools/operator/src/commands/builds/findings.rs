//! Replays the evidence behind each of a service's decisions on a new build.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use cordon_host::Testimony;
use cordon_ledger::{BugId, BuildId, Module, Ruling, Services, Signature};
use cordon_sandbox::{Elsewhere, Program, trimmed_from};

use super::retired::RetiredSites;
use crate::audit::export::OpenExport;
use crate::client::copies::{Copies, fetch_copies};
use crate::client::evidence::{
    fetch_every_copy, has_true_copy, load_program, may_prove, read_module,
};
use crate::client::originals::fetch_original;
use crate::client::session::Session;

/// Where a decision was made. Of two about one bug, the lesser wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Origin {
    /// On a build whose signatures the new one shares.
    Shared,
    /// On a build that this fleet has left behind, by an activation or by retiring the service.
    Earlier,
    Export,
}

pub(super) struct Decision {
    pub origin: Origin,
    pub ruling: Ruling,
    /// Whether the revocation has since been undone. It then only outweighs earlier decisions.
    pub is_undone: bool,
    pub finding: Finding,
}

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
    ) -> Result<Vec<Decision>> {
        let services = session.chain().shared_services();
        let shared =
            services.get(&module.name).into_iter().flat_map(|it| services.sharing(it.active));
        let shared = BTreeMap::from_iter(shared);
        let own = rulings(&services, &module.name).filter_map(|it| {
            match shared.get(&it.signature.build) {
                Some(build) => (build.module != *module).then_some((Origin::Shared, it)),
                None => Some((Origin::Earlier, it)),
            }
        });
        let theirs = export.into_iter().flat_map(|it| rulings(it.chain.services(), &module.name));
        let all = Vec::from_iter(own.chain(theirs.map(|it| (Origin::Export, it))));

        let logs = [
            Some((Origin::Shared, &*services)),
            export.map(|it| (Origin::Export, it.chain.services())),
        ];
        for (origin, log) in logs.into_iter().flatten() {
            for Ruling { signature, .. } in log.bars() {
                let finding = self.of_bar(log, signature);
                self.known.entry((origin, signature)).or_insert(finding);
            }
        }
        self.learn(session, export, all.iter().map(|&(origin, it)| (origin, it.signature)))?;
        let decision = |(origin, ruling): (_, Ruling)| {
            let log = export
                .filter(|_| origin == Origin::Export)
                .map_or(&*services, |it| it.chain.services());
            let Signature { build, bug } = ruling.signature;
            let is_undone = log.build(build).is_some_and(|it| it.allowed.contains_key(&bug));
            Decision {
                origin,
                ruling,
                is_undone,
                finding: self.known[&(origin, ruling.signature)].clone(),
            }
        };
        let mut decisions = Vec::from_iter(all.into_iter().map(decision));
        // Among the shared builds a signature outweighs a revocation, since nothing may be lifted unasked.
        decisions.sort_by_key(|it| {
            let age = (it.origin != Origin::Shared).then_some(Reverse(it.ruling.signature.build));
            (it.origin, age, it.ruling.is_revoked, it.is_undone)
        });
        Ok(decisions)
    }

    /// The names that surely belong to the bug of a signature whose build has been left behind.
    pub fn names_of(mut self, session: &mut Session, left: Signature) -> Result<Vec<BugId>> {
        let key = (Origin::Earlier, left);
        self.replay(session, None, &[key])?;
        Ok(self.known[&key].names.iter().filter(|it| it.1.is_same).map(|it| *it.0).collect())
    }

    /// Follows each barred bug by the evidence of the revocation that it came from, in this log or in `export`.
    pub fn follow_bars(
        &mut self,
        session: &mut Session,
        module: &Module,
        export: Option<&OpenExport>,
    ) -> Result<()> {
        let services = session.chain().shared_services();
        let own = rulings(&services, &module.name).filter(|it| it.is_revoked);
        let (bars, own): (Vec<_>, Vec<_>) =
            own.partition(|it| services.bars().any(|bar| bar == *it));
        let own = own.iter().filter(|it| !services.is_shared(it.signature.build));
        let theirs = export.into_iter().map(|it| it.chain.services()).flat_map(|log| {
            let has_evidence =
                |it: &Ruling| it.is_revoked && log.ordered_at(it.signature).is_some();
            rulings(log, &module.name).filter(has_evidence)
        });
        let theirs = theirs.map(|it| (Origin::Export, it.signature));
        let sources = Vec::from_iter(own.map(|it| (Origin::Earlier, it.signature)).chain(theirs));
        for build in BTreeSet::from_iter(bars.iter().map(|it| it.signature.build)) {
            let mut then = Self::on(load_program(session, build)?);
            then.learn(session, export, sources.iter().copied())?;
            self.learn(session, export, sources.iter().copied())?;
            for Ruling { signature, .. } in bars.iter().filter(|it| it.signature.build == build) {
                let is_source = |it: &&_| {
                    then.known[*it].names.get(&signature.bug).is_some_and(|it| it.is_same)
                };
                if let Some(source) = sources.iter().find(is_source)
                    && !self.known[source].names.is_empty()
                {
                    self.known.insert((Origin::Shared, *signature), self.known[source].clone());
                }
            }
        }
        Ok(())
    }

    /// Without evidence, a barred bug can be followed only while one of its names keeps its site.
    fn of_bar(&self, log: &Services, barred: Signature) -> Finding {
        let names = log.rulings(barred.build).into_iter().filter(|it| it.1.signature == barred);
        let kept = names.map(|it| it.0).filter(|&it| self.new.has_site_of(it));
        let names = BTreeMap::from_iter(
            kept.map(|it| (it, Name { evidence: Bytes::new(), is_same: true })),
        );
        let doubt = "it bars a bug in a function that has changed; give --imported the export that it came from";
        Finding { doubt: names.is_empty().then_some(doubt), names, is_partial: false }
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
                let doubt = Some("the module of its build cannot be loaded");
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
                None => old.follow(bug, input, &self.new)?,
            };
            Ok((
                if is_left && outcome == Elsewhere::Unmapped { Elsewhere::Gone } else { outcome },
                evidence,
            ))
        };
        let (all, needed) = match export {
            Some(export) => (export.copies(signatures), export.chain.committee().weak_quorum()),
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
            finding.is_partial = retired.as_ref().is_some_and(|sites| {
                let mut same = finding.names.iter().filter(|it| it.1.is_same);
                same.any(|(&name, _)| !sites.is_whole(signature.bug, name))
            });
            // An operator has already accepted such a doubt, or has retired the service.
            finding.doubt.take_if(|_| keys[0].0 == Origin::Earlier);
            if copies.holders() < needed {
                finding.doubt = Some("fewer than f+1 members that answer have its evidence");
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

/// The service's signatures in the order of their builds, except those that an activation has carried over to a
/// later entry, and then its bars.
fn rulings(services: &Services, name: &str) -> impl Iterator<Item = Ruling> {
    let all = services.history(name).flat_map(|(build, state)| {
        [(&state.ordered, false), (&state.revoked, true), (&state.allowed, true)]
            .into_iter()
            .flat_map(move |(bugs, is_revoked)| {
                bugs.iter().map(move |(&bug, &entry)| Ruling {
                    entry,
                    signature: Signature { build, bug },
                    is_revoked,
                })
            })
    });
    let carried = services.carried_over(name);
    let is_its = move |it: &Ruling| {
        services.build(it.signature.build).is_some_and(|it| it.module.name == name)
    };
    all.filter(move |it| !carried.contains(&it.entry)).chain(services.bars().filter(is_its))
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
            Elsewhere::TooLarge => Err("its exploit is over the new max_request_bytes"),
            Elsewhere::Unfinished => Err("its exploit now runs out of budget"),
            Elsewhere::Unmapped => {
                Err("its exploit trips nothing on a build of this other kind, which proves no fix")
            }
            Elsewhere::Gone => continue,
        };
        match found {
            Ok((name, is_same)) => {
                finding.names.entry(name).or_insert(Name { evidence, is_same }).is_same |= is_same
            }
            Err(why) => finding.doubt = Some(why),
        }
    }
    // A traitor's copy could otherwise put any bug in doubt.
    finding.doubt.take_if(|_| !finding.names.is_empty());
    Ok(finding)
}

const HEARSAY: &str = "every copy of its evidence may be a liar's, since too few of the hosts that ordered it have one";

pub(super) const OTHER_FAULT: &str =
    "its exploit trips a fault that it did not, which may or may not be the same bug";

#[cfg(test)]
mod tests {
    use cordon_ledger::HostId;

    use super::super::retired::retired_name;
    use super::super::retired::tests::{BUG, both, mailgate_on_both};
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
