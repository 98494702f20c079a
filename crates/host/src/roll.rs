//! The roll call with which every start begins.
//!
//! A host cannot tell that its disk was rolled back, so it always asks. An answer counts only
//! once this host's log is as long as the answer says, so no lie about a height can make it wait.
//! A committee that restarts all at once answers its own roll call, and resumes.
//! `docs/safety.md` has the argument.

use cordon_ledger::{Context, Digest, Height, HostId, Shuffle, Time};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::Serialize;

use crate::answers::Answers;
use crate::term::Succession;
use crate::{Action, Message, Presence};

/// A member also asks ordinary hosts, in case the whole committee was rolled back.
const ORDINARY_NEEDED: usize = 8;
/// Then f+1 are enough, since the fleet is meant to work with no more correct ones than that.
const FEW_WILL_DO_AFTER: Time = Time::from_secs(2);
const PROBES: usize = 3;
const ORDINARY_PER_CALL: usize = 24;
const SURVEY_PER_CALL: usize = 2000;
const SURVEY_AT_LEAST: Time = Time::from_secs(3);
/// How long a claim of a longer log has to be made good, beyond two round trips.
const CLAIM_GRACE: Time = Time::from_millis(300);
const CALL_FIRST: Time = Time::from_millis(200);
const CALL_MAX: Time = Time::from_millis(1600);

/// Why a member is not voting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Waiting {
    /// It has started, and too few peers have confirmed that its log is whole.
    RollCall,
    /// Its log was once longer, and no host that it can reach has the rest.
    LogLost,
    /// More than f members have lost their disks, so it is asking every host for the log.
    Survey,
    /// The key for its term is missing.
    NoKey,
    /// Fewer than 2f+1 members are in touch.
    NoQuorum,
}

pub(crate) struct RollCall {
    /// Names this start of the host.
    pub run: u64,
    started: Time,
    answers: Answers,
    calls: u32,
    /// Until somebody answers that it is ready, an ordinary host asks only a few members.
    heard_ready: bool,
    due: Time,
    /// Seeds this host's own order of the fleet.
    order: Digest,
    /// Where in that order the next ordinary hosts are taken from.
    cursor: u32,
    /// Until when somebody's longer log is being waited for.
    grace: Time,
    high_water: Height,
    surveying: Option<Time>,
    /// It may answer clients: it has been sure once.
    pub ready: bool,
    /// 2f+1 members have confirmed its log. Only then may it vote.
    sure: bool,
    /// Once known: the last height that may have been under way when it started.
    doubt_ends: Option<Height>,
    restarted: bool,
    forgetful_through: Height,
    /// It has evidence that its disk lost something, and has not yet recovered.
    pub lost: bool,
}

impl RollCall {
    pub fn new(
        cx: Context,
        rng: &mut StdRng,
        high_water: Height,
        lost: bool,
        restarted: bool,
    ) -> Self {
        Self {
            run: rng.random(),
            started: cx.now,
            answers: Answers::new(rng.random()),
            calls: 0,
            heard_ready: false,
            due: cx.now,
            order: Digest(rng.random()),
            cursor: 0,
            grace: cx.now,
            high_water,
            surveying: None,
            ready: false,
            sure: false,
            doubt_ends: None,
            restarted,
            forgetful_through: Height(0),
            lost: lost || cx.chain.height() < high_water,
        }
    }

    pub fn is_sure(&self) -> bool {
        self.sure
    }

    /// The last height at which this host may have cast a prevote that it has forgotten.
    pub fn forgetful_through(&self) -> Height {
        self.forgetful_through
    }

    pub fn waiting(&self, cx: Context) -> Option<Waiting> {
        match self.sure {
            true => None,
            false if cx.chain.height() < self.high_water => Some(Waiting::LogLost),
            false if self.surveying.is_some() => Some(Waiting::Survey),
            false => Some(Waiting::RollCall),
        }
    }

    fn is_open(&self, cx: Context) -> bool {
        !self.ready || (cx.chain.committee().has(cx.me) && (!self.sure || self.lost))
    }

    /// Whether this answers the roll call.
    pub fn on_present(
        &mut self,
        cx: Context,
        from: HostId,
        nonce: u64,
        presence: Presence,
    ) -> bool {
        let first = self.answers.get(from).is_none();
        if !self.is_open(cx) || !self.answers.add(from, nonce, presence) {
            return false;
        }
        if first && presence.height > cx.chain.height() {
            self.extend_grace(cx);
        }
        if presence.ready && !std::mem::replace(&mut self.heard_ready, true) {
            (self.due, self.calls) = (self.due.min(cx.now), 0);
        }
        true
    }

    pub fn on_installed(&mut self, cx: Context, succession: Succession) {
        match succession {
            // The old committee could not speak for the new one, which may have sat already. If
            // the seat is new, those who answered may even be long retired, and all be liars.
            Succession::KeptKey if self.doubt_ends.is_some() => {}
            Succession::KeptKey | Succession::OldKey => {
                (self.sure, self.doubt_ends) = (false, None)
            }
            Succession::SameCommittee | Succession::Clean => self.end_doubt(cx),
        }
        if self.is_open(cx) {
            self.extend_grace(cx);
            if succession != Succession::SameCommittee {
                (self.due, self.calls) = (self.due.min(cx.now + CALL_FIRST / 4), 0);
            }
        }
    }

    fn end_doubt(&mut self, cx: Context) {
        if self.sure {
            self.doubt_ends.get_or_insert(cx.chain.height());
        }
    }

    fn extend_grace(&mut self, cx: Context) {
        // Bounded, or a stream of liars could each ask for more.
        let grace = 2 * cx.chain.fleet().charter().round_trip + CLAIM_GRACE;
        self.grace = (cx.now + grace).min(self.started + 8 * grace);
    }

