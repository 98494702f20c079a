//! The roll call with which every start begins.
//!
//! A host cannot tell that its disk was rolled back, so it always asks. An answer counts only
//! once this host's log is as long as the answer says, so no lie about a height can make it wait.
//! A committee that restarts all at once answers its own roll call, and resumes. A member hears
//! the others itself; an ordinary host hears them through one of them (`vouch.rs`).
//! A nominee that will need a roll call for its seat makes it before the handover.
//! `docs/safety.md` has the argument.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use cordon_ledger::{Context, Digest, Height, HostId, Shuffle, Time};
use rand::RngExt;
use rand::rngs::StdRng;
use serde::Serialize;

use crate::answers::Answers;
use crate::term::Succession;
use crate::vouch::{self, Voucher};
use crate::{Action, Message, Presence};

/// A member also asks ordinary hosts, in case the whole committee was rolled back.
const ORDINARY_NEEDED: usize = 8;
/// Then f+1 are enough, since the fleet is meant to work with no more correct ones than that.
const FEW_WILL_DO_AFTER: Time = Time::from_secs(2);
/// How many members an ordinary host asks in each call. Four calls reach more than f of 31.
const ASKED_PER_CALL: RangeInclusive<u32> = 2..=4;
const ORDINARY_PER_CALL: usize = 24;
/// How often that number doubles.
const WIDENINGS: u32 = 4;
const SURVEY_PER_CALL: usize = 2000;
const SURVEY_AT_LEAST: Time = Time::from_secs(3);
/// How long a claim of a longer log has to be made good, beyond two round trips.
const CLAIM_GRACE: Time = Time::from_millis(300);
const CALL_FIRST: Time = Time::from_millis(200);
const CALL_MAX: Time = Time::from_millis(600);
/// A member must hear the others twice, so it may call again at once, this often between two waits.
const HURRIED_MAX: u32 = 2;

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
    hurried: u32,
    /// The members who owe this host a voucher. Each is checked once.
    asked: BTreeSet<HostId>,
    /// The lowest height that a voucher has shown to be enough.
    vouched: Option<Height>,
    due: Time,
    /// Seeds this host's own order of the fleet, and of the seats.
    order: Digest,
    /// Where in that order the next to be asked are taken from.
    cursor: u32,
    /// Until when somebody's longer log is being waited for.
    grace: Time,
    /// The handover that is under way will need a roll call, so it is calling the nominees already.
    early: bool,
    high_water: Height,
    surveying: Option<Time>,
    pub has_been_sure: bool,
    /// It may answer clients: it has been sure, of a committee that had not handed over.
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
            hurried: 0,
            asked: BTreeSet::new(),
            vouched: None,
            due: cx.now,
            order: Digest(rng.random()),
            cursor: 0,
            grace: cx.now,
            early: false,
            high_water,
            surveying: None,
            has_been_sure: false,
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
        !self.ready || self.early || (cx.chain.committee().has(cx.me) && (!self.sure || self.lost))
    }

    /// The old committee cannot speak for the new one, which may have sat already. If the seat is
    /// new, those who answered may even be long retired, and all be liars.
    fn needs_another(&self, succession: Succession) -> bool {
        match succession {
            Succession::OldKey => true,
            Succession::KeptKey => self.doubt_ends.is_none(),
            Succession::SameCommittee | Succession::Clean => false,
        }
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
        if from == cx.me || !self.is_open(cx) || !self.answers.add(from, nonce, presence) {
            return false;
        }
        if first && presence.height > cx.chain.height() {
            self.extend_grace(cx);
        }
        true
    }

    /// Returns the height that this host must reach, if the voucher is for it and is sound.
    pub fn on_voucher(&mut self, cx: Context, from: HostId, voucher: &Voucher) -> Option<Height> {
        let expected = !self.ready
            && voucher.epoch == cx.chain.committee().epoch()
            && voucher.nonces.iter().any(|&nonce| self.answers.has_called(nonce))
            && self.asked.remove(&from);
        let height = expected.then(|| voucher.verify(cx.chain))??;
        self.vouched = Some(self.vouched.map_or(height, |known| known.min(height)));
        Some(height)
    }

    pub fn on_installed(&mut self, cx: Context, succession: Succession) {
        let handover = succession != Succession::SameCommittee;
        if self.needs_another(succession) || (handover && !self.ready) {
            (self.sure, self.doubt_ends) = (false, None);
        }
        self.end_doubt(cx);
        if self.is_open(cx) {
            self.extend_grace(cx);
            if handover {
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

    /// Whether `host` has given an answer that this host's log bears out.
    fn is_borne_out(&self, cx: Context, host: HostId) -> bool {
        self.answers.get(host).is_some_and(|answer| answer.height <= cx.chain.height())
    }

    /// Those whom it must hear twice: its fellow members, and the nominees if it is early.
    fn fellows(&self, cx: Context) -> [Vec<HostId>; 2] {
        let committee = cx.chain.committee();
        let members = committee.others(cx.me).filter(|_| committee.has(cx.me));
        let nominees = cx.chain.nominees().iter().map(|nominee| nominee.host);
        [members.collect(), nominees.filter(|&host| self.early && host != cx.me).collect()]
    }

    /// Whether 2f+1 members, this one included, gave answers that pass `test` and hold together.
    fn quorum_says(&self, cx: Context, test: impl Fn(&Presence) -> bool) -> bool {
        let committee = cx.chain.committee();
        1 + self.answers.at_once(committee.hosts(), test) >= committee.quorum()
    }

    /// `next` is what the handover that is under way will mean for this host.
    pub fn advance(
        &mut self,
        cx: Context,
        next: Succession,
        rng: &mut StdRng,
        out: &mut Vec<Action>,
    ) {
        let early = self.needs_another(next);
        let was_early = std::mem::replace(&mut self.early, early);
        if early && !was_early {
            self.due = cx.now;
        }
        if !self.is_open(cx) {
            self.answers.clear();
            self.asked.clear();
            // Out of its seat, it has no vote left to cast twice.
            self.lost = false;
            return;
        }
        let (committee, height) = (cx.chain.committee(), cx.chain.height());
        let seated = committee.has(cx.me);
        let vouched = self.vouched.is_some_and(|enough| height >= enough.max(self.high_water));
        let was_sure = self.sure;
        self.sure = self.sure || if seated { self.member_is_current(cx) } else { vouched };
        self.has_been_sure |= self.sure;
        // What a member forgot can matter only up to the next height, and only if that had begun.
        let idle = |a: &Presence| a.height < height || (a.height == height && !a.voting);
        if !seated || self.quorum_says(cx, idle) {
            self.end_doubt(cx);
        }
        // If the block under way is a handover, a later committee may have saved more. A member
        // votes meanwhile, or a committee that restarted at that moment could never find out.
        let no_handover = self.doubt_ends.is_some() || cx.chain.nominees().is_empty() || vouched;
        self.ready |= self.sure && no_handover;
        // A fleet's first start must not cost its first outbreak a round.
        if self.sure && !was_sure && (height > Height(0) || self.restarted) {
            self.forgetful_through =
                if self.doubt_ends.is_some() { height.next() } else { height.next().next() };
        }
        // Until a quorum holds that block, another member could still be led to vote on it again.
        let closed = |end| !seated || self.quorum_says(cx, |answer| answer.height >= end);
        self.lost &= !self.doubt_ends.is_some_and(closed);
        if !self.is_open(cx) {
            return;
        }
        // A block that only abstentions have begun may never end, so a member asks for a voucher too.
        let (asks, calls) = (!self.ready && (!seated || self.sure), seated || self.early);
        if self.due <= cx.now {
            if asks {
                self.ask(cx, out);
            }
            if calls {
                self.call(cx, out);
            }
            self.wait(cx, rng, asks);
        } else if calls && self.should_hurry(cx) {
            self.hurry(cx, out);
        }
    }

    fn member_is_current(&mut self, cx: Context) -> bool {
        let (committee, height) = (cx.chain.committee(), cx.chain.height());
        let losses =
            committee.hosts().filter(|&m| self.answers.get(m).is_some_and(|a| a.lost)).count();
        // Once ready, it has all that was saved before it started, whatever others have lost.
        if self.ready {
            self.surveying = None;
        } else if losses + usize::from(self.lost) >= committee.plurality() {
            self.surveying.get_or_insert(cx.now);
        }
        if height < self.high_water || !self.quorum_says(cx, |answer| answer.height <= height) {
            return false;
        }
        let members = committee.hosts().filter(|&member| self.is_borne_out(cx, member)).count();
        let answers = self.answers.iter().len();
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
        // Once sure, it has had a quorum's word. A liar's claim must not hold up a new committee.
        borne_out >= enough && (borne_out == answers || self.has_been_sure || cx.now >= self.grace)
    }

    /// A member needs to hear the others more than once, so it never stops asking them.
    fn call(&mut self, cx: Context, out: &mut Vec<Action>) {
        // One lost disk is soon filled from the first to be asked, and needs no survey.
        let searching = cx.chain.height() < self.high_water && self.calls > WIDENINGS;
        let count = match self.surveying.is_some() || searching {
            _ if self.sure && self.early => ORDINARY_PER_CALL,
            _ if self.sure => 0,
            true => SURVEY_PER_CALL,
            false => ORDINARY_PER_CALL << self.calls.min(WIDENINGS),
        };
        let ordinary = self.next_in_order(cx.chain.fleet().ids(), count).map(HostId);
        let ordinary = ordinary.filter(|&host| host != cx.me && !self.is_borne_out(cx, host));
        self.send_call(cx, ordinary.collect(), out);
        self.hurried = 0;
    }

    /// Whether a quorum has answered, but too few of them before the last call for it to count.
    fn should_hurry(&self, cx: Context) -> bool {
        let needed = cx.chain.committee().quorum() - 1;
        let is_half_done = |mut heard: Vec<HostId>| {
            heard.retain(|&host| self.is_borne_out(cx, host));
            let in_time = heard.iter().filter(|&&host| self.answers.was_up_for_last_call(host));
            heard.len() >= needed && in_time.count() < needed
        };
        self.hurried < HURRIED_MAX && self.fellows(cx).into_iter().any(is_half_done)
    }

    fn hurry(&mut self, cx: Context, out: &mut Vec<Action>) {
        self.send_call(cx, BTreeSet::new(), out);
        self.hurried += 1;
    }

    fn send_call(&mut self, cx: Context, mut to: BTreeSet<HostId>, out: &mut Vec<Action>) {
        to.extend(self.fellows(cx).into_iter().flatten());
        let message = Message::Roll { nonce: self.answers.call() };
        out.push(Action::Send { to: to.into_iter().collect(), message });
    }

    /// Asks a few members for a voucher.
    fn ask(&mut self, cx: Context, out: &mut Vec<Action>) {
        let members = cx.chain.committee().members();
        let count = (ASKED_PER_CALL.start() + self.calls).min(*ASKED_PER_CALL.end());
        let seats = self.next_in_order(members.len() as u32, count as usize);
        let to: Vec<HostId> = seats.map(|seat| members[seat as usize].host).collect();
        self.asked.extend(&to);
        let ask = vouch::Message::Ask { nonce: self.answers.call() };
        out.push(Action::Send { to, message: Message::Vouch(ask) });
    }

    /// The next `count` of the numbers below `len`, in this host's private order.
    fn next_in_order(&mut self, len: u32, count: usize) -> impl Iterator<Item = u32> + use<> {
        let (order, first) = (Shuffle::new(self.order, len), self.cursor % len);
        let count = len.min(count as u32);
        self.cursor = first + count;
        (first..first + count).map(move |rank| order.at(rank % len))
    }

    fn wait(&mut self, cx: Context, rng: &mut StdRng, for_voucher: bool) {
        // Members are few and everyone waits for them, so they do not back off.
        let (trips, most) = match for_voucher {
            true => (2, (CALL_FIRST * (2 + self.calls.min(4))).min(CALL_MAX)),
            false => (1, CALL_FIRST),
        };
        let wait = most.mul_f32(rng.random_range(0.5..1.0));
        self.due = cx.now + trips * cx.chain.fleet().charter().round_trip + wait;
        self.calls += 1;
    }

    pub fn next_tick(&self, cx: Context) -> Option<Time> {
        self.is_open(cx).then_some(self.due)
    }
}
