//! A member's tally of the detectors that have come to it because their bug is still not confirmed.
//!
//! Each claim holds its sender's report on the bug, whatever the input. With f+1 of those the member needs no
//! witnesses, and only has to fetch one input that trips the bug. Until then it lets the claimants recruit
//! witnesses, so at most f detectors of a bug ever do.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use cordon_ledger::{
    Candidate, Context, HostId, INPUT_BYTES_MAX, Report, Seal, Signature, Statement, Time,
};
use rand::RngExt;

use crate::admission::Seated;
use crate::config::{
    CLAIM_CHECK_COST, CLAIM_CHECKS_DEBT_MAX, CLAIMS_KEPT_FOR, CLAIMS_MAX, LARGE_INPUT_BYTES,
    LATER_FETCHES, expected_cost, large_input_turn, member_wait, transfer_time,
};
use crate::intake::Intake;
use crate::message::{Claim, Message};
use crate::output::Output;
use crate::scheduler::{Accounts, Origin, ReplayJob, Task};

#[derive(Clone, Copy, Default)]
struct Claimant {
    /// When it last claimed the signature.
    at: Time,
    /// The size of its input, unless it has been asked for the input since.
    untried_bytes: Option<u32>,
    has_candidate: bool,
    /// Whether it is to be told to recruit in the next round, if reports are still lacking then.
    awaits_leave: bool,
    /// Whether it has been asked for its input, and has not sent it.
    is_awaited: bool,
    times_asked: u32,
    /// When it is next asked for its large candidate, whatever others are sending then.
    turn: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Claims {
    claimants: BTreeMap<(Signature, HostId), Claimant>,
    /// Every claim, oldest first.
    notes: VecDeque<(Time, Signature, HostId)>,
    /// Up to f+1 valid reports for each signature.
    reports: BTreeMap<(Signature, HostId), Seal>,
    /// The signatures for which this member has a round of fetching or of leaves ahead, and when each is due.
    due: BTreeMap<Signature, Time>,
    /// The same, earliest first.
    rounds: BTreeSet<(Time, Signature)>,
    /// Until when the large input that was last asked for is expected, for each signature that has claimants.
    arriving: BTreeMap<Signature, Time>,
    /// The time spent on checking each host's reports.
    checked: Accounts,
}

fn all_hosts(signature: Signature) -> RangeInclusive<(Signature, HostId)> {
    (signature, HostId(0))..=(signature, HostId(u32::MAX))
}

impl Claims {
    fn note(
        &mut self,
        now: Time,
        signature: Signature,
        host: HostId,
        (untried_bytes, has_candidate): (Option<u32>, bool),
    ) {
        while let Some(&(at, signature, host)) = self.notes.front()
            && (at + CLAIMS_KEPT_FOR <= now || self.notes.len() >= CLAIMS_MAX)
        {
            self.notes.pop_front();
            if self.claimants.get(&(signature, host)).is_some_and(|latest| latest.at == at) {
                self.claimants.remove(&(signature, host));
                self.reports.remove(&(signature, host));
                if self.claimants.range(all_hosts(signature)).next().is_none() {
                    self.arriving.remove(&signature);
                }
            }
        }
        self.notes.push_back((now, signature, host));
        let claimant = self.claimants.entry((signature, host)).or_default();
        *claimant = Claimant { at: now, untried_bytes, has_candidate, ..*claimant };
    }

    /// Whether to ask `host` for its candidate now. It gives way to another's large input for one turn at most, so
    /// that is all that any number of liars can gain. Once asked, it has two turns to deliver.
    fn takes_turn(&mut self, now: Time, signature: Signature, host: HostId, bytes: usize) -> bool {
        let claimant = self.claimants.get_mut(&(signature, host));
        let Some(claimant) = claimant.filter(|_| bytes > LARGE_INPUT_BYTES) else { return true };
        let turn = large_input_turn(bytes.min(INPUT_BYTES_MAX));
        let free_from = self.arriving.get(&signature).map_or(now, |&at| at.min(now + turn));
        let is_due = *claimant.turn.get_or_insert(free_from) <= now;
        if is_due {
            self.expect_input(now, signature, host, bytes);
        }
        is_due
    }