    /// The members whose answer this host's log bears out, and which pass `test`.
    fn members(&self, cx: Context, test: impl Fn(&Presence) -> bool) -> usize {
        let answers = cx.chain.committee().hosts().filter_map(|member| self.answers.get(member));
        answers.filter(|answer| answer.height <= cx.chain.height() && test(answer)).count()
    }

    /// Whether 2f+1 members, this one included, gave answers that pass `test` and hold together.
    fn quorum_says(&self, cx: Context, test: impl Fn(&Presence) -> bool) -> bool {
        let committee = cx.chain.committee();
        1 + self.answers.at_once(committee.hosts(), test) >= committee.quorum()
    }

    pub fn advance(&mut self, cx: Context, rng: &mut StdRng, out: &mut Vec<Action>) {
        if !self.is_open(cx) {
            self.answers.clear();
            return;
        }
        let (committee, height) = (cx.chain.committee(), cx.chain.height());
        let (seated, vouching) = (committee.has(cx.me), self.members(cx, |answer| answer.ready));
        let vouched = vouching >= committee.quorum() && height >= self.high_water;
        let was_sure = self.sure;
        self.sure = self.sure || if seated { self.member_is_current(cx) } else { vouched };
        self.ready |= self.sure;
        // What a member forgot can matter only up to the next height, and only if that had begun.
        let idle = |a: &Presence| a.height < height || (a.height == height && !a.voting);
        if !seated || self.quorum_says(cx, idle) {
            self.end_doubt(cx);
        }
        // A fleet's first start must not cost its first outbreak a round.
        if self.sure && !was_sure && (height > Height(0) || self.restarted) {
            self.forgetful_through =
                if self.doubt_ends.is_some() { height.next() } else { height.next().next() };
        }
        // Until a quorum holds that block, another member could still be led to vote on it again.
        let closed = |end| !seated || self.quorum_says(cx, |answer| answer.height >= end);
        self.lost &= !self.doubt_ends.is_some_and(closed);
        if self.due <= cx.now && self.is_open(cx) {
            self.call(cx, rng, out);
        }
    }

    fn member_is_current(&mut self, cx: Context) -> bool {
        let (committee, height) = (cx.chain.committee(), cx.chain.height());
        let losses =
            committee.hosts().filter(|&m| self.answers.get(m).is_some_and(|a| a.lost)).count();
        if losses + usize::from(self.lost) >= committee.plurality() || height < self.high_water {
            self.surveying.get_or_insert(cx.now);
        }
        if height < self.high_water || !self.quorum_says(cx, |answer| answer.height <= height) {
            return false;
        }
        let (members, answers) = (self.members(cx, |_| true), self.answers.iter().len());
        let others = cx.chain.fleet().count() - 1;
        let enough = match self.surveying {
            Some(since) if cx.now >= since + SURVEY_AT_LEAST => others * 2 / 3,
            Some(_) => others,
            None => {
                let half = (others + 1).saturating_sub(committee.size()).div_ceil(2);
                let patient = cx.now < self.started + FEW_WILL_DO_AFTER;
                let most = if patient { half } else { half.min(committee.plurality()) };
                members + ORDINARY_NEEDED.min(most)
            }
        };
        if answers < enough {
            return false;
        }
        let borne_out = self.answers.iter().filter(|answer| answer.height <= height).count();
        borne_out >= enough && (borne_out == answers || cx.now >= self.grace)
    }

    fn call(&mut self, cx: Context, rng: &mut StdRng, out: &mut Vec<Action>) {
        let (fleet, committee) = (cx.chain.fleet(), cx.chain.committee());
        let seated = committee.has(cx.me);
        let mut to: Vec<HostId> = committee.hosts().collect();
        // When a whole fleet starts, members must be left in peace to finish their own roll call.
        if !seated && !self.heard_ready {
            to = to.sample(rng, PROBES << (self.calls / 2).min(4)).copied().collect();
        }
        if seated && !self.sure {
            let count = if self.surveying.is_some() {
                SURVEY_PER_CALL
            } else {
                ORDINARY_PER_CALL << self.calls.min(4)
            };
            let order = Shuffle::new(self.order, fleet.ids());
            let ranks = (0..count.min(fleet.ids() as usize) as u32)
                .map(|k| (self.cursor + k) % fleet.ids());
            to.extend(
                ranks.map(|rank| HostId(order.at(rank))).filter(|&host| !committee.has(host)),
            );
            self.cursor = (self.cursor + count as u32) % fleet.ids();
        }
        // A member needs to hear the others more than once, so it never stops asking them.
        let settled = |host: HostId, answer: &Presence| {
            let useful = !committee.has(host) || (answer.ready && !seated);
            useful && answer.height <= cx.chain.height()
        };
        to.retain(|&host| {
            host != cx.me && !self.answers.get(host).is_some_and(|answer| settled(host, answer))
        });
        out.push(Action::Send { to, message: Message::Roll { nonce: self.answers.call() } });
        // Members are few and everyone waits for them, so they do not back off.
        let most = if self.heard_ready { CALL_MAX } else { CALL_MAX / 2 };
        let wait =
            if seated { CALL_FIRST } else { (CALL_FIRST * (2 << self.calls.min(4))).min(most) };
        self.due = cx.now + fleet.charter().round_trip + wait.mul_f32(rng.random_range(0.5..1.0));
        self.calls += 1;
    }

    pub fn next_tick(&self, cx: Context) -> Option<Time> {
        self.is_open(cx).then_some(self.due)
    }
}
