//! This member's votes to replace a failed host, to draw a new committee, and to expire a token
//! or a command.
//!
//! Each vote is an opinion, formed from one member's clock and links. It becomes a proof that anyone
//! can check when 2f+1 members seal the same vote, so f traitors can evict nobody and force no draw.

use std::collections::BTreeSet;

use cordon_ledger::{Context, Entry, HostId, Seal, Seat, SecretKey, Statement, Time};

use crate::config::{
    ACCEPT_WITHIN, EVICT_AFTER, HANDOVER_GRACE, REDRAW_DOUBLINGS, REPEAT_DRAW_AFTER,
    reconfiguration_votes_max,
};
use crate::peers::Peers;
use crate::pool::{Pool, unaccepted_nominees};

/// How to mend a committee in which a datacenter has over f seats, or which has run out of substitutes.
#[derive(Default)]
pub struct Remedy {
    /// The `same` of each [`Entry::Redraw`] that would do so.
    pub redraws: Vec<bool>,
    /// The members to replace instead, in a fleet that allows no redraws.
    pub surplus: Vec<HostId>,
}

#[derive(Default)]
pub(crate) struct ReconfigurationVotes {
    /// When this member took its seat.
    seated: Time,
    /// How long ago the last draw of a whole committee was.
    pub term_age: Time,
    /// The time since 1970, by this host's wall clock.
    pub date: Time,
    /// Whether the next block is overdue, because of a command that expired in the middle of the vote.
    pub has_stranded_command: bool,
    /// When the list of nominees last changed.
    pub nominated: Time,
    /// When this member was last cut off or paused. Others' silence counts only from then. A sealed
    /// vote stays valid, so traitors could otherwise cut members off in turn and collect a quorum.
    cut_off: Time,
    /// Since when this member has been unable to confirm, if it is. It then votes for its own replacement, and the
    /// others follow that vote. To fall silent would not do, since with over f silent nobody can be replaced.
    pub unfit_since: Option<Time>,
    pub remedy: Remedy,
    /// Whether the last review found a failed member that the log cannot replace.
    pub lacks_substitute: bool,
    /// The current votes, which are kept so that each heartbeat need not seal them again.
    sealed: Vec<(Entry, Seal)>,
}

impl ReconfigurationVotes {
    pub fn new(now: Time) -> Self {
        Self { seated: now, nominated: now, cut_off: now, ..Self::default() }
    }

    /// Decides afresh what this member votes for, and returns those votes.
    pub fn review(
        &mut self,
        cx: Context,
        peers: &Peers,
        pool: &Pool,
        key: &SecretKey,
    ) -> &[(Entry, Seal)] {
        let (epoch, draw) = (cx.chain.committee().epoch(), cx.chain.draws());
        if peers.is_cut_off(cx) {
            self.cut_off = cx.now;
        }
        let grace = if cx.chain.nominees().is_empty() { Time::ZERO } else { HANDOVER_GRACE };
        let mut entries = if self.term_age >= cx.chain.fleet().genesis().rotate_every.max(grace) {
            vec![Entry::Draw { epoch, draw }]
        } else {
            self.replacements(cx, peers, pool)
        };
        if self.has_stranded_command {
            entries.insert(0, Entry::Lapse { epoch, height: cx.chain.height().next() });
        }
        entries.retain(|entry| cx.chain.admits(entry).is_ok());
        // The others must hear of a resignation even if no substitute is left, since they can then redraw.
        let resignation = Entry::Replace { epoch, draw, host: cx.me };
        if self.lacks_substitute && self.resigns(cx, peers) && !entries.contains(&resignation) {
            entries.insert(0, resignation);
        }

        // The oldest expiries go first, so that members whose clocks differ still name the same tokens.
        let tokens = cx.chain.fleet().tokens().iter().map(|(token, _)| (token.expires, token.key));
        let mut expired: Vec<_> = tokens.filter(|&(expires, _)| expires <= self.date).collect();
        expired.sort();
        let votes_max = reconfiguration_votes_max(cx.chain.committee().size());
        expired.truncate(votes_max.saturating_sub(entries.len()));
        entries.extend(expired.into_iter().map(|(_, token)| Entry::Expire { epoch, token }));

        let seal = |entry: Entry| {
            let known = self.sealed.iter().find(|vote| vote.0 == entry).map(|vote| vote.1);
            let statement = Statement::ReconfigurationVote { epoch, entry: &entry };
            let seal = known.unwrap_or_else(|| key.seal(cx.chain.fleet().id(), &statement));
            (entry, seal)
        };
        self.sealed = entries.into_iter().map(seal).collect();
        &self.sealed
    }