    fn expect_input(&mut self, now: Time, signature: Signature, host: HostId, bytes: usize) {
        if bytes > LARGE_INPUT_BYTES {
            let turn = large_input_turn(bytes.min(INPUT_BYTES_MAX));
            self.claimants.entry((signature, host)).and_modify(|it| it.turn = Some(now + turn * 2));
            self.arriving.insert(signature, now + turn);
        }
    }

    /// Whether `host` has any share left of the time for checking reports. If not, it will claim again.
    fn may_check(&mut self, now: Time, host: HostId) -> bool {
        let may_check = self.checked.debt(now, host) < CLAIM_CHECKS_DEBT_MAX;
        if may_check {
            self.checked.charge(now, host, CLAIM_CHECK_COST);
        }
        may_check
    }

    fn reports(&self, signature: Signature) -> impl Iterator<Item = Report> {
        self.reports.range(all_hosts(signature)).map(|(&(_, host), &seal)| Report { host, seal })
    }

    /// Whether f+1 ordinary hosts have reported the bug to this member.
    pub fn vouch_for(&self, cx: Context, signature: Signature) -> bool {
        self.reports(signature).count() >= cx.chain.committee().weak_quorum()
    }

    /// Whether a detector has claimed any other signature `since` this time.
    pub fn has_other(&self, since: Time, signature: Signature) -> bool {
        self.notes.iter().rev().take_while(|it| since <= it.0).any(|it| it.1 != signature)
    }

    /// Returns the claimants whose inputs this member has asked for, and no longer needs.
    pub fn take_awaited(&mut self, signature: Signature) -> Vec<HostId> {
        let claimants = self.claimants.range_mut(all_hosts(signature));
        claimants
            .filter_map(|(key, it)| std::mem::take(&mut it.is_awaited).then_some(key.1))
            .collect()
    }

    /// The claimants of a signature in the log have dropped their inputs.
    pub fn forget_closed(&mut self, cx: Context) {
        let mut open = BTreeSet::from_iter(self.claimants.keys().map(|key| key.0));
        open.retain(|&signature| cx.chain.takes_reports(signature));
        self.claimants.retain(|key, _| open.contains(&key.0));
        self.reports.retain(|key, _| open.contains(&key.0));
        self.arriving.retain(|signature, _| open.contains(signature));
    }

    /// A handover or a change of keys may have made reports invalid. Their hosts will claim again.
    pub fn forget_reports(&mut self) {
        self.reports.clear();
    }

    fn plan_round(&mut self, signature: Signature, due: Time) {
        if let Some(earlier) = self.due.insert(signature, due) {
            self.rounds.remove(&(earlier, signature));
        }
        self.rounds.insert((due, signature));
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.rounds.first().map(|round| round.0)
    }
}

impl Intake {
    /// `from` has an input for a signature that this member has not admitted.
    pub(crate) fn on_claim(
        &mut self,
        cx: Context,
        seated: &impl Seated,
        from: HostId,
        claim: Claim,
        out: &mut Vec<Output>,
    ) {
        let Claim { signature, input_bytes, has_candidate, .. } = claim;
        // Every former member has the same candidates, so they are asked in turn, like hosts without one.
        let is_inherited = has_candidate && cx.chain.outgoing().has(from);
        let untried_bytes = (is_inherited || !has_candidate).then_some(input_bytes);
        self.claims.note(cx.now, signature, from, (untried_bytes, has_candidate));
        let is_last_report = self.add_report(cx, from, claim, out);
        let is_in_hand = |task: &Task| task.is_candidate() && task.signature() == signature;
        if !seated.takes_candidate(Some(from), signature, 0)
            || self.is_held_back(cx, from, signature)
            || self.scheduler.has_from(from, is_in_hand)
            || (has_candidate && self.scheduler.would_refuse(cx.now, from, Origin::Assigned))
        {
            return out.push(Output::reply(from, Message::Busy(signature)));
        }
        let is_vouched = self.claims.vouch_for(cx, signature);
        let round_wait = member_wait(cx.chain.fleet().genesis().round_trip);
        // A liar's word for the size of its input must not put off the turn of a smaller one.
        let latest = cx.now + round_wait + transfer_time(input_bytes as usize);
        let due = self.claims.due.get(&signature).copied();
        if due.is_some_and(|due| latest < due) {
            self.claims.plan_round(signature, latest);
        }
        let has_round = due.is_some();
        if is_last_report || ((is_vouched || is_inherited) && !has_round) {
            self.fetch(cx, signature, 1, out);
        }
        if is_inherited || self.scheduler.expects_to_prove(cx.now, signature) {
            // The claimant will ask again if the input in hand turns out to be false.
        } else if has_candidate {
            if self.claims.takes_turn(cx.now, signature, from, input_bytes as usize) {
                out.push(Output::reply(from, Message::Want(signature)));
            }
        } else if input_bytes as usize <= LARGE_INPUT_BYTES
            && self.claims.reports(signature).all(|report| report.host == from)
        {
            out.push(Output::reply(from, Message::Recruit(signature)));
        } else if !is_vouched {
            // This may be the start of a storm, whose claims will soon be enough without witnesses.
            self.claims.claimants.entry((signature, from)).and_modify(|it| it.awaits_leave = true);
            if !has_round {
                self.claims.plan_round(signature, cx.now + round_wait);
            }
        }
    }

