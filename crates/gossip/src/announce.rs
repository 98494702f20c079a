//! Tells neighbours that the log has grown, once the push has had its turn.
//!
//! Announcements are most of gossip's packets and are rarely needed. Sent early, they slow the
//! very push that would make them needless, so they wait for as long as a push takes. Links are
//! symmetric, so whichever end speaks first saves the other from speaking.

use std::collections::BTreeMap;
use std::ops::Range;

use cordon_ledger::{Context, Height, HostId, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::{Message, Output, Overlay};

/// When each wave goes, in push times after the install, and how many neighbours it reaches.
/// With 30% of hosts bad, two parents and the first wave miss one host in twenty million.
const WAVES: [(Range<f32>, usize); 2] = [(0.8..1.8, 12), (3.0..4.0, usize::MAX)];
/// In a stream of blocks each push repairs the last, so a wave then rests for this many of its
/// own delays. Otherwise announcements alone would take all the time that there is.
const REST: u32 = 2;

pub(crate) struct Announcer {
    push_time: Time,
    due: [Option<Time>; WAVES.len()],
    sent: [Option<Time>; WAVES.len()],
    /// The height that each neighbour has claimed or been told.
    knows: BTreeMap<HostId, Height>,
}

impl Announcer {
    pub fn new(push_time: Time) -> Self {
        Self {
            push_time,
            due: Default::default(),
            sent: Default::default(),
            knows: BTreeMap::new(),
        }
    }

    pub fn on_height(&mut self, overlay: &Overlay, peer: HostId, height: Height) {
        if overlay.neighbours.contains(&peer) {
            self.knows.insert(peer, height);
        }
    }

    pub fn on_installed(&mut self, now: Time, rng: &mut StdRng) {
        for ((due, sent), (delay, _)) in self.due.iter_mut().zip(self.sent).zip(WAVES) {
            let delay = self.push_time.mul_f32(rng.random_range(delay));
            due.get_or_insert((now + delay).max(sent.map_or(now, |sent| sent + REST * delay)));
        }
    }

    pub fn is_news(&self, peer: HostId, height: Height) -> bool {
        self.knows.get(&peer).is_none_or(|&known| known < height)
    }

    pub fn on_tick(&mut self, cx: Context, overlay: &Overlay, out: &mut Vec<Output>) {
        let height = cx.chain.height();
        for (wave, (_, reach)) in WAVES.into_iter().enumerate() {
            if self.due[wave].take_if(|due| *due <= cx.now).is_none() {
                continue;
            }
            self.sent[wave] = Some(cx.now);
            self.knows.retain(|peer, _| overlay.neighbours.contains(peer));
            let mut to: Vec<HostId> = overlay.neighbours.iter().copied().take(reach).collect();
            to.retain(|&peer| self.is_news(peer, height));
            self.knows.extend(to.iter().map(|&peer| (peer, height)));
            out.push(Output::Send(to, Message::Have(height)));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.due.into_iter().flatten().min()
    }
}
