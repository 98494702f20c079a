//! A member that has started also looks for a longer log among ordinary hosts.
//!
//! Within f faults, a quorum's answers are enough. This search is for when more than f members have
//! lost their disks, or the whole committee was rolled back (section 4 of `docs/safety.md`).
//! Usually a few ordinary hosts must answer, unless f+1 members are ready. With evidence of more than f losses the search becomes
//! a *survey*, in which the whole fleet must.

use cordon_ledger::{Context, HostId, Time};

use super::answers::Answers;
use crate::limits::{
    CLAIM_GRACE, CLAIM_GRACES_MAX, FEWER_ANSWERS_AFTER, ORDINARY_ANSWERS_NEEDED, SURVEY_OF_ALL_FOR,
};

pub(crate) struct LogSearch {
    started: Time,
    /// Until this time, the member waits for a host that claims a longer log to deliver it.
    grace: Time,
    /// When the survey began, if one is under way.
    survey: Option<Time>,
}

impl LogSearch {
    pub fn new(now: Time) -> Self {
        Self { started: now, grace: now, survey: None }
    }

    pub fn is_survey(&self) -> bool {
        self.survey.is_some()
    }

    /// Holds a survey for as long as more than f members say that they have lost their disks. `lost` is whether
    /// this one has. An answer may be out of date, or from a retired committee, so the count can fall again.
    pub fn count_losses(&mut self, cx: Context, answers: &Answers, lost: bool) {
        let committee = cx.chain.committee();
        let others = committee.hosts().filter(|&m| answers.get(m).is_some_and(|a| a.lost)).count();
        if others + usize::from(lost) >= committee.weak_quorum() {
            self.begin_survey(cx);
        } else {
            self.end_survey();
        }
    }

    pub fn begin_survey(&mut self, cx: Context) {
        self.survey.get_or_insert(cx.now);
    }

    pub fn end_survey(&mut self) {
        self.survey = None;
    }

    /// Gives claims of a longer log more time, up to a limit that is counted from the start.
    pub fn extend_grace(&mut self, cx: Context) {
        let grace = 2 * cx.chain.fleet().genesis().round_trip + CLAIM_GRACE;
        self.grace = (cx.now + grace).min(self.started + CLAIM_GRACES_MAX * grace);
    }

    /// Whether somebody claims a longer log, and still has time to show it.
    pub fn awaits_a_claim(&self, cx: Context, answers: &Answers) -> bool {
        cx.now < self.grace && answers.iter().any(|answer| answer.height > cx.chain.height())
    }

    /// Whether enough hosts have no more of the log than this one.
    pub fn is_wide_enough(&self, cx: Context, answers: &Answers) -> bool {
        let (committee, others) = (cx.chain.committee(), cx.chain.fleet().count() - 1);
        let enough = match self.survey {
            Some(since) if cx.now >= since + SURVEY_OF_ALL_FOR => others * 2 / 3,
            Some(_) => others,
            None => {
                let members = committee.hosts().filter(|&m| answers.is_within_log(cx, m)).count();
                let half = (others + 1).saturating_sub(committee.size()).div_ceil(2);
                let patient = cx.now < self.started + FEWER_ANSWERS_AFTER;
                let most = match patient {
                    true => half,
                    false if has_running_committee(cx, answers) => 0,
                    false => half.min(committee.weak_quorum()),
                };
                members + ORDINARY_ANSWERS_NEEDED.min(most)
            }
        };
        answers.iter().len() >= enough
            && answers.iter().filter(|answer| answer.height <= cx.chain.height()).count() >= enough
    }
}

/// Whether f+1 other members are ready, with no more of the log than this one. One of those is correct and has
/// had its own search, so the committee has not been rolled back as a whole.
fn has_running_committee(cx: Context, answers: &Answers) -> bool {
    let committee = cx.chain.committee();
    let is_ready = |&member: &HostId| {
        answers.is_within_log(cx, member) && answers.get(member).is_some_and(|answer| answer.ready)
    };
    committee.hosts().filter(is_ready).count() >= committee.weak_quorum()
}
