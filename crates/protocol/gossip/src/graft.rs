//! Grafts, which mend the tree where a host's parent is dead, slow or lying.
//!
//! Pulses and most blocks go only down the tree, so each wakes a host once. A host knows when the next pulse is due.
//! If that is late, it asks a few nearby hosts for that one pulse, before it has to [poll](crate::repair) a member.
//! If one of them then outruns the parent twice in a row, the host takes that one as its *foster parent*.
//! So however late pulses are, a host gets only one more copy of each for good.

use std::collections::BTreeMap;

use cordon_ledger::{Context, HostId, Time};

use crate::config::{
    ASKS_OF_BRANCH, ASKS_OF_LEAF, FOSTER_FOR, FOSTER_RENEWED_BEFORE, LOSSY_FOR, OUTRUN_BY,
    PULSE_GRACE, SLOT,
};
use crate::message::Message;
use crate::output::Output;
use crate::overlay::Overlay;
use crate::pulse::Pulses;

/// What this host pushes to a peer that has asked for it.
#[derive(Clone, Copy, Default)]
struct Grant {
    /// The peer gets everything until this time, or until the next pulse.
    next_pulse_by: Time,
    /// It gets everything until this time in any case.
    fostered_until: Time,
}

/// Who has sent the newest firm pulse in time.
#[derive(Default)]
struct Race {
    rank: u64,
    ends: Time,
    has_parent_failed: bool,
    has_foster_failed: bool,
}

#[derive(Default)]
pub(crate) struct Grafts {
    granted: BTreeMap<HostId, Grant>,
    /// The foster parent, and until when it pushes to this host.
    foster: Option<(HostId, Time)>,
    /// Until when all the nearby hosts do.
    asked_all_until: Time,
    race: Race,
    /// How many times the host has asked for the pulse that is late, and whom.
    steps: usize,
    asked: Vec<HostId>,
    /// Its place in the list of nearby hosts, which it asks in turn.
    turn: usize,
    /// Until when the network counts as one that loses datagrams.
    lossy_until: Time,
}

/// What this host does for others.
impl Grafts {
    /// `peer` is to get the next pulse, since this host lacks the one that it asked for.
    pub fn owe_pulse(&mut self, now: Time, peer: HostId) {
        self.granted.entry(peer).or_default().next_pulse_by = now + SLOT;
    }

    pub fn foster(&mut self, now: Time, peer: HostId) {
        self.granted.entry(peer).or_default().fostered_until = now + FOSTER_FOR;
    }

    pub fn granted(&self, now: Time) -> Vec<HostId> {
        let lasts = |it: &Grant| now < it.next_pulse_by.max(it.fostered_until);
        self.granted.iter().filter(|(_, it)| lasts(it)).map(|(&peer, _)| peer).collect()
    }

    pub fn on_pulse_sent(&mut self, now: Time) {
        self.granted.retain(|_, grant| {
            grant.next_pulse_by = Time::ZERO;
            now < grant.fostered_until
        });
    }

    /// A child has asked for a pulse that this host had long since sent it. Lateness cannot explain that.
    pub fn on_loss(&mut self, now: Time) {
        self.lossy_until = now + LOSSY_FOR;
    }

    pub fn is_lossy(&self, now: Time) -> bool {
        now < self.lossy_until
    }
}

/// What it asks of them.
impl Grafts {
    pub fn foster_parent(&self, now: Time) -> Option<HostId> {
        self.foster.filter(|&(_, until)| now < until).map(|(peer, _)| peer)
    }

    /// Whether the host has asked `peer` to push to it.
    pub fn has_asked(&self, now: Time, peer: HostId) -> bool {
        now < self.asked_all_until
            || self.foster_parent(now) == Some(peer)
            || self.asked.contains(&peer)
    }

