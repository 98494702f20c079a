//! Gives a datacenter its share of the seats back, once it returns from an outage.
//!
//! While one of four datacenters is down, another must hold over f seats, and its loss would stop the committee too.
//! So the members of such a committee call the hosts of the term's second draw. Once those that answer would crowd no
//! datacenter, they vote to replace every member from the crowded one. That uses up the substitutes, and brings the draw.
//! The log allows only one such draw in a term, so an attacker who can silence hosts gains no further chance.

use cordon_ledger::{Context, Epoch, HostId, Time};

use crate::interface::{Action, Message};
use crate::limits::{BALANCE_ANSWER_LASTS, BALANCE_CALL_EVERY};

#[derive(Default)]
pub(super) struct Balance {
    /// The epoch, and the counts of draws and of changes to the fleet, for which the rest was worked out.
    basis: Option<(Epoch, u64, u64)>,
    /// The members from the crowded datacenter.
    crowd: Vec<HostId>,
    /// The hosts of the second draw, each with the time until which it counts as running. It is empty unless that
    /// draw could help.
    drawn: Vec<(HostId, Time)>,
    call_at: Time,
}

impl Balance {
    pub fn on_answer(&mut self, now: Time, from: HostId) {
        let answered = self.drawn.iter_mut().filter(|it| it.0 == from);
        answered.for_each(|it| it.1 = now + BALANCE_ANSWER_LASTS);
    }

    /// The members to replace. Call it in each of a member's steps, which its heartbeats bring often enough.
    pub fn surplus(&mut self, cx: Context, out: &mut Vec<Action>) -> Vec<HostId> {
        self.follow_log(cx);
        if self.drawn.is_empty() || !cx.chain.nominees().is_empty() {
            return Vec::new();
        }
        if self.call_at <= cx.now {
            self.call_at = cx.now + BALANCE_CALL_EVERY;
            // Any answer shows that its sender runs, so the nonce is not checked.
            out.push(Action::send(
                self.drawn.iter().map(|it| it.0),
                Message::RecoveryQuery { nonce: 0 },
            ));
        }
        let running = self.drawn.iter().filter(|it| cx.now < it.1).map(|it| it.0);
        if cx.chain.would_be_even(running) { self.crowd.clone() } else { Vec::new() }
    }

    fn follow_log(&mut self, Context { chain, .. }: Context) {
        let (committee, fleet) = (chain.committee(), chain.fleet());
        let basis = Some((committee.epoch(), chain.draws(), fleet.changes()));
        if self.basis == basis {
            return;
        }
        *self = Self { basis, ..Self::default() };
        if usize::from(fleet.datacenters()) * (committee.weak_quorum() - 1) >= committee.size()
            && let crowded @ Some(_) = chain.crowded_datacenter(committee.hosts())
            && chain.may_draw_again()
            && let drawn = chain.next_draw()
            && chain.would_be_even(drawn.iter().copied())
        {
            self.crowd.extend(committee.hosts().filter(|&it| fleet.datacenter_of(it) == crowded));
            self.drawn.extend(drawn.into_iter().map(|host| (host, Time::ZERO)));
        }
    }
}