    /// The votes against failed hosts, or else for a redraw.
    fn replacements(&mut self, cx: Context, peers: &Peers, pool: &Pool) -> Vec<Entry> {
        let (epoch, draw) = (cx.chain.committee().epoch(), cx.chain.draws());
        let failed = self.failed_hosts(cx, peers, pool);
        let entries =
            Vec::from_iter(failed.iter().map(|&host| Entry::Replace { epoch, draw, host }));
        let can_replace = entries.iter().any(|it| cx.chain.admits(it).is_ok());
        self.lacks_substitute =
            !can_replace && !failed.is_empty() && cx.chain.nominees().is_empty();
        let doublings = cx.chain.redraws_in_term().min(REDRAW_DOUBLINGS);
        let wait = cx.chain.fleet().genesis().replace_after / 3 * (1 << doublings);
        if can_replace || cx.now < self.nominated + wait {
            return entries;
        }
        self.remedy.redraws.iter().map(|&same| Entry::Redraw { epoch, draw, same }).collect()
    }

    /// The members that are dead, have lied, have resigned or are surplus, and the nominees that have not accepted in time.
    fn failed_hosts(&self, cx: Context, peers: &Peers, pool: &Pool) -> BTreeSet<HostId> {
        let (genesis, committee) = (cx.chain.fleet().genesis(), cx.chain.committee());
        let mut failed = BTreeSet::new();
        // A new committee waits before it replaces any member, which limits the rate of handovers.
        if cx.now >= self.seated + genesis.replace_after / 3 {
            let resigns = self.resigns(cx, peers);
            failed.extend(resigns.then_some(cx.me));
            let replaceable = replaceable_seats(cx, peers, resigns);
            let is_dead = |seat| {
                let silent_since = peers.last_heard(seat).max(self.cut_off);
                replaceable.contains(&seat)
                    && (cx.now >= silent_since + genesis.replace_after || peers.has_resigned(seat))
            };
            let has_lied =
                |seat| peers.first_lied(seat).is_some_and(|at| cx.now >= at + EVICT_AFTER);
            let seats = committee.seats().filter(|&seat| is_dead(seat) || has_lied(seat));
            let hosts = seats
                .map(|seat| committee.host_of(seat))
                .chain(self.remedy.surplus.iter().copied());
            // Any vote for its own replacement is taken for a resignation, which needs no other opinion.
            failed.extend(hosts.filter(|&host| host != cx.me));
        }
        if cx.now >= self.nominated.max(self.cut_off) + ACCEPT_WITHIN + 2 * genesis.round_trip {
            failed.extend(unaccepted_nominees(cx, pool.entries()));
        }
        if cx.chain.nominees().is_empty() {
            let is_leaving = |host: &HostId| cx.chain.fleet().is_leaving(*host);
            failed.retain(|host| !is_leaving(host));
            failed.extend(committee.hosts().find(is_leaving).filter(|_| self.is_repeat_due(cx)));
        }
        failed
    }

    /// Whether this member has been of no use for as long as a silent one keeps its seat: it is unfit, or hears nobody.
    fn resigns(&self, cx: Context, peers: &Peers) -> bool {
        let committee = cx.chain.committee();
        let others = committee.seats().filter(|&seat| committee.host_of(seat) != cx.me);
        let deaf_since = others.map(|seat| peers.last_heard(seat)).max();
        let period = cx.chain.fleet().genesis().replace_after;
        self.unfit_since.into_iter().chain(deaf_since).any(|since| cx.now >= since + period)
    }

    /// Whether to try again to fill the seat of a member that is leaving. Each try starts the term
    /// again, so the tries stop before they can put the next scheduled draw off by half a term.
    fn is_repeat_due(&self, cx: Context) -> bool {
        let wait = REPEAT_DRAW_AFTER.saturating_mul(2u32.saturating_pow(cx.chain.repeated_draws()));
        wait <= self.term_age.min(cx.chain.fleet().genesis().rotate_every / 4)
            && cx.chain.can_fill_seats()
    }
}

/// Those of the silent and the resigned seats for which the fleet has spare hosts. `resigns` is about this member.
///
/// Nominees refuse the seats if too few witnesses would be left, and asking them in vain would use up this term's
/// substitutes and draws. So a fleet that is too small to fill them all fills only as many as it needs in order
/// to confirm again. The silent go first, since a member that has resigned still helps to order entries.
fn replaceable_seats(cx: Context, peers: &Peers, resigns: bool) -> Vec<Seat> {
    let committee = cx.chain.committee();
    let is_silent = |seat: &Seat| !peers.is_present(cx.now, *seat);
    let has_resigned =
        |&seat: &Seat| peers.has_resigned(seat) || (resigns && committee.host_of(seat) == cx.me);
    let resigned = committee.seats().filter(|it| !is_silent(it) && has_resigned(it));
    let mut seats = Vec::from_iter(committee.seats().filter(is_silent).chain(resigned));
    let spare = cx.chain.fleet().count().saturating_sub(committee.size() + committee.weak_quorum());
    if seats.len() > spare {
        let needed = seats.len().saturating_sub(committee.size() - committee.quorum());
        seats.truncate(if needed <= spare { needed } else { 0 });
    }
    seats
}
