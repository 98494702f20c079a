//! What is owed and what is forbidden once a signature can be revoked, allowed and ordered again.

use std::collections::{BTreeMap, BTreeSet};

use cordon_host::{Detection, Reply, RequestId};
use cordon_ledger::{
    BugId, BuildId, Chain, Command, Context, Height, HostId, Installed, LogIndex, Signature,
    SignatureState,
};

use super::{Checker, Promise, Verdict};
use crate::{FakeDisk, sandbox};

/// A detection's encoded record, with the height and the signatures in it.
type Written = (Vec<u8>, Height, Vec<Signature>);

#[derive(Default)]
pub(crate) struct Decisions {
    /// Each signature's state after each block that changed it.
    changes: BTreeMap<Signature, Vec<(Height, SignatureState)>>,
    entries: BTreeMap<LogIndex, Signature>,
    pub ever_revoked: BTreeSet<Signature>,
    /// Whether the builds share their revocations.
    is_shared: bool,
    first_names: BTreeMap<BugId, BugId>,
    /// By their first names.
    revoked_bugs: BTreeSet<BugId>,
    /// The detections that await an answer, each with the height of its host's log when it came.
    asked: BTreeMap<RequestId, (Height, Vec<Signature>)>,
    /// The detections that each host has written since its last sync.
    pub(super) unsynced: BTreeMap<HostId, Vec<Written>>,
    /// The signatures that these hosts have promised to have ordered above these heights.
    pub promised: BTreeSet<(HostId, Signature, Height)>,
    /// Those that a detector was told were confirmed. They outlive their hosts, so nothing excuses them.
    reported: BTreeSet<(HostId, Signature, Height)>,
}

impl Decisions {
    pub(super) fn on_block(&mut self, new: &Installed) {
        for (index, _, entry) in new.block.batch.hashed(new.previous) {
            let state = |signature| self.state_at(signature, new.height);
            match (entry.signature(), entry.command().map(|it| &it.command)) {
                (Some(signature), _) if state(signature) == SignatureState::Open => {
                    let is_revoked = self.is_shared
                        && self.revoked_bugs.contains(&self.first_name(signature.bug));
                    self.entries.insert(index, signature);
                    let changes = self.changes.entry(signature).or_default();
                    changes.push((new.height, SignatureState::Ordered(index)));
                    changes.extend(is_revoked.then_some((new.height, SignatureState::Revoked)));
                }
                (_, Some(Command::Revoke(index))) => {
                    self.revoked_bugs.insert(self.first_name(self.entries[index].bug));
                    let revoked = self.change_kin(*index, new.height, SignatureState::Revoked);
                    self.ever_revoked.extend(revoked);
                }
                (_, Some(Command::Allow(index))) => {
                    self.revoked_bugs.remove(&self.first_name(self.entries[index].bug));
                    self.change_kin(*index, new.height, SignatureState::Open);
                    for (&index, &signature) in self.entries.range(new.previous.0.next()..) {
                        if self.state_at(signature, new.height) == SignatureState::Open {
                            self.changes
                                .entry(signature)
                                .or_default()
                                .push((new.height, SignatureState::Ordered(index)));
                        }
                    }
                }
                (_, Some(Command::AddBuild { moved, .. })) => {
                    self.is_shared = true;
                    for it in moved {
                        let knows = |bug| {
                            self.first_names.contains_key(&bug)
                                || self.changes.keys().any(|it| it.bug == bug)
                        };
                        if knows(it.from) && !knows(it.to) {
                            self.first_names.insert(it.to, self.first_name(it.from));
                        }
                    }
                }
                (_, Some(Command::Bar(signature))) => {
                    self.is_shared = true;
                    self.revoked_bugs.insert(signature.bug);
                    self.first_names.insert(signature.bug, signature.bug);
                }
                _ => {}
            }
        }
    }

    fn first_name(&self, bug: BugId) -> BugId {
        self.first_names.get(&bug).copied().unwrap_or(bug)
    }

    /// Gives `state` to the entry's signature and to the others of its bug that are not open, and returns them.
    fn change_kin(
        &mut self,
        entry: LogIndex,
        height: Height,
        state: SignatureState,
    ) -> Vec<Signature> {
        let named = self.entries[&entry];
        let is_kin = |it: Signature| {
            it == named || (self.is_shared && self.first_name(it.bug) == self.first_name(named.bug))
        };
        let changes =
            |&it: &Signature| is_kin(it) && self.state_at(it, height) != SignatureState::Open;
        let kin = Vec::from_iter(self.changes.keys().copied().filter(changes));
        kin.iter().for_each(|&it| self.changes.entry(it).or_default().push((height, state)));
        kin
    }

    /// The state on a build that is live at that height.
    fn state_at(&self, signature: Signature, height: Height) -> SignatureState {
        let mut changes = self.changes.get(&signature).into_iter().flatten();
        changes.rfind(|change| change.0 <= height).map_or(SignatureState::Open, |change| change.1)
    }

    /// The height of the last block up to `height` that revoked the signature.
    pub(super) fn revoked_in(&self, signature: Signature, height: Height) -> Option<Height> {
        let mut changes = self.changes.get(&signature)?.iter();
        changes.rfind(|it| it.0 <= height && it.1 == SignatureState::Revoked).map(|it| it.0)
    }