    /// Keeps the claim's report if it is valid and needed. Returns whether it is the last, which calls off all recruiting.
    fn add_report(
        &mut self,
        cx: Context,
        from: HostId,
        claim: Claim,
        out: &mut Vec<Output>,
    ) -> bool {
        let (signature, statement) = (claim.signature, Statement::detection(claim.signature));
        let Some(record) = cx.chain.fleet().get(from) else { return false };
        if cx.chain.committee().has(from)
            || self.claims.reports.contains_key(&(signature, from))
            || self.claims.vouch_for(cx, signature)
            || !self.claims.may_check(cx.now, from)
            || !cx.chain.verify_seal(record.identity(), &statement, claim.seal)
        {
            return false;
        }
        let earlier = Vec::from_iter(self.claims.reports(signature).map(|report| report.host));
        self.claims.reports.insert((signature, from), claim.seal);
        let is_last = self.claims.vouch_for(cx, signature);
        if is_last {
            self.scheduler.vouch_for(cx.now, signature);
            out.push(Output::Send(earlier, Message::Adopted(signature)));
        }
        is_last
    }

    /// Asks the `count` cheapest claimants for their inputs. Each member draws its own among equals.
    fn fetch(&mut self, cx: Context, signature: Signature, count: usize, out: &mut Vec<Output>) {
        let mut wait = member_wait(cx.chain.fleet().genesis().round_trip);
        if self.scheduler.expects_to_prove(cx.now, signature) {
            return self.claims.plan_round(signature, cx.now + wait);
        }
        let (mut offers, is_vouched) = (Vec::new(), self.claims.vouch_for(cx, signature));
        for (&(_, host), claimant) in self.claims.claimants.range(all_hosts(signature)) {
            if let Some(bytes) = claimant.untried_bytes
                && (is_vouched || claimant.has_candidate)
            {
                let price = self.scheduler.price(cx.now, host, expected_cost(bytes as usize));
                let bytes = INPUT_BYTES_MAX.min(bytes as usize);
                offers.push((price, self.rng.random::<u32>(), claimant.times_asked, host, bytes));
            }
        }
        offers.sort_unstable();
        // Liars can name any size, so the last place goes to a claimant that has been asked least, at any price.
        let rest = (count.max(2) - 1)..offers.len();
        if let Some(least) = rest.clone().min_by_key(|&nth| (offers[nth].2, offers[nth].1)) {
            offers.swap(rest.start, least);
        }
        offers.truncate(count);
        let Some(&(.., cheapest, bytes)) = offers.first() else { return };
        if self.scheduler.would_refuse(cx.now, cheapest, Origin::Fetched) {
            return self.claims.plan_round(signature, cx.now + wait);
        }
        wait += transfer_time(bytes);
        for (.., host, bytes) in offers {
            self.claims.claimants.entry((signature, host)).and_modify(|it| {
                (it.untried_bytes, it.is_awaited) = (None, true);
                it.times_asked = it.times_asked.saturating_add(1)
            });
            self.claims.expect_input(cx.now, signature, host, bytes);
            // A claimant that never delivers thus goes behind those that have not been tried.
            self.scheduler.charge(cx.now, host, expected_cost(bytes));
            out.push(Output::reply(host, Message::Want(signature)));
        }
        self.claims.plan_round(signature, cx.now + wait);
    }

