//! The input of one submission and the reports on it, from which a candidate is made.

use std::collections::BTreeMap;

use bytes::Bytes;
use cordon_ledger::{
    Candidate, Context, Digest, HostId, Report, Seal, SealClaim, SecretKey, Signature, Statement,
};

pub(super) struct Reports {
    signature: Signature,
    pub input: Bytes,
    /// The hash of the statement that every report seals.
    digest: Digest,
    /// These are not checked as they are added, so some may be forged.
    seals: BTreeMap<HostId, Seal>,
    /// The reports of a candidate that this host has inherited. They may outlast a handover that seats their authors.
    inherited: Vec<Report>,
    /// The count of the fleet's changes, and the reporters, when a candidate's seals were last found valid.
    checked: Option<(u64, Vec<HostId>)>,
}

impl Reports {
    /// Starts with this host's own report, since this host has replayed the input.
    pub fn new(cx: Context, identity: &SecretKey, signature: Signature, input: Bytes) -> Self {
        let fleet = cx.chain.fleet().id();
        let report = Statement::Report { signature, input: Digest::of_bytes(&input) };
        let seals = BTreeMap::from([(cx.me, identity.seal(fleet, &report))]);
        Self {
            signature,
            input,
            digest: report.digest(fleet),
            seals,
            inherited: Vec::new(),
            checked: None,
        }
    }

    /// How many more reports a candidate needs. It is never 0, since some may turn out not to count.
    pub fn missing(&self, cx: Context) -> usize {
        let committee = cx.chain.committee();
        let held = self.seals.keys().filter(|&&host| !committee.has(host)).count();
        committee.weak_quorum().saturating_sub(held).max(1)
    }

    /// Whether any witness has reported.
    pub fn has_witnesses(&self) -> bool {
        self.seals.len() > 1
    }

    pub fn is_inherited(&self) -> bool {
        !self.inherited.is_empty()
    }

    pub fn has(&self, host: HostId) -> bool {
        self.seals.contains_key(&host)
    }

    pub fn add(&mut self, host: HostId, seal: Seal) {
        self.seals.insert(host, seal);
        self.checked = None;
    }

    pub fn inherit(&mut self, reports: Vec<Report>) {
        self.inherited = reports;
    }

    /// The candidate, if there are f+1 valid reports from enrolled hosts outside the current committee, or
    /// the inherited reports still stand.
    ///
    /// Seals are checked only once there are f+1 of them, because one batch is cheaper. They are checked
    /// again after any change to the fleet, which may have given a reporter new keys.
    pub fn candidate(&mut self, cx: Context) -> Option<Candidate> {
        let candidate = self.unchecked_candidate(cx)?;
        let current = Some((cx.chain.fleet().changes(), candidate.reporters().collect()));
        if self.checked == current || candidate.is_sealed(cx.chain) {
            self.checked = current;
            return Some(candidate);
        }
        self.drop_invalid(cx);
        self.unchecked_candidate(cx)
    }

    fn unchecked_candidate(&self, cx: Context) -> Option<Candidate> {
        let committee = cx.chain.committee();
        let counts = |host: HostId| !committee.has(host) && cx.chain.fleet().has(host);
        let reports = self.seals.iter().map(|(&host, &seal)| Report { host, seal });
        let reports: Vec<_> =
            reports.filter(|report| counts(report.host)).take(committee.weak_quorum()).collect();
        let candidate =
            |reports| Candidate { signature: self.signature, input: self.input.clone(), reports };
        let mut candidates = [reports, self.inherited.clone()].into_iter().map(candidate);
        candidates.find(|it| it.check_reporters(cx.chain).is_ok())
    }

    /// Drops each report that is forged, or whose host has left the fleet or changed its key.
    fn drop_invalid(&mut self, cx: Context) {
        self.seals.retain(|&host, &mut seal| {
            cx.chain.fleet().get(host).is_some_and(|record| {
                cx.chain.verify(&[SealClaim { key: record.identity(), digest: self.digest, seal }])
            })
        });
        let (input, reports) = (self.input.clone(), self.inherited.clone());
        if !(Candidate { signature: self.signature, input, reports }).is_sealed(cx.chain) {
            self.inherited.clear();
        }
    }
}
