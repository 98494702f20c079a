//! Gives a datacenter its share of the seats back, once it returns from an outage.
//!
//! While one of four datacenters is down, another must hold over f seats, and its loss would stop the committee too.
//! So the members of such a committee call the hosts on the term's two lists. Once those of one list that answer would
//! crowd no datacenter, they vote to redraw it. They do the same for a failed member that no substitute is left for.
//! There are no further lists, so an attacker who can silence hosts gains no further chance.
//!
//! In a fleet that does not allow redraws, they vote to replace every member from the crowded datacenter instead.
//! That uses up the substitutes, and brings the second list, but only once.

use std::collections::BTreeMap;

use cordon_committee::Remedy;
use cordon_ledger::{Context, Epoch, HostId, Time};

use crate::interface::{Action, Message};
use crate::limits::{BALANCE_ANSWER_LASTS, BALANCE_CALL_EVERY};

/// The nonce of such a call. A host that could not take a seat does not answer it.
pub(crate) const CALL_FOR_SEATS: u64 = 1;

#[derive(Default)]
pub(super) struct Balance {
    /// The epoch, the counts of draws and of changes to the fleet, whether redraws were allowed, and whether a
    /// substitute was lacking, when the rest was worked out.
    basis: Option<(Epoch, u64, u64, bool, bool)>,
    /// The members from the crowded datacenter.
    crowd: Vec<HostId>,
    /// Those of [`cordon_ledger::Chain::lists_in_reach`] that could help.
    lists: Vec<(bool, Vec<HostId>)>,
    /// Their hosts, each with the time until which it counts as running.
    called: BTreeMap<HostId, Time>,
    call_at: Time,
}

impl Balance {
    pub fn on_answer(&mut self, now: Time, from: HostId) {
        self.called.entry(from).and_modify(|until| *until = now + BALANCE_ANSWER_LASTS);
    }

    /// What to vote for. Call it in each of a member's steps, which its heartbeats bring often enough.
    pub fn remedy(&mut self, cx: Context, lacks_substitute: bool, out: &mut Vec<Action>) -> Remedy {
        let lacks_substitute = lacks_substitute && cx.chain.allows_redraws();
        self.follow_log(cx, lacks_substitute);
        if self.lists.is_empty() || !cx.chain.nominees().is_empty() {
            return Remedy::default();
        }
        if self.call_at <= cx.now {
            self.call_at = cx.now + BALANCE_CALL_EVERY;
            let mut uncalled = self.called.clone();
            let hosts = self.lists.iter().flat_map(|it| &it.1).copied();
            out.push(Action::send(
                hosts.filter(|it| uncalled.remove(it).is_some()),
                Message::RecoveryQuery { nonce: CALL_FOR_SEATS },
            ));
        }
        let helps = |(_, hosts): &&(bool, Vec<HostId>)| {
            let running = hosts.iter().copied().filter(|it| cx.now < self.called[it]);
            match lacks_substitute {
                true => running.count() >= cx.chain.committee().size(),
                false => cx.chain.would_be_even(running),
            }
        };
        let redraws = Vec::from_iter(self.lists.iter().filter(helps).map(|it| it.0));
        if redraws.is_empty() || cx.chain.allows_redraws() {
            Remedy { redraws, surplus: Vec::new() }
        } else {
            Remedy { redraws: Vec::new(), surplus: self.crowd.clone() }
        }
    }

    fn follow_log(&mut self, Context { chain, .. }: Context, lacks_substitute: bool) {
        let (committee, fleet) = (chain.committee(), chain.fleet());
        let (epoch, redraws) = (committee.epoch(), chain.allows_redraws());
        let basis = Some((epoch, chain.draws(), fleet.changes(), redraws, lacks_substitute));
        if self.basis == basis {
            return;
        }
        *self = Self { basis, ..Self::default() };
        if lacks_substitute {
            self.lists.extend(chain.lists_in_reach());
        } else if usize::from(fleet.datacenters()) * (committee.weak_quorum() - 1)
            >= committee.size()
            && let crowded @ Some(_) = chain.crowded_datacenter(committee.hosts())
        {
            self.crowd.extend(committee.hosts().filter(|&it| fleet.datacenter_of(it) == crowded));
            let lists = chain.lists_in_reach();
            self.lists.extend(lists.filter(|it| chain.would_be_even(it.1.iter().copied())));
        }
        self.called.extend(self.lists.iter().flat_map(|it| &it.1).map(|&it| (it, Time::ZERO)));
    }
}
