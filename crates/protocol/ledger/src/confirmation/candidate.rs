//! The evidence for a signature, and the two checks that a member makes before it votes.
//!
//! Each check yields a new type, so no check can be skipped. A [`Candidate`] whose reports are
//! valid becomes a [`BackedCandidate`], and this host's own replay turns that into a
//! [`ReplayedCandidate`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BugId, Chain, Digest, HostId, LogIndex, Rejection, Seal, SealClaim, Signature, Statement,
};

impl Statement<'_> {
    /// A host's report that an input of its own trips the signature's bug. It names no input, so a member can
    /// add up the reports of hosts that caught different variants.
    pub fn detection(signature: Signature) -> Self {
        Self::Report { signature, input: Digest::default() }
    }
}

/// One host's seal over [`Statement::Report`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub host: HostId,
    pub seal: Seal,
}

/// A captured input, with the reports of f+1 hosts that it trips the signature's bug. Either all of them
/// name this input, or each is a [`Statement::detection`].
///
/// The input is never printed, because it is a working exploit and may hold a customer's data.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, derive_more::Debug)]
#[debug("Candidate({signature:?}, {} bytes, {reports:?})", input.len())]
pub struct Candidate {
    pub signature: Signature,
    pub input: Bytes,
    /// The reports, in ascending order of their hosts.
    pub reports: Vec<Report>,
}

impl Candidate {
    pub fn reporters(&self) -> impl Iterator<Item = HostId> {
        self.reports.iter().map(|report| report.host)
    }

    /// Checks that the reports name f+1 distinct enrolled hosts outside the committee. It checks no seal.
    pub fn check_reporters(&self, chain: &Chain) -> Result<(), Rejection> {
        let may_report = |host| chain.fleet().has(host) && !chain.committee().has(host);
        let sound = self.has_reports(chain) && self.reporters().all(may_report);
        if sound { Ok(()) } else { Err(Rejection::TooFewReports) }
    }

    fn has_reports(&self, chain: &Chain) -> bool {
        self.reports.len() == chain.committee().weak_quorum()
            && self.reports.is_sorted_by(|a, b| a.host < b.host)
    }

    /// Whether the reports were valid when the signature was last ordered, judged by the
    /// committees and the keys of that time.
    ///
    /// The state may have forgotten the outgoing committee of that time, and then this refuses a candidate
    /// that was inherited from it. A caller that has the blocks uses [`Candidate::backs_the_log_after`].
    pub fn backs_the_log(&self, chain: &Chain) -> bool {
        self.backs_the_log_after(chain, None)
    }

    /// As [`Candidate::backs_the_log`]. `outgoing` are the hosts that handed over to the committee that last
    /// ordered the signature, and count only if the state has forgotten them.
    pub fn backs_the_log_after(&self, chain: &Chain, outgoing: Option<&[HostId]>) -> bool {
        let Some(index) = chain.services().ordered_at(self.signature) else { return false };
        let is_outside = |hosts: &[HostId]| !self.reporters().any(|host| hosts.contains(&host));
        self.has_reports(chain)
            && (is_outside(chain.certifiers(index))
                || chain.outgoing_at(index).or(outgoing).is_some_and(is_outside))
            && (self.was_sealed_at(chain, index) || self.was_sealed_before(chain, index))
    }

    /// Whether each report is by some key that its host had until `index`. A voucher stands if a reporter leaves or
    /// changes its key afterwards, so the reports that its signers checked must stand too.
    fn was_sealed_before(&self, chain: &Chain, index: LogIndex) -> bool {
        let keys_of = |host| chain.fleet().identities_until(host, index);
        self.reporters()
            .any(|host| keys_of(host).next_back() != chain.fleet().identity_at(host, index))
            && self.statements().iter().any(|statement| {
                self.reports.iter().all(|report| {
                    keys_of(report.host).any(|key| chain.verify_seal(key, statement, report.seal))
                })
            })
    }

    /// The two statements of which all the reports must seal one.
    fn statements(&self) -> [Statement<'static>; 2] {
        let (signature, input) = (self.signature, Digest::of_bytes(&self.input));
        [Statement::Report { signature, input }, Statement::detection(signature)]
    }

    /// Whether each report was sealed by the enrolled host that it names.
    pub fn is_sealed(&self, chain: &Chain) -> bool {
        self.was_sealed_at(chain, chain.last().0.next())
    }

    /// Whether these reports were sealed by the hosts that they name, and for this very input.
    pub fn are_sealed(&self, chain: &Chain, reports: &[Report]) -> bool {
        let input = Digest::of_bytes(&self.input);
        let statement = Statement::Report { signature: self.signature, input };
        Self::seal(chain, chain.last().0.next(), reports, &statement)
    }

    fn was_sealed_at(&self, chain: &Chain, index: LogIndex) -> bool {
        self.statements().iter().any(|statement| Self::seal(chain, index, &self.reports, statement))
    }

    /// Whether all the `reports` seal `statement`, with the keys that their hosts had at `index`.
    fn seal(chain: &Chain, index: LogIndex, reports: &[Report], statement: &Statement) -> bool {
        let digest = statement.digest(chain.fleet().id());
        let claim = |report: &Report| {
            let key = chain.fleet().identity_at(report.host, index)?;
            Some(SealClaim { key, digest, seal: report.seal })
        };
        reports.iter().map(claim).collect::<Option<Vec<_>>>().is_some_and(|c| chain.verify(&c))
    }
}

/// A candidate whose reports have been checked.
#[derive(Clone, Debug)]
pub struct BackedCandidate {
    candidate: Candidate,
    /// The serial number of the last command when the reports were checked. A later command may
    /// have changed a reporter's key.
    serial: u64,
}

impl BackedCandidate {
    pub fn verify(candidate: Candidate, chain: &Chain) -> Result<Self, Rejection> {
        candidate.check_reporters(chain)?;
        if candidate.is_sealed(chain) {
            Ok(Self { candidate, serial: chain.serial() })
        } else {
            Err(Rejection::BadSeal)
        }
    }

    pub fn candidate(&self) -> &Candidate {
        &self.candidate
    }

    /// Marks the candidate as replayed if its bug is among `bugs`, which this host's own sandbox
    /// found in the input.
    pub fn replayed(self, bugs: &[BugId]) -> Result<ReplayedCandidate, Self> {
        if bugs.contains(&self.candidate.signature.bug) {
            Ok(ReplayedCandidate(self))
        } else {
            Err(self)
        }
    }
}

/// A backed candidate that this host has replayed itself: the only thing a member will vouch for.
#[derive(Clone, Debug)]
pub struct ReplayedCandidate(BackedCandidate);

impl ReplayedCandidate {
    pub fn candidate(&self) -> &Candidate {
        &self.0.candidate
    }

    /// Whether the reports are still valid. The committee or a reporter's key may have changed
    /// since they were checked.
    pub fn is_still_backed(&self, chain: &Chain) -> bool {
        self.candidate().check_reporters(chain).is_ok()
            && (self.0.serial == chain.serial() || self.candidate().is_sealed(chain))
    }

    pub fn into_candidate(self) -> Candidate {
        self.0.candidate
    }
}
