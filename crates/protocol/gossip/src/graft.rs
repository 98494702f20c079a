//! Grafts, which mend the tree where a host's parent is dead, slow or lying.
//!
//! Pulses and most blocks go only down the tree, so each wakes a host once. A host knows when the next pulse is
//! due. If that is late, it asks more and more of its near neighbours to push to it too. The flood thus comes
//! back just where it is needed, and before the host has to [poll](crate::repair) a member.

use std::collections::BTreeMap;

use cordon_ledger::{HostId, Time};

use crate::config::{
    FIRST_GRAFT_FOR, GRAFT_FOR, GRAFT_RENEWED_WITHIN, GRAFT_WAVES, PAUSE_MAX, PULSE_GRACE, SLOT,
    WARY_FOR,
};
use crate::message::Message;
use crate::output::Output;
use crate::overlay::Overlay;
use crate::pulse::Pulses;

#[derive(Default)]
pub(crate) struct Grafts {
    /// The near neighbours that have asked this host to push to them, each with the time until which it does.
    granted: BTreeMap<HostId, Time>,
    /// Until when each wave of neighbours pushes to this host. It is not asked again before then, so no
    /// delay can make a host ask more often.
    asked: [Time; GRAFT_WAVES.len()],
    /// Until when a failure of the tree, here or at a neighbour, counts as recent.
    wary_until: Time,
}

impl Grafts {
    /// Returns whether this host now pushes to `peer`.
    pub fn grant(&mut self, now: Time, overlay: &Overlay, peer: HostId) -> bool {
        let is_near = overlay.near().contains(&peer);
        self.granted.retain(|_, until| now < *until + GRAFT_RENEWED_WITHIN);
        if is_near {
            let until = self.granted.entry(peer).or_default();
            *until = renewed(now, *until);
            self.on_failure(now);
        }
        is_near
    }

    pub fn on_failure(&mut self, now: Time) {
        self.wary_until = now + WARY_FOR;
    }

    pub fn is_wary(&self, now: Time) -> bool {
        now < self.wary_until
    }

    pub fn granted(&self, now: Time) -> Vec<HostId> {
        self.granted.iter().filter(|(_, until)| now < **until).map(|(&peer, _)| peer).collect()
    }

    /// Whether this host has lately asked for a graft. One that has just ended may be about to be renewed.
    pub fn has_asked(&self, now: Time) -> bool {
        self.asked.iter().any(|&until| !until.is_zero() && now < until + 2 * SLOT)
    }

    pub fn on_tick(
        &mut self,
        now: Time,
        overlay: &Overlay,
        pulses: &Pulses,
        out: &mut Vec<Output>,
    ) {
        // The nearest neighbours come last, because they probably have the same parent.
        let mut neighbours = overlay.near().iter().copied().rev();
        for (wave, &(_, size)) in GRAFT_WAVES.iter().enumerate() {
            let to = neighbours.by_ref().take(size);
            if self.due(wave, pulses).is_some_and(|due| due <= now) {
                self.asked[wave] = renewed(now, self.asked[wave]);
                self.on_failure(now);
                out.push(Output::Send(to.collect(), Message::Graft { rank: pulses.next_rank() }));
            } else {
                to.for_each(drop);
            }
        }
    }

    fn due(&self, wave: usize, pulses: &Pulses) -> Option<Time> {
        let expected = pulses.overdue_at()?.saturating_sub(PULSE_GRACE);
        // The last wave would triple the copies that a starved machine handles. A poll does as well, and costs it one.
        let pause = Some(pulses.allowance.pause());
        let pauses =
            pause.filter(|&it| it < PAUSE_MAX || wave + 1 < GRAFT_WAVES.len())? * wave as u32;
        Some(self.asked[wave].max(expected + Time::from_millis(GRAFT_WAVES[wave].0) + pauses))
    }

    pub fn next_tick(&self, pulses: &Pulses) -> Option<Time> {
        (0..GRAFT_WAVES.len()).filter_map(|wave| self.due(wave, pulses)).min()
    }
}

/// The end of a graft that is asked for now. The last one between these hosts was to end at `until`, if there was one.
fn renewed(now: Time, until: Time) -> Time {
    let is_again = !until.is_zero() && now < until + GRAFT_RENEWED_WITHIN;
    now + if is_again { GRAFT_FOR } else { FIRST_GRAFT_FOR }
}
