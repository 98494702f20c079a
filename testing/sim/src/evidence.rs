//! The checks at the end of a run: who must have each signature's candidate, and who the whole log.

use cordon_ledger::{Chain, HostId, Installed, Signature, Time};

use crate::{Promise, Verdict, World, ms, sandbox};

/// The stores are read only this often, because reading them all is slow.
const LOOK_EVERY: Time = ms(250);

pub(crate) fn must_keep_log(chain: &Chain, host: HostId) -> bool {
    chain.fleet().get(host).is_some_and(|record| record.eligible())
        || chain.committee().has(host)
        || chain.archivists().contains(&host)
}

impl World {
    /// No honest host may offer a candidate that the log does not bear out. An honest signer that never
    /// lost its disk must have the candidate `within` this long, and then so must each evidence replica, each
    /// member, and each who sat when it was certified. They must have it even if every signer has lost a
    /// disk, provided that some other member said that it was whole each time.
    pub fn expect_evidence(&mut self, within: Time) -> Verdict {
        let (limit, height) = (self.now + within, self.chain().height().0 as usize);
        loop {
            let verdict = self.log()[..height].iter().try_for_each(|logged| {
                // A signature that was ordered again needs only its later candidate.
                let is_latest = |&it: &Signature| {
                    self.checker.decisions.orderings(it).all(|at| at <= logged.installed.height)
                };
                let mut signatures = logged.installed.block.batch.signatures().filter(is_latest);
                signatures.try_for_each(|signature| self.is_kept(&logged.installed, signature))
            });
            if verdict.is_ok() || self.now >= limit {
                return verdict;
            }
            self.run_for(LOOK_EVERY)?;
        }
    }

    /// Every honest member, archivist and eligible host must have the whole log `within` this long.
    pub fn expect_history(&mut self, within: Time) -> Verdict {
        let limit = self.now + within;
        loop {
            let mut lacking = self.hosts();
            lacking.retain(|&host| {
                self.is_honest(host)
                    && must_keep_log(self.chain(), host)
                    && !self.has_whole_log(host)
            });
            let kept = lacking.is_empty();
            if kept || self.now >= limit {
                return Promise::Checkpoints.holds(kept, || format!("{lacking:?} lack blocks"));
            }
            self.run_for(LOOK_EVERY)?;
        }
    }

    fn is_kept(&self, block: &Installed, signature: Signature) -> Verdict {
        let (chain, bug) = (self.chain(), sandbox::number(signature));
        let mut committees = self.log().iter().map(|logged| &logged.installed.committee);
        let outgoing = committees.rfind(|it| it.epoch().next() == block.committee.epoch());
        let outgoing = outgoing.map(|it| Vec::from_iter(it.hosts()));
        let mut honest = self.hosts();
        honest.retain(|&host| self.is_honest(host));
        let signed = |host: HostId| {
            block.signers().any(|signer| signer == host)
                && !self.checker.has_lost_a_disk(host)
                && !self.checker.needed_no_candidate(host, block.height, signature)
        };
        let survives = !self.checker.has_risked_evidence || honest.iter().any(|&host| signed(host));
        let copies = |host| {
            [&block.committee, chain.committee()].iter().any(|members| members.has(host))
                || chain.evidence_replicas(signature).contains(&host)
        };
        honest.into_iter().try_for_each(|host| match self.evidence_for(host, signature) {
            Some(candidate) => Promise::Evidence.holds(
                candidate.backs_the_log_after(chain, outgoing.as_deref())
                    && sandbox::replay(&candidate.input).contains(&signature.bug),
                || format!("h{host} offers a stale candidate for bug {bug}"),
            ),
            None => Promise::Evidence.holds(!(signed(host) || (survives && copies(host))), || {
                format!("h{host} lacks the candidate for bug {bug}")
            }),
        })
    }
}
