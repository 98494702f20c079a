//! Gathers what a host says of itself from all its parts.

use cordon_committee::Member;
use cordon_ledger::{Height, Time};

use super::Host;
use crate::health::is_removed;
use crate::interface::{Lease, NotReady, Presence, Role, Standing, Status, Waiting};

impl Host {
    pub fn status(&self) -> Status {
        let (cx, member, waiting) = (cx!(self), self.membership.member(), self.why_not_voting());
        let candidates_missing = self.candidates_missing();
        let presence = Presence {
            height: self.chain.height(),
            entries: self.chain.last().0,
            epoch: self.chain.committee().epoch(),
            ready: self.startup.is_ready(),
            lost: self.startup.is_lost(),
            voting: self.startup.has_earlier_vote(cx) || member.is_some_and(Member::has_voted),
            paused: waiting.is_some() || self.lacks_a_sandbox(),
            overridden: self.health.overridden,
            fetching: !self.storage.modules.has_all(),
            isolated: self.standing().is_isolated(),
            run: self.startup.query.run(),
            certificate: cx.sequence().number,
            stalled: self.health.is_stalled(self.now),
            copying: candidates_missing > 0
                || (member.is_some() && !self.startup.query.recall.is_done)
                || self.storage.is_copying_blocks(cx),
            forgot_vote: self.startup.query.has_forgotten_vote(cx),
            candidates_missing: candidates_missing as u64,
            head: self.chain.last().1,
            date_seconds: self.membership.date(cx.now).as_secs(),
            in_office: member.is_some_and(|member| !member.may_have_handed_over(cx)),
            keeps_detection: self.detections.has_unconfirmed(cx),
            archived_through: self.storage.archived_through(),
            seal: None,
        };
        Status {
            presence,
            not_ready: self.not_ready_because(),
            waiting,
            round: member.map(Member::round),
            leads: member.is_some_and(Member::leads),
            pending: self.membership.pending() + member.map_or(0, |it| it.staged()),
            input_bytes: member.map_or(0, |it| it.input_bytes()),
            queued: self.intake.queued(),
            submitting: self.intake.submitting(),
            candidates_missing,
            counts: self.intake.counts(),
            unordered: self.confirmed.iter(&self.chain).count(),
            certificates_checked: self.health.certificates_checked,
            forged_blocks: self.health.forged_blocks,
            rotation_stalled: self.chain.is_rotation_stalled(),
        }
    }

    /// The status for the host's own clients. It leaves out the blocks that are held back, which the guard lacks,
    /// and takes the `standing` of the present, since the last step may be long ago.
    pub fn local_status(&self, standing: Standing) -> Status {
        let (status, chain) = (self.status(), self.installed_chain());
        let presence = Presence {
            height: chain.height(),
            entries: chain.last().0,
            epoch: chain.committee().epoch(),
            isolated: standing.is_isolated(),
            paused: status.waiting.is_some(),
            ..status.presence
        };
        let unordered = self.confirmed.iter(chain).count();
        Status { presence, not_ready: standing.not_ready, unordered, ..status }
    }

    pub(super) fn candidates_missing(&self) -> usize {
        let cx = cx!(self);
        self.storage.evidence.lacking(cx) + self.membership.unordered_candidates_missing(cx)
    }

    fn why_not_voting(&self) -> Option<Waiting> {
        let cx = cx!(self);
        let lacks = if self.startup.may_take_seat() { Waiting::NoKey } else { Waiting::NoModule };
        let unfit = self.unfit_for(Role::Member);
        match self.membership.member() {
            _ if !cx.chain.committee().has(cx.me) => None,
            _ if self.health.disk_failing => unfit,
            Some(member) => unfit.or((!member.sees_quorum(cx)).then_some(Waiting::NoQuorum)),
            None => self.startup.query.waiting(cx).or(unfit).or(Some(lacks)),
        }
    }

    /// Why this host cannot be relied on to block what the fleet blocks, if it cannot. The API's
    /// `ready` is true only if there is no such reason, which is more than [`Host::is_ready`] asks.
    pub fn not_ready_because(&self) -> Option<NotReady> {
        self.standing().not_ready
    }

    /// What the lease says at the time of the last step.
    pub fn standing(&self) -> Standing {
        self.lease().at(self.now)
    }

    /// The newest build of the service that this host can check requests on.
    pub fn build_in_use(&self, service: &str) -> Option<cordon_ledger::BuildId> {
        self.storage.modules.build_in_use(cx!(self), service)
    }

    /// The same, or else an older build on which a host that is still loading an upgrade can give verdicts.
    pub fn build_for_checks(&self, service: &str) -> Option<cordon_ledger::BuildId> {
        self.storage.modules.build_for_checks(cx!(self), service)
    }

    /// All that decides whether this host is ready.
    pub fn lease(&self) -> Lease {
        let lack = if is_removed(cx!(self)) {
            Some(NotReady::Removed)
        } else if !self.startup.is_ready() {
            Some(NotReady::CatchingUp)
        } else if !self.storage.modules.can_use_all(cx!(self)) {
            Some(NotReady::NoModule)
        } else {
            None
        };
        let if_it_applies = |until| if self.does_word_apply() { until } else { Time::ZERO };
        Lease {
            lack,
            may_block: !self.lifts.suspends_all(),
            current_until: if_it_applies(self.gossip.current_until()),
            in_touch_until: if_it_applies(self.gossip.in_touch_until()),
        }
    }

    /// The committee's word may be about blocks that the shell has not been given, or about another log.
    pub(super) fn does_word_apply(&self) -> bool {
        let holds_back = !self.startup.is_ready() && self.storage.is_below_anchor(&self.chain);
        !holds_back && !self.other_log.is_suspected(cx!(self), self.shown_height())
    }

    /// The greatest height in a quorum's latest word, unless that has run out.
    pub(super) fn shown_height(&self) -> Option<Height> {
        let height = self.gossip.firm_height().unwrap_or(self.startup.query.attested_height);
        (self.now < self.gossip.current_until()).then_some(height)
    }
}