    /// Starts each round that is due.
    pub(crate) fn start_rounds(
        &mut self,
        cx: Context,
        seated: &impl Seated,
        out: &mut Vec<Output>,
    ) {
        while let Some(&(due, signature)) = self.claims.rounds.first()
            && due <= cx.now
        {
            self.claims.rounds.pop_first();
            self.claims.due.remove(&signature);
            if cx.chain.takes_reports(signature)
                && !seated.has_pooled(signature)
                && seated.takes_candidate(None, signature, 0)
            {
                self.give_leave(cx, signature, out);
                self.fetch(cx, signature, LATER_FETCHES, out);
            }
        }
    }

    fn give_leave(&mut self, cx: Context, signature: Signature, out: &mut Vec<Output>) {
        if !self.claims.vouch_for(cx, signature)
            && !self.scheduler.expects_to_prove(cx.now, signature)
        {
            let claimants = self.claims.claimants.range_mut(all_hosts(signature));
            let waiting = claimants
                .filter_map(|(key, it)| std::mem::take(&mut it.awaits_leave).then_some(key.1));
            out.push(Output::Send(waiting.collect(), Message::Recruit(signature)));
        }
    }

    /// `from` has sent an input. If this member asked for it, it makes a candidate with the claims' reports.
    pub(crate) fn on_fetched(
        &mut self,
        cx: Context,
        seated: &impl Seated,
        from: HostId,
        (signature, input): (Signature, Bytes),
        out: &mut Vec<Output>,
    ) {
        let claimant = self.claims.claimants.get_mut(&(signature, from));
        let Some(claimant) = claimant.filter(|it| it.is_awaited) else { return };
        (claimant.untried_bytes, claimant.is_awaited) = (None, false);
        let reports = self.claims.reports(signature).collect();
        let candidate = Candidate { signature, input, reports };
        if seated.takes_candidate(Some(from), signature, candidate.input.len())
            && candidate.check_reporters(cx.chain).is_ok()
        {
            let task = Task::Candidate(candidate);
            self.enqueue(cx, ReplayJob { from, origin: Origin::Fetched, task }, out);
        }
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::BuildId;

    use super::*;

    #[test]
    fn a_flood_of_claims_takes_bounded_memory_and_is_soon_forgotten() {
        let signature = |bug: u128| Signature { build: BuildId(0), bug: bug.to_be_bytes() };
        let mut claims = Claims::default();
        for host in (0..100_000).map(HostId) {
            claims.note(Time::ZERO, signature(1), host, (None, false));
            claims.reports.insert((signature(1), host), Seal::default());
        }
        assert_eq!((claims.claimants.len(), claims.reports.len()), (CLAIMS_MAX, CLAIMS_MAX));
        claims.note(CLAIMS_KEPT_FOR, signature(2), HostId(1), (None, false));
        assert_eq!((claims.claimants.len(), claims.notes.len(), claims.reports.len()), (1, 1, 0));
    }

    #[test]
    fn liars_put_off_a_large_candidate_by_one_turn_and_its_sender_gets_two_to_deliver() {
        let (mut claims, signature) =
            (Claims::default(), Signature { build: BuildId(0), bug: [1; 16] });
        let mut is_asked = |ms: u32, host| {
            let now = Time::from_millis(ms.into());
            claims.note(now, signature, host, (None, true));
            claims.takes_turn(now, signature, host, INPUT_BYTES_MAX)
        };
        let asked = (0..4000).step_by(100).filter(|&ms| {
            is_asked(ms, HostId(1 + ms));
            is_asked(ms, HostId(0))
        });
        assert_eq!(Vec::from_iter(asked), [1100, 3200]);
    }
}