    /// The heights of the blocks that have ordered the signature.
    pub fn orderings(&self, signature: Signature) -> impl Iterator<Item = Height> {
        let changes = self.changes.get(&signature).into_iter().flatten();
        changes.filter(|it| matches!(it.1, SignatureState::Ordered(_))).map(|it| it.0)
    }

    /// Whether a block above `height` has the signature, or the log has its bug on a build that replaced its own.
    fn is_kept(&self, chain: &Chain, signature: Signature, height: Height) -> bool {
        let active = sandbox::active_signature(chain, 0).build;
        let later = (signature.build.0..active.0).map(|build| BuildId(build + 1));
        let shared = chain.services().sharing(signature.build).map(|it| it.0);
        let mut others = later.chain(shared).filter(|&build| build != signature.build);
        self.orderings(signature).any(|at| at > height)
            || (chain.services().live_build(signature.build).is_none()
                && others.any(|build| self.changes.contains_key(&Signature { build, ..signature })))
    }
}

impl Checker {
    pub fn on_detected(&mut self, host: HostId, request_id: RequestId, detection: &Detection) {
        let asked = (self.height_of(host), detection.signatures().collect());
        self.decisions.asked.insert(request_id, asked);
    }

    /// A host must get each detection into the log from the moment that it has synced it, answered or not.
    /// One that has been told to leave is held only to its answer.
    pub fn on_detections_synced(&mut self, host: HostId, disk: &FakeDisk) {
        for (record, height, signatures) in
            self.decisions.unsynced.remove(&host).unwrap_or_default()
        {
            let is_staying = self.chain.fleet().has(host) && !self.chain.fleet().is_leaving(host);
            if disk.holds(&record) && !self.lies(host) && is_staying {
                let is_open =
                    |&it: &Signature| self.decisions.state_at(it, height) == SignatureState::Open;
                let open = Vec::from_iter(signatures.into_iter().filter(is_open));
                self.decisions.promised.extend(open.into_iter().map(|it| (host, it, height)));
            }
        }
    }

    /// A detector drops its input on any answer but `Busy`, so the answer must be true of the host's log.
    pub fn on_reply(&mut self, host: HostId, request_id: RequestId, reply: Reply) -> Verdict {
        let asked = self.decisions.asked.remove(&request_id).filter(|_| !self.lies(host));
        let Some((height, signatures)) = asked else { return Ok(()) };
        let state = |signature| self.decisions.state_at(signature, height);
        let open =
            Vec::from_iter(signatures.iter().filter(|&&it| state(it) == SignatureState::Open));
        let are_confirmed = open.iter().all(|&&it| self.is_certifiable_at(it, height));
        let is_true = match reply {
            Reply::Busy => true,
            Reply::Reported | Reply::Kept => {
                let is_safe = |&&it: &&Signature| {
                    self.is_certifiable_at(it, height)
                        || self.decisions.orderings(it).any(|at| at > height)
                };
                let is_true = reply == Reply::Kept || open.iter().all(is_safe);
                let promises = open.into_iter().map(|&it| (host, it, height));
                match reply {
                    Reply::Kept => self.decisions.promised.extend(promises),
                    _ => self.decisions.reported.extend(promises),
                }
                is_true
            }
            Reply::Covered(None) => are_confirmed && !open.is_empty(),
            Reply::Covered(Some(index)) => {
                are_confirmed
                    && signatures.iter().any(|&it| state(it) == SignatureState::Ordered(index))
            }
            Reply::Revoked => signatures.iter().all(|&it| state(it) == SignatureState::Revoked),
        };
        Promise::Verified.holds(is_true, || {
            format!("h{host} answers {reply:?} at #{height} for bug {}", request_id.0 as u32)
        })
    }

    /// Whether there can be a certificate for the signature that a log of this height has not settled.
    pub(super) fn is_certifiable_at(&self, signature: Signature, height: Height) -> bool {
        self.confirmations.certifiable.get(&signature).is_some_and(|&(_, listed_at)| {
            !self.decisions.orderings(signature).any(|at| listed_at < at && at <= height)
        })
    }

    /// The first signature that a detector was promised, and that the log has not ordered since.
    pub fn broken_promise(&self) -> Option<(HostId, Signature, Height)> {
        let mut promised = self.decisions.promised.union(&self.decisions.reported).copied();
        promised
            .find(|&(_, signature, height)| !self.decisions.is_kept(&self.chain, signature, height))
    }

    /// A host must agree with the log on each signature that was ever revoked, and may enforce an
    /// allowed one only on a new certificate.
    pub fn check_revoked(&self, host: HostId, cx: Context) -> Verdict {
        let height = cx.chain.height();
        self.decisions.ever_revoked.iter().try_for_each(|&signature| {
            let (state, bug) = (cx.chain.signature_state(signature), sandbox::number(signature));
            let is_true = state == SignatureState::NoSuchBuild
                || state == self.decisions.state_at(signature, height);
            Promise::OneLog.holds(is_true, || format!("h{host} has bug {bug} as {state:?}"))?;
            let may_enforce =
                state == SignatureState::Open && self.is_certifiable_at(signature, height);
            let is_vouched = state == SignatureState::Open
                && cx.confirmed.voucher(cx.chain, signature).is_some_and(|it| self.is_true(it, cx));
            Promise::Certified.holds(may_enforce || is_vouched || !cx.enforces(signature), || {
                format!("h{host} enforces bug {bug} at #{height}, after its revocation")
            })
        })
    }
}