    /// The host is far behind and has missed a handover. The tree may have changed since, and no pulse will show which
    /// peer is of help. So it asks all of them to push to it, which lets it enforce new certificates while it catches up.
    pub fn on_left_behind(&mut self, now: Time, overlay: &Overlay, out: &mut Vec<Output>) {
        if self.asked_all_until < now + FOSTER_RENEWED_BEFORE {
            self.asked_all_until = now + FOSTER_FOR;
            out.push(Output::Send([overlay.near(), &overlay.uncles].concat(), Message::Foster));
        }
    }

    /// `from` has sent a pulse of this rank.
    pub fn on_copy(&mut self, cx: Context, overlay: &Overlay, from: HostId, rank: u64) {
        if rank >= self.race.rank && cx.now <= self.race.ends {
            self.race.has_parent_failed &= !overlay.is_above(cx, from);
            self.race.has_foster_failed &= self.foster_parent(cx.now) != Some(from);
        }
    }

    /// The host has accepted a firm pulse of this rank. The first of the `senders` brought it.
    pub fn on_firm_pulse(
        &mut self,
        cx: Context,
        overlay: &Overlay,
        (rank, senders): (u64, &[HostId]),
        out: &mut Vec<Output>,
    ) {
        (self.steps, self.asked) = (0, Vec::new());
        let race = Race {
            rank,
            ends: cx.now + OUTRUN_BY,
            has_parent_failed: true,
            has_foster_failed: true,
        };
        let before = std::mem::replace(&mut self.race, race);
        senders.iter().for_each(|&from| self.on_copy(cx, overlay, from, rank));
        let is_needed = before.has_parent_failed && self.race.has_parent_failed;
        let chosen = match self.foster {
            Some((foster, until)) if !self.race.has_foster_failed => {
                Some(foster).filter(|_| until < cx.now + FOSTER_RENEWED_BEFORE)
            }
            _ => senders.first().copied().filter(|_| before.has_foster_failed),
        };
        if let Some(peer) = chosen.filter(|&it| is_needed && overlay.is_nearby(it)) {
            self.foster = Some((peer, cx.now + FOSTER_FOR));
            self.race.has_foster_failed = false;
            out.push(Output::Send(vec![peer], Message::Foster));
        }
    }

    pub fn on_tick(
        &mut self,
        now: Time,
        overlay: &Overlay,
        pulses: &Pulses,
        out: &mut Vec<Output>,
    ) {
        if self.next_tick(overlay, pulses).is_none_or(|due| now < due) {
            return;
        }
        // The parent's copy may only have been lost.
        let usual = overlay.parent.into_iter().chain(self.foster_parent(now));
        let mut to = Vec::from_iter(usual.filter(|&it| self.steps == 0 && !pulses.has_waiting(it)));
        // A branch can best afford to answer, so an uncle comes first. Of the neighbours, the nearest probably have this host's parent.
        let nearby = Vec::from_iter(overlay.uncles.iter().chain(overlay.near().iter().rev()));
        let among = if self.steps == 0 { overlay.uncles.len().max(1) } else { nearby.len() };
        for _ in 0..asks(overlay)[self.steps].1 {
            self.turn += 1;
            let next = nearby.get(self.turn % among.max(1)).map(|&&it| it);
            to.extend(next.filter(|it| !to.contains(it) && !self.asked.contains(it)));
        }
        self.steps += 1;
        self.asked.extend(&to);
        out.push(Output::Send(to, Message::Graft { rank: pulses.next_rank() }));
    }

    pub fn next_tick(&self, overlay: &Overlay, pulses: &Pulses) -> Option<Time> {
        let expected = pulses.overdue_at()?.saturating_sub(PULSE_GRACE);
        Some(expected + Time::from_millis(asks(overlay).get(self.steps)?.0))
    }
}

fn asks(overlay: &Overlay) -> &'static [(u64, usize)] {
    if overlay.leaves.is_empty() { &ASKS_OF_LEAF } else { &ASKS_OF_BRANCH }
}
