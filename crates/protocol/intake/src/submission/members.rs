//! A submission's last step: give the candidate to the members, or tell them that it has none.
//!
//! Only a fresh, small candidate is sent to the members unasked. Other attempts send a claim, and the input
//! follows only for members that want it. However long a partition lasts, each attempt then costs
//! one small packet for each member.

use std::collections::BTreeSet;

use cordon_ledger::{Candidate, Context, HostId, SecretKey, Statement, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use super::Submission;
use crate::config::{BACKOFF_IN_STORM, BACKOFF_MAX, BACKOFF_MIN, CONTACT_LOST_AFTER, member_wait};
use crate::message::{Claim, Message};
use crate::output::Output;

#[derive(Default)]
pub(super) struct Members {
    /// When the next claim is due. A submission always has one ahead of it.
    pub due: Time,
    /// How often the members have been asked since they were last sent a fresh candidate.
    attempts: u32,
    asked_at: Time,
    /// Whether the members have dropped the candidate, so that it is due to be sent again.
    is_dropped: bool,
    /// Whether the last claim may still bring a leave to recruit.
    seeks_leave: bool,
    /// Whether that claim went to only f+1 members.
    is_partial: bool,
    /// The members that have given each answer to the last attempt.
    wanting: BTreeSet<HostId>,
    adopting: BTreeSet<HostId>,
    lacking: BTreeSet<HostId>,
    refusing: BTreeSet<HostId>,
}

impl Members {
    pub fn has_been_asked(&self) -> bool {
        self.attempts > 0
    }

    pub fn stand_by(&mut self, until: Time) {
        (self.due, self.seeks_leave, self.is_dropped) = (until, false, false);
        self.adopting.clear();
    }

    pub fn start_over(&mut self, now: Time) {
        *self = Self { due: now, is_dropped: true, ..Self::default() };
    }
}

impl Submission {
    /// The first retry does not back off, so that lost packets do not cost the deadline.
    pub(super) fn submit(&mut self, cx: Context, candidate: Candidate, out: &mut Vec<Output>) {
        self.witnesses.stop();
        self.members.attempts = 0;
        if self.is_large() {
            // Other detectors may have the same to give, and a member needs only one copy.
            self.members = Members { due: cx.now, ..Members::default() };
        } else {
            self.ask_members(cx, Message::Candidate(candidate), Time::ZERO, out);
        }
    }

    fn ask_members(&mut self, cx: Context, message: Message, pause: Time, out: &mut Vec<Output>) {
        let wait = member_wait(cx.chain.fleet().genesis().round_trip) + self.replay_allowance;
        // A storm's detectors get no answer. They all go on with the same f+1 members, of whom one is correct.
        let Members { attempts, lacking, refusing, .. } = &self.members;
        let is_partial = matches!(message, Message::Claim(claim) if !claim.has_candidate)
            && *attempts > u32::from(!self.is_in_storm)
            && lacking.is_empty()
            && refusing.is_empty()
            && !cx.enforces(self.signature);
        self.members = Members {
            due: cx.now + wait + pause,
            asked_at: cx.now,
            is_partial,
            attempts: self.members.attempts.saturating_add(1),
            seeks_leave: matches!(message, Message::Claim(claim) if !claim.has_candidate),
            ..Members::default()
        };
        let mut to = Vec::from_iter(cx.chain.committee().hosts());
        to.retain(|&member| may_see_input(cx, member));
        if is_partial {
            // Once it is overdue they take turns, since those f+1 may all have staged an input that gets no voucher.
            let turn = if self.is_overdue(cx.now) { self.members.attempts as usize } else { 0 };
            let skipped = turn * cx.chain.committee().weak_quorum();
            let first = (usize::from(self.signature.bug[15]) + skipped) % to.len();
            to.rotate_left(first);
            to.truncate(cx.chain.committee().weak_quorum());
        }
        out.push(Output::Send(to, message));
    }

    pub(super) fn on_members_timeout(
        &mut self,
        cx: Context,
        identity: &SecretKey,
        rng: &mut StdRng,
        out: &mut Vec<Output>,
    ) {
        // Any f+1 members include a correct one, from which the other members can fetch the candidate.
        let is_adopted = are_enough(cx, &self.members.adopting);
        let doubled = (BACKOFF_MIN * (1 << self.members.attempts.min(8))).min(BACKOFF_MAX);
        let longest = if self.is_in_storm { BACKOFF_IN_STORM } else { doubled };
        let pause = longest.max(self.overdue_backoff(cx.now)).mul_f32(rng.random_range(0.5..1.0));
        match self.reports.candidate(cx) {
            _ if is_adopted && cx.enforces(self.signature) => self.on_confirmed(cx, rng),
            Some(_) if is_adopted => self.members.stand_by(cx.now + pause),
            Some(candidate) if self.members.is_dropped => self.submit(cx, candidate, out),
            candidate => {
                let signature = self.signature;
                let claim = Claim {
                    signature,
                    seal: identity.seal(cx.chain.fleet().id(), &Statement::detection(signature)),
                    input_bytes: self.input().len().try_into().unwrap_or(u32::MAX),
                    has_candidate: candidate.is_some(),
                };
                if self.members.attempts == 0 && !self.aggregators.is_settled && !self.is_in_storm {
                    out.push(Output::WentAhead);
                }
                self.ask_members(cx, Message::Claim(claim), pause, out);
            }
        }
    }

    /// The host has heard from the committee, for the first time since it `lost` contact.
    pub fn on_contact(&mut self, cx: Context, lost: Time, rng: &mut StdRng) {
        self.waiting_since = cx.now.min(self.waiting_since + cx.now.saturating_sub(lost));
        if self.members.asked_at + CONTACT_LOST_AFTER >= lost {
            self.end_pause(cx, rng);
        }
    }

    /// Other signatures have been confirmed or ordered, so members that were busy may have room.
    pub fn on_progress(&mut self, cx: Context, rng: &mut StdRng) {
        if are_enough(cx, &self.members.refusing) {
            self.end_pause(cx, rng);
        }
    }

    pub(super) fn end_pause(&mut self, cx: Context, rng: &mut StdRng) {
        let longest = if self.is_in_storm { BACKOFF_IN_STORM } else { BACKOFF_MAX };
        if self.members.has_been_asked()
            && self.members.due > cx.now + longest
            && !cx.enforces(self.signature)
        {
            self.members.due = cx.now + longest.mul_f32(rng.random());
        }
    }

    /// A member is answered once for each attempt, so a traitor cannot have the input sent at will.
    pub(super) fn on_member_wants(&mut self, cx: Context, from: HostId) {
        if self.members.has_been_asked()
            && may_see_input(cx, from)
            && self.members.wanting.insert(from)
        {
            self.unserved.insert(from);
        }
    }

    /// Answers the members' `Want`s. This waits until the host has read its socket, because a host that is slow
    /// finds there that most of them have had an input from another.
    pub fn serve_members(&mut self, cx: Context, out: &mut Vec<Output>) {
        if self.has_unserved() {
            let (signature, input) = (self.signature, self.input().clone());
            let candidate = self.reports.candidate(cx).map(Message::Candidate);
            let to = std::mem::take(&mut self.unserved).into_iter().collect();
            out.push(Output::Send(to, candidate.unwrap_or(Message::Handoff { signature, input })));
        }
    }

    pub fn has_unserved(&self) -> bool {
        !self.unserved.is_empty()
    }

    pub(super) fn on_member_adopted(&mut self, cx: Context, from: HostId) {
        self.unserved.remove(&from);
        if self.members.adopting.insert(from) && are_enough(cx, &self.members.adopting) {
            self.witnesses.stop();
            self.members.seeks_leave = false;
        }
    }

    /// Notes that `from` is busy. Returns true once in each attempt, when a correct member must have said so.
    pub fn is_refused_by(&mut self, cx: Context, from: HostId) -> bool {
        let refusing = &mut self.members.refusing;
        cx.chain.committee().has(from)
            && !are_enough(cx, refusing)
            && refusing.insert(from)
            && are_enough(cx, refusing)
    }

    /// The first leave needs f+1 members, so that traitors cannot set a storm's detectors to work. After that one is
    /// enough: the others are silent if they have staged an input, and that may be one that too few can reproduce.
    pub(super) fn on_member_lacks_reports(
        &mut self,
        cx: Context,
        from: HostId,
        out: &mut Vec<Output>,
    ) {
        self.members.lacking.insert(from);
        if self.members.is_partial {
            return self.members.due = cx.now;
        }
        let has_leave = self.members.attempts > 1 || are_enough(cx, &self.members.lacking);
        if self.members.seeks_leave && has_leave {
            self.members.seeks_leave = false;
            if self.is_in_storm {
                // There is no storm after all, so the long pause does not apply.
                self.members.due =
                    self.members.due.min(cx.now + BACKOFF_MIN + self.replay_allowance);
            }
            self.recruit(cx, out);
        }
    }
}

/// Whether `hosts` include a correct member. A handover may have come after their answers.
fn are_enough(cx: Context, hosts: &BTreeSet<HostId>) -> bool {
    let committee = cx.chain.committee();
    hosts.iter().filter(|&&host| committee.has(host)).count() >= committee.weak_quorum()
}

/// A member that was told to leave may have been broken into. It is left out, unless too few others remain.
fn may_see_input(cx: Context, member: HostId) -> bool {
    let (fleet, committee) = (cx.chain.fleet(), cx.chain.committee());
    let stays = |host: &HostId| fleet.has(*host) && !fleet.is_leaving(*host);
    !fleet.is_leaving(member) || committee.hosts().filter(stays).count() < committee.quorum()
}
